//! Finds damage in the local segments of the logs that hold batches or chunks.
//!
//! No read meets a record that no block refers to. Yet the audit fails on it, and a rebuild of the
//! store would have to replace the whole log. And a read meets a lost chunk only once a peer needs it.

use std::{
    ops::{ControlFlow, Range},
    sync::Arc,
};

use pelham_storage::{IoContext, LogPosition, Series};

use crate::{
    LOG_NAME, Store,
    error::Result,
    history::{BACKFILL_LOG_NAME, RESTORED_LOG_NAME},
    repair::CHUNK_LOG_NAME,
};

/// The length of the records that one step verifies.
const STEP_BYTES: usize = 1 << 20;

/// One scan of the records that a restart does not replay.
pub struct LogVerifier {
    store: Arc<Store>,
    /// The name of each unfinished log, and the positions that remain. The last is the current one.
    logs: Vec<(&'static str, Range<LogPosition>)>,
}

impl LogVerifier {
    /// Starts a scan up to the logs' current replay positions.
    pub fn new(store: Arc<Store>) -> Self {
        let batch_log_end = store.durable_checkpoint.lock().replay_position;
        let backfill = store.history.get_backfill_progress();
        let ends = [
            (
                BACKFILL_LOG_NAME,
                backfill.map_or(LogPosition::START, |progress| progress.log_position),
            ),
            (RESTORED_LOG_NAME, store.history.restored.get_progress().log_position),
            (LOG_NAME, batch_log_end),
            (CHUNK_LOG_NAME, store.repair.get_replay_position()),
        ];
        let mut logs = Vec::from(ends.map(|(name, end)| (name, LogPosition::START..end)));
        logs.retain(|(_, positions)| !positions.is_empty());
        Self { store, logs }
    }

    /// Returns whether the scan has reached its end.
    pub fn is_finished(&self) -> bool {
        self.logs.is_empty()
    }

    /// Verifies the next records, reports damage to the store, and restores the lost locations of
    /// repaired chunks. It omits archived segments. After an error it may be called again.
    pub fn run_step(&mut self) -> Result<()> {
        let (store, Some((log_name, positions))) = (&self.store, self.logs.last_mut()) else {
            return Ok(());
        };
        let is_chunk_log = *log_name == CHUNK_LOG_NAME;
        let log = match *log_name {
            CHUNK_LOG_NAME => store.repair.get_reader(),
            RESTORED_LOG_NAME => store.history.restored.get_reader(),
            BACKFILL_LOG_NAME => store.history.backfilled.as_ref().and_then(|x| x.log.get()),
            _ => Some(store.get_log()?),
        };
        let Some(log) = log else {
            self.logs.pop();
            return Ok(());
        };
        let (series, names) =
            (Series::from_log_name(log_name), store.file_system.list_files().for_file(log_name)?);
        let is_skipped = |index| names.binary_search(&series.get_file_name(index)).is_err();
        let (mut verified_bytes, mut restored_count) = (0, 0);
        let result = log.scan_segments(positions.start, is_skipped, |location, record| {
            if is_chunk_log {
                match store.repair.restore_location(location, record) {
                    Ok(is_restored) => restored_count += u64::from(is_restored),
                    Err(error) => store.damage.report_new_error(&error),
                }
            }
            verified_bytes += record.len();
            match verified_bytes < STEP_BYTES && location.get_end_position() < positions.end {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        });
        if restored_count > 0 {
            store.chunk_caches.invalidate_absences();
            tracing::warn!(restored_count, "restored lost locations of repaired chunks");
        }
        positions.start = match result {
            Ok(position) => position,
            Err(error) => {
                let name = error.get_unreadable_file();
                let Some(index) = name.and_then(|name| series.parse_file_name(name)) else {
                    return Err(error.into());
                };
                // A pass replaces only the records that are unreadable then, and leaves them in place.
                let damage = log.describe_damage(index).ok().flatten();
                store.damage.report_new_error(&damage.unwrap_or(error));
                LogPosition::from_segment_index(index + 1)
            }
        };
        self.logs.pop_if(|(_, positions)| positions.is_empty());
        Ok(())
    }
}
