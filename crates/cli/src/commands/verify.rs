//! `pelham verify`: checks a receipt against the genesis file, without a network.

use std::{fmt, mem, path::PathBuf};

use anyhow::{Context, ensure};
use pelham_types::{Entry, Network, Outcome, Receipt};
use serde::Serialize;
use serde_json::Value;

use crate::{exit::Exit, files, output::Output, views::TransferView};

#[derive(clap::Args)]
pub struct Arguments {
    /// The receipt file.
    receipt: PathBuf,
    /// The network's genesis file.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// Also check that this file is the transfer's payload.
    #[arg(long, value_name = "FILE")]
    payload: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Verdict {
    valid: bool,
    #[serde(flatten)]
    transfer: Option<TransferView>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<Exit> {
    let network = pelham_config::load_network(&arguments.genesis)?;
    let content = files::read_file(&arguments.receipt, files::MAX_PROOF_BYTES)?;
    pelham_config::check_json_version_up_to(&arguments.receipt, &content, Receipt::FORMAT_VERSION)?;
    let payload = arguments.payload.as_deref().map(files::read_payload).transpose()?;
    let verdict = match verify_receipt(&network, &content, payload.as_deref()) {
        Ok((transfer, entry)) => Verdict {
            valid: true,
            transfer: Some(transfer),
            reason: explain_missing_payment(&entry),
        },
        Err(error) => Verdict { valid: false, transfer: None, reason: Some(format!("{error:#}")) },
    };
    arguments.output.print_value(&verdict)?;
    Ok(match verdict {
        Verdict { valid: false, .. } => Exit::Rejected,
        Verdict { reason: Some(_), .. } => Exit::NoPayment,
        Verdict { .. } => Exit::Success,
    })
}

/// Returns why `entry` is no payment's final outcome, notice or change, if so.
fn explain_missing_payment(entry: &Entry) -> Option<String> {
    use Outcome::{Closed, Duplicate, ExcessReturn, Recorded};
    use pelham_types::Role;
    match entry.outcome {
        _ if entry.get_role() == Role::Answer => {
            Some("the entry is only an answer; the payment's completion has its outcome".into())
        }
        _ if matches!(entry.get_role(), Role::Control | Role::Report) => {
            Some("the entry is a control or a report".into())
        }
        Recorded | Closed | Duplicate | ExcessReturn => Some("the entry only uses up an id".into()),
        outcome if outcome.is_final() => None,
        outcome => Some(format!("the payment is only {}", outcome.get_name())),
    }
}

/// Verifies the JSON receipt in `content`, and that it commits to `payload`.
pub fn verify_receipt(
    network: &Network,
    content: &[u8],
    payload: Option<&[u8]>,
) -> anyhow::Result<(TransferView, Entry)> {
    let receipt: Receipt = serde_json::from_slice(content).context("the file is not a receipt")?;
    ensure!(
        has_expected_types(&serde_json::from_slice(content)?, &serde_json::to_value(&receipt)?),
        "the file is not a receipt: a value has the wrong JSON type"
    );
    receipt.verify(network)?;
    ensure!(
        payload.is_none_or(|payload| receipt.proves_payload(payload)),
        "the payload does not match the receipt's payload_length and payload_hash{}",
        match receipt.payload_opening {
            Some(_) => "",
            None => "; if it was encrypted, get a receipt with a payload_opening from either party",
        }
    );
    Ok((TransferView::from_receipt(&network.genesis_configuration, &receipt), receipt.entry))
}

/// Compares the JSON types of the values that both have. Serde also reads a struct from an array,
/// and a unit variant from an object.
fn has_expected_types(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Array(actual), Value::Array(expected)) => actual
            .iter()
            .zip(expected)
            .all(|(actual, expected)| has_expected_types(actual, expected)),
        (Value::Object(actual), Value::Object(expected)) => actual.iter().all(|(name, actual)| {
            expected.get(name).is_none_or(|expected| has_expected_types(actual, expected))
        }),
        _ => mem::discriminant(actual) == mem::discriminant(expected),
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.transfer, &self.reason) {
            (Some(transfer), None) => write!(formatter, "valid receipt\n{transfer}"),
            (Some(transfer), Some(reason)) => write!(formatter, "no payment: {reason}\n{transfer}"),
            (None, _) => {
                write!(formatter, "invalid receipt: {}", self.reason.as_deref().unwrap_or(""))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The Python verifier's tests read the same file.
    #[test]
    fn each_kind_has_the_documented_leaf_and_verdict() {
        #[derive(serde::Deserialize)]
        struct Vector {
            entry: Entry,
            leaf: String,
            is_no_payment: bool,
        }
        let text = include_str!("../../../../examples/python/leaf_vectors.jsonl");
        for line in text.lines() {
            let Vector { entry, leaf, is_no_payment } = serde_json::from_str(line).unwrap();
            let mut bytes = Vec::new();
            entry.append_leaf(&mut bytes);
            assert_eq!(String::from_iter(bytes.iter().map(|x| format!("{x:02x}"))), leaf, "{line}");
            assert_eq!(explain_missing_payment(&entry).is_some(), is_no_payment, "{line}");
        }
    }
}
