//! Checks that an entry with the reference of a return is one.
//!
//! Validators enforce no rule of returns, and a bank can send any transfer under such a reference.
//! So streams and statements show it only if the certified entries before it allow that return.

use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use pelham_client::{CertifiedEntry, Client, Lookup, ReadError, ReadOptions, StreamedTransfer};
use pelham_iso20022::parse_return_reference;
use pelham_types::{AccountId, Entry, Outcome, TransferId, derive_transfer_id};

use crate::message::{MAX_RETURN_COUNT, iter_return_references};

const MAX_CONCURRENT_CHECKS: usize = 64;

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
    let mut checks = Vec::new();
    for (entry, reference) in items {
        let debtor = entry.get_entry().instruction.creditor;
        if let Some((id, number)) =
            reference.as_ref().and_then(|x| parse_return_reference(x, debtor))
        {
            checks.push(async move {
                if !is_valid_return(client, entry, id, number, options).await? {
                    *reference = None;
                }
                Ok(())
            });
        }
    }
    stream::iter(checks).buffer_unordered(MAX_CONCURRENT_CHECKS).try_collect().await
}

/// Returns whether `entry` follows the settled payment `id` and all of its returns below `number`,
/// and fits in what those have left. No later entry changes the answer.
async fn is_valid_return(
    client: &Client,
    entry: &CertifiedEntry,
    id: TransferId,
    number: u32,
    options: ReadOptions,
) -> Result<bool, ReadError> {
    let Entry { debtor: sender, instruction, .. } = *entry.get_entry();
    let options = ReadOptions { min_height: 0, ..options };
    let find_earlier = |debtor: AccountId, id| async move {
        Ok::<_, ReadError>(match client.lookup_transfer(debtor, id, options).await? {
            Lookup::Found(other) if other.get_cursor() < entry.get_cursor() => {
                Some(*other.get_entry())
            }
            _ => None,
        })
    };
    if !(1..=MAX_RETURN_COUNT).contains(&number) || instruction.amount <= 0 {
        return Ok(false);
    }
    let original = find_earlier(instruction.creditor, id).await?.filter(|original| {
        (original.outcome, original.instruction.creditor, original.instruction.currency)
            == (Outcome::Settled, sender, instruction.currency)
    });
    let Some(original) = original else { return Ok(false) };
    let references = iter_return_references(original.debtor, id).take(number as usize - 1);
    let lookups = Vec::from_iter(references.map(|x| find_earlier(sender, derive_transfer_id(&x))));
    let get_amount = |earlier: Entry| match earlier.outcome {
        Outcome::Settled => i128::from(earlier.instruction.amount),
        _ => 0,
    };
    let earlier_returns = try_join_all(lookups).await?.into_iter();
    let returned_amount: Option<i128> = earlier_returns.map(|x| x.map(get_amount)).sum();
    let limit = i128::from(original.instruction.amount) - i128::from(instruction.amount);
    Ok(returned_amount.is_some_and(|amount| amount <= limit))
}
