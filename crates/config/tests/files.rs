//! Round trips and refusals of each file.

use std::{fs, os::unix::fs::PermissionsExt};

use pelham_config::*;
use pelham_crypto::signature::SigningKey;
use pelham_types::{FaultBounds, OPERATOR, ValidatorKeys, development::DevelopmentNetwork};

#[test]
fn paths_are_relative_to_the_configuration_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("bank/validator.toml");
    ValidatorConfig::new("../genesis.json", "validator.key", "/var/data").save(&path).unwrap();
    let config = ValidatorConfig::load(&path).unwrap();
    assert_eq!(config.key_file, directory.path().join("bank/validator.key"));
    assert_eq!(config.genesis_file, directory.path().join("bank/../genesis.json"));
    assert_eq!(config.data_directory.to_str(), Some("/var/data"));
    assert!(config.status_address.ip().is_loopback());
}

#[test]
fn malformed_configuration_names_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.toml");
    let cases = [
        ("genesis_file = 'a'", "missing field `key_file`"),
        ("genesis_file = 'a'\nkeyfile = 'b'", "line 2: unknown field `keyfile`"),
        ("genesis_file = 'a'\nkey_file = 'b'\nformat_version = 2", "format_version 2"),
    ];
    for (content, expected) in cases {
        fs::write(&path, content).unwrap();
        let message = ClientConfig::load(&path).unwrap_err().to_string();
        assert!(message.contains(expected) && message.contains("client.toml"), "{message}");
    }
}

#[test]
fn key_file_is_private_and_never_quoted() {
    let directory = tempfile::tempdir().unwrap();
    let (path, key) = (directory.path().join("client.key"), SigningKey::from_bytes(&[0xab; 32]));
    save_secret(&path, &key).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(load_secret::<SigningKey>(&path).unwrap().to_bytes(), key.to_bytes());

    let errors = [
        load_secret::<ValidatorKeys>(&path).unwrap_err(),
        ClientConfig::load(&path).unwrap_err(),
        load_genesis(&path).unwrap_err(),
    ];
    assert!(errors.iter().all(|error| !error.to_string().contains("abab")), "{errors:?}");
    for mode in [0o640, 0o604, 0o620] {
        fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
        assert!(matches!(load_secret::<SigningKey>(&path), Err(ConfigError::ExposedSecret { .. })));
    }
}

#[test]
#[ignore = "needs root"]
fn key_file_that_root_grants_to_the_group_of_the_process_is_read() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.key");
    save_secret(&path, &SigningKey::from_bytes(&[0xab; 32])).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o440)).unwrap();
    load_secret::<SigningKey>(&path).unwrap();
    std::os::unix::fs::chown(&path, None, Some(54_321)).unwrap();
    assert!(matches!(load_secret::<SigningKey>(&path), Err(ConfigError::ExposedSecret { .. })));
}

#[test]
fn key_determines_the_member() {
    let directory = tempfile::tempdir().unwrap();
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    let generated = DevelopmentNetwork::generate(bounds, &mut rand::rng());
    let config = ClientConfig::new(directory.path().join("genesis"), directory.path().join("key"));
    save_genesis(&config.genesis_file, &generated.genesis).unwrap();
    assert_eq!(load_genesis(&config.genesis_file).unwrap(), generated.genesis);
    let cases = [
        (&generated.client_keys[4], Some(4)),
        (&generated.operator_key, Some(OPERATOR.0)),
        (&generated.validator_keys[4].identity, None),
    ];
    for (key, expected) in cases {
        save_secret(&config.key_file, key).unwrap();
        assert_eq!(
            config.load_credentials().ok().map(|credentials| credentials.member.0),
            expected
        );
    }
}

#[test]
fn saving_a_secret_removes_only_abandoned_copies_of_secrets() {
    let directory = tempfile::tempdir().unwrap();
    let (path, key) = (directory.path().join("client.key"), SigningKey::from_bytes(&[7; 32]));
    save_secret(&path, &key).unwrap();
    let content = fs::read(&path).unwrap();
    let cases = [
        (".tmpAAAAA1", &content[..], false),
        (".tmpAAAAA2", &content[..content.len() - 9], false),
        (".tmpLOCKED", &content[..], true),
        (".tmpAAAAA3", b"{\"format_version\": 1, \"proposal\": {}}", true),
        (".tmp-backup.key", &content[..], true),
    ];
    for (name, content, _) in cases {
        fs::write(directory.path().join(name), content).unwrap();
    }
    let other_writer = fs::File::open(directory.path().join(".tmpLOCKED")).unwrap();
    other_writer.lock().unwrap();
    save_secret(&path, &key).unwrap();
    for (name, _, is_kept) in cases {
        assert_eq!(directory.path().join(name).exists(), is_kept, "{name}");
    }
}
