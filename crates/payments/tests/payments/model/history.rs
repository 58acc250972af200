//! What the clients of one run sent and received.

use std::{fmt, time::Duration};

use pelham_iso20022::pacs002::TransactionStatus;
use pelham_types::{AccountId, IdElement};

use crate::{
    memory::{MEMBER_COUNT, MemoryNetwork, StoredEntry},
    requests::{Request, Transaction, summarize_status},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// An earlier release executed the request. Its answers are not recorded.
    Legacy,
    Concurrent,
    /// After the last fault and the last late copy.
    Final,
}

pub struct Record {
    pub phase: Phase,
    pub member: AccountId,
    pub request: Request,
    pub started_at: Duration,
    pub ended_at: Duration,
    /// The member's oldest key at `ended_at`.
    pub first_key_index: u16,
    /// Empty after a crash, and for a request that was refused as a whole.
    pub statuses: Vec<TransactionStatus>,
}

pub struct History {
    pub network: MemoryNetwork,
    /// What each member registers for pacs.008 and pacs.009.
    pub registrations: [[IdElement; 2]; MEMBER_COUNT],
    /// By request index.
    pub records: Vec<Record>,
}

/// Returns the transaction among `records` that made `stored`, if its group has one.
pub fn find_transaction(records: &[Record], stored: &StoredEntry) -> Option<Transaction> {
    let source = stored.source.as_ref()?;
    let (record, payload) = (&records[source.request_index], &source.transfer.payload);
    let payload = str::from_utf8(payload).unwrap();
    let mut transactions = record.request.get_transactions().iter().copied();
    transactions.find(|item| payload.contains(&item.format_content(record.member)))
}

impl History {
    /// Returns the kind of request and the codes of each answer.
    pub fn summarize_answers(&self) -> Vec<String> {
        let summarize_record = |Record { request, statuses, .. }: &Record| {
            let kind = match (request, request.get_transactions()) {
                (_, [Transaction::Credit(_), ..]) => "credit",
                (_, [Transaction::Return(_), ..]) => "return",
                (_, [Transaction::Row(_), ..]) => "row",
                (Request::Query(_), _) => "query",
                _ => "id",
            };
            Vec::from_iter(statuses.iter().map(|item| format!("{kind} {}", summarize_status(item))))
        };
        self.records.iter().flat_map(summarize_record).collect()
    }
}

impl fmt::Display for History {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let chain = self.network.lock_chain();
        writeln!(formatter, "{:?}, {:?}", chain.options, self.registrations)?;
        for (index, record) in self.records.iter().enumerate() {
            let Record { phase, member, request, started_at, ended_at, first_key_index, .. } =
                record;
            writeln!(
                formatter,
                "request {index}: {phase:?}, {started_at:?} to {ended_at:?}, member {member}, keys from \
                 {first_key_index}: {request:?}"
            )?;
            for item in &record.statuses {
                writeln!(formatter, "    {}: {:?}", summarize_status(item), item.status)?;
            }
        }
        for stored in chain.get_entries() {
            let (entry, location) = (stored.get_entry(), stored.certified.get_cursor());
            let request_index = stored.source.as_ref().map(|source| source.request_index);
            writeln!(
                formatter,
                "entry {}-{} of request {request_index:?}: member {}, id {}, {:?}, {}, {:?}",
                location.height,
                location.position,
                entry.debtor,
                entry.instruction.id,
                entry.instruction.kind,
                entry.instruction.amount,
                entry.outcome
            )?;
        }
        writeln!(formatter, "last block: {:?}", chain.get_header())
    }
}
