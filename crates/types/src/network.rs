//! A checked genesis with its keys decoded.

use std::{cell::RefCell, collections::HashMap, num::NonZeroU8, sync::Arc};

use pelham_crypto::{
    Digest,
    erasure::ErasureCode,
    hash_value,
    ring::Ring,
    signature::{PublicKey, SignedDigest, VerifyingKey},
    threshold::Committee,
};

use crate::{
    Bundle, Configuration, Epoch, FaultBounds, Genesis, GenesisError, Notarization, OPERATOR,
    Timing, ValidatorAddresses, ValidatorIndex, ValidatorInfo,
};

/// A full cache of keys takes 7 MB, and is then cleared.
const MAX_CACHED_KEYS: usize = 14_000;

/// A checked genesis, everything that is derived from it, and one epoch's committee.
///
/// Receipts verify under the network of any epoch, so only validators need a later one than 0.
#[derive(Clone)]
pub struct Network {
    /// The genesis file's content.
    pub genesis: Genesis,
    /// The network id, which every signed message includes.
    pub id: Digest,
    /// The committee.
    pub epoch: Arc<Epoch>,
    /// Takes the place of `id` in votes, proposals and statements. It equals `id` in epoch 0.
    pub epoch_id: Digest,
    /// The bounds of epoch 0, which determine the erasure code and its holders for ever.
    pub genesis_bounds: FaultBounds,
    /// n, f, k and q of `epoch`.
    pub bounds: FaultBounds,
    /// Verifies and combines threshold signatures.
    pub committee: Committee,
    /// The code of new bundles. See [`Self::get_erasure_code`] for stored ones.
    pub erasure_code: ErasureCode,
    /// The configuration before the first block.
    pub genesis_configuration: Arc<Configuration>,
    client_keys: Vec<VerifyingKey>,
    operator_key: VerifyingKey,
}

impl Network {
    /// Checks `genesis`, except for the election keys, which only [`Network::build_ring`] needs.
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        let bounds = genesis.check_structure()?;
        let share_keys: Vec<_> = genesis.members.iter().map(|member| member.share_key).collect();
        let client_keys =
            genesis.members.iter().map(|member| VerifyingKey::new(&member.client_key));
        let genesis_configuration = Arc::new(Configuration::from_genesis(&genesis));
        let id = genesis.compute_network_id();
        Ok(Self {
            id,
            epoch: genesis_configuration.committee.epoch.clone(),
            epoch_id: id,
            genesis_bounds: bounds,
            bounds,
            committee: Committee::new(&genesis.committee_key, &share_keys, bounds.quorum)?,
            erasure_code: ErasureCode::new(bounds.get_data_chunk_count(), bounds.validator_count),
            client_keys: client_keys.collect::<Result<_, _>>()?,
            operator_key: VerifyingKey::new(&genesis.operator_key)?,
            genesis_configuration,
            genesis,
        })
    }

    /// Returns this network with the `timing` that its ledger has set, if that is valid.
    pub fn with_timing(self: &Arc<Self>, timing: Option<Timing>) -> Arc<Self> {
        let changed = timing.filter(|timing| *timing != self.genesis.timing);
        let network =
            changed.and_then(|timing| Self::new(Genesis { timing, ..self.genesis.clone() }).ok());
        network.map_or_else(|| self.clone(), Arc::new)
    }

    /// Returns the same network in `epoch`, which must be certified.
    pub fn with_epoch(&self, epoch: Arc<Epoch>) -> Result<Self, GenesisError> {
        let (key, bounds) = (&self.genesis.committee_key, epoch.validator_set.get_bounds());
        let committee = Committee::new(key, &epoch.share_keys, bounds.quorum)?;
        let hash_boundary = |boundary| hash_value("pelham/epoch", &(self.id, boundary));
        let epoch_id = epoch.boundaries.last().map_or(self.id, hash_boundary);
        Ok(Self { epoch, epoch_id, bounds, committee, ..self.clone() })
    }

    /// Returns the notarization that opens the epoch's first round. It needs no signature.
    pub fn get_first_notarization(&self) -> Notarization {
        let genesis = Notarization::from_network_id(self.id);
        let block = self.epoch.boundaries.last().copied().unwrap_or(genesis.block);
        Notarization { block, ..genesis }
    }

    /// Returns the addresses of `validator_info`, which is at `index` in any validator set of this
    /// network.
    pub fn get_addresses(
        &self,
        index: ValidatorIndex,
        validator_info: &ValidatorInfo,
    ) -> ValidatorAddresses {
        validator_info.addresses.clone().unwrap_or_else(|| {
            let member = &self.genesis.members[usize::from(index)];
            ValidatorAddresses {
                mesh_address: member.mesh_address.clone(),
                service_address: member.service_address.clone(),
            }
        })
    }

    /// Returns the index of the chunks that `validator` stores. An index that was added after the
    /// genesis has a copy of an earlier index's.
    pub fn get_chunk_index(&self, validator: ValidatorIndex) -> u16 {
        validator.0 % self.genesis_bounds.validator_count as u16
    }

    /// Returns the [`Bundle::data_chunk_count`] that every new bundle must have.
    pub fn get_signed_data_chunk_count(&self) -> Option<NonZeroU8> {
        NonZeroU8::new(self.erasure_code.get_data_chunk_count() as u8)
    }

    /// Returns the code of a stored bundle with `data_chunk_count`. Without one it is q - f - k.
    pub fn get_erasure_code(&self, data_chunk_count: Option<NonZeroU8>) -> ErasureCode {
        let bounds = self.genesis_bounds;
        let count = data_chunk_count.map_or(bounds.quorum - bounds.get_fault_count(), |count| {
            usize::from(count.get()).min(bounds.validator_count)
        });
        ErasureCode::new(count, bounds.validator_count)
    }

    /// Checks the proofs of possession and the seed, and returns the election ring.
    pub fn build_ring(&self) -> Result<Ring, GenesisError> {
        let Epoch { validator_set, election_seed, .. } = &*self.epoch;
        if let Some((index, _)) = validator_set
            .iter_validators()
            .find(|(_, validator_info)| !validator_info.verify_possession())
        {
            return Err(GenesisError::InvalidPossession(index.into()));
        }
        let seed_message = match self.epoch.get_number() {
            0 => Genesis::hash_members(&self.genesis.members),
            number => Epoch::get_seed_message(&self.id, number, validator_set),
        };
        if !self.committee.verify_certificate(&seed_message, election_seed) {
            return Err(GenesisError::InvalidSeed);
        }
        let ring_keys: Vec<_> = validator_set
            .iter_validators()
            .map(|(_, validator_info)| validator_info.ring_key)
            .collect();
        Ok(Ring::new(&ring_keys, &hash_value("pelham/election-seed", election_seed))?)
    }

    /// Returns the key that `bundle` names, or else its debtor's key in the genesis. Whether that
    /// key may act for the debtor is up to [`Configuration::check_authority`].
    pub fn get_bundle_key(&self, bundle: &Bundle) -> Option<VerifyingKey> {
        match (&bundle.authority, bundle.debtor) {
            (Some(authority), _) => VerifyingKey::new(&authority.key).ok(),
            (None, OPERATOR) => Some(self.operator_key.clone()),
            (None, member) => self.client_keys.get(usize::from(member)).cloned(),
        }
    }

    /// Returns whether `verify_signatures` accepts each bundle's signature on its digest.
    pub fn verify_bundles<'a>(
        &self,
        bundles: impl Iterator<Item = (&'a Bundle, &'a Digest)>,
        verify_signatures: impl Fn(&[SignedDigest]) -> bool,
    ) -> bool {
        let (mut keys, mut signatures, mut last_signer) = (Vec::new(), Vec::new(), None);
        for (bundle, digest) in bundles {
            let signer = (bundle.debtor, bundle.authority.as_ref().map(|authority| authority.key));
            if last_signer.replace(signer) != Some(signer) {
                let key = match signer {
                    (_, Some(public_key)) => decode_key(&public_key),
                    (_, None) => self.get_bundle_key(bundle),
                };
                let Some(key) = key else { return false };
                keys.push(key);
            }
            signatures.push((keys.len() - 1, *digest, bundle.signature));
        }
        let build_item =
            |(index, digest, signature): (usize, _, _)| (&keys[index], digest, signature);
        verify_signatures(&Vec::from_iter(signatures.into_iter().map(build_item)))
    }
}

/// Returns [`VerifyingKey::new`] from a cache of the calling thread. Decompressing a key takes longer
/// than its part of a batch verification, and each member that joins after the genesis names its key.
fn decode_key(public_key: &PublicKey) -> Option<VerifyingKey> {
    thread_local!(static KEYS: RefCell<HashMap<PublicKey, Option<VerifyingKey>>> = RefCell::default());
    KEYS.with_borrow_mut(|keys| {
        if keys.len() >= MAX_CACHED_KEYS {
            keys.clear();
        }
        keys.entry(*public_key).or_insert_with(|| VerifyingKey::new(public_key).ok()).clone()
    })
}
