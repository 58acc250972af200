//! Decides whether the time and the keys are known well enough to sign bundles.
//!
//! Gateways push each change of the configuration, but Byzantine ones can omit that, so that a
//! revoked key gets the payloads. The client therefore also demands a proof of the configuration.

use std::{sync::Arc, time::Duration};

use futures_util::future::join;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout_at},
};

use super::{
    SharedState,
    ledger_clock::{LedgerClock, agrees_with_local_clock},
};
use crate::read::Reader;

const REFRESH_INTERVAL: Duration = Duration::from_secs(30);
/// Nothing is signed once the last proof is older.
const MAX_PROOF_AGE: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Sets `shared.is_ready` once the time is established, and the configuration is proved as of its
/// header and lists the client's key. It stays set while polls succeed. Never returns.
pub(super) async fn run_key_refresh(reader: Arc<Reader>, shared: Arc<SharedState>) {
    let mut clock = shared.ledger_clock.subscribe();
    drop(clock.wait_for(LedgerClock::is_established).await);
    let prove_keys = async {
        while !reader.refresh_keys(get_header_height(&clock)).await {
            sleep(RETRY_DELAY).await;
        }
    };
    join(prove_keys, read_validator_time(&reader, &shared)).await;
    loop {
        shared.is_ready.send_replace(true);
        let proved_at = Instant::now();
        // The jitter keeps clients that started together from polling together.
        sleep_until(proved_at + REFRESH_INTERVAL.mul_f64(rand::random_range(0.75..1.0))).await;
        if timeout_at(proved_at + MAX_PROOF_AGE, poll_configuration(&reader)).await.is_err() {
            shared.is_ready.send_replace(false);
            poll_configuration(&reader).await;
        }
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

async fn poll_configuration(reader: &Reader) {
    while reader.poll_ahead(REFRESH_INTERVAL / 4).await.is_err() {
        sleep(RETRY_DELAY).await;
    }
}
