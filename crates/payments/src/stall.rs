//! Detects the waits of submissions that the client's window does not refuse.

use std::{pin::pin, sync::Arc, time::Duration};

use futures_util::FutureExt;
use pelham_client::Overload;
use tokio::{task::unconstrained, time::timeout};

/// The wait from which a submission is stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Counts the submissions in one kind of wait. Each holds a clone, which a cancellation drops too.
#[derive(Clone, Default)]
pub(crate) struct WaitCounter(Arc<()>);

impl WaitCounter {
    /// Fails while there is any clone.
    pub fn check_idle(&self) -> Result<(), Overload> {
        (Arc::strong_count(&self.0) == 1).then_some(()).ok_or(Overload { retry_after: RETRY_AFTER })
    }

    /// Awaits `sending`, which is counted unless it ends at once.
    pub async fn watch_sending<T>(&self, sending: impl Future<Output = T>) -> T {
        let mut sending = pin!(unconstrained(sending));
        if let Some(output) = (&mut sending).now_or_never() {
            return output;
        }
        let _token = self.clone();
        sending.await
    }

    /// Awaits `precondition`, which is counted from [`STALL_TIMEOUT`] until it ends.
    pub async fn watch_precondition<T>(&self, precondition: impl Future<Output = T>) -> T {
        let mut precondition = pin!(precondition);
        if let Ok(output) = timeout(STALL_TIMEOUT, &mut precondition).await {
            return output;
        }
        let _token = self.clone();
        precondition.await
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_submission_is_stalled_only_between_the_timeout_and_its_end() {
        let monitor = WaitCounter::default();
        let probe_stall = async |delay| {
            sleep(delay).await;
            monitor.check_idle().is_err()
        };
        let ((), is_stalled_before, is_stalled_during, is_stalled_after) = tokio::join!(
            monitor.watch_precondition(sleep(2 * STALL_TIMEOUT)),
            probe_stall(STALL_TIMEOUT / 2),
            probe_stall(STALL_TIMEOUT * 3 / 2),
            probe_stall(STALL_TIMEOUT * 5 / 2),
        );
        assert!(!is_stalled_before && is_stalled_during && !is_stalled_after);
    }
}
