//! The timeout of a read of a page, which a slow link may need many read timeouts to deliver.
//!
//! It ends only the wait for responses. The callers verify each response that has arrived.

use pelham_types::ValidatorIndex;
use tokio::time::{Instant, sleep_until};

use super::{Reader, connection::PartialSizes};

/// The read timeouts that a page of entries may take while it is arriving. The count is limited
/// because a validator can trickle for ever.
const MAX_PAGE_TIMEOUT_COUNT: u32 = 30;
/// Progress is also sampled this fraction of the read timeout before each deadline, because a page
/// that has just arrived completely shows none, although its reader has not received it yet.
const SAMPLE_LEAD_DIVISOR: u32 = 8;

impl Reader {
    /// Waits until `deadline`, and for one more read timeout whenever a large message is arriving from
    /// one of the validators that `is_source` accepts.
    pub(super) async fn wait_for_page_timeout(
        &self,
        mut deadline: Instant,
        is_source: impl Fn(ValidatorIndex) -> bool,
    ) {
        let lead_time = self.get_deadline().duration_since(Instant::now()) / SAMPLE_LEAD_DIVISOR;
        let mut partial_sizes = PartialSizes::new();
        for _ in 1..MAX_PAGE_TIMEOUT_COUNT {
            sleep_until(deadline.checked_sub(lead_time).unwrap_or(deadline)).await;
            let was_arriving = self.connections.check_progress(&is_source, &mut partial_sizes);
            sleep_until(deadline).await;
            let is_arriving = self.connections.check_progress(&is_source, &mut partial_sizes);
            if !was_arriving && !is_arriving {
                return;
            }
            deadline = self.get_deadline();
        }
        sleep_until(deadline).await;
    }
}
