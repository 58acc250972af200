//! Carries out operations through the real interfaces, and translates their answers.

use std::{fs, thread};

use pelham_client::{Client, Transfer, TransferResult};
use pelham_types::{AccountId, CurrencyCode, Outcome};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use super::{
    checks::{Answer, format_location},
    plan::{Element, Elements, Operation, Payment, Return, Step},
};
use crate::{
    exceptions::format_agent,
    files::{HEADER, read_file, select_columns},
    list_texts,
    messages::summarize_report,
    process::{Response, TestConnector},
    support::{TestCluster, wait_until},
};

pub struct Driver<'a> {
    cluster: &'a TestCluster,
    /// Two for member 0, and one for member 1.
    connectors: [TestConnector; 3],
    /// Member 0's.
    client: Client,
    runtime: Runtime,
    /// Whether `pelham migrate` has run for member 0.
    is_migrated: bool,
}

impl<'a> Driver<'a> {
    pub fn start(cluster: &'a TestCluster, is_migrated: bool) -> Self {
        let runtime = Runtime::new().unwrap();
        Self {
            client: runtime
                .block_on(async { cluster.cluster.create_client(AccountId(0)) })
                .unwrap(),
            runtime,
            is_migrated,
            cluster,
            connectors: [0, 0, 1].map(|member| TestConnector::start(cluster, member, "")),
        }
    }

    pub fn run_steps(&self, payment: &Payment, steps: Vec<Step>) -> Vec<(Operation, Answer)> {
        let run_step = |step: Step| {
            thread::scope(|scope| {
                let spawn_operation = |(operation, interface)| {
                    scope.spawn(move || {
                        (operation, self.run_operation(payment, operation, interface))
                    })
                };
                let threads = Vec::from_iter(step.into_iter().map(spawn_operation));
                Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
            })
        };
        steps.into_iter().flat_map(run_step).collect()
    }

    fn run_operation(&self, payment: &Payment, operation: Operation, interface: usize) -> Answer {
        let build_copy = |elements, id| Self::format_payment(self.cluster, payment, elements, id);
        let submit = |member, message| self.send_message(member, message, false, interface);
        let to_debtor = format_member(self.cluster, "InstdAgt", 0);
        match operation {
            Operation::Submit(elements) => submit(0, build_copy(elements, &payment.message_id)),
            Operation::SubmitWithNewMessageId(elements) => {
                submit(0, build_copy(elements, &create_name()))
            }
            Operation::ResolveMessage(elements) => {
                self.send_message(0, build_copy(elements, &payment.message_id), true, interface)
            }
            Operation::Transfer(element) => self.send_transfer(payment, element, interface),
            Operation::Resolve { element, is_transfer_id } => {
                let (id, flag) = (
                    payment.format_reference(element),
                    ["", "--transfer-id"][usize::from(is_transfer_id)],
                );
                match self.connectors[..2].get(interface % 3) {
                    Some(connector) => read_json(
                        &connector
                            .post_until_admitted(
                                &format!(
                                    "/v1/transfers/{id}/resolve{}",
                                    flag.replace("--transfer-id", "?transfer_id=true")
                                ),
                                "",
                            )
                            .text,
                    ),
                    None => self.run_command(0, &format!("resolve {id} {flag}")),
                }
            }
            Operation::Lookup(element) => {
                let id = payment.format_reference(element);
                match self.connectors.get(interface % 4) {
                    Some(connector) => {
                        read_json(&connector.get_path(&format!("/v1/transfers/{id}?debtor=0")).text)
                    }
                    None => self.run_command(payment.creditor, &format!("lookup {id} --debtor 0")),
                }
            }
            Operation::RequestStatus { elements, has_message_id } => {
                let id = if has_message_id { &payment.message_id } else { "NOTPROVIDED" };
                submit(
                    0,
                    format_status_request(
                        id,
                        payment.type_name,
                        &format_references(payment, elements, "Orgnl"),
                    ),
                )
            }
            Operation::SubmitReturn(item, elements) => {
                submit(payment.creditor, Self::format_return(self.cluster, payment, item, elements))
            }
            Operation::RequestReturnStatus(item, elements) => {
                let parts = [
                    format_return_id(item, "OrgnlInstrId"),
                    format_references(payment, elements, "Orgnl"),
                    to_debtor,
                ];
                submit(
                    payment.creditor,
                    format_status_request(&item.format_message_id(), "pacs.004", &parts.concat()),
                )
            }
        }
    }

    pub fn format_payment(
        cluster: &TestCluster,
        payment: &Payment,
        elements: Elements,
        message_id: &str,
    ) -> String {
        let content = format!(
            "<CdtTrfTxInf><PmtId>{}</PmtId>{}{}{}</CdtTrfTxInf>",
            format_references(payment, elements, ""),
            format_amount("IntrBkSttlmAmt", payment.cents),
            format_member(cluster, "DbtrAgt", 0),
            format_member(cluster, "CdtrAgt", payment.creditor),
        );
        let body = if payment.type_name == "pacs.008" { "FIToFICstmrCdtTrf" } else { "FICdtTrf" };
        format_document(&format!("{}.001.08", payment.type_name), body, message_id, &content)
    }

    pub fn format_return(
        cluster: &TestCluster,
        payment: &Payment,
        item: Return,
        elements: Elements,
    ) -> String {
        let parts = [
            format_return_id(item, "RtrId"),
            format_references(payment, elements, "Orgnl"),
            format_amount("RtrdIntrBkSttlmAmt", item.cents),
            format_member(cluster, "InstdAgt", 0),
        ];
        let content = format!("<TxInf>{}</TxInf>", parts.concat());
        format_document("pacs.004.001.10", "PmtRtr", &item.format_message_id(), &content)
    }

    fn send_message(
        &self,
        member: u16,
        message: String,
        is_resolution: bool,
        interface: usize,
    ) -> Answer {
        let (command, path) = match is_resolution {
            true => ("resolve --message", "/v1/iso20022/resolve"),
            false => ("submit", "/v1/iso20022"),
        };
        read_report(&match (member, interface % 3) {
            (0, index @ 0..2) => self.connectors[index].post_until_admitted(path, message).text,
            (1, 0..2) => self.connectors[2].post_until_admitted(path, message).text,
            _ => self.run_on_file(member, command, &message, "pacs002.xml"),
        })
    }

    fn send_transfer(&self, payment: &Payment, element: Element, interface: usize) -> Answer {
        let (id, creditor, amount) =
            (payment.format_reference(element), payment.creditor, format_cents(payment.cents));
        let body = json!({"id": id, "creditor": creditor, "amount": amount, "currency": "EUR"});
        match interface % 5 {
            // The library reads no alias and no earlier payload.
            4 if !payment.is_released || self.is_migrated => self.call_library(payment, &id),
            0 => read_json(&self.connectors[0].post_until_admitted("/v1/transfers", body).text),
            1 => read_result(
                &self.connectors[1]
                    .post_until_admitted("/v1/batches", json!({"transfers": [body]}))
                    .expect_json(200)["results"][0],
            ),
            2 => self.run_command(
                0,
                &format!("transfer --id {id} --to {creditor} --amount {amount} --currency EUR"),
            ),
            _ => {
                let outcomes = self.run_on_file(
                    0,
                    "submit",
                    &format!("{HEADER}{id},{creditor},{amount},EUR\n"),
                    "outcomes.csv",
                );
                let [outcome, height, position] = ["outcome", "height", "position"]
                    .map(|name| select_columns(&outcomes, name).remove(0));
                match &*outcome {
                    "settled" => Answer::Settled(format!("{height}-{position}")),
                    "conflict" if outcomes.contains("settled at") => Answer::Refused,
                    "unknown" => Answer::Pending,
                    _ => Answer::Failed,
                }
            }
        }
    }

    fn call_library(&self, payment: &Payment, id: &str) -> Answer {
        let transfer =
            Transfer::new(AccountId(payment.creditor), CurrencyCode(*b"EUR"), payment.cents as i64);
        match self.runtime.block_on(self.client.transfer(transfer.with_reference(id))).unwrap() {
            TransferResult::Conflict(entry) if entry.get_entry().is_record() => Answer::Refused,
            TransferResult::Certified(entry) | TransferResult::Conflict(entry) => {
                match entry.get_outcome() {
                    Outcome::Settled => Answer::Settled(pelham_iso20022::format_ledger_reference(
                        entry.get_cursor(),
                    )),
                    _ => Answer::Failed,
                }
            }
            _ => Answer::Pending,
        }
    }

    /// Runs `command` on a new file with `content`, and returns its output file.
    fn run_on_file(
        &self,
        member: u16,
        command: &str,
        content: &str,
        output_extension: &str,
    ) -> String {
        let name = create_name();
        fs::write(self.cluster.get_path(&name), content).unwrap();
        self.cluster.run_as(member, &format!("{command} {name}"));
        read_file(self.cluster, &format!("{name}.{output_extension}"))
    }

    fn run_command(&self, member: u16, arguments: &str) -> Answer {
        let result = self.cluster.run_as(member, &format!("{arguments} --json"));
        match result.exit_code {
            Some(2) => Answer::Refused,
            Some(3) => Answer::Pending,
            _ => read_json(&result.stdout),
        }
    }
}

impl TestConnector {
    /// A 429 means that the request sent nothing, so a caller repeats it.
    pub fn post_until_admitted(&self, path: &str, body: impl ToString) -> Response {
        wait_until("the connector admits the request", || {
            Some(self.post_body(path, body.to_string())).filter(|response| response.status != 429)
        })
    }
}

/// Returns member 0's statement, after a transfer that follows all others.
pub fn fetch_statement_rows(cluster: &TestCluster) -> Vec<Value> {
    let last = cluster.run_as(0, "transfer --to 3 --amount 1 --currency EUR --json").expect_json(0);
    let statement = cluster.run_as(0, &format!("statement --json --to-height {}", last["height"]));
    serde_json::from_value(statement.expect_json(0)["rows"].take()).unwrap()
}

fn read_report(report: &str) -> Answer {
    let summary = summarize_report(report);
    let get_location = |path| Answer::Settled(list_texts(report, path).pop().unwrap());
    match Vec::from_iter(summary.split(' '))[..] {
        ["ACSC"] => get_location("ClrSysRef"),
        ["RJCT", _, "ORIGINAL-ACSC"] => get_location("AddtlInf"),
        ["RJCT", "CH21" | "AG09" | "AM09" | "AM05"] => Answer::Refused,
        ["RJCT", "AB03"] | ["RJCT", _, "ORIGINAL-RJCT-AB03"] => Answer::Failed,
        ["PDNG"] => Answer::Pending,
        _ => panic!("unexpected report: {report}"),
    }
}

fn read_json(text: &str) -> Answer {
    read_result(&serde_json::from_str(text).unwrap())
}

fn read_result(result: &Value) -> Answer {
    let transfer = result.get("transfer").or(result.get("original")).unwrap_or(result);
    match transfer["outcome"].as_str() {
        Some("settled") => Answer::Settled(format_location(transfer)),
        Some("unknown") => Answer::Pending,
        Some("conflict") => Answer::Refused,
        Some(_) => Answer::Failed,
        None if result["error"] == "ambiguous_id" => Answer::Refused,
        None => panic!("unexpected result: {result}"),
    }
}

fn create_name() -> String {
    uuid::Uuid::now_v7().simple().to_string()
}

pub fn format_document(name: &str, body: &str, message_id: &str, content: &str) -> String {
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:{name}'><{body}>\
         <GrpHdr><MsgId>{message_id}</MsgId></GrpHdr>{content}</{body}></Document>"
    )
}

fn format_status_request(message_id: &str, type_name: &str, content: &str) -> String {
    let content = format!(
        "<TxInf><OrgnlGrpInf><OrgnlMsgId>{message_id}</OrgnlMsgId>\
         <OrgnlMsgNmId>{type_name}</OrgnlMsgNmId></OrgnlGrpInf>{content}</TxInf>"
    );
    format_document("pacs.028.001.04", "FIToFIPmtStsReq", "QUERY", &content)
}

fn format_references(payment: &Payment, elements: Elements, prefix: &str) -> String {
    let format_element = |element: Element| {
        let (name, text) = (element.get_name(), payment.format_reference(element));
        format!("<{prefix}{name}>{text}</{prefix}{name}>")
    };
    [Element::EndToEndId].into_iter().chain(elements.list_elements()).map(format_element).collect()
}

/// All payments use the same values, so that an answer about another payment's return is possible.
fn format_return_id(item: Return, name: &str) -> String {
    if item.has_id { format!("<{name}>R-{}</{name}>", item.number) } else { String::new() }
}

pub fn format_member(cluster: &TestCluster, role: &str, member: u16) -> String {
    format_agent(
        role,
        cluster.cluster.get_network().genesis.members[usize::from(member)].bic.as_ref().unwrap(),
    )
}

pub fn format_amount(name: &str, cents: u64) -> String {
    format!("<{name} Ccy='EUR'>{}</{name}>", format_cents(cents))
}

pub fn format_cents(cents: u64) -> String {
    format!("{}.{:02}", cents / 100, cents % 100)
}
