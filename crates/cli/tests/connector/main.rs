//! The connector, payment files and statements, against real validator processes.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

mod back_office;
mod coverage;
mod csv_rules;
mod event_stream;
#[path = "../../../payments/tests/payments/examples.rs"]
mod examples;
mod exceptions;
mod files;
mod finality;
mod freshness;
mod generated_clients;
mod http;
mod identity;
mod interruptions;
mod limits;
mod lost_keys;
mod messages;
mod onboarding;
mod output_files;
mod partitions;
mod process;
mod read_costs;
mod refusals;
mod rejections;
mod reloading;
mod repeats;
mod scheme;
mod scopes;
mod slow_link;
mod spellings;
mod split_bank_failover;
mod statements;
#[path = "../support/mod.rs"]
mod support;

use examples::{PACS008, UETR};

const PACS009: &str = include_str!("../../../../examples/messages/pacs009.xml");
const PAYMENTS: &str = include_str!("../../../../examples/messages/payments.csv");

/// Returns the texts of the elements whose path ends with the slash-separated `path`.
fn list_texts(xml: &str, path: &str) -> Vec<String> {
    let document = roxmltree::Document::parse(xml).unwrap();
    let has_path = |node: &roxmltree::Node| {
        path.rsplit('/').zip(node.ancestors()).all(|(name, node)| node.tag_name().name() == name)
    };
    document.descendants().filter(has_path).map(|node| node.text().unwrap().into()).collect()
}
