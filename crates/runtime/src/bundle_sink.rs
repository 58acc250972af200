//! The gateway's access to the core's queue of bundles.

use std::sync::Arc;

use parking_lot::Mutex;
use pelham_gateway::BundleSink;
use pelham_types::{AccountId, Digest, EncodedBundle, Height, client_protocol::Refusal};
use pelham_validator::BundleQueue;

use crate::{inbox::Inbox, status::SharedStatus};

pub(crate) struct QueueSink {
    pub queue: Arc<Mutex<BundleQueue>>,
    pub inbox: Arc<Inbox>,
    pub shared_status: Arc<SharedStatus>,
    /// About one round, after which the next batch has made room.
    pub retry_after_ms: u32,
}

impl QueueSink {
    fn refuse_unless(&self, has_capacity: bool) -> Result<(), Refusal> {
        has_capacity
            .then_some(())
            .ok_or(Refusal::Overloaded { retry_after_ms: self.retry_after_ms })
    }
}

impl BundleSink for QueueSink {
    fn check_capacity(&self, debtor: AccountId, relative_usage: u64) -> Result<(), Refusal> {
        if !self.is_ready() {
            return Err(Refusal::NotReady);
        }
        self.refuse_unless(self.queue.lock().has_capacity(debtor, relative_usage))
    }

    fn submit_bundle(
        &self,
        bundle: Arc<EncodedBundle>,
        checked_height: Height,
        relative_usage: u64,
    ) -> Result<(), Refusal> {
        let mut queue = self.queue.lock();
        let was_empty = queue.is_empty();
        self.refuse_unless(queue.push_with_usage(bundle, checked_height, relative_usage))?;
        drop(queue);
        if was_empty {
            self.inbox.wake_frame_thread();
        }
        Ok(())
    }

    fn withdraw_bundle(&self, digest: &Digest) {
        self.queue.lock().withdraw_bundle(digest);
    }

    fn is_ready(&self) -> bool {
        self.shared_status.is_serving()
    }
}
