//! Reserved and queued payments: their current state, and the requests that end them.
//!
//! Whatever becomes of an answer or a cancellation, its result is the payment's own outcome. So a
//! repeated, late or concurrent one needs no case of its own.

use pelham_client::{CertifiedEntry, Mode, Transfer, TransferResult};
use pelham_iso20022::Funding;
use pelham_types::{
    AccountId, Action, Kind, Link, LinkLeg, MAX_LINK_LEGS, OPERATOR, Outcome, ReasonCode, Role,
    TransferId,
};

use crate::{Ledger, Unavailable, terms::select_waiting_timeout};

/// Returns the completion of `entry` if that is an open payment's first entry and has one, and
/// otherwise `entry`.
pub(crate) async fn find_latest_entry(
    ledger: &impl Ledger,
    entry: CertifiedEntry,
) -> Result<CertifiedEntry, Unavailable> {
    if entry.get_outcome().is_final() {
        return Ok(entry);
    }
    let (debtor, id) = entry.get_payment_key();
    let lookup = ledger.find_entry(debtor.to_completion_range(), id, entry.get_header().height);
    Ok(match Box::pin(lookup).await? {
        Some(completion) => completion.with_first_entry(entry),
        None => entry,
    })
}

/// Returns the first entry of the payment of `debtor` that has `id` as its id or key, if the member is
/// one of its parties.
pub async fn find_payment(
    ledger: &impl Ledger,
    debtor: AccountId,
    id: TransferId,
) -> Result<Option<CertifiedEntry>, Unavailable> {
    let mut entry = ledger.find_entry(debtor, id, 0).await?;
    if let Some(id) =
        entry.as_ref().and_then(|x| x.get_entry().instruction.kind.get_keyed_payment_id())
    {
        entry = ledger.find_entry(debtor, id, 0).await?;
    }
    Ok(entry.filter(|certified| {
        let entry = certified.get_entry();
        entry.get_role() == Role::Payment && entry.has_party(ledger.get_member())
    }))
}

/// Returns whether `first` is a reservation that `member` can accept or reject.
pub fn awaits_answer_of(first: &CertifiedEntry, member: AccountId) -> bool {
    let entry = first.get_entry();
    entry.outcome == Outcome::Reserved
        && entry.instruction.creditor == member
        && !matches!(entry.instruction.kind, Kind::LinkedReservation { .. })
}

/// Rejects the incoming payment `first` with `reason_code`, or else accepts it, and returns its final
/// outcome. A payment that awaits no answer of the member only gets its current outcome.
pub async fn answer_payment(
    ledger: &impl Ledger,
    first: CertifiedEntry,
    reason_code: Option<ReasonCode>,
) -> TransferResult {
    let is_answerable = awaits_answer_of(&first, ledger.get_member());
    let request = is_answerable.then(|| Transfer::new_answer(&first, reason_code));
    end_payment(ledger, first, request).await
}

/// Takes the member's payment `first` out of the queue, and returns its final outcome. Any other
/// payment only gets its current outcome.
pub async fn cancel_payment(ledger: &impl Ledger, first: CertifiedEntry) -> TransferResult {
    let is_cancellable =
        first.get_outcome() == Outcome::Queued && first.get_entry().debtor == ledger.get_member();
    let request = is_cancellable.then(|| Transfer::new_cancellation(&first));
    end_payment(ledger, first, request).await
}

async fn end_payment(
    ledger: &impl Ledger,
    first: CertifiedEntry,
    request: Option<Transfer>,
) -> TransferResult {
    let result = match request {
        None => find_latest_entry(ledger, first).await,
        Some(request) => submit_ending_request(ledger, first, request).await,
    };
    result.map_or(TransferResult::Unknown, |entry| TransferResult::Certified(entry).separate_open())
}

/// Submits the answer or cancellation `request`, and returns the completion of its payment `first`.
///
/// All such requests for one payment share an id. If an ineffective one has used that up, such as one
/// whose bundle has expired in a halt, this one takes a new id. The ledger ends a payment only once.
async fn submit_ending_request(
    ledger: &impl Ledger,
    first: CertifiedEntry,
    request: Transfer,
) -> Result<CertifiedEntry, Unavailable> {
    let mut result = ledger.submit_transfer(request.clone()).await;
    let entry = result.get_entry().ok_or(Unavailable)?;
    let is_too_late = entry.is_own() && entry.get_outcome() == Outcome::NotOpen;
    if !has_ended_payment(entry) && !is_too_late {
        let latest = find_latest_entry(ledger, first.clone()).await?;
        if latest.get_outcome().is_final() {
            return Ok(latest);
        }
        result = Box::pin(ledger.submit_transfer(request.with_id(TransferId::now_v7()))).await;
    }
    let entry = result.get_entry().ok_or(Unavailable)?;
    // A request that takes effect has the completion in its own block.
    let min_height = if has_ended_payment(entry) { entry.get_header().height } else { 0 };
    ledger.wait_for_completion(&first, min_height).await
}

fn has_ended_payment(entry: &CertifiedEntry) -> bool {
    entry.get_outcome() == Outcome::Recorded && entry.get_entry().get_role() == Role::Answer
}

/// Returns the operator's rejection of the funding request `first` with `reason_code`, or else its
/// acceptance, and the reference under which it is proposed. That is new, so that a proposal that is
/// approved too late does not use up the id of the next one.
pub fn build_answer_action(
    first: &CertifiedEntry,
    reason_code: Option<ReasonCode>,
) -> (String, Action) {
    let answer = Transfer::new_answer(first, reason_code).with_id(TransferId::now_v7());
    (answer.id.to_string(), Action::Answer(answer.to_bare_instruction()))
}

/// Returns a member's request `id` that the operator make `funding`. A defunding reserves its amount.
pub fn build_funding_request(
    id: TransferId,
    funding: Funding,
    timeout_ms: Option<u32>,
) -> Transfer {
    let transfer = Transfer::new(OPERATOR, funding.currency.code, -funding.amount).with_id(id);
    let timeout_ms = select_waiting_timeout(timeout_ms, &transfer);
    transfer.with_mode(Mode::TwoPhase, timeout_ms)
}

/// Makes the operator's `funding` once for `reference`. It needs no other operator's approval.
pub async fn submit_funding(
    ledger: &impl Ledger,
    reference: &str,
    funding: Funding,
) -> TransferResult {
    let Funding { member, currency, amount } = funding;
    let transfer = Transfer::new(member, currency.code, amount).with_reference(reference);
    match ledger.submit_transfer(transfer.clone()).await {
        // Without its reference, the transfer has nothing to encrypt and needs no key.
        TransferResult::NoCreditorKey => {
            ledger.submit_transfer(Transfer { reference: None, ..transfer }).await
        }
        result => result,
    }
}

/// The legs of one link, of all debtors.
pub struct LinkTerms {
    legs: Vec<LinkLeg>,
    link: Link,
    timeout_ms: Option<u32>,
}

impl LinkTerms {
    /// Checks `legs`. `timeout_ms` limits the wait for other debtors.
    pub fn new(legs: Vec<LinkLeg>, timeout_ms: Option<u32>) -> Result<Self, String> {
        let link = Link::new(&legs).ok_or_else(|| {
            let count = legs.len();
            format!(
                "a link needs 2 to {MAX_LINK_LEGS} legs with distinct ids, and this one has {count}"
            )
        })?;
        Ok(Self { legs, link, timeout_ms })
    }

    /// Refuses a payload that could keep the legs from sharing a bundle.
    pub fn check_payload_length(&self, length: usize) -> Result<(), String> {
        let limit = Transfer::get_max_linked_payload_bytes(self.link);
        let describe =
            || format!("a leg's payload has {length} bytes; the limit in this link is {limit}");
        (length <= limit).then_some(()).ok_or_else(describe)
    }

    /// Returns the plain `transfer`, which is one of the legs of `debtor`, as part of the link.
    ///
    /// # Panics
    /// If it is no leg.
    pub fn apply_to(&self, debtor: AccountId, transfer: Transfer) -> Transfer {
        if self.legs.iter().all(|leg| leg.debtor == debtor) {
            return transfer.with_kind(Kind::LinkedTransfer { link: self.link });
        }
        let timeout_ms = select_waiting_timeout(self.timeout_ms, &transfer);
        let deadline_ms = transfer.expires_at_ms.unwrap_or(u64::MAX);
        let kind = Link::build_reservation_kind(&self.legs, debtor, transfer.id, deadline_ms);
        let transfer = transfer.with_mode(Mode::TwoPhase, timeout_ms);
        transfer.with_kind(kind.expect("the transfer is a leg"))
    }
}
