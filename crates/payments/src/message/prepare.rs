//! The checks of a message's transactions that need no network.

use std::{collections::HashSet, mem::take};

use bytes::Bytes;
use pelham_iso20022::{
    MAX_MESSAGE_BYTES, Message, MessageError, Reason, Rejection, Routing, Transaction,
};
use pelham_types::{AccountId, MAX_PAYLOAD_BYTES, TransferId};

use super::{
    PreparedMessage,
    directory_changes::{DirectoryRole, classify_refusal},
    transaction::PreparedTransaction,
};

/// Splitting repeats the envelope in every payload, so their total needs its own limit: this
/// much, plus [`MAX_PAYLOAD_FACTOR`] times the message, up to [`MAX_TOTAL_PAYLOAD_BYTES`].
const BASE_PAYLOAD_BYTES: usize = 32 << 20;
const MAX_PAYLOAD_FACTOR: usize = 8;
const MAX_TOTAL_PAYLOAD_BYTES: usize = 2 * MAX_MESSAGE_BYTES;

/// Checks each transaction of `message`, which was parsed from `bytes`, as a payment by `signer`.
/// Takes the transactions out of `message`.
pub(super) fn prepare_transactions(
    routing @ Routing { configuration, .. }: Routing,
    signer: AccountId,
    (message, bytes): (&mut Message, &Bytes),
    now_ms: u64,
) -> Result<Vec<PreparedTransaction>, MessageError> {
    message.transactions.iter_mut().for_each(|x| x.apply_cutovers(configuration));
    // A return goes to the member that has paid, also if `routing` no longer has another member for its bank.
    let payments = message.transactions.iter().map(|x| {
        x.resolve_payment(routing, signer)
            .or_else(|rejection| x.list_former_payments(routing, signer).pop().ok_or(rejection))
    });
    let payments = Vec::from_iter(payments);
    let has_one_creditor = payments
        .windows(2)
        .all(|pair| matches!(pair, [Ok(left), Ok(right)] if left.creditor == right.creditor));
    let payloads = match has_one_creditor {
        true => build_payloads(message, bytes, Message::extract_for_sole_creditor)?,
        false => build_payloads(message, bytes, Message::extract_transaction)?,
    };
    let mut used_ids = HashSet::new();
    let may_repeat = message.transactions.len() > 1;
    let transactions = take(&mut message.transactions).into_iter().zip(payments).zip(payloads);
    let transactions = transactions.map(|((transaction, payment), payload)| {
        // Whatever else refuses a transaction now, the same bytes may pass that check later.
        let reservation =
            if may_repeat { reserve_ids(&mut used_ids, &transaction) } else { Ok(()) };
        let is_well_formed = message.rejection.is_none() && reservation.is_ok() && payload.is_ok();
        let validity = message.rejection.clone().map_or(payment.clone(), Err).and_then(|payment| {
            reservation?;
            transaction.check_participant_limit(routing, signer, &payment)?;
            let deadline_ms = transaction.check_conditions(&payment, signer, now_ms)?;
            payload.as_ref().map(|_| deadline_ms).map_err(Rejection::clone)
        });
        let directory_role = match &validity {
            Err(rejection) if is_well_formed => {
                let refusal = (&transaction, rejection.reason, payment.is_ok());
                classify_refusal(configuration, signer, refusal, routing.time_ms)
            }
            _ => DirectoryRole::None,
        };
        let former_creditors = (transaction.list_former_payments(routing, signer).into_iter())
            .map(|former| former.creditor)
            .filter(|creditor| payment.as_ref().is_ok_and(|x| x.creditor != *creditor));
        let removed_creditors = (transaction.is_return())
            .then(|| transaction.list_creditors_by_removed_entries(routing, signer));
        PreparedTransaction {
            directory_role,
            routing_start_ms: transaction.get_routing_start_ms(routing),
            former_creditors: former_creditors.collect(),
            removed_creditors: removed_creditors.into_iter().flatten().collect(),
            transaction,
            payment: payment.ok(),
            payload: payload.unwrap_or_default(),
            validity,
            checked_at_ms: now_ms,
            is_resolution: false,
        }
    });
    Ok(transactions.collect())
}

impl PreparedMessage {
    /// Returns whether a credit transfer was checked on another business date than that of `routing`, which
    /// gives it another creditor or none.
    pub(crate) fn has_moved_bank(&self, routing: Routing, signer: AccountId) -> bool {
        let has_moved = |item: &PreparedTransaction| {
            let find_payment = || item.transaction.resolve_payment(routing, signer).ok();
            item.routing_start_ms != 0
                && item.routing_start_ms != routing.get_start_ms()
                && !(item.is_resolution || item.transaction.is_return())
                && find_payment().map(|x| x.creditor) != item.payment.map(|x| x.creditor)
        };
        self.transactions.iter().any(has_moved)
    }
}

/// Returns, for each transaction, the message without the others.
fn build_payloads<'a, 'input>(
    message: &'a Message<'input>,
    bytes: &Bytes,
    extract_transaction: fn(&'a Message<'input>, usize) -> [&'a [u8]; 3],
) -> Result<Vec<Result<Bytes, Rejection>>, MessageError> {
    let limit = MAX_TOTAL_PAYLOAD_BYTES.min(BASE_PAYLOAD_BYTES + MAX_PAYLOAD_FACTOR * bytes.len());
    let mut total_bytes = 0;
    let build_payload = |index| {
        let parts = extract_transaction(message, index);
        let length: usize = parts.iter().map(|part| part.len()).sum();
        if length > MAX_PAYLOAD_BYTES {
            let detail = format!("the payload has {length} bytes; the limit is 65536; shorten it");
            return Ok(Err(Rejection::new(Reason::Malformed, detail)));
        }
        total_bytes += length;
        if total_bytes > limit {
            return Err(MessageError::LimitExceeded {
                name: "bytes in all of its payloads",
                limit,
            });
        }
        Ok(Ok(if message.transactions.len() == 1 { bytes.clone() } else { parts.concat().into() }))
    };
    (0..message.transactions.len()).map(build_payload).collect()
}

/// The ledger would take a repeated transaction for a retry, and both would be ACSC.
fn reserve_ids(
    used_ids: &mut HashSet<TransferId>,
    transaction: &Transaction,
) -> Result<(), Rejection> {
    let ids = transaction.list_reserved_ids();
    if ids.iter().any(|id| used_ids.contains(id)) {
        return Err(reject_repeat());
    }
    used_ids.extend(ids);
    Ok(())
}

pub(super) fn reject_repeat() -> Rejection {
    Rejection::new(Reason::ConflictingId, "an earlier transaction of this message has the same id")
}
