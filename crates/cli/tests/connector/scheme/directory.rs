use super::*;
use crate::{
    examples::{build_message, format_agent},
    files::write_files,
    list_texts,
};

const DIRECTORY: &str = include_str!("../../../../../examples/messages/directory.csv");
const OTHER_UETR: &str = "0b6f6f5e-3c1d-4a7e-9d52-6f1e0c9a7b11";
const PAIN013: &str = include_str!("../../../../../examples/messages/pain013.xml");

#[test]
fn messages_reach_an_indirect_participant_through_its_member() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let build_payment = |index| {
        build_message(index, "UETR").replace("BKABZZ00", "CREDZZ00").replace("BKAAZZ00", "SAVEZZ00")
    };
    assert_eq!(submit_message(&debtor, "", &build_payment(1)), "RJCT AG01");
    write_files(&cluster, &[("directory.csv", DIRECTORY)]);
    cluster.run_as(OPERATOR, "directory change --add directory.csv").expect_exit(0);
    let entry = debtor.get_path("/v1/directory?identifier=CREDZZ00XXX").expect_json(200);
    assert_eq!(entry["participants"][0]["member"], 1);
    assert_eq!(submit_message(&debtor, "", &build_payment(1)), "ACSC");
    assert_eq!(
        submit_message(&debtor, "", &build_payment(2).replace("125.50", "200.01")),
        "RJCT AM02"
    );
    assert_eq!(list_fields(&wait_for_items(&creditor, "", 1), "amount"), ["125.50"]);

    let request = PAIN013.replace("BKAAZZ00", "SAVEZZ00");
    for _ in 0..2 {
        assert_eq!(submit_message(&creditor, "", &request), "ACTC");
    }
    let items = wait_for_items(&debtor, "payloads=true&direction=incoming", 1);
    assert_eq!(list_fields(&items, "outcome"), ["delivered"]);
    assert_eq!(items[0]["message_type"], "pain.013.001.07");
    let response = format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pain.014.001.07'><CdtrPmtActvtnReqStsRpt>\
         <GrpHdr><MsgId>R-1</MsgId>{}{}</GrpHdr></CdtrPmtActvtnReqStsRpt></Document>",
        format_agent("DbtrAgt", "SAVEZZ00"),
        format_agent("CdtrAgt", "CREDZZ00")
    );
    assert_eq!(submit_message(&debtor, "", &response), "ACTC");
    let items = wait_for_items(&creditor, "direction=incoming", 2);
    assert_eq!([&items[1]["outcome"], &items[1]["message_type"]], ["delivered", "pain.014.001.07"]);
    cluster.run_as(OPERATOR, "directory change --remove CREDZZ00").expect_exit(0);
    assert_eq!(
        cluster.run_as(2, "directory show --json").expect_json(0)["participants"][0]["identifier"],
        "SAVEZZ00"
    );
    // A copy that this connector has sent earlier could otherwise settle after the rejection.
    let report = wait_until("the connector knows the removal", || {
        let directory = debtor.get_path("/v1/directory?identifier=CREDZZ00").expect_json(200);
        let is_removed = directory["participants"].as_array().unwrap().is_empty();
        is_removed.then(|| debtor.post_body("/v1/iso20022", build_payment(3)).text)
    });
    assert_eq!(summarize_report(&report), "RJCT CNOR");
    assert!(list_texts(&report, "AddtlInf").concat().contains("the id is closed"), "{report}");
    wait_for_position(&cluster, 0, ["999874.50", "0.00"]);
}

#[test]
fn every_interface_pays_for_and_to_an_indirect_participant_with_one_payload() {
    let cluster = TestCluster::start();
    let directory = format!("{DIRECTORY}000000002,Rural Bank,3,,,\n");
    let header = "id,debtor,creditor,amount,currency,payload";
    let rows = format!("{header}\nI-1,SAVEZZ00,credzz00,200.00,EUR,rent\nI-2,,000000002,1,EUR,\n");
    let excess = format!("{header}\nI-3,SAVEZZ00,1,200.01,EUR,\n");
    let files = [
        ("directory.csv", &*directory),
        ("rows.csv", &rows),
        ("excess.csv", &excess),
        ("text", "rent"),
    ];
    write_files(&cluster, &files);
    cluster.run_as(OPERATOR, "directory change --add directory.csv").expect_exit(0);
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let fields =
        json!({ "debtor": "SAVEZZ00", "creditor": "CREDZZ00", "payload_base64": "cmVudA==" });
    let transfer = add_fields(build_transfer("I-1", 0, "200"), fields);
    debtor.post_body("/v1/transfers", &transfer).expect_json(200);
    let report = cluster.run_as(0, "submit rows.csv --json").expect_json(0);
    assert_eq!([&report["settled_count"], &report["already_settled_count"]], [2, 1]);
    let arguments = "transfer --id I-1 --from SAVEZZ00 --to CREDZZ00 --amount 200 --currency EUR --payload text --json";
    assert_eq!(cluster.run_as(0, arguments).expect_json(0)["already_settled"], true);
    let payload = creditor.get_path("/v1/transfers/I-1/payload?debtor=0").expect_text(200);
    assert_eq!(payload, r#"{"creditor":"CREDZZ00","debtor":"SAVEZZ00","payload":"rent"}"#);

    cluster.run_as(0, "submit excess.csv").expect_error(2, "the directory limits SAVEZZ00");
    cluster.run_as(0, &arguments.replace("200", "201")).expect_error(2, "the directory limits");
    for (fields, expected) in [
        (json!({ "amount": "200.01" }), "the directory limits SAVEZZ00"),
        (json!({ "debtor": "CREDZZ00", "creditor": 4 }), "is not the signing member"),
        (json!({ "creditor": 2 }), "may be 000000002 of the directory"),
        (json!({ "payload_base64": "/w==" }), "must be UTF-8"),
    ] {
        let refusal = debtor.post_body("/v1/transfers", add_fields(transfer.clone(), fields));
        let refusal = refusal.expect_json(400);
        assert!(refusal["message"].as_str().unwrap().contains(expected), "{refusal}");
    }
    write_files(&cluster, &[("moved.csv", "identifier,name,member\nCREDZZ00,Harbor,4\n")]);
    cluster.run_as(OPERATOR, "directory change --remove CREDZZ00 --add moved.csv").expect_exit(0);
    assert_eq!(cluster.run_as(0, arguments).expect_json(0)["already_settled"], true);
    assert_eq!(
        cluster.run_as(0, "submit rows.csv --json").expect_json(0)["already_settled_count"],
        2
    );
    let restarted = TestConnector::start(&cluster, 0, "");
    assert_eq!(
        restarted.post_body("/v1/transfers", &transfer).expect_json(200)["transfer"]["creditor"],
        1
    );
    wait_for_position(&cluster, 0, ["999799.00", "0.00"]);
    wait_for_position(&cluster, 3, ["1000001.00", "0.00"]);
}

#[test]
fn a_retry_keeps_its_outcome_after_its_banks_have_left_the_directory() {
    let cluster = TestCluster::start();
    write_files(&cluster, &[("directory.csv", DIRECTORY)]);
    cluster.run_as(OPERATOR, "directory change --add directory.csv").expect_exit(0);
    let arguments =
        "transfer --id I-1 --from SAVEZZ00 --to CREDZZ00 --amount 20 --currency EUR --json";
    cluster.run_as(0, arguments).expect_exit(0);
    let indirect = add_fields(build_transfer("L-1", 0, "5"), json!({ "creditor": "CREDZZ00" }));
    let link = json!({ "legs": [indirect, build_transfer("L-2", 2, "5")] }).to_string();
    write_files(&cluster, &[("link.json", &link)]);
    cluster.run_as(0, "link link.json").expect_exit(0);
    let rows = "id,debtor,creditor,amount,currency,payload\nR-1,SAVEZZ00,1,7.00,EUR,rent\nR-2,,CREDZZ00,8.00,EUR,\n";
    write_files(&cluster, &[("rows.csv", rows), ("new.csv", &rows.replace("R-2", "R-3"))]);
    cluster.run_as(0, "submit rows.csv").expect_exit(0);
    let build_leg = |id, fields| add_fields(build_transfer(id, 4, "125.50"), fields);
    let own_leg = build_leg(crate::UETR, json!({ "debtor": 2, "creditor": 1 }));
    let other_leg = build_leg("T-1", json!({ "debtor": 4, "creditor": "CREDZZ00" }));
    let trade = json!({ "legs": [own_leg, other_leg] });
    let message = crate::PACS008.replace("BKAAZZ00", "BKACZZ00");
    let other_message = message.replace("125.50", "1").replace(crate::UETR, OTHER_UETR);
    write_files(&cluster, &[("trade.json", &trade.to_string()), ("leg.xml", &message)]);
    cluster.run_as(4, "link trade.json --no-wait").expect_exit(4);
    cluster.run_as(2, "submit leg.xml --link trade.json").expect_exit(0);
    write_files(&cluster, &[("moved.csv", "identifier,name,member\nCREDZZ00,Harbor,0\n")]);
    cluster.run_as(OPERATOR, "directory change --remove CREDZZ00 --add moved.csv").expect_exit(0);
    let own_creditor = add_fields(build_transfer("R-2", 0, "8"), json!({ "creditor": "CREDZZ00" }));
    TestConnector::start(&cluster, 0, "").post_body("/v1/transfers", own_creditor).expect_json(200);
    cluster.run_as(OPERATOR, "directory change --remove CREDZZ00 --remove SAVEZZ00").expect_exit(0);
    cluster.run_as(2, "submit leg.xml --link trade.json").expect_exit(0);
    let trader = TestConnector::start(&cluster, 2, "");
    let post_leg = |xml: &str| {
        trader.post_body("/v1/messages", add_fields(trade.clone(), json!({ "xml": xml })))
    };
    assert_eq!(post_leg(&message).expect_json(200)["group_status"], "ACSC");
    post_leg(&other_message).expect_json(400);
    cluster.run_as(0, "submit rows.csv").expect_exit(0);
    let error = cluster.run_as(0, "submit new.csv").expect_exit(2).stderr;
    assert!(error.contains("line 3") && !error.contains("line 2"), "{error}");
    assert_eq!(cluster.run_as(0, arguments).expect_json(0)["already_settled"], true);
    cluster.run_as(0, &arguments.replace("I-1", "I-2")).expect_exit(2);
    let connector = TestConnector::start(&cluster, 0, "");
    let banks = json!({ "debtor": "SAVEZZ00", "creditor": "CREDZZ00" });
    let [retry, new] =
        ["I-1", "I-2"].map(|id| add_fields(build_transfer(id, 0, "20"), banks.clone()));
    assert_eq!(
        connector.post_body("/v1/transfers", &retry).expect_json(200)["already_settled"],
        true
    );
    connector.post_body("/v1/batches", json!({ "transfers": [retry] })).expect_json(200);
    connector.post_body("/v1/transfers", new).expect_json(400);
    cluster.run_as(0, "link link.json").expect_exit(0);
    let response = connector.post_body("/v1/links", &link).expect_json(200);
    assert_eq!(list_fields(response["results"].as_array().unwrap(), "outcome"), ["settled"; 2]);
    connector.post_body("/v1/links", link.replace("L-2", "L-3")).expect_json(400);

    // The identifier of the creditor is now a member's own, so a new payment has another payload.
    cluster
        .run_as(OPERATOR, "member rename --member 3 --name Harbor --bic CREDZZ00")
        .expect_exit(0);
    for command in [arguments, "submit rows.csv", "link link.json"] {
        cluster.run_as(0, command).expect_exit(0);
    }
    connector.get_path("/v1/directory").expect_json(200);
    let row = add_fields(build_transfer("R-2", 0, "8"), json!({ "creditor": "CREDZZ00" }));
    for transfer in [&retry, &row] {
        let result = connector.post_body("/v1/transfers", transfer).expect_json(200);
        assert_eq!(
            (&result["already_settled"], &result["transfer"]["creditor"]),
            (&json!(true), &json!(1))
        );
    }
    connector
        .post_body("/v1/transfers", add_fields(row, json!({ "amount": "9" })))
        .expect_json(409);
    let response = connector.post_body("/v1/links", &link).expect_json(200);
    assert_eq!(list_fields(response["results"].as_array().unwrap(), "outcome"), ["settled"; 2]);
    wait_for_position(&cluster, 0, ["999955.00", "0.00"]);
}

#[test]
#[ignore = "needs faketime on PATH"]
fn a_wrong_clock_does_not_change_which_member_is_paid() {
    let cluster = TestCluster::start();
    let today = (pelham_client::get_unix_time_ms() / 86_400_000) as u32;
    let [past, start, end, future] =
        [today - 3, today - 2, today + 2, today + 3].map(pelham_iso20022::format_date);
    let directory = format!(
        "identifier,name,member,first_date,last_date\nCREDZZ00,Harbor,1,,{past}\n\
         CREDZZ00,Harbor,2,{start},{end}\nCREDZZ00,Harbor,3,{future},\n"
    );
    write_files(&cluster, &[("directory.csv", &directory)]);
    cluster.run_as(OPERATOR, "directory change --add directory.csv").expect_exit(0);
    for (index, offset) in [(1, "-7d"), (2, "+7d")] {
        let message = build_message(index, "UETR").replace("BKABZZ00", "CREDZZ00");
        let report = crate::messages::submit_with_clock_offset(&cluster, &message, offset);
        assert_eq!(summarize_report(&report), "ACSC");
    }
    wait_for_position(&cluster, 2, ["1000251.00", "0.00"]);
}

#[test]
fn change_above_the_size_limit_is_refused_with_that_limit() {
    let cluster = TestCluster::start();
    let rows = (0..4000).map(|index| format!("USABA/{index:09},Savings Bank {index},1\n"));
    let directory = format!("identifier,name,member\n{}", String::from_iter(rows));
    write_files(&cluster, &[("directory.csv", &directory)]);
    for option in ["", "--proposal proposal.json"] {
        let result =
            cluster.run_as(OPERATOR, &format!("directory change --add directory.csv {option}"));
        result.expect_error(2, "the limit is 131072");
    }
}
