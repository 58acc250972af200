//! The releases that clients name when they connect. They are claims, for operators only.

use std::{collections::BTreeMap, time::Instant};

use pelham_types::AccountId;
use serde::Serialize;

/// A further version of one member replaces the one that connected least recently.
const MAX_VERSIONS_PER_MEMBER: usize = 4;

#[derive(Default)]
pub(crate) struct Versions {
    /// Each version with the time of its last connection, oldest first.
    clients: BTreeMap<AccountId, Vec<(String, Instant)>>,
}

/// One release with which a member has connected since this validator started.
#[derive(Debug, Serialize)]
pub(super) struct ClientReport {
    pub member: AccountId,
    pub version: String,
    pub last_connection_age_ms: u64,
}

impl Versions {
    pub fn record_client(&mut self, member: AccountId, version: &str) {
        let versions = self.clients.entry(member).or_default();
        versions.retain(|(known, _)| known != version);
        if versions.len() == MAX_VERSIONS_PER_MEMBER {
            versions.remove(0);
        }
        versions.push((version.into(), Instant::now()));
    }

    pub(super) fn describe_clients(&self) -> Vec<ClientReport> {
        let reports = self.clients.iter().flat_map(|(&member, versions)| {
            versions.iter().map(move |(version, connected_at)| ClientReport {
                member,
                version: version.clone(),
                last_connection_age_ms: connected_at.elapsed().as_millis() as u64,
            })
        });
        reports.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_keeps_its_most_recent_versions() {
        let mut versions = Versions::default();
        for version in ["1", "2", "3", "1", "4", "5"] {
            versions.record_client(AccountId(0), version);
        }
        let reports = versions.describe_clients();
        assert_eq!(Vec::from_iter(reports.iter().map(|x| &x.version)), ["3", "1", "4", "5"]);
    }
}
