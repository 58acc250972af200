//! The changes of the committee that the ledger accepts.

use pelham_crypto::{ring::RingSecretKey, signature::SigningKey};
use pelham_types::{development::DevelopmentNetwork, *};

fn generate_validator() -> ValidatorInfo {
    let (rng, address) = (&mut rand::rng(), || "host:1".to_owned());
    let (identity, ring) = (SigningKey::generate(rng), RingSecretKey::generate(rng));
    let addresses = ValidatorAddresses { mesh_address: address(), service_address: address() };
    ValidatorInfo::new("New".into(), Some(addresses), (&identity, &ring), rng)
}

#[test]
fn plan_keeps_the_quorum_reachable_and_the_payloads_readable() {
    // f = 11, k = 3 and q = 26.
    let bounds = FaultBounds::from_validator_count(40).unwrap();
    let genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
    let state = CommitteeState::from_genesis(&genesis);
    let fill =
        |indexes: std::ops::Range<u16>| indexes.map(|x| (x, Some(generate_validator()))).collect();
    let (validator_info, current) =
        (generate_validator(), state.epoch.validator_set.validators[3].clone());
    let stolen_ring =
        ValidatorInfo { validator_key: validator_info.validator_key, ..generate_validator() };
    let cases: [(Vec<_>, u16, u16, Result<u16, &str>); _] = [
        (Vec::new(), 11, 3, Ok(26)),
        (fill(0..3), 11, 3, Ok(26)),
        (fill(40..41), 11, 3, Ok(27)),
        (fill(40..50), 11, 3, Ok(36)),
        (vec![(5, None)], 11, 2, Ok(26)),
        (vec![(5, None)], 10, 3, Ok(25)),
        (Vec::new(), 0, 1, Ok(26)),
        (vec![(5, None)], 11, 3, Err("q <= n - f - k")),
        (Vec::new(), 11, 0, Err("k >= 1")),
        ([vec![(5, None)], fill(40..50)].concat(), 11, 3, Err("too few holders")),
        (fill(40..50), 12, 2, Err("f cannot exceed 11")),
        (fill(0..4), 11, 3, Err("at most k = 3")),
        (fill(41..42), 11, 3, Err("next new index is 40")),
        (vec![(40, None)], 11, 3, Err("no validator")),
        (vec![(5, None), (5, None)], 9, 3, Err("ascending")),
        (vec![(4, current)], 11, 3, Err("already in use")),
        (
            vec![(40, Some(validator_info.clone())), (41, Some(validator_info.clone()))],
            11,
            3,
            Err("already in use"),
        ),
        (vec![(4, Some(stolen_ring))], 11, 3, Err("invalid")),
        (
            vec![(40, Some(ValidatorInfo { addresses: None, ..validator_info }))],
            11,
            3,
            Err("invalid"),
        ),
    ];
    for (case_index, (validators, byzantine_count, silenced_count, expected)) in
        cases.into_iter().enumerate()
    {
        let validators = validators
            .into_iter()
            .map(|(index, validator_info)| (ValidatorIndex(index), validator_info.map(Box::new)))
            .collect();
        let change =
            ValidatorSetChange { epoch_number: 1, validators, byzantine_count, silenced_count };
        let result =
            state.plan_change(&change, 9).map(|next| next.plan.unwrap().validator_set.quorum);
        match (&result, expected) {
            (Ok(quorum), Ok(expected)) if *quorum == expected => {}
            (Err(error), Err(text)) if error.to_string().contains(text) => {}
            _ => panic!("case {case_index}: expected {expected:?}, got {result:?}"),
        }
    }
}

#[test]
fn plan_keeps_a_quorum_of_validators_that_have_the_ledger() {
    // Each added validator raises q = 4 by one.
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    let genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
    for (indexes, block_version, is_accepted) in [
        (6..8, BlockVersion::V3, true),
        (5..7, BlockVersion::V3, true),
        (6..9, BlockVersion::V3, false),
        (5..8, BlockVersion::V3, false),
        (6..9, BlockVersion::V2, true),
    ] {
        let result = apply_plan(&genesis, indexes.clone(), (1, 1), block_version);
        assert_eq!(result.is_ok(), is_accepted, "{indexes:?} in {block_version:?}");
    }
}

#[test]
fn plan_replaces_at_most_the_k_of_the_genesis() {
    let bounds = FaultBounds::new(13, 3, 1).unwrap();
    let genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
    assert!(apply_plan(&genesis, 0..1, (2, 2), BlockVersion::V4).is_ok());
    assert!(apply_plan(&genesis, 0..2, (2, 2), BlockVersion::V3).is_ok());
    let error = apply_plan(&genesis, 0..2, (2, 2), BlockVersion::V4).unwrap_err();
    assert!(error.to_string().contains("at most k = 1"), "{error}");
}

/// Plans new validators at `indexes`.
fn apply_plan(
    genesis: &Genesis,
    indexes: std::ops::Range<u16>,
    (byzantine_count, silenced_count): (u16, u16),
    block_version: BlockVersion,
) -> Result<Configuration, OperationError> {
    let validators =
        indexes.map(|index| (ValidatorIndex(index), Some(generate_validator().into())));
    let plan = Operation::PlanCommittee(ValidatorSetChange {
        epoch_number: 1,
        validators: validators.collect(),
        byzantine_count,
        silenced_count,
    });
    let context = OperationContext {
        network_id: Digest::ZERO,
        height: 1,
        block_digest: Digest::ZERO,
        block_version,
        debtor: OPERATOR,
        time_ms: 0,
        has_balance: &|_| false,
    };
    Configuration::from_genesis(genesis).apply_operation(&plan, &context)
}
