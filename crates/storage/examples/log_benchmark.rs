//! Measures the sync latency and CPU time of many logs that share one disk.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use pelham_storage::{DiskFileSystem, Log, LogPosition, Result};
use rustix::time::{ClockId, clock_gettime};

const RECORD_BYTES: usize = 2000;

#[derive(Debug, Parser)]
struct Arguments {
    /// The directory in which temporary data directories are created.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    #[arg(long, default_value_t = 120)]
    log_count: u32,
    #[arg(long, default_value_t = 200_000)]
    group_bytes: usize,
    #[arg(long, default_value_t = 50)]
    tick_ms: u64,
    #[arg(long, default_value_t = 100)]
    tick_count: u32,
}

/// Appends and syncs one group each tick, and returns the duration of each.
fn write_log(path: &Path, arguments: &Arguments, start_time: Instant) -> Result<Vec<Duration>> {
    let mut log = Log::create(Arc::new(DiskFileSystem::open(path)?), "log")?;
    let record: [u8; RECORD_BYTES] = rand::random();
    let write_group = |tick| {
        let due_time = start_time + Duration::from_millis(arguments.tick_ms) * tick;
        std::thread::sleep(due_time.saturating_duration_since(Instant::now()));
        let tick_time = Instant::now();
        for _ in 0..arguments.group_bytes / RECORD_BYTES {
            log.append(&record);
        }
        log.sync().map(|_| tick_time.elapsed())
    };
    (0..arguments.tick_count).map(write_group).collect()
}

fn main() -> std::result::Result<(), Box<dyn Error>> {
    let arguments = &Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let get_path = |index: u32| directory.path().join(index.to_string());
    let start_time = Instant::now() + Duration::from_secs(1);
    let mut durations = std::thread::scope(|scope| {
        let spawn_writer = |index| {
            let phase = Duration::from_millis(arguments.tick_ms) * index / arguments.log_count;
            scope.spawn(move || write_log(&get_path(index), arguments, start_time + phase))
        };
        let writers: Vec<_> = (0..arguments.log_count).map(spawn_writer).collect();
        writers
            .into_iter()
            .map(|writer| writer.join().expect("a writer panicked"))
            .collect::<Result<Vec<_>>>()
    })?
    .concat();
    let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?;
    let rate_mb_s =
        (durations.len() * arguments.group_bytes) as f64 / start_time.elapsed().as_secs_f64() / 1e6;
    durations.sort_unstable();
    let [median, p99, maximum] =
        [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    let cpu_per_sync = cpu_time / durations.len() as u32;
    println!(
        "{rate_mb_s:.0} MB/s, p50 {median:.1?}, p99 {p99:.1?}, max {maximum:.1?}, CPU {cpu_per_sync:.0?} a sync"
    );

    let (start_time, mut replayed_bytes) = (Instant::now(), 0);
    let file_system = Arc::new(DiskFileSystem::open(get_path(0))?);
    Log::open(file_system, "log", LogPosition::START, |_, record| replayed_bytes += record.len())?;
    println!("replayed {} MB in {:.1?}", replayed_bytes / 1_000_000, start_time.elapsed());
    Ok(())
}
