use std::thread;

use base64::{Engine, prelude::BASE64_STANDARD};
use pelham_client::{Mode, Transfer};
use pelham_types::{AccountId, Outcome};

use super::*;
use crate::{
    PACS008, UETR,
    examples::{
        PACS028, add_element, build_message, build_return, format_agent, name_original,
        replace_element,
    },
    list_texts,
    lost_keys::replace_lost_key,
};

const REJECTION: &str = include_str!("../../../../../examples/messages/pacs002.xml");

fn build_acceptance() -> String {
    replace_element(&REJECTION.replace("RJCT", "ACCP"), "StsRsnInf", "")
}

#[test]
fn an_answer_counts_only_if_each_stated_value_is_the_payments() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let payment = PACS008.replace("<EndToEndId>", "<InstrId>I-1</InstrId><EndToEndId>");
    let payment = add_element(&payment, "<IntrBkSttlmDt>2026-01-02</IntrBkSttlmDt>");
    let query = format!("mode=two_phase&wait=false&{LONG_TIMEOUT}");
    assert_eq!(submit_message(&debtor, &query, &payment), "ACSP RESERVED");
    let group = "</StsId><OrgnlGrpInf><OrgnlMsgId>EXAMPLE-0008</OrgnlMsgId>\
                 <OrgnlMsgNmId>pacs.008.001.08</OrgnlMsgNmId></OrgnlGrpInf><OrgnlInstrId>I-1</OrgnlInstrId>";
    let values = format!(
        "<OrgnlTxRef><IntrBkSttlmAmt Ccy='EUR'>125.50</IntrBkSttlmAmt>\
         <IntrBkSttlmDt>2026-01-02</IntrBkSttlmDt>{}</OrgnlTxRef>",
        format_agent("DbtrAgt", "BKAAZZ00")
    );
    let answer =
        replace_element(&build_acceptance().replace("</StsId>", group), "InstdAgt", &values);
    for (old, new, expected) in [
        ("125.50", "125.51", "PDNG"),
        ("ORDER-4471", "ORDER-4472", "PDNG"),
        ("EXAMPLE-0008", "EXAMPLE-0009", "PDNG"),
        ("BKAAZZ00", "BKACZZ00", "PDNG"),
        ("BKAAZZ00", "NONEZZ00", "FF01"),
        (
            "</GrpHdr>",
            "</GrpHdr><OrgnlGrpInfAndSts><GrpSts>RJCT</GrpSts></OrgnlGrpInfAndSts>",
            "FF01",
        ),
        ("ACCP", "ACWP", "ACSC"),
    ] {
        assert_eq!(submit_message(&creditor, "", &answer.replace(old, new)), expected, "{new}");
    }
}

#[test]
fn a_reserved_return_counts_against_its_original_until_it_is_rejected() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    assert_eq!(submit_message(&debtor, "", PACS008), "ACSC");
    debtor
        .post_body("/v1/controls", json!({ "control": "acceptance", "timeout_ms": 600_000 }))
        .expect_json(200);
    let submit_return = |id| submit_message(&creditor, "wait=false", &build_return(id, "120"));
    let answer_return = |id: &str, answer: &str| {
        let answer = name_original(answer, &format!("pacs.004={id} InstrId={id}"));
        submit_message(&debtor, "", &answer.replace("BKAAZZ00", "BKABZZ00"))
    };
    assert_eq!(["R-1", "R-2"].map(submit_return), ["ACSP RESERVED", "RJCT AM09"]);
    wait_for_items(&debtor, "open=true&direction=incoming", 1);
    assert_eq!(answer_return("R-1", REJECTION), "RJCT AC04");
    assert_eq!(submit_return("R-3"), "ACSP RESERVED");
    wait_for_items(&debtor, "open=true&direction=incoming", 3);
    assert_eq!(answer_return("R-3", &build_acceptance()), "ACSC");
    assert_eq!(["R-3", "R-4"].map(submit_return), ["ACSC", "RJCT AM09"]);
}

#[test]
fn both_banks_get_the_creditors_rejection_of_an_instant_payment() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let instrument = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf><IntrBkSttlmAmt";
    let message = PACS008.replace("<IntrBkSttlmAmt", instrument);
    thread::scope(|scope| {
        let payment = scope.spawn(|| submit_message(&debtor, LONG_TIMEOUT, &message));
        let item = &wait_for_items(&creditor, "open=true&payloads=true", 1)[0];
        assert_eq!([&item["outcome"], &item["uetr"]], ["reserved", UETR]);
        let payload = BASE64_STANDARD.decode(item["payload_base64"].as_str().unwrap()).unwrap();
        assert_eq!(list_texts(str::from_utf8(&payload).unwrap(), "UETR"), [UETR]);
        wait_for_position(&cluster, 0, ["1000000.00", "125.50"]);
        assert_eq!(submit_message(&debtor, "", PACS028), "ACSP RESERVED");
        assert_eq!(submit_message(&debtor, "", REJECTION), "AG01");
        assert_eq!(submit_message(&creditor, "", REJECTION), "RJCT AC04");
        assert_eq!(payment.join().unwrap(), "RJCT AC04");
    });
    assert_eq!(submit_message(&creditor, "", &build_acceptance()), "RJCT AC04");
    assert_eq!(submit_message(&debtor, "", &message), "RJCT AC04");
    assert_eq!(submit_message(&debtor, "", PACS028), "RJCT AC04");
    wait_for_position(&cluster, 0, ["1000000.00", "0.00"]);
    for (connector, direction) in [(&debtor, "outgoing"), (&creditor, "incoming")] {
        let items = wait_for_items(
            connector,
            &format!("open=true&documents=true&direction={direction}"),
            2,
        );
        let reports = list_fields(&items, "status_report").into_iter().map(validate_schema);
        assert_eq!(Vec::from_iter(reports.map(summarize_report)), ["ACSP RESERVED", "RJCT AC04"]);
        assert_eq!(list_fields(&items, "notification"), ["-", "-"]);
    }
}

#[test]
fn a_reservation_outlasts_both_connectors_and_is_booked_once() {
    let cluster = TestCluster::start();
    let query = format!("mode=two_phase&{LONG_TIMEOUT}");
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    assert_eq!(submit_message(&debtor, &format!("{query}&wait=false"), PACS008), "ACSP RESERVED");
    let cursor = wait_for_items(&creditor, "open=true", 1)[0]["next_cursor"].take();
    assert_eq!(submit_message(&creditor, "", &build_return("R-1", "1")), "RJCT AG09");
    drop((debtor, creditor));

    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    for _ in 0..2 {
        assert_eq!(submit_message(&creditor, "", &build_acceptance()), "ACSC");
        assert_eq!(submit_message(&debtor, &query, PACS008), "ACSC");
    }
    let path =
        format!("/v1/transfers?payloads=true&documents=true&cursor={}", cursor.as_str().unwrap());
    let credit = wait_until("the credit is streamed", || {
        creditor.get_path(&path).expect_json(200)["transfers"].get(0).cloned()
    });
    assert_eq!([&credit["outcome"], &credit["uetr"]], ["settled", UETR]);
    assert!(credit["payload_base64"].is_string(), "{credit}");
    let notification = validate_schema(credit["notification"].as_str().unwrap());
    assert_eq!(list_texts(notification, "Ntry/CdtDbtInd"), ["CRDT"]);
    let statement = creditor.get_path("/v1/statement?format=camt053").expect_text(200);
    assert_eq!(list_texts(validate_schema(&statement), "UETR"), [UETR]);
    assert_eq!(submit_message(&creditor, "", &build_return("R-2", "25.50")), "ACSC");
    wait_for_position(&cluster, 0, ["999900.00", "0.00"]);
}

#[test]
fn an_unanswered_payment_ends_at_its_deadline() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    assert_eq!(submit_message(&debtor, "mode=two_phase&timeout_ms=4000", PACS008), "RJCT AB05");
    assert_eq!(submit_message(&creditor, "", &build_acceptance()), "RJCT TM01");
    let items = wait_for_items(&creditor, "open=true", 2);
    assert_eq!(list_fields(&items, "outcome"), ["reserved", "expired"]);
    wait_for_position(&cluster, 0, ["1000000.00", "0.00"]);
    let unknown = build_acceptance().replace(UETR, "00000009-9d0e-4a77-8c35-51e2a4b7d908");
    assert_eq!(submit_message(&creditor, "", &unknown), "PDNG");
}

#[test]
fn json_never_shows_a_reservation_as_paid_or_unknown() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let terms = json!({ "mode": "two_phase", "timeout_ms": 600_000 });
    let [first, second] =
        ["A", "B"].map(|id| add_fields(build_transfer(id, 1, "10"), terms.clone()));
    for transfer in [&first, &second, &first] {
        let result = debtor.post_body("/v1/transfers?wait=false", transfer).expect_json(202);
        assert_eq!(
            (&result["outcome"], &result["already_settled"]),
            (&json!("reserved"), &json!(false))
        );
    }
    assert!(debtor.get_path("/v1/transfers/A").text.contains(r#""outcome":"reserved""#));
    assert_eq!(
        debtor.post_body("/v1/transfers/A/cancel", "").expect_json(409)["outcome"],
        "reserved"
    );
    assert_eq!(cluster.run_as(0, "lookup A --json").expect_json(4)["outcome"], "reserved");
    wait_for_items(&creditor, "open=true", 2);

    let answers = json!({ "answers": [
        { "debtor": 0, "id": "A", "answer": "accept" },
        { "debtor": "BKAAZZ00", "id": "B", "answer": "reject", "reason": "AC01" },
        { "debtor": 0, "id": "C", "answer": "accept" },
    ]});
    let results = creditor.post_body("/v1/answers", answers).expect_json(200)["results"].take();
    assert_eq!(
        list_fields(results.as_array().unwrap(), "outcome"),
        ["settled", "rejected", "not_found"]
    );
    assert_eq!(debtor.post_body("/v1/transfers", first).expect_json(200)["outcome"], "settled");
    let result = debtor.post_body("/v1/transfers", second).expect_json(422);
    assert_eq!(result["transfer"]["rejection_reason"], "AC01");
    assert_eq!(list_fields(&wait_for_items(&creditor, "", 1), "outcome"), ["settled"]);
}

#[test]
fn commands_reserve_answer_and_prove_a_payment() {
    let cluster = TestCluster::start();
    let transfer = "transfer --to 1 --amount 7 --currency EUR --mode two-phase --timeout-ms 600000 --payload a.xml --json";
    fs::write(cluster.get_path("a.xml"), "<Invoice/>").unwrap();
    for id in ["A", "B"] {
        let result =
            cluster.run_as(0, &format!("{transfer} --id {id} --no-wait --receipt {id}.json"));
        assert_eq!(result.expect_json(4)["outcome"], "reserved");
    }
    wait_for_position(&cluster, 0, ["1000000.00", "14.00"]);
    assert_eq!(
        cluster.run_as(1, "accept A --debtor 0 --receipt final.json --json").expect_json(0)["outcome"],
        "settled"
    );
    assert_eq!(
        cluster.run_as(1, "reject B --debtor 0 --reason AC04 --json").expect_json(0)["outcome"],
        "rejected"
    );
    assert_eq!(
        cluster.run_as(1, "accept B --debtor 0 --json").expect_json(1)["outcome"],
        "rejected"
    );
    assert_eq!(
        cluster.run_as(0, &format!("{transfer} --id A")).expect_json(0)["outcome"],
        "settled"
    );
    assert_eq!(cluster.run_as(0, "lookup B --json").expect_json(1)["rejection_reason"], "AC04");
    let verify_receipt =
        |name| cluster.run_command(&format!("verify {name} --genesis cluster/genesis.json --json"));
    assert_eq!(verify_receipt("A.json").expect_json(4)["outcome"], "reserved");
    assert_eq!(verify_receipt("final.json").expect_json(0)["outcome"], "settled");
    cluster.run_as(1, "lookup A --debtor 0 --first-entry --receipt first.json").expect_exit(4);
    verify_receipt("first.json --payload a.xml").expect_exit(4);
    wait_for_position(&cluster, 1, ["1000007.00", "0.00"]);
}

#[test]
fn a_creditor_that_requires_acceptance_gets_no_payment_without_it() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let acceptance = json!({ "control": "acceptance", "timeout_ms": 600_000 });
    assert_eq!(
        creditor.post_body("/v1/controls", acceptance).expect_json(200)["acceptance_timeout_ms"],
        600_000
    );
    assert_eq!(submit_message(&debtor, "wait=false", PACS008), "ACSP RESERVED");
    creditor.post_body("/v1/controls", json!({ "control": "sign_off" })).expect_json(200);
    assert_eq!(submit_message(&debtor, "", &build_message(1, "UETR")), "RJCT AB08");
    assert_eq!(submit_message(&creditor, "", &build_acceptance()), "ACSC");
    assert_eq!(submit_message(&debtor, "", PACS008), "ACSC");
}

#[test]
fn a_connector_rejects_a_payload_that_it_cannot_read() {
    assert_lost_key_ends_reservation(4, "rejected", "RJCT AB09");
}

#[test]
fn a_replacement_of_the_creditors_key_ends_its_reservations() {
    assert_lost_key_ends_reservation(5, "creditor_key_revoked", "RJCT AC06");
}

fn assert_lost_key_ends_reservation(rule_version: u32, outcome: &str, status: &str) {
    let cluster = TestCluster::start_with_rule_version(rule_version);
    let debtor = TestConnector::start(&cluster, 0, "");
    let query = format!("mode=two_phase&{LONG_TIMEOUT}");
    assert_eq!(submit_message(&debtor, &format!("{query}&wait=false"), PACS008), "ACSP RESERVED");
    let creditor = replace_lost_key(&cluster, 1);
    let items = wait_for_items(&creditor, "open=true&payloads=true", 2);
    assert_eq!(list_fields(&items, "outcome"), ["reserved", outcome]);
    assert_eq!(submit_message(&debtor, &query, PACS008), status);
}

#[test]
fn no_interface_presents_a_payload_that_contradicts_its_entry() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let post_payload = |id, amount, mode: &str| {
        let fields = json!({ "mode": mode, "payload_base64": BASE64_STANDARD.encode(PACS008) });
        debtor.post_body(
            "/v1/transfers?wait=false",
            add_fields(build_transfer(id, 1, amount), fields),
        )
    };
    post_payload("SMALL", "0.01", "immediate").expect_json(400);
    post_payload("COPY", "125.50", "two_phase").expect_json(400);
    fs::write(cluster.get_path("a.xml"), PACS008).unwrap();
    let transfer = "transfer --to 1 --currency EUR --id SMALL --payload a.xml --amount";
    cluster.run_as(0, &format!("{transfer} 0.01")).expect_exit(2);
    let row = format!("PAY-1,1,0.01,EUR,\"{}\"\n", PACS008.replace('"', "'").replace('\n', ""));
    fs::write(cluster.get_path("a.csv"), format!("id,creditor,amount,currency,payload\n{row}"))
        .unwrap();
    assert!(cluster.run_as(0, "submit a.csv").expect_exit(2).stderr.contains("another amount"));

    // The library sends any bytes.
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = cluster.cluster.create_client(AccountId(0)).unwrap();
        for (id, amount, mode) in [
            ("SMALL", 1, Mode::Immediate),
            (UETR, 2, Mode::TwoPhase),
            ("COPY", 12_550, Mode::TwoPhase),
        ] {
            let transfer = Transfer::new(AccountId(1), "EUR".parse().unwrap(), amount);
            let transfer = transfer.with_reference(id).with_payload(PACS008);
            let transfer = transfer.with_mode(mode, 600_000.try_into().unwrap());
            assert!(client.submit(transfer).await.unwrap().await.get_entry().is_some());
        }
    });
    assert_eq!(post_payload("SMALL", "0.01", "immediate").expect_json(200)["outcome"], "settled");
    let items = wait_for_items(&creditor, "open=true&payloads=true&documents=true", 5);
    assert_eq!(list_fields(&items, "payload_error"), ["contradicts_entry"; 5]);
    assert!(items.iter().all(|item| item["payload_base64"].is_null() && item["uetr"].is_null()));
    let mut reasons = list_fields(&items, "rejection_reason");
    reasons.sort_unstable();
    assert_eq!(reasons, ["-", "-", "-", "AM09", "FF01"]);
    let item = &wait_for_items(&creditor, "documents=true", 1)[0];
    assert_eq!(item["payload_error"], "contradicts_entry");
    assert!(!item.to_string().contains(UETR), "{item}");
    assert!(!creditor.get_path("/v1/statement?format=camt053").expect_text(200).contains(UETR));

    let path = "/v1/transfers/SMALL/payload?debtor=0";
    assert_eq!(creditor.get_path(path).expect_json(410)["error"], "contradicts_entry");
    assert_eq!(creditor.get_path(&format!("{path}&unchecked=true")).expect_text(200), PACS008);
    cluster.run_as(1, "lookup SMALL --debtor 0 --payload p.xml").expect_exit(3);
    assert!(!cluster.get_path("p.xml").exists());
    cluster.run_as(1, "lookup SMALL --debtor 0 --payload p.xml --unchecked").expect_exit(0);
    let watch = format!("watch --from {} --count 1 --payload-directory in --json", item["height"]);
    assert_eq!(cluster.run_as(1, &watch).expect_json(0)["payload_error"], "contradicts_entry");
    assert_eq!(fs::read_dir(cluster.get_path("in")).unwrap().count(), 0);
}

/// There are more completions than a client keeps.
#[test]
fn a_late_caller_gets_a_completion_that_the_stream_has_passed() {
    let (cluster, runtime) = (TestCluster::start(), tokio::runtime::Runtime::new().unwrap());
    runtime.block_on(async {
        let client = cluster.cluster.create_client(AccountId(0)).unwrap();
        let mut pending = Vec::new();
        for _ in 0..17_000 {
            let transfer = Transfer::new(AccountId(1), "EUR".parse().unwrap(), 1);
            let transfer = transfer.with_mode(Mode::TwoPhase, 5000.try_into().unwrap());
            pending.push(client.submit(transfer).await.unwrap());
        }
        let mut entries = Vec::new();
        for result in pending {
            entries.push(result.await.get_entry().unwrap().clone());
        }
        let first = &entries[0];
        for entry in entries.iter().chain([first]) {
            let completion = client.wait_for_completion(entry, 0).await.unwrap();
            assert_eq!(completion.get_outcome(), Outcome::Expired);
            assert_eq!(completion.get_first_entry().get_cursor(), entry.get_cursor());
        }
    });
}
