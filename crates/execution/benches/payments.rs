//! The executor's CPU time and the bytes of history for one block, by what the block changes.
//!
//! A loaded block has 2,000 payments between random accounts, which is 30,000 a second.

#![allow(clippy::unwrap_used, missing_docs, reason = "a benchmark")]

use std::{sync::Arc, time::Duration};

use pelham_crypto::signature::SigningKey;
use pelham_execution::{
    StoreConfig,
    testing::{TestBundle, TestChain, TestValidator},
};
use pelham_storage::DiskFileSystem;
use pelham_types::{
    AccountId, Authority, Currency, CurrencyCode, Cutover, Instruction, Kind, MemberIdentity,
    NewMember, OPERATOR, Operation, Outcome, TransferId, ValidatorIndex, client_protocol::Cursor,
};
use rand::seq::IndexedRandom;
use rustix::time::{ClockId, clock_gettime};

/// As in a validator.
#[global_allocator]
static ALLOCATOR: pelham_allocator::CachingAllocator = pelham_allocator::CachingAllocator;

const BLOCK_COUNT: u64 = 300;
const START_MS: u64 = 1_000_000;
const DEADLINE_MS: u64 = START_MS + 3_600_000;
const RESERVATION: Kind = Kind::Reservation { deadline_ms: DEADLINE_MS };
const QUEUED: Kind = Kind::QueuedTransfer { deadline_ms: DEADLINE_MS, is_urgent: false };

struct Scenario {
    name: &'static str,
    account_count: usize,
    currency_count: usize,
    kind: Kind,
    block_payment_count: usize,
    /// The kind and the number of the payments that stay open throughout.
    open_payments: (Kind, usize),
}

struct Generator {
    chain: TestChain,
    template: TestBundle,
}

impl Generator {
    fn new(&Scenario { account_count, currency_count, .. }: &Scenario) -> Self {
        let mut chain = TestChain::new(120, 1);
        chain.time_offset_ms = START_MS;
        let build_member = |index| NewMember {
            identity: MemberIdentity {
                name: format!("Bank {index}"),
                bic: None,
                clearing_id: None,
            },
            key: SigningKey::generate(&mut rand::rng()).get_public_key(),
            id_element: None,
        };
        let members = Vec::from_iter((120..account_count).map(build_member));
        let currencies = (4..currency_count as u8)
            .map(|index| Currency { code: CurrencyCode([b'Z', b'Z', b'A' + index]), exponent: 2 });
        let operations =
            (members.chunks(1500).map(|members| Operation::AddMembers(members.into())))
                .chain(currencies.map(Operation::AddCurrency))
                .chain([Operation::SetCutover(Cutover { first_date: 0, offset_ms: 0 })]);
        chain
            .add_block(vec![operations.map(|operation| chain.sign_operation(operation)).collect()]);
        let template = chain.sign_bundle(OPERATOR, Vec::new(), Vec::new());
        let mut generator = Self { chain, template };
        let currencies = generator.chain.get_ledger().get_configuration().currencies.clone();
        let fund_account = |member| {
            currencies.iter().map(move |x| {
                (OPERATOR, Instruction::new(TransferId::new_v4(), member, x.code, 1 << 40, &[]))
            })
        };
        generator.add_block(AccountId::iter_first(account_count).flat_map(fund_account).collect());
        generator
    }

    fn draw_payments(
        &self,
        kind: Kind,
        count: usize,
        amount: i64,
    ) -> Vec<(AccountId, Instruction)> {
        let configuration = self.chain.get_ledger().get_configuration();
        let draw_payment = |_| {
            let [debtor, creditor] =
                rand::seq::index::sample_array(&mut rand::rng(), configuration.members.len())
                    .unwrap();
            let currency = configuration.currencies.choose(&mut rand::rng()).unwrap().code;
            let payment = Instruction::new(
                TransferId::new_v4(),
                AccountId(creditor as u16),
                currency,
                amount,
                &[],
            );
            (AccountId(debtor as u16), Instruction { kind, ..payment })
        };
        (0..count).map(draw_payment).collect()
    }

    /// Returns the acceptances of the reservations of `height`.
    fn build_answers(&self, height: u64) -> Vec<(AccountId, Instruction)> {
        let entries = (0..)
            .zip(&self.chain.get_block(height).entries)
            .filter(|x| x.1.outcome == Outcome::Reserved);
        entries
            .map(|(position, x)| {
                (x.instruction.creditor, Instruction::new_accept(x, Cursor { height, position }))
            })
            .collect()
    }

    /// The store does not verify signatures.
    fn add_block(&mut self, mut instructions: Vec<(AccountId, Instruction)>) {
        instructions.sort_by_key(|(debtor, _)| *debtor);
        let configuration = self.chain.get_ledger().get_configuration();
        let mut batches = vec![Vec::new(); 120];
        let bundles = instructions
            .chunk_by(|first, second| first.0 == second.0)
            .flat_map(|own| own.chunks(256));
        for (index, items) in bundles.enumerate() {
            let (mut signed, debtor) = (self.template.clone(), items[0].0);
            let key = configuration.get_keys(debtor).unwrap().get_records()[0].key;
            signed.bundle.authority =
                Some(Authority { key, approvals: Vec::new(), operation: None }.into());
            (signed.bundle.debtor, signed.bundle.instructions) =
                (debtor, items.iter().map(|x| x.1).collect());
            batches[index % 120].push(signed);
        }
        self.chain.add_block(batches);
    }
}

fn build_chain(scenario: &Scenario) -> TestChain {
    let mut generator = Generator::new(scenario);
    let (open_kind, open_count) = scenario.open_payments;
    for _ in 0..open_count / 20_000 {
        let mut payments = generator.draw_payments(open_kind, 20_000, 1);
        // No set of these payments can settle, because each debtor pays a member with a lower index.
        for (debtor, payment) in payments.iter_mut().filter(|_| open_kind == QUEUED) {
            (*debtor, payment.creditor, payment.amount) =
                (payment.creditor.max(*debtor), payment.creditor.min(*debtor), 1 << 50);
        }
        generator.add_block(payments);
    }
    for index in 0..BLOCK_COUNT {
        let mut instructions =
            generator.draw_payments(scenario.kind, scenario.block_payment_count, 1);
        if index >= 5 {
            instructions.extend(generator.build_answers(generator.chain.get_height() - 4));
        }
        generator.add_block(instructions);
    }
    generator.chain
}

fn measure_cpu_time(call: impl FnOnce()) -> Duration {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    call();
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start).unwrap()
}

fn run_scenario(name: &str, chain: &TestChain) {
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(DiskFileSystem::open(directory.path()).unwrap());
    let mut validator =
        TestValidator::open(disk, chain.network.clone(), ValidatorIndex(0), StoreConfig::default())
            .unwrap();
    let first_height = chain.get_height() - BLOCK_COUNT + 1;
    validator.execute_heights(chain, 1..=first_height - 1, false).unwrap();
    let read_history_bytes =
        || directory.path().join("store.history.records").metadata().unwrap().len();
    let (first_bytes, mut times, mut job_time) = (read_history_bytes(), Vec::new(), Duration::ZERO);
    for height in first_height..=chain.get_height() {
        let task = validator.log_block(chain.get_block(height), false).unwrap();
        times.push(measure_cpu_time(|| _ = validator.executor.handle_task(task).unwrap()));
        job_time +=
            measure_cpu_time(|| _ = validator.executor.take_job().map(|job| job.run().unwrap()));
    }
    let [mean_us, job_us] =
        [times.iter().sum(), job_time].map(|x| x.as_micros() as u64 / BLOCK_COUNT);
    let max_us = times.iter().max().unwrap().as_micros();
    let history_bytes = (read_history_bytes() - first_bytes) / BLOCK_COUNT;
    println!(
        "{name:<40} mean {mean_us:>5} us, max {max_us:>6} us, jobs {job_us:>4} us, {history_bytes:>6} bytes"
    );
}

fn main() {
    let (none, transfer) = ((RESERVATION, 0), Kind::Transfer);
    let scenarios = [
        ("120 accounts, 1 transfer", 120, 4, transfer, 1, none),
        ("10,000 x 18, 1 transfer", 10_000, 18, transfer, 1, none),
        ("120 accounts, transfers", 120, 4, transfer, 2000, none),
        ("large blocks of transfers", 120, 4, transfer, 20_000, none),
        ("10,000 x 18, transfers", 10_000, 18, transfer, 2000, none),
        ("two phases, none left open", 120, 4, RESERVATION, 2000, none),
        ("two phases, 600,000 reserved", 120, 4, RESERVATION, 2000, (RESERVATION, 600_000)),
        ("1 transfer, 600,000 reserved", 120, 4, transfer, 1, (RESERVATION, 600_000)),
        ("transfers, 600,000 queued", 120, 4, transfer, 2000, (QUEUED, 600_000)),
    ];
    let filter =
        std::env::args().skip(1).find(|argument| !argument.starts_with('-')).unwrap_or_default();
    for (name, account_count, currency_count, kind, block_payment_count, open_payments) in scenarios
    {
        let scenario = Scenario {
            name,
            account_count,
            currency_count,
            kind,
            block_payment_count,
            open_payments,
        };
        if name.starts_with(&filter) {
            let chain = build_chain(&scenario);
            (0..3).for_each(|_| run_scenario(scenario.name, &chain));
        }
    }
}
