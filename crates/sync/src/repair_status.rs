//! Whether this validator holds every chunk that it may have acknowledged.
//!
//! After a lost disk or archive object, that needs a count of the unrepaired batches, which reads
//! the disk. A validator that has lost nothing runs no count and no timer.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use pelham_types::{BATCH_WINDOW_ROUNDS, Height, Round};
use tokio::time::sleep;

use crate::{SyncService, blocking::run_blocking};

/// The least time between two counts.
const COUNT_INTERVAL: Duration = Duration::from_millis(50);

/// The state of this validator's chunks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RepairStatus {
    /// Whether this validator has caught up, and has every height and chunk that a lost disk, a
    /// damaged file or a lost archive object may have held.
    pub is_repaired: bool,
    /// Whether it is repaired, reaches its archive and reports no lost segment, so that its chunks
    /// count toward the margin.
    pub is_complete: bool,
    /// The number of batches that it must still repair, or `None` until it has counted them.
    pub lost_batch_count: Option<u64>,
    /// The number of heights with a payload that too few validators can provide. The margin
    /// concerns only the other payloads.
    pub unrecoverable_height_count: u64,
}

/// The height after the last one whose chunks may have been lost, and the store's count of losses.
type Losses = (Height, u64);

#[derive(Debug, Default)]
pub struct RepairReports {
    first_signing_round: Option<Round>,
    /// The losses that the latest count covers, and their unrepaired batches.
    latest_count: Option<(Losses, u64)>,
    /// The heights whose repair needs chunks that no disk holds. They are retried, but not awaited.
    pub unrecoverable_heights: BTreeSet<Height>,
    /// The highest height whose repair has failed while this validator counted as a lost disk, or 0.
    pub last_failed_height: Height,
}

impl SyncService {
    /// Sets the first round of the current disk's signatures, which is 1 unless it replaced another,
    /// or `None` while the validator is starting or catching up.
    pub fn set_first_signing_round(&self, round: Option<Round>) {
        self.repair_reports.lock().first_signing_round = round;
    }

    /// Returns the latest findings of [`Self::run_repair`], and makes it count again if anything
    /// was ever lost. Never waits.
    pub fn get_repair_status(&self) -> RepairStatus {
        let (is_restoring, losses) = (self.store.has_unrestored_data(), self.get_losses());
        let reports = self.repair_reports.lock();
        let lost_batch_count = match losses {
            None => None,
            Some((1, _)) => Some(0),
            Some(losses) => {
                self.count_requested.notify_one();
                let latest_count = reports.latest_count.filter(|(counted, _)| *counted == losses);
                latest_count.map(|(_, count)| count)
            }
        };
        let lost_batch_count = lost_batch_count.filter(|count| *count > 0 || !is_restoring);
        let is_repaired =
            lost_batch_count == Some(0) && self.store.get_missing_heights().is_empty();
        RepairStatus {
            is_repaired,
            is_complete: is_repaired
                && self.store.archive.count_lost_segments() == 0
                && !self.store.archive.is_unreachable()
                && !self.store.is_scan_failing(),
            lost_batch_count,
            unrecoverable_height_count: reports.unrecoverable_heights.len() as u64,
        }
    }

    /// Returns the heights with a payload that too few validators can provide.
    pub fn get_unrecoverable_heights(&self) -> BTreeSet<Height> {
        self.repair_reports.lock().unrecoverable_heights.clone()
    }

    /// Returns the highest height of a lost disk whose chunks the peers have failed to provide, or 0.
    pub fn get_last_failed_height(&self) -> Height {
        self.repair_reports.lock().last_failed_height
    }

    /// Returns `None` until the first signing round is known.
    fn get_losses(&self) -> Option<Losses> {
        let round = self.repair_reports.lock().first_signing_round?;
        // The lost disk ACKed only earlier batches, which blocks up to here may include.
        let end_height = if round > 1 { round + 2 * BATCH_WINDOW_ROUNDS } else { 0 };
        let loss_count = self.store.damage.get_loss_count();
        Some((end_height.max(self.store.get_last_damaged_height() + 1), loss_count))
    }

    /// Counts the lost batches whenever [`Self::get_repair_status`] asks for it.
    pub(crate) async fn count_lost_batches(&self) -> Infallible {
        loop {
            self.count_requested.notified().await;
            // A restoration that ends after this read has queued its heights before the next count.
            let is_restoring = self.store.has_unrestored_data();
            let Some(losses @ (end_height, _)) = self.get_losses() else { continue };
            let store = self.store.clone();
            let excluded = self.repair_reports.lock().unrecoverable_heights.clone();
            let count_batches =
                move || store.get_chunk_repair().count_unrepaired_batches(end_height, &excluded);
            let count = run_blocking(count_batches).await.ok();
            let count = count.filter(|count| *count > 0 || !is_restoring);
            let latest_count = count.map(|count| (losses, count));
            let previous =
                std::mem::replace(&mut self.repair_reports.lock().latest_count, latest_count);
            match (previous, count) {
                (_, Some(1..)) => self.loss_found.notify_one(),
                (Some((_, 1..)), Some(0)) => {
                    tracing::info!(
                        "repaired all chunks that the lost disk or objects may have held"
                    );
                }
                _ => {}
            }
            sleep(COUNT_INTERVAL).await;
        }
    }
}
