//! An id element is set once, and leaves the digests of networks without one unchanged.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use pelham_crypto::signature::SigningKey;
use pelham_types::{
    AccountId, AccountStatus, BlockVersion, Configuration, Digest, FaultBounds, Genesis,
    GenesisError, IdElement, IdElements, MemberIdentity, OPERATOR, Operation, OperationContext,
    OperationError, development::DevelopmentNetwork, wire,
};

fn create_genesis(id_element: Option<IdElement>) -> Genesis {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    Genesis { id_element, ..DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis }
}

fn apply_operation(
    configuration: &Configuration,
    debtor: AccountId,
    operation: Operation,
) -> Result<Configuration, OperationError> {
    assert!(operation.is_allowed_for(debtor));
    let context = OperationContext {
        network_id: Digest::ZERO,
        height: configuration.height + 1,
        block_digest: Digest::ZERO,
        block_version: BlockVersion::CURRENT,
        debtor,
        time_ms: 0,
        has_balance: &|_| false,
    };
    configuration.apply_operation(&operation, &context)
}

#[test]
fn registration_fills_only_the_missing_types_of_the_signing_member() {
    let register = |configuration: &_, element, type_name: Option<&str>| {
        let elements =
            IdElements::from_fn(|name| type_name.is_none_or(|x| x == name).then_some(element));
        apply_operation(configuration, AccountId(2), Operation::RegisterIdElements(elements))
    };
    let start = Configuration::from_genesis(&create_genesis(None));
    let first = register(&start, IdElement::TransactionId, Some("pacs.009")).unwrap();
    let second = register(&first, IdElement::Uetr, None).unwrap();
    assert_eq!(second.members[2].id_elements.to_string(), "pacs.008 by UETR, pacs.009 by TxId");
    assert!(second.members[1].id_elements.is_empty());
    assert_ne!(second.compute_digest(), Configuration { height: 2, ..first }.compute_digest());
    for element in IdElement::ALL {
        let result = register(&second, element, None);
        assert!(matches!(result, Err(OperationError::AlreadyRegistered(_))), "{result:?}");
    }
    assert!(!Operation::RegisterIdElements(IdElements::default()).is_allowed_for(OPERATOR));
}

#[test]
fn operators_register_an_element_only_for_a_new_account() {
    let add_member = |configuration: &_, bic: &str| {
        let identity =
            MemberIdentity { name: "A".into(), bic: Some(bic.into()), clearing_id: None };
        let key = SigningKey::from_bytes(&[1; 32]).get_public_key();
        let id_element = IdElement::EndToEndId;
        let operation = Operation::AddRegisteredMember { identity, key, id_element };
        apply_operation(configuration, OPERATOR, operation)
    };
    let start = Configuration::from_genesis(&create_genesis(None));
    let added = add_member(&start, "ALPICHZZ").unwrap();
    assert_eq!(added.members[6].id_elements, IdElements::from_fn(|_| Some(IdElement::EndToEndId)));
    let removal = Operation::SetStatus { member: AccountId(0), status: AccountStatus::Removed };
    let result = add_member(&apply_operation(&start, OPERATOR, removal).unwrap(), "BKAAZZ00");
    assert!(matches!(result, Err(OperationError::ReopenedAccount(AccountId(0)))), "{result:?}");
}

#[test]
fn extensions_precede_the_released_encoding_and_have_one_encoding() {
    let genesis = Genesis { format_version: 2, ..create_genesis(Some(IdElement::Uetr)) };
    let registered = Configuration::from_genesis(&genesis);
    let unregistered = Configuration::from_genesis(&Genesis { id_element: None, ..genesis });
    let [extended, released] = [&registered, &unregistered].map(wire::to_bytes);
    assert!(released.starts_with(b"\x0b\0\0\0development"));
    let extension = extended.strip_suffix(&released[..]).unwrap();
    assert!(extension.starts_with(b"\xff\xff\xff\xff\x01\0\0\0\0\x06\0\0\0\0\0\x01\0\x01\0"));
    for (bytes, expected) in [(&extended, registered), (&released, unregistered)] {
        assert_eq!(borsh::from_slice::<Configuration>(bytes).unwrap(), expected);
    }
    let no_extension = b"\xff\xff\xff\xff\0\0\0\0";
    let [unknown_account, repeated_account] = [9, 1].map(|account| {
        let mut bytes = extension.to_vec();
        bytes[13] = account;
        bytes
    });
    for prefix in [&no_extension[..], &unknown_account, &repeated_account] {
        assert!(borsh::from_slice::<Configuration>(&[prefix, &released].concat()).is_err());
    }
}

#[test]
fn network_id_covers_the_element_and_version_1_has_none() {
    let genesis = create_genesis(Some(IdElement::Uetr));
    for id_element in [None, Some(IdElement::TransactionId)] {
        let other = Genesis { id_element, ..genesis.clone() };
        assert_ne!(other.compute_network_id(), genesis.compute_network_id());
    }
    let result = Genesis { format_version: 1, ..genesis }.check_structure();
    assert!(matches!(result, Err(GenesisError::UnsupportedIdElement)), "{result:?}");
}
