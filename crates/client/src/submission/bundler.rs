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
    time::{Instant, sleep_until, timeout_at},
};

use super::{
    Caller, SharedState,
    alias_check::{AliasCheck, MAX_CHECKED_TRANSFERS},
    get_reserved_bytes,
    pending_bundle::PendingBundle,
};
use crate::{Transfer, endpoint::Endpoint, routing::BundleId};

/// A transfer joins a bundle that expires earlier by at most this fraction of its remaining lifetime.
/// Otherwise each distinct deadline would cost every validator a signature check.
const LIFETIME_LOSS_DIVISOR: u64 = 64;

pub(super) async fn run_bundler(
    endpoint: Arc<Endpoint>,
    shared: Arc<SharedState>,
    alias_check: AliasCheck,
    mut transfers: mpsc::UnboundedReceiver<(Transfer, Caller)>,
    bundles: mpsc::Sender<PendingBundle>,
) {
    let max_transfers = endpoint.options.max_bundle_transfers.clamp(1, Bundle::MAX_INSTRUCTIONS);
    let workers = Arc::new(Semaphore::new(thread::available_parallelism().map_or(1, NonZero::get)));
    let mut next_id: BundleId = 1;
    let mut next_bundle_at = Instant::now();
    let clock = shared.ledger_clock.subscribe();
    let lifetime_ms = u64::try_from(endpoint.options.expiry.as_millis()).unwrap_or(u64::MAX);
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
        let item_limit =
            if alias_check.needs_read(&first) { MAX_CHECKED_TRANSFERS } else { usize::MAX };
        let others = (0..transfers.len()).map_while(|_| transfers.try_recv().ok());
        let items = Vec::from_iter(iter::once(first).chain(others).take(item_limit));
        let items = alias_check.filter_transfers(items, &shared).await;
        let now_ms = clock.borrow().get_time_ms();
        let marker_count =
            usize::from(items.iter().any(|(_, caller)| caller.get_markers().is_some()));
        let max_count = max_transfers.min(Bundle::MAX_INSTRUCTIONS - marker_count);
        for group in split_into_groups(items, max_count, now_ms) {
            let Ok(worker) = Arc::clone(&workers).acquire_owned().await else { return };
            let Ok(slot) = bundles.clone().reserve_owned().await else { return };
            let (endpoint, shared, id) = (Arc::clone(&endpoint), Arc::clone(&shared), next_id);
            next_id += 1;
            let expires_at_ms = (group[0].0.expires_at_ms)
                .unwrap_or_else(|| clock.borrow().get_time_ms().saturating_add(lifetime_ms));
            tokio::task::spawn_blocking(move || {
                match PendingBundle::sign(&endpoint, id, group, expires_at_ms) {
                    Ok(bundle) => drop(slot.send(bundle)),
                    Err(reserved_bytes) => shared.free_bytes.add_permits(reserved_bytes),
                }
                drop(worker);
            });
        }
    }
}

/// Splits `items` into the fewest groups that each make a valid bundle, whose expiry time is that of
/// its first transfer. Transfers with equal expiry times keep their order.
fn split_into_groups<T>(
    mut items: Vec<(Transfer, T)>,
    max_transfers: usize,
    now_ms: u64,
) -> Vec<Vec<(Transfer, T)>> {
    let mut groups: Vec<Vec<(Transfer, T)>> = Vec::new();
    let (mut payload_bytes, mut instruction_count) = (0, 0);
    items.sort_by_key(|item| item.0.expires_at_ms);
    for item in items {
        instruction_count += 1 + item.0.guards.len();
        payload_bytes += item.0.get_max_stored_bytes();
        let earliest_expiry_ms = (item.0.expires_at_ms)
            .map(|time_ms| time_ms - time_ms.saturating_sub(now_ms) / LIFETIME_LOSS_DIVISOR);
        match groups.last_mut() {
            Some(group)
                if instruction_count <= max_transfers
                    && payload_bytes <= Bundle::MAX_TOTAL_PAYLOAD_BYTES
                    && group[0].0.expires_at_ms >= earliest_expiry_ms =>
            {
                group.push(item);
            }
            _ => {
                instruction_count = 1 + item.0.guards.len();
                payload_bytes = item.0.get_max_stored_bytes();
                groups.push(vec![item]);
            }
        }
    }
    groups
}

#[cfg(test)]
mod tests {
    use pelham_types::{AccountId, CurrencyCode, MAX_PAYLOAD_BYTES};

    use super::*;

    fn get_group_lengths(transfers: Vec<Transfer>) -> Vec<usize> {
        let items = transfers.into_iter().map(|transfer| (transfer, ())).collect();
        split_into_groups(items, Bundle::MAX_INSTRUCTIONS, 1000).iter().map(Vec::len).collect()
    }

    #[test]
    fn groups_respect_count_size_and_expiry() {
        let small = Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 1);
        let large = small.clone().with_payload(vec![0; MAX_PAYLOAD_BYTES]);
        let expiring = [Some(7400), None, Some(5), Some(7300), None, Some(7402), Some(6), Some(5)]
            .map(|expires_at_ms| Transfer { expires_at_ms, ..small.clone() });
        assert_eq!(get_group_lengths(vec![small.clone(); 600]), [256, 256, 88]);
        assert_eq!(get_group_lengths(vec![large; 17]), [7, 7, 3]);
        assert_eq!(get_group_lengths(expiring.into()), [2, 2, 1, 2, 1]);
    }
}
