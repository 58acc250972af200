//! A trusted dealer, for development only: it knows every secret key of the network.

use pelham_crypto::{
    ring::RingSecretKey,
    signature::SigningKey,
    threshold::{Committee, deal_for_development},
};
use rand::CryptoRng;

use crate::{
    Currency, CurrencyCode, FaultBounds, Genesis, IdElement, Member, OperatorPolicy, Timing,
    ValidatorIndex, ValidatorKeys,
};

/// A genesis and all of its secret keys.
pub struct DevelopmentNetwork {
    /// The genesis. Its addresses are empty, and its timing is that of a local network.
    pub genesis: Genesis,
    /// Each validator's keys.
    pub validator_keys: Vec<ValidatorKeys>,
    /// Each member's client key.
    pub client_keys: Vec<SigningKey>,
    /// The settlement operator's key.
    pub operator_key: SigningKey,
}

impl DevelopmentNetwork {
    /// Generates a network that settles EUR, USD, GBP and JPY, and whose members have registered `UETR`.
    pub fn generate(bounds: FaultBounds, rng: &mut impl CryptoRng) -> Self {
        let (committee_key, share_keys, shares) =
            deal_for_development(rng, bounds.validator_count, bounds.quorum);
        let validator_keys: Vec<_> = (bounds.iter_members().zip(shares))
            .map(|(index, share)| ValidatorKeys {
                index,
                identity: SigningKey::generate(rng),
                ring: RingSecretKey::generate(rng),
                share,
            })
            .collect();
        let client_keys: Vec<_> =
            bounds.iter_members().map(|_| SigningKey::generate(rng)).collect();
        let members: Vec<_> = (validator_keys.iter().zip(&client_keys))
            .map(|(keys, client_key)| build_member(keys, client_key, rng))
            .collect();
        let message = Genesis::hash_members(&members);
        let seed_shares: Vec<_> =
            validator_keys.iter().map(|keys| (keys.index, keys.share.sign(&message))).collect();
        let election_seed = Committee::new(&committee_key, &share_keys, bounds.quorum)
            .ok()
            .and_then(|committee| committee.combine_shares(&message, &seed_shares))
            .expect("the dealer's shares are valid");
        let operator_key = SigningKey::generate(rng);
        let genesis = Genesis {
            format_version: Genesis::FORMAT_VERSION,
            name: "development".into(),
            is_development: true,
            byzantine_count: bounds.byzantine_count as u16,
            silenced_count: bounds.silenced_count as u16,
            max_batch_weight: Genesis::DEFAULT_MAX_BATCH_WEIGHT,
            timing: Timing::from_round_trip(1),
            currencies: [(b"EUR", 2), (b"USD", 2), (b"GBP", 2), (b"JPY", 0)]
                .map(|(code, exponent)| Currency { code: CurrencyCode(*code), exponent })
                .into(),
            operator_key: operator_key.get_public_key(),
            committee_key,
            election_seed,
            members,
            operator_policy: OperatorPolicy::default(),
            excludes_old_releases: true,
            id_element: Some(IdElement::Uetr),
            encryption_keys: Default::default(),
        };
        Self { genesis, validator_keys, client_keys, operator_key }
    }
}

fn build_member(keys: &ValidatorKeys, client_key: &SigningKey, rng: &mut impl CryptoRng) -> Member {
    let validator_key = keys.identity.get_public_key();
    let context = Member::get_possession_context(&validator_key);
    Member {
        name: format!("Bank {}", keys.index),
        bic: Some(build_test_bic(keys.index)),
        clearing_id: Some(format!("{}", 900_000_000 + u32::from(keys.index.0))),
        mesh_address: String::new(),
        service_address: String::new(),
        validator_key,
        client_key: client_key.get_public_key(),
        ring_key: keys.ring.get_public_key(),
        ring_possession: keys.ring.prove_possession(&context, rng),
        share_key: keys.share.get_share_key(),
    }
}

/// Returns `BKAAZZ00` for member 0, `BKABZZ00` for member 1, and so on.
fn build_test_bic(index: ValidatorIndex) -> String {
    let [high, low] = [index.0 / 26, index.0 % 26].map(|digit| char::from(b'A' + digit as u8));
    format!("BK{high}{low}ZZ00")
}
