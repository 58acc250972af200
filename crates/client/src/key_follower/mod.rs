//! The one task that decides which of the member's keys a client uses, or that it has none.
//!
//! A revoked key cannot read the certificate of its revocation. So a key counts as unusable if a
//! certified configuration lists it as revoked, or if f + k + 1 validators, and at least n - q + 1,
//! refuse it in one probe. Silence and failed connections decide nothing. A retired key is also
//! unusable if it cannot sign, because it may have been deleted from its token.

mod committee;

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use pelham_crypto::signature::PublicKey;
use pelham_signer::Signer;
use pelham_types::{AccountId, ClientKey, ClientKeys, Configuration, MemberSet};
use tokio::time::{Instant, sleep, timeout};

use self::committee::ProvedCommittee;
use crate::{endpoint::Endpoint, read::count_required_claims};

/// A validator may refuse a new key for this long, until it has executed the block that adds it.
const REFUSAL_PERIOD: Duration = Duration::from_millis(700);
/// A probe that lasts longer is undecided, and is repeated.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// A key file that stays unreadable for this long has no further key.
const KEY_FILE_TIMEOUT: Duration = Duration::from_secs(30);
const SECRET_RELOAD_INTERVAL: Duration = Duration::from_millis(500);
const MAX_CONCURRENT_PROBES: usize = 8;

/// What is known about the member's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyStatus {
    /// No evidence contradicts the key in use.
    Usable,
    /// The validators refuse every key. One may still be added to the ledger.
    Refused,
    /// As `Refused`, and a certified configuration lists the key in use as revoked. It is final.
    Revoked,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ProbeResult {
    Accepted,
    /// Holds the validators that have refused the key.
    Refused(MemberSet),
    Undecided,
}

enum SearchResult {
    /// The keys, of which the current one replaces the key in use.
    Successor(Box<ClientKeys>),
    /// Too few validators refuse the key in use.
    Unchanged,
    NoKey,
}

struct KeyFollower {
    endpoint: Arc<Endpoint>,
    /// The account whose keys may be used, or `None` while the client searches for its account.
    owner: Option<AccountId>,
    committee: ProvedCommittee,
}

/// Switches `endpoint` to each successor of its key, and publishes its [`KeyStatus`].
pub(crate) async fn follow_keys(endpoint: Arc<Endpoint>, owner: Option<AccountId>) {
    let follower = KeyFollower { endpoint, owner, committee: ProvedCommittee::default() };
    let endpoint = &*follower.endpoint;
    loop {
        let key = endpoint.get_credentials().key.get_public_key();
        let is_key_revoked = |configuration: &Configuration| is_revoked(configuration, &key);
        tokio::select! {
            () = endpoint.wait_for_configuration(is_key_revoked) => {}
            () = endpoint.wait_for_refusals() => {}
            () = reload_missing_secret(endpoint) => {}
        }
        let result = follower.search_keys(key).await;
        endpoint.clear_refusals();
        match result {
            SearchResult::Successor(keys) => endpoint.replace_credentials(*keys),
            SearchResult::Unchanged => sleep(REFUSAL_PERIOD).await,
            SearchResult::NoKey if is_key_revoked(&endpoint.get_configuration()) => {
                return endpoint.set_key_status(KeyStatus::Revoked);
            }
            SearchResult::NoKey => endpoint.set_key_status(KeyStatus::Refused),
        }
    }
}

/// Reads the key file again for as long as it lacks the registered decryption key. Never returns.
async fn reload_missing_secret(endpoint: &Endpoint) {
    let credentials = endpoint.get_credentials();
    loop {
        endpoint.wait_for_configuration(|it| credentials.find_missing_secret(it).is_some()).await;
        endpoint.reload_keys();
        sleep(SECRET_RELOAD_INTERVAL).await;
    }
}

impl KeyFollower {
    /// Probes the keys until there is evidence for a result.
    async fn search_keys(&self, used_key: PublicKey) -> SearchResult {
        let (started_at, mut used_key_refusers) = (Instant::now(), MemberSet::default());
        loop {
            let is_conclusive = started_at.elapsed() >= REFUSAL_PERIOD;
            self.endpoint.reload_keys();
            let mut keys = self.get_keys();
            let configuration = self.endpoint.get_configuration();
            let candidates = list_candidates(&configuration, &keys);
            let is_used_key_revoked = is_revoked(&configuration, &used_key);
            let listed = candidates.iter().find(|key| self.is_current(&key.get_public_key()));
            if let Some(key) = listed.filter(|_| is_used_key_revoked) {
                keys.rotate(key.clone());
                return SearchResult::Successor(keys.into());
            }
            let earlier_refusers = used_key_refusers;
            let retired_keys =
                &Vec::from_iter(keys.get_retired().iter().map(ClientKey::get_public_key));
            let probe_key = |key: ClientKey| async move {
                let is_used = key.get_public_key() == used_key;
                if !is_used
                    && retired_keys.contains(&key.get_public_key())
                    && Signer::new(&key).check_availability().await.is_err()
                {
                    return (key, ProbeResult::Refused(MemberSet::default()));
                }
                let awaited = if is_used { MemberSet::default() } else { earlier_refusers };
                let probe = self.probe_key(&key, is_used, awaited);
                let result = timeout(PROBE_TIMEOUT, probe).await;
                (key, result.unwrap_or(ProbeResult::Undecided))
            };
            let mut probes =
                stream::iter(candidates).map(probe_key).buffer_unordered(MAX_CONCURRENT_PROBES);
            let (mut is_used_key_refused, mut are_all_refused) = (is_used_key_revoked, true);
            let mut has_undecided_probe = false;
            while let Some((key, result)) = probes.next().await {
                has_undecided_probe |= result == ProbeResult::Undecided;
                let is_refused = matches!(result, ProbeResult::Refused(_));
                if key.get_public_key() == used_key {
                    is_used_key_refused = is_refused;
                    if let ProbeResult::Refused(refusers) = result {
                        used_key_refusers = refusers;
                    }
                } else if result == ProbeResult::Accepted {
                    keys.rotate(key);
                    return SearchResult::Successor(keys.into());
                }
                are_all_refused &= is_refused;
            }
            if has_undecided_probe && self.committee.fetch_successor(&self.endpoint).await {
                continue;
            }
            if !is_used_key_refused {
                return SearchResult::Unchanged;
            }
            // The file may be unreadable while it is copied, and a rotation may have added a key.
            let is_file_read =
                self.endpoint.reload_keys() || started_at.elapsed() >= KEY_FILE_TIMEOUT;
            let has_new_key = self.get_keys().iter().count() > keys.iter().count();
            if are_all_refused && is_conclusive && is_file_read && !has_new_key {
                return SearchResult::NoKey;
            }
            sleep(REFUSAL_PERIOD).await;
        }
    }

    /// Connects to each validator once with `key`, and adopts the configurations that they send. One
    /// acceptance suffices for a switch to `key`, but not to disprove the refusals of a key `is_used`.
    ///
    /// The refusals must include all of `awaited`, which have refused the key in use. Validators that
    /// lag refuse its successor, but those have executed the change.
    async fn probe_key(&self, key: &ClientKey, is_used: bool, awaited: MemberSet) -> ProbeResult {
        let endpoint = &*self.endpoint;
        let build_identity =
            |key: &ClientKey| Signer::new(key).build_identity(&endpoint.network.id);
        let identity = &build_identity(key);
        let predecessor = &self.find_predecessor(key).as_ref().map(build_identity);
        let probe_validator = |validator| async move {
            // A validator that accepts the predecessor has not executed the block that adds `key`.
            if let Some(predecessor) = predecessor
                && self.committee.connect_validator(endpoint, predecessor, validator).await.is_ok()
            {
                return ProbeResult::Undecided;
            }
            let result = self.committee.connect_validator(endpoint, identity, validator).await;
            let refusal = ProbeResult::Refused(MemberSet::from_iter([validator]));
            match result {
                Ok(connection) => match endpoint.exchange_configuration(connection).await {
                    Some(()) if self.is_current(&key.get_public_key()) => ProbeResult::Accepted,
                    // The key is another account's, or its revocation has just been certified.
                    Some(()) if self.is_listed(&key.get_public_key()) => refusal,
                    _ => ProbeResult::Undecided,
                },
                Err(error) if error.is_key_refused() => refusal,
                Err(_) => ProbeResult::Undecided,
            }
        };
        let required_count = endpoint.network.bounds.get_unimpaired_quorum();
        let required_refusal_count = count_required_claims(endpoint.network.bounds);
        // Up to f + k validators never answer.
        let mut results = stream::iter(endpoint.validator_order.clone())
            .map(probe_validator)
            .buffer_unordered(required_count - 1 + required_refusal_count);
        let (mut accepted_count, mut refusers) = (0, MemberSet::default());
        while let Some(result) = results.next().await {
            accepted_count += usize::from(result == ProbeResult::Accepted);
            if let ProbeResult::Refused(validators) = result {
                refusers = refusers.unite(&validators);
            }
            if accepted_count >= if is_used { required_count } else { 1 } {
                return ProbeResult::Accepted;
            }
            if refusers.len() >= required_refusal_count && awaited.subtract(&refusers).is_empty() {
                return ProbeResult::Refused(refusers);
            }
        }
        ProbeResult::Undecided
    }

    /// Returns the own key that `key` has replaced in the known configuration.
    fn find_predecessor(&self, key: &ClientKey) -> Option<ClientKey> {
        let configuration = self.endpoint.get_configuration();
        let find_record = |key: &ClientKey| Some(configuration.find_key(&key.get_public_key())?.1);
        let height = find_record(key)?.added_height;
        let is_replaced =
            |key: &&ClientKey| find_record(key).is_some_and(|it| it.revoked_height == Some(height));
        self.get_keys().iter().find(is_replaced).cloned()
    }

    fn get_keys(&self) -> ClientKeys {
        self.endpoint.get_credentials().cipher.get_keys()
    }

    fn is_listed(&self, key: &PublicKey) -> bool {
        self.endpoint.get_configuration().find_key(key).is_some()
    }

    fn is_current(&self, key: &PublicKey) -> bool {
        self.endpoint.get_configuration().find_key(key).is_some_and(|(owner, record)| {
            record.revoked_height.is_none() && self.owner.is_none_or(|account| account == owner)
        })
    }
}

/// Returns the keys that are not known to be revoked: the one in use, then the newest first.
fn list_candidates(configuration: &Configuration, keys: &ClientKeys) -> Vec<ClientKey> {
    let mut candidates = Vec::from_iter(keys.iter().cloned());
    candidates[1..].reverse();
    candidates.retain(|key| !is_revoked(configuration, &key.get_public_key()));
    candidates
}

fn is_revoked(configuration: &Configuration, key: &PublicKey) -> bool {
    configuration.find_key(key).is_some_and(|(_, record)| record.revoked_height.is_some())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use pelham_crypto::signature::SigningKey;
    use pelham_types::{FaultBounds, Network, development::DevelopmentNetwork};

    use super::*;
    use crate::{ClientOptions, KeyLoader};

    #[tokio::test(start_paused = true)]
    async fn restored_key_file_ends_the_key_failure() {
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let DevelopmentNetwork { mut genesis, client_keys, .. } =
            DevelopmentNetwork::generate(bounds, &mut rand::rng());
        let [registered, recreated] = [1, 2].map(|byte| ClientKey::Separate {
            signing_key: client_keys[0].clone(),
            decryption_key: SigningKey::from_bytes(&[byte; 32]),
        });
        let encryption_key = registered.get_decryption_key().get_public_key();
        genesis.encryption_keys.insert(registered.get_public_key(), encryption_key);
        let is_restored = Arc::new(AtomicBool::new(false));
        let (files, flag) = ([recreated.clone(), registered], is_restored.clone());
        let load_keys =
            move || Some(files[usize::from(flag.load(Ordering::Relaxed))].clone().into());
        let options =
            ClientOptions { key_loader: Some(KeyLoader::new(load_keys)), ..Default::default() };
        let network = Arc::new(Network::new(genesis).unwrap());
        let endpoint =
            Arc::new(Endpoint::new(network, AccountId(0), recreated.into(), options).unwrap());
        tokio::spawn(follow_keys(endpoint.clone(), Some(AccountId(0))));
        for expected in [Some(encryption_key), None] {
            sleep(3 * SECRET_RELOAD_INTERVAL).await;
            let configuration = endpoint.get_configuration();
            assert_eq!(endpoint.get_credentials().find_missing_secret(&configuration), expected);
            is_restored.store(true, Ordering::Relaxed);
        }
    }
}
