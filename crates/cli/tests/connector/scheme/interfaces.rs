//! One table of cases gets the same results through JSON, ISO 20022 and the command line.

use std::thread;

use super::*;
use crate::examples::{UETR, build_message, name_original, replace_element};

const PACS002: &str = include_str!("../../../../../examples/messages/pacs002.xml");

/// A request about the case's one payment from member 0 to member 1.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Pay,
    Reserve,
    /// For more than the balance.
    Queue,
    Accept,
    Reject,
    Cancel,
    Resolve,
}

#[derive(Clone, Copy, Debug)]
enum Interface {
    Json,
    Message,
    Command,
}

/// Each step's result is `settled`, `repeat` (settled by an earlier request), `open`, `rejected` or `not_sent`.
const CASES: [&[(Step, &str)]; 6] = {
    use Step::*;
    [
        &[(Pay, "settled"), (Pay, "repeat"), (Resolve, "repeat"), (Accept, "not_sent")],
        &[(Resolve, "rejected"), (Pay, "rejected")],
        &[
            (Reserve, "open"),
            (Reserve, "open"),
            (Accept, "settled"),
            (Accept, "repeat"),
            (Reject, "repeat"),
            (Reserve, "repeat"),
            (Resolve, "repeat"),
        ],
        &[(Reserve, "open"), (Reject, "rejected"), (Accept, "rejected"), (Reserve, "rejected")],
        &[
            (Queue, "open"),
            (Accept, "not_sent"),
            (Cancel, "rejected"),
            (Cancel, "rejected"),
            (Queue, "rejected"),
        ],
        &[(Queue, "open"), (Resolve, "rejected"), (Queue, "rejected")],
    ]
};

struct Case<'a> {
    cluster: &'a TestCluster,
    /// Those of the debtor and the creditor.
    connectors: &'a [TestConnector; 2],
    index: u32,
    amount: &'static str,
}

impl Case<'_> {
    fn get_id(&self) -> String {
        format!("{:08}{}", self.index, &UETR[8..])
    }

    fn send_json(&self, step: Step) -> &'static str {
        let ([debtor, creditor], id) = (self.connectors, self.get_id());
        let pay = |fields| {
            let body = add_fields(build_transfer(&id, 1, self.amount), fields);
            debtor.post_body("/v1/transfers?wait=false", body)
        };
        let answer = |fields| {
            let answer = add_fields(json!({ "debtor": 0, "id": id }), fields);
            creditor.post_body("/v1/answers", json!({ "answers": [answer] }))
        };
        let response = match step {
            Step::Pay => pay(json!({})),
            Step::Reserve => pay(json!({ "mode": "two_phase", "timeout_ms": 600_000 })),
            Step::Queue => pay(json!({ "mode": "queued" })),
            Step::Accept => answer(json!({ "answer": "accept" })),
            Step::Reject => answer(json!({ "answer": "reject", "reason": "AC04" })),
            Step::Cancel => debtor.post_body(&format!("/v1/transfers/{id}/cancel"), ""),
            Step::Resolve => {
                debtor.post_body(&format!("/v1/transfers/{id}/resolve?transfer_id=true"), "")
            }
        };
        let body: Value = response.text.parse().unwrap();
        classify_result(body.get("results").map_or(&body, |results| &results[0]), "outcome")
    }

    fn send_message(&self, step: Step) -> &'static str {
        let ([debtor, creditor], id) = (self.connectors, self.get_id());
        let payment = build_message(self.index, "UETR").replace("125.50", self.amount);
        let name_payment = |template| name_original(template, &format!("UETR={id}"));
        let acceptance = replace_element(&PACS002.replace("RJCT", "ACCP"), "StsRsnInf", "");
        let (connector, suffix, xml) = match step {
            Step::Pay => (debtor, String::new(), payment),
            Step::Reserve => {
                (debtor, format!("?mode=two_phase&wait=false&{LONG_TIMEOUT}"), payment)
            }
            Step::Queue => (debtor, "?mode=queued".into(), payment),
            Step::Accept => (creditor, String::new(), name_payment(&acceptance)),
            Step::Reject => (creditor, String::new(), name_payment(PACS002)),
            Step::Cancel => (debtor, String::new(), name_payment(crate::examples::CAMT056)),
            Step::Resolve => (debtor, "/resolve".into(), payment),
        };
        let response = connector.post_body(&format!("/v1/messages{suffix}"), json!({ "xml": xml }));
        let result = response.expect_json(200);
        match result["xml"].as_str().unwrap().contains("the answer was not sent") {
            true => "not_sent",
            false => classify_result(&result["transactions"][0], "status"),
        }
    }

    fn run_command(&self, step: Step) -> &'static str {
        let id = self.get_id();
        let pay = format!("transfer --to 1 --amount {} --currency EUR --id {id}", self.amount);
        let (member, arguments) = match step {
            Step::Pay => (0, pay),
            Step::Reserve => (0, format!("{pay} --mode two-phase --timeout-ms 600000 --no-wait")),
            Step::Queue => (0, format!("{pay} --mode queued")),
            Step::Accept => (1, format!("accept {id} --debtor 0")),
            Step::Reject => (1, format!("reject {id} --debtor 0 --reason AC04")),
            Step::Cancel => (0, format!("cancel {id}")),
            Step::Resolve => (0, format!("resolve {id} --transfer-id")),
        };
        let result = self.cluster.run_as(member, &format!("{arguments} --json"));
        if result.exit_code == Some(2) {
            assert!(format!("{result:?}").contains("takes no answer"), "{result:?}");
            return "not_sent";
        }
        let class = classify_result(&result.stdout.parse().unwrap(), "outcome");
        assert_eq!(class == "open", result.exit_code == Some(4), "{result:?}");
        class
    }
}

fn classify_result(result: &Value, field: &str) -> &'static str {
    match result[field].as_str().unwrap_or_default() {
        "settled" | "ACSC" if result["already_settled"] == true => "repeat",
        "settled" | "ACSC" => "settled",
        "reserved" | "queued" | "ACSP" => "open",
        "rejected" | "expired" | "cancelled" | "RJCT" => "rejected",
        "not_found" => "not_sent",
        _ => panic!("unexpected {field} in {result}"),
    }
}

#[test]
fn every_interface_gives_each_request_the_same_result() {
    let cluster = &TestCluster::start();
    let connectors = &[0, 1].map(|member| TestConnector::start(cluster, member, ""));
    let run_cases = |interface: Interface| {
        for (index, steps) in (10 * interface as u32..).zip(CASES) {
            let amount = if steps[0].0 == Step::Queue { "9999999.00" } else { "1.00" };
            let case = Case { cluster, connectors, index, amount };
            for &(step, expected) in steps {
                let actual = match interface {
                    Interface::Json => case.send_json(step),
                    Interface::Message => case.send_message(step),
                    Interface::Command => case.run_command(step),
                };
                assert_eq!(actual, expected, "{step:?} through {interface:?} in {steps:?}");
            }
        }
    };
    thread::scope(|scope| {
        for interface in [Interface::Json, Interface::Message, Interface::Command] {
            scope.spawn(move || run_cases(interface));
        }
    });
    wait_for_position(cluster, 0, ["999994.00", "0.00"]);
}
