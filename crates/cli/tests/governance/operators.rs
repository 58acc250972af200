//! Proposals, which need two of three operator keys.

use std::fs;

use pelham_client::Transfer;
use pelham_types::{AccountId, CurrencyCode, derive_transfer_id};

use crate::{KEY_REFUSED, OPERATOR, support::TestCluster};

const FUNDING: &str = "fund --member 2 --amount 250.75 --currency EUR --id deposit-1";

#[test]
fn funding_needs_two_operators_who_see_what_they_sign_and_settles_once() {
    let test = TestCluster::start();
    let get_balance =
        || test.run_json("cluster/members/2", "balance", 0)["balances"]["EUR"].clone();
    test.require_two_operators();
    for arguments in [FUNDING, "currency add CHF", "operator change --threshold 1", "key rotate"] {
        test.run_as(OPERATOR, arguments).expect_error(2, "add --proposal");
    }
    test.run_as(OPERATOR, "resolve deposit-1").expect_error(2, "one operator cannot");
    test.run_as(OPERATOR, &format!("{FUNDING} --proposal funding.json")).expect_exit(0);
    let report = test.run_json("cluster/operator", "approve funding.json", 0);
    assert_eq!(report["description"], "fund Bank 2 [2] (BKACZZ00) by 250.75 EUR");
    assert_eq!(report["approved_by"].as_array().unwrap().len(), 1);
    assert_eq!(test.run_json("second", "approve funding.json --show", 0), report);
    test.run_as(2, "approve funding.json").expect_error(2, "no key that was an operator's");

    let altered = fs::read_to_string(test.get_path("funding.json"))
        .unwrap()
        .replace("\"25075\"", "\"99075\"");
    fs::write(test.get_path("altered.json"), altered).unwrap();
    test.run_command("approve altered.json --config second/client.toml")
        .expect_error(2, "was altered");
    let approve = "approve funding.json --offline --config second/client.toml --digest";
    test.run_command(&format!("{approve} {}", "0".repeat(64)))
        .expect_error(2, "nothing was signed");
    test.run_command(&format!("{approve} {}", report["digest"].as_str().unwrap())).expect_exit(0);
    assert_eq!(get_balance(), "1000000.00");

    assert_eq!(test.run_json("cluster/operator", "approve funding.json", 0)["outcome"], "settled");
    assert_eq!(test.run_json("third", "approve funding.json", 0)["already_settled"], true);
    assert_eq!(get_balance(), "1000250.75");
}

#[test]
fn a_statement_has_the_reference_of_funding_without_a_proposal() {
    let test = TestCluster::start();
    fs::write(test.get_path("advice"), "credit advice").unwrap();
    // As earlier releases sent it.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let unreferenced = Transfer::new(AccountId(2), CurrencyCode(*b"EUR"), 100);
    let operator =
        runtime.block_on(async { test.cluster.create_client(AccountId(OPERATOR)) }).unwrap();
    runtime.block_on(operator.transfer(unreferenced.with_id(derive_transfer_id("old")))).unwrap();
    let run_funding = |arguments: &str, exit_code| {
        test.run_json(
            "cluster/operator",
            &format!("{arguments} --member 2 --currency EUR"),
            exit_code,
        )
    };
    assert_eq!(run_funding("fund --amount 1 --id old", 0)["already_settled"], true);
    run_funding("fund --amount 1 --id direct", 0);
    assert_eq!(run_funding("fund --amount 1 --id direct", 0)["already_settled"], true);
    assert_eq!(run_funding("fund --amount 2 --id direct", 1)["outcome"], "conflict");
    run_funding("fund --amount 1 --id with-payload --payload advice", 0);
    run_funding("defund --amount 1 --id withdrawal", 0);
    test.run_as(OPERATOR, "resolve closed").expect_exit(1);
    assert_eq!(run_funding("fund --amount 1 --id closed", 1)["outcome"], "expired");
    test.apply_change("currency add CHF --id change");
    for (id, expected) in [("closed", "expired"), ("change", "applied")] {
        let lookup = test.run_as(OPERATOR, &format!("lookup {id} --json"));
        assert!(lookup.stdout.contains(expected), "{lookup:?}");
    }
    test.require_two_operators();
    test.run_as(OPERATOR, &format!("{FUNDING} --proposal funding.json")).expect_exit(0);
    let height = &test.run_json("second", "approve funding.json", 0)["height"];
    let statement =
        test.run_json("cluster/members/2", &format!("statement --to-height {height}"), 0);
    let rows = statement["rows"].as_array().unwrap().iter();
    let references = Vec::from_iter(rows.filter_map(|row| row["reference"].as_str()));
    assert_eq!(references, ["direct", "with-payload", "withdrawal"]);

    for (amount, exit_code, outcome) in [(1, 0, "settled"), (2, 1, "conflict")] {
        let funding = format!("fund --amount {amount} --id direct --proposal {amount}.json");
        run_funding(&funding, 0);
        let result = test.run_json("second", &format!("approve {amount}.json"), exit_code);
        assert_eq!(result["outcome"], outcome);
        assert_eq!(result["already_settled"] == true, amount == 1);
    }
}

#[test]
fn a_change_is_never_replayed_and_a_revoked_operators_approval_does_not_count() {
    let test = TestCluster::start();
    test.require_two_operators();
    let apply_proposal = |change: &str, file: &str| {
        test.run_json("second", &format!("{change} --proposal {file}"), 0);
        test.run_json("third", &format!("approve {file}"), 0)
    };
    let suspension = apply_proposal("member suspend --member 1", "suspend.json");
    apply_proposal("member resume --member 1", "resume.json");
    assert_eq!(test.run_json("third", "approve suspend.json", 0)["height"], suspension["height"]);
    assert_eq!(test.pay_one_euro(1, 0), "settled");

    test.copy_key("second/operator.key", "copy");
    apply_proposal("key rotate", "rotate.json");
    test.run_command("configuration --config copy/client.toml").expect_error(2, KEY_REFUSED);

    let pending =
        test.run_json("cluster/operator", &format!("{FUNDING} --proposal funding.json"), 0);
    let first_key = pending["approved_by"][0].as_str().unwrap();
    apply_proposal(
        &format!("operator change --revoke {first_key} --allow-no-spare-key"),
        "revoke.json",
    );
    test.run_command("approve funding.json --config second/client.toml")
        .expect_error(2, "1 of the approvals still count");
    assert_eq!(test.run_json("third", "approve funding.json", 0)["outcome"], "settled");
}

#[test]
fn operator_change_keeps_a_spare_key_unless_told_otherwise() {
    let test = TestCluster::start();
    test.create_client_directory("second", "ceremony operator-keygen");
    let change = "operator change --add second/operator.json --threshold 2";
    test.run_as(OPERATOR, change).expect_error(2, "--allow-no-spare-key");
    test.apply_change(&format!("{change} --allow-no-spare-key"));
}

#[test]
fn repeated_key_rotation_or_committee_change_reports_its_first_outcome() {
    let test = TestCluster::start();
    for (directory, command) in [
        ("cluster/members/0", "key rotate --id first"),
        ("cluster/operator", "key rotate --id first"),
        ("cluster/operator", "committee change --id second"),
    ] {
        let first = test.run_json(directory, command, 0);
        test.run_json(directory, &format!("{command}-successor"), 0);
        let repeated = test.run_json(directory, command, 0);
        assert_eq!(
            (&repeated["outcome"], &repeated["height"]),
            (&first["outcome"], &first["height"])
        );
    }
    test.apply_change("committee activate --id second");
    for command in [
        "key rotate --id second",
        "committee change --id first",
        "committee change --id second --byzantine-count 0",
    ] {
        assert_eq!(test.run_json("cluster/operator", command, 1)["outcome"], "conflict");
    }
    let committee = test.run_json("cluster/operator", "committee show", 0);
    assert!(committee["epoch"] == 2 && committee["planned_roster"].is_null(), "{committee}");
    assert_eq!(test.pay_one_euro(0, 1), "settled");
}
