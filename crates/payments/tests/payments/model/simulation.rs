//! One run: an optional history of an earlier release, concurrent clients under faults, and then every
//! transaction once more without faults.

use std::{cell::RefCell, collections::BTreeSet, time::Duration};

use futures_util::future::{join, join_all};
use pelham_types::{AccountId, IdElement, Outcome};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, timeout};

use super::{
    generator::{Generator, SENDERS},
    history::{History, Phase, Record, find_transaction},
};
use crate::{
    memory::{
        MAX_COPY_DELAY, MEMBER_COUNT, MemoryNetwork, Options, PlantedBug, Session, build_runtime,
    },
    requests::{Query, Request, Return, Transaction},
};

const CLIENT_COUNT: usize = 4;
const REQUESTS_PER_CLIENT: usize = 10;
const LEGACY_REQUEST_COUNT: usize = 10;
const EVENT_COUNT: usize = 8;
const CRASH_PROBABILITY: f64 = 0.15;

struct Simulation {
    network: MemoryNetwork,
    registrations: [[IdElement; 2]; MEMBER_COUNT],
    records: RefCell<Vec<Record>>,
    started_at: Instant,
}

pub fn simulate_seed(seed: u64, planted_bug: Option<PlantedBug>) -> History {
    let rng = &mut ChaCha8Rng::seed_from_u64(!seed);
    let options = Options {
        seed,
        has_unique_transaction_id: rng.random_bool(0.8),
        has_legacy_entries: rng.random_bool(0.4),
        planted_bug,
        ..Options::default()
    };
    let registrations =
        [(); MEMBER_COUNT].map(|()| [(); 2].map(|()| *IdElement::ALL.choose(rng).unwrap()));
    let is_registered_late = !options.has_legacy_entries && rng.random_bool(0.1);
    build_runtime().block_on(async {
        let (network, started_at) = (MemoryNetwork::new(options), Instant::now());
        let simulation =
            Simulation { network, registrations, records: RefCell::default(), started_at };
        simulation.run_phases(is_registered_late).await;
        History { network: simulation.network, registrations, records: simulation.records.take() }
    })
}

impl Simulation {
    async fn run_phases(&self, is_registered_late: bool) {
        self.generate_value(|generator| {
            for member in SENDERS {
                let amount = generator.choose_item(&[20, 300, 1000]);
                generator.chain.fund_member(member, amount);
            }
        });
        if self.network.lock_chain().options.has_legacy_entries {
            (0..LEGACY_REQUEST_COUNT).for_each(|_| self.write_legacy_request());
            self.network.lock_chain().activate_current_rules();
        }
        self.network.lock_chain().has_faults = true;
        let clients = join_all((0..CLIENT_COUNT).map(|_| self.run_client()));
        join(self.run_operator(is_registered_late), clients).await;
        self.network.lock_chain().has_faults = false;
        sleep(2 * MAX_COPY_DELAY).await;
        for (member, request) in self.list_final_requests() {
            self.run_request(Phase::Final, member, request, Duration::MAX).await;
        }
        sleep(MAX_COPY_DELAY).await;
    }

    fn generate_value<T>(&self, generate: impl FnOnce(&mut Generator) -> T) -> T {
        let (chain, records) = (&mut *self.network.lock_chain(), &*self.records.borrow());
        generate(&mut Generator { chain, records })
    }

    fn generate_delay(&self, max_delay_ms: u64) -> Duration {
        Duration::from_millis(self.network.lock_chain().rng.random_range(0..max_delay_ms))
    }

    /// Registers the members, and then changes their balances and keys.
    async fn run_operator(&self, is_registered_late: bool) {
        for member in SENDERS {
            if is_registered_late {
                sleep(self.generate_delay(500)).await;
            }
            let elements = self.registrations[usize::from(member)].map(Some);
            self.network.lock_chain().register_elements(member, elements);
        }
        for _ in 0..EVENT_COUNT {
            sleep(self.generate_delay(500)).await;
            self.generate_value(|generator| {
                let (member, chain) = (generator.choose_item(&SENDERS), &mut *generator.chain);
                match chain.rng.random_range(0..10) {
                    0 => chain.replace_lost_key(member),
                    1 => chain.rotate_key(member),
                    2..5 => chain.fund_member(member, -chain.get_balances()[usize::from(member)]),
                    _ => chain.fund_member(member, 300),
                }
            });
        }
    }

    async fn run_client(&self) {
        for _ in 0..REQUESTS_PER_CLIENT {
            sleep(self.generate_delay(40)).await;
            let (member, request) = self.generate_value(|generator| generator.generate_request());
            let crash_delay = match self.generate_value(|x| x.flip_coin(CRASH_PROBABILITY)) {
                true => self.generate_delay(120),
                false => Duration::MAX,
            };
            self.run_request(Phase::Concurrent, member, request, crash_delay).await;
        }
    }

    fn add_record(&self, phase: Phase, member: AccountId, request: Request) -> usize {
        let (started_at, ended_at) = (self.started_at.elapsed(), self.started_at.elapsed());
        let (records, first_key_index, statuses) = (&mut *self.records.borrow_mut(), 0, Vec::new());
        records.push(Record {
            phase,
            member,
            request,
            started_at,
            ended_at,
            first_key_index,
            statuses,
        });
        records.len() - 1
    }

    /// Runs `request` in a process that crashes after `crash_delay`.
    async fn run_request(
        &self,
        phase: Phase,
        member: AccountId,
        request: Request,
        crash_delay: Duration,
    ) {
        let index = self.add_record(phase, member, request.clone());
        let session = Session::new(&self.network, member, index);
        let statuses = timeout(crash_delay, request.execute_request(&session)).await;
        let record = &mut self.records.borrow_mut()[index];
        (record.statuses, record.ended_at) =
            (statuses.unwrap_or_default(), self.started_at.elapsed());
        record.first_key_index = self.network.lock_chain().get_first_key_index(member);
    }

    /// Returns each distinct transaction and query, and a complete query for each credit transfer.
    fn list_final_requests(&self) -> Vec<(AccountId, Request)> {
        let (mut transactions, mut queries) = (BTreeSet::new(), BTreeSet::new());
        for Record { member, request, .. } in self.records.borrow().iter() {
            for transaction in request.get_transactions() {
                transactions.insert((*member, *transaction));
                if let Transaction::Credit(credit) = transaction {
                    queries.insert((*member, Query::Payment(credit.to_original())));
                }
            }
            if let Request::Query(query) = request {
                queries.insert((*member, *query));
            }
        }
        let submissions =
            transactions.into_iter().map(|(x, item)| (x, Request::Submit(vec![item])));
        submissions
            .chain(queries.into_iter().map(|(x, query)| (x, Request::Query(query))))
            .collect()
    }

    /// Executes a request of member 0, or a return of member 1, as releases 0.3.0 to 0.6.0 did.
    fn write_legacy_request(&self) {
        let debtor = SENDERS[0];
        match self.generate_value(|generator| generator.chain.rng.random_range(0..10)) {
            0 => {
                let id = self.generate_value(|generator| generator.generate_reference());
                let request = Request::ResolveId { id, is_transfer_id: true };
                let index = self.add_record(Phase::Legacy, debtor, request);
                self.network.lock_chain().write_legacy_close(debtor, index, id.derive_id());
            }
            1..5 => self.write_legacy_payment(debtor),
            _ => _ = self.write_legacy_return(debtor, SENDERS[1]),
        }
    }

    fn write_legacy_payment(&self, debtor: AccountId) {
        let payment = self.generate_value(|generator| generator.generate_payment(debtor));
        let (id, keys) = match payment {
            Transaction::Credit(credit) => {
                let element = self.registrations[usize::from(debtor)][credit.credit_type as usize];
                (credit.get_reference(element), [credit.uetr, credit.transaction_id])
            }
            _ => (payment.to_original().transaction_id, [None; 2]),
        };
        let Some(id) = id else { return };
        let transfer = payment.build_plain_transfer(debtor, &id.to_string());
        let transfer = transfer.with_keys(keys.into_iter().flatten().map(|key| key.derive_id()));
        let index = self.add_record(Phase::Legacy, debtor, Request::Submit(vec![payment]));
        self.network.lock_chain().write_legacy_transfer(debtor, index, transfer);
    }

    /// Does nothing if those releases would have refused the return.
    fn write_legacy_return(&self, original_debtor: AccountId, member: AccountId) -> Option<()> {
        let item = self.generate_value(|generator| generator.generate_return(original_debtor));
        let (item, transfer) = self.generate_value(|Generator { chain, records }| {
            let stored = chain.get_entries().iter().find(|stored| {
                let entry = stored.get_entry();
                (entry.debtor, entry.outcome) == (original_debtor, Outcome::Settled)
            })?;
            let (payment, original_id) =
                (find_transaction(records, stored)?, stored.get_entry().instruction.id);
            let item = Return { original: payment.to_original(), ..item };
            let mut remaining_amount = payment.get_values().1;
            for number in 1.. {
                let transfer = item.build_legacy_transfer(member, original_id, number);
                let Some(holder) = chain.find_entry(member, transfer.id) else {
                    return (item.amount <= remaining_amount).then_some((item, transfer));
                };
                let Transaction::Return(earlier) = find_transaction(records, holder)? else {
                    break;
                };
                let is_distinct = match item.return_id.zip(earlier.return_id) {
                    Some((own, other)) => own != other,
                    None => item.amount != earlier.amount && item.message_id != earlier.message_id,
                };
                is_distinct.then_some(())?;
                remaining_amount -=
                    earlier.amount * i64::from(holder.get_entry().outcome == Outcome::Settled);
            }
            None
        })?;
        let index = self.add_record(Phase::Legacy, member, Request::Submit(vec![item.into()]));
        self.network.lock_chain().write_legacy_transfer(member, index, transfer);
        Some(())
    }
}
