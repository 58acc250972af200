//! Signals. SIGHUP is ignored unless a command reloads its files.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use futures_util::future::select_all;
use nix::sys::signal::{SigSet, Signal};
use pelham_payments::Settler;
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::Notify,
};

use crate::{exit::Exit, output::print_note};

/// Whether a signal cancels submissions, so that it must not end the process.
static IS_SETTLING: AtomicBool = AtomicBool::new(false);

/// Completes on SIGINT or SIGTERM. From its first poll, they no longer end the process.
pub async fn wait_for_termination() {
    tokio::select! {
        () = wait_for_signal(SignalKind::interrupt()) => {}
        () = wait_for_signal(SignalKind::terminate()) => {}
    }
}

/// From now on, SIGINT, SIGTERM and SIGQUIT cancel the submissions of `settler` and do not
/// end the process, so the command still reports its results. Call it before anything is sent.
pub fn cancel_on_termination(settler: &Settler) -> std::io::Result<()> {
    let (termination, settler) = (catch_termination()?, settler.clone());
    IS_SETTLING.store(true, Ordering::SeqCst);
    tokio::spawn(async move {
        termination.await;
        settler.cancel_submissions();
    });
    Ok(())
}

/// Returns the output of `wait`, or `None` after a termination signal. A handler cannot be removed, so
/// until [`cancel_on_termination`] any later signal ends the process, which has sent nothing.
pub async fn run_until_termination<T>(wait: impl Future<Output = T>) -> std::io::Result<Option<T>> {
    let mut termination = Box::pin(catch_termination()?);
    let output = tokio::select! {
        output = wait => Some(output),
        () = &mut termination => None,
    };
    if output.is_none() {
        termination = Box::pin(catch_termination()?);
    }
    tokio::spawn(async move {
        termination.await;
        if !IS_SETTLING.load(Ordering::SeqCst) {
            print_note("error: interrupted; this command sent nothing");
            std::process::exit(Exit::Unknown as i32);
        }
    });
    Ok(output)
}

/// From now on, SIGINT, SIGTERM and SIGQUIT complete the returned future and do not end
/// the process.
pub fn catch_termination() -> std::io::Result<impl Future<Output = ()>> {
    let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::quit()];
    let mut streams = kinds.into_iter().map(signal).collect::<std::io::Result<Vec<_>>>()?;
    Ok(async move {
        select_all(streams.iter_mut().map(|stream| Box::pin(stream.recv()))).await;
    })
}

/// Keeps SIGHUP from ending the process. Call it before any thread starts, so that all inherit it.
/// Unlike a handler, the mask also lasts through the `exec` with which a validator restarts.
pub fn block_hangup() {
    SigSet::from(Signal::SIGHUP).thread_block().expect("the signal set is valid");
}

/// From now on, each SIGHUP notifies `trigger`. Call it on the main thread, which then receives it.
pub fn notify_on_hangup(trigger: Arc<Notify>) -> std::io::Result<()> {
    let mut signals = signal(SignalKind::hangup())?;
    SigSet::from(Signal::SIGHUP).thread_unblock()?;
    tokio::spawn(async move {
        while signals.recv().await.is_some() {
            trigger.notify_one();
        }
    });
    Ok(())
}

async fn wait_for_signal(kind: SignalKind) {
    match signal(kind) {
        Ok(mut signals) => signals.recv().await.unwrap_or_default(),
        // Without a handler, the signal keeps its default action.
        Err(_) => std::future::pending().await,
    }
}
