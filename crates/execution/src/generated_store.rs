//! A store whose ID set is large from the start, for benchmarks.
//!
//! It is what a snapshot at height 0 would install if the genesis listed transfer IDs. Headers
//! commit to those IDs like to any others, but no block holds them, so no backfill or audit succeeds.

use std::sync::Arc;

use pelham_crypto::threshold::Certificate;
use pelham_ledger::{IdChain, Ledger, StateAccumulator};
use pelham_storage::{FileSystem, IdIndex, StorageError};
use pelham_types::{
    AccountId, CertifiedHeader, Digest, Entry, Header, Instruction, Network, Outcome, TransferId,
    ValidatorIndex,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    INDEX_NAME, SnapshotHead, SnapshotInstaller, StoreConfig, checkpoint::SavedState,
    error::Result, testing::EUR,
};

const STEP_ID_COUNT: u64 = 16 * IdChain::LINK_ID_COUNT;

/// Writes a store of validator 0 with `id_count` random IDs of random members.
pub fn generate_store(
    file_system: Arc<dyn FileSystem>,
    network: &Network,
    config: StoreConfig,
    id_count: u64,
) -> Result<()> {
    let mut installer = SnapshotInstaller::create(file_system, config)?;
    let (mut accumulator, mut rng) =
        (StateAccumulator::default(), ChaCha8Rng::from_seed(network.id.0));
    let template = Instruction::new(TransferId::nil(), AccountId(0), EUR, 0, &[]);
    let mut generate_entry = |_| Entry {
        debtor: AccountId(rng.random_range(0..network.genesis.members.len() as u16)),
        instruction: Instruction { id: TransferId::from_u128(rng.random()), ..template },
        outcome: Outcome::Expired,
    };
    for start in (0..id_count).step_by(STEP_ID_COUNT as usize) {
        let entries =
            Vec::from_iter((start..id_count.min(start + STEP_ID_COUNT)).map(&mut generate_entry));
        let mut links = accumulator.get_id_chain().get_last_link().to_vec();
        links.extend(accumulator.add_block(0, 0, 0, &entries));
        links.truncate(links.len() - accumulator.get_id_chain().get_last_link().len());
        installer.add_links(start / IdChain::LINK_ID_COUNT, &links)?;
    }
    let header = Header {
        height: 0,
        previous_header: Digest::ZERO,
        block_digest: network.id,
        time_ms: 0,
        entry_count: 0,
        outcomes_root: Digest::ZERO,
        balances_root: Digest::ZERO,
    };
    let certified = CertifiedHeader { header, certificate: Certificate([0; 48]) };
    let ledger = Ledger::from_accumulator(network, accumulator);
    installer.finish(network, ValidatorIndex(0), SnapshotHead { certified, ledger })
}

/// Makes a copy of a generated store that of validator `own_index`.
pub fn assign_generated_store(
    file_system: Arc<dyn FileSystem>,
    network: &Network,
    own_index: ValidatorIndex,
) -> Result<()> {
    let (mut index, saved) = IdIndex::open(file_system, INDEX_NAME)?;
    let saved = saved.ok_or(StorageError::Missing { file: INDEX_NAME.into() })?;
    let state = SavedState { own_index, ..SavedState::decode(network, ValidatorIndex(0), &saved)? };
    index.checkpoint(state.encode(), || Ok(()))?;
    Ok(index.take_job().map_or(Ok(()), |job| job.run())?)
}
