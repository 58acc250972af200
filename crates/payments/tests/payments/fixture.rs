//! A network without faults, for tests that read as scripts.

use pelham_client::{Cursor, Transfer, TransferResult};
use pelham_iso20022::{
    format_ledger_reference,
    pacs002::{Status, StatusReport, TransactionStatus},
};
use pelham_payments::Ledger;
use pelham_types::{AccountId, IdElement, Outcome, Role};
use tokio::runtime::Runtime;

use crate::{
    memory::{Chain, MEMBER_COUNT, MemoryNetwork, Options, Session, build_runtime},
    requests::{Reference, Request, Row, Transaction, send_message, summarize_status},
};

/// Pays [`CREDITOR`], unless a test says otherwise.
pub const DEBTOR: AccountId = AccountId(0);
pub const CREDITOR: AccountId = AccountId(1);
/// Each member's, in EUR cents.
pub const OPENING_BALANCE: i64 = 100_000_000;

pub struct Fixture {
    runtime: Runtime,
    network: MemoryNetwork,
}

pub fn build_submission(transaction: impl Into<Transaction>) -> Request {
    Request::Submit(vec![transaction.into()])
}

pub fn build_resolution(transaction: impl Into<Transaction>) -> Request {
    Request::Resolve(vec![transaction.into()])
}

/// Returns a JSON transfer of 100 cents to [`CREDITOR`], without a payload.
pub fn build_row(id: Reference) -> Row {
    Row { id, creditor: CREDITOR, amount: 100, content: 0, is_csv: false }
}

/// Returns the codes of each status, or the reason for rejecting the whole message.
pub fn summarize_report(report: &StatusReport) -> String {
    match &report.statuses {
        Ok(statuses) => Vec::from_iter(statuses.iter().map(summarize_status)).join(", "),
        Err(rejection) => rejection.reason.get_code().into(),
    }
}

#[track_caller]
pub fn get_location(item: &TransactionStatus) -> Cursor {
    let Status::Settled { location, .. } = item.status else { panic!("not settled: {item:?}") };
    location
}

impl Fixture {
    /// Returns a new network whose members have registered `element` for both message types.
    pub fn new(element: IdElement) -> Self {
        Self::with_elements([element; 2])
    }

    /// `elements` are those of pacs.008 and pacs.009.
    pub fn with_elements(elements: [IdElement; 2]) -> Self {
        let fixture = Self::with_options(Options::default());
        fixture.register_members(elements);
        fixture
    }

    /// Returns a network without registrations.
    pub fn with_options(options: Options) -> Self {
        let runtime = build_runtime();
        let network = runtime.block_on(async { MemoryNetwork::new(options) });
        let fixture = Self { runtime, network };
        for member in (0..MEMBER_COUNT as u16).map(AccountId) {
            fixture.access_chain(|chain| chain.fund_member(member, OPENING_BALANCE));
        }
        fixture
    }

    pub fn register_members(&self, elements: [IdElement; 2]) {
        for member in [DEBTOR, CREDITOR] {
            self.access_chain(|chain| chain.register_elements(member, elements.map(Some)));
        }
    }

    pub fn access_chain<T>(&self, access: impl FnOnce(&mut Chain) -> T) -> T {
        let _context = self.runtime.enter();
        access(&mut self.network.lock_chain())
    }

    pub fn start_session(&self, member: AccountId) -> Session {
        Session::new(&self.network, member, 0)
    }

    /// Runs `task` in a new process of `member`.
    pub fn run_session<T>(&self, member: AccountId, task: impl AsyncFnOnce(&Session) -> T) -> T {
        self.runtime.block_on(task(&self.start_session(member)))
    }

    pub fn execute_request(&self, member: AccountId, request: &Request) -> Vec<TransactionStatus> {
        self.runtime.block_on(request.execute_request(&self.start_session(member)))
    }

    /// Executes `requests` concurrently, each in its own process.
    pub fn race_requests(&self, member: AccountId, requests: &[Request]) -> Vec<String> {
        let execute_request = async |request: &Request| {
            summarize_status(&request.execute_request(&self.start_session(member)).await[0])
        };
        self.runtime.block_on(futures_util::future::join_all(requests.iter().map(execute_request)))
    }

    /// Submits `transaction`, which must settle, and returns its location.
    #[track_caller]
    pub fn settle_transaction(
        &self,
        member: AccountId,
        transaction: impl Into<Transaction>,
    ) -> Cursor {
        get_location(&self.execute_request(member, &build_submission(transaction))[0])
    }

    #[track_caller]
    pub fn settle_transfer(&self, member: AccountId, transfer: Transfer) {
        let result = self.runtime.block_on(self.start_session(member).submit_transfer(transfer));
        assert!(
            matches!(&result, TransferResult::Certified(x) if x.get_outcome() == Outcome::Settled)
        );
    }

    pub fn submit_message(&self, member: AccountId, message: &str) -> StatusReport {
        self.runtime.block_on(send_message(&self.start_session(member), message.into(), false))
    }

    /// Submits `message`, whose transaction must settle, and returns its `ClrSysRef`.
    #[track_caller]
    pub fn settle_message(&self, member: AccountId, message: &str) -> String {
        format_ledger_reference(get_location(
            &self.submit_message(member, message).statuses.unwrap()[0],
        ))
    }

    pub fn resolve_message(&self, member: AccountId, message: &str) -> String {
        let session = self.start_session(member);
        summarize_report(&self.runtime.block_on(send_message(&session, message.into(), true)))
    }

    /// Executes each request in order, and compares the codes of its statuses.
    #[track_caller]
    pub fn assert_answers<const N: usize>(&self, member: AccountId, cases: [(Request, &str); N]) {
        for (index, (request, expected)) in cases.iter().enumerate() {
            let statuses = self.execute_request(member, request);
            let actual = Vec::from_iter(statuses.iter().map(summarize_status)).join(", ");
            assert_eq!(actual, *expected, "case {index}: {request:?}\n{statuses:?}");
        }
    }

    /// Like [`Self::assert_answers`] for messages.
    #[track_caller]
    pub fn assert_statuses<const N: usize>(&self, member: AccountId, cases: [(String, &str); N]) {
        for (index, (message, expected)) in cases.iter().enumerate() {
            let report = self.submit_message(member, message);
            assert_eq!(summarize_report(&report), *expected, "case {index}: {message}\n{report:?}");
        }
    }

    /// Returns the cents that [`DEBTOR`] has paid, less those that it has received.
    pub fn get_net_paid_amount(&self) -> i64 {
        OPENING_BALANCE - self.access_chain(|chain| chain.get_balances()[usize::from(DEBTOR)])
    }

    /// Returns the outcomes of the entries of `member`, apart from its operations.
    pub fn list_outcomes(&self, member: AccountId) -> Vec<Outcome> {
        self.access_chain(|chain| {
            let entries = chain.get_entries().iter().map(|stored| stored.get_entry());
            let entries = entries.filter(|x| x.debtor == member && x.get_role() != Role::Operation);
            entries.map(|entry| entry.outcome).collect()
        })
    }
}
