//! The gateway's access to the core's queue of bundles.

use std::sync::Arc;

use parking_lot::Mutex;
use pelham_gateway::BundleSink;
use pelham_types::{AccountId, Digest, EncodedBundle, Height, client_protocol::Refusal};
use pelham_validator::BundleInbox;

use crate::{inbox::Inbox, status::SharedStatus};

pub(crate) struct QueueSink {
    pub bundles: Arc<Mutex<BundleInbox>>,
    pub inbox: Arc<Inbox>,
    pub shared_status: Arc<SharedStatus>,
    /// The shortest round, after which the next batch may have made room.
    pub retry_after_ms: u32,
}

impl QueueSink {
    fn refuse_unless(&self, has_capacity: bool) -> Result<(), Refusal> {
        has_capacity.then_some(()).ok_or_else(|| {
            let retry_after_ms = self.retry_after_ms.max(2 * self.get_tick_ms() as u32);
            Refusal::Overloaded { retry_after_ms }
        })
    }
}

impl BundleSink for QueueSink {
    fn check_capacity(&self, debtor: AccountId, relative_usage: u64) -> Result<(), Refusal> {
        if !self.is_ready() {
            return Err(Refusal::NotReady);
        }
        self.refuse_unless(self.bundles.lock().has_capacity(debtor, relative_usage))
    }

    fn submit_bundle(
        &self,
        bundle: Arc<EncodedBundle>,
        checked_height: Height,
        relative_usage: u64,
    ) -> Result<(), Refusal> {
        let mut bundles = self.bundles.lock();
        let was_empty = bundles.is_empty();
        self.refuse_unless(bundles.submit_bundle(bundle, checked_height, relative_usage))?;
        drop(bundles);
        if was_empty {
            self.inbox.wake_frame_thread();
        }
        Ok(())
    }

    fn withdraw_bundle(&self, digest: &Digest) {
        self.bundles.lock().withdraw_bundle(digest);
    }

    fn get_tick_ms(&self) -> u64 {
        self.shared_status.get_tick_ms()
    }

    fn is_ready(&self) -> bool {
        self.shared_status.is_serving()
    }
}
