//! The liquidity transfer, camt.050, and its receipt, camt.025.001.05.
//!
//! Exactly one of its two accounts is in the ledger. The other is outside, usually at a central bank.

use std::io::{self, Write};

use pelham_types::{
    AccountId, Configuration, Currency, OPERATOR, ReferenceHashes, derive_transfer_id,
    input::{is_placeholder, parse_transfer_id},
};

use crate::{
    Reason, References, Rejection,
    agents::Agents,
    document::{find_text, get_text, hash_content},
    envelope::Envelope,
    format_ledger_reference, format_time,
    pacs002::{Status, StatusReport},
    payment::parse_positive_amount,
    reason::reject_malformed,
    schedule::{Period, Schedule},
    structure::check_structure,
    writer::{MAX_REFERENCE_LENGTH, XmlWriter},
};

const MAX_DESCRIPTION_LENGTH: usize = 140;
/// The elements that are compared by value or by their own hashes, or may differ between two copies.
const VOLATILE_ELEMENTS: [&str; 2] = ["LqdtyTrfId", "TrfdAmt"];

/// An order, or a member's request, to fund or defund an account.
#[derive(Debug)]
pub struct LiquidityTransfer {
    /// The message type, such as `camt.050.001.05`.
    pub name: String,
    /// `MsgHdr/MsgId`.
    pub message_id: Option<String>,
    /// `LqdtyTrfId/EndToEndId`, which identifies the transfer.
    pub reference: String,
    amount: String,
    currency: Option<String>,
    /// `CdtrAcct` and `DbtrAcct`, if they have the form of a ledger account.
    accounts: [Option<(AccountId, String)>; 2],
    /// Also holds the rejection of a copy or an advice.
    period: Result<Period, Rejection>,
    agents: Agents,
    /// `LqdtyTrfId`, with the digest of the other elements in place of `EndToEndId`.
    compared_references: References,
}

/// A change of one member's balance by the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Funding {
    /// The member.
    pub member: AccountId,
    /// The currency.
    pub currency: Currency,
    /// Minor units. A negative amount defunds the member.
    pub amount: i64,
}

impl Funding {
    /// Returns the action that the operators approve.
    pub fn to_action(self) -> pelham_types::Action {
        let Self { member, currency, amount } = self;
        pelham_types::Action::Fund { member, currency: currency.code, amount }
    }
}

impl LiquidityTransfer {
    pub(crate) fn parse(envelope: Envelope) -> Result<Self, Rejection> {
        envelope.check_content().and_then(|()| check_structure(&envelope))?;
        let require_element = |path: &str| {
            envelope
                .body
                .find_element(path)
                .ok_or_else(|| reject_malformed(format!("the message has no {path}")))
        };
        let element = require_element("LqdtyCdtTrf")?;
        let amount = element
            .find_element("TrfdAmt/AmtWthtCcy")
            .filter(|_| element.find_element("TrfdAmt/AmtWthCcy").is_none())
            .map_or_else(|| require_element("LqdtyCdtTrf/TrfdAmt/AmtWthCcy"), Ok)?;
        let reference = find_text(element, "LqdtyTrfId/EndToEndId")
            .filter(|text| !is_placeholder(text) && parse_transfer_id(text).is_ok())
            .ok_or_else(|| {
                let detail = "LqdtyTrfId/EndToEndId identifies the transfer, and must be unique";
                Rejection::new(Reason::MissingElement, detail)
            })?;
        let parse_account = |path| {
            let text = find_text(element, path)?;
            let (member, code) = text.split_once('-')?;
            let member = member.parse().ok().filter(|index: &u16| index.to_string() == member)?;
            (code.len() == 3).then(|| (AccountId(member), code.to_owned()))
        };
        Ok(Self {
            message_id: envelope.find_message_id(),
            reference,
            amount: get_text(amount).unwrap_or_default(),
            currency: amount.get_currency().map(str::to_owned),
            accounts: ["CdtrAcct/Id/Othr/Id", "DbtrAcct/Id/Othr/Id"].map(parse_account),
            period: crate::method::check_group_method(&envelope).and_then(|()| {
                Schedule::parse_group(&envelope)?.add_limits(element)?.into_period()
            }),
            agents: Agents::parse_group(&envelope),
            compared_references: References {
                instruction_id: None,
                end_to_end_id: Some(hash_content(element, &VOLATILE_ELEMENTS).to_string()),
                transaction_id: find_text(element, "LqdtyTrfId/TxId"),
                uetr: find_text(element, "LqdtyTrfId/UETR"),
            },
            name: envelope.name,
        })
    }

    /// Returns the identifiers that the answer repeats.
    pub fn to_references(&self) -> References {
        References { end_to_end_id: Some(self.reference.clone()), ..References::default() }
    }

    /// Returns the hashes that tell a copy from another transfer of `signer` with this `EndToEndId`. The operators
    /// have no common key for a fingerprint. This is a stored format.
    pub fn compute_reference_hashes(&self, signer: AccountId) -> ReferenceHashes {
        self.compared_references.compute_hashes(signer, derive_transfer_id(&self.reference), None)
    }

    /// Like [`Transaction::apply_cutovers`](crate::Transaction::apply_cutovers).
    pub fn apply_cutovers(&mut self, configuration: &Configuration) {
        self.period.iter_mut().for_each(|period| period.apply_cutovers(configuration));
    }

    /// Returns the Unix time before which the transfer must not be made, or 0.
    pub fn get_start_ms(&self) -> u64 {
        self.period.as_ref().map_or(0, Period::get_start_ms)
    }

    /// Checks that the message instructs this ledger to make its funding at `now_ms`.
    pub fn check_conditions(&self, now_ms: u64) -> Result<(), Rejection> {
        self.period.as_ref().map_err(Rejection::clone)?.check_time(now_ms).map(drop)
    }

    /// Returns the change that `signer`, the operator or the account's owner, describes. Only
    /// [`Self::check_conditions`] tells whether it may be made.
    pub fn resolve_funding(
        &self,
        configuration: &Configuration,
        signer: AccountId,
    ) -> Result<Funding, Rejection> {
        let ((member, code), sign) = match &self.accounts {
            [Some(account), None] => (account, 1),
            [None, Some(account)] => (account, -1),
            _ => {
                let detail = "exactly one of CdtrAcct and DbtrAcct must be a ledger account, such as \
                              0-EUR in Id/Othr/Id; members pay each other by pacs.009";
                return Err(Rejection::new(Reason::UnknownAccount, detail));
            }
        };
        if configuration.get_account(*member).is_none() {
            let detail = format!("the ledger has no account {member}-{code}");
            return Err(Rejection::new(Reason::UnknownAccount, detail));
        }
        if signer != OPERATOR {
            self.agents.check_senders(configuration.into(), signer).map(drop)?;
            if *member != signer {
                let detail = format!("the account {member}-{code} is not member {signer}'s");
                return Err(Rejection::new(Reason::Forbidden, detail));
            }
        }
        if let Some(stated) = self.currency.as_ref().filter(|stated| *stated != code) {
            let detail = format!("the amount is in {stated}, but the account is in {code}");
            return Err(Rejection::new(Reason::UnknownCurrency, detail));
        }
        let notation = pelham_types::input::Notation::XmlDecimal;
        let (currency, amount) =
            parse_positive_amount(configuration, code, &self.amount, notation)?;
        Ok(Funding { member: *member, currency, amount: sign * amount })
    }
}

/// Writes the camt.025 that answers a liquidity transfer.
pub(crate) fn write_receipt(
    report: &StatusReport,
    output: impl Write,
    id: &str,
    created_at_ms: u64,
) -> io::Result<()> {
    let transaction = report.statuses.iter().flatten().next();
    let proposal = transaction.and_then(|item| item.proposal.as_ref());
    let describe_rejection = |x: &Rejection| format!("{} {}", x.reason.get_code(), x.detail);
    let (code, description) = match (&report.statuses, transaction.map(|item| &item.status)) {
        (Err(rejection), _) | (_, Some(Status::Rejected(rejection))) => {
            ("RJCT", describe_rejection(rejection))
        }
        (_, Some(Status::Settled { location, time_ms, .. })) => {
            let (location, time) = (format_ledger_reference(*location), format_time(*time_ms));
            let is_repeat = transaction.is_some_and(|item| item.is_repeat);
            let note = if is_repeat { "; already settled; nothing was booked again" } else { "" };
            ("ACSC", format!("booked at {location} on {time}{note}"))
        }
        (_, Some(Status::Open { .. })) => {
            ("ACSP", "the request awaits the operator's answer; nothing is booked yet".into())
        }
        _ if proposal.is_some() => {
            ("PDNG", "several operators must approve; post the Proposal to /v1/approvals".into())
        }
        _ => ("PDNG", "the outcome is unknown; send the message again".into()),
    };
    let mut xml = XmlWriter::start_document(output, "camt.025.001.05")?;
    xml.write_nested("Rct", |xml| {
        xml.write_nested("MsgHdr", |xml| {
            xml.write_limited("MsgId", id, MAX_REFERENCE_LENGTH)?;
            xml.write_text("CreDtTm", &format_time(created_at_ms))
        })?;
        xml.write_nested("RctDtls", |xml| {
            xml.write_nested("OrgnlMsgId", |xml| {
                let original_id = report.original_id.as_deref().filter(|text| !text.is_empty());
                let original_id = original_id.unwrap_or("NOTPROVIDED");
                xml.write_limited("MsgId", original_id, MAX_REFERENCE_LENGTH)?;
                xml.write_reference("MsgNmId", &report.original_name)
            })?;
            if let Some(id) = transaction.and_then(|item| item.transfer_id) {
                xml.write_text("OrgnlPmtId/PrtryId", &id.to_string())?;
            }
            xml.write_nested("ReqHdlg", |xml| {
                xml.write_text("StsCd", code)?;
                xml.write_limited("Desc", &description, MAX_DESCRIPTION_LENGTH)
            })
        })?;
        let proposal = proposal.map(serde_json::to_string).transpose()?;
        proposal.map_or(Ok(()), |json| xml.write_text("SplmtryData/Envlp/Proposal", &json))
    })?;
    xml.finish_document()
}
