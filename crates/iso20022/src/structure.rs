//! The part of the schemas that settlement depends on, merged over all versions.
//!
//! A misspelled, repeated or foreign element could make this parser and the creditor's read
//! different payments from the same bytes, so each is refused.

use roxmltree::Node;

use crate::{
    Rejection,
    document::{find_element, get_line, get_name},
    envelope::Envelope,
    message_type::MessageType,
    reason::reject_malformed,
};

/// What an element may contain.
#[derive(Clone, Copy)]
enum Content {
    /// Text only.
    Text,
    /// Anything. Settlement does not read it.
    Opaque,
    /// The listed children. Each row has space-separated names and their content. A name that
    /// ends in `*` may repeat.
    Children(&'static [(&'static str, Content)]),
}

use Content::{Children, Opaque, Text};

const CODE: Content = Children(&[("Cd Prtry", Text)]);
const AGENT: Content = Children(&[("FinInstnId", INSTITUTION), ("BrnchId", Opaque)]);
const INSTITUTION: Content = Children(&[
    ("BICFI BIC", Text),
    ("ClrSysMmbId", Children(&[("MmbId Id Prtry", Text), ("ClrSysId", CODE)])),
    ("LEI Nm PstlAdr Othr NmAndAdr PrtryId CmbndId", Opaque),
]);
const PARTY: Content =
    Children(&[("FinInstnId", INSTITUTION), ("BrnchId Nm PstlAdr Id CtryOfRes CtctDtls", Opaque)]);
const PAYMENT_TYPE: Content =
    Children(&[("ClrChanl", Text), ("InstrPrty SvcLvl* LclInstrm CtgyPurp", Opaque)]);
const SETTLEMENT: Content = Children(&[
    ("SttlmMtd", Text),
    ("SttlmAcct ClrSys InstgRmbrsmntAgt InstdRmbrsmntAgt ThrdRmbrsmntAgt", Opaque),
    ("InstgRmbrsmntAgtAcct InstdRmbrsmntAgtAcct ThrdRmbrsmntAgtAcct", Opaque),
]);
const GROUP_HEADER: Content = Children(&[
    ("MsgId CreDtTm XpryDtTm BtchBookg NbOfTxs CtrlSum TtlIntrBkSttlmAmt IntrBkSttlmDt", Text),
    ("SttlmInf", SETTLEMENT),
    ("PmtTpInf", PAYMENT_TYPE),
    ("InstgAgt InstdAgt", AGENT),
]);
const TIME_REQUEST: Content = Children(&[("CLSTm TillTm FrTm RjctTm", Text)]);
const TRANSACTION: Content = Children(&[
    ("PmtId", Children(&[("InstrId EndToEndId TxId UETR ClrSysRef", Text)])),
    ("PmtTpInf", PAYMENT_TYPE),
    ("IntrBkSttlmAmt IntrBkSttlmDt XpryDtTm InstdAmt XchgRate ChrgBr", Text),
    ("SttlmTmReq", TIME_REQUEST),
    ("AddtlDtTm", Children(&[("AccptncDtTm PoolgAdjstmntDt XpryDtTm", Text)])),
    ("InstgAgt InstdAgt IntrmyAgt1 IntrmyAgt2 IntrmyAgt3 DbtrAgt CdtrAgt", AGENT),
    ("Dbtr Cdtr", PARTY),
    ("SttlmPrty SttlmTmIndctn AccptncDtTm PoolgAdjstmntDt AgrdRate ChrgsInf*", Opaque),
    ("PrvsInstgAgt PrvsInstgAgt1 PrvsInstgAgt2 PrvsInstgAgt3", Opaque),
    ("PrvsInstgAgtAcct PrvsInstgAgt1Acct PrvsInstgAgt2Acct PrvsInstgAgt3Acct", Opaque),
    ("IntrmyAgt1Acct IntrmyAgt2Acct IntrmyAgt3Acct DbtrAgtAcct CdtrAgtAcct", Opaque),
    ("UltmtDbtr InitgPty DbtrAcct CdtrAcct UltmtCdtr MndtRltdInf PmtSgntr", Opaque),
    ("InstrForCdtrAgt* InstrForNxtAgt* Purp RgltryRptg* Tax RltdRmtInf* RmtInf", Opaque),
    ("UndrlygCstmrCdtTrf UndrlygFICdtTrf UndrlygAllcn* SplmtryData*", Opaque),
]);
const CREDIT_TRANSFER: Content =
    Children(&[("GrpHdr", GROUP_HEADER), ("CdtTrfTxInf*", TRANSACTION), ("SplmtryData*", Opaque)]);

const PARTY_CHOICE: Content =
    Children(&[("Agt", AGENT), ("Pty Nm PstlAdr Id CtryOfRes CtctDtls", Opaque)]);
const ORIGINAL_GROUP: Content = Children(&[
    ("OrgnlMsgId OrgnlMsgNmId OrgnlCreDtTm OrgnlNbOfTxs OrgnlCtrlSum", Text),
    ("RtrRsnInf* GrpCxlId Case NbOfTxs CtrlSum GrpCxl CxlRsnInf*", Opaque),
    ("OrgnlGrpCxlId RslvdCase GrpCxlSts CxlStsRsnInf* NbOfTxsPerCxlSts*", Opaque),
]);
const ORIGINAL_REFERENCES: &str = "OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlUETR";
const ORIGINAL_VALUES: &str = "OrgnlClrSysRef OrgnlIntrBkSttlmAmt OrgnlIntrBkSttlmDt";
const ORIGINAL_TRANSACTION: Content = Children(&[
    ("IntrBkSttlmAmt IntrBkSttlmDt", Text),
    ("DbtrAgt CdtrAgt", AGENT),
    ("Dbtr Cdtr", PARTY_CHOICE),
    ("Amt ReqdColltnDt ReqdExctnDt CdtrSchmeId SttlmInf PmtTpInf PmtMtd MndtRltdInf", Opaque),
    ("RmtInf UltmtDbtr DbtrAcct DbtrAgtAcct CdtrAgtAcct CdtrAcct UltmtCdtr Purp", Opaque),
    ("UndrlygCstmrCdtTrf UndrlygFICdtTrf", Opaque),
]);
const RETURN_HEADER: Content = Children(&[
    ("MsgId CreDtTm BtchBookg NbOfTxs CtrlSum GrpRtr TtlRtrdIntrBkSttlmAmt IntrBkSttlmDt", Text),
    ("Authstn*", Opaque),
    ("SttlmInf", SETTLEMENT),
    ("PmtTpInf", PAYMENT_TYPE),
    ("InstgAgt InstdAgt", AGENT),
]);
const RETURN_CHAIN: Content = Children(&[
    ("IntrmyAgt1 IntrmyAgt2 IntrmyAgt3 DbtrAgt CdtrAgt", AGENT),
    ("Dbtr Cdtr", PARTY_CHOICE),
    ("PrvsInstgAgt1 PrvsInstgAgt1Acct PrvsInstgAgt2 PrvsInstgAgt2Acct", Opaque),
    ("PrvsInstgAgt3 PrvsInstgAgt3Acct IntrmyAgt1Acct IntrmyAgt2Acct IntrmyAgt3Acct", Opaque),
    ("UltmtDbtr InitgPty DbtrAcct DbtrAgtAcct CdtrAgtAcct CdtrAcct UltmtCdtr", Opaque),
]);
const RETURN_TRANSACTION: Content = Children(&[
    (ORIGINAL_REFERENCES, Text),
    (ORIGINAL_VALUES, Text),
    ("RtrId RtrdIntrBkSttlmAmt IntrBkSttlmDt RtrdInstdAmt XchgRate CompstnAmt ChrgBr", Text),
    ("OrgnlGrpInf", ORIGINAL_GROUP),
    ("OrgnlTxRef", ORIGINAL_TRANSACTION),
    ("PmtTpInf", PAYMENT_TYPE),
    ("SttlmTmReq", TIME_REQUEST),
    ("InstgAgt InstdAgt", AGENT),
    ("RtrChain", RETURN_CHAIN),
    ("SttlmPrty SttlmTmIndctn AgrdRate ChrgsInf* ClrSysRef RtrRsnInf* SplmtryData*", Opaque),
]);
const RETURN: Content = Children(&[
    ("GrpHdr", RETURN_HEADER),
    ("OrgnlGrpInf", ORIGINAL_GROUP),
    ("TxInf*", RETURN_TRANSACTION),
    ("SplmtryData*", Opaque),
]);
const STATUS_TRANSACTION: Content = Children(&[
    (ORIGINAL_REFERENCES, Text),
    ("StsReqId AccptncDtTm ClrSysRef", Text),
    ("OrgnlGrpInf", ORIGINAL_GROUP),
    ("OrgnlTxRef", ORIGINAL_TRANSACTION),
    ("InstgAgt InstdAgt", AGENT),
    ("SplmtryData*", Opaque),
]);
const STATUS_REQUEST: Content = Children(&[
    ("GrpHdr", Children(&[("MsgId CreDtTm", Text), ("InstgAgt InstdAgt", AGENT)])),
    ("OrgnlGrpInf*", ORIGINAL_GROUP),
    ("TxInf*", STATUS_TRANSACTION),
    ("SplmtryData*", Opaque),
]);
/// A transaction's `Assgnr` and `Assgne` are agents in a camt.056, and a choice everywhere else.
const ASSIGNMENT_PARTY: Content =
    Children(&[("Agt", AGENT), ("FinInstnId", INSTITUTION), ("Pty BrnchId", Opaque)]);
const ASSIGNMENT: Content = Children(&[("Id CreDtTm", Text), ("Assgnr Assgne", PARTY_CHOICE)]);
const NOTICE_TRANSACTION: Content = Children(&[
    (ORIGINAL_REFERENCES, Text),
    (ORIGINAL_VALUES, Text),
    ("OrgnlGrpInf", ORIGINAL_GROUP),
    ("OrgnlTxRef", ORIGINAL_TRANSACTION),
    ("Assgnr Assgne", ASSIGNMENT_PARTY),
    ("CxlId Case CxlRsnInf* SplmtryData*", Opaque),
    ("CxlStsId RslvdCase TxCxlSts CxlStsRsnInf* RsltnRltdInf", Opaque),
]);
const CANCELLATION_REQUEST: Content = Children(&[
    ("Assgnmt", ASSIGNMENT),
    ("CtrlData", Children(&[("NbOfTxs CtrlSum", Text)])),
    (
        "Undrlyg*",
        Children(&[("OrgnlGrpInfAndCxl", ORIGINAL_GROUP), ("TxInf*", NOTICE_TRANSACTION)]),
    ),
    ("Case SplmtryData*", Opaque),
]);
const CANCELLATION_DETAILS: Content = Children(&[
    ("OrgnlGrpInfAndSts", ORIGINAL_GROUP),
    ("TxInfAndSts*", NOTICE_TRANSACTION),
    ("OrgnlPmtInfAndSts*", Opaque),
]);
const RESOLUTION: Content = Children(&[
    ("Assgnmt", ASSIGNMENT),
    ("CxlDtls*", CANCELLATION_DETAILS),
    ("RslvdCase Sts ModDtls ClmNonRctDtls StmtDtls CrrctnTx RsltnRltdInf SplmtryData*", Opaque),
]);

const STATUS_REASON: Content = Children(&[("Rsn", CODE), ("Orgtr AddtlInf*", Opaque)]);
const ANSWER_GROUP: Content = Children(&[
    ("OrgnlMsgId OrgnlMsgNmId OrgnlCreDtTm OrgnlNbOfTxs OrgnlCtrlSum GrpSts", Text),
    ("StsRsnInf*", STATUS_REASON),
    ("NbOfTxsPerSts*", Opaque),
]);
const ANSWER_TRANSACTION: Content = Children(&[
    (ORIGINAL_REFERENCES, Text),
    ("StsId TxSts AccptncDtTm AcctSvcrRef ClrSysRef", Text),
    ("StsRsnInf*", STATUS_REASON),
    ("OrgnlGrpInf", ORIGINAL_GROUP),
    ("OrgnlTxRef", ORIGINAL_TRANSACTION),
    ("InstgAgt InstdAgt", AGENT),
    ("ChrgsInf* PrcgDt FctvIntrBkSttlmDt CdtSttlmKey SplmtryData*", Opaque),
]);
const STATUS_REPORT: Content = Children(&[
    (
        "GrpHdr",
        Children(&[("MsgId CreDtTm", Text), ("InstgAgt InstdAgt", AGENT), ("OrgnlBizQry", Opaque)]),
    ),
    ("OrgnlGrpInfAndSts*", ANSWER_GROUP),
    ("TxInfAndSts*", ANSWER_TRANSACTION),
    ("SplmtryData*", Opaque),
]);
const CASH_ACCOUNT: Content = Children(&[
    (
        "Id",
        Children(&[("IBAN", Text), ("Othr", Children(&[("Id", Text), ("SchmeNm Issr", Opaque)]))]),
    ),
    ("Tp Ccy Nm Prxy", Opaque),
]);
const LIQUIDITY_TRANSACTION: Content = Children(&[
    ("LqdtyTrfId", Children(&[("InstrId EndToEndId TxId UETR", Text)])),
    ("TrfdAmt", Children(&[("AmtWthtCcy AmtWthCcy", Text)])),
    ("CdtrAcct DbtrAcct", CASH_ACCOUNT),
    ("SttlmDt", Text),
    ("Cdtr Dbtr", Opaque),
]);
const LIQUIDITY_TRANSFER: Content = Children(&[
    ("MsgHdr", Children(&[("MsgId CreDtTm", Text)])),
    ("LqdtyCdtTrf", LIQUIDITY_TRANSACTION),
    ("SplmtryData*", Opaque),
]);

const APPLICATION_HEADER: Content = Children(&[
    ("Fr To", Children(&[("FIId", AGENT), ("OrgId", Opaque)])),
    ("BizMsgIdr MsgDefIdr BizSvc CreDt BizPrcgDt CpyDplct PssblDplct", Text),
    ("CharSet MktPrctc Prty Sgntr Rltd*", Opaque),
]);
/// Swift's header from before head.001, in the namespace `urn:swift:xsd:$ahV10`.
const SWIFT_HEADER: Content = Children(&[
    ("From To", Children(&[("Type Id", Text)])),
    ("SvcName MsgName MsgRef CrDate", Text),
    ("Dup", Opaque),
]);

/// Checks the elements of the message and of its application header.
pub(crate) fn check_structure(envelope: &Envelope) -> Result<(), Rejection> {
    let content = match envelope.message_type {
        MessageType::CustomerTransfer | MessageType::InstitutionTransfer => CREDIT_TRANSFER,
        MessageType::Return => RETURN,
        MessageType::StatusRequest => STATUS_REQUEST,
        MessageType::CancellationRequest => CANCELLATION_REQUEST,
        MessageType::Resolution => RESOLUTION,
        MessageType::StatusReport => STATUS_REPORT,
        MessageType::LiquidityTransfer => LIQUIDITY_TRANSFER,
        MessageType::Other => Opaque,
    };
    check_root(envelope.body, content)?;
    if envelope.body.first_element_child() != Some(envelope.group_header) {
        return Err(reject_element(envelope.group_header, "must precede the transactions"));
    }
    let Some(header) = envelope.application_header else { return Ok(()) };
    let is_swift_header = find_element(header, "MsgRef").is_some();
    check_root(header, if is_swift_header { SWIFT_HEADER } else { APPLICATION_HEADER })
}

/// An envelope may declare `root` in its own namespace, so the first child sets the message's.
fn check_root(root: Node, content: Content) -> Result<(), Rejection> {
    let namespace = root.first_element_child().and_then(|child| child.tag_name().namespace());
    check_element(root, content, namespace)
}

/// Recurses at most as deep as the tables are nested.
fn check_element(
    element: Node,
    content: Content,
    namespace: Option<&str>,
) -> Result<(), Rejection> {
    let rows = match content {
        Opaque => return Ok(()),
        Text => &[],
        Children(rows) => rows,
    };
    for child in element.children() {
        if child.is_text() && !rows.is_empty() && !child.text().unwrap_or("").trim().is_empty() {
            return Err(reject_element(element, "has text outside its child elements"));
        }
        if !child.is_element() {
            continue;
        }
        let Some((content, is_repeatable)) = find_rule(rows, get_name(child)) else {
            return Err(reject_element(child, &format!("is not allowed in {}", get_name(element))));
        };
        if child.tag_name().namespace() != namespace {
            return Err(reject_element(child, "has another namespace than the message"));
        }
        // Each name that may not repeat is searched at most twice, so the time is linear.
        let name = get_current_name(child);
        if !is_repeatable && child.prev_siblings().skip(1).any(|x| get_current_name(x) == name) {
            return Err(reject_element(child, "is repeated; it may occur only once"));
        }
        check_element(child, content, namespace)?;
    }
    Ok(())
}

/// `BIC` is the earlier name of `BICFI`.
fn get_current_name<'input>(element: Node<'_, 'input>) -> &'input str {
    Some(get_name(element)).filter(|name| *name != "BIC").unwrap_or("BICFI")
}

/// Returns the content of the child `name`, and whether it may repeat.
fn find_rule(rows: &[(&str, Content)], name: &str) -> Option<(Content, bool)> {
    let name = name.as_bytes();
    rows.iter().find_map(|(names, content)| {
        let names = names.as_bytes();
        let starts = memchr::memchr_iter(*name.first()?, names);
        starts.filter(|&start| start == 0 || names[start - 1] == b' ').find_map(|start| match names
            [start..]
            .strip_prefix(name)?
            .first()
        {
            None | Some(b' ') => Some((*content, false)),
            Some(b'*') => Some((*content, true)),
            Some(_) => None,
        })
    })
}

fn reject_element(element: Node, problem: &str) -> Rejection {
    reject_malformed(format!("{} in line {} {problem}", get_name(element), get_line(element)))
}
