//! Peers' restart queries that await their answers.

use std::collections::{BTreeMap, BTreeSet};

use pelham_types::ValidatorIndex;

/// The most nonces in one answer.
const MAX_NONCE_COUNT: usize = 32;

/// Anyone can replay a query from one of a peer's earlier starts, and only the peer knows which
/// nonce is current. So one answer covers all of them.
#[derive(Default)]
pub(crate) struct RestartQueries {
    /// Each peer's lowest values of `nonce ^ salt`.
    salted_nonces: BTreeMap<ValidatorIndex, BTreeSet<u128>>,
    /// Changes with each answer, so that no set of old nonces always displaces the current one.
    salt: u128,
}

impl RestartQueries {
    pub fn is_empty(&self) -> bool {
        self.salted_nonces.is_empty()
    }

    pub fn add_query(&mut self, peer: ValidatorIndex, nonce: u128) {
        let salted_nonces = self.salted_nonces.entry(peer).or_default();
        salted_nonces.insert(nonce ^ self.salt);
        if salted_nonces.len() > MAX_NONCE_COUNT {
            salted_nonces.pop_last();
        }
    }

    /// Removes and returns each peer's nonces. `next_salt` must be random.
    pub fn take_queries(&mut self, next_salt: u128) -> Vec<(ValidatorIndex, Vec<u128>)> {
        let salt = std::mem::replace(&mut self.salt, next_salt);
        let peers = std::mem::take(&mut self.salted_nonces).into_iter();
        peers
            .map(|(peer, salted)| (peer, salted.iter().map(|nonce| nonce ^ salt).collect()))
            .collect()
    }
}
