//! Distinguishes an instruction to settle on this ledger from an advice, a copy, or a payment that
//! settles elsewhere.

use crate::{
    Reason, Rejection,
    document::{find_text, get_text},
    envelope::Envelope,
    reason::reject_malformed,
    tree::Node,
};

const REIMBURSEMENT_AGENTS: [&str; 3] = ["InstgRmbrsmntAgt", "InstdRmbrsmntAgt", "ThrdRmbrsmntAgt"];

/// Checks the group header and the application header.
pub(crate) fn check_group_method(envelope: &Envelope) -> Result<(), Rejection> {
    let find_in_header = |path| find_text(envelope.application_header?, path);
    if let Some(code) = find_in_header("CpyDplct") {
        return reject_method(&format!(
            "CpyDplct {code} marks the message as for information only"
        ));
    }
    if find_in_header("BizSvc").is_some_and(|name| name.split('.').any(|part| part == "adv")) {
        return reject_method("BizSvc marks the message as an advice");
    }
    let find_setting = |name| find_text(envelope.group_header.find_element("SttlmInf")?, name);
    match find_setting("SttlmMtd").as_deref() {
        None | Some("CLRG" | "INDA" | "INGA") => {}
        Some("COVE") => return reject_method("with SttlmMtd COVE, the cover pacs.009 pays"),
        Some(other) => {
            return Err(reject_malformed(format!("SttlmMtd {other:?} is not CLRG, INDA or INGA")));
        }
    }
    if let Some(name) = REIMBURSEMENT_AGENTS.into_iter().find(|name| find_setting(name).is_some()) {
        return reject_method(&format!("with {name}, the cover pacs.009 pays"));
    }
    if find_text(envelope.group_header, "GrpRtr").is_some_and(|text| text != "false" && text != "0")
    {
        return Err(reject_malformed("GrpRtr is not false; list each returned payment in a TxInf"));
    }
    let mut authorizations = envelope.group_header.iter_children("Authstn").filter_map(get_text);
    if let Some(code) = authorizations.find(|code| code != "AUTH") {
        return reject_method(&format!(
            "Authstn is {code}, and only AUTH needs no further approval"
        ));
    }
    check_payment_type(envelope.group_header)
}

/// Refuses an answer or a notice that is a copy for a third party. A duplicate is its original, sent again.
pub(crate) fn check_no_copy(envelope: &Envelope) -> Result<(), Rejection> {
    let code = envelope.application_header.and_then(|header| find_text(header, "CpyDplct"));
    code.filter(|code| code != "DUPL").map_or(Ok(()), |code| {
        reject_method(&format!("CpyDplct {code} marks the message as for information only"))
    })
}

/// Checks the `PmtTpInf` of a group header or a transaction.
pub(crate) fn check_payment_type(element: Node) -> Result<(), Rejection> {
    for (path, code, meaning) in [
        ("PmtTpInf/ClrChanl", "BOOK", "a transfer within one bank"),
        ("PmtTpInf/LclInstrm/Prtry", "ADV", "an advice"),
        ("PmtTpInf/LclInstrm/Cd", "ADV", "an advice"),
    ] {
        if find_text(element, path).is_some_and(|text| text == code) {
            return reject_method(&format!("{path} {code} marks {meaning}"));
        }
    }
    Ok(())
}

/// Returns whether a group header or a transaction has the local instrument of instant payments.
pub(crate) fn is_instant(element: Node) -> bool {
    find_text(element, "PmtTpInf/LclInstrm/Cd").is_some_and(|code| code == "INST")
}

fn reject_method(cause: &str) -> Result<(), Rejection> {
    let detail = format!("not a settlement instruction: {cause}");
    Err(Rejection::new(Reason::NotSettlementInstruction, detail))
}
