//! One `CdtTrfTxInf` or `TxInf`, and its translation into a payment.

use std::collections::BTreeSet;

use std::{ops::Range, sync::Arc};

use pelham_crypto::{Digest, hash_value};
use pelham_types::{AccountId, Configuration, ReferenceHashes, TransferId};

use crate::{
    CREDIT_TRANSFER_TYPES, IdElement, OriginalPayment, Payment, Reason, References, Rejection,
    agents::{Agents, Routing},
    amounts::check_instructed_amount,
    camt053::format_account_id,
    document::{find_text, get_text, hash_content},
    envelope::Envelope,
    message_type::MessageType,
    method::{check_group_method, check_payment_type, is_instant},
    parties::check_participant_limit,
    reason::reject_malformed,
    references::{derive_custom_id, derive_return_id},
    schedule::{Period, Schedule},
    tree::Node,
};

/// Elements that may differ between two copies of one transaction. The payment's amount and its
/// two members are compared by value, and `UETR` and `TxId` by their hashes.
const VOLATILE_ELEMENTS: [&str; 10] = [
    "InstrId",
    "UETR",
    "TxId",
    "IntrBkSttlmAmt",
    "RtrdIntrBkSttlmAmt",
    "IntrBkSttlmDt",
    "InstgAgt",
    "InstdAgt",
    "AccptncDtTm",
    "SttlmTmIndctn",
];

/// The time that the creditor of an instant payment has for its answer, unless the debtor sets less.
pub const DEFAULT_ANSWER_TIMEOUT_MS: u64 = 20_000;

/// What a credit transfer asks of the scheme.
#[derive(Clone, Copy, Debug, Default)]
pub struct SchemeRequest {
    /// Whether `LclInstrm/Cd` is INST, so that the creditor must accept.
    pub is_instant: bool,
    /// Whether it has a `SttlmPrty` and a `RjctTm`, until which it waits for funds.
    pub is_queued: bool,
    /// Whether `SttlmPrty` is URGT or HIGH.
    pub is_urgent: bool,
}

/// A transaction as the message states it.
#[derive(Clone, Debug)]
pub struct Transaction {
    /// `PmtId`. A return has its `RtrId` as `InstrId` and `TxId`, and otherwise the original's.
    pub references: References,
    /// The text of `IntrBkSttlmAmt` or `RtrdIntrBkSttlmAmt`.
    pub amount: Option<String>,
    /// Its `Ccy` attribute.
    pub currency: Option<String>,
    /// How it asks to be settled.
    pub scheme_request: SchemeRequest,
    /// Present in a return.
    original: Option<Result<Box<OriginalPayment>, Rejection>>,
    /// The element's bytes within the message.
    pub(crate) range: Range<usize>,
    pub(crate) agents: Result<Agents, Rejection>,
    /// Also holds the rejection from any check that needs no configuration and no clock.
    period: Result<Period, Rejection>,
    group: Arc<Group>,
    content_digest: Digest,
}

/// What the headers state for all transactions.
#[derive(Debug)]
pub(crate) struct Group {
    /// `MsgId`.
    pub id: Option<String>,
    /// The message type and `SttlmMtd`.
    kind: (MessageType, Option<String>),
    agents: Agents,
    schedule: Result<Schedule, Rejection>,
    method: Result<(), Rejection>,
    settlement_account: Option<String>,
    is_instant: bool,
}

impl Group {
    pub fn parse(envelope: &Envelope) -> Self {
        let header = envelope.group_header;
        let account = ["SttlmInf/SttlmAcct/Id/Othr/Id", "SttlmInf/SttlmAcct"];
        Self {
            id: envelope.find_message_id(),
            kind: (envelope.message_type, find_text(header, "SttlmInf/SttlmMtd")),
            agents: Agents::parse_group(envelope),
            schedule: Schedule::parse_group(envelope),
            method: check_group_method(envelope),
            settlement_account: account.iter().find_map(|path| find_text(header, path)),
            is_instant: is_instant(header),
        }
    }
}

impl SchemeRequest {
    fn parse(element: Node, group: &Group) -> Self {
        let priority = find_text(element, "SttlmPrty");
        Self {
            is_instant: group.is_instant || is_instant(element),
            is_queued: priority.is_some() && find_text(element, "SttlmTmReq/RjctTm").is_some(),
            is_urgent: matches!(priority.as_deref(), Some("URGT" | "HIGH")),
        }
    }
}

impl Transaction {
    /// `original` is present exactly if `element` is in a pacs.004.
    pub(crate) fn parse(
        element: Node,
        group: &Arc<Group>,
        original: Option<Result<OriginalPayment, Rejection>>,
    ) -> Self {
        let amount_names = group.kind.0.get_amount_names();
        let amount = element.find_element(amount_names.settled);
        let scheme_request = match original {
            Some(_) => SchemeRequest::default(),
            None => SchemeRequest::parse(element, group),
        };
        let period = (check_payment_type(element)
            .and(check_instructed_amount(element, amount_names)))
        .and_then(|()| {
            let mut schedule = group.schedule.clone()?.add_limits(element)?;
            if scheme_request.is_instant {
                schedule = schedule.add_acceptance_limit(element, DEFAULT_ANSWER_TIMEOUT_MS)?;
            }
            schedule.into_period()
        });
        let (references, agents) = match original {
            Some(_) => {
                (References::parse_return(element), Agents::parse_return(element, &group.agents))
            }
            None => (References::parse(element), Agents::parse_transaction(element, &group.agents)),
        };
        Self {
            references,
            amount: amount.and_then(get_text),
            currency: amount.and_then(Node::get_currency).map(str::to_owned),
            original: original
                .map(|original| original?.check_subject(&CREDIT_TRANSFER_TYPES).map(Box::new)),
            scheme_request,
            range: element.get_range(),
            agents,
            period,
            group: Arc::clone(group),
            content_digest: hash_content(element, &VOLATILE_ELEMENTS),
        }
    }

    /// Returns the payment that the transaction describes, if `signer` is its debtor. Only
    /// [`Self::check_conditions`] tells whether it may be made.
    pub fn resolve_payment<'a>(
        &self,
        routing: impl Into<Routing<'a>>,
        signer: AccountId,
    ) -> Result<Payment, Rejection> {
        let routing = routing.into();
        let id = match &self.original {
            None => self.references.get_transfer_id()?,
            Some(original) => {
                original.as_ref().map_err(Rejection::clone)?;
                self.derive_return_id()
            }
        };
        let amount = require_element(&self.amount, self.group.kind.0.get_amount_names().settled)?;
        let currency = require_element(&self.currency, "Ccy attribute on its settlement amount")?;
        let agents = self.agents.as_ref().map_err(Rejection::clone)?;
        let creditor = agents.resolve_creditor(routing, signer)?;
        Payment::new(routing.configuration, id, signer, creditor, currency, amount)
    }

    /// Checks that the transaction instructs this ledger to make `payment` at `now_ms`. Returns the
    /// Unix time after which it must not settle.
    pub fn check_conditions(
        &self,
        payment: &Payment,
        signer: AccountId,
        now_ms: u64,
    ) -> Result<Option<u64>, Rejection> {
        self.group.method.clone()?;
        let accounts =
            [signer, payment.creditor].map(|member| format_account_id(member, payment.currency));
        if self.group.settlement_account.as_ref().is_some_and(|id| !accounts.contains(id)) {
            let detail = format!("SttlmAcct is not the ledger account {}; omit it", accounts[0]);
            return Err(Rejection::new(Reason::UnknownAccount, detail));
        }
        self.check_time(now_ms)
    }

    /// Checks only the start and the deadline, like [`Self::check_conditions`].
    pub fn check_time(&self, now_ms: u64) -> Result<Option<u64>, Rejection> {
        self.period.as_ref().map_err(Rejection::clone)?.check_time(now_ms)
    }

    /// Checks `payment` against the directory's limit for each earlier bank for which `signer` settles.
    pub fn check_participant_limit(
        &self,
        routing: Routing,
        signer: AccountId,
        &Payment { currency, amount, .. }: &Payment,
    ) -> Result<(), Rejection> {
        (self.agents.iter().flat_map(|agents| agents.iter_indirect_debtors(routing, signer)))
            .try_for_each(|entry| check_participant_limit(entry, currency, amount))
    }

    /// Returns the Unix time from which `routing` applies to the transaction, or 0 if it names no bank of the directory.
    pub fn get_routing_start_ms(&self, routing: Routing) -> u64 {
        let agents = self.agents.iter().filter(|_| routing.business_date.is_some());
        let mut periods = agents.flat_map(|agents| agents.iter_periods(routing.configuration));
        periods.next().map_or(0, |_| routing.get_start_ms())
    }

    /// Returns whether the directory has an entry or a tombstone for any of the transaction's banks.
    pub fn has_directory_history(&self, configuration: &Configuration) -> bool {
        self.agents.iter().any(|agents| agents.iter_history(configuration).next().is_some())
            || !self.list_creditor_members(configuration).is_empty()
    }

    /// Returns each creditor that the transaction has once one or two removed entries of its banks are restored.
    pub fn list_creditors_by_removed_entries(
        &self,
        routing: Routing,
        signer: AccountId,
    ) -> BTreeSet<AccountId> {
        let history = self.agents.iter().flat_map(|x| x.iter_history(routing.configuration));
        let mut tombstones = Vec::from_iter(history.filter(|entry| entry.is_tombstone()));
        tombstones.sort_by_key(|entry| (&entry.identifier, entry.member));
        tombstones.dedup();
        let pairs = tombstones.iter().flat_map(|x| tombstones.iter().map(move |y| [*x, *y]));
        let payments = pairs.filter_map(|pair| {
            self.resolve_payment(Routing { restored_entries: &pair, ..routing }, signer).ok()
        });
        payments.map(|payment| payment.creditor).collect()
    }

    /// Returns one payment for each member that a return's agents have named up to the date of `routing`.
    pub fn list_former_payments(&self, routing: Routing, signer: AccountId) -> Vec<Payment> {
        if self.is_return() { self.list_routed_payments(routing, signer) } else { Vec::new() }
    }

    /// Like [`Self::list_former_payments`], for any transaction.
    pub fn list_routed_payments(&self, routing: Routing, signer: AccountId) -> Vec<Payment> {
        let Ok(agents) = &self.agents else { return Vec::new() };
        let routings = routing.list_former_routings(agents.iter_periods(routing.configuration));
        let mut payments = Vec::from_iter(
            routings.into_iter().filter_map(|x| self.resolve_payment(x, signer).ok()),
        );
        payments.sort_by_key(|payment| payment.creditor);
        payments.dedup_by_key(|payment| payment.creditor);
        payments
    }

    /// Lets the transaction start with the business day that has its stated date, if that opens before midnight.
    pub fn apply_cutovers(&mut self, configuration: &Configuration) {
        self.period.iter_mut().for_each(|period| period.apply_cutovers(configuration));
    }

    /// Removes the deadline that follows from an instant payment's `AccptncDtTm`, and returns whether it had one.
    pub fn remove_answer_deadline(&mut self) -> bool {
        self.period.as_mut().is_ok_and(Period::remove_answer_deadline)
    }

    /// Returns the Unix time before which the transaction must not settle, or 0.
    pub fn get_start_ms(&self) -> u64 {
        self.period.as_ref().map_or(0, Period::get_start_ms)
    }

    /// Returns `CreDtTm` as a Unix time, if it is known.
    pub fn get_creation_time_ms(&self) -> Option<i64> {
        self.group.schedule.as_ref().ok()?.get_creation_time_ms()
    }

    /// Returns the year, the month and the day of `IntrBkSttlmDt`.
    pub(crate) fn get_settlement_date(&self) -> Option<(i16, i8, i8)> {
        let date = self.period.as_ref().ok()?.settlement_date?;
        Some((date.year(), date.month(), date.day()))
    }

    /// Returns whether the transaction is an advice or a copy, which shares its references with the
    /// instruction that pays.
    pub fn is_advice(&self) -> bool {
        let rejections = [self.group.method.as_ref().err(), self.period.as_ref().err()];
        rejections.into_iter().flatten().any(|item| item.reason == Reason::NotSettlementInstruction)
    }

    /// Returns the ids that no later transaction of the message may have. They depend on neither
    /// the clock nor the configuration.
    pub fn list_reserved_ids(&self) -> Vec<TransferId> {
        let references = &self.references;
        let ids = match self.is_return() {
            true => [Some(self.derive_return_id()), None],
            false => {
                [references.derive_unchecked_id(), references.derive_id(IdElement::TransactionId)]
            }
        };
        ids.into_iter().flatten().filter(|_| !self.is_advice()).collect()
    }

    /// Returns whether `member` is a receiver or a bank in the chain, or those are malformed. Releases
    /// differ in which bank they pay.
    pub fn may_name_member(&self, configuration: &Configuration, member: AccountId) -> bool {
        self.agents.as_ref().map_or(true, |agents| agents.names_member(configuration, member))
    }

    /// Returns whether `other` has the same amount and currency, and the same agents from which the creditor follows.
    pub fn states_same_values(&self, other: &Self) -> bool {
        let agents = self.agents.as_ref().ok().zip(other.agents.as_ref().ok());
        (&self.amount, &self.currency) == (&other.amount, &other.currency)
            && agents.is_some_and(|(own, other)| own.get_receivers() == other.get_receivers())
    }

    /// Returns the payment that this transaction returns, if it is a well-formed return.
    pub fn get_original(&self) -> Option<&OriginalPayment> {
        self.original.as_ref()?.as_deref().ok()
    }

    /// Returns whether the transaction is in a pacs.004.
    pub fn is_return(&self) -> bool {
        self.original.is_some()
    }

    /// Returns the message type without its version, such as `pacs.008`.
    pub fn get_type_name(&self) -> &'static str {
        self.group.kind.0.get_name()
    }

    /// Returns `MsgId`.
    pub fn get_message_id(&self) -> Option<&str> {
        self.group.id.as_deref()
    }

    /// Returns the `RtrId` of a return.
    pub fn get_return_id(&self) -> Option<&str> {
        self.references.transaction_id.as_deref().filter(|_| self.is_return())
    }

    /// Returns the transfer id of a return. It follows from its `RtrId`, or else from its `MsgId` and
    /// the references that it states. This is a stored format.
    pub fn derive_return_id(&self) -> TransferId {
        self.get_return_id().map(derive_return_id).unwrap_or_else(|| {
            let original = self.get_original().map(|original| {
                (IdElement::ALL.map(|x| original.references.derive_id(x)), original.location)
            });
            derive_custom_id("pelham/pacs.004/message", &(self.get_message_id(), original))
        })
    }

    /// Returns the digest of what all copies of the transaction have in common, apart from the amount,
    /// the two members, the `UETR` and the `TxId`. This is a stored format.
    pub fn compute_content_digest(&self) -> Digest {
        let date = self.get_settlement_date();
        let content = (self.get_type_name(), &self.group.kind.1, date, self.content_digest);
        hash_value("pelham/transaction", &content)
    }

    /// Returns the reference hashes of the transaction as the instruction `id` of `debtor`.
    pub fn compute_reference_hashes(&self, debtor: AccountId, id: TransferId) -> ReferenceHashes {
        self.references.compute_hashes(debtor, id, self.get_message_id())
    }
}

fn require_element<'a>(value: &'a Option<String>, name: &str) -> Result<&'a str, Rejection> {
    value.as_deref().ok_or_else(|| reject_malformed(format!("the transaction has no {name}")))
}
