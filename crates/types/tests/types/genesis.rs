//! Fault bounds, genesis checks, member look-up and amounts.
#![allow(clippy::unwrap_used)]

use pelham_types::{
    AccountId, AmountError, Configuration, Currency, FaultBounds, Genesis, GenesisError, Network,
    Timing, development::DevelopmentNetwork,
};
use proptest::prelude::*;
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

fn generate_genesis() -> Genesis {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    DevelopmentNetwork::generate(bounds, &mut ChaCha12Rng::seed_from_u64(1)).genesis
}

#[test]
fn default_bounds_match_the_specification() {
    for (n, f, k, q, data_chunks) in [(6, 1, 1, 4, 2), (13, 3, 1, 9, 4), (120, 33, 10, 77, 24)] {
        let bounds = FaultBounds::from_validator_count(n).unwrap();
        assert_eq!((bounds.byzantine_count, bounds.silenced_count, bounds.quorum), (f, k, q));
        assert_eq!(bounds.get_data_chunk_count(), data_chunks);
    }
}

#[test]
fn every_accepted_quorum_is_safe_and_reachable() {
    for n in 3..=256 {
        let FaultBounds { byzantine_count, silenced_count, quorum, .. } =
            FaultBounds::from_validator_count(n).unwrap();
        assert!(2 * quorum - n > byzantine_count, "n = {n}");
        assert!(quorum <= n - byzantine_count - silenced_count, "n = {n}");
    }
    assert!(matches!(FaultBounds::new(120, 34, 10), Err(GenesisError::QuorumUnreachable(_))));
}

#[test]
fn network_id_covers_keys_but_not_addresses_or_timing() {
    let mut genesis = generate_genesis();
    let id = genesis.compute_network_id();
    genesis.members[0].mesh_address = "bank.example:7000".into();
    genesis.timing = Timing::from_round_trip(80);
    let reloaded: Genesis =
        serde_json::from_str(&serde_json::to_string(&genesis).unwrap()).unwrap();
    assert_eq!(reloaded.compute_network_id(), id);
    genesis.members.swap(0, 1);
    assert_ne!(genesis.compute_network_id(), id);
}

#[test]
fn genesis_with_bad_election_keys_is_refused() {
    let mut repeated = generate_genesis();
    repeated.members[1].ring_key = repeated.members[0].ring_key;
    assert!(matches!(
        Network::new(repeated),
        Err(GenesisError::Duplicate { kind: "ring_key", .. })
    ));

    let mut unproved = generate_genesis();
    unproved.members[1].ring_possession = unproved.members[0].ring_possession;
    let result = Network::new(unproved).unwrap().build_ring();
    assert!(matches!(result, Err(GenesisError::InvalidPossession(1))));

    let mut renamed = generate_genesis();
    renamed.members[1].name.push('x');
    assert!(matches!(Network::new(renamed).unwrap().build_ring(), Err(GenesisError::InvalidSeed)));
}

#[test]
fn members_are_found_by_index_bic_and_clearing_id() {
    let genesis = generate_genesis();
    for text in ["2", "BKACZZ00", "bkaczz00xxx", "BKACZZ00ABC", "900000002"] {
        assert_eq!(
            pelham_types::input::parse_member(&Configuration::from_genesis(&genesis), text).ok(),
            Some(AccountId(2)),
            "{text}"
        );
    }
    for text in ["6", "02", "BKACZZ00AB", ""] {
        assert_eq!(
            pelham_types::input::parse_member(&Configuration::from_genesis(&genesis), text).ok(),
            None,
            "{text}"
        );
    }
}

#[test]
fn amounts_are_never_rounded_or_guessed() {
    let euro = Currency { code: "eur".parse().unwrap(), exponent: 2 };
    for (text, expected) in [("125.50", 12550), ("125.5", 12550), ("7", 700), ("0.010", 1)] {
        assert_eq!(euro.parse_amount(text), Ok(expected));
    }
    for text in ["", ".5", "1.", "-1", "+1", "1,5", "1e3", "1 000"] {
        assert_eq!(euro.parse_amount(text), Err(AmountError::Malformed(text.into())));
    }
    assert!(matches!(euro.parse_amount("1.001"), Err(AmountError::TooManyDecimals { .. })));
    assert!(matches!(euro.parse_amount("92233720368547758.08"), Err(AmountError::TooLarge(_))));
}

proptest! {
    #[test]
    fn formatted_amounts_parse_back(amount in 0..=i64::MAX, exponent in 0..=Currency::MAX_EXPONENT) {
        let currency = Currency { code: "XTS".parse().unwrap(), exponent };
        prop_assert_eq!(currency.parse_amount(&currency.format_amount(amount)), Ok(amount));
    }
}

#[test]
fn format_version_selects_the_first_rule_version_and_the_network_id() {
    let genesis = generate_genesis();
    let networks = [1, 2, genesis.format_version].map(|format_version| {
        Network::new(Genesis { format_version, id_element: None, ..genesis.clone() }).unwrap()
    });
    assert_eq!(networks.each_ref().map(|x| x.genesis_configuration.rule_version), [4, 4, 5]);
    assert_ne!(networks[1].id, networks[2].id);
}
