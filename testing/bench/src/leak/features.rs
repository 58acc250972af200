//! The labelled features of a capture as a CSV file, with one row for each round and validator.

use std::path::Path;

use anyhow::{Context, Result};
use pelham_types::{AccountId, MemberSet, Round, ValidatorIndex};
use serde::{Deserialize, Serialize};

use super::{Observation, RoundLog};
use crate::workload::{check_member, read_csv};

#[derive(Serialize, Deserialize)]
struct FeatureRow {
    round: Round,
    validator: ValidatorIndex,
    is_proposer: bool,
    start_us: u64,
    first_large_us: Option<u32>,
    duration_us: u32,
    frame_bytes: u32,
    gap_before_us: u32,
    gap_after_us: Option<u32>,
    #[serde(default)]
    repeat_bytes: u32,
    #[serde(default)]
    stream_bytes: u32,
}

pub fn write_features(path: &Path, log: &RoundLog) -> Result<()> {
    let write_rows = || -> csv::Result<()> {
        let mut writer = csv::Writer::from_path(path)?;
        for (round, record) in &log.rounds {
            for seen in &record.observations {
                writer.serialize(FeatureRow {
                    round: *round,
                    validator: seen.validator,
                    is_proposer: record.proposer == Some(seen.validator),
                    start_us: seen.start_us,
                    first_large_us: seen.first_large_us,
                    duration_us: seen.duration_us,
                    frame_bytes: seen.frame_bytes,
                    gap_before_us: seen.gap_before_us,
                    gap_after_us: seen.gap_after_us,
                    repeat_bytes: seen.repeat_bytes,
                    stream_bytes: seen.stream_bytes,
                })?;
            }
        }
        Ok(writer.flush()?)
    };
    write_rows().with_context(|| format!("cannot write {}", path.display()))
}

pub fn read_features(path: &Path) -> Result<RoundLog> {
    let mut log = RoundLog { has_capture: true, ..RoundLog::default() };
    for row in read_csv::<FeatureRow>(path)? {
        check_member(
            "validator",
            AccountId::from_genesis_validator(row.validator),
            MemberSet::CAPACITY,
        )?;
        let record = log.rounds.entry(row.round).or_default();
        record.proposer = record.proposer.or(row.is_proposer.then_some(row.validator));
        record.observations.push(Observation {
            validator: row.validator,
            start_us: row.start_us,
            first_large_us: row.first_large_us,
            duration_us: row.duration_us,
            frame_bytes: row.frame_bytes,
            gap_before_us: row.gap_before_us,
            gap_after_us: row.gap_after_us,
            repeat_bytes: row.repeat_bytes,
            stream_bytes: row.stream_bytes,
        });
    }
    Ok(log)
}
