//! The pacs.008 of a submission, and the location in its pacs.002.

use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD};
use pelham_client::Cursor;
use pelham_types::{Network, Outcome};

use super::BASE64;
use crate::workload::{Mode, Submission, Terms};

/// The longest message without remittance text fits in this many bytes.
pub const MIN_MESSAGE_BYTES: u32 = 1600;
const SUFFIX: &str = "</Ustrd></RmtInf></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>";

/// Returns a message of exactly `payload_bytes`, whose `UETR` is the submission's id. It also has a
/// `TxId`, which costs two more entries.
pub fn format_message(network: &Network, submission: &Submission) -> Vec<u8> {
    let (configuration, Submission { id, currency, .. }) =
        (&network.genesis_configuration, submission);
    let amount = configuration.find_display_currency(*currency).format_amount(submission.amount);
    let [debtor, creditor] = [submission.debtor, submission.creditor].map(|member| {
        configuration
            .get_account(member)
            .and_then(|account| account.bic.as_deref())
            .unwrap_or_default()
    });
    let reference = BASE64_STANDARD_NO_PAD.encode(id);
    let text = format!(
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\
         <Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\"><FIToFICstmrCdtTrf>\
         <GrpHdr><MsgId>M-{reference}</MsgId><CreDtTm>2027-01-04T09:15:00Z</CreDtTm><NbOfTxs>1</NbOfTxs>\
         <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr><CdtTrfTxInf>\
         <PmtId><EndToEndId>E-{reference}</EndToEndId><TxId>T-{reference}</TxId><UETR>{id}</UETR></PmtId>\
         <IntrBkSttlmAmt Ccy=\"{currency}\">{amount}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>\
         <InstgAgt><FinInstnId><BICFI>{debtor}</BICFI></FinInstnId></InstgAgt>\
         <InstdAgt><FinInstnId><BICFI>{creditor}</BICFI></FinInstnId></InstdAgt>\
         <Dbtr><Nm>Example Exports</Nm><PstlAdr><StrtNm>Mill Lane</StrtNm><BldgNb>12</BldgNb>\
         <PstCd>60311</PstCd><TwnNm>Frankfurt</TwnNm><Ctry>DE</Ctry></PstlAdr></Dbtr>\
         <DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct>\
         <DbtrAgt><FinInstnId><BICFI>{debtor}</BICFI></FinInstnId></DbtrAgt>\
         <CdtrAgt><FinInstnId><BICFI>{creditor}</BICFI></FinInstnId></CdtrAgt>\
         <Cdtr><Nm>Harbor Supplies</Nm><PstlAdr><StrtNm>Quai Nord</StrtNm><BldgNb>7</BldgNb>\
         <PstCd>13002</PstCd><TwnNm>Marseille</TwnNm><Ctry>FR</Ctry></PstlAdr></Cdtr>\
         <CdtrAcct><Id><IBAN>FR1420041010050500013M02606</IBAN></Id></CdtrAcct><RmtInf><Ustrd>"
    );
    let length = submission.payload_bytes as usize - SUFFIX.len();
    let filler =
        Submission { payload_bytes: (length - text.len()).div_ceil(4) as u32 * 3, ..*submission };
    let (start, mut bytes) = (text.len(), text.into_bytes());
    bytes.resize(length + SUFFIX.len(), 0);
    BASE64.encode_slice(filler.build_payload(), &mut bytes[start..]).expect("SUFFIX leaves room");
    bytes[length..].copy_from_slice(SUFFIX.as_bytes());
    bytes
}

/// Returns the query that states `terms`, and asks for the first outcome.
pub fn format_query(terms: &Terms) -> Option<String> {
    let mode = match terms.mode {
        Mode::Immediate => return None,
        Mode::TwoPhase => "two_phase",
        Mode::Queued if terms.is_urgent => "queued&priority=urgent",
        Mode::Queued => "queued",
    };
    Some(format!("mode={mode}&timeout_ms={}&wait=false", terms.get_timeout_ms()))
}

/// Returns the location and the outcome in `report`, if its status is ACSC or ACSP.
pub fn find_receipt(report: &str) -> Option<(Cursor, Outcome)> {
    let (status, text) = report.split_once("<TxSts>")?.1.split_once('<')?;
    let outcome = match status {
        "ACSC" => Outcome::Settled,
        "ACSP" if text.contains(">QUEUED<") => Outcome::Queued,
        "ACSP" => Outcome::Reserved,
        _ => return None,
    };
    let (height, position) =
        text.split_once("<ClrSysRef>")?.1.split_once('<')?.0.split_once('-')?;
    Some((Cursor { height: height.parse().ok()?, position: position.parse().ok()? }, outcome))
}
