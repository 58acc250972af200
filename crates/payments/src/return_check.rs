//! Checks that an entry with the reference of a return is one.
//!
//! Validators enforce no rule of returns, and a bank can send any transfer under such a reference.
//! So streams and statements show it only if the certified entries before it allow that return.

use std::collections::{BTreeMap, HashMap};

use futures_util::{StreamExt, TryStreamExt, stream};
use pelham_client::{
    CertifiedEntry, Client, Cursor, Lookup, ReadError, ReadOptions, StreamedTransfer,
};
use pelham_iso20022::parse_return_reference;
use pelham_types::{AccountId, Entry, Outcome, TransferId, derive_transfer_id};

use crate::message::{MAX_RETURN_COUNT, iter_return_references};

const MAX_CONCURRENT_CHECKS: usize = 64;
/// The most concurrent look-ups of one payment's returns.
const MAX_CONCURRENT_LOOKUPS: usize = 16;

type LocatedEntry = (Cursor, Entry);

/// A payment, and the entries of its creditor's returns from number 1, up to the first absent one.
struct ReturnHistory {
    original: LocatedEntry,
    returns: Vec<LocatedEntry>,
}

/// Removes each reference that falsely marks one of `transfers` as a return. After an error or a
/// cancellation, a further call continues.
pub async fn remove_false_returns(
    client: &Client,
    transfers: &mut [StreamedTransfer],
    options: ReadOptions,
) -> Result<(), ReadError> {
    let items = transfers.iter_mut().map(|item| (&item.entry, &mut item.reference));
    remove_false_references(client, items.collect(), options).await
}

/// Like [`remove_false_returns`] for entries and their references.
pub(crate) async fn remove_false_references(
    client: &Client,
    items: Vec<(&CertifiedEntry, &mut Option<String>)>,
    options: ReadOptions,
) -> Result<(), ReadError> {
    let (mut known_entries, mut groups) = (HashMap::new(), BTreeMap::<_, Vec<_>>::new());
    for (entry, reference) in items {
        let located = (entry.get_cursor(), *entry.get_entry());
        let Entry { debtor: sender, instruction, .. } = located.1;
        let debtor = instruction.creditor;
        if let Some((id, number)) =
            reference.as_ref().and_then(|x| parse_return_reference(x, debtor))
        {
            known_entries.insert((sender, instruction.id), located);
            groups.entry((debtor, id, sender)).or_default().push((located, number, reference));
        }
    }
    let (known_entries, options) = (&known_entries, ReadOptions { min_height: 0, ..options });
    let find_entry = |debtor: AccountId, id: TransferId| async move {
        if let Some(known) = known_entries.get(&(debtor, id)) {
            return Ok(Some(*known));
        }
        Ok(match client.lookup_transfer(debtor, id, options).await? {
            Lookup::Found(entry) => Some((entry.get_cursor(), *entry.get_entry())),
            Lookup::Absent { .. } => None,
        })
    };
    let mut checks = Vec::new();
    for (key, group) in groups {
        checks.push(async move {
            let numbers = group.iter().map(|item| item.1).filter(|x| *x <= MAX_RETURN_COUNT);
            let return_count = numbers.max().unwrap_or(0).saturating_sub(1);
            let history = ReturnHistory::fetch_entries(key, return_count, find_entry).await?;
            for (entry, number, reference) in group {
                if !history.as_ref().is_some_and(|history| history.allows_return(entry, number)) {
                    *reference = None;
                }
            }
            Ok(())
        });
    }
    stream::iter(checks).buffer_unordered(MAX_CONCURRENT_CHECKS).try_collect().await
}

impl ReturnHistory {
    /// Reads the payment `id` by `debtor`, and up to `return_count` returns. Returns `None` unless that
    /// payment has settled, with `sender` as its creditor.
    async fn fetch_entries<F: Future<Output = Result<Option<LocatedEntry>, ReadError>>>(
        (debtor, id, sender): (AccountId, TransferId, AccountId),
        return_count: u32,
        find_entry: impl Fn(AccountId, TransferId) -> F,
    ) -> Result<Option<Self>, ReadError> {
        let original = find_entry(debtor, id).await?.filter(|(_, entry)| {
            (entry.outcome, entry.instruction.creditor) == (Outcome::Settled, sender)
        });
        let Some(original) = original else { return Ok(None) };
        let references = iter_return_references(debtor, id).take(return_count as usize);
        let lookups =
            references.map(|reference| find_entry(sender, derive_transfer_id(&reference)));
        let mut lookups = stream::iter(Vec::from_iter(lookups)).buffered(MAX_CONCURRENT_LOOKUPS);
        let mut returns = Vec::new();
        while let Some(entry) = lookups.try_next().await?.flatten() {
            returns.push(entry);
        }
        Ok(Some(Self { original, returns }))
    }

    /// Returns whether `entry` follows the payment and all of its returns below `number`, and fits in
    /// what those have left. No later entry changes the answer.
    fn allows_return(&self, (location, entry): LocatedEntry, number: u32) -> bool {
        let (original, instruction) = (self.original.1.instruction, entry.instruction);
        let count = (1..=MAX_RETURN_COUNT).contains(&number).then(|| number as usize - 1);
        let Some(earlier) = count.and_then(|count| self.returns.get(..count)) else { return false };
        let settled = earlier.iter().filter(|(_, entry)| entry.outcome == Outcome::Settled);
        let returned_amount: i128 = settled.map(|(_, x)| i128::from(x.instruction.amount)).sum();
        earlier.iter().chain([&self.original]).all(|other| other.0 < location)
            && instruction.currency == original.currency
            && instruction.amount > 0
            && returned_amount + i128::from(instruction.amount) <= i128::from(original.amount)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use pelham_crypto::Digest;
    use pelham_types::{CurrencyCode, Instruction};

    use super::*;

    const DEBTOR: AccountId = AccountId(0);
    const SENDER: AccountId = AccountId(1);

    fn build_entry(height: u64, amount: i64) -> LocatedEntry {
        let instruction = Instruction {
            id: TransferId::nil(),
            creditor: SENDER,
            currency: CurrencyCode(*b"EUR"),
            amount,
            payload_length: 0,
            payload_hash: Digest([0; 32]),
            ..Instruction::new_marker(Default::default(), [0; 16]).to_legacy()
        };
        let entry = Entry { debtor: DEBTOR, instruction, outcome: Outcome::Settled };
        (Cursor { height, position: 0 }, entry)
    }

    /// Reads a payment of 99 at height 0 whose return N, up to `return_count`, has the amount 1 and
    /// the height N. Also returns the number of look-ups.
    async fn fetch_history(return_count: usize) -> (ReturnHistory, usize) {
        let (id, lookup_count) = (TransferId::nil(), &Cell::new(0));
        let mut entries = HashMap::from([(id, build_entry(0, 99))]);
        for (height, reference) in (1..).zip(iter_return_references(DEBTOR, id).take(return_count))
        {
            entries.insert(derive_transfer_id(&reference), build_entry(height, 1));
        }
        let entries = &entries;
        let find_entry = |_, id| async move {
            lookup_count.set(lookup_count.get() + 1);
            Ok(entries.get(&id).copied())
        };
        let history = ReturnHistory::fetch_entries((DEBTOR, id, SENDER), 99, find_entry).await;
        (history.unwrap().unwrap(), lookup_count.get())
    }

    #[tokio::test]
    async fn one_lookup_for_each_entry_decides_all_returns_of_a_payment() {
        let (history, lookup_count) = fetch_history(100).await;
        assert_eq!(lookup_count, 100);
        let is_allowed = |x: &u32| history.allows_return(build_entry(u64::from(*x), 1), *x);
        assert_eq!(Vec::from_iter((0..=101).filter(is_allowed)), Vec::from_iter(1..=99));
        assert!(!history.allows_return(build_entry(49, 1), 50));
    }

    #[tokio::test]
    async fn lookups_stop_after_an_absent_number() {
        let (history, lookup_count) = fetch_history(2).await;
        assert!(lookup_count <= 3 + MAX_CONCURRENT_LOOKUPS, "{lookup_count}");
        assert_eq!([3, 4].map(|x| history.allows_return(build_entry(9, 1), x)), [true, false]);
    }
}
