//! A network in memory: the real ledger rules and the client's group logic, without validators.
//!
//! All tasks run on one thread under a paused clock, and each wait has a seeded length. So the seed
//! decides every interleaving.

mod chain;
mod legacy;
mod planted_bug;
mod session;

use std::{sync::Arc, time::Duration};

use parking_lot::{Mutex, MutexGuard};
use tokio::time::sleep;

pub use self::{
    chain::{Chain, MEMBER_COUNT, Options, START_TIME_MS, StoredEntry},
    planted_bug::PlantedBug,
    session::{MAX_COPY_DELAY, MAX_READ_LAG, Session},
};

/// The time for which bundles collect before they execute in one block.
const BLOCK_INTERVAL: Duration = Duration::from_millis(3);

/// Clones share the chain.
#[derive(Clone)]
pub struct MemoryNetwork(Arc<Mutex<Chain>>);

impl MemoryNetwork {
    /// Must be called within [`build_runtime`].
    pub fn new(options: Options) -> Self {
        Self(Arc::new(Chain::new(options).into()))
    }

    pub fn lock_chain(&self) -> MutexGuard<'_, Chain> {
        self.0.lock()
    }

    /// Executes `bundle` after `delay`, even if its sender has crashed.
    fn schedule_bundle(&self, bundle: chain::SignedBundle, delay: Duration) {
        let network = self.clone();
        tokio::spawn(async move {
            sleep(delay).await;
            network.lock_chain().queue_bundle(bundle);
            sleep(BLOCK_INTERVAL).await;
            network.lock_chain().execute_queue();
        });
    }
}

pub fn build_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}
