//! A Markdown table with one row for each case.

use std::collections::BTreeMap;

use super::Report;

/// A heading, the number of decimal digits, and the value if the case has one.
type Column = (&'static str, usize, fn(&Report) -> Option<f64>);

const COLUMNS: [Column; 19] = [
    ("p50 ms", 0, |report| Some(report.latency_ms.p50)),
    ("p99 ms", 0, |report| Some(report.latency_ms.p99)),
    ("worst 5 s", 0, |report| Some(report.min_certified_per_second)),
    ("unanswered", 0, |report| Some(report.unanswered_count as f64)),
    ("delivery p99", 0, |report| Some(report.reads.delivery.as_ref()?.delivery_p99_ms)),
    ("worst creditor", 0, |report| {
        Some(report.reads.delivery.as_ref()?.worst_creditor_delivery_p99_ms)
    }),
    ("undelivered", 0, |report| Some(report.reads.delivery.as_ref()?.undelivered_count as f64)),
    ("honest p99", 0, |report| Some(report.honest_members.p99_ms)),
    ("honest late", 0, |report| Some(report.honest_members.late_count as f64)),
    ("honest delivery p99", 0, |report| report.honest_members.delivery_p99_ms),
    ("worst honest creditor", 0, |report| report.honest_members.worst_creditor_delivery_p99_ms),
    ("recovery ms", 0, |report| {
        Some(report.recovery.as_ref()?.normal_after_ms.map_or(f64::INFINITY, f64::from))
    }),
    ("Mbit/s", 0, |report| report.resources.non_victim_max.network_mbit_per_second),
    ("cores", 2, |report| Some(report.resources.non_victim_max.cpu_cores)),
    ("MiB", 0, |report| Some((report.resources.non_victim_max.rss_bytes >> 20) as f64)),
    ("gap ms", 0, |report| Some(report.health.worst.max_gap_ms)),
    ("steal %", 0, |report| Some(report.health.worst.max_steal_percent.into())),
    ("fsync ms", 0, |report| Some(report.health.worst.max_fsync_ms)),
    ("clock ms", 2, |report| report.health.clock_error_ms),
];

/// Returns the table, followed by each case's first violation and first reason to be void.
pub fn format_table(reports: &BTreeMap<String, Report>) -> String {
    let headings = ["case"].into_iter().chain(COLUMNS.map(|column| column.0)).chain(["status"]);
    let mut rows =
        vec![headings.map(String::from).collect(), vec!["---".into(); COLUMNS.len() + 2]];
    rows.extend(reports.iter().map(|(name, report)| list_cells(name, report)));
    let get_width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let format_row = |row: &Vec<String>| {
        let pad_cell = |(column, cell)| format!(" {cell:<0$} |", get_width(column));
        format!("|{}", row.iter().enumerate().map(pad_cell).collect::<String>())
    };
    let notes = reports.iter().flat_map(|(name, report)| {
        let messages = report.void_reasons.first().into_iter().chain(report.violations.first());
        messages.map(move |message| format!("\n{name}: {message}"))
    });
    rows.iter().map(format_row).chain(notes).collect::<Vec<_>>().join("\n")
}

fn list_cells(name: &str, report: &Report) -> Vec<String> {
    let format_cell = |(_, digit_count, get_value): Column| {
        get_value(report).map(|value| format!("{value:.digit_count$}")).unwrap_or_default()
    };
    let status = match (report.is_void, report.violations.is_empty()) {
        (false, true) => "valid",
        (false, false) => "violations",
        (true, true) => "void",
        (true, false) => "void, violations",
    };
    [name.into()].into_iter().chain(COLUMNS.map(format_cell)).chain([status.into()]).collect()
}
