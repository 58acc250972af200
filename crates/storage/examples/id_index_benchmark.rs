//! Measures the ID index on a real disk, and checks a sample of its answers after a restart.

use std::error::Error;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use pelham_storage::{
    DiskFileSystem, FileSystem, IdIndex, IdIndexConfig, IdIndexImporter, Job, StagedEntries,
};
use rustix::time::{ClockId, clock_gettime};

const DEBTOR_COUNT: u64 = 120;
const BUNDLE_IDS: u64 = 25;
const BLOCK_IDS: u64 = 3000;
const SAMPLE_IDS: u64 = 5000;
/// A time-ordered bundle is late by up to this many IDs: one second at 30,000 IDs a second.
const MAX_DELAY_IDS: u64 = 30_000;

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Order {
    /// Like UUIDv7, with bundles up to a second late.
    Time,
    /// Like UUIDv4.
    Random,
}

#[derive(Debug, Parser)]
struct Arguments {
    /// The directory in which a temporary data directory is created.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    #[arg(long, default_value_t = 20_000_000)]
    id_count: u64,
    #[arg(long, value_enum)]
    order: Order,
    #[arg(long, default_value_t = 100)]
    blocks_per_checkpoint: u64,
    #[arg(long, default_value_t = IdIndexConfig::default().memtable_capacity)]
    memtable_capacity: usize,
    /// Limits the insertion rate. Without it, memory includes a full queue of memtables.
    #[arg(long)]
    ids_per_second: Option<f64>,
    /// The number of IDs that are imported before the measured insertions.
    #[arg(long, default_value_t = 0)]
    imported_id_count: u64,
    #[arg(long, default_value_t = IdIndexConfig::default().max_filter_bytes)]
    max_filter_bytes: u64,
}

/// The SplitMix64 finalizer, a bijection.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// Returns a skewed debtor: the largest sends about 30%.
fn get_debtor(sequence: u64) -> u16 {
    let uniform = (mix_bits(sequence / BUNDLE_IDS) >> 11) as f64 / (1_u64 << 53) as f64;
    (uniform.powi(4) * DEBTOR_COUNT as f64) as u16
}

fn get_id(order: Order, sequence: u64) -> u128 {
    let high = match order {
        Order::Time => {
            sequence + MAX_DELAY_IDS - mix_bits(!(sequence / BUNDLE_IDS)) % MAX_DELAY_IDS
        }
        Order::Random => mix_bits(!sequence),
    };
    u128::from(high) << 64 | u128::from(mix_bits(sequence))
}

fn get_cpu_us(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

fn get_peak_memory() -> Option<String> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    status.lines().find_map(|line| Some(line.strip_prefix("VmHWM:")?.trim().to_owned()))
}

fn insert_block(
    index: &mut IdIndex,
    arguments: &Arguments,
    start: u64,
) -> Result<(), Box<dyn Error>> {
    let sequences = start..start + BLOCK_IDS;
    let ids =
        Vec::from_iter(sequences.clone().map(|x| (get_debtor(x), get_id(arguments.order, x))));
    let mut staged = StagedEntries::with_capacity(ids.len());
    for (lookup, sequence) in index.get_reader().look_up_ids(&ids)?.iter().zip(sequences) {
        assert!(index.stage_if_absent(&mut staged, &[], lookup, sequence)?);
    }
    index.commit_staged(staged)?;
    index.publish();
    Ok(())
}

/// Inserts all IDs with jobs on a second thread, and returns the duration of each block.
fn insert_ids(index: &mut IdIndex, arguments: &Arguments) -> Result<Vec<Duration>, Box<dyn Error>> {
    let (job_sender, job_receiver) = mpsc::sync_channel::<Job>(1);
    let worker = std::thread::spawn(move || job_receiver.into_iter().try_for_each(Job::run));
    let start_time = Instant::now();
    let mut durations = Vec::new();
    for block in 0..arguments.id_count / BLOCK_IDS {
        if let Some(rate) = arguments.ids_per_second {
            let due = Duration::from_secs_f64((block * BLOCK_IDS) as f64 / rate);
            std::thread::sleep(due.saturating_sub(start_time.elapsed()));
        }
        let block_time = Instant::now();
        insert_block(index, arguments, arguments.imported_id_count + block * BLOCK_IDS)?;
        if (block + 1).is_multiple_of(arguments.blocks_per_checkpoint) {
            index.checkpoint(vec![0; 4096], || Ok(()))?;
        }
        index.take_job().map_or(Ok(()), |job| job_sender.send(job))?;
        durations.push(block_time.elapsed());
    }
    drop(job_sender);
    worker.join().expect("the job thread panicked")?;
    index.checkpoint(Vec::new(), || Ok(()))?;
    index.take_job().map_or(Ok(()), Job::run)?;
    Ok(durations)
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let file_system = Arc::new(DiskFileSystem::open(&directory)?);
    let Arguments { memtable_capacity, max_filter_bytes, imported_id_count, order, .. } = arguments;
    let config = IdIndexConfig { memtable_capacity, max_filter_bytes };
    if imported_id_count > 0 {
        let start_time = Instant::now();
        let mut importer = IdIndexImporter::create(file_system.clone(), "ids", config)?;
        importer
            .add_entries((0..imported_id_count).map(|x| (get_debtor(x), get_id(order, x), x)))?;
        importer.finish(Vec::new())?;
        println!("imported {imported_id_count} IDs in {:.1?}", start_time.elapsed());
    }
    let [process_us, thread_us] = [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime].map(get_cpu_us);
    let imported_bytes = file_system.get_written_bytes();
    let (mut index, _) = IdIndex::open_with_config(file_system.clone(), "ids", config)?;
    let id_count = arguments.id_count / BLOCK_IDS * BLOCK_IDS;

    let start_time = Instant::now();
    let mut durations = insert_ids(&mut index, &arguments)?;
    durations.sort_unstable();
    println!(
        "{:?}, {id_count} IDs: {:.0} IDs/s, CPU {:.3} us an ID (writer {:.3}), {:.0} bytes written an ID, peak memory {}",
        arguments.order,
        id_count as f64 / start_time.elapsed().as_secs_f64(),
        (get_cpu_us(ClockId::ProcessCPUTime) - process_us) / id_count as f64,
        (get_cpu_us(ClockId::ThreadCPUTime) - thread_us) / id_count as f64,
        (file_system.get_written_bytes() - imported_bytes) as f64 / id_count as f64,
        get_peak_memory().unwrap_or_default(),
    );
    let [median, p99, maximum] =
        [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    println!(
        "  block of {BLOCK_IDS}: p50 {median:.1?}, p99 {p99:.1?}, max {maximum:.1?}; {index:?}"
    );
    let (reader, first_id) = (index.get_reader(), imported_id_count + id_count);
    let count_reads = |sequences: &mut dyn Iterator<Item = u64>| -> pelham_storage::Result<f64> {
        let earlier_count = reader.get_statistics().page_read_count;
        reader
            .look_up_ids(&Vec::from_iter(sequences.map(|x| (get_debtor(x), get_id(order, x)))))?;
        Ok((reader.get_statistics().page_read_count - earlier_count) as f64 / SAMPLE_IDS as f64)
    };
    println!(
        "  reads at the end: {:.3} for a new ID, {:.3} for an old one",
        count_reads(&mut (first_id..first_id + SAMPLE_IDS))?,
        count_reads(&mut (0..SAMPLE_IDS).map(|sample| mix_bits(sample) % first_id))?,
    );
    drop((index, reader));

    let id_count = imported_id_count + id_count;
    let start_time = Instant::now();
    let (mut index, _) = IdIndex::open_with_config(file_system, "ids", config)?;
    let open_duration = start_time.elapsed();
    insert_block(&mut index, &arguments, id_count)?;
    let first_block_duration = start_time.elapsed() - open_duration;
    let (reader, start_time) = (index.get_reader(), Instant::now());
    for sequence in (0..SAMPLE_IDS).map(|sample| mix_bits(sample) % id_count) {
        assert_eq!(
            reader.get(get_debtor(sequence), get_id(arguments.order, sequence))?,
            Some(sequence)
        );
    }
    let read_duration = start_time.elapsed() / SAMPLE_IDS as u32;
    println!(
        "  restart {open_duration:.1?}, first block {first_block_duration:.1?}, read of an old ID {read_duration:.1?}"
    );
    Ok(())
}
