//! `submit --check` compares the total of all files with the balance.

use serde_json::json;

use crate::{
    files::{HEADER, write_files},
    support::TestCluster,
};

#[test]
fn a_check_reports_that_the_files_together_exceed_a_balance() {
    let cluster = TestCluster::start();
    let first = format!("{HEADER}PAY-1,1,1000000,EUR\nPAY-2,1,5,USD\n");
    write_files(&cluster, &[("a.csv", &first), ("b.csv", &format!("{HEADER}PAY-3,1,0.01,EUR\n"))]);
    cluster.run_as(0, "submit a.csv --check").expect_exit(0);
    let report = cluster.run_as(0, "submit a.csv b.csv --check --json").expect_json(0);
    let expected = json!([
        {"currency": "EUR", "total": "1000000.01", "balance": "1000000.00", "shortfall": "0.01"},
        {"currency": "USD", "total": "5.00", "balance": "1000000.00"},
    ]);
    assert_eq!(report["coverage"], expected);

    cluster.run_as(0, "transfer --to 1 --amount 2 --currency EUR").expect_exit(0);
    let result = cluster.run_as(0, "submit a.csv --check").expect_exit(0);
    assert!(result.stdout.contains("the available balance of 999998.00 by 2.00"), "{result:?}");

    let reserve = "transfer --to 1 --amount 30 --currency EUR --mode two-phase --timeout-ms 600000";
    cluster.run_as(0, &format!("{reserve} --no-wait")).expect_exit(4);
    cluster.run_as(0, "control balance-floor --currency EUR --amount 400").expect_exit(0);
    let report = cluster.run_as(0, "submit a.csv --check --json").expect_json(0);
    assert_eq!(report["coverage"][0]["shortfall"], "432.00");
}

#[test]
fn a_check_passes_before_the_rerun_of_a_partly_paid_file() {
    let cluster = TestCluster::start();
    let first = format!("{HEADER}PAY-1,1,900000,EUR\n");
    write_files(&cluster, &[("a.csv", &first), ("b.csv", &format!("{first}PAY-2,1,5,EUR\n"))]);
    for command in ["submit a.csv", "submit b.csv --check", "submit b.csv"] {
        cluster.run_as(0, command).expect_exit(0);
    }
}
