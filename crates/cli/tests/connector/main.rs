//! The connector, payment files and statements, against real validator processes.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

mod back_office;
mod copies;
mod csv_rules;
mod event_stream;
mod exceptions;
mod files;
mod finality;
mod http;
mod identity;
mod interruptions;
mod limits;
mod lost_keys;
mod messages;
mod onboarding;
mod output_files;
mod process;
mod read_costs;
mod refusals;
mod rejections;
mod repeats;
mod slow_link;
mod spellings;
mod statements;
#[path = "../support/mod.rs"]
mod support;

const PACS008: &str = include_str!("../../../../examples/messages/pacs008.xml");
const PACS009: &str = include_str!("../../../../examples/messages/pacs009.xml");
const PAYMENTS: &str = include_str!("../../../../examples/messages/payments.csv");
/// The UETR of [`PACS008`].
const UETR: &str = "3f6c1b52-9d0e-4a77-8c35-51e2a4b7d908";

/// Returns the texts of the elements whose path ends with the slash-separated `path`.
fn list_texts(xml: &str, path: &str) -> Vec<String> {
    let document = roxmltree::Document::parse(xml).unwrap();
    let has_path = |node: &roxmltree::Node| {
        path.rsplit('/').zip(node.ancestors()).all(|(name, node)| node.tag_name().name() == name)
    };
    document.descendants().filter(has_path).map(|node| node.text().unwrap().into()).collect()
}
