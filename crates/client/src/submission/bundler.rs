//! Groups transfers into bundles.
//!
//! Every validator checks every bundle's signature, so the bundler leaves an interval between two
//! bundles, unless the size limits force more. A transfer that arrives after a longer gap is sent at once.
//! Requests with priority have bundles of their own, which gateways admit beyond the member's rate.

use std::{
    iter,
    mem::take,
    num::NonZero,
    sync::{Arc, atomic::Ordering},
    thread,
    time::Duration,
};

use futures_util::{FutureExt, future::OptionFuture};
use pelham_types::Bundle;
use tokio::{
    sync::{Semaphore, mpsc},
    task::spawn_blocking,
    time::{Instant, sleep_until, timeout_at},
};

use super::{
    SharedState,
    item::Item,
    key_refresh::{drop_overdue_items, wait_for_lease},
    ledger_clock::{SubmissionClock, SubmissionTimes},
    pending_bundle::PendingBundle,
};
use crate::{Transfer, endpoint::Endpoint, read::Reader, routing::BundleId};

/// A transfer joins a bundle that expires earlier by at most this fraction of its remaining lifetime.
/// Otherwise each distinct deadline would cost every validator a signature check.
const LIFETIME_LOSS_DIVISOR: u64 = 64;

pub(super) async fn run_bundler(
    endpoint: Arc<Endpoint>,
    reader: Arc<Reader>,
    shared: Arc<SharedState>,
    submission_clock: Arc<SubmissionClock>,
    mut transfers: mpsc::UnboundedReceiver<Item>,
    bundles: mpsc::Sender<PendingBundle>,
) {
    let max_transfers = endpoint.options.max_bundle_transfers.clamp(1, Bundle::MAX_INSTRUCTIONS);
    let workers = Arc::new(Semaphore::new(thread::available_parallelism().map_or(1, NonZero::get)));
    let mut next_id: BundleId = 1;
    let mut next_bundle_at = Instant::now();
    let clock = shared.ledger_clock.subscribe();
    let lifetime_ms = u64::try_from(endpoint.options.expiry.as_millis()).unwrap_or(u64::MAX);
    // The items that wait for a reading of the validators' clocks. Others do not wait with them.
    let (mut deferred, mut clock_read) = (Vec::<Item>::new(), None);
    loop {
        let mut items = Vec::new();
        tokio::select! {
            biased;
            Some(()) = OptionFuture::from(clock_read.as_mut()) => {
                (items, clock_read) = (take(&mut deferred), None);
                drop_overdue_items(&shared, &mut items);
            }
            Some(first) = transfers.recv() => {
                shared.start_signal.notify_one();
                if timeout_at(first.get_deadline(), shared.wait_until_ready()).await.is_err() {
                    shared.free_bytes.add_permits(first.get_reserved_bytes());
                    continue;
                }
                if Instant::now() < next_bundle_at && transfers.len() < max_transfers {
                    sleep_until(next_bundle_at).await;
                }
                let interval_ms = shared.bundle_interval_ms.load(Ordering::Relaxed);
                next_bundle_at = Instant::now() + Duration::from_millis(interval_ms);
                let others = (0..transfers.len()).map_while(|_| transfers.try_recv().ok());
                items.extend(iter::once(first).chain(others));
            }
            else => return,
        }
        wait_for_lease(&reader, &shared, &mut items).await;
        let times = clock.borrow().get_submission_times();
        let needs_quorum_time =
            |item: &Item| item.iter_transfers().any(|transfer| times.needs_quorum_time(transfer));
        if items.iter().any(needs_quorum_time) {
            submission_clock.renew_reading();
            if times.network_ms.is_none() {
                deferred.extend(items.extract_if(.., |item| needs_quorum_time(item)));
            }
        }
        // Without a reading, only transfers that never pay still have a timeout.
        let (now, now_ms) = (Instant::now(), times.network_ms.unwrap_or(times.earliest_ms));
        for (transfer, caller) in items.iter_mut().flat_map(|item| item.iter_mut()) {
            let age_ms = now.duration_since(caller.admitted_at).as_millis() as u64;
            transfer.start_timeout(now_ms.saturating_sub(age_ms));
        }
        if clock_read.is_none()
            && let Some(deadline) = deferred.iter().map(Item::get_deadline).min()
        {
            // A task, because a read that is not polled would delay the other users of the clock.
            let submission_clock = Arc::clone(&submission_clock);
            let read =
                async move { timeout_at(deadline, submission_clock.wait_for_reading()).await };
            clock_read = Some(tokio::spawn(read).map(drop));
        }
        // A transfer that has left a bundle of retries must not join the next one.
        let requeued = Vec::from_iter(items.extract_if(.., |item| item[0].1.is_requeued));
        let split_items = |items| split_into_bundles(items, max_transfers, times.latest_ms);
        for items in [items, requeued].into_iter().flat_map(split_items) {
            let Ok(slot) = bundles.clone().reserve_owned().await else { return };
            let Ok(worker) = Arc::clone(&workers).acquire_owned().await else { return };
            let (endpoint, shared, id) = (Arc::clone(&endpoint), Arc::clone(&shared), next_id);
            next_id += 1;
            let SubmissionTimes { earliest_ms, latest_ms, .. } =
                clock.borrow().get_submission_times();
            let expires_at_ms =
                items[0].get_expiry_ms().unwrap_or(latest_ms.saturating_add(lifetime_ms));
            let times_ms = (earliest_ms.max(times.earliest_ms), expires_at_ms);
            spawn_blocking(move || {
                match PendingBundle::sign(&endpoint, id, items, times_ms) {
                    Ok(bundle) => drop(slot.send(bundle)),
                    Err(reserved_bytes) => shared.free_bytes.add_permits(reserved_bytes),
                }
                drop(worker);
            });
        }
    }
}

/// Splits `items` into valid bundles, each with the expiry time of its first item, and first those
/// with priority. Items with equal expiry times keep their order. Two copies of a link never share a
/// bundle: the ledger would read them as one malformed link, as soon as the items between them are answered.
fn split_into_bundles<C>(
    mut items: Vec<Item<C>>,
    max_transfers: usize,
    now_ms: u64,
) -> Vec<Vec<Item<C>>> {
    let mut bundles: Vec<Vec<Item<C>>> = Vec::new();
    let (mut transfer_count, mut payload_bytes, mut instruction_count) = (0, 0, 0);
    items.sort_by_key(|item| (!item.has_priority(), item.get_expiry_ms()));
    for item in items {
        let id_count = item.iter_transfers().flat_map(Transfer::iter_ids).count();
        let stored_bytes: usize = item.iter_transfers().map(Transfer::get_max_stored_bytes).sum();
        let earliest_expiry_ms = (item.get_expiry_ms())
            .map(|time_ms| time_ms - time_ms.saturating_sub(now_ms) / LIFETIME_LOSS_DIVISOR);
        let link = item.get_link();
        let bundle = bundles.last_mut().filter(|bundle| {
            transfer_count < max_transfers
                && instruction_count + id_count <= Bundle::MAX_INSTRUCTIONS
                && payload_bytes + stored_bytes <= Bundle::MAX_TOTAL_PAYLOAD_BYTES
                && bundle[0].has_priority() == item.has_priority()
                && bundle[0].get_expiry_ms() >= earliest_expiry_ms
                && (link.is_none() || bundle.iter().all(|other| other.get_link() != link))
        });
        if bundle.is_none() {
            (transfer_count, payload_bytes, instruction_count) = (0, 0, 0);
        }
        transfer_count += item.len();
        payload_bytes += stored_bytes;
        instruction_count += id_count;
        match bundle {
            Some(bundle) => bundle.push(item),
            None => bundles.push(vec![item]),
        }
    }
    bundles
}

#[cfg(test)]
mod tests {
    use pelham_types::{AccountId, CloseReason, CurrencyCode, Kind, MAX_PAYLOAD_BYTES};

    use super::*;
    use crate::{Cursor, LinkedTransfers};

    fn build_items(transfers: Vec<Transfer>) -> Vec<Item<()>> {
        transfers.into_iter().map(|transfer| Item::Transfer((transfer, ()))).collect()
    }

    fn count_bundled_transfers(items: Vec<Item<()>>) -> Vec<usize> {
        let bundles = split_into_bundles(items, Bundle::MAX_INSTRUCTIONS, 1000);
        bundles.iter().map(|bundle| bundle.iter().map(|item| item.len()).sum()).collect()
    }

    fn get_bundle_lengths(transfers: Vec<Transfer>) -> Vec<usize> {
        count_bundled_transfers(build_items(transfers))
    }

    #[test]
    fn link_is_never_split_and_never_shares_a_bundle_with_its_copy() {
        let build_transfer = || Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 1);
        let links = [(); 2].map(|()| {
            LinkedTransfers::new(AccountId(0), [(); 10].map(|()| build_transfer()).into()).unwrap()
        });
        let build_link = |index: usize| {
            Item::Legs(links[index].get_legs().iter().map(|leg| (leg.clone(), ())).collect())
        };
        let mut items = build_items(vec![build_transfer(); 250]);
        items.extend([0, 1, 0, 1, 1].map(build_link));
        assert_eq!(count_bundled_transfers(items), [250, 20, 20, 10]);
    }

    #[test]
    fn bundles_respect_count_size_and_expiry() {
        let small = Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 1);
        let large = small.clone().with_payload(vec![0; MAX_PAYLOAD_BYTES]);
        let expiring = [Some(7400), None, Some(5), Some(7300), None, Some(7402), Some(6), Some(5)]
            .map(|expires_at_ms| Transfer { expires_at_ms, ..small.clone() });
        assert_eq!(get_bundle_lengths(vec![small.clone(); 600]), [256, 256, 88]);
        let keyed = small.clone().with_keys([1, 2].map(pelham_types::TransferId::from_u128));
        assert_eq!(get_bundle_lengths(vec![keyed; 100]), [85, 15]);
        assert_eq!(get_bundle_lengths(vec![large; 17]), [7, 7, 3]);
        assert_eq!(get_bundle_lengths(expiring.into()), [2, 2, 1, 2, 1]);
    }

    /// Gateways exempt only a bundle without payments from a rate limit.
    #[test]
    fn requests_with_priority_precede_payments_in_bundles_of_their_own() {
        let payment = Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 1);
        let payment_id = pelham_types::TransferId::from_u128(1);
        let kind = Kind::Accept { payment_id, first_entry: Cursor::default() };
        let acceptance = Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 1).with_kind(kind);
        let resolution = payment.clone().with_payload("invoice").into_close(CloseReason::Resolved);
        assert_eq!(get_bundle_lengths(vec![payment, acceptance, resolution]), [2, 1]);
    }
}
