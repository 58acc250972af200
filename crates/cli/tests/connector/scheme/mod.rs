//! Two phases, controls, queues, links, business days, funding and the directory.

mod controls;
mod days;
mod directory;
mod funding;
mod interfaces;
mod links;
mod proved_answers;
mod queue;
mod routing_dates;
mod two_phase;

use std::{env, fs, path::Path, process::Command};

use serde_json::{Value, json};

use crate::{
    messages::summarize_report,
    process::TestConnector,
    support::{TestCluster, wait_until},
};

const OPERATOR: u16 = pelham_types::OPERATOR.0;
/// Longer than any test.
const LONG_TIMEOUT: &str = "timeout_ms=600000";

/// Validates `xml` with `xmllint` if `PELHAM_XSD_DIRECTORY` has ISO's schemas, such as `pacs.002.001.10.xsd`.
#[track_caller]
fn validate_schema(xml: &str) -> &str {
    let Some(directory) = env::var_os("PELHAM_XSD_DIRECTORY") else { return xml };
    let document = roxmltree::Document::parse(xml).unwrap();
    let name = document.root_element().tag_name().namespace().unwrap().rsplit(':').next().unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, xml).unwrap();
    let mut command = Command::new("xmllint");
    command.args(["--noout", "--schema"]).arg(Path::new(&directory).join(format!("{name}.xsd")));
    let output = command.arg(file.path()).output().unwrap();
    assert!(output.status.success(), "{}\n{xml}", String::from_utf8_lossy(&output.stderr));
    xml
}

/// Posts `message` to `/v1/iso20022?QUERY`, and returns the codes of its pacs.002.
#[track_caller]
fn submit_message(connector: &TestConnector, query: &str, message: &str) -> String {
    summarize_report(validate_schema(
        &connector.post_body(&format!("/v1/iso20022?{query}"), message).text,
    ))
}

fn build_transfer(id: &str, creditor: u16, amount: &str) -> Value {
    json!({ "id": id, "creditor": creditor, "amount": amount, "currency": "EUR" })
}

/// Returns `object` with the fields of `additions`.
fn add_fields(mut object: Value, additions: Value) -> Value {
    object.as_object_mut().unwrap().extend(additions.as_object().unwrap().clone());
    object
}

/// Returns the items of `GET /v1/transfers?QUERY` from the first block, once there are `count`.
fn wait_for_items(connector: &TestConnector, query: &str, count: usize) -> Vec<Value> {
    let (mut items, mut cursor) = (Vec::new(), "1".to_owned());
    wait_until("the stream has all items", || {
        let page =
            connector.get_path(&format!("/v1/transfers?{query}&cursor={cursor}")).expect_json(200);
        let is_opening_balance = |item: &&Value| {
            item["debtor"] == OPERATOR && item["amount"].as_str().unwrap().starts_with("1000000")
        };
        items.extend(
            page["transfers"]
                .as_array()
                .unwrap()
                .iter()
                .filter(|x| !is_opening_balance(x))
                .cloned(),
        );
        cursor = page["next_cursor"].as_str().unwrap().into();
        (items.len() >= count).then_some(())
    });
    items
}

fn list_fields<'a>(items: &'a [Value], name: &str) -> Vec<&'a str> {
    items.iter().map(|item| item[name].as_str().unwrap_or("-")).collect()
}

/// Waits until `member`'s booked and reserved euros are `expected`.
#[track_caller]
fn wait_for_position(cluster: &TestCluster, member: u16, expected: [&str; 2]) {
    wait_until(&format!("member {member} has {expected:?}"), || {
        let position = &cluster.run_as(member, "account --json").expect_json(0)["positions"]["EUR"];
        ([&position["booked"], &position["reserved"]] == expected).then_some(())
    });
}
