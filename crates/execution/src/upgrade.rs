//! Completes a checkpoint of 0.1.0, whose headers did not commit to the ID set.

use pelham_ledger::{IdChain, StateAccumulator};
use pelham_storage::{File, IoContext};

use crate::{Store, checkpoint::SavedState, error::Result, history::ID_CHAIN_NAME};

/// The number of heights between two progress messages.
const PROGRESS_INTERVAL_HEIGHTS: u64 = 1 << 14;

impl Store {
    /// Returns whether the executor must get no block until the known damage is restored,
    /// because the next block first reads every height of release 0.1.0.
    pub fn is_upgrade_blocked(&self) -> bool {
        let checkpoint = *self.durable_checkpoint.lock();
        !checkpoint.has_accumulator && checkpoint.executed_height > 0 && self.damage.has_heights()
    }

    /// Reads the whole history once, to compute the accumulator of `state` and to write the ID
    /// chain's file. Only the next checkpoint makes either durable, so a crash repeats the work.
    pub(crate) fn rebuild_accumulator(&self, state: &mut SavedState) -> Result<()> {
        let (mut accumulator, mut offset) = (StateAccumulator::default(), IdChain::count_bytes(0));
        let account_count = state.ledger.get_balances().get_member_count();
        let last_height = state.get_executed_height();
        for height in 1..=last_height {
            if height % PROGRESS_INTERVAL_HEIGHTS == 1 {
                tracing::info!(height, last_height, "hashing the transfer IDs of release 0.1.0");
            }
            let record = self.history.read_record(&self.history.read_summary(height)?)?;
            let entries = &self.load_block(height)?.entries;
            let bytes = accumulator.add_block(height, account_count, record.batches.len(), entries);
            self.history.id_chain.write_all_at(&bytes, offset).for_file(ID_CHAIN_NAME)?;
            offset += bytes.len() as u64;
        }
        state.ledger.set_accumulator(accumulator);
        state.has_accumulator = true;
        self.publish_id_chain(&state.ledger);
        Ok(())
    }
}
