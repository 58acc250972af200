use std::time::UNIX_EPOCH;

use pelham_iso20022::format_time;

use super::*;
use crate::list_texts;

const HOUR_MS: u64 = 3_600_000;

#[test]
fn a_closed_day_has_certified_totals_and_a_numbered_statement_in_pages() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let get_time_ms = || UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    wait_until("the UTC date stays the same for a minute", || {
        (get_time_ms() % (24 * HOUR_MS) < 24 * HOUR_MS - 60_000).then_some(())
    });
    // It is about noon in this time zone, so both ends below have the same date.
    let offset_hours = 12 - (get_time_ms() / HOUR_MS % 24) as i64;
    let set_cutover = |delay_ms: u64| {
        let local_ms = (get_time_ms() + delay_ms).strict_add_signed(offset_hours * HOUR_MS as i64);
        let end = format_time(local_ms).replace('Z', &format!("{offset_hours:+03}:00"));
        cluster.run_as(OPERATOR, &format!("cutover set --end {end}"))
    };
    // A payment before the first day is in no day, and no later change alters its documents.
    connector.post_body("/v1/transfers", build_transfer("EARLIER", 1, "5")).expect_json(200);
    let read_item = || wait_for_items(&connector, "documents=true&direction=outgoing", 1).remove(0);
    let earlier_item = read_item();
    set_cutover(HOUR_MS).expect_exit(0);
    cluster.run_as(OPERATOR, "member rename --member 1 --name Renamed").expect_exit(0);
    connector.get_path("/v1/directory").expect_json(200);
    assert_eq!(read_item(), earlier_item);
    let transfers = ["A", "B", "C"].map(|id| build_transfer(id, 1, "10"));
    let results =
        connector.post_body("/v1/batches", json!({ "transfers": transfers })).expect_json(200);
    let date = results["results"][0]["transfer"]["business_date"].as_str().unwrap();
    let get_statement = |query: &str| connector.get_path(&format!("/v1/statement?{query}"));
    let report = get_statement("date=today&format=camt052").expect_text(200);
    assert!(validate_schema(&report).contains("<Cd>ITBD</Cd>"), "{report}");
    assert_eq!(list_texts(&report, "Ntry/CdtDbtInd"), ["DBIT"; 3]);

    // The ledger refuses an end that has passed before the change is executed.
    let mut delays_ms = (0..).map(|exponent| 2000 << exponent);
    wait_until("the day has an end in the next seconds", || {
        (set_cutover(delays_ms.next().unwrap()).exit_code == Some(0)).then_some(())
    });
    let totals = wait_until("the day is closed", || {
        let response = get_statement(&format!("date={date}&entries=false"));
        (response.status == 200).then(|| response.expect_json(200))
    });
    assert_eq!(totals["sequence_number"], 1);
    let euros = &totals["totals"][0];
    assert_eq!((&euros["debit_count"], &euros["debit_sum"]), (&json!(3), &json!("30.00")));
    assert_eq!(euros["closing_balance"], "999965.00");
    let events = wait_for_items(&connector, "events=true&direction=incoming", 1);
    assert_eq!([&events[0]["event"], &events[0]["business_date"]], ["day_totals", date]);

    let (mut pages, mut cursor) = (Vec::new(), Some(String::new()));
    while let Some(query) = cursor {
        let response = get_statement(&format!("date={date}&format=camt053&limit=2{query}"));
        cursor =
            response.headers.get("next-cursor").map(|x| format!("&cursor={}", x.to_str().unwrap()));
        pages.push(response.expect_text(200));
    }
    for (index, page) in pages.iter().enumerate() {
        assert_eq!(list_texts(validate_schema(page), "PgNb")[0], (index + 1).to_string());
        assert_eq!(list_texts(page, "LastPgInd")[0], (index + 1 == pages.len()).to_string());
        assert_eq!(list_texts(page, "ElctrncSeqNb")[0], "1");
    }
    let debits = pages.iter().flat_map(|page| list_texts(page, "Ntry/CdtDbtInd"));
    assert_eq!(debits.filter(|indicator| indicator == "DBIT").count(), 3);
    let statement = cluster
        .run_as(1, &format!("statement --date {date} --totals --format camt053"))
        .expect_exit(0);
    validate_schema(&statement.stdout);
    cluster.run_as(OPERATOR, &format!("statement --date {date} --totals --json")).expect_json(0);
}
