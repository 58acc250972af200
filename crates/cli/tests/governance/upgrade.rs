//! A network of release 0.1.0 goes through each kind of change.

use crate::{
    OPERATOR,
    support::{
        golden::{GoldenCluster, start_upgraded_cluster},
        wait_until,
    },
};
use pelham_types::{AccountId, Action, Operation, ProposedAction, ValidatorIndex};

#[test]
fn released_network_goes_through_each_change_and_keeps_its_history() {
    let mut golden = GoldenCluster::create();
    golden.test.start_validators(0..6);
    let ((replacement, _replaced), (addition, _)) =
        (golden.test.start_candidate(5), golden.test.start_candidate(6));
    let test = &golden.test;
    for member in [0, 1, 2] {
        test.run_as(member, "key rotate").expect_exit(0);
    }
    test.apply_change("key rotate");
    test.apply_change(&format!("committee change --replace {replacement} --add {addition}"));
    test.wait_for_epoch(0..7, 1);
    test.apply_change("committee change --remove 6");
    test.wait_for_epoch(0..6, 2);
    test.require_two_operators();
    test.create_client_directory("new", "member keygen --name Alpine --bic ALPICHZZ");
    let new_key = test.run_as(3, "key generate").expect_exit(0).stdout;
    let changes = [
        "member add --member new/account.json",
        "currency add CHF",
        "member rename --member 2 --name Renamed --bic RENADEFF",
        "member suspend --member 1",
        "member resume --member 1",
        "member limit --member 0 --transfers-per-second 500",
        &format!("member replace-key --member 3 --key {new_key}"),
        "member remove --member 5",
        "timing set --round-trip-ms 3 --tick-ms 27",
        "fund --member ALPICHZZ --amount 80 --currency CHF --id deposit",
    ];
    for (index, change) in changes.iter().enumerate() {
        test.run_json("cluster/operator", &format!("{change} --proposal {index}.json"), 0);
        test.run_json("third", &format!("approve {index}.json --receipt receipt-{index}.json"), 0);
        test.run_command(&format!("verify receipt-{index}.json --genesis cluster/genesis.json"))
            .expect_exit(0);
    }
    let receipt = std::fs::read_to_string(test.get_path("receipt-1.json")).unwrap();
    std::fs::write(test.get_path("altered.json"), receipt.replace("CHF", "SEK")).unwrap();
    test.run_command("verify altered.json --genesis cluster/genesis.json").expect_exit(1);
    let timing_file = test.cluster.get_data_directory(ValidatorIndex(0)).join("timing.json");
    wait_until("validator 0 has saved the timing", || timing_file.exists().then_some(()));

    golden.test.kill_validators(0..6);
    std::fs::remove_dir_all(golden.test.cluster.get_data_directory(ValidatorIndex(4))).unwrap();
    golden.test.start_validators(0..6);
    let test = &golden.test;
    let log = std::fs::read_to_string(test.cluster.get_log_file(ValidatorIndex(0))).unwrap();
    assert!(log.lines().any(|line| line.contains("starting") && line.contains("tick_ms: 27")));
    golden.assert_released_transfers();
    test.run_command("verify cluster/receipts/first.json --genesis cluster/genesis.json")
        .expect_exit(0);
    let heights = ["GLDCZZ00", "RENADEFF"].map(|bic| {
        test.run_json("new", &format!("transfer --to {bic} --amount 4 --currency CHF"), 0)["height"].clone()
    });
    let balance = format!("balance --validator 4 --min-height {}", heights[1]);
    assert_eq!(test.run_json("cluster/members/2", &balance, 0)["balances"]["CHF"], "8.00");
    assert_eq!(golden.test.stop_and_audit(0)["totals"]["CHF"], "80.00");
}

#[test]
fn repeated_change_of_an_earlier_release_is_no_conflict() {
    let test = start_upgraded_cluster();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client =
        runtime.block_on(async { test.cluster.create_client(AccountId(OPERATOR)) }).unwrap();
    let submit_released_rename = |reference: &str, name: &str, bic: Option<&str>| {
        let account = &test.cluster.get_network().genesis_configuration.members[2];
        let identity = account.merge_names(&Some(name.into()), &bic.map(Into::into), &None);
        runtime.block_on(client.submit_action(&ProposedAction {
            reference: reference.into(),
            expires_at_ms: client.get_time_ms() + 600_000,
            action: Action::Change(Operation::RenameMember { member: AccountId(2), identity }),
            approvals: Vec::new(),
        }))
    };
    _ = submit_released_rename("name", "Alpine", None);
    _ = submit_released_rename("bic", "Alpine", Some("ALPICHZZ"));
    let name_change = "member rename --member 2 --name Alpine --id name";
    let bic_change = "member rename --member 2 --bic ALPICHZZ --id bic";
    let heights = [name_change, bic_change].map(|it| test.apply_change(it)["height"].clone());
    test.apply_change("member rename --member 2 --name Later --bic LATECHZZ --clearing-id 7000");
    assert_eq!(test.apply_change(name_change)["height"], heights[0]);
    assert_eq!(test.apply_change(&format!("{bic_change} --name Alpine"))["height"], heights[1]);
    wait_until("the session has the later name", || {
        test.run_as(OPERATOR, bic_change).stderr.contains("unknown whether").then_some(())
    });
    let other = "member rename --member 2 --name Other --id name";
    assert_eq!(test.run_json("cluster/operator", other, 1)["outcome"], "conflict");

    // As in release 0.2.0, the plan has a random id.
    test.run_as(OPERATOR, "committee change --proposal plan.json").expect_exit(0);
    test.apply_change("approve plan.json");
    test.apply_change("committee activate --id epoch");
    test.run_as(OPERATOR, "committee change --id epoch").expect_error(2, "unknown whether");
    for other in ["committee change --id name", "committee change --id epoch --remove 5"] {
        assert_eq!(test.run_json("cluster/operator", other, 1)["outcome"], "conflict");
    }
}

#[test]
fn reused_id_is_a_conflict_for_a_rename_to_an_identifier_that_the_member_never_had() {
    let test = start_upgraded_cluster();
    test.apply_change("member suspend --member 5 --id suspension");
    test.apply_change("member resume --member 5");
    let rename = "member rename --member 2 --id suspension";
    for identifier in ["--bic ALPICHZZ", "--clearing-id 7000"] {
        let result = test.run_json("cluster/operator", &format!("{rename} {identifier}"), 1);
        assert_eq!(result["outcome"], "conflict");
    }
}

/// The ledger keeps no former display names, so the entry could be a rename of an earlier release.
#[test]
#[should_panic(expected = "unknown whether that action was this rename")]
fn known_issue_reused_id_is_unknown_for_a_rename_to_an_identifier_of_the_member() {
    let test = start_upgraded_cluster();
    test.apply_change("member suspend --member 5 --id suspension");
    let rename = "member rename --member 2 --bic ALPICHZZ";
    test.apply_change(rename);
    let message = wait_until("the session has the later configuration", || {
        let result = test.run_as(OPERATOR, &format!("{rename} --id suspension"));
        result.stderr.contains("unknown whether").then_some(result.stderr)
    });
    panic!("{message}");
}

/// The ledger keeps no earlier committees, so the entry could be a change of release 0.2.0.
#[test]
#[should_panic(expected = "unknown whether that action was this change")]
fn known_issue_reused_id_of_an_earlier_epoch_is_unknown_for_a_committee_change() {
    let test = start_upgraded_cluster();
    for epoch in 1..=2 {
        test.apply_change(&format!("committee change --id epoch-{epoch}"));
        test.wait_for_epoch(0..6, epoch);
    }
    let result = test.run_as(OPERATOR, "committee change --remove 5 --id epoch-1");
    assert!(!result.stderr.contains("unknown whether"), "{}", result.stderr);
}
