//! The directory's limit applies to each bank before the signing member, by each of its identifiers.

#![allow(clippy::unwrap_used, reason = "a failed setup fails the test")]

use pelham_iso20022::{Message, Routing};
use pelham_types::{AccountId, Configuration, FaultBounds, development::DevelopmentNetwork};
use serde_json::json;

const CLEARING_ID: &str =
    "<ClrSysMmbId><ClrSysId><Cd>USABA</Cd></ClrSysId><MmbId>021000021</MmbId></ClrSysMmbId>";

fn format_bank(role: &str, bic: &str, clearing_id: &str) -> String {
    format!("<{role}><FinInstnId><BICFI>{bic}</BICFI>{clearing_id}</FinInstnId></{role}>")
}

/// Returns whether a pacs.009 of EUR 5.00 from member 0, with these further `banks`, exceeds a limit.
fn exceeds_limit(banks: &str) -> bool {
    let bounds = FaultBounds::from_validator_count(4).unwrap();
    let network = DevelopmentNetwork::generate(bounds, &mut rand::rng());
    let mut configuration = Configuration::from_genesis(&network.genesis);
    let entries = [("HIGHZZ00", 0, 900), ("OTHRZZ00", 2, 200), ("SAVEZZ00", 0, 200)];
    let entries = entries.into_iter().chain([("USABA/021000021", 0, 200)]).map(|(id, member, limit)| {
        json!({"identifier": id, "name": "", "member": member, "first_date": 0, "last_date": null,
               "payment_limits": [["EUR", limit]]})
    });
    configuration.directory = serde_json::from_value(entries.collect()).unwrap();
    let bank = |role, bic| format_bank(role, bic, "");
    let text = format!(
        "<FICdtTrf><GrpHdr><MsgId>M</MsgId></GrpHdr><CdtTrfTxInf><PmtId><TxId>T</TxId></PmtId>\
             <IntrBkSttlmAmt Ccy='EUR'>5</IntrBkSttlmAmt>{}{}{banks}</CdtTrfTxInf></FICdtTrf>",
        bank("InstgAgt", "BKAAZZ00"),
        bank("InstdAgt", "BKABZZ00"),
    );
    let transaction = &Message::parse(text.as_bytes()).unwrap().transactions[0];
    let (routing, signer) = (Routing::new(&configuration, 0), AccountId(0));
    let payment = transaction.resolve_payment(routing, signer).unwrap();
    transaction.check_participant_limit(routing, signer, &payment).is_err()
}

#[test]
fn the_lowest_limit_of_any_earlier_bank_applies() {
    let bank = |role, bic| format_bank(role, bic, "");
    for (banks, is_limited) in [
        (bank("Dbtr", "SAVEZZ00"), true),
        (bank("Dbtr", "SAVEZZ00") + &bank("DbtrAgt", "BKAAZZ00"), true),
        (bank("Dbtr", "SAVEZZ00") + &bank("DbtrAgt", "HIGHZZ00"), true),
        (bank("PrvsInstgAgt2", "SAVEZZ00") + &bank("Dbtr", "NONEZZ00"), true),
        (format_bank("Dbtr", "NONEUS33", CLEARING_ID), true),
        (format_bank("Dbtr", "HIGHZZ00", CLEARING_ID), true),
        (bank("Dbtr", "HIGHZZ00"), false),
        (bank("Dbtr", "OTHRZZ00"), false),
        (bank("Dbtr", "BKAAZZ00") + &bank("Cdtr", "SAVEZZ00"), false),
    ] {
        assert_eq!(exceeds_limit(&banks), is_limited, "{banks}");
    }
}

/// Only the member states on whose behalf it pays.
#[test]
fn known_issue_a_payment_that_omits_its_participant_has_no_limit() {
    assert!(!exceeds_limit(&format_bank("Dbtr", "BKAAZZ00", "")));
}
