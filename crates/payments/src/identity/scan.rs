//! Reads the member's outgoing entries from the first block on.
//!
//! A long scan outlasts a command's timeout, and no process keeps state. So it can save its cursor
//! in numbered entries that move no money. Their ids and their payload are stored formats.

use std::{collections::VecDeque, ops::ControlFlow, sync::atomic::Ordering, time::Duration};

use pelham_client::{CertifiedEntry, Cursor, ReadError, StreamOptions, Transfer};
use pelham_iso20022::derive_custom_id;
use pelham_types::{BATCH_WINDOW_ROUNDS, Entry, Height, TransferId};
use tokio::time::Instant;

use crate::ledger::{Ledger, Unavailable, encode_value};

/// The first byte of a saved cursor's payload.
const FORMAT_VERSION: u8 = 4;
/// The limits of the first part. It must take much less than a timeout, or no scan would get past it.
const MIN_PART_ENTRIES: usize = 512;
const MIN_PART_BYTES: usize = 1 << 20;
/// A part that takes less than this doubles the next one's limits, and any other halves them.
const TARGET_PART_TIME: Duration = Duration::from_secs(2);
const MAX_PART_FACTOR: usize = 32;
/// The time between two saved cursors doubles from the first value to the second.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAVE_INTERVAL: Duration = Duration::from_secs(8);

/// The last height of a scan.
#[derive(Clone, Copy)]
pub(super) enum ScanEnd {
    Height(Height),
    /// This height, or a lower one after which no release before 0.4.0 has sent anything.
    OldReleases(Height),
}

/// Calls `visit` with consecutive parts of the member's outgoing transfers up to `end`, and returns
/// whether it broke off. A scan with a `name` omits the parts that an earlier one has visited.
pub(super) async fn scan_entries<F: Future<Output = Result<ControlFlow<()>, Unavailable>>>(
    ledger: &Ledger<'_>,
    name: Option<&str>,
    end: ScanEnd,
    visit: impl Fn(Vec<CertifiedEntry>) -> F,
) -> Result<bool, Unavailable> {
    let (ScanEnd::Height(mut last_height) | ScanEnd::OldReleases(mut last_height)) = end;
    let (mut saved_count, from) = match name {
        Some(name) => load_cursor(ledger, name).await?,
        None => Default::default(),
    };
    let options = StreamOptions { from, include_outgoing: true, ..StreamOptions::default() };
    let mut stream = ledger.get_client().stream_transfers(options).with_records();
    let (mut saved_at, mut save_interval) = (Instant::now(), MIN_SAVE_INTERVAL);
    let (mut entries, mut part_factor) = (VecDeque::new(), 1);
    loop {
        let cursor = entries.front().map_or(stream.get_cursor(), CertifiedEntry::get_cursor);
        if cursor.height > last_height {
            return Ok(false);
        }
        if let Some(name) = name.filter(|_| saved_at.elapsed() >= save_interval) {
            let payload = encode_value(FORMAT_VERSION, &cursor);
            let transfer = ledger.build_marker(derive_cursor_id(name, saved_count));
            ledger.write_once(Transfer { payload, ..transfer }).await?;
            (saved_at, save_interval) = (Instant::now(), MAX_SAVE_INTERVAL.min(2 * save_interval));
            saved_count += 1;
            ledger.get_registry().saved_cursor_count.fetch_add(1, Ordering::Relaxed);
        }
        if !entries.is_empty() {
            let started_at = Instant::now();
            if visit(take_part(&mut entries, part_factor)).await?.is_break() {
                return Ok(true);
            }
            let is_fast = started_at.elapsed() < TARGET_PART_TIME;
            part_factor =
                if is_fast { part_factor * 2 } else { part_factor / 2 }.clamp(1, MAX_PART_FACTOR);
            continue;
        }
        let page = match ledger.run_until_deadline(async { Ok(stream.next_page().await) }).await? {
            Ok(page) => page,
            Err(ReadError::Timeout { .. } | ReadError::InvalidResponse { .. }) => continue,
            Err(_) => return Err(Unavailable),
        };
        for entry in page.into_iter().map(|item| item.entry) {
            let height = entry.get_cursor().height;
            if entry.get_entry().debtor != ledger.get_member() || height > last_height {
                continue;
            }
            if matches!(end, ScanEnd::OldReleases(_)) && is_bundle_marker(entry.get_entry()) {
                // A block can include the batches of this many earlier rounds.
                last_height = last_height.min(height + BATCH_WINDOW_ROUNDS);
            }
            if !entry.get_entry().instruction.is_alias() {
                entries.push_back(entry);
            }
        }
    }
}

/// No release before 0.4.0 wrote a record with a random id and no payload.
fn is_bundle_marker(entry: &Entry) -> bool {
    entry.is_record()
        && entry.instruction.payload_length == 0
        && entry.instruction.id.get_version() == Some(uuid::Version::SortRand)
}

/// Removes the first entries, up to the one at which they reach `factor` times either limit.
fn take_part(entries: &mut VecDeque<CertifiedEntry>, factor: usize) -> Vec<CertifiedEntry> {
    let (mut part, mut size_bytes) = (Vec::new(), 0);
    while part.len() < factor * MIN_PART_ENTRIES
        && size_bytes < factor * MIN_PART_BYTES
        && let Some(entry) = entries.pop_front()
    {
        size_bytes += entry.get_entry().instruction.payload_length as usize;
        part.push(entry);
    }
    part
}

/// Returns the number of saved cursors, and the last one. If its key is lost, the scan starts again.
async fn load_cursor(ledger: &Ledger<'_>, name: &str) -> Result<(u32, Cursor), Unavailable> {
    // All numbers below `count` are in use. The step doubles until it passes the end, and then halves.
    let (mut count, mut step, mut has_passed_end) = (0, 1, false);
    while step > 0 {
        match ledger.wait_for_presence(derive_cursor_id(name, count + step - 1)).await? {
            true => count += step,
            false => has_passed_end = true,
        }
        step = if has_passed_end { step / 2 } else { step * 2 };
    }
    let Some(last) = count.checked_sub(1) else { return Ok(Default::default()) };
    let entry = ledger.find_entry(derive_cursor_id(name, last), 0).await?.ok_or(Unavailable)?;
    Ok((count, ledger.fetch_value(&entry, FORMAT_VERSION).await?.unwrap_or_default()))
}

fn derive_cursor_id(name: &str, number: u32) -> TransferId {
    derive_custom_id("pelham/scan", &(name, number))
}
