//! The stages and phases of a report as Markdown tables.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;
use serde_json::Value;

use super::{super::Report, tail::TailReport};
use crate::stages::STAGE_NAMES;

/// Displays where the time of a run went. The columns have the names of the JSON form.
pub struct PhaseTables<'a>(pub &'a Report);

impl Display for PhaseTables<'_> {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        if let Some(stages) = &self.0.stages {
            let rows = STAGE_NAMES.iter().zip(&stages.0).map(|(name, figures)| {
                let mut row = convert_to_json(figures);
                row["name"] = (*name).into();
                row
            });
            writeln!(out, "\nStages of a transfer:")?;
            write_table(out, "name mean_ms p50_ms p99_ms typical_ms slowest_ms", rows)?;
        }
        let Some(phases) = &self.0.phases else { return writeln!(out, "\nNo round was traced.") };
        writeln!(out, "\nParts of batching:")?;
        write_table(out, "name mean_ms p50_ms p99_ms", &phases.batching)?;
        let step_columns = "name validator_count half_ms p90_ms quorum_ms last_ms";
        writeln!(
            out,
            "\nSteps of {} rounds of {} ms, {}% with an empty block, from the first entry:",
            phases.round_count, phases.round_ms, phases.empty_block_percent
        )?;
        write_table(out, step_columns, &phases.round_steps)?;
        writeln!(out, "\nSteps of {} batches, from the author's send:", phases.batch_count)?;
        write_table(out, step_columns, &phases.batch_steps)?;
        writeln!(out, "\nThe frame threads of the first 90% to leave each round:")?;
        let columns = "until duration_ms computing_ms sending_ms disk_ms run_queue_ms waiting_ms";
        write_table(out, columns, &phases.frame_thread)?;
        writeln!(out, "\nMachines:")?;
        let columns = "rank index user_percent system_percent interrupt_percent io_wait_percent \
                       idle_percent steal_percent signature_us";
        write_table(out, columns, &phases.machines)?;
        writeln!(out, "\nThreads of a validator:")?;
        let columns = "name median_cpu_percent max_cpu_percent median_run_queue_percent max_run_queue_percent";
        write_table(out, columns, &phases.threads)?;
        writeln!(out, "\nThe last tenth:")?;
        write_table(out, "name delay_ms causes validators", phases.tails.iter().map(describe_tail))
    }
}

fn describe_tail(tail: &TailReport) -> Value {
    let format_cause = |cause| format_cell(&convert_to_json(cause));
    let causes = tail
        .cause_percents
        .iter()
        .map(|(cause, share)| format!("{} {share}%", format_cause(cause)));
    let validators = tail.validators.iter().map(|it| {
        let cause = format_cause(&it.main_cause);
        format!("{} in {}% ({cause}, slowdown {})", it.index, it.round_percent, it.slowdown)
    });
    serde_json::json!({
        "name": tail.name,
        "delay_ms": tail.delay_ms,
        "causes": Vec::from_iter(causes).join(", "),
        "validators": Vec::from_iter(validators).join(", "),
    })
}

/// Writes the fields of `rows` that the space-separated `columns` name.
fn write_table(
    out: &mut Formatter<'_>,
    columns: &str,
    rows: impl IntoIterator<Item = impl Serialize>,
) -> fmt::Result {
    let columns = Vec::from_iter(columns.split(' '));
    writeln!(out, "\n| {} |\n|{}", columns.join(" | "), " --- |".repeat(columns.len()))?;
    rows.into_iter().map(convert_to_json).try_for_each(|row| {
        let cells = Vec::from_iter(columns.iter().map(|column| format_cell(&row[column])));
        writeln!(out, "| {} |", cells.join(" | "))
    })
}

fn convert_to_json(value: impl Serialize) -> Value {
    serde_json::to_value(value).unwrap_or_default()
}

fn format_cell(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        _ => value.to_string(),
    }
}
