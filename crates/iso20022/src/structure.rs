//! The part of the schemas that settlement depends on, merged over all versions.
//!
//! A misspelled, repeated or foreign element could make this parser and the creditor's read
//! different payments from the same bytes, so each is refused.

use std::sync::LazyLock;

use crate::{
    Rejection,
    envelope::Envelope,
    message_type::MessageType,
    reason::reject_malformed,
    tree::{Node, hash_name},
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

/// A [`Content`], prepared for searches.
enum Schema {
    Text,
    Opaque,
    /// The hash of each child's name, and its rule at the same index.
    Children(Vec<u32>, Vec<Rule>),
}

struct Rule {
    name: &'static str,
    /// Stands for the child in a set of its siblings. It is 0 if the child may repeat.
    bit: u128,
    schema: Schema,
}

impl Schema {
    fn new(content: Content) -> Self {
        let rows = match content {
            Text => return Self::Text,
            Opaque => return Self::Opaque,
            Children(rows) => rows,
        };
        let mut rules: Vec<Rule> = Vec::new();
        for (name, content) in rows.iter().flat_map(|row| row.0.split(' ').map(|x| (x, row.1))) {
            let bit = match name {
                // The earlier name of `BICFI`, which precedes it.
                "BIC" => 1 << (rules.len() - 1),
                _ if name.ends_with('*') => 0,
                _ => 1 << rules.len(),
            };
            rules.push(Rule { name: name.trim_end_matches('*'), bit, schema: Self::new(content) });
        }
        Self::Children(rules.iter().map(|rule| hash_name(rule.name.as_bytes())).collect(), rules)
    }
}

/// Returns the [`Schema`] of the constant `content`.
macro_rules! get_schema {
    ($content:expr) => {{
        static SCHEMA: LazyLock<Schema> = LazyLock::new(|| Schema::new($content));
        &*SCHEMA
    }};
}

/// Checks the elements of the message and of its application header.
pub(crate) fn check_structure(envelope: &Envelope) -> Result<(), Rejection> {
    check_structure_and_values(envelope, &|_| None)
}

/// Like [`check_structure`]. Also refuses each element with a value for which `find_problem` returns a text.
pub(crate) fn check_structure_and_values(
    envelope: &Envelope,
    find_problem: &impl Fn(Node) -> Option<&'static str>,
) -> Result<(), Rejection> {
    // An envelope may declare `root` in its own namespace, so the first child sets the message's.
    let check_root = |root: Node, schema| {
        check_element(root, schema, root.get_first_element().unwrap_or(root), find_problem)
    };
    use MessageType::{CustomerTransfer, InstitutionTransfer};
    let schema = match envelope.message_type {
        CustomerTransfer | InstitutionTransfer => get_schema!(CREDIT_TRANSFER),
        MessageType::Return => get_schema!(RETURN),
        MessageType::StatusRequest => get_schema!(STATUS_REQUEST),
        MessageType::CancellationRequest => get_schema!(CANCELLATION_REQUEST),
        MessageType::Resolution => get_schema!(RESOLUTION),
        MessageType::StatusReport => get_schema!(STATUS_REPORT),
        MessageType::LiquidityTransfer => get_schema!(LIQUIDITY_TRANSFER),
        MessageType::Other => &Schema::Opaque,
    };
    check_root(envelope.body, schema)?;
    if envelope.body.get_first_element() != Some(envelope.group_header) {
        return Err(reject_element(envelope.group_header, "must precede the transactions"));
    }
    let Some(header) = envelope.application_header else { return Ok(()) };
    match header.find_element("MsgRef") {
        Some(_) => check_root(header, get_schema!(SWIFT_HEADER)),
        None => check_root(header, get_schema!(APPLICATION_HEADER)),
    }
}

/// Each child must have the namespace of `first`. Recurses at most as deep as the tables are nested.
fn check_element<'a, 'input>(
    element: Node<'a, 'input>,
    schema: &Schema,
    first: Node<'a, 'input>,
    find_problem: &impl Fn(Node) -> Option<&'static str>,
) -> Result<(), Rejection> {
    let (hashes, rules) = match schema {
        Schema::Opaque => return Ok(()),
        Schema::Text if let Some(problem) = find_problem(element) => {
            return Err(reject_element(element, problem));
        }
        Schema::Text => (&[][..], &[][..]),
        Schema::Children(hashes, rules) => (&hashes[..], &rules[..]),
    };
    let mut seen_bits = 0;
    for child in element.iter_child_nodes() {
        if !rules.is_empty() && child.get_own_text().is_some_and(|text| !text.trim().is_empty()) {
            return Err(reject_element(element, "has text outside its child elements"));
        }
        if !child.is_element() {
            continue;
        }
        let candidates = hashes.iter().zip(rules).filter(|x| *x.0 == child.get_name_hash());
        let Some(rule) = candidates.map(|x| x.1).find(|rule| rule.name == child.get_name()) else {
            return Err(reject_element(
                child,
                &format!("is not allowed in {}", element.get_name()),
            ));
        };
        if !child.shares_namespace(first) {
            return Err(reject_element(child, "has another namespace than the message"));
        }
        if seen_bits & rule.bit != 0 {
            return Err(reject_element(child, "is repeated; it may occur only once"));
        }
        seen_bits |= rule.bit;
        check_element(child, &rule.schema, first, find_problem)?;
    }
    Ok(())
}

pub(crate) fn reject_element(element: Node, problem: &str) -> Rejection {
    reject_malformed(format!("{} in line {} {problem}", element.get_name(), element.get_line()))
}
