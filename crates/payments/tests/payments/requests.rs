//! Requests as values, and their translation into messages, files and calls.

use std::{fmt, io::Cursor as ByteCursor};

use pelham_client::{Cursor, Transfer, TransferResult};
use pelham_iso20022::Routing;
use pelham_iso20022::{
    References, format_ledger_reference, format_return_reference,
    pacs002::{Status, StatusReport, TransactionStatus},
};
use pelham_payments::{
    Ledger,
    message::PreparedMessage,
    payment_file::{CheckOptions, PaymentFile},
    resolve_id,
    settlement::get_status,
};
use pelham_types::{AccountId, CurrencyCode, IdElement, TransferId, derive_transfer_id};

use crate::examples::format_agent;
use crate::memory::START_TIME_MS;

pub const EUR: CurrencyCode = CurrencyCode(*b"EUR");

/// The text of a reference. Only `UETR` is limited to one variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reference {
    Order(u32),
    Tx(u32),
    Uuid(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CreditType {
    Pacs008,
    Pacs009,
}

/// One transaction of a pacs.008 or pacs.009. All amounts are in EUR cents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Credit {
    pub credit_type: CreditType,
    pub message_id: u32,
    /// Whether the group header has a deadline that has passed.
    pub is_expired: bool,
    pub end_to_end_id: Reference,
    pub transaction_id: Option<Reference>,
    pub uetr: Option<Reference>,
    pub creditor: AccountId,
    pub amount: i64,
    /// Selects the remittance information.
    pub content: u32,
}

/// What a return or a status request states about a payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Original {
    pub credit_type: Option<CreditType>,
    pub message_id: Option<u32>,
    pub end_to_end_id: Option<Reference>,
    pub transaction_id: Option<Reference>,
    pub uetr: Option<Reference>,
    pub location: Option<Cursor>,
}

/// One transaction of a pacs.004.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Return {
    pub message_id: u32,
    pub return_id: Option<u32>,
    pub original: Original,
    /// The original's debtor.
    pub creditor: AccountId,
    pub amount: i64,
}

/// A row of a CSV file, or a transfer from JSON, the command line or the library.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    pub id: Reference,
    pub creditor: AccountId,
    pub amount: i64,
    /// Selects the payload, which is empty for 0.
    pub content: u32,
    pub is_csv: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Transaction {
    Credit(Credit),
    Return(Return),
    Row(Row),
}

/// One transaction of a pacs.028.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Query {
    /// About a payment of the signing member.
    Payment(Original),
    /// About a return of the signing member to `creditor`.
    Return { return_id: u32, creditor: AccountId },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// One row, or one message with the group header of its first transaction.
    Submit(Vec<Transaction>),
    /// `resolve --message`.
    Resolve(Vec<Transaction>),
    ResolveId {
        id: Reference,
        is_transfer_id: bool,
    },
    Query(Query),
}

impl fmt::Display for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Order(number) => write!(formatter, "ORDER-{number}"),
            Self::Tx(number) => write!(formatter, "TX-{number}"),
            Self::Uuid(number) => write!(formatter, "{number:08}-9d0e-4a77-8c35-51e2a4b7d908"),
        }
    }
}

impl Reference {
    pub fn derive_id(self) -> TransferId {
        derive_transfer_id(&self.to_string())
    }
}

impl CreditType {
    fn get_name(self) -> &'static str {
        ["pacs.008.001.08", "pacs.009.001.08"][self as usize]
    }
}

impl Credit {
    /// Returns a pacs.008 of 100 cents to member 1, all of whose references have `number`.
    pub fn new(number: u32) -> Self {
        Self {
            credit_type: CreditType::Pacs008,
            message_id: number,
            is_expired: false,
            end_to_end_id: Reference::Order(number),
            transaction_id: Some(Reference::Tx(number)),
            uetr: Some(Reference::Uuid(number)),
            creditor: AccountId(1),
            amount: 100,
            content: 0,
        }
    }

    pub fn get_reference(&self, element: IdElement) -> Option<Reference> {
        [self.uetr, self.transaction_id, Some(self.end_to_end_id)][element as usize]
    }

    /// Returns all of its references.
    pub fn to_original(self) -> Original {
        Original {
            credit_type: Some(self.credit_type),
            message_id: Some(self.message_id),
            end_to_end_id: Some(self.end_to_end_id),
            transaction_id: self.transaction_id,
            uetr: self.uetr,
            location: None,
        }
    }
}

impl Original {
    fn format_elements(&self, location_name: &str) -> String {
        let message_id = self.message_id.map_or("NOTPROVIDED".into(), |id| format!("M-{id}"));
        let message_name = self.credit_type.map_or("NOTPROVIDED", CreditType::get_name);
        [
            format_original_group(&message_id, message_name),
            format_element("OrgnlEndToEndId", self.end_to_end_id),
            format_element("OrgnlTxId", self.transaction_id),
            format_element("OrgnlUETR", self.uetr),
            format_element(location_name, self.location.map(format_ledger_reference)),
        ]
        .concat()
    }
}

impl Row {
    fn format_payload(&self) -> String {
        if self.content == 0 { String::new() } else { format!("invoice {}", self.content) }
    }

    fn build_transfer(&self, ledger: &impl Ledger) -> Transfer {
        let Self { id, creditor, amount, .. } = *self;
        if !self.is_csv {
            return Transaction::Row(*self)
                .build_plain_transfer(ledger.get_member(), &id.to_string());
        }
        let (amount, payload) = (format_amount(amount), self.format_payload());
        let text = format!(
            "id,creditor,amount,currency,payload\n{id},{creditor},{amount},EUR,{payload}\n"
        );
        let configuration = ledger.get_configuration();
        let options =
            CheckOptions::new(Routing::new(&configuration, START_TIME_MS), ledger.get_member());
        let file = PaymentFile::check(ByteCursor::new(text), &options).unwrap();
        file.iter_transfers().next().unwrap().unwrap()
    }
}

impl From<Credit> for Transaction {
    fn from(credit: Credit) -> Self {
        Self::Credit(credit)
    }
}

impl From<Return> for Transaction {
    fn from(item: Return) -> Self {
        Self::Return(item)
    }
}

impl From<Row> for Transaction {
    fn from(row: Row) -> Self {
        Self::Row(row)
    }
}

impl Transaction {
    /// Returns all references by which a message can name it. A return has none.
    pub fn to_original(self) -> Original {
        match self {
            Self::Credit(credit) => credit.to_original(),
            Self::Row(row) => Original { transaction_id: Some(row.id), ..Original::default() },
            Self::Return(_) => Original::default(),
        }
    }

    /// Returns the creditor and the amount.
    pub fn get_values(&self) -> (AccountId, i64) {
        match *self {
            Self::Credit(Credit { creditor, amount, .. })
            | Self::Return(Return { creditor, amount, .. })
            | Self::Row(Row { creditor, amount, .. }) => (creditor, amount),
        }
    }

    /// Returns what each payload of this transaction contains: its XML element, or a row's payload.
    pub fn format_content(&self, debtor: AccountId) -> String {
        let (creditor, amount) = self.get_values();
        let amount = format_amount(amount);
        match self {
            Self::Credit(credit) => {
                let parties = match credit.credit_type {
                    CreditType::Pacs008 => ["DbtrAgt", "CdtrAgt"],
                    CreditType::Pacs009 => ["Dbtr", "Cdtr"],
                };
                format!(
                    "<CdtTrfTxInf><PmtId><EndToEndId>{}</EndToEndId>{}{}</PmtId>\
                     <IntrBkSttlmAmt Ccy='EUR'>{amount}</IntrBkSttlmAmt>{}{}\
                     <RmtInf><Ustrd>invoice {}</Ustrd></RmtInf></CdtTrfTxInf>",
                    credit.end_to_end_id,
                    format_element("TxId", credit.transaction_id),
                    format_element("UETR", credit.uetr),
                    format_member(parties[0], debtor),
                    format_member(parties[1], creditor),
                    credit.content,
                )
            }
            Self::Return(Return { return_id, original, .. }) => format!(
                "<TxInf>{}{}<RtrdIntrBkSttlmAmt Ccy='EUR'>{amount}</RtrdIntrBkSttlmAmt>{}{}</TxInf>",
                format_element("RtrId", return_id.map(format_return_id)),
                original.format_elements("OrgnlClrSysRef"),
                format_member("InstgAgt", debtor),
                format_member("InstdAgt", creditor),
            ),
            Self::Row(row) => row.format_payload(),
        }
    }

    /// Returns the transfer under `reference` that has only the values and the payload.
    pub fn build_plain_transfer(&self, debtor: AccountId, reference: &str) -> Transfer {
        let payload = match self {
            Self::Row(row) => row.format_payload(),
            _ => format_message(debtor, &[*self]),
        };
        let (creditor, amount) = self.get_values();
        Transfer::new(creditor, EUR, amount).with_reference(reference).with_payload(payload)
    }
}

impl Return {
    /// Returns the transfer by which an earlier release paid the return `number` of `original_id`.
    pub fn build_legacy_transfer(
        self,
        debtor: AccountId,
        original_id: TransferId,
        number: u32,
    ) -> Transfer {
        let reference = format_return_reference(self.creditor, original_id, number);
        Transaction::Return(self).build_plain_transfer(debtor, &reference)
    }
}

impl Query {
    fn format_message(&self) -> String {
        let elements = match *self {
            Self::Payment(original) => original.format_elements("ClrSysRef"),
            Self::Return { return_id, creditor } => [
                format_original_group("NOTPROVIDED", "pacs.004.001.10"),
                format_element("OrgnlTxId", Some(format_return_id(return_id))),
                format_member("InstdAgt", creditor),
            ]
            .concat(),
        };
        let header = "<MsgId>Q</MsgId><CreDtTm>2026-01-01T00:00:00Z</CreDtTm>";
        let body = format!("<GrpHdr>{header}</GrpHdr><TxInf>{elements}</TxInf>");
        format_document("pacs.028.001.04", "FIToFIPmtStsReq", &body)
    }
}

impl Request {
    pub fn get_transactions(&self) -> &[Transaction] {
        match self {
            Self::Submit(transactions) | Self::Resolve(transactions) => transactions,
            Self::ResolveId { .. } | Self::Query(_) => &[],
        }
    }

    /// Returns a status for each transaction, id or query, or none if the request is refused as a whole.
    pub async fn execute_request(&self, ledger: &impl Ledger) -> Vec<TransactionStatus> {
        let (message, is_resolution) = match (self, self.get_transactions()) {
            (_, [Transaction::Row(row)]) => {
                let result = ledger.submit_transfer(row.build_transfer(ledger)).await;
                return vec![convert_result(row.id, &result)];
            }
            (&Self::ResolveId { id, is_transfer_id }, _) => {
                let result = resolve_id(ledger, id.derive_id(), is_transfer_id).await;
                return Vec::from_iter(result.map(|result| convert_result(id, &result)));
            }
            (Self::Query(query), _) => (query.format_message(), false),
            (_, transactions) => (
                format_message(ledger.get_member(), transactions),
                matches!(self, Self::Resolve(_)),
            ),
        };
        send_message(ledger, message, is_resolution).await.statuses.unwrap_or_default()
    }
}

/// Submits or resolves `message`, as the connector and the command line do.
pub async fn send_message(
    ledger: &impl Ledger,
    message: String,
    is_resolution: bool,
) -> StatusReport {
    let configuration = ledger.get_configuration();
    let mut prepared = PreparedMessage::new(
        Routing::new(&configuration, START_TIME_MS),
        ledger.get_member(),
        &message.into(),
    );
    if is_resolution {
        prepared.expire_transactions();
    }
    prepared.settle_transactions(ledger).await
}

fn convert_result(id: Reference, result: &TransferResult) -> TransactionStatus {
    let status =
        TransactionStatus::new(References::default(), Some(id.derive_id()), get_status(result));
    let is_repeat = matches!(result, TransferResult::Certified(entry) if !entry.is_own());
    let is_content_unverified = matches!(result, TransferResult::Unverified(_));
    TransactionStatus { is_repeat, is_content_unverified, ..status }
}

pub fn format_message(debtor: AccountId, transactions: &[Transaction]) -> String {
    let (name, body_name, message_id, is_expired) = match transactions[0] {
        Transaction::Credit(Credit { credit_type, message_id, is_expired, .. }) => {
            let body_name = ["FIToFICstmrCdtTrf", "FICdtTrf"][credit_type as usize];
            (credit_type.get_name(), body_name, message_id, is_expired)
        }
        Transaction::Return(Return { message_id, .. }) => {
            ("pacs.004.001.10", "PmtRtr", message_id, false)
        }
        Transaction::Row(_) => panic!("a row is no message"),
    };
    let body = format!(
        "<GrpHdr><MsgId>M-{message_id}</MsgId><CreDtTm>2026-01-01T00:00:00Z</CreDtTm>{}\
         <NbOfTxs>{}</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>{}",
        format_element("XpryDtTm", is_expired.then_some("2020-01-01T00:00:00Z")),
        transactions.len(),
        String::from_iter(transactions.iter().map(|item| item.format_content(debtor))),
    );
    format_document(name, body_name, &body)
}

fn format_document(name: &str, body_name: &str, body: &str) -> String {
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:{name}'><{body_name}>{body}</{body_name}></Document>"
    )
}

fn format_element(name: &str, text: Option<impl fmt::Display>) -> String {
    text.map_or(String::new(), |text| format!("<{name}>{text}</{name}>"))
}

fn format_original_group(message_id: &str, message_name: &str) -> String {
    format!(
        "<OrgnlGrpInf><OrgnlMsgId>{message_id}</OrgnlMsgId><OrgnlMsgNmId>{message_name}</OrgnlMsgNmId></OrgnlGrpInf>"
    )
}

fn format_member(role: &str, member: AccountId) -> String {
    format_agent(role, &format!("BKA{}ZZ00", char::from(b'A' + member.0 as u8)))
}

pub fn format_return_id(number: u32) -> String {
    format!("RETURN-{number}")
}

fn format_amount(cents: i64) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}

/// Returns the codes of `item`, as in `RJCT AM05 ORIGINAL-ACSC`.
pub fn summarize_status(item: &TransactionStatus) -> String {
    let mut codes = vec![item.status.get_code().to_owned()];
    if let Status::Rejected(rejection) = &item.status {
        codes.push(rejection.reason.get_code().into());
    }
    codes.extend(item.original.map(|original| original.format_code()));
    codes.extend(item.is_content_unverified.then(|| "unverified".into()));
    codes.join(" ")
}
