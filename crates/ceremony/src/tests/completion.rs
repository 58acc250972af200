//! Ceremonies with honest members, interruptions and wrong inputs.

use std::fs;

use pelham_config::{ClientConfig, ValidatorConfig, load_network, load_secret};
use pelham_crypto::Digest;
use pelham_types::{
    AccountId, Cryptography, OPERATOR, ValidatorCryptography, ValidatorIndex, ValidatorKeys,
};

use super::{Fixture, MEMBER_COUNT, assert_error};
use crate::Report;
use crate::directory::PrivateDirectory;

fn replace_in_file(fixture: &Fixture, name: &str, old_text: &str, new_text: &str) {
    let text = fs::read_to_string(fixture.get_path(name)).unwrap();
    assert!(text.contains(old_text));
    fs::write(fixture.get_path(name), text.replace(old_text, new_text)).unwrap();
}

#[test]
fn six_members_install_keys_that_certify() {
    let fixture = Fixture::new();
    let network_id = fixture.complete_ceremony();
    let mut shares = Vec::new();
    for index in 0..MEMBER_COUNT {
        let directory = fixture.get_path(index);
        let client = ClientConfig::load(&directory.join("client.toml")).unwrap();
        let credentials = client.load_credentials().unwrap();
        assert_eq!((credentials.member, credentials.network.id), (AccountId(index), network_id));
        let config = ValidatorConfig::load(&directory.join("validator.toml")).unwrap();
        assert!(fs::read_dir(&config.data_directory).unwrap().next().is_some());
        assert!(!directory.join("pending").exists());
        let keys = load_secret(&config.key_file).unwrap();
        let validator = ValidatorCryptography::new(credentials.network, keys).unwrap().unwrap();
        shares.push((ValidatorIndex(index), validator.sign_share(&Digest::ZERO)));
    }
    let network = load_network(&fixture.get_path("0/genesis.json")).unwrap();
    assert!(!network.genesis.is_development);
    assert_eq!(network.genesis_configuration.rule_version, pelham_types::RULE_VERSION_5);
    assert!(network.committee.combine_shares(&Digest::ZERO, &shares[2..]).is_some());
    let operator = ClientConfig::load(&fixture.get_path("operator/client.toml")).unwrap();
    assert_eq!(operator.load_credentials_for(network).unwrap().member, OPERATOR);
}

#[test]
fn exchange_contains_no_secret_key() {
    let fixture = Fixture::new();
    fixture.complete_ceremony();
    let mut text = fs::read_to_string(fixture.get_path("exchange/plan.json")).unwrap();
    for step in ["commitment", "dealing", "verdict", "confirmation"] {
        for index in 0..MEMBER_COUNT {
            text += &fs::read_to_string(fixture.get_path(format!("exchange/{step}/{index}.json")))
                .unwrap();
        }
    }
    let keys: ValidatorKeys = load_secret(&fixture.get_path("0/validator.key")).unwrap();
    assert!(text.contains(&keys.identity.get_public_key().to_string()));
    for secret in [keys.identity.to_bytes(), keys.ring.to_bytes(), keys.share.to_bytes()] {
        assert!(!text.contains(&hex::encode(secret)));
    }
}

#[test]
fn waiting_members_finish_in_one_run_each() {
    let fixture = Fixture::new();
    std::thread::scope(|scope| {
        for index in 0..MEMBER_COUNT {
            let (fixture, command) =
                (&fixture, format!("run --directory ROOT/{index} --wait-seconds 120"));
            scope.spawn(move || {
                assert!(matches!(fixture.run_with_plan(&command), Ok(Report::Confirmed { .. })))
            });
        }
    });
}

#[test]
fn ceremony_resumes_after_loss_of_all_exchanged_messages() {
    let fixture = Fixture::new();
    let expected = Report::Waiting {
        step: "commitment",
        missing_members: vec![
            ValidatorIndex(1),
            ValidatorIndex(2),
            ValidatorIndex(3),
            ValidatorIndex(4),
            ValidatorIndex(5),
        ],
    };
    assert_eq!(fixture.run_member(0).unwrap(), expected);
    for index in (0..MEMBER_COUNT).cycle().take(15) {
        fixture.run_member(index).unwrap();
    }
    let dealing = fs::read(fixture.get_path("exchange/dealing/2.json")).unwrap();
    for step in ["commitment", "dealing", "verdict"] {
        fs::remove_dir_all(fixture.get_path(format!("exchange/{step}"))).unwrap();
    }
    // Member 1 also crashed after it saved its outcome and before it saved its verdict.
    fs::remove_file(fixture.get_path(format!("1/sent/{}/verdict.json", fixture.plan_hash)))
        .unwrap();
    fixture.complete_ceremony();
    assert_eq!(fs::read(fixture.get_path("exchange/dealing/2.json")).unwrap(), dealing);
    fs::remove_dir_all(fixture.get_path("exchange/confirmation")).unwrap();
    fixture.complete_ceremony();
}

#[test]
fn finished_member_restores_all_of_its_messages_without_its_key_file() {
    let fixture = Fixture::new();
    let network_id = fixture.complete_ceremony();
    fs::remove_file(fixture.get_path("3/validator.key")).unwrap();
    let paths = ["commitment", "dealing", "verdict", "confirmation"]
        .map(|step| fixture.get_path(format!("exchange/{step}/3.json")));
    let read_messages = || paths.each_ref().map(|path| fs::read(path).ok());
    let expected = read_messages();
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    let report = fixture.run_member(3).unwrap();
    assert!(matches!(report, Report::Confirmed { network_id: id, .. } if id == network_id));
    assert_eq!(read_messages(), expected);
}

#[test]
fn finished_member_never_gets_a_second_first_log() {
    let mut fixture = Fixture::new();
    fixture.complete_ceremony();
    fs::remove_dir_all(fixture.get_path("0/data")).unwrap();
    assert!(matches!(fixture.run_member(0), Ok(Report::Confirmed { .. })));
    fs::remove_file(fixture.get_path("0/genesis.json")).unwrap();
    assert_error(fixture.run_member(0), "member.key");
    assert!(!fixture.get_path("0/data").exists());
    assert_error(fixture.generate_keys(1, ""), "genesis.json already exists");
    assert_error(fixture.generate_keys(0, ""), "validator.key already exists");
    fixture.replace_plan();
    assert_error(fixture.run_member(1), "genesis.json already exists");
}

#[test]
fn verify_rejects_a_changed_genesis() {
    let fixture = Fixture::new();
    fixture.complete_ceremony();
    let verify_genesis =
        |index| fixture.run_with_plan(&format!("verify --genesis ROOT/{index}/genesis.json"));
    assert!(matches!(verify_genesis(0), Ok(Report::Confirmed { .. })));
    replace_in_file(&fixture, "0/genesis.json", "127.0.0.1:7403", "127.0.0.2:7403");
    assert_error(verify_genesis(0), "is not the genesis");
    let other = Fixture::new();
    other.complete_ceremony();
    fs::copy(other.get_path("0/genesis.json"), fixture.get_path("1/genesis.json")).unwrap();
    assert_error(verify_genesis(1), "is not the genesis");
}

#[test]
fn invalid_cards_and_plans_are_refused() {
    let fixture = Fixture::new();
    assert_error(fixture.generate_keys(0, "--bic SHORT"), "must have 8 or 11");
    assert_error(
        fixture.run_command("operator-keygen --directory ROOT/0"),
        "client.toml already exists",
    );
    assert_error(fixture.create_plan(""), "plan.json already exists");
    assert_error(fixture.create_plan("ROOT/0/member.json"), "occurs more than once");
    assert_error(fixture.create_plan("--byzantine 2 --silenced 1"), "exceeds n - f - k");
    replace_in_file(&fixture, "1/member.json", "7401", "7409");
    assert_error(fixture.create_plan(""), "a signature does not match");
    fixture.generate_keys(6, "").unwrap();
    assert_error(fixture.run_member(6), "the plan lacks the keys");
    replace_in_file(&fixture, "exchange/plan.json", "EUR", "USD");
    assert_error(fixture.run_member(0), "ask the other members for the plan");
}

#[test]
fn damaged_messages_name_the_file_and_blame_no_member() {
    let fixture = Fixture::new();
    fixture.run_member(1).unwrap();
    let path = fixture.get_path("exchange/commitment/2.json");
    fs::copy(fixture.get_path("exchange/commitment/1.json"), &path).unwrap();
    assert_error(fixture.run_member(0), "2.json lacks member 2's signature");
    fs::write(&path, "[".repeat(100_000)).unwrap();
    assert_error(fixture.run_member(0), "2.json is not a valid ceremony file");
    fs::write(&path, " ".repeat(2 << 20)).unwrap();
    assert_error(fixture.run_member(0), "exceeds 1048576 bytes");
    fixture.run_member(2).unwrap();
    fixture.complete_ceremony();
}

#[test]
fn directory_admits_one_command_at_a_time() {
    let fixture = Fixture::new();
    let _directory = PrivateDirectory::open(&fixture.get_path(0)).unwrap();
    assert_error(fixture.run_member(0), "another ceremony command");
}

#[test]
fn copied_genesis_does_not_count_as_an_installation() {
    let fixture = Fixture::new();
    let get_genesis_path = |index| fixture.get_path(format!("{index}/genesis.json"));
    let is_installed = |index: &u16| {
        fixture.run_member(*index).unwrap();
        get_genesis_path(*index).exists()
    };
    let installed_index = (0..MEMBER_COUNT).cycle().take(100).find(is_installed).unwrap();
    let index = (installed_index + 1) % MEMBER_COUNT;
    fs::copy(get_genesis_path(installed_index), get_genesis_path(index)).unwrap();
    assert_error(fixture.run_member(index), "validator.key is missing");
    fs::remove_file(get_genesis_path(index)).unwrap();
    fixture.complete_ceremony();
    load_secret::<ValidatorKeys>(&fixture.get_path(format!("{index}/validator.key"))).unwrap();
}

#[test]
fn existing_data_directory_does_not_count_as_a_first_log() {
    let fixture = Fixture::new();
    fs::create_dir(fixture.get_path("1/data")).unwrap();
    fs::create_dir_all(fixture.get_path("2/data/lost+found")).unwrap();
    for index in (0..MEMBER_COUNT).cycle().take(5 * usize::from(MEMBER_COUNT)) {
        assert!(fixture.run_member(index).is_ok() || index == 2);
    }
    assert_error(fixture.run_member(2), "holds no first log");
    fs::copy(fixture.get_path("0/genesis.json"), fixture.get_path("2/genesis.json")).unwrap();
    assert_error(fixture.run_member(2), "validator.key is missing");
    fs::remove_file(fixture.get_path("2/genesis.json")).unwrap();
    fs::remove_dir_all(fixture.get_path("2/data")).unwrap();

    let other = Fixture::new();
    other.complete_ceremony();
    fs::rename(other.get_path("2/data"), fixture.get_path("2/data")).unwrap();
    assert_error(fixture.run_member(2), "holds no first log");
    fs::remove_dir_all(fixture.get_path("2/data")).unwrap();
    fixture.complete_ceremony();
    let count_files =
        |index| fs::read_dir(fixture.get_path(format!("{index}/data"))).unwrap().count();
    assert_eq!([1, 2].map(count_files), [count_files(0); 2]);
}
