//! Termination signals.

use tokio::signal::unix::{SignalKind, signal};

/// Completes on SIGINT or SIGTERM. From its first poll, they no longer end the process.
pub async fn wait_for_termination() {
    tokio::select! {
        () = wait_for_signal(SignalKind::interrupt()) => {}
        () = wait_for_signal(SignalKind::terminate()) => {}
    }
}

async fn wait_for_signal(kind: SignalKind) {
    match signal(kind) {
        Ok(mut signals) => signals.recv().await.unwrap_or_default(),
        // Without a handler, the signal keeps its default action.
        Err(_) => std::future::pending().await,
    }
}
