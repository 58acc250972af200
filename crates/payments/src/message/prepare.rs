//! The checks of a message's transactions that need no network.

use std::{
    collections::{HashMap, HashSet},
    hash::Hash,
};

use bytes::Bytes;
use pelham_crypto::hash_bytes;
use pelham_iso20022::{Message, MessageError, Payment, Reason, Rejection, Transaction};
use pelham_types::{AccountId, Configuration, MAX_PAYLOAD_BYTES, TransferId};

use super::transaction::{Order, PreparedTransaction};

/// Splitting repeats the envelope in every payload, so their total needs its own limit.
const MAX_TOTAL_PAYLOAD_BYTES: usize = 32 * 1024 * 1024;

/// Checks each transaction of `message`, which was parsed from `bytes`, as a payment by `signer`.
pub(super) fn prepare_transactions(
    configuration: &Configuration,
    signer: AccountId,
    (message, bytes): (&Message, &Bytes),
    now_ms: u64,
) -> Result<Vec<PreparedTransaction>, MessageError> {
    let payments = message.transactions.iter().map(|x| x.resolve_payment(configuration, signer));
    let payments = Vec::from_iter(payments);
    let payloads = build_payloads(message, bytes, Message::extract_transaction)?;
    let mut full_payloads = build_full_payloads(message, bytes, &payments).into_iter();
    let (whole_hash, shared_ids) = (hash_bytes(bytes), find_shared_ids(message));
    let (mut used_ids, mut reference_counts, mut repeat_counts) = Default::default();
    let transactions = message.transactions.iter().zip(payments).zip(payloads);
    let transactions = transactions.map(|((transaction, payment), mut payload)| {
        let references = &transaction.references;
        let mut payload_hashes =
            Vec::from_iter(payload.as_deref().map(|x| (x.len(), hash_bytes(x))));
        let unsplit_payload = (references.derive_unchecked_id())
            .filter(|id| payload.is_ok() && !shared_ids.contains(id))
            .map(|id| (id, (bytes.len(), whole_hash)));
        if let Some(full_payload) = full_payloads.next() {
            payload_hashes.extend(full_payload.as_deref().map(|x| (x.len(), hash_bytes(x))));
            payload = full_payload;
        }
        // Whatever else refuses a transaction now, the same bytes may pass that check later.
        let reservation = reserve_ids(&mut used_ids, transaction);
        let mut early_payload = None;
        let order = message.rejection.clone().map_or(payment.clone(), Err).and_then(|payment| {
            reservation?;
            let conditions = transaction.check_conditions(&payment, signer, now_ms);
            if conditions.as_ref().is_err_and(|rejection| rejection.reason == Reason::InvalidDate)
                && transaction.get_start_ms() > now_ms
            {
                early_payload = payload.clone().ok();
            }
            Ok(Order { deadline_ms: conditions?, payload: payload? })
        });
        let (payment, end_to_end_id) = (payment.ok(), &references.end_to_end_id);
        let values = (payment.filter(|_| !transaction.is_advice()))
            .map(|payment| (payment.creditor, payment.currency.code, payment.amount));
        PreparedTransaction {
            transaction: transaction.clone(),
            payment,
            order,
            early_payload,
            is_resolution: false,
            payload_hashes,
            unsplit_payload,
            reference_index: count_key(&mut reference_counts, end_to_end_id),
            repeat_index: values.map_or(0, |x| count_key(&mut repeat_counts, (end_to_end_id, x))),
            repeat_count: 1,
        }
    });
    let mut transactions = Vec::from_iter(transactions);
    for (prepared, transaction) in transactions.iter_mut().zip(&message.transactions) {
        if let Some(Payment { creditor, currency, amount, .. }) = prepared.payment {
            let key = (&transaction.references.end_to_end_id, (creditor, currency.code, amount));
            prepared.repeat_count = repeat_counts.get(&key).copied().unwrap_or(1);
        }
    }
    Ok(transactions)
}

/// Counts `key`, and returns the number of its earlier occurrences.
fn count_key<K: Hash + Eq>(counts: &mut HashMap<K, u32>, key: K) -> u32 {
    let count = counts.entry(key).or_default();
    std::mem::replace(count, *count + 1)
}

/// Returns the payloads of a message whose transactions name one creditor in several ways, if they
/// are longer than those for several creditors. Earlier releases sent the shorter ones.
fn build_full_payloads(
    message: &Message,
    bytes: &Bytes,
    payments: &[Result<Payment, Rejection>],
) -> Vec<Result<Bytes, Rejection>> {
    let has_one_creditor = payments
        .windows(2)
        .all(|pair| matches!(pair, [Ok(left), Ok(right)] if left.creditor == right.creditor));
    if !has_one_creditor || message.extract_transaction(0) == message.extract_for_sole_creditor(0) {
        return Vec::new();
    }
    build_payloads(message, bytes, Message::extract_for_sole_creditor)
        .unwrap_or_else(|error| vec![Err(error.into()); payments.len()])
}

/// Returns, for each transaction, the message without the others.
fn build_payloads<'a, 'input>(
    message: &'a Message<'input>,
    bytes: &Bytes,
    extract_transaction: fn(&'a Message<'input>, usize) -> [&'a [u8]; 3],
) -> Result<Vec<Result<Bytes, Rejection>>, MessageError> {
    let mut total_bytes = 0;
    let build_payload = |index| {
        let parts = extract_transaction(message, index);
        let length: usize = parts.iter().map(|part| part.len()).sum();
        if let Err(rejection) = check_payload_length(length) {
            return Ok(Err(rejection));
        }
        total_bytes += length;
        if total_bytes > MAX_TOTAL_PAYLOAD_BYTES {
            let (name, limit) = ("bytes in all of its payloads", MAX_TOTAL_PAYLOAD_BYTES);
            return Err(MessageError::LimitExceeded { name, limit });
        }
        Ok(Ok(if message.transactions.len() == 1 { bytes.clone() } else { parts.concat().into() }))
    };
    (0..message.transactions.len()).map(build_payload).collect()
}

fn check_payload_length(length: usize) -> Result<(), Rejection> {
    if length > MAX_PAYLOAD_BYTES {
        let detail = format!("the payload has {length} bytes; the limit is 65536; shorten it");
        return Err(Rejection::new(Reason::Malformed, detail));
    }
    Ok(())
}

/// Returns the ids of several transactions. The whole message's hash does not tell those apart.
fn find_shared_ids(message: &Message) -> HashSet<TransferId> {
    let mut seen_ids = HashSet::new();
    let ids = message.transactions.iter().filter_map(|item| item.references.derive_unchecked_id());
    ids.filter(|id| !seen_ids.insert(*id)).collect()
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
