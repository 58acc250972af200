//! Payments, links, notices and cancellations that are sent many times, under faults, while their banks move.
//!
//! Each request is routed at its start, and may be sent much later. An order takes effect at most once, a success is
//! true, and a rejection means that no earlier copy takes effect.

use std::{cell::RefCell, num::NonZeroU32, time::Duration};

use futures_util::future::{join, join_all};
use pelham_client::{Mode, Transfer, TransferResult};
use pelham_iso20022::Routing;
use pelham_payments::{
    Ledger, LinkDocument,
    message::{MessageLink, PreparedMessage},
};
use pelham_types::{
    AccountId, DirectoryEntry, IdElement, OPERATOR, Operation, Outcome, Role, derive_transfer_id,
};
use rand::{Rng, seq::IndexedRandom};
use tokio::time::{sleep, timeout};

use crate::{
    examples::{CAMT056, build_message, combine_messages, name_original},
    final_rejections::build_payment_request,
    fixture::{CREDITOR, DEBTOR, OPENING_BALANCE, summarize_report},
    memory::{
        Chain, MAX_COPY_DELAY, MEMBER_COUNT, MemoryNetwork, Options, START_TIME_MS, Session,
        build_runtime,
    },
    requests::EUR,
};

const ORDER_COUNT: usize = 6;
const CLIENT_COUNT: usize = 3;
const REQUESTS_PER_CLIENT: usize = 8;
const MOVE_COUNT: usize = 8;
const CRASH_PROBABILITY: f64 = 0.15;
const OTHER_DEBTOR: AccountId = AccountId(3);
const SENDERS: [&str; 2] = ["BKAAZZ00", "SENDZZ00"];
/// A member, its branch and an indirect participant.
const RECEIVERS: [&str; 3] = ["BKABZZ00", "BKABZZ00123", "SAVEZZ00"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum OrderKind {
    Payment,
    /// A linked message of two transactions.
    OwnLink,
    /// A link in which [`OTHER_DEBTOR`] pays the receiver. A request may name another receiver.
    SharedLink,
    Notice,
    /// A camt.056 for a payment that is queued for [`CREDITOR`].
    Cancellation,
}

#[derive(Clone, Copy, Debug)]
struct Order {
    index: usize,
    kind: OrderKind,
    sender: &'static str,
    receiver: &'static str,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Answer {
    Success,
    Rejection,
    /// The id belongs to another link.
    Conflict,
    Unknown,
}

#[derive(Debug)]
struct Record {
    order: Order,
    member: AccountId,
    /// The member that settled for the receiver at the request's start.
    creditor: Option<AccountId>,
    is_final_phase: bool,
    answer: Answer,
}

struct Simulation {
    network: MemoryNetwork,
    orders: Vec<Order>,
    /// In the order of their starts.
    records: RefCell<Vec<Record>>,
}

/// Returns the first violated property of the run with `seed`.
pub fn find_violation(seed: u64) -> Option<String> {
    build_runtime().block_on(async {
        let simulation = Simulation::new(seed);
        simulation.run_phases().await;
        let (chain, records) = (simulation.network.lock_chain(), simulation.records.take());
        let violation =
            (simulation.orders.iter()).find_map(|x| check_order(&chain, &records, x).err());
        violation.map(|text| format!("seed {seed}: {text}"))
    })
}

fn move_bank(chain: &mut Chain, identifier: &str, member: Option<AccountId>) {
    let build_entry = |member| DirectoryEntry {
        identifier: identifier.into(),
        name: String::new(),
        member,
        first_date: 0,
        last_date: None,
        payment_limits: Vec::new(),
    };
    let (added, removed) = (Vec::from_iter(member.map(build_entry)), vec![identifier.into()]);
    chain.apply_operation(OPERATOR, Operation::ChangeDirectory { added, removed });
}

impl Order {
    fn format_message(&self) -> String {
        let Self { index, sender, receiver, .. } = *self;
        let name_banks =
            |text: String| text.replace("BKAAZZ00", sender).replace("BKABZZ00", receiver);
        let build_payment = |leg_index| build_message(2 * index as u32 + leg_index, "UETR");
        match self.kind {
            OrderKind::Payment | OrderKind::SharedLink => name_banks(build_payment(0)),
            OrderKind::OwnLink => {
                combine_messages([name_banks(build_payment(0)), build_payment(1)])
            }
            OrderKind::Notice => {
                build_payment_request(sender, receiver).replace("EXAMPLE-", &format!("N{index}-"))
            }
            OrderKind::Cancellation => {
                name_banks(name_original(CAMT056, &format!("TxId=Q-{index}")))
            }
        }
    }

    async fn submit_message(&self, session: &Session, mut message: PreparedMessage) -> Answer {
        if self.kind == OrderKind::OwnLink {
            message.link_transactions(MessageLink::Transactions);
        }
        let summary = summarize_report(&message.settle_transactions(session).await);
        match &*summary {
            "ACSC" | "ACSC, ACSC" | "ACTC" | "RJCT DS02" => Answer::Success,
            _ if summary.contains("PDNG") => Answer::Unknown,
            _ => Answer::Rejection,
        }
    }

    /// Without a `creditor`, only an earlier result is read, as by a connector.
    async fn submit_legs(&self, session: &Session, creditor: Option<AccountId>) -> Answer {
        let build_leg = |creditor, name| {
            let id = derive_transfer_id(&format!("{name}-{}", self.index));
            Transfer {
                has_indirect_creditor: name == "B",
                ..Transfer::new(creditor, EUR, 7).with_id(id)
            }
        };
        let other_leg = build_leg(creditor.unwrap_or(OPERATOR), "B");
        let legs = vec![(DEBTOR, build_leg(CREDITOR, "A")), (OTHER_DEBTOR, other_leg)];
        let document = LinkDocument::new(legs, None).unwrap();
        let names = ["BKABZZ00", self.receiver];
        let document = document.with_creditor_names(&session.get_configuration(), names);
        let own_legs = document.into_own_legs(session.get_member()).unwrap();
        let results = match creditor {
            Some(_) => Some(own_legs.settle_legs(session).await),
            None => own_legs.find_earlier_results(session, 0).await,
        };
        match results.as_deref() {
            None | Some([TransferResult::Conflict(_)]) => Answer::Conflict,
            Some([TransferResult::Certified(_) | TransferResult::Open(_)]) => Answer::Success,
            _ => Answer::Unknown,
        }
    }
}

impl Simulation {
    fn new(seed: u64) -> Self {
        use OrderKind::{Cancellation, Notice, OwnLink, Payment, SharedLink};
        let network = MemoryNetwork::new(Options { seed, ..Options::default() });
        let generate_order = |index| {
            let rng = &mut network.lock_chain().rng;
            let kind = *[Payment, OwnLink, SharedLink, Notice, Cancellation].choose(rng).unwrap();
            Order {
                index,
                kind,
                sender: SENDERS.choose(rng).unwrap(),
                receiver: RECEIVERS.choose(rng).unwrap(),
            }
        };
        let orders = (0..ORDER_COUNT).map(generate_order).collect();
        Self { network, orders, records: RefCell::default() }
    }

    async fn run_phases(&self) {
        {
            let chain = &mut *self.network.lock_chain();
            for member in [DEBTOR, OTHER_DEBTOR] {
                chain.fund_member(member, OPENING_BALANCE);
            }
            chain.register_elements(DEBTOR, [Some(IdElement::Uetr); 2]);
            move_bank(chain, "SENDZZ00", Some(DEBTOR));
            move_bank(chain, "SAVEZZ00", Some(CREDITOR));
        }
        for order in self.orders.iter().filter(|x| x.kind == OrderKind::Cancellation) {
            let transfer = Transfer::new(CREDITOR, EUR, OPENING_BALANCE + 1)
                .with_reference(&format!("Q-{}", order.index))
                .with_mode(Mode::Queued { is_urgent: false }, NonZeroU32::new(3_600_000).unwrap());
            Session::new(&self.network, DEBTOR, usize::MAX).submit_transfer(transfer).await;
        }
        sleep(MAX_COPY_DELAY).await;
        self.network.lock_chain().has_faults = true;
        join(self.run_operator(), join_all((0..CLIENT_COUNT).map(|_| self.run_client()))).await;
        self.network.lock_chain().has_faults = false;
        sleep(2 * MAX_COPY_DELAY).await;
        for order in &self.orders {
            let is_shared = order.kind == OrderKind::SharedLink;
            for receiver in RECEIVERS.into_iter().filter(|x| is_shared || *x == order.receiver) {
                self.run_request(Order { receiver, ..*order }, DEBTOR, true).await;
            }
        }
        sleep(MAX_COPY_DELAY).await;
    }

    fn generate_delay(&self, max_delay_ms: u64) -> Duration {
        Duration::from_millis(self.network.lock_chain().rng.random_range(0..max_delay_ms))
    }

    async fn run_operator(&self) {
        for _ in 0..MOVE_COUNT {
            sleep(self.generate_delay(400)).await;
            let chain = &mut *self.network.lock_chain();
            let identifier =
                [SENDERS[1], RECEIVERS[1], RECEIVERS[2]].choose(&mut chain.rng).unwrap();
            let index = chain.rng.random_range(0..=MEMBER_COUNT);
            move_bank(chain, identifier, (index < MEMBER_COUNT).then_some(AccountId(index as u16)));
        }
    }

    async fn run_client(&self) {
        for _ in 0..REQUESTS_PER_CLIENT {
            let (order, member) = {
                let rng = &mut self.network.lock_chain().rng;
                let mut order = *self.orders.choose(rng).unwrap();
                let is_shared = order.kind == OrderKind::SharedLink;
                if is_shared && rng.random_bool(0.2) {
                    order.receiver = RECEIVERS.choose(rng).unwrap();
                }
                (order, if is_shared && rng.random_bool(0.4) { OTHER_DEBTOR } else { DEBTOR })
            };
            self.run_request(order, member, false).await;
        }
    }

    async fn run_request(&self, order: Order, member: AccountId, is_final_phase: bool) {
        let configuration = self.network.lock_chain().get_configuration();
        let routing = Routing::new(&configuration, START_TIME_MS);
        let message = PreparedMessage::new(routing, member, &order.format_message().into());
        let creditor = routing.parse_bank(order.receiver).ok().map(|(creditor, _)| creditor);
        let index = self.records.borrow().len();
        let record = Record { order, member, creditor, is_final_phase, answer: Answer::Unknown };
        self.records.borrow_mut().push(record);
        sleep(self.generate_delay(300)).await;
        let session = Session::new(&self.network, member, index);
        let will_crash =
            !is_final_phase && self.network.lock_chain().rng.random_bool(CRASH_PROBABILITY);
        let crash_delay = if will_crash { self.generate_delay(120) } else { Duration::MAX };
        let request = async {
            match order.kind {
                OrderKind::SharedLink => order.submit_legs(&session, creditor).await,
                _ => order.submit_message(&session, message).await,
            }
        };
        let answer = timeout(crash_delay, request).await.unwrap_or(Answer::Unknown);
        self.records.borrow_mut()[index].answer = answer;
    }
}

fn check_order(chain: &Chain, records: &[Record], order: &Order) -> Result<(), String> {
    let own_records = || {
        records
            .iter()
            .enumerate()
            .filter(|(_, x)| x.order.index == order.index && x.member == DEBTOR)
    };
    // The requests whose entries of `DEBTOR` satisfy `is_selected`.
    let list_requests = |is_selected: &dyn Fn(Role, Outcome) -> bool| {
        let entries = chain.get_entries().iter();
        let entries =
            entries.filter(|x| is_selected(x.get_entry().get_role(), x.get_entry().outcome));
        let indexes = entries.filter_map(|x| Some(x.source.as_ref()?.request_index));
        Vec::from_iter(indexes.filter(|index| own_records().any(|(own, _)| own == *index)))
    };
    let describe = |index: usize, detail: &str| {
        let lines = own_records().map(|(index, record)| format!("\n{index}: {record:?}"));
        format!("request {index} {detail}:{}", String::from_iter(lines))
    };
    if order.kind == OrderKind::SharedLink {
        let Some(&first) = list_requests(&|role, _| role == Role::Payment).first() else {
            return Ok(());
        };
        let is_same_link = |x: &Record| x.creditor == records[first].creditor;
        let has_marker = (list_requests(&|role, _| role == Role::Marker).iter())
            .any(|index| is_same_link(&records[*index]) && !records[*index].is_final_phase);
        for (index, record) in own_records().filter(|(_, x)| x.is_final_phase) {
            let mut names = (own_records().map(|(_, x)| x).filter(|x| is_same_link(x)))
                .map(|x| x.order.receiver);
            let is_correct = match record.answer {
                Answer::Success => !has_marker || names.any(|x| x == record.order.receiver),
                Answer::Conflict => index < first || names.any(|x| x != record.order.receiver),
                Answer::Rejection | Answer::Unknown => false,
            };
            is_correct.then_some(()).ok_or_else(|| describe(index, "has a wrong answer"))?;
        }
        return Ok(());
    }
    let effects = list_requests(&|role, outcome| match order.kind {
        OrderKind::Cancellation => role == Role::Answer && outcome != Outcome::Expired,
        _ => matches!(outcome, Outcome::Settled | Outcome::Delivered),
    });
    let expected_count = if order.kind == OrderKind::OwnLink { 2 } else { 1 };
    if let Some(&last) = effects.last().filter(|_| effects.len() != expected_count) {
        return Err(describe(last, "takes effect again or in part"));
    }
    for (index, record) in own_records() {
        let is_correct = match record.answer {
            Answer::Success => !effects.is_empty(),
            Answer::Rejection | Answer::Conflict => effects.iter().all(|effect| *effect > index),
            Answer::Unknown => !record.is_final_phase,
        };
        is_correct
            .then_some(())
            .ok_or_else(|| describe(index, &format!("contradicts {effects:?}")))?;
    }
    Ok(())
}
