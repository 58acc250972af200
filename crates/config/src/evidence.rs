//! `evidence-INDEX.json`. Files of release 0.1.0 have no `format_version`, which means 1.

use pelham_types::Evidence;
use serde::Serialize;

use crate::version::FORMAT_VERSION;

#[derive(Serialize)]
struct EvidenceFile<'a> {
    format_version: u32,
    #[serde(flatten)]
    evidence: &'a Evidence,
}

/// Returns the content of an evidence file.
pub fn encode_evidence(evidence: &Evidence) -> Vec<u8> {
    let file = EvidenceFile { format_version: FORMAT_VERSION, evidence };
    serde_json::to_vec_pretty(&file).expect("evidence has no maps")
}
