//! The ledger's rules by example. `pelham-execution` compares the deferred payments with a model.

#![allow(clippy::unwrap_used, reason = "test helpers")]

mod approvals;
mod banks;
mod budgets;
mod checks;
mod execution;
mod links;
mod member_lists;
mod terminations;
mod version_4;

use std::sync::LazyLock;

use pelham_crypto::{ring::Tag, signature::Signature};
use pelham_ledger::{Execution, Ledger, MemoryIndex};
use pelham_types::{
    AccountId, Batch, BatchName, BlockVersion, Bundle, ClockReading, CurrencyCode, Digest,
    FaultBounds, FullBlock, Instruction, Network, TransferId, ValidatorIndex,
    development::DevelopmentNetwork,
};
use rand::SeedableRng;

const EUR: CurrencyCode = CurrencyCode(*b"EUR");
const MEMBER_COUNT: u16 = 12;

static NETWORK: LazyLock<Network> =
    LazyLock::new(|| Network::new(generate_network().genesis).unwrap());

fn generate_network() -> DevelopmentNetwork {
    let bounds = FaultBounds::from_validator_count(MEMBER_COUNT.into()).unwrap();
    DevelopmentNetwork::generate(bounds, &mut rand_chacha::ChaCha8Rng::seed_from_u64(1))
}

struct Fixture {
    ledger: Ledger,
    index: MemoryIndex,
    block_version: BlockVersion,
}

impl Fixture {
    fn new() -> Self {
        Self {
            ledger: Ledger::new(&NETWORK),
            index: MemoryIndex::default(),
            block_version: BlockVersion::CURRENT,
        }
    }

    fn execute_block(&mut self, time_ms: u64, bundles: &[Bundle]) -> Execution {
        let parent = self.ledger.get_last_block();
        let mut block = FullBlock::new(MEMBER_COUNT.into(), parent, Tag([0; 32]), vec![]);
        block.block.timestamp_ms =
            if self.block_version < BlockVersion::V4 { time_ms } else { u64::MAX };
        block.block.batches_digest = self.block_version.hash_batches(&[]);
        let clock = Some(ClockReading {
            unix_ms: time_ms,
            reset_height: self.ledger.get_time().reset_height,
        });
        let build_batch = |author| Batch {
            name: BatchName { round: parent.round, author },
            clock,
            bundles: if author == ValidatorIndex(0) { bundles.to_vec() } else { Vec::new() },
        };
        let batches = Vec::from_iter(NETWORK.bounds.iter_members().map(build_batch));
        self.ledger.execute_block(&block, batches.iter(), &mut self.index).unwrap()
    }

    fn get_euro_balances(&self) -> Vec<i64> {
        self.ledger.get_balances().iter_members().map(|balances| balances[0]).collect()
    }
}

/// Returns a bundle of one transfer that expires at 1000 ms.
fn build_bundle(id: u128, debtor: AccountId, creditor: AccountId, amount: i64) -> Bundle {
    let instructions =
        vec![Instruction::new(TransferId::from_u128(id), creditor, EUR, amount, b"")];
    let (chunk_root, signature) = (Digest::ZERO, Signature([0; 64]));
    Bundle {
        debtor,
        submitted_at_ms: Some(0),
        expires_at_ms: 1000,
        instructions,
        envelope_lengths: Vec::new(),
        chunk_root,
        data_chunk_count: None,
        signature,
        authority: None,
        recipients: None,
    }
}
