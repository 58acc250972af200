//! A ledger in pieces, so that a checkpoint or a snapshot need not repeat or hold all of it.
//!
//! A [`PartialLedger`] has the small state, the outlines of the two large tables, and any of their
//! chunks as *parts*. Each part is verified by itself against its outline, and so against the header.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{
    AccountState, Digest, Header, Network,
    peer_protocol::{PartId, StateTable},
    wire,
};

use crate::{
    Ledger,
    ledger::LedgerCore,
    state::{AccountTable, OpenPayments, Page, Shared, TableBuilder, TableOutline},
};

/// An encoded chunk, after its table and its index.
pub type Part = Vec<u8>;

/// The encodable form of a ledger. With all parts, its encoding is that of the [`Ledger`].
#[derive(Clone, Debug)]
pub struct PartialLedger {
    core: LedgerCore,
    /// Of the accounts and of the open payments. Only a ledger of rule version 4 or later encodes
    /// these and the parts.
    outlines: [TableOutline; 2],
    parts: Vec<Part>,
}

/// A ledger that awaits some of its parts.
#[derive(Clone)]
pub struct LedgerBuilder {
    core: LedgerCore,
    accounts: TableBuilder<Shared<AccountState>>,
    pages: TableBuilder<Shared<Page>>,
}

impl Ledger {
    /// Returns the ids of all parts.
    pub fn list_part_ids(&self) -> Vec<PartId> {
        let [accounts, pages] = self.build_outlines();
        iter_part_ids(accounts.iter_chunks(), pages.iter_chunks()).collect()
    }

    /// Returns the part `id`, if this ledger has it.
    pub fn encode_part(&self, PartId { table, index, top_node }: PartId) -> Option<Part> {
        let mut part = wire::to_bytes(&(table, index));
        match table {
            StateTable::Accounts => {
                wire::append_value(
                    &mut part,
                    self.accounts.0.find_chunk(index as usize, top_node)?,
                );
            }
            StateTable::OpenPayments => {
                let pages = self.open_payments.get_pages();
                wire::append_value(&mut part, pages.find_chunk(index as usize, top_node)?);
            }
        }
        Some(part)
    }

    /// Returns the ledger with only `parts`, which are results of [`Self::encode_part`].
    pub fn to_partial(&self, parts: Vec<Part>) -> PartialLedger {
        PartialLedger { core: self.core.clone(), outlines: self.build_outlines(), parts }
    }

    /// Returns the ledger without the parts that `base` has too.
    pub fn subtract_parts(&self, base: &Self) -> PartialLedger {
        let ids = self.list_part_ids().into_iter().filter(|id| !base.has_part(*id));
        self.to_partial(ids.filter_map(|id| self.encode_part(id)).collect())
    }

    /// Reverses [`Self::subtract_parts`]. Returns `None` if a part is missing or false.
    pub fn complete_from_base(partial: PartialLedger, base: &Self) -> Option<Self> {
        let mut builder = LedgerBuilder::new(partial)?;
        builder.accounts.copy_chunks(&base.accounts.0.to_builder());
        builder.pages.copy_chunks(&base.open_payments.get_pages().to_builder());
        builder.build_ledger()
    }

    fn has_part(&self, PartId { table, index, top_node }: PartId) -> bool {
        let index = index as usize;
        match table {
            StateTable::Accounts => self.accounts.0.find_chunk(index, top_node).is_some(),
            StateTable::OpenPayments => {
                self.open_payments.get_pages().find_chunk(index, top_node).is_some()
            }
        }
    }

    fn build_outlines(&self) -> [TableOutline; 2] {
        [self.accounts.0.build_outline(), self.open_payments.get_pages().build_outline()]
    }
}

impl LedgerBuilder {
    /// Returns `None` unless the outlines and the parts of `partial` match its roots.
    pub fn new(
        PartialLedger { mut core, outlines: [accounts, pages], parts }: PartialLedger,
    ) -> Option<Self> {
        core.balances.commit_root(None);
        let empty_root = AccountTable::default().0.compute_root(None);
        let roots =
            core.get_rule_state().map(|state| (state.accounts_root, state.open_payments_root));
        let (accounts_root, pages_root) = roots.unwrap_or((empty_root, empty_root));
        let accounts = TableBuilder::new(accounts, accounts_root)?;
        let mut builder = Self { core, accounts, pages: TableBuilder::new(pages, pages_root)? };
        parts.iter().all(|part| builder.add_part(part)).then_some(builder)
    }

    /// Adds `part` and returns true, if the ledger has it.
    pub fn add_part(&mut self, mut part: &[u8]) -> bool {
        let result = match <(StateTable, u32)>::deserialize(&mut part) {
            Ok((StateTable::Accounts, index)) => self.accounts.add_chunk(index as usize, part),
            Ok((StateTable::OpenPayments, index)) => self.pages.add_chunk(index as usize, part),
            Err(_) => None,
        };
        result.is_some()
    }

    /// Adds the parts of `other` that this ledger has too.
    pub fn copy_parts(&mut self, other: &Self) {
        self.accounts.copy_chunks(&other.accounts);
        self.pages.copy_chunks(&other.pages);
    }

    /// Iterates over the parts that have not been added.
    pub fn iter_missing_parts(&self) -> impl Iterator<Item = PartId> {
        iter_part_ids(self.accounts.iter_missing_chunks(), self.pages.iter_missing_chunks())
    }

    /// Like [`Ledger::verify_snapshot`]. The result covers the parts that are added later too.
    pub fn verify_snapshot(&self, network: &Network) -> Option<Header> {
        self.core.verify_snapshot(network)
    }

    /// Returns `None` if a part is missing.
    pub fn build_ledger(self) -> Option<Ledger> {
        let accounts = AccountTable(self.accounts.build_table()?);
        let open_payments = OpenPayments::from_pages(self.pages.build_table()?);
        Some(Ledger { core: self.core, accounts, open_payments })
    }
}

fn iter_part_ids(
    accounts: impl Iterator<Item = (usize, Digest)>,
    pages: impl Iterator<Item = (usize, Digest)>,
) -> impl Iterator<Item = PartId> {
    let chunks = accounts
        .map(|x| (StateTable::Accounts, x))
        .chain(pages.map(|x| (StateTable::OpenPayments, x)));
    chunks.map(|(table, (index, top_node))| PartId { table, index: index as u32, top_node })
}

impl BorshSerialize for PartialLedger {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.core.serialize(writer)?;
        self.core
            .get_rule_state()
            .map_or(Ok(()), |_| (&self.outlines, &self.parts).serialize(writer))
    }
}

impl BorshDeserialize for PartialLedger {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let core = LedgerCore::deserialize_reader(reader)?;
        let tables = core.get_rule_state().map(|_| BorshDeserialize::deserialize_reader(reader));
        let (outlines, parts) = tables.transpose()?.unwrap_or_default();
        Ok(Self { core, outlines, parts })
    }
}

impl BorshSerialize for Ledger {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let parts = self.list_part_ids().into_iter().filter_map(|id| self.encode_part(id));
        self.to_partial(parts.collect()).serialize(writer)
    }
}

impl BorshDeserialize for Ledger {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let builder = LedgerBuilder::new(PartialLedger::deserialize_reader(reader)?);
        let message = "the ledger's tables are incomplete, or do not match their roots";
        (builder.and_then(LedgerBuilder::build_ledger))
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, message))
    }
}
