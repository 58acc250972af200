//! What submission and reads share: the member's identity and its view of the network.

use std::{
    collections::BTreeMap,
    io,
    sync::atomic::AtomicBool,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use pelham_tls::{
    Identity, NetworkError, PublicKey,
    stream::{self, Connection, MessageReader, MessageWriter, Protocol},
};
use pelham_types::{
    AccountId, CertifiedConfiguration, ClientKeys, Configuration, ConfigurationDelta,
    ConfigurationParts, Digest, HeaderProof, Height, Network, ProofError, ValidatorIndex,
    client_protocol::{ClientRequest, MAX_MESSAGE_BYTES, OBSERVER, ServerMessage},
    wire,
};
use rand::seq::SliceRandom;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{
    ClientOptions, KeyError, KeyLoader, ReadError, credentials::Credentials,
    key_follower::KeyStatus,
};

/// The time after which the other keys are probed, if some validators refuse and none accepts.
const OTHER_KEYS_DELAY: Duration = Duration::from_secs(1);

/// For each validator whose last handshake gave a verdict on the key, whether that was a refusal.
type Refusals = BTreeMap<ValidatorIndex, bool>;

pub(crate) struct Endpoint {
    pub network: Arc<Network>,
    pub member: AccountId,
    pub options: ClientOptions,
    /// All validators in order of preference: the member's own, then the others at random.
    pub validator_order: Vec<ValidatorIndex>,
    pub key_loader: OnceLock<KeyLoader>,
    credentials: watch::Sender<Arc<Credentials>>,
    key_status: watch::Sender<KeyStatus>,
    /// The newest known configuration, and its digest.
    configuration: watch::Sender<(Arc<Configuration>, Digest)>,
    /// The highest height as of which `configuration` has been proved.
    proved_height: AtomicU64,
    refusals: watch::Sender<Refusals>,
    archive_refused_at: watch::Sender<Option<tokio::time::Instant>>,
    /// Whether payments were last found to wait for the member's migration.
    pub is_migration_pending: AtomicBool,
    /// The longest message that is accepted from a validator.
    pub max_message_bytes: usize,
}

impl Endpoint {
    pub fn new(
        network: Arc<Network>,
        member: AccountId,
        keys: ClientKeys,
        options: ClientOptions,
    ) -> Result<Self, KeyError> {
        if network
            .genesis_configuration
            .find_key(&keys.get_current().get_public_key())
            .is_some_and(|(owner, _)| owner != member)
        {
            return Err(KeyError(member));
        }
        let mut validator_order: Vec<_> = network.bounds.iter_members().collect();
        validator_order.shuffle(&mut rand::rng());
        validator_order
            .sort_by_key(|&validator| AccountId::from_genesis_validator(validator) != member);
        let configuration = network.genesis_configuration.clone();
        let digest = configuration.compute_digest();
        Ok(Self {
            credentials: watch::Sender::new(Credentials::new(&network, member, keys)),
            network,
            member,
            key_loader: options.key_loader.clone().map_or_else(OnceLock::new, OnceLock::from),
            options,
            validator_order,
            key_status: watch::Sender::new(KeyStatus::Usable),
            configuration: watch::Sender::new((configuration, digest)),
            proved_height: AtomicU64::new(0),
            refusals: watch::Sender::default(),
            archive_refused_at: watch::Sender::default(),
            is_migration_pending: AtomicBool::new(false),
            max_message_bytes: MAX_MESSAGE_BYTES,
        })
    }

    pub fn get_credentials(&self) -> Arc<Credentials> {
        self.credentials.borrow().clone()
    }

    /// Returns whether `credentials` are not the ones in use any more.
    pub fn is_replaced(&self, credentials: &Arc<Credentials>) -> bool {
        !Arc::ptr_eq(credentials, &self.credentials.borrow())
    }

    pub fn record_archive_refusal(&self) {
        self.archive_refused_at.send_replace(Some(tokio::time::Instant::now()));
    }

    /// Returns whether a transfer that may still be waiting was refused because of an archive.
    pub fn has_archive_refusal(&self) -> bool {
        self.archive_refused_at
            .borrow()
            .is_some_and(|x| x.elapsed() <= self.options.receipt_timeout)
    }

    pub fn get_configuration(&self) -> Arc<Configuration> {
        self.configuration.borrow().0.clone()
    }

    /// Waits until the known configuration satisfies `predicate`.
    pub async fn wait_for_configuration(&self, predicate: impl Fn(&Configuration) -> bool) {
        drop(self.configuration.subscribe().wait_for(|(known, _)| predicate(known)).await);
    }

    /// Returns whether the known configuration has every change up to `height`.
    pub fn is_configuration_proved(&self, height: Height) -> bool {
        height <= self.proved_height.load(Ordering::Acquire)
    }

    /// Records that the certified state at `height` commits to the configuration with `digest`.
    pub fn record_configuration_digest(&self, height: Height, digest: Digest) {
        if self.configuration.borrow().1 == digest {
            self.proved_height.fetch_max(height, Ordering::Release);
        }
    }

    /// Verifies `certified`, and uses it from now on unless a newer configuration is known.
    pub async fn adopt_configuration(
        &self,
        certified: &CertifiedConfiguration,
    ) -> Result<(), ProofError> {
        certified.verify_commitment()?;
        self.verify_header(&certified.proof).await?;
        self.record_configuration(certified);
        Ok(())
    }

    /// Like [`Self::adopt_configuration`] for the configuration with `parts`, which `delta` proves.
    /// The known one is neither decoded nor hashed.
    pub async fn adopt_parts(
        &self,
        parts: &ConfigurationParts,
        delta: &ConfigurationDelta,
    ) -> Result<CertifiedConfiguration, ProofError> {
        let (state_proof, proof) = (delta.state_proof.clone(), delta.proof.clone());
        state_proof.verify(&proof.header)?;
        self.verify_header(&proof).await?;
        let digest = state_proof.state.configuration_digest;
        let (known, known_digest) = self.configuration.borrow().clone();
        let configuration = match digest == known_digest {
            true => known,
            false => (parts.decode_configuration().filter(|x| x.compute_digest() == digest))
                .ok_or(ProofError::ConfigurationMismatch)?
                .into(),
        };
        let certified = CertifiedConfiguration { configuration, state_proof, proof };
        self.record_configuration(&certified);
        Ok(certified)
    }

    /// Adopts `delta`, which answers a request with the parts of `base`.
    pub async fn adopt_delta(
        &self,
        base: &Configuration,
        delta: &ConfigurationDelta,
    ) -> Result<CertifiedConfiguration, ProofError> {
        let parts = base.get_parts().apply_delta(delta).ok_or(ProofError::ConfigurationMismatch)?;
        self.adopt_parts(&parts, delta).await
    }

    fn record_configuration(&self, certified: &CertifiedConfiguration) {
        let digest = certified.state_proof.state.configuration_digest;
        self.configuration.send_modify(|known| {
            if certified.configuration.height > known.0.height {
                *known = (certified.configuration.clone(), digest);
            }
        });
        self.proved_height.fetch_max(certified.proof.header.height, Ordering::Release);
    }

    /// Starts from the configuration that `other` has verified.
    pub fn inherit_configuration(&self, other: &Self) {
        let proved_height = other.proved_height.load(Ordering::Acquire);
        self.configuration.send_replace(other.configuration.borrow().clone());
        self.proved_height.store(proved_height, Ordering::Release);
    }

    /// Adds the keys of `key_loader` to those that decrypt. Returns false if the loader fails.
    pub fn reload_keys(&self) -> bool {
        let Some(loader) = self.key_loader.get() else { return true };
        // The borrow excludes `replace_credentials`, which would miss the added keys.
        loader.load_keys().map(|keys| self.credentials.borrow().cipher.add_keys(&keys)).is_some()
    }

    /// Connects and signs with the current one of `keys` from now on. All loaded keys still decrypt.
    pub fn replace_credentials(&self, keys: ClientKeys) {
        let successor = Credentials::new(&self.network, self.member, keys);
        self.credentials.send_modify(|credentials| {
            successor.cipher.add_keys(&credentials.cipher.get_keys());
            *credentials = successor;
        });
        self.clear_refusals();
        self.set_key_status(KeyStatus::Usable);
    }

    /// Waits until the key in use satisfies `predicate`, and returns the predicate's value.
    pub async fn wait_for_key<T>(
        &self,
        predicate: impl Fn(&Configuration, &Credentials) -> Option<T>,
    ) -> T {
        let (mut configurations, mut credentials) =
            (self.configuration.subscribe(), self.credentials.subscribe());
        loop {
            if let Some(value) = predicate(&self.get_configuration(), &self.get_credentials()) {
                return value;
            }
            tokio::select! {
                _ = configurations.changed() => {}
                _ = credentials.changed() => {}
            }
        }
    }

    pub fn set_key_status(&self, status: KeyStatus) {
        self.key_status.send_replace(status);
    }

    /// Waits until the member has no key that the validators accept.
    pub async fn wait_until_refused(&self) {
        drop(self.key_status.subscribe().wait_for(|status| *status != KeyStatus::Usable).await);
    }

    /// Waits until a certified configuration lists the key as revoked, and it has no successor.
    pub async fn wait_until_revoked(&self) {
        drop(self.key_status.subscribe().wait_for(|status| *status == KeyStatus::Revoked).await);
    }

    /// Returns the result of `read`, or [`ReadError::KeyRefused`] if no key is accepted.
    pub async fn run_until_refused<T>(
        &self,
        read: impl Future<Output = Result<T, ReadError>>,
    ) -> Result<T, ReadError> {
        let mut statuses = self.key_status.subscribe();
        let wait_for_refusal = async {
            // An earlier `Refused` may be outdated, because the key can have been added since.
            while *statuses.borrow_and_update() != KeyStatus::Revoked {
                if statuses.changed().await.is_err() || *statuses.borrow() != KeyStatus::Usable {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            result = read => result,
            () = wait_for_refusal => Err(ReadError::KeyRefused),
        }
    }

    /// Waits until the refusals justify a probe of the keys.
    pub async fn wait_for_refusals(&self) {
        let count_refusals = |refusals: &Refusals| refusals.values().filter(|x| **x).count();
        let required_count = self.network.bounds.get_unimpaired_quorum();
        let (mut quorum_watch, mut any_watch) =
            (self.refusals.subscribe(), self.refusals.subscribe());
        // A refused key learns no new address, so too few validators may be known for a quorum.
        let wait_for_unanimity = async {
            let is_unanimous = |x: &Refusals| !x.is_empty() && count_refusals(x) == x.len();
            loop {
                drop(any_watch.wait_for(is_unanimous).await);
                sleep(OTHER_KEYS_DELAY).await;
                if is_unanimous(&any_watch.borrow()) {
                    return;
                }
            }
        };
        let wait_for_quorum = quorum_watch.wait_for(|x| count_refusals(x) >= required_count);
        tokio::select! {
            () = async { drop(wait_for_quorum.await) } => {}
            () = wait_for_unanimity => {}
        }
    }

    pub fn clear_refusals(&self) {
        self.refusals.send_modify(|refusals| refusals.retain(|_, is_refused| !*is_refused));
    }

    pub async fn connect(
        &self,
        validator: ValidatorIndex,
    ) -> Result<(MessageReader, MessageWriter), NetworkError> {
        if validator == OBSERVER {
            return Ok(self.connect_observer().await?.split(MAX_MESSAGE_BYTES));
        }
        let credentials = self.get_credentials();
        let result = self.connect_as(&credentials.identity, validator).await;
        self.refusals.send_modify(|refusals| {
            _ = match &result {
                _ if self.is_replaced(&credentials) => None,
                Ok(_) => refusals.insert(validator, false),
                // After a mismatch, the validator has refused to reveal its new key.
                Err(error) if error.is_key_refused() || error.is_key_mismatch() => {
                    refusals.insert(validator, true)
                }
                Err(_) => refusals.remove(&validator),
            }
        });
        Ok(result?.split(self.max_message_bytes))
    }

    pub async fn connect_as(
        &self,
        identity: &Identity,
        validator: ValidatorIndex,
    ) -> Result<Connection, NetworkError> {
        let connect = || async {
            loop {
                let target @ (address, key) = &self.resolve_validator(validator)?;
                let mut configurations = self.configuration.subscribe();
                // The old address may never answer.
                let wait_for_move = async {
                    while self.resolve_validator(validator).is_ok_and(|known| known == *target) {
                        configurations.changed().await.ok();
                    }
                };
                tokio::select! {
                    result = stream::connect_from(self.options.source_ip, address, identity, key) => return result,
                    () = wait_for_move => {}
                }
            }
        };
        match connect().await {
            Err(error) if error.is_key_mismatch() => {
                let discovery = self.discover_committee(identity, validator);
                _ = timeout(self.options.read_timeout, discovery).await;
                connect().await
            }
            result => result,
        }
    }

    /// Returns the TLS key of `validator` in the known configuration, unless its index is vacant.
    pub fn find_validator_key(&self, validator: ValidatorIndex) -> Option<PublicKey> {
        let validator_set = &self.configuration.borrow().0.committee.epoch.validator_set;
        Some(validator_set.get_validator(validator)?.validator_key.0)
    }

    /// Returns the service address and the TLS key of `validator` in the known configuration.
    fn resolve_validator(&self, validator: ValidatorIndex) -> io::Result<(String, PublicKey)> {
        let configuration = self.get_configuration();
        let validator_info = configuration.committee.epoch.validator_set.get_validator(validator);
        let validator_info =
            validator_info.ok_or_else(|| io::Error::other("the validator index is vacant"))?;
        Ok((
            self.network.get_addresses(validator, validator_info).service_address,
            validator_info.validator_key.0,
        ))
    }

    /// Adopts a certified configuration from the unauthenticated listener at the address of
    /// `validator`. Otherwise no client could start once all validator keys of the genesis are rotated.
    async fn discover_committee(
        &self,
        identity: &Identity,
        validator: ValidatorIndex,
    ) -> Option<()> {
        let ((address, _), source_ip) =
            (self.resolve_validator(validator).ok()?, self.options.source_ip);
        let connection =
            stream::connect_with_protocol(Protocol::Stream, source_ip, &address, identity, None);
        self.exchange_configuration(connection.await.ok()?).await
    }

    /// Requests the configuration on `connection`, and adopts it.
    pub async fn exchange_configuration(&self, connection: Connection) -> Option<()> {
        let (mut reader, mut writer) = connection.split(MAX_MESSAGE_BYTES);
        let base = self.get_configuration();
        let known_parts = base.get_part_hashes().into();
        let request = (0u64, ClientRequest::Configuration { min_height: 0, known_parts });
        writer.write_message(&wire::encode_message(&request)).await.ok()?;
        match wire::decode_message::<(u64, _)>(&reader.read_message().await.ok()??).ok()?.1 {
            ServerMessage::Configuration(delta) => {
                self.adopt_delta(&base, &delta).await.ok().map(drop)
            }
            _ => None,
        }
    }

    pub async fn verify_header(&self, proof: &HeaderProof) -> Result<(), ProofError> {
        self.options.header_cache.verify_proof(&self.network, proof).await
    }
}

/// Returns the local clock's time.
pub fn get_unix_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use pelham_crypto::signature::SigningKey;
    use pelham_types::{ClientKey, FaultBounds, development::DevelopmentNetwork};

    use super::*;

    /// The key follower copies the keys before its probes, during which a read may load a newer key.
    #[test]
    fn replacing_the_credentials_keeps_a_key_that_a_read_has_loaded() {
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
        let network = Arc::new(Network::new(genesis).unwrap());
        let [first, second, third] = [1, 2, 3].map(|byte| SigningKey::from_bytes(&[byte; 32]));
        let expected_keys = [&second, &first, &third].map(SigningKey::get_public_key);
        let key_loader = Some(KeyLoader::new(move || Some(third.clone().into())));
        let options = ClientOptions { key_loader, ..ClientOptions::default() };
        let endpoint = Endpoint::new(network, AccountId(0), first.into(), options).unwrap();

        let mut copied_keys = endpoint.get_credentials().cipher.get_keys();
        copied_keys.rotate(second);
        assert!(endpoint.reload_keys());
        endpoint.replace_credentials(copied_keys);

        let credentials = endpoint.get_credentials();
        let keys = credentials.cipher.get_keys();
        assert_eq!(credentials.key.get_public_key(), expected_keys[0]);
        assert_eq!(Vec::from_iter(keys.iter().map(ClientKey::get_public_key)), expected_keys);
    }
}
