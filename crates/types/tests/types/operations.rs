//! The rules that hold at an operation's execution, whatever its sender has checked before.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use pelham_crypto::signature::{PublicKey, SigningKey};
use pelham_types::{
    AccountId, BlockVersion, Configuration, Currency, CurrencyCode, Digest, FaultBounds, OPERATOR,
    Operation, OperationContext, OperationError, ValidatorAddresses, ValidatorIndex,
    ValidatorSetChange, development::DevelopmentNetwork,
};

fn create_configuration() -> Configuration {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    Configuration::from_genesis(&DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis)
}

fn create_key(seed: u8) -> PublicKey {
    SigningKey::from_bytes(&[seed; 32]).get_public_key()
}

fn apply_operation(
    configuration: &Configuration,
    operation: &Operation,
    block_version: BlockVersion,
) -> Result<Configuration, OperationError> {
    let context = OperationContext {
        network_id: Digest::ZERO,
        height: configuration.height + 1,
        block_digest: Digest::ZERO,
        block_version,
        debtor: OPERATOR,
        time_ms: 0,
        has_balance: &|_| false,
    };
    configuration.apply_operation(operation, &context)
}

#[test]
fn two_changes_that_each_leave_a_spare_key_cannot_both_be_applied() {
    let apply_change = |configuration: &_, added: &[u8], revoked: &[u8], threshold| {
        let [added, revoked] =
            [added, revoked].map(|x| x.iter().copied().map(create_key).collect());
        let operation = Operation::ChangeOperatorsWithSpareKey { added, revoked, threshold };
        apply_operation(configuration, &operation, BlockVersion::CURRENT)
    };
    let start = apply_change(&create_configuration(), &[1, 2, 3], &[], Some(2)).unwrap();
    let revoked = apply_change(&start, &[], &[1], None).unwrap();
    let raised = apply_change(&start, &[], &[], Some(3)).unwrap();
    for result in
        [apply_change(&revoked, &[], &[], Some(3)), apply_change(&raised, &[], &[1], None)]
    {
        assert!(matches!(result, Err(OperationError::NoSpareOperatorKey(3))), "{result:?}");
    }

    let deliberate =
        Operation::ChangeOperators { added: vec![], revoked: vec![], threshold: Some(3) };
    let without_spare = apply_operation(&revoked, &deliberate, BlockVersion::CURRENT).unwrap();
    apply_change(&without_spare, &[4], &[2], None).unwrap();
}

#[test]
fn large_configuration_takes_no_further_currency_and_then_no_key_but_always_a_revocation() {
    let currency = Currency::from_iso_4217(CurrencyCode(*b"NOK")).unwrap();
    let operations = [
        Operation::AddCurrency(currency),
        Operation::ReplaceKey { member: AccountId(1), key: Some(create_key(1)) },
        Operation::ReplaceKey { member: AccountId(1), key: None },
    ];
    for (size_kib, block_version, expected) in [
        (6000, BlockVersion::V3, [true, true, true]),
        (6200, BlockVersion::V3, [false, true, true]),
        (6700, BlockVersion::V3, [false, false, true]),
        (9000, BlockVersion::V2, [true, true, true]),
    ] {
        let mut configuration = create_configuration();
        configuration.members[0].former_clearing_ids = vec!["C".repeat(1020); size_kib];
        let results =
            operations.each_ref().map(|it| apply_operation(&configuration, it, block_version));
        assert_eq!(results.map(|it| it.is_ok()), expected, "{size_kib} KiB, {block_version:?}");
    }
}

#[test]
fn move_keeps_the_plan_except_in_the_history_of_earlier_releases() {
    let change = ValidatorSetChange {
        epoch_number: 1,
        validators: vec![(ValidatorIndex(5), None)],
        byzantine_count: 0,
        silenced_count: 1,
    };
    let plan = Operation::PlanCommittee(change);
    let planned = apply_operation(&create_configuration(), &plan, BlockVersion::V2).unwrap();
    let addresses =
        ValidatorAddresses { mesh_address: "new:1".into(), service_address: "new:2".into() };
    let move_validator = |index, block_version| {
        let validator = planned.committee.epoch.validator_set.get_validator(ValidatorIndex(index));
        let (validator_key, addresses) = (validator.unwrap().validator_key, addresses.clone());
        let operation = Operation::SetValidatorAddresses { validator_key, addresses };
        apply_operation(&planned, &operation, block_version).unwrap().committee.plan
    };
    assert_eq!(move_validator(3, BlockVersion::V2), None);
    assert_eq!(move_validator(5, BlockVersion::V3), planned.committee.plan);
    let mut expected = planned.committee.plan.as_deref().unwrap().clone();
    expected.validator_set.validators[3].as_mut().unwrap().addresses = Some(addresses.clone());
    expected.height += 1;
    assert_eq!(move_validator(3, BlockVersion::V3).as_deref(), Some(&expected));
}

#[test]
fn two_moves_to_one_address_cannot_both_be_applied() {
    let move_validator =
        |configuration: &Configuration, index, [mesh, service]: [&str; 2], version| {
            let validator_set = &configuration.committee.epoch.validator_set;
            let operation = Operation::SetValidatorAddresses {
                validator_key: validator_set
                    .get_validator(ValidatorIndex(index))
                    .unwrap()
                    .validator_key,
                addresses: ValidatorAddresses {
                    mesh_address: mesh.into(),
                    service_address: service.into(),
                },
            };
            apply_operation(configuration, &operation, version)
        };
    let moved =
        move_validator(&create_configuration(), 2, ["a:1", "a:2"], BlockVersion::V3).unwrap();
    for (index, addresses, version, expected) in [
        (3, ["a:1", "b:2"], BlockVersion::V3, false),
        (3, ["b:1", "a:2"], BlockVersion::V3, false),
        (3, ["b:1", "b:2"], BlockVersion::V3, true),
        (2, ["a:1", "b:2"], BlockVersion::V3, true),
        (3, ["a:1", "a:2"], BlockVersion::V2, true),
    ] {
        let result = move_validator(&moved, index, addresses, version);
        assert_eq!(result.is_ok(), expected, "{index} {addresses:?} {version:?}");
    }
}
