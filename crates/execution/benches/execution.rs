//! CPU time per transfer of sampling, execution, serving old batches and rebuilding old blocks.
//!
//! The workload is a minute at 30,000 transfers/s: 900 blocks of 60 batches of 33 transfers, with
//! 2 KiB payloads, on the disk of the temporary directory.

#![allow(clippy::unwrap_used, missing_docs, reason = "a benchmark")]

use std::{
    hint::black_box,
    sync::Arc,
    time::{Duration, Instant},
};

use pelham_execution::{
    StoreConfig,
    testing::{TestChain, TestValidator},
};
use pelham_storage::DiskFileSystem;
use pelham_types::{
    AccountId, OPERATOR, TransferId, ValidatorIndex, peer_protocol::PeerRequest, wire,
};
use rustix::time::{ClockId, clock_gettime};

const BLOCK_COUNT: u64 = 900;
const BATCHES_PER_BLOCK: u16 = 60;
const TRANSFERS_PER_BATCH: usize = 33;
const TRANSFER_COUNT: u64 = BLOCK_COUNT * BATCHES_PER_BLOCK as u64 * TRANSFERS_PER_BATCH as u64;

#[derive(Default)]
struct Timer {
    cpu_time: Duration,
    wall_time: Duration,
}

impl Timer {
    fn measure_call<T>(&mut self, call: impl FnOnce() -> T) -> T {
        let (cpu_start, wall_start) = (clock_gettime(ClockId::ThreadCPUTime), Instant::now());
        let value = black_box(call());
        self.wall_time += wall_start.elapsed();
        let cpu_time = clock_gettime(ClockId::ThreadCPUTime) - cpu_start;
        self.cpu_time += Duration::try_from(cpu_time).unwrap();
        value
    }

    fn print_result(&self, name: &str) {
        let [cpu_ns, wall_ns] =
            [self.cpu_time, self.wall_time].map(|time| time.as_nanos() as u64 / TRANSFER_COUNT);
        println!("  {name:<28} {cpu_ns:>5} ns CPU {wall_ns:>5} ns elapsed per transfer");
    }
}

/// The bundles of one debtor differ only in their IDs, so they share their chunks. The store does
/// not verify signatures.
fn build_chain(has_ordered_ids: bool) -> TestChain {
    let mut chain = TestChain::new(120, 1);
    let debtors = [OPERATOR].into_iter().chain((1..BATCHES_PER_BLOCK).map(AccountId));
    let mut bundles: Vec<_> =
        debtors.map(|debtor| chain.generate_bundle(debtor, TRANSFERS_PER_BATCH, 2048)).collect();
    let mut ordered_ids = 0..;
    for _ in 0..BLOCK_COUNT {
        for bundle in &mut bundles {
            bundle.payloads.clear();
            for (instruction, id) in bundle.bundle.instructions.iter_mut().zip(&mut ordered_ids) {
                instruction.id =
                    TransferId::from_u128(if has_ordered_ids { id } else { rand::random() });
            }
        }
        chain.add_block(bundles.iter().map(|bundle| vec![bundle.clone()]).collect());
    }
    chain
}

fn run_workload(chain: &TestChain) {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(DiskFileSystem::open(directory.path()).unwrap());
    let open_validator = || {
        TestValidator::open(
            disk.clone(),
            chain.network.clone(),
            ValidatorIndex(0),
            StoreConfig::default(),
        )
        .unwrap()
    };
    let mut validator = open_validator();
    let [mut sampling, mut execution, mut jobs, mut serving, mut rebuilding]: [Timer; 5] =
        Default::default();
    for height in 1..=BLOCK_COUNT {
        let task = validator.log_block(chain.get_block(height), true).unwrap();
        let mut batches = chain.get_block(height).batches.iter().map(|(hashed, _)| &hashed.batch);
        let (store, rng) = (&validator.store, &mut rand::rng());
        sampling.measure_call(|| batches.any(|batch| store.sample_old_ids(batch, rng).unwrap()));
        execution.measure_call(|| validator.executor.handle_task(task).unwrap());
        jobs.measure_call(|| validator.executor.take_job().map(|x| x.run().unwrap()));
    }
    validator.run_task(chain.certify_height(BLOCK_COUNT)).unwrap();
    validator.write_checkpoint().unwrap();
    drop(validator);
    let start = Instant::now();
    let store = open_validator().store;
    println!("  reopening took {:.1?}", start.elapsed());
    for height in 1..=BLOCK_COUNT {
        let ids = chain.get_block(height).block.batches.clone();
        let request = PeerRequest::Batches { height: Some(height), ids };
        serving.measure_call(|| wire::encode_message(&store.handle_peer_request(&request)));
        rebuilding.measure_call(|| store.get_block(height).unwrap());
    }
    sampling.print_result("sampling for old IDs");
    execution.print_result("execution");
    jobs.print_result("checkpoints and index jobs");
    serving.print_result("serving old batches");
    rebuilding.print_result("rebuilding old blocks");
}

fn main() {
    for (name, has_ordered_ids) in [("time-ordered IDs", true), ("random IDs", false)] {
        let chain = build_chain(has_ordered_ids);
        for run in 1..=3 {
            println!("{name}, run {run}");
            run_workload(&chain);
        }
    }
}
