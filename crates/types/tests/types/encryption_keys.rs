//! An encryption key is registered only together with its signing key.

use pelham_crypto::signature::{PublicKey, SigningKey};
use pelham_types::{
    AccountId, BlockVersion, ClientKey, ClientKeys, Configuration, Digest, FaultBounds, Genesis,
    IdElement, MemberIdentity, NewMember, OPERATOR, Operation, OperationContext, PublicKeyPair,
    development::DevelopmentNetwork, wire,
};

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_bytes(&[seed; 32])
}

fn create_pair() -> PublicKeyPair {
    ClientKey::Separate { signing_key: create_key(1), decryption_key: create_key(2) }
        .get_public_pair()
}

fn create_genesis() -> Genesis {
    let bounds = FaultBounds::from_validator_count(6).expect("six validators are valid");
    DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis
}

fn apply_operation(configuration: &Configuration, operation: &Operation) -> Option<Configuration> {
    let context = OperationContext {
        network_id: Digest::ZERO,
        height: 1,
        time_ms: 0,
        block_digest: Digest::ZERO,
        block_version: BlockVersion::CURRENT,
        debtor: AccountId(0),
        has_balance: &|_| false,
    };
    configuration.apply_operation(operation, &context).ok()
}

#[test]
fn each_operation_that_adds_a_key_can_register_its_encryption_key() {
    let (configuration, pair) = (Configuration::from_genesis(&create_genesis()), create_pair());
    let (key, identity) =
        (pair.key, MemberIdentity { name: "New".into(), bic: None, clearing_id: None });
    for base in [
        Operation::build_rotation(&Digest::ZERO, AccountId(0), &create_key(1)),
        Operation::ReplaceKey { member: AccountId(0), key: Some(key) },
        Operation::AddMember { identity: identity.clone(), key },
        Operation::AddMembers(vec![NewMember {
            identity: identity.clone(),
            key,
            id_element: None,
        }]),
        Operation::AddRegisteredMember { identity, key, id_element: IdElement::Uetr },
        Operation::ChangeOperators { added: vec![key], revoked: vec![], threshold: None },
        Operation::ChangeOperatorsWithSpareKey {
            added: vec![key],
            revoked: vec![],
            threshold: None,
        },
    ] {
        let operation = base.clone().with_encryption_keys([pair]);
        assert_eq!(borsh::from_slice::<Operation>(&wire::to_bytes(&operation)).unwrap(), operation);
        for debtor in [AccountId(0), OPERATOR] {
            assert_eq!(operation.is_allowed_for(debtor), base.is_allowed_for(debtor));
        }
        let next = apply_operation(&configuration, &operation).unwrap();
        assert_eq!(next.get_public_pair(key), pair);
        assert_eq!(borsh::from_slice::<Configuration>(&wire::to_bytes(&next)).unwrap(), next);
        assert_ne!(
            next.compute_digest(),
            apply_operation(&configuration, &base).unwrap().compute_digest()
        );
    }
}

#[test]
fn no_operation_sets_the_encryption_key_of_another_key() {
    let (genesis, pair) = (create_genesis(), create_pair());
    let configuration = Configuration::from_genesis(&genesis);
    let rotation = Operation::build_rotation(&Digest::ZERO, AccountId(0), &create_key(1));
    for invalid in [
        PublicKeyPair { key: genesis.members[1].client_key, ..pair },
        PublicKeyPair { key: create_key(3).get_public_key(), ..pair },
        PublicKeyPair { encryption_key: Some(PublicKey([0; 32])), ..pair },
    ] {
        assert!(
            apply_operation(&configuration, &rotation.clone().with_encryption_keys([invalid]))
                .is_none()
        );
    }
    for base in [rotation.with_encryption_keys([pair]), Operation::ResetLedgerTime] {
        let bytes = wire::to_bytes(&base.with_encryption_keys([pair]));
        assert!(borsh::from_slice::<Operation>(&bytes).is_err());
    }
}

#[test]
fn network_id_covers_the_encryption_keys_of_the_genesis() {
    let (genesis, encryption_key) = (create_genesis(), create_key(2).get_public_key());
    let add_key =
        |key| Genesis { encryption_keys: [(key, encryption_key)].into(), ..genesis.clone() };
    let changed = add_key(genesis.members[1].client_key);
    changed.check_structure().unwrap();
    assert_ne!(changed.compute_network_id(), genesis.compute_network_id());
    let configuration = Configuration::from_genesis(&changed);
    assert_eq!(configuration.find_encryption_key(AccountId(1)), Some((0, encryption_key)));
    add_key(genesis.members[1].validator_key).check_structure().unwrap_err();
    Genesis { format_version: 1, id_element: None, ..changed }.check_structure().unwrap_err();
}

#[test]
fn key_file_of_an_earlier_release_signs_and_decrypts_with_one_key() {
    let [current, retired] = ["01", "02"].map(|byte| byte.repeat(32));
    let text = format!(r#"{{"current":"{current}","retired":["{retired}"]}}"#);
    let keys: ClientKeys = serde_json::from_str(&text).unwrap();
    assert_eq!(keys.get_current().get_public_pair().encryption_key, None);
    assert!(keys.iter().all(|key| keys.find_decryption_key(&key.get_public_key()).is_some()));
    assert_eq!(serde_json::to_string(&keys).unwrap(), text);
}
