//! A network of release 0.1.0 goes through each kind of change.

use crate::support::{
    golden::{GoldenCluster, start_upgraded_cluster},
    wait_until,
};
use pelham_types::ValidatorIndex;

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
fn the_id_of_another_action_is_a_conflict_on_an_upgraded_network() {
    let test = start_upgraded_cluster();
    test.apply_change("member suspend --member 5 --id suspension");
    let rename = "member rename --member 2 --bic ALPICHZZ";
    let changes = [&format!("{rename} --id rename"), "committee change --id epoch-1"];
    let heights = changes.map(|change| test.apply_change(change)["height"].clone());
    test.wait_for_epoch(0..6, 1);
    test.apply_change("member rename --member 2 --name Later --bic LATECHZZ");
    test.apply_change("committee change --id epoch-2");
    test.wait_for_epoch(0..6, 2);
    for change in [
        &format!("{rename} --id suspension"),
        &format!("{rename} --id epoch-1"),
        "member rename --member 2 --clearing-id 7000 --id rename",
        "committee change --id suspension",
        "committee change --remove 5 --id epoch-1",
        "committee change --remove 5 --id epoch-2",
    ] {
        assert_eq!(test.run_json("cluster/operator", change, 1)["outcome"], "conflict", "{change}");
    }
    assert_eq!(changes.map(|change| test.apply_change(change)["height"].clone()), heights);
}
