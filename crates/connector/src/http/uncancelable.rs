//! Futures that a caller's disconnection does not cancel.

use std::task::{Context, Poll, ready};

use futures_util::{FutureExt, future::BoxFuture};
use tokio::runtime::Handle;

/// Becomes a task of its own if it is dropped unfinished. A task for each request would cost two
/// more wake-ups.
struct Uncancelable<T: 'static>(Option<BoxFuture<'static, T>>);

/// Runs `settlement` to its end, so that a disconnection neither submits half of a request nor releases
/// its `permits` while transfers are pending.
pub(super) fn run_uncancelable<T: 'static>(
    permits: impl Send + 'static,
    settlement: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> {
    Uncancelable(Some(settlement.inspect(|_| drop(permits)).boxed()))
}

impl<T> Future for Uncancelable<T> {
    type Output = T;

    fn poll(mut self: std::pin::Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let future = self.0.as_mut().expect("the future is not polled after its end");
        let output = ready!(future.poll_unpin(context));
        self.0 = None;
        Poll::Ready(output)
    }
}

impl<T> Drop for Uncancelable<T> {
    fn drop(&mut self) {
        if let Some(future) = self.0.take().filter(|_| !std::thread::panicking())
            && let Ok(runtime) = Handle::try_current()
        {
            runtime.spawn(future.map(drop));
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_dropped_settlement_ends_before_its_permits_are_released() {
        let (permit, mut released) = oneshot::channel::<()>();
        let (start, started) = oneshot::channel();
        let (finish, finished) = oneshot::channel();
        let settlement = async move { started.await.map(|()| finish.send(())) };
        assert!(run_uncancelable(permit, settlement).now_or_never().is_none());
        assert_eq!(released.try_recv(), Err(oneshot::error::TryRecvError::Empty));
        start.send(()).unwrap();
        assert!(finished.await.is_ok() && released.await.is_err());
    }
}
