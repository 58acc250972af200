//! Which bundles have authority, and which operations are valid.

#![allow(clippy::unwrap_used, reason = "test helpers")]

use pelham_crypto::signature::{PublicKey, SigningKey};
use pelham_types::{
    AccountId, AccountStatus, Action, BlockVersion, Bundle, BundleError, CurrencyCode, Digest,
    FaultBounds, Instruction, MemberIdentity, Network, OPERATOR, Operation, OperationContext,
    OperatorPolicy, ProposedAction, Timing, derive_transfer_id, development::DevelopmentNetwork,
    wire,
};

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_bytes(&[seed; 32])
}

/// Returns a network in which three of the keys with the seeds 0 to 3 must approve.
fn create_network() -> Network {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    let mut genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
    let other_keys = (1..4).map(|seed| create_key(seed).get_public_key()).collect();
    genesis.operator_key = create_key(0).get_public_key();
    let single_key_id = genesis.compute_network_id();
    genesis.operator_policy = OperatorPolicy { other_keys, threshold: 3 };
    assert_ne!(genesis.compute_network_id(), single_key_id);
    Network::new(genesis).unwrap()
}

fn propose_action(action: Action) -> ProposedAction {
    ProposedAction { reference: "deposit".into(), expires_at_ms: 5000, action, approvals: vec![] }
}

fn propose_funding(network_id: &Digest, approvers: &[u8]) -> ProposedAction {
    let action = Action::Fund { member: AccountId(1), currency: CurrencyCode(*b"EUR"), amount: 5 };
    let configuration = create_network().genesis_configuration;
    let sign_action = |seed: &u8| {
        let mut proposed = propose_action(action.clone());
        proposed.add_approval(network_id, &configuration, &create_key(*seed));
        proposed.approvals[0]
    };
    ProposedAction {
        approvals: approvers.iter().map(sign_action).collect(),
        ..propose_action(action)
    }
}

#[test]
fn only_distinct_current_operators_who_signed_the_same_content_count() {
    let network = create_network();
    let has_authority = |proposed: &ProposedAction, signer| {
        let (bundle, _) = proposed.sign_bundle(&network, OPERATOR, &create_key(signer));
        assert_eq!(wire::decode_message::<Bundle>(&wire::encode_message(&bundle)).unwrap(), bundle);
        network
            .genesis_configuration
            .check_authority(&network.id, &bundle, BlockVersion::CURRENT)
            .is_ok()
    };
    for (signer, approvers, expected) in [
        (0, &[1, 2][..], true),
        (3, &[9, 3, 0, 1], true),
        (0, &[], false),
        (0, &[0, 1], false),
        (0, &[1, 1], false),
        (0, &[1, 9], false),
        (9, &[1, 2, 3], false),
    ] {
        assert_eq!(
            has_authority(&propose_funding(&network.id, approvers), signer),
            expected,
            "{signer} {approvers:?}"
        );
    }
    let approved = propose_funding(&network.id, &[1, 2]);
    let action = Action::Change(Operation::SetTiming(Timing::from_round_trip(5)));
    for altered in [
        propose_funding(&Digest::ZERO, &[1, 2]),
        ProposedAction { reference: "another".into(), ..approved.clone() },
        ProposedAction { expires_at_ms: 5001, ..approved.clone() },
        ProposedAction { action, ..approved.clone() },
    ] {
        assert!(!has_authority(&altered, 0), "{altered:?}");
    }
    let released = Bundle::sign(
        &network,
        OPERATOR,
        &create_key(0),
        5000,
        vec![approved.to_instruction()],
        &[],
    );
    network
        .genesis_configuration
        .check_authority(&network.id, &released, BlockVersion::CURRENT)
        .unwrap_err();
}

#[test]
fn an_operation_must_fit_its_debtor_and_its_instruction() {
    let network = create_network();
    let revoke_key = |index| Operation::ReplaceKey { member: AccountId(index), key: None };
    let sign_as = |debtor| {
        propose_action(Action::Change(revoke_key(1)))
            .sign_bundle(&network, debtor, &create_key(0))
            .0
    };
    let mut swapped = sign_as(OPERATOR);
    assert_eq!(swapped.check_structure(), Ok(()));
    swapped.authority.as_mut().unwrap().operation = Some(revoke_key(2));
    for bundle in [swapped, sign_as(AccountId(0))] {
        assert_eq!(bundle.check_structure(), Err(BundleError::MalformedAuthority));
    }
    // One operator could otherwise use up an approved change's id by omitting the operation.
    let mut proposed = propose_action(Action::Change(revoke_key(1)));
    [1, 2]
        .map(create_key)
        .iter()
        .for_each(|key| proposed.add_approval(&network.id, &network.genesis_configuration, key));
    let (mut bundle, _) = proposed.sign_bundle(&network, OPERATOR, &create_key(0));
    network
        .genesis_configuration
        .check_authority(&network.id, &bundle, BlockVersion::CURRENT)
        .unwrap();
    bundle.authority.as_mut().unwrap().operation = None;
    network
        .genesis_configuration
        .check_authority(&network.id, &bundle, BlockVersion::CURRENT)
        .unwrap_err();
}

#[test]
fn each_invalid_operation_names_its_reason() {
    let (network, member) = (create_network(), AccountId(1));
    let context = OperationContext {
        block_digest: pelham_types::Digest::ZERO,
        block_version: pelham_types::BlockVersion::CURRENT,
        network_id: network.id,
        height: 9,
        debtor: member,
        time_ms: 0,
        has_balance: &|_| true,
    };
    let list_keys =
        |seeds: &[u8]| seeds.iter().map(|seed| create_key(*seed).get_public_key()).collect();
    let change_operators = |added, revoked, threshold| Operation::ChangeOperators {
        added: list_keys(added),
        revoked: list_keys(revoked),
        threshold,
    };
    let identity = MemberIdentity { name: "New".into(), bic: None, clearing_id: Some("2".into()) };
    for (operation, expected) in [
        (Operation::build_rotation(&network.id, AccountId(2), &create_key(8)), "possession"),
        (Operation::build_rotation(&network.id, member, &create_key(0)), "in use"),
        (Operation::ReplaceKey { member, key: Some(PublicKey([0; 32])) }, "not a valid"),
        (Operation::ReplaceKey { member: OPERATOR, key: None }, "does not exist"),
        (Operation::SetStatus { member, status: AccountStatus::Removed }, "has a balance"),
        (Operation::RenameMember { member, identity }, "already names member 2"),
        (Operation::SetTiming(Timing { round_trip_ms: 1, tick_ms: 0 }), "tick_ms is 0"),
        (change_operators(&[], &[0, 1], None), "threshold is 3"),
        (change_operators(&[], &[], Some(0)), "threshold is 0"),
        (change_operators(&[8, 8], &[], None), "in use"),
        (change_operators(&[], &[8], None), "not a current"),
    ] {
        let error =
            network.genesis_configuration.apply_operation(&operation, &context).unwrap_err();
        assert!(error.to_string().contains(expected), "{operation:?}: {error}");
    }
}

#[test]
fn approvals_cover_every_field_but_the_nonce() {
    let network = create_network();
    let proposed = propose_funding(&network.id, &[1, 2]);
    let (bundle, _) = proposed.sign_bundle(&network, OPERATOR, &create_key(0));
    let has_authority = |instructions: &[Instruction]| {
        let bundle = Bundle { instructions: instructions.to_vec(), ..bundle.clone() };
        let configuration = &network.genesis_configuration;
        configuration.check_authority(&network.id, &bundle, BlockVersion::CURRENT).is_ok()
    };
    let funding = bundle.instructions[0];
    assert!(has_authority(&[Instruction { nonce: std::num::NonZeroU64::new(7), ..funding }]));
    let other_id = derive_transfer_id("pending proposal");
    assert!(!has_authority(&[Instruction { amount: funding.amount + 1, ..funding }]));
    assert!(!has_authority(&[Instruction { kind: pelham_types::Kind::Notice, ..funding }]));
    assert!(!has_authority(&[funding, Instruction::new_key(other_id, funding.id)]));
    assert!(!has_authority(&[Instruction::new_marker(other_id, [0; 16]), funding]));
}

#[test]
fn only_a_legacy_funding_marker_needs_no_approval() {
    let network = create_network();
    let (mut bundle, _) =
        propose_funding(&network.id, &[]).sign_bundle(&network, OPERATOR, &create_key(0));
    let funding = bundle.instructions[0].to_legacy();
    let message = pelham_types::Approval::hash_content(&network.id, 5000, &[funding], false);
    let sign_approval = |key: SigningKey| pelham_types::Approval {
        key: key.get_public_key(),
        signature: key.sign(&message),
    };
    bundle.authority.as_mut().unwrap().approvals = [1, 2].map(create_key).map(sign_approval).into();
    let has_authority = |marker, block_version| {
        let bundle =
            Bundle { instructions: vec![marker, funding], submitted_at_ms: None, ..bundle.clone() };
        network.genesis_configuration.check_authority(&network.id, &bundle, block_version).is_ok()
    };
    let id = "4b9e27d3-61fa-8c05-8000-000000000001".parse().unwrap();
    let marker = Instruction::new(id, OPERATOR, funding.currency, 0, &[]).to_legacy();
    assert!(has_authority(marker, BlockVersion::V3));
    assert!(!has_authority(marker, BlockVersion::V2));
    for altered in [
        Instruction { id: derive_transfer_id("pending proposal"), ..marker },
        Instruction { creditor: AccountId(1), ..marker },
        Instruction { amount: 5, ..marker },
        Instruction { currency: Instruction::NO_CURRENCY, ..marker },
        Instruction { payload_length: 1, ..marker },
    ] {
        assert!(!has_authority(altered, BlockVersion::V3), "{altered:?}");
    }
    bundle.authority.as_mut().unwrap().approvals.pop();
    let bundle = Bundle { instructions: vec![marker, funding], submitted_at_ms: None, ..bundle };
    let configuration = &network.genesis_configuration;
    assert!(configuration.check_authority(&network.id, &bundle, BlockVersion::V3).is_err());
}
