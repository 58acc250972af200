//! Termination signals.

use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::future::select_all;
use pelham_payments::Settler;
use tokio::signal::unix::{SignalKind, signal};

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

/// From now on, SIGINT, SIGTERM, SIGHUP and SIGQUIT cancel the submissions of `settler` and do not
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

/// From now on, SIGINT, SIGTERM, SIGHUP and SIGQUIT complete the returned future and do not end
/// the process.
pub fn catch_termination() -> std::io::Result<impl Future<Output = ()>> {
    let mut kinds = vec![SignalKind::interrupt(), SignalKind::terminate(), SignalKind::quit()];
    kinds.extend((!is_hangup_ignored()).then(SignalKind::hangup));
    let mut streams = kinds.into_iter().map(signal).collect::<std::io::Result<Vec<_>>>()?;
    Ok(async move {
        select_all(streams.iter_mut().map(|stream| Box::pin(stream.recv()))).await;
    })
}

/// Returns whether the process runs under `nohup`, which a handler for SIGHUP would defeat.
fn is_hangup_ignored() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    mask.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok())
        .is_some_and(|mask| mask & 1 == 1)
}

async fn wait_for_signal(kind: SignalKind) {
    match signal(kind) {
        Ok(mut signals) => signals.recv().await.unwrap_or_default(),
        // Without a handler, the signal keeps its default action.
        Err(_) => std::future::pending().await,
    }
}
