//! Client and operator keys sign in a PKCS#11 token, and a failure of the token loses no payment.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    process::Command,
    thread,
};

use pelham_config::{PRIVATE_MODE, load_secret, write_atomically};
use pelham_types::{ClientKey, ClientKeys};
use serde_json::json;

use crate::{
    KEY_REFUSED, OPERATOR,
    connector::TestConnector,
    support::{CommandResult, TestCluster, wait_until},
};

const PIN: &str = "271828";
const KEY_FILE: &str = "cluster/members/0/client.key";
const PAYMENT: &str = "transfer --amount 5 --currency EUR --payload message";
/// A PKCS#11 library that forwards each call to `LIBRARY`, but only reports `C_Finalize`.
const PROXY_SOURCE: &str = r#"
#include <dlfcn.h>
#include <stdio.h>
static struct list { unsigned char version[2]; void *functions[68]; } proxy, *token;
static long report_finalization(void *reserved) { return fputs("C_Finalize\n", stderr) < 0; }
long C_GetFunctionList(struct list **result) {
    ((long (*)(struct list **))dlsym(dlopen("LIBRARY", RTLD_NOW), "C_GetFunctionList"))(&token);
    proxy = *token;
    proxy.functions[1] = report_finalization;
    *result = &proxy;
    return 0;
}
"#;

/// Creates a token for the commands of `test`, and returns the option that selects it.
fn create_token(test: &mut TestCluster) -> String {
    let [configuration_file, token_directory, pin_file] =
        ["softhsm.conf", "tokens", "pin"].map(|name| test.get_path(name).display().to_string());
    fs::create_dir(&token_directory).unwrap();
    fs::write(&configuration_file, format!("directories.tokendir = {token_directory}\n")).unwrap();
    write_pin(test, PIN);
    fs::write(test.get_path("message"), "invoice 4711").unwrap();
    test.environment.push(("SOFTHSM2_CONF".into(), configuration_file));
    let mut command = Command::new("softhsm2-util");
    command.args(["--init-token", "--free", "--label", "bank", "--so-pin", "314159", "--pin", PIN]);
    CommandResult::from(command.envs(test.environment.clone()).output().unwrap()).expect_exit(0);
    // Each distribution installs the library below the prefix of the program.
    let directories = Vec::from_iter(std::env::split_paths(&std::env::var_os("PATH").unwrap()));
    let library = (directories.iter().map(|path| path.join("../lib/softhsm/libsofthsm2.so")))
        .find(|path| path.exists())
        .unwrap();
    format!(
        "--signing-key pkcs11:token=bank?module-path={}&pin-source={pin_file}",
        library.display()
    )
}

fn write_pin(test: &TestCluster, pin: &str) {
    write_atomically(&test.get_path("pin"), format!("{pin}\n").as_bytes(), PRIVATE_MODE).unwrap();
}

fn is_in_token(path: &Path) -> bool {
    matches!(load_secret::<ClientKeys>(path).unwrap().get_current(), ClientKey::Token { .. })
}

/// Asserts that the client in `directory` decrypts the payload of the transfer that `query` names.
#[track_caller]
fn expect_payload(test: &TestCluster, directory: &str, query: &str) {
    test.run_json(directory, &format!("lookup {query} --payload received"), 0);
    assert_eq!(fs::read(test.get_path("received")).unwrap(), b"invoice 4711");
    fs::remove_file(test.get_path("received")).unwrap();
}

#[test]
#[ignore = "needs softhsm2-util"]
fn member_moves_its_key_into_a_token_and_keeps_its_payloads() {
    let mut test = TestCluster::start();
    let option = create_token(&mut test);
    let pay = |debtor, arguments| test.run_as(debtor, &format!("{PAYMENT} --json {arguments}"));
    pay(0, "--to 1 --id before").expect_exit(0);
    test.copy_key(KEY_FILE, "old");
    let connector = TestConnector::start(&test, 0, "");
    for arguments in [&*option, ""] {
        test.run_as(0, &format!("key rotate {arguments}")).expect_exit(0);
        assert!(is_in_token(&test.get_path(KEY_FILE)));
    }
    pay(0, "--to 1 --id outgoing").expect_exit(0);
    pay(1, "--to 0 --id incoming").expect_exit(0);
    for query in ["before", "outgoing", "incoming --debtor 1"] {
        expect_payload(&test, "cluster/members/0", query);
    }
    expect_payload(&test, "cluster/members/1", "outgoing --debtor 0");
    for arguments in ["--to 1 --id before", "--to 1 --id outgoing"] {
        assert_eq!(pay(0, arguments).expect_json(0)["already_settled"], true);
    }
    let transfer = json!({"id": "A", "creditor": 1, "amount": "1", "currency": "EUR"});
    connector.post_body("/v1/transfers", transfer).expect_json(200);
    test.run_command("balance --config old/client.toml").expect_error(2, KEY_REFUSED);

    write_pin(&test, "000000");
    test.run_as(0, "balance").expect_error(2, "the PIN is incorrect");
}

#[test]
#[ignore = "needs softhsm2-util"]
fn key_is_in_the_file_only_on_request() {
    let mut test = TestCluster::start();
    let option = create_token(&mut test);
    test.run_as(0, "key generate").expect_exit(0);
    test.run_as(0, "key rotate --id A").expect_exit(0);
    let rotate_key = |arguments: &str| test.run_as(0, &format!("key rotate --json {arguments}"));
    assert_eq!(rotate_key(&format!("--id A {option}")).expect_json(1)["outcome"], "conflict");
    for _ in 0..2 {
        assert_eq!(rotate_key(&format!("--id B {option}")).expect_json(0)["outcome"], "applied");
    }
    assert_eq!(rotate_key("--id B --signing-key file").expect_json(1)["outcome"], "conflict");

    test.run_as(0, "key generate").expect_exit(0);
    let keys: ClientKeys = load_secret(&test.get_path(KEY_FILE)).unwrap();
    assert!(matches!(keys.get_pending(), [ClientKey::Separate { .. }, ClientKey::Token { .. }]));
}

#[test]
#[ignore = "needs softhsm2-util"]
fn operators_and_a_new_member_register_keys_of_a_token() {
    let mut test = TestCluster::start();
    let option = create_token(&mut test);
    test.apply_change(&format!("key rotate {option}"));
    test.create_client_directory(
        "new",
        &format!("member keygen --name New --bic NEWBCHZZ {option}"),
    );
    test.apply_change("member add --member new/account.json");
    test.run_as(
        OPERATOR,
        "fund --member NEWBCHZZ --amount 9 --currency EUR --id A --payload message",
    )
    .expect_exit(0);
    expect_payload(&test, "new", "A --debtor operator");
    test.run_json("new", &format!("{PAYMENT} --to 1 --id B"), 0);
    test.apply_change("committee change");
    test.wait_for_epoch(0..6, 1);

    test.create_client_directory("second", &format!("ceremony operator-keygen {option}"));
    test.apply_change(
        "operator change --add second/operator.json --threshold 2 --allow-no-spare-key",
    );
    let funding = "fund --member 1 --amount 9 --currency EUR --id C --proposal funding.json";
    assert_eq!(test.run_json("cluster/operator", funding, 0)["outcome"], "proposed");
    assert_eq!(test.run_json("second", "approve funding.json", 0)["outcome"], "settled");
    assert!(
        ["new/client.key", "second/operator.key"].iter().all(|x| is_in_token(&test.get_path(x)))
    );
    test.stop_and_audit(0);
}

#[test]
#[ignore = "needs softhsm2-util"]
fn member_recovers_from_a_lost_key_file_and_from_a_lost_token() {
    let mut test = TestCluster::start();
    let option = create_token(&mut test).replace("token=bank", "token=bank;object=first");
    test.run_as(0, &format!("key rotate {option}")).expect_exit(0);
    fs::remove_file(test.get_path(KEY_FILE)).unwrap();
    test.run_as(0, &format!("key generate {option}")).expect_exit(0);
    test.run_as(0, &format!("{PAYMENT} --to 1 --id A")).expect_error(3, "lacks the secret");
    test.run_as(0, "key rotate").expect_exit(0);
    test.run_as(0, &format!("{PAYMENT} --to 1 --id A")).expect_exit(0);

    fs::remove_dir_all(test.get_path("tokens")).unwrap();
    fs::create_dir(test.get_path("tokens")).unwrap();
    test.run_as(0, "balance").expect_error(2, "no token matches");
    let key = test.run_as(0, "key generate --signing-key file").expect_exit(0).stdout;
    test.apply_change(&format!("member replace-key --member 0 --key {key}"));
    assert_eq!(test.pay_one_euro(0, 1), "settled");
    expect_payload(&test, "cluster/members/0", "A");
}

#[test]
#[ignore = "needs softhsm2-util"]
fn payments_wait_for_a_token_that_fails_and_then_hangs() {
    let mut test = TestCluster::start();
    let option = create_token(&mut test);
    test.run_as(0, &format!("key rotate {option}")).expect_exit(0);
    // Any call into the token on the runtime's only thread would stop the health checks.
    test.environment.push(("TOKIO_WORKER_THREADS".into(), "1".into()));
    let mut command = test.build_client_command(0, "connector --timeout 80");
    command.env("PELHAM_LOG", "info,pelham_signer=debug,pelham_connector::request=off");
    command.stderr(File::create(test.get_path("connector.log")).unwrap());
    let connector = TestConnector::spawn(command);
    let pay = |id: &str| {
        let transfer = json!({"id": id, "creditor": 1, "amount": "1", "currency": "EUR"});
        connector.post_body("/v1/transfers", transfer).expect_json(200)
    };
    let wait_for_log = |text, payment: &thread::ScopedJoinHandle<_>| {
        wait_until(text, || {
            connector.get_path("/healthz").expect_text(200);
            assert!(!payment.is_finished(), "the payment has ended before the log has {text:?}");
            let log = fs::read_to_string(test.get_path("connector.log")).unwrap();
            log.contains(text).then_some(())
        });
    };
    pay("A");

    let [token_directory, hidden_directory, pin_file] =
        ["tokens", "hidden", "pin"].map(|name| test.get_path(name));
    fs::rename(&token_directory, &hidden_directory).unwrap();
    fs::create_dir(&token_directory).unwrap();
    thread::scope(|scope| {
        let payment = scope.spawn(|| pay("B"));
        wait_for_log("no token matches", &payment);
        // A session that has outlived the token's absence would sign without a login.
        wait_for_log("reset the PKCS#11 library", &payment);
        connector.get_path("/readyz").expect_text(503);

        // A login now blocks while it reads its PIN.
        fs::remove_file(&pin_file).unwrap();
        assert!(
            Command::new("mkfifo").arg("--mode=600").arg(&pin_file).status().unwrap().success()
        );
        let mut pipe = File::options().read(true).write(true).open(&pin_file).unwrap();
        fs::rename(&hidden_directory, &token_directory).unwrap();
        wait_for_log("no signature within", &payment);
        assert!(!payment.is_finished());

        write_pin(&test, PIN);
        pipe.write_all(PIN.as_bytes()).unwrap();
        drop(pipe);
        assert_eq!(payment.join().unwrap()["outcome"], "settled");
    });
    wait_until("the connector is ready", || {
        (connector.get_path("/readyz").status == 200).then_some(())
    });
    assert!(test.run_as(0, "balance").expect_exit(0).stdout.contains("999998.00"));
}

fn remove_token(test: &TestCluster) {
    fs::rename(test.get_path("tokens"), test.get_path("removed")).unwrap();
    fs::create_dir(test.get_path("tokens")).unwrap();
}

#[test]
#[ignore = "needs softhsm2-util"]
fn idle_connector_becomes_unready_without_its_token() {
    let mut test = TestCluster::start();
    let option = create_token(&mut test);
    test.run_as(0, &format!("key rotate {option}")).expect_exit(0);
    let connector = TestConnector::start(&test, 0, "");
    let wait_for_status = |status| {
        let description = format!("/readyz returns {status}");
        wait_until(&description, || (connector.get_path("/readyz").status == status).then_some(()));
    };
    wait_for_status(200);
    remove_token(&test);
    wait_for_status(503);
}

#[test]
#[ignore = "needs softhsm2-util"]
fn revocation_is_detected_after_a_retired_key_is_deleted() {
    let mut test = TestCluster::start();
    let option = create_token(&mut test);
    for arguments in [&*option, "--signing-key file"] {
        test.run_as(0, &format!("key rotate {arguments}")).expect_exit(0);
    }
    remove_token(&test);
    test.apply_change("member revoke-key --member 0");
    test.run_as(0, "balance").expect_error(2, KEY_REFUSED);
}

#[test]
#[ignore = "needs softhsm2-util"]
fn token_outage_is_no_revocation_beside_an_uninstalled_key() {
    let mut test = TestCluster::start();
    let option = create_token(&mut test);
    test.run_as(0, &format!("key rotate {option}")).expect_exit(0);
    test.run_as(0, "key generate --signing-key file").expect_exit(0);
    remove_token(&test);
    test.run_as(0, "balance --timeout 8").expect_exit(3);
}

#[test]
#[ignore = "needs softhsm2-util"]
fn command_finalizes_its_library() {
    let mut test = TestCluster::create();
    let option = create_token(&mut test);
    let library = option.split(['=', '&']).nth(2).unwrap();
    let [source_file, proxy_file] = ["proxy.c", "proxy.so"].map(|name| test.get_path(name));
    fs::write(&source_file, PROXY_SOURCE.replace("LIBRARY", library)).unwrap();
    let mut command = Command::new("cc");
    command.args(["-shared", "-fPIC", "-o"]).args([&proxy_file, &source_file]);
    CommandResult::from(command.output().unwrap()).expect_exit(0);
    let option = option.replace(library, proxy_file.to_str().unwrap());
    let result = test.run_as(0, &format!("key generate {option}")).expect_exit(0);
    assert!(result.stderr.contains("C_Finalize"), "{}", result.stderr);
}
