//! `pelham-bench long-run`.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, ensure};
use nix::sys::statvfs::statvfs;
use pelham_types::FaultBounds;

use super::{
    main_job::{parse_run_options, print_verdicts},
    run,
};
use crate::{
    options::Scenario,
    report::Report,
    scratch::find_disk_directory,
    trends::{Expectations, judge_trends},
    workload::read_csv,
};

/// Peak load for an hour. More validators or larger payloads only need more disk.
const RUN_OPTIONS: &str = "--validators 4 --attacker random --rate 30000 --duration 3600 \
    --payload-bytes 16 --random-ids --watchers 4 --max-hot-bytes 268435456 --drain-timeout 300";

/// The percentage of the load at which each fault happens, its action and its validator. The windows
/// of the verdicts have none, and validator 3 keeps its process, so that no restart hides a leak.
const FAULTS: [(u64, &str, u16); 7] = [
    (5, "kill", 0),
    (20, "wipe", 1),
    (32, "power-loss", 2),
    (40, "kill", 0),
    (52, "wipe", 2),
    (76, "power-loss", 1),
    (82, "kill", 0),
];
/// The percentages of the load between which all archives fail.
const OUTAGE_PERCENTS: [u64; 2] = [35, 45];
const DOWN_TIME_MS: u64 = 2000;

/// What a transfer takes on each validator: in the ID index with its merges, and in the history
/// without its payload's chunk.
const ID_BYTES: f64 = 70.0;
const HISTORY_BYTES: f64 = 190.0;

#[derive(clap::Args)]
#[command(after_help = format!("The options of `run` are: {RUN_OPTIONS}"))]
pub struct Arguments {
    /// Write the faults, the samples, their plot, the logs and the report here. It must come first
    #[arg(long, value_name = "DIR", default_value = "long-run")]
    output_directory: PathBuf,
    /// Options of `run` that override those below
    #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
    run_options: Vec<OsString>,
}

pub fn run_long_run(Arguments { output_directory, run_options }: Arguments) -> Result<ExitCode> {
    let mut arguments = parse_run_options("long-run", RUN_OPTIONS, run_options);
    let (validator_count, scenario) = (arguments.validators, &mut arguments.scenario);
    ensure!(scenario.attack.faults.is_none(), "long-run has its own faults; use `run` for others");
    check_free_space(scenario, FaultBounds::from_validator_count(validator_count)?)?;
    let get_path = |name| output_directory.join(name);
    let duration_s = u64::from(scenario.load.shape.duration);
    fs::create_dir_all(&output_directory)
        .and_then(|()| {
            fs::write(get_path("faults.csv"), format_faults(duration_s, validator_count))
        })
        .with_context(|| format!("cannot write to {}", output_directory.display()))?;
    scenario.attack.faults = Some(get_path("faults.csv"));
    scenario.logs.get_or_insert_with(|| get_path("logs"));
    scenario.long_run.plot.get_or_insert_with(|| get_path("long-run.svg"));
    let samples = scenario.long_run.samples.get_or_insert_with(|| get_path("samples.csv")).clone();
    let max_hot_bytes = scenario.long_run.max_hot_bytes.map_or(0, u64::from);

    let report = Report::new(&run::record_run(&arguments)?);
    fs::write(get_path("report.json"), serde_json::to_vec(&report)?)?;
    let expected = Expectations { duration_s, restart_count: FAULTS.len(), max_hot_bytes };
    Ok(print_verdicts(&report, &judge_trends(&report, &read_csv(&samples)?, &expected)))
}

fn format_faults(duration_s: u64, validator_count: usize) -> String {
    let get_time_ms = |percent| 10 * percent * duration_s;
    let all = Vec::from_iter((0..validator_count).map(|index| index.to_string())).join(" ");
    let outage = OUTAGE_PERCENTS.into_iter().zip(["archive-outage", "archive-recovery"]);
    let mut rows =
        Vec::from_iter(outage.map(|(at, action)| (get_time_ms(at), action, all.clone())));
    for (percent, action, index) in FAULTS {
        rows.push((get_time_ms(percent), action, index.to_string()));
        // A wipe restarts the validator by itself.
        let start = (get_time_ms(percent) + DOWN_TIME_MS, "start", index.to_string());
        rows.extend((action != "wipe").then_some(start));
    }
    rows.sort();
    let lines = rows.iter().map(|(at_ms, action, indexes)| format!("{at_ms},{action},{indexes}\n"));
    lines.fold("at_ms,action,validators\n".into(), |text, line| text + &line)
}

/// Fails now if a disk would fill up during the run.
fn check_free_space(scenario: &Scenario, bounds: FaultBounds) -> Result<()> {
    let shape = &scenario.load.shape;
    let (transfer_count, validator_count) =
        (f64::from(shape.rate) * f64::from(shape.duration), bounds.validator_count as f64);
    let chunk_bytes = f64::from(shape.payload_bytes) / bounds.get_data_chunk_count() as f64;
    let history_bytes = transfer_count * (HISTORY_BYTES + chunk_bytes);
    let max_hot_bytes = scenario.long_run.max_hot_bytes.map_or(0, u64::from) as f64;
    let outage_share = (OUTAGE_PERCENTS[1] - OUTAGE_PERCENTS[0]) as f64 / 100.0;
    let local_bytes = transfer_count * ID_BYTES + max_hot_bytes + outage_share * history_bytes;
    // A wiped validator archives its earlier history a second time.
    let wipes = FAULTS.iter().filter(|fault| fault.1 == "wipe");
    let copy_count = validator_count + wipes.map(|fault| fault.0 as f64 / 100.0).sum::<f64>();
    let directory = scenario.directory.clone().unwrap_or_else(find_disk_directory);
    let archive_directory = scenario.long_run.archive_directory.as_ref().unwrap_or(&directory);
    let mut needed_bytes_by_device = BTreeMap::new();
    for (path, bytes) in [
        (&directory, validator_count * local_bytes),
        (archive_directory, copy_count * history_bytes),
    ] {
        let (device, free_bytes) = measure_file_system(path)
            .with_context(|| format!("cannot write to {}", path.display()))?;
        let needed_bytes = needed_bytes_by_device.entry(device).or_insert(0.0);
        *needed_bytes += bytes;
        let [needed_gb, free_gb] = [*needed_bytes, free_bytes as f64].map(|bytes| bytes / 1e9);
        ensure!(
            needed_gb <= free_gb,
            "the run needs about {needed_gb:.0} GB in {}, which has {free_gb:.0} GB; pass \
             --directory, --archive-directory or a lower --duration",
            path.display()
        );
        eprintln!("the run needs about {needed_gb:.1} GB in {}", path.display());
    }
    Ok(())
}

/// Returns the device and the free bytes of `directory`, which it creates.
fn measure_file_system(directory: &Path) -> Result<(u64, u64)> {
    fs::create_dir_all(directory)?;
    let status = statvfs(directory)?;
    Ok((fs::metadata(directory)?.dev(), status.blocks_available() * status.fragment_size()))
}
