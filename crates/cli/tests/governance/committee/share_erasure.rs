//! No share outlives its epoch or its plan.

use std::{fs, net::TcpListener, time::Duration};

use pelham_client::ReadOptions;
use pelham_config::ValidatorConfig;
use pelham_resharing::CommitteeClient;
use pelham_types::{CommitteeProof, ValidatorIndex};
use serde_json::Value;

use crate::{
    OPERATOR,
    support::{TIMEOUT, TestCluster, wait_until},
};

#[test]
fn start_removes_the_copy_that_an_interrupted_write_has_left() {
    let mut test = TestCluster::create();
    let copy = test.get_path("cluster/members/0/.tmpAb3dE9");
    fs::copy(test.get_path("cluster/members/0/validator.key"), &copy).unwrap();
    test.spawn_validator(0, &[]);
    wait_until("validator 0 runs", || test.fetch_page(0, "/healthz"));
    assert!(!copy.exists());
}

#[test]
fn replaced_validator_erases_its_share_although_its_addresses_are_taken() {
    let mut test = TestCluster::start();
    let config_file = test.cluster.get_validator_config_file(ValidatorIndex(2));
    let (config, keys) = (ValidatorConfig::load(&config_file).unwrap(), test.read_key_file(2));
    let share = test.read_secret(2, "share");
    test.kill_validators([2]);
    let (card, _) = test.start_candidate(2);
    test.apply_change(&format!("committee change --replace {card}"));
    test.wait_for_epoch(0..6, 1);

    let _successor = test.take_validator(2);
    config.save(&config_file).unwrap();
    let service_address = test.cluster.get_network().genesis.members[2].service_address.clone();
    for address in [service_address, config.status_address.to_string()] {
        let _listener = TcpListener::bind(address).unwrap();
        fs::write(&config.key_file, &keys).unwrap();
        _ = fs::remove_file(config.data_directory.join("epoch"));
        test.spawn_validator(2, &[]);
        assert_eq!(test.take_validator(2).wait_for_exit(TIMEOUT).unwrap().code(), Some(1));
        assert!(!test.read_key_file(2).contains(&share), "the key file has the old share");
    }
}

#[test]
fn replaced_plan_loses_its_shares_and_gets_no_new_ones_even_after_a_crash() {
    let mut test = TestCluster::start();
    let apply_plan = |test: &TestCluster, name: &str| {
        test.run_as(OPERATOR, &format!("committee change --proposal {name}")).expect_exit(0);
        test.apply_change(&format!("approve {name}"))["height"].as_u64().unwrap()
    };
    let min_height = apply_plan(&test, "first.json");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let proof = runtime.block_on(async {
        let client = test.cluster.create_client(pelham_types::OPERATOR).unwrap();
        let certified = client.fetch_configuration(ReadOptions { validator: None, min_height });
        CommitteeProof::from_configuration(certified.await.unwrap())
    });
    let reshare_key = |test: &TestCluster| {
        let key = test
            .cluster
            .load_credentials(pelham_types::OPERATOR)
            .unwrap()
            .get_signing_key()
            .clone();
        let client = CommitteeClient::new(test.cluster.get_network().clone(), key.into());
        runtime.block_on(client.reshare_key(proof.clone(), Duration::from_secs(30))).unwrap()
    };
    let has_pending_share =
        |test: &TestCluster, index| test.read_key_file(index).contains("pending");
    reshare_key(&test).unwrap();
    assert!((0..6).all(|index| has_pending_share(&test, index)));

    apply_plan(&test, "second.json");
    wait_until("the shares of the first plan are erased", || {
        (0..6).all(|index| !has_pending_share(&test, index)).then_some(())
    });
    assert_eq!(reshare_key(&test).unwrap_err().count, 0);
    test.kill_validators(0..6);
    (0..6).for_each(|index| test.spawn_validator(index, &[]));
    assert_eq!(reshare_key(&test).unwrap_err().count, 0);
}

#[test]
fn replaced_validator_returns_if_a_later_epoch_lists_its_keys_again() {
    let mut test = TestCluster::start();
    let config_file = test.cluster.get_validator_config_file(ValidatorIndex(2));
    let config = fs::read(&config_file).unwrap();
    let original =
        test.run_json("cluster/operator", "committee show", 0)["roster"]["seats"][2].take();
    let (card, predecessor) = test.start_candidate(2);
    test.apply_change(&format!("committee change --replace {card}"));
    assert_eq!(predecessor.unwrap().wait_for_exit(TIMEOUT).unwrap().code(), Some(1));
    test.wait_for_epoch(0..6, 1);

    let mut content: Value =
        serde_json::from_slice(&fs::read(test.get_path(&card)).unwrap()).unwrap();
    content["seat"] = original;
    fs::write(test.get_path("original.json"), content.to_string()).unwrap();
    test.apply_change("committee change --replace original.json --step-timeout 3");
    test.wait_for_epoch([0, 1, 3, 4, 5], 2);
    fs::write(&config_file, config).unwrap();
    test.spawn_validator(2, &[]);
    test.wait_for_epoch([2], 2);
}
