//! Draws a long run as one SVG file, with a panel for each measure.

use std::{collections::BTreeMap, path::Path};

use anyhow::Result;
use plotters::{coord::Shift, prelude::*};

use super::Sample;
use crate::load::{Latencies, LoadSummary};

const SIZE_PIXELS: (u32, u32) = (1100, 780);
const WINDOW_SECONDS: usize = 5;
const LINE_COLOR: RGBColor = RGBColor(31, 98, 170);

/// Points of (minutes, value).
type Line = Vec<(f64, f64)>;

pub(super) fn draw_trends(path: &Path, load: &LoadSummary, samples: &[Sample]) -> Result<()> {
    let end_second = samples.last().map_or(1, |sample| sample.second) as usize;
    let build_lines = |get_value: fn(&Sample) -> u64, unit: f64| {
        let mut lines = BTreeMap::<_, Line>::new();
        for sample in samples {
            let point = (sample.second as f64 / 60.0, get_value(sample) as f64 / unit);
            lines.entry(sample.validator).or_default().push(point);
        }
        lines.into_values().collect()
    };
    let latencies = [0.5, 0.99].map(|quantile| build_latency_line(load, end_second, quantile));
    let panels: [(&str, Vec<Line>); 6] = [
        ("Certified transfers per second", vec![build_throughput_line(load, end_second)]),
        ("Latency in ms: p50 and p99 of each 5 s", latencies.into()),
        ("Memory in MB, by validator", build_lines(|sample| sample.rss_bytes, 1e6)),
        ("File descriptors, by validator", build_lines(|sample| sample.descriptor_count, 1.0)),
        ("Local disk without the IDs, in MB", build_lines(|sample| sample.hot_bytes, 1e6)),
        ("Archive in MB, by validator", build_lines(|sample| sample.archive_bytes, 1e6)),
    ];
    let root = SVGBackend::new(path, SIZE_PIXELS).into_drawing_area();
    root.fill(&WHITE)?;
    for (area, (title, lines)) in root.split_evenly((3, 2)).iter().zip(panels) {
        draw_panel(area, title, end_second as f64 / 60.0, lines)?;
    }
    Ok(root.present()?)
}

fn build_throughput_line(load: &LoadSummary, end_second: usize) -> Line {
    let mut counts = load.list_certified_counts();
    counts.resize(end_second, 0);
    let build_point = |(start, window): (usize, &[u64])| {
        let rate = window.iter().sum::<u64>() as f64 / window.len() as f64;
        ((start + window.len()) as f64 / 60.0, rate)
    };
    (0..).step_by(WINDOW_SECONDS).zip(counts.chunks(WINDOW_SECONDS)).map(build_point).collect()
}

fn build_latency_line(load: &LoadSummary, end_second: usize, quantile: f64) -> Line {
    let build_point = |start: usize| {
        let (end, mut merged) = (end_second.min(start + WINDOW_SECONDS), Latencies::default());
        load.latencies_by_second.range(start..end).for_each(|(_, part)| merged.merge_from(part));
        (end as f64 / 60.0, merged.get_quantile_ms(quantile))
    };
    (0..end_second).step_by(WINDOW_SECONDS).map(build_point).collect()
}

fn draw_panel(
    area: &DrawingArea<SVGBackend, Shift>,
    title: &str,
    end_minutes: f64,
    lines: Vec<Line>,
) -> Result<()> {
    let max_value = lines.iter().flatten().map(|(_, value)| *value).fold(1.0, f64::max);
    let mut chart = ChartBuilder::on(area)
        .caption(title, ("sans-serif", 18))
        .margin(12)
        .x_label_area_size(36)
        .y_label_area_size(52)
        .build_cartesian_2d(0.0..end_minutes, 0.0..1.1 * max_value)?;
    (chart.configure_mesh().x_desc("minutes").label_style(("sans-serif", 14)))
        .max_light_lines(0)
        .y_labels(6)
        .y_label_formatter(&|value| format!("{value:.0}"))
        .draw()?;
    for line in lines {
        chart.draw_series(LineSeries::new(line, LINE_COLOR.mix(0.7)))?;
    }
    Ok(())
}
