//! A name that two banks share pays neither, and a removed account reopens only for its bank.

use serde_json::json;

use crate::{OPERATOR, connector::TestConnector, support::TestCluster};

#[test]
fn a_new_index_that_equals_a_clearing_id_is_refused() {
    let test = TestCluster::start();
    let connector = TestConnector::start(&test, 0, "");
    test.apply_change("member rename --member 3 --clearing-id 6");
    test.create_client_directory("new", "member keygen --name New --bic NEWBCHZZ");
    assert_eq!(test.apply_change("member add --member new/account.json")["member"], 6);
    let payment = "transfer --amount 1 --currency EUR --to";
    test.run_as(0, &format!("{payment} 6")).expect_error(2, "index:3 or index:6");
    assert_eq!(test.run_json("cluster/members/0", &format!("{payment} index:6"), 0)["creditor"], 6);
    connector.get_path("/v1/transfers/A?debtor=65535").expect_json(404);
    test.apply_change("member rename --member 4 --clearing-id 65535");
    connector.get_path("/v1/network").expect_json(200);
    connector.get_path("/v1/transfers/A?debtor=65535").expect_json(400);
    let request = json!({"id": "A", "creditor": 6, "amount": "1", "currency": "EUR"});
    connector.post_body("/v1/transfers", request).expect_json(400);
}

#[test]
fn a_removed_account_reopens_only_for_its_bank_and_visibly() {
    let mut test = TestCluster::create();
    test.start_validators(0..6);
    test.create_client_directory("early", "member keygen --name Early --bic EARLCHZZ");
    test.apply_change("member remove --member 4");
    for (directory, clearing_id) in [("index", "4"), ("reassigned", "900000004")] {
        let keygen = format!("member keygen --name New --bic NEWBCHZZ --clearing-id {clearing_id}");
        test.create_client_directory(directory, &keygen);
        test.run_as(OPERATOR, &format!("member add --member {directory}/account.json"))
            .expect_error(2, "would take over the removed account");
    }
    test.create_client_directory("same", "member keygen --name Same --bic BKAEZZ00");
    let report = test.apply_change("member add --member same/account.json");
    assert!(report["description"].as_str().unwrap().starts_with("reopen the removed account"));
    assert_eq!(report["member"], 4);

    // The approvers of this proposal saw a new account.
    test.run_as(OPERATOR, "member add --member early/account.json --proposal add.json")
        .expect_exit(0);
    test.apply_change("member rename --member 5 --bic EARLCHZZ");
    test.apply_change("member remove --member 5");
    test.run_as(OPERATOR, "approve add.json").expect_error(2, "the approvers did not see");
}
