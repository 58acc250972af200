//! Turns the downloaded blocks into tasks for the executor.
//!
//! A [`SpanQueue`] yields only blocks that a certificate covers. A certificate shows what q validators
//! have signed, so the follower also checks what they could have forged together: it verifies the debtors'
//! signatures, and the executor compares its own header with the certified one.

use std::sync::Arc;

use pelham_crypto::signature::verify_batch;
use pelham_execution::{BackfillBlock, BatchWriter, ExecutionTask, Store, StoreError};
use pelham_snapshot::{Download, DownloadStatus, OutgoingRequest, ResponseProgress, SpanQueue};
use pelham_storage::Log;
use pelham_types::{CertifiedHeader, Height, Network, peer_protocol::PeerResponse};

use super::Observer;
use crate::{RuntimeError, execution::Execution};

/// The most blocks that wait for the executor, and so the most that share an fsync.
const MAX_UNEXECUTED_BLOCKS: Height = 64;
/// The blocks of one fsync end once their records have this size.
const MAX_UNSYNCED_BYTES: usize = 4 << 20;

pub(super) struct Follower<'a> {
    observer: &'a Observer,
    store: Arc<Store>,
    execution: &'a Execution,
    log: Log,
    batch_writer: BatchWriter,
    /// The height of the last block that the executor has been given.
    submitted_height: Height,
}

/// The download from one committee. It finishes when another one is known.
struct EpochDownload<'a, 'b> {
    follower: &'a mut Follower<'b>,
    network: Arc<Network>,
    spans: SpanQueue,
}

impl<'a> Follower<'a> {
    pub fn new(
        observer: &'a Observer,
        store: Arc<Store>,
        log: Log,
        execution: &'a Execution,
    ) -> Self {
        // No certified block is void, whichever committee has decided it.
        execution.submit_task(ExecutionTask::EnterEpoch(u32::MAX));
        let (batch_writer, submitted_height) =
            (BatchWriter::default(), store.get_executed_height());
        Self { observer, store, execution, log, batch_writer, submitted_height }
    }

    /// Returns once the observer is stopping.
    pub fn follow_ledger(mut self) -> Result<(), RuntimeError> {
        let Observer { inbox, status, .. } = self.observer;
        while !inbox.is_stop_requested() {
            let (driver, setup) = self.observer.create_download();
            let (network, first_height) = (setup.network.clone(), self.submitted_height + 1);
            tracing::info!(
                epoch = network.epoch.get_number(),
                first_height,
                "following the ledger"
            );
            let spans = SpanQueue::new(setup, first_height);
            let download = &mut EpochDownload { follower: &mut self, network, spans };
            driver.run_download(download, |progress| status.record_progress(progress))?;
        }
        Ok(())
    }

    /// Logs the blocks that are ready with one fsync, and submits them. Returns false if there was none.
    fn submit_blocks(&mut self, spans: &mut SpanQueue) -> Result<bool, StoreError> {
        // The store has the executor's results.
        self.observer.inbox.swap_inputs(&mut Vec::new());
        let replay_position = self.log.get_synced_position();
        let max_height = self.store.get_executed_height() + MAX_UNEXECUTED_BLOCKS;
        let (mut tasks, mut stored_batches) = (Vec::new(), Vec::new());
        while self.submitted_height < max_height
            && self.log.get_unsynced_bytes() < MAX_UNSYNCED_BYTES
            && !self.store.archive.is_freeing_space()
            && let Some(block) = spans.pop_block()
        {
            if !has_valid_signatures(&self.observer.network, &block) {
                let error = RuntimeError::ForgedBundle { height: block.header.height };
                self.observer.inbox.request_stop(Err(error));
                break;
            }
            let BackfillBlock { header, certificate, block, batches } = block;
            let append_batch = |batch| self.batch_writer.append_batch(&mut self.log, batch, &[]);
            let batches = Vec::from_iter(batches.into_iter().map(append_batch));
            stored_batches.extend(batches.iter().cloned());
            let certified = certificate.map(|certificate| CertifiedHeader { header, certificate });
            let block_task = ExecutionTask::Block { block, batches, replay_position };
            tasks.extend(order_tasks(block_task, certified));
            self.submitted_height = header.height;
        }
        if tasks.is_empty() {
            return Ok(false);
        }
        self.log.sync()?;
        self.store.pending.insert_batches(stored_batches);
        tasks.into_iter().for_each(|task| self.execution.submit_task(task));
        Ok(true)
    }
}

/// The certificate comes first, so that a checkpoint after the block has a certified state to serve.
fn order_tasks(
    block_task: ExecutionTask,
    certified: Option<CertifiedHeader>,
) -> impl Iterator<Item = ExecutionTask> {
    certified.map(ExecutionTask::Certificate).into_iter().chain([block_task])
}

fn has_valid_signatures(network: &Network, block: &BackfillBlock) -> bool {
    let bundles = block.batches.iter().flat_map(|x| x.batch.bundles.iter().zip(&x.bundle_digests));
    network.verify_bundles(bundles, verify_batch)
}

impl Download for EpochDownload<'_, '_> {
    fn handle_response(&mut self, now_us: u64, id: u64, response: PeerResponse) {
        self.spans.handle_response(now_us, id, response);
    }

    fn record_progress(&mut self, now_us: u64, id: u64, progress: ResponseProgress) {
        self.spans.record_progress(now_us, id, progress);
    }

    fn poll_requests(&mut self, now_us: u64) -> Vec<OutgoingRequest> {
        self.spans.poll_requests(now_us, self.follower.observer.source.get_known_height() + 1)
    }

    fn write_data(&mut self) -> Result<bool, StoreError> {
        self.follower.submit_blocks(&mut self.spans)
    }

    fn get_status(&self) -> DownloadStatus {
        let source = &self.follower.observer.source;
        DownloadStatus {
            stored_count: self.follower.submitted_height,
            total_count: Some(source.get_known_height()),
            faulty_peers: self.spans.get_faulty_peers(),
            is_finished: source.get_epoch().get_number() != self.network.epoch.get_number(),
        }
    }
}

#[cfg(test)]
mod tests {
    use pelham_execution::{
        StoreConfig,
        testing::{TestChain, TestValidator},
    };
    use pelham_storage::DiskFileSystem;
    use pelham_types::{AccountId, ValidatorIndex};

    use super::*;

    /// Follows 25 blocks, of which those with `has_certificate` have their own, and reopens the store.
    fn expect_account_after_crash(has_certificate: fn(Height) -> bool) {
        let (mut chain, directory) = (TestChain::new(4, 0), tempfile::tempdir().unwrap());
        let disk = Arc::new(DiskFileSystem::open(directory.path()).unwrap());
        chain.add_random_blocks(25);
        let open_store = || {
            let config = StoreConfig { checkpoint_block_count: 10, ..StoreConfig::default() };
            TestValidator::open(disk.clone(), chain.network.clone(), ValidatorIndex(0), config)
                .unwrap()
        };
        let mut observer = open_store();
        for block in (1..=25).map(|height| chain.get_block(height)) {
            let block_task = observer.log_block(block, false).unwrap();
            let certified =
                has_certificate(block.header.height).then(|| chain.certify_header(block.header));
            for task in order_tasks(block_task, certified) {
                observer.run_task(task).unwrap();
            }
        }
        drop(observer);
        let account = open_store().store.get_account(AccountId(1)).unwrap();
        assert!(account.is_some(), "the checkpoint's height is not certified");
    }

    #[test]
    fn store_proves_accounts_after_a_crash() {
        expect_account_after_crash(|_| true);
    }

    #[test]
    fn store_proves_accounts_after_a_crash_although_its_checkpoint_has_no_certificate() {
        expect_account_after_crash(|height| height % 10 == 5);
    }

    #[test]
    fn certified_block_with_a_forged_bundle_is_detected() {
        let mut chain = TestChain::new(4, 0);
        let signed = chain.generate_bundle(AccountId(0), 3, 0);
        let mut forged = chain.generate_bundle(AccountId(1), 3, 0);
        forged.bundle.instructions[2].amount += 1;
        for (bundles, expected) in [(vec![signed.clone()], true), (vec![signed, forged], false)] {
            chain.add_block(vec![bundles]);
            let block = chain.build_backfill_block(chain.get_height(), true);
            assert_eq!(has_valid_signatures(&chain.network, &block), expected);
        }
    }
}
