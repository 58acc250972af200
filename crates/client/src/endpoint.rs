//! What submission and reads share: the member's identity and its view of the network.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use pelham_tls::{
    NetworkError, PublicKey,
    stream::{self, Connection, MessageReader, MessageWriter, Protocol},
};
use pelham_types::{
    AccountId, CertifiedConfiguration, ClientKeys, Configuration, HeaderProof, Height, Network,
    ProofError, ValidatorIndex,
    client_protocol::{ClientRequest, MAX_MESSAGE_BYTES, ServerMessage},
    wire,
};
use rand::seq::SliceRandom;
use tokio::{
    sync::{Mutex, watch},
    time::timeout,
};

use crate::{
    ClientOptions, KeyError,
    credentials::{Credentials, KeyLoader, find_successor},
};

/// A validator may refuse a new key for this long, until it has executed the block that adds it.
const REFUSAL_PERIOD: Duration = Duration::from_millis(700);

/// For each validator whose last connection failed, whether it refused the key.
type Failures = BTreeMap<ValidatorIndex, bool>;

pub(crate) struct Endpoint {
    pub network: Arc<Network>,
    pub member: AccountId,
    pub options: ClientOptions,
    /// All validators in order of preference: the member's own, then the others at random.
    pub validator_order: Vec<ValidatorIndex>,
    pub key_loader: OnceLock<KeyLoader>,
    credentials: watch::Sender<Arc<Credentials>>,
    /// Held during the search for a refused key's successor.
    successor_lock: Mutex<()>,
    configuration: watch::Sender<Arc<Configuration>>,
    /// The highest height as of which `configuration` has been proved.
    proved_height: AtomicU64,
    failures: watch::Sender<Failures>,
    archive_refused_at: watch::Sender<Option<tokio::time::Instant>>,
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
        let (configuration, failures) =
            (watch::Sender::new(network.genesis_configuration.clone()), watch::Sender::default());
        Ok(Self {
            credentials: watch::Sender::new(Credentials::new(&network, member, keys)),
            network,
            member,
            options,
            validator_order,
            key_loader: OnceLock::new(),
            successor_lock: Mutex::default(),
            configuration,
            proved_height: AtomicU64::new(0),
            failures,
            archive_refused_at: watch::Sender::default(),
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
        self.configuration.borrow().clone()
    }

    /// Returns whether the known configuration has every change up to `height`.
    pub fn is_configuration_proved(&self, height: Height) -> bool {
        height <= self.proved_height.load(Ordering::Acquire)
    }

    /// Verifies `certified`, and uses it from now on unless a newer configuration is known.
    pub async fn adopt_configuration(
        &self,
        certified: &CertifiedConfiguration,
    ) -> Result<(), ProofError> {
        certified.verify_commitment()?;
        self.verify_header(&certified.proof).await?;
        self.configuration.send_modify(|known| {
            if certified.configuration.height > known.height {
                *known = certified.configuration.clone();
            }
        });
        self.proved_height.fetch_max(certified.proof.header.height, Ordering::Release);
        Ok(())
    }

    /// Waits until a certified configuration or enough validators show that the key is not current,
    /// and `key_loader` has no successor for it. Meanwhile, switches to each successor.
    pub async fn wait_until_refused(&self) {
        loop {
            let (credentials, mut configuration) =
                (self.get_credentials(), self.configuration.subscribe());
            let is_revoked = |known: &Arc<Configuration>| is_revoked_key(known, &credentials);
            tokio::select! {
                () = async { drop(configuration.wait_for(is_revoked).await) } => {}
                () = self.wait_for_refusals() => {}
            }
            let _lock = self.successor_lock.lock().await;
            if self.is_replaced(&credentials) {
                continue;
            }
            let Some(keys) = self.key_loader.get().and_then(|load_keys| load_keys()) else {
                return;
            };
            let refused_key = credentials.key.get_public_key();
            let Some(successor) = find_successor(self, keys, refused_key).await else { return };
            self.credentials.send_replace(successor);
            self.failures.send_replace(Failures::new());
        }
    }

    /// Waits until a certified configuration lists the key as revoked, and it has no successor.
    pub async fn wait_until_revoked(&self) {
        loop {
            self.wait_until_refused().await;
            if is_revoked_key(&self.get_configuration(), &self.get_credentials()) {
                return;
            }
        }
    }

    /// Waits until f + k + 1 validators keep refusing the key, one of which is honest and current.
    async fn wait_for_refusals(&self) {
        let required_count = self.network.bounds.get_unimpaired_quorum();
        let is_refused =
            |failures: &Failures| failures.values().filter(|x| **x).count() >= required_count;
        let mut failures = self.failures.subscribe();
        loop {
            drop(failures.wait_for(is_refused).await);
            if timeout(REFUSAL_PERIOD, failures.wait_for(|x| !is_refused(x))).await.is_err() {
                return;
            }
        }
    }

    /// Returns whether any validator refused the key on the last connection to it.
    pub fn has_key_refusal(&self) -> bool {
        self.failures.borrow().values().any(|is_refused| *is_refused)
    }

    /// Waits until the last connection to every validator has failed, without any refusal.
    pub async fn wait_until_unreachable(&self) {
        let is_unreachable = |failures: &Failures| {
            failures.values().filter(|x| !**x).count() == self.validator_order.len()
        };
        drop(self.failures.subscribe().wait_for(is_unreachable).await);
    }

    pub async fn connect(
        &self,
        validator: ValidatorIndex,
    ) -> Result<(MessageReader, MessageWriter), NetworkError> {
        let credentials = self.get_credentials();
        let mut result = self.connect_resolved_validator(validator).await;
        if result.as_ref().is_err_and(NetworkError::is_key_mismatch) {
            _ = timeout(self.options.read_timeout, self.discover_committee(validator)).await;
            result = self.connect_resolved_validator(validator).await;
        }
        self.failures.send_modify(|failures| {
            _ = match &result {
                Ok(_) => failures.remove(&validator),
                Err(_) if self.is_replaced(&credentials) => None,
                Err(error) => failures.insert(validator, error.is_key_refused()),
            }
        });
        Ok(result?.split(MAX_MESSAGE_BYTES))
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

    async fn connect_resolved_validator(
        &self,
        validator: ValidatorIndex,
    ) -> Result<Connection, NetworkError> {
        let (address, key) = self.resolve_validator(validator)?;
        let credentials = self.get_credentials();
        stream::connect_from(self.options.source_ip, &address, &credentials.identity, &key).await
    }

    /// Adopts a certified configuration from the unauthenticated listener at the address of
    /// `validator`. Otherwise no client could start once all validator keys of the genesis are rotated.
    async fn discover_committee(&self, validator: ValidatorIndex) -> Option<()> {
        let ((address, _), source_ip) =
            (self.resolve_validator(validator).ok()?, self.options.source_ip);
        let credentials = self.get_credentials();
        let connection = stream::connect_with_protocol(
            Protocol::Stream,
            source_ip,
            &address,
            &credentials.identity,
            None,
        );
        let (mut reader, mut writer) = connection.await.ok()?.split(MAX_MESSAGE_BYTES);
        let request = (0u64, ClientRequest::Configuration { min_height: 0 });
        writer.write_message(&wire::encode_message(&request)).await.ok()?;
        match wire::decode_message::<(u64, _)>(&reader.read_message().await.ok()??).ok()?.1 {
            ServerMessage::Configuration(certified) => {
                self.adopt_configuration(&certified).await.ok()
            }
            _ => None,
        }
    }

    pub async fn verify_header(&self, proof: &HeaderProof) -> Result<(), ProofError> {
        self.options.header_cache.verify_proof(&self.network, proof).await
    }
}

fn is_revoked_key(configuration: &Configuration, credentials: &Credentials) -> bool {
    let found = configuration.find_key(&credentials.key.get_public_key());
    found.is_some_and(|(_, record)| record.revoked_height.is_some())
}

pub(crate) fn get_unix_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_millis() as u64)
}
