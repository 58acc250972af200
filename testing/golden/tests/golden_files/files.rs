//! Today's libraries read the released genesis, keys, configuration and receipts.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::fs;

use pelham_config::{ClientConfig, ValidatorConfig, load_network, load_secret};
use pelham_golden::RELEASE_0_1;
use pelham_types::{
    AccountId, OPERATOR, Outcome, Receipt, ValidatorCryptography, ValidatorIndex, ValidatorKeys,
    derive_transfer_id,
};

#[test]
fn genesis_keys_and_configuration_have_their_released_meaning() {
    let directory = RELEASE_0_1.extract_network();
    let network = load_network(&directory.path().join("genesis.json")).unwrap();
    assert_eq!(network.id.to_string(), RELEASE_0_1.network_id);
    assert_eq!((network.bounds.validator_count, network.bounds.quorum), (6, 4));
    assert_eq!(network.genesis.members[2].bic.as_deref(), Some("GLDCZZ00"));

    let load_member = |name: &str| {
        let config = ClientConfig::load(&directory.path().join(name).join("client.toml"));
        config.unwrap().load_credentials().unwrap().member
    };
    assert_eq!(load_member("operator"), OPERATOR);
    for index in 0..6 {
        assert_eq!(load_member(&format!("members/{index}")), AccountId(index));
        let member_directory = directory.path().join(format!("members/{index}"));
        let config = ValidatorConfig::load(&member_directory.join("validator.toml")).unwrap();
        assert_eq!(config.data_directory, member_directory.join("data"));
        assert_eq!(config.status_address.port(), 9402 + 3 * index);
        let keys: ValidatorKeys = load_secret(&config.key_file).unwrap();
        assert_eq!(keys.index, ValidatorIndex(index));
        assert!(ValidatorCryptography::new(network.clone(), keys).unwrap().is_some());
    }
}

#[test]
fn receipts_verify_and_references_map_to_their_released_ids() {
    let directory = RELEASE_0_1.extract_network();
    let network = load_network(&directory.path().join("genesis.json")).unwrap();
    for (reference, debtor, creditor, amount, outcome) in [
        ("funding-0", OPERATOR, 0, 1_000_000, Outcome::Settled),
        ("first", AccountId(0), 1, 10_000, Outcome::Settled),
        ("rejected", AccountId(2), 1, 10_000, Outcome::InsufficientFunds),
        ("repaired", AccountId(1), 2, 2000, Outcome::Settled),
        ("after-checkpoint", AccountId(1), 3, 300, Outcome::Settled),
    ] {
        let content = fs::read(directory.path().join(format!("receipts/{reference}.json")));
        let receipt: Receipt = serde_json::from_slice(&content.unwrap()).unwrap();
        receipt.verify(&network).unwrap();
        let instruction = receipt.entry.instruction;
        assert_eq!(
            (receipt.entry.debtor, instruction.creditor, instruction.amount, receipt.entry.outcome),
            (debtor, AccountId(creditor), amount, outcome)
        );
        assert_eq!(instruction.id, derive_transfer_id(reference));
    }
}
