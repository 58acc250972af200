//! Decides whether the time and the keys are known well enough to sign bundles.
//!
//! Gateways push each change of the configuration, but Byzantine ones can omit that, so that a
//! revoked key gets the payloads. So the keys are leased from a poll of the validators, and the
//! command that revokes one outlasts every lease. See `journal/key-lease.md`.

use std::{sync::Arc, time::Duration};

use futures_util::future::join;
use pelham_types::Genesis;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout_at},
};

use super::{
    SharedState,
    item::Item,
    ledger_clock::{LedgerClock, agrees_with_local_clock},
};
use crate::read::Reader;

const MIN_KEY_LEASE: Duration = Duration::from_secs(5);
/// A poll's cost and duration grow with the committee, and so does the lease.
const KEY_LEASE_PER_VALIDATOR: Duration = Duration::from_millis(500);
/// The time in which the validators get a revocation's certificate.
const CERTIFICATE_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns how long before a payload's submission the last poll may have started. It follows the
/// genesis, so that all clients and commands agree on it.
pub(crate) fn get_key_lease(genesis: &Genesis) -> Duration {
    MIN_KEY_LEASE.max(KEY_LEASE_PER_VALIDATOR * genesis.members.len() as u32)
}

/// Returns the time after a key's certified revocation from which no client encrypts a newly
/// submitted payload to it.
pub fn get_key_retirement_time(genesis: &Genesis) -> Duration {
    get_key_lease(genesis) + CERTIFICATE_DELAY
}

/// Sets `shared.is_ready` once the time is established, and the configuration is proved as of its
/// header and lists the client's key. Then renews the lease ahead of its end, for ever.
pub(super) async fn run_key_refresh(reader: Arc<Reader>, shared: Arc<SharedState>) {
    let mut clock = shared.ledger_clock.subscribe();
    drop(clock.wait_for(LedgerClock::is_established).await);
    let prove_keys = async {
        while !reader.refresh_keys(get_header_height(&clock)).await {
            sleep(RETRY_DELAY).await;
        }
    };
    join(prove_keys, read_validator_time(&reader, &shared)).await;
    shared.is_ready.send_replace(true);
    loop {
        renew_lease(&reader).await;
        // The jitter keeps clients that started together from polling together.
        sleep(get_key_lease(reader.get_genesis()).mul_f64(rand::random_range(0.2..0.25))).await;
    }
}

/// Waits until the lease covers each of `items` that has content. Drops those whose deadlines pass
/// meanwhile, so that their callers get `Unknown`.
pub(super) async fn wait_for_lease(reader: &Reader, shared: &SharedState, items: &mut Vec<Item>) {
    while items.iter().any(Item::has_content)
        && let Some(deadline) = items.iter().map(Item::get_deadline).min()
        && timeout_at(deadline, renew_lease(reader)).await.is_err()
    {
        drop_overdue_items(shared, items);
    }
}

/// Drops the `items` whose deadlines have passed, so that their callers get `Unknown`.
pub(super) fn drop_overdue_items(shared: &SharedState, items: &mut Vec<Item>) {
    let now = Instant::now();
    for item in items.extract_if(.., |item| item.get_deadline() <= now) {
        shared.free_bytes.add_permits(item.get_reserved_bytes());
    }
}

fn get_header_height(clock: &watch::Receiver<LedgerClock>) -> u64 {
    clock.borrow().get_header_height()
}

/// The newest header may be from before an outage, and the local clock may be slow.
async fn read_validator_time(reader: &Reader, shared: &SharedState) {
    let is_plausible = |time_ms| {
        agrees_with_local_clock(time_ms) && shared.ledger_clock.borrow().has_current_header()
    };
    loop {
        if let Ok(time_ms) = reader.read_validator_time(is_plausible).await {
            return shared.ledger_clock.send_modify(|clock| clock.record_validator_time(time_ms));
        }
        sleep(RETRY_DELAY).await;
    }
}

async fn renew_lease(reader: &Reader) {
    while reader.poll_ahead(get_key_lease(reader.get_genesis())).await.is_err() {
        sleep(RETRY_DELAY).await;
    }
}
