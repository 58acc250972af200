//! The members that an earlier payment to the same bank may have paid.

use std::collections::BTreeSet;

use pelham_types::{AccountId, Configuration, DirectoryEntry};

use super::Routing;
use crate::Transaction;

impl Transaction {
    /// Like [`list_settling_members`] for each bank after the debtor's.
    pub fn list_creditor_members(&self, configuration: &Configuration) -> BTreeSet<AccountId> {
        let agents = self.agents.iter().flat_map(|x| {
            x.receivers.iter().chain(&x.chain[x.debtor_count..]).chain(&x.later_agents)
        });
        collect_members(configuration, agents.flat_map(|x| x.iter_history(configuration)))
    }
}

/// Lists each member that settles for the bank `identifier` on any date, or as its head office or its own account.
/// The list is empty if the directory has never had that bank.
pub fn list_settling_members(
    configuration: &Configuration,
    identifier: &str,
) -> BTreeSet<AccountId> {
    collect_members(configuration, configuration.directory.iter_history(identifier))
}

fn collect_members<'a>(
    configuration: &Configuration,
    entries: impl Iterator<Item = &'a DirectoryEntry>,
) -> BTreeSet<AccountId> {
    let find_account = |identifier| Routing::from(configuration).find_account(identifier);
    entries.flat_map(|x| [Some(x.member), find_account(&x.identifier)]).flatten().collect()
}
