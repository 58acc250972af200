//! A CSV payment settles once, however a spreadsheet respells its id.

use std::{process::Stdio, thread};

use pelham_types::derive_transfer_id;

use crate::{
    PACS008,
    files::{HEADER, read_file, select_columns, write_files},
    support::{CommandResult, TestCluster},
};

fn submit_row(cluster: &TestCluster, row: &str, options: &str) -> CommandResult {
    write_files(cluster, &[("a.csv", &format!("{HEADER}{row},EUR\n"))]);
    cluster.run_as(0, &format!("submit a.csv {options}"))
}

#[test]
fn an_unlisted_spelling_of_a_paid_row_is_refused() {
    let cluster = TestCluster::start();
    for (original, copy) in [("iNv-1", "INV-1"), ("2027-01-05", "2027/1/5"), ("1:30", "01:30:00")] {
        submit_row(&cluster, &format!("{original},1,5"), "").expect_exit(0);
        let expected = format!("settled with the id {}", derive_transfer_id(original));
        submit_row(&cluster, &format!("{copy},1,5"), "").expect_error(2, &expected);
        submit_row(&cluster, &format!("{copy},1,6"), "").expect_exit(0);
    }
}

#[test]
fn a_spelling_of_an_id_that_another_interface_paid_is_refused() {
    let cluster = TestCluster::start();
    for (original, copy) in [
        ("4711.00", "4711"),
        ("01.10", "1.1"),
        ("+0049", "49"),
        ("7", "007"),
        ("1-2", "2027-01-02"),
    ] {
        let transfer = format!("transfer --to 1 --amount 5 --currency EUR --id {original}");
        cluster.run_as(0, &transfer).expect_exit(0);
        submit_row(&cluster, &format!("{copy},1,5"), "").expect_error(2, &format!("{original:?}"));
    }
    let message = PACS008.replace("<UETR>", "<TxId>0042</TxId><UETR>");
    write_files(&cluster, &[("b.xml", &message)]);
    cluster.run_as(0, "submit b.xml").expect_exit(0);
    submit_row(&cluster, "42,1,125.50", "").expect_error(2, "\"0042\"");
}

#[test]
fn two_inputs_with_spellings_of_one_payment_are_refused() {
    let cluster = TestCluster::start();
    write_files(&cluster, &[("b.csv", &format!("{HEADER}0042,1,5,EUR\n"))]);
    submit_row(&cluster, "42,1,5", "b.csv")
        .expect_error(2, "b.csv line 2 repeats a.csv line 2 with another spelling");
    submit_row(&cluster, "42,1,5", "b.csv --intact-ids").expect_exit(0);
}

/// Each command may pass its look-ups before another has paid, so only the ledger can decide.
#[test]
fn concurrent_spellings_pay_once() {
    const ROW_COUNT: usize = 200;
    let cluster = TestCluster::start();
    let prefixes = ["iNv", "InV", "inV", "INv"];
    thread::scope(|scope| {
        for prefix in prefixes {
            let rows = String::from_iter(
                (0..ROW_COUNT).map(|index| format!("{prefix}-{index},1,1,EUR\n")),
            );
            write_files(&cluster, &[(&format!("{prefix}.csv"), &format!("{HEADER}{rows}"))]);
            let mut command = cluster.build_client_command(0, &format!("submit {prefix}.csv"));
            scope.spawn(move || {
                let status = command.stdout(Stdio::null()).status().unwrap();
                assert!(matches!(status.code(), Some(0..=2)), "{status}");
            });
        }
    });
    let names = prefixes.map(|prefix| format!("{prefix}.outcomes.csv"));
    let outcomes = (names.iter().filter(|name| cluster.get_path(name).exists()))
        .flat_map(|name| select_columns(&read_file(&cluster, name), "id outcome"));
    let (settled, others): (Vec<_>, Vec<_>) = outcomes.partition(|row| row.ends_with("settled"));
    assert_eq!(settled.len(), ROW_COUNT);
    assert!(others.iter().all(|row| row.ends_with("conflict")), "{others:?}");
}

#[test]
fn a_guard_blocks_neither_a_repeat_after_a_rotation_nor_the_successor_of_a_rejection() {
    let cluster = TestCluster::start();
    submit_row(&cluster, "aB-1,1,5", "").expect_exit(0);
    cluster.run_as(0, "key rotate").expect_exit(0);
    assert_eq!(
        submit_row(&cluster, "aB-1,1,5", "--json").expect_json(0)["already_settled_count"],
        1
    );

    submit_row(&cluster, "aB-2,1,1500000", "").expect_exit(1);
    cluster.run_as(2, "transfer --to 0 --amount 1000000 --currency EUR").expect_exit(0);
    submit_row(&cluster, "Ab-2,1,1500000", "").expect_exit(0);
    submit_row(&cluster, "ab-2,1,1500000", "").expect_error(2, "would pay again");
    submit_row(&cluster, "aB-2,1,1500000", "").expect_exit(1);
}

#[test]
#[should_panic(expected = "the copy paid again")]
fn known_issue_an_unlisted_spelling_of_an_unguarded_id_pays_again() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "transfer --to 1 --amount 5 --currency EUR --id iNv-1").expect_exit(0);
    assert_ne!(submit_row(&cluster, "INV-1,1,5", "").exit_code, Some(0), "the copy paid again");
}
