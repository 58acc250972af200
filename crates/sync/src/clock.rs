//! The clock for the state machines of `pelham-flow`.

use std::{sync::LazyLock, time::Duration};

use tokio::time::{Instant, sleep};

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Returns the monotonic time since the first call.
pub fn get_time_us() -> u64 {
    ORIGIN.elapsed().as_micros() as u64
}

/// Never completes without `time_us`. A time in the past costs no timer tick.
pub async fn wait_until(time_us: Option<u64>) {
    match time_us.map(|time_us| time_us.saturating_sub(get_time_us())) {
        Some(0) => {}
        Some(delay_us) => sleep(Duration::from_micros(delay_us)).await,
        None => std::future::pending().await,
    }
}
