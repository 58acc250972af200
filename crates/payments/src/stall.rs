//! Counts the submissions that have waited long for the client to admit them.

use std::{pin::pin, sync::Arc, time::Duration};

use tokio::time::timeout;

/// The wait from which a submission is stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct StallMonitor {
    /// Each stalled submission holds a clone, which a cancellation drops too.
    token: Arc<()>,
}

impl StallMonitor {
    pub fn is_stalled(&self) -> bool {
        Arc::strong_count(&self.token) > 1
    }

    /// Awaits `sending`, which is stalled from [`STALL_TIMEOUT`] until it ends.
    pub async fn watch_sending<T>(&self, sending: impl Future<Output = T>) -> T {
        let mut sending = pin!(sending);
        if let Ok(output) = timeout(STALL_TIMEOUT, &mut sending).await {
            return output;
        }
        let _token = Arc::clone(&self.token);
        sending.await
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_submission_is_stalled_only_between_the_timeout_and_its_end() {
        let monitor = StallMonitor::default();
        let probe_stall = async |delay| {
            sleep(delay).await;
            monitor.is_stalled()
        };
        let ((), is_stalled_before, is_stalled_during, is_stalled_after) = tokio::join!(
            monitor.watch_sending(sleep(2 * STALL_TIMEOUT)),
            probe_stall(STALL_TIMEOUT / 2),
            probe_stall(STALL_TIMEOUT * 3 / 2),
            probe_stall(STALL_TIMEOUT * 5 / 2),
        );
        assert!(!is_stalled_before && is_stalled_during && !is_stalled_after);
    }
}
