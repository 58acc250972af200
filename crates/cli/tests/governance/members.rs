//! New, suspended and removed members, new currencies and rate limits, through every interface.

use std::fs;

use pelham_cluster::ChildProcess;
use serde_json::json;

use crate::{
    KEY_REFUSED, OPERATOR,
    connector::TestConnector,
    support::{TestCluster, wait_until},
};

/// Pays 900.25 USD to the clearing id 900000002, and 70,000 JPY to member 3.
const PACS009: &str = include_str!("../../../../examples/messages/pacs009.xml");

#[test]
fn a_new_member_and_a_new_currency_work_in_every_interface() {
    let mut test = TestCluster::start();
    let connector = TestConnector::start(&test, 0, "");
    let old_height = connector.get_path("/v1/balances").expect_json(200)["height"].clone();
    // This validator learns of the changes only by catching up.
    test.kill_validators([5]);
    test.create_client_directory(
        "new",
        "member keygen --name Alpine --bic ALPICHZZ --clearing-id 7000",
    );
    test.run_command("balance --config new/client.toml").expect_error(2, KEY_REFUSED);
    assert_eq!(test.apply_change("member add --member new/account.json")["member"], 6);
    test.apply_change("currency add CHF");
    for (member, arguments, error) in [
        (OPERATOR, "member add --member new/account.json", "already names member 6"),
        (OPERATOR, "member rename --member 6 --bic BKABZZ00LON", "already names member 1"),
        (OPERATOR, "currency add CHF", "more than once"),
        (OPERATOR, "currency add ABC", "ISO 4217"),
        (0, "currency add SEK", "only the settlement operator"),
    ] {
        test.run_as(member, arguments).expect_error(2, error);
    }
    test.run_as(OPERATOR, "fund --member 0 --amount 2000 --currency CHF --id F").expect_exit(0);

    wait_until("the running connector knows the currency", || {
        connector.get_path("/v1/network").expect_json(200)["currencies"].get("CHF").cloned()
    });
    let request =
        json!({"id": "http", "creditor": "ALPICHZZ", "amount": "10.50", "currency": "CHF"});
    assert_eq!(
        connector.post_body("/v1/transfers", request).expect_json(200)["outcome"],
        "settled"
    );
    let message = PACS009.replace("USD", "CHF").replace("900000002", "7000");
    assert!(!connector.post_body("/v1/iso20022", message).expect_text(200).contains("RJCT"));
    fs::write(test.get_path("file.csv"), "id,creditor,amount,currency\nROW-1,BKABZZ00,0.25,CHF\n")
        .unwrap();
    test.run_json("new", "submit file.csv", 0);
    test.run_json("new", "transfer --to 2 --amount 0.50 --currency CHF --receipt receipt.json", 0);

    let verdict = test
        .run_command("verify receipt.json --genesis cluster/genesis.json --json")
        .expect_json(0);
    assert_eq!((&verdict["debtor"], &verdict["amount"]), (&json!(6), &json!("0.50")));
    let statement =
        test.run_command("statement --format camt053 --config new/client.toml").expect_exit(0);
    assert!(statement.stdout.contains("Ccy=\"CHF\">910.00<"), "{statement:?}");
    let before = test.run_json("new", &format!("balance --height {old_height}"), 0);
    assert_eq!(before["balances"]["CHF"], "0.00");
    let height = &test.run_json("new", "balance", 0)["height"];
    test.start_validators([5]);
    let after = test.run_json("new", &format!("balance --validator 5 --height {height}"), 0);
    assert_eq!(after["balances"]["CHF"], "910.00");
    assert_eq!(test.stop_and_audit(5)["totals"]["CHF"], "2000.00");
}

#[test]
fn a_failed_bank_is_suspended_defunded_removed_and_readmitted() {
    let test = TestCluster::start();
    for (change, expected) in [
        ("suspend --debits", ["debtor_suspended", "settled"]),
        ("suspend --credits", ["settled", "creditor_suspended"]),
        ("resume", ["settled", "settled"]),
        ("suspend", ["debtor_suspended", "creditor_suspended"]),
    ] {
        test.apply_change(&format!("member {change} --member 3"));
        assert_eq!([test.pay_one_euro(3, 0), test.pay_one_euro(0, 3)], expected, "{change}");
    }
    let connector = TestConnector::start(&test, 0, "");
    assert!(connector.post_body("/v1/iso20022", PACS009).text.contains("<Cd>AC06</Cd>"));

    for currency in ["EUR", "USD", "GBP", "JPY"] {
        test.run_as(OPERATOR, "member remove --member 3").expect_error(2, "has a balance");
        let defund =
            format!("defund --member 3 --amount 1000000 --currency {currency} --id {currency}");
        test.run_as(OPERATOR, &defund).expect_exit(0);
    }
    test.apply_change("member resume --member 3");
    test.run_as(3, "transfer --to 0 --amount 1 --currency EUR --id open --mode queued")
        .expect_exit(4);
    test.run_as(OPERATOR, "member remove --member 3").expect_error(2, "or open payments");
    test.apply_change("member suspend --member 3");
    test.apply_change("member remove --member 3");
    test.run_as(3, "balance").expect_error(2, KEY_REFUSED);
    test.run_as(OPERATOR, "member resume --member 3").expect_error(2, "is removed");
    let funding =
        test.run_json("cluster/operator", "fund --member 3 --amount 1 --currency EUR --id late", 1);
    assert_eq!(funding["outcome"], "creditor_removed");
    let message = PACS009
        .replace("20270104-", "20270105-")
        .replace("5a1e7c90", "5a1e7c91")
        .replace("EXAMPLE", "SECOND");
    assert!(connector.post_body("/v1/iso20022", message).text.contains("<Cd>AC04</Cd>"));

    test.create_client_directory("successor", "member keygen --name Successor --bic BKADZZ00");
    assert_eq!(test.apply_change("member add --member successor/account.json")["member"], 3);
    assert_eq!(test.pay_one_euro(0, 3), "settled");
    assert_eq!(test.run_json("successor", "balance", 0)["balances"]["EUR"], "1.00");
}

#[test]
fn a_rate_limit_holds_at_every_gateway_until_it_is_lifted() {
    let test = TestCluster::start();
    test.apply_change("member limit --member 0 --transfers-per-second 1");
    // A bundle passes whole, and paying for it takes minutes.
    let rows: String = (0..10_000).map(|index| format!("ROW-{index},1,0.01,EUR\n")).collect();
    fs::write(test.get_path("file.csv"), format!("id,creditor,amount,currency\n{rows}")).unwrap();
    let submission = ChildProcess::spawn(test.build_client_command(0, "submit file.csv")).unwrap();
    wait_until("60 transfers have settled", || {
        let report = test.run_json("cluster/members/1", "balance", 0);
        (report["balances"]["EUR"].as_str()? >= "1000000.60").then_some(())
    });
    drop(submission);
    let transfer = "transfer --to 2 --amount 1 --currency EUR --id limited";
    test.run_as(0, &format!("{transfer} --timeout 2")).expect_exit(3);
    assert_eq!(test.pay_one_euro(1, 0), "settled");
    test.apply_change("member limit --member 0 --lift");
    assert!(test.run_json("cluster/members/0", transfer, 0).get("already_settled").is_none());
}

#[test]
fn a_removed_supervisor_is_readmitted_as_an_ordinary_member() {
    let mut test = TestCluster::create();
    test.start_validators(0..6);
    test.apply_change("supervisor set --member 3");
    test.apply_change("member remove --member 3");
    test.create_client_directory("successor", "member keygen --name Successor --bic BKADZZ00");
    assert_eq!(test.apply_change("member add --member successor/account.json")["member"], 3);
    fs::write(test.get_path("invoice"), "customer data").unwrap();
    // The debtor has no funds. Rejected transfers keep their payloads too.
    test.run_as(0, "transfer --to 1 --amount 1 --currency EUR --id A --payload invoice")
        .expect_exit(1);
    test.run_as(1, "lookup A --debtor 0 --payload creditor-copy");
    test.run_command("lookup A --debtor 0 --payload other-copy --config successor/client.toml");
    let copies = ["creditor-copy", "other-copy"].map(|name| test.get_path(name).exists());
    assert_eq!(copies, [true, false]);
}

#[test]
fn the_status_page_shows_a_renamed_member() {
    let test = TestCluster::start();
    test.apply_change("member rename --member 2 --name Renamed --bic RENADEFF");
    wait_until("/status has the new name and BIC", || {
        let (_, body) = test.fetch_page(0, "/status")?;
        (body.contains("\"Renamed\"") && body.contains("\"RENADEFF\"")).then_some(())
    });
}
