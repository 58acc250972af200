//! One `CdtTrfTxInf`, and its translation into a payment.
//!
//! Each settling bank is the first that is present of: the transaction's `InstgAgt` or `InstdAgt`,
//! the group header's, `DbtrAgt` or `CdtrAgt`, and `Dbtr` or `Cdtr`. Only direct children count, so
//! the parties of a cover payment's underlying transfer are never used.

use std::{fmt, ops::Range};

use pelham_types::{Genesis, MemberIndex, TransferId, derive_transfer_id};
use roxmltree::Node;

use crate::{
    MessageError, Payment, Reason, Rejection,
    document::{find_element, find_text},
};

/// A transaction as the message states it.
#[derive(Clone, Debug)]
pub struct Transaction {
    /// `PmtId`.
    pub references: References,
    /// The bank that pays.
    pub debtor: Option<Institution>,
    /// The bank that is paid.
    pub creditor: Option<Institution>,
    /// The text of `IntrBkSttlmAmt`.
    pub amount: Option<String>,
    /// The `Ccy` attribute of `IntrBkSttlmAmt`.
    pub currency: Option<String>,
    /// The element's bytes within the message.
    pub(crate) range: Range<usize>,
}

/// A transaction's identifiers, which its status report repeats.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct References {
    /// `InstrId`.
    pub instruction_id: Option<String>,
    /// `EndToEndId`.
    pub end_to_end_id: Option<String>,
    /// `TxId`.
    pub transaction_id: Option<String>,
    /// `UETR`.
    pub uetr: Option<String>,
}

/// The identifiers in a `FinInstnId`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Institution {
    /// `BICFI`, or `BIC` in early versions.
    pub bic: Option<String>,
    /// `ClrSysMmbId/MmbId`, or `ClrSysMmbId/Id` in the first version.
    pub clearing_id: Option<String>,
}

/// The institutions in one pair of roles.
#[derive(Clone)]
pub(crate) struct Agents {
    debtor: Option<Institution>,
    creditor: Option<Institution>,
}

impl Transaction {
    pub(crate) fn parse(element: Node, group_agents: &Agents) -> Result<Self, MessageError> {
        let Agents { debtor, creditor } = Agents::parse(element, "InstgAgt", "InstdAgt")?
            .fill_from(group_agents.clone())
            .fill_from(Agents::parse(element, "DbtrAgt", "CdtrAgt")?)
            .fill_from(Agents::parse(element, "Dbtr", "Cdtr")?);
        let references = References {
            instruction_id: find_text(element, &["PmtId", "InstrId"])?,
            end_to_end_id: find_text(element, &["PmtId", "EndToEndId"])?,
            transaction_id: find_text(element, &["PmtId", "TxId"])?,
            uetr: find_text(element, &["PmtId", "UETR"])?,
        };
        let amount = find_text(element, &["IntrBkSttlmAmt"])?;
        let currency = find_element(element, &["IntrBkSttlmAmt"])?
            .and_then(|amount| amount.attribute("Ccy"))
            .map(|code| code.trim().to_owned());
        Ok(Self { references, debtor, creditor, amount, currency, range: element.range() })
    }

    /// Returns the payment that `signer` would submit for this transaction.
    pub fn resolve_payment(
        &self,
        genesis: &Genesis,
        signer: MemberIndex,
    ) -> Result<Payment, Rejection> {
        let id = self.references.get_transfer_id()?;
        let debtor = require_element(&self.debtor, "InstgAgt, DbtrAgt or Dbtr/FinInstnId")?;
        let creditor = require_element(&self.creditor, "InstdAgt, CdtrAgt or Cdtr/FinInstnId")?;
        let amount = normalize_decimal(require_element(&self.amount, "IntrBkSttlmAmt")?);
        let currency = require_element(&self.currency, "Ccy attribute on IntrBkSttlmAmt")?;
        if debtor.find_member(genesis)? != Some(signer) {
            let detail = format!("the debtor bank {debtor} is not the signing member {signer}");
            return Err(Rejection::new(Reason::Forbidden, detail));
        }
        let creditor = creditor.find_member(genesis)?.ok_or_else(|| {
            let detail = format!("the creditor bank {creditor} is not a member");
            Rejection::new(Reason::UnknownCreditor, detail)
        })?;
        Payment::new(genesis, id, signer, creditor, currency, &amount)
    }
}

impl References {
    /// Returns the UETR, or else the id that is derived from `TxId`.
    pub fn get_transfer_id(&self) -> Result<TransferId, Rejection> {
        match &self.uetr {
            Some(uetr) => TransferId::try_parse(uetr).map_err(|_| {
                Rejection::new(Reason::Malformed, format!("UETR {uetr:?} is not a UUID"))
            }),
            None => Ok(derive_transfer_id(require_element(&self.transaction_id, "UETR or TxId")?)),
        }
    }
}

impl Institution {
    fn parse(parent: Node, role: &'static str) -> Result<Option<Self>, MessageError> {
        let Some(element) = find_element(parent, &[role, "FinInstnId"])? else { return Ok(None) };
        let bic = find_text(element, &["BICFI"])?.or(find_text(element, &["BIC"])?);
        let clearing_id = find_text(element, &["ClrSysMmbId", "MmbId"])?
            .or(find_text(element, &["ClrSysMmbId", "Id"])?);
        Ok(Some(Self { bic, clearing_id }))
    }

    /// A branch's BIC names its institution, unless that branch is itself a member.
    fn find_member(&self, genesis: &Genesis) -> Result<Option<MemberIndex>, Rejection> {
        let find = |identifier: &str| genesis.find_member_by_identifier(identifier);
        let by_bic = (self.bic.as_deref())
            .and_then(|bic| find(bic).or_else(|| find(bic.get(..8).filter(|_| bic.len() == 11)?)));
        match (by_bic, self.clearing_id.as_deref().and_then(find)) {
            (Some(first), Some(second)) if first != second => {
                let detail = format!("{self} names two members, {first} and {second}");
                Err(Rejection::new(Reason::Malformed, detail))
            }
            (by_bic, by_clearing_id) => Ok(by_bic.or(by_clearing_id)),
        }
    }
}

impl fmt::Display for Institution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.bic, &self.clearing_id) {
            (Some(bic), Some(clearing_id)) => write!(formatter, "{bic} / {clearing_id}"),
            (Some(identifier), None) | (None, Some(identifier)) => formatter.write_str(identifier),
            (None, None) => formatter.write_str("(no BIC or clearing-system id)"),
        }
    }
}

impl Agents {
    pub(crate) fn parse(
        parent: Node,
        debtor_role: &'static str,
        creditor_role: &'static str,
    ) -> Result<Self, MessageError> {
        let debtor = Institution::parse(parent, debtor_role)?;
        Ok(Self { debtor, creditor: Institution::parse(parent, creditor_role)? })
    }

    fn fill_from(self, other: Self) -> Self {
        Self { debtor: self.debtor.or(other.debtor), creditor: self.creditor.or(other.creditor) }
    }
}

fn require_element<'a, T>(value: &'a Option<T>, name: &str) -> Result<&'a T, Rejection> {
    let build_rejection =
        || Rejection::new(Reason::Malformed, format!("the transaction has no {name}"));
    value.as_ref().ok_or_else(build_rejection)
}

/// Rewrites the forms `+5`, `5.` and `.5`, which `xs:decimal` allows.
fn normalize_decimal(text: &str) -> String {
    let unsigned = text.strip_prefix('+').unwrap_or(text);
    match unsigned.split_once('.') {
        Some((whole, "")) => whole.to_owned(),
        Some(("", fraction)) => format!("0.{fraction}"),
        _ => unsigned.to_owned(),
    }
}
