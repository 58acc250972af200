//! Groups transfers into bundles.
//!
//! Every validator checks every bundle's signature, so the bundler leaves an interval between two
//! bundles, unless the size limits force more. A transfer that arrives after a longer gap is sent at once.

use std::{
    iter,
    num::NonZero,
    sync::{Arc, atomic::Ordering},
    thread,
    time::Duration,
};

use pelham_types::Bundle;
use tokio::{
    sync::{Semaphore, mpsc},
    task::spawn_blocking,
    time::{Instant, sleep_until, timeout_at},
};

use super::{
    Caller, SharedState, get_reserved_bytes,
    key_refresh::wait_for_lease,
    ledger_clock::SubmissionClock,
    link_assembler::{LinkAssembler, get_bundled_link},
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
    mut transfers: mpsc::UnboundedReceiver<(Transfer, Caller)>,
    bundles: mpsc::Sender<PendingBundle>,
) {
    let max_transfers = endpoint.options.max_bundle_transfers.clamp(1, Bundle::MAX_INSTRUCTIONS);
    let workers = Arc::new(Semaphore::new(thread::available_parallelism().map_or(1, NonZero::get)));
    let mut next_id: BundleId = 1;
    let mut next_bundle_at = Instant::now();
    let clock = shared.ledger_clock.subscribe();
    let lifetime_ms = u64::try_from(endpoint.options.expiry.as_millis()).unwrap_or(u64::MAX);
    let link_assembler = LinkAssembler::new(Arc::clone(&shared));
    while let Some(first) = transfers.recv().await {
        shared.start_signal.notify_one();
        if timeout_at(first.1.deadline, shared.wait_until_ready()).await.is_err() {
            shared.free_bytes.add_permits(get_reserved_bytes(first.0.payload.len()));
            continue;
        }
        if Instant::now() < next_bundle_at && transfers.len() < max_transfers {
            sleep_until(next_bundle_at).await;
        }
        let interval = Duration::from_millis(shared.bundle_interval_ms.load(Ordering::Relaxed));
        next_bundle_at = Instant::now() + interval;
        let others = (0..transfers.len()).map_while(|_| transfers.try_recv().ok());
        let mut items = Vec::from_iter(iter::once(first).chain(others));
        wait_for_lease(&reader, &shared, &mut items).await;
        let now_ms = clock.borrow().get_time_ms();
        link_assembler.assemble_links(&mut items);
        items.iter_mut().for_each(|item| item.0.start_timeout(now_ms));
        for items in split_into_bundles(items, max_transfers, now_ms) {
            let Ok(slot) = bundles.clone().reserve_owned().await else { return };
            let (endpoint, shared, id) = (Arc::clone(&endpoint), Arc::clone(&shared), next_id);
            next_id += 1;
            let expires_at_ms = (items[0].0.expires_at_ms)
                .unwrap_or_else(|| clock.borrow().get_time_ms().saturating_add(lifetime_ms));
            let deadline = items.iter().map(|item| item.1.deadline).max().unwrap_or(next_bundle_at);
            // Without a submission time, the callers get `Unknown`.
            let sign_bundle = move |submitted_at_ms: Option<u64>| {
                let result = match submitted_at_ms {
                    Some(time_ms) => {
                        PendingBundle::sign(&endpoint, id, items, (time_ms, expires_at_ms))
                    }
                    None => Err(items.iter().map(|x| get_reserved_bytes(x.0.payload.len())).sum()),
                };
                match result {
                    Ok(bundle) => drop(slot.send(bundle)),
                    Err(reserved_bytes) => shared.free_bytes.add_permits(reserved_bytes),
                }
            };
            let time_ms = clock.borrow().find_submission_time_ms(expires_at_ms);
            if time_ms.is_some() {
                let Ok(worker) = Arc::clone(&workers).acquire_owned().await else { return };
                spawn_blocking(move || (sign_bundle(time_ms), drop(worker)));
                continue;
            }
            // Other bundles do not wait for the validators' clocks.
            let submission_clock = Arc::clone(&submission_clock);
            tokio::spawn(async move {
                let read = timeout_at(deadline, submission_clock.read_time_ms(expires_at_ms)).await;
                spawn_blocking(move || sign_bundle(read.ok()));
            });
        }
    }
}

/// Splits `items` into the fewest valid bundles, each with the expiry time of its first transfer.
/// Transfers with equal expiry times keep their order, and no group or link is split.
fn split_into_bundles<T>(
    mut items: Vec<(Transfer, T)>,
    max_transfers: usize,
    now_ms: u64,
) -> Vec<Vec<(Transfer, T)>> {
    let mut bundles: Vec<Vec<(Transfer, T)>> = Vec::new();
    let (mut payload_bytes, mut instruction_count) = (0, 0);
    items.sort_by_key(|item| item.0.expires_at_ms);
    let mut items = items.into_iter();
    while let Some(item) = items.next() {
        let leg_count = get_bundled_link(&item.0).map_or(1, |link| link.leg_count.into());
        let other_legs = Vec::from_iter(items.by_ref().take(leg_count - 1));
        let legs = iter::once(&item).chain(&other_legs).map(|item| &item.0);
        let (id_count, stored_bytes) = legs.fold((0, 0), |sums, leg| {
            (sums.0 + leg.iter_ids().count(), sums.1 + leg.get_max_stored_bytes())
        });
        instruction_count += id_count;
        payload_bytes += stored_bytes;
        let earliest_expiry_ms = (item.0.expires_at_ms)
            .map(|time_ms| time_ms - time_ms.saturating_sub(now_ms) / LIFETIME_LOSS_DIVISOR);
        match bundles.last_mut() {
            Some(bundle)
                if bundle.len() < max_transfers
                    && instruction_count <= Bundle::MAX_INSTRUCTIONS
                    && payload_bytes <= Bundle::MAX_TOTAL_PAYLOAD_BYTES
                    && bundle[0].0.expires_at_ms >= earliest_expiry_ms =>
            {
                bundle.extend(iter::once(item).chain(other_legs));
            }
            _ => {
                (instruction_count, payload_bytes) = (id_count, stored_bytes);
                bundles.push(iter::once(item).chain(other_legs).collect());
            }
        }
    }
    bundles
}

#[cfg(test)]
mod tests {
    use pelham_types::{AccountId, CurrencyCode, MAX_PAYLOAD_BYTES};

    use super::*;

    fn get_bundle_lengths(transfers: Vec<Transfer>) -> Vec<usize> {
        let items = transfers.into_iter().map(|transfer| (transfer, ())).collect();
        split_into_bundles(items, Bundle::MAX_INSTRUCTIONS, 1000).iter().map(Vec::len).collect()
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
        let link = pelham_types::Link { digest: pelham_types::Digest::ZERO, leg_count: 10 };
        let leg = small.clone().with_kind(pelham_types::Kind::LinkedTransfer { link });
        assert_eq!(
            get_bundle_lengths([vec![small.clone(); 250], vec![leg; 20]].concat()),
            [250, 20]
        );
        assert_eq!(get_bundle_lengths(expiring.into()), [2, 2, 1, 2, 1]);
    }
}
