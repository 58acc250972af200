//! Reads from the observer of [`ClientOptions::observer_address`](crate::ClientOptions).
//!
//! The observer gets no trust. It is asked only for answers with a proof, and its word counts toward
//! no claim, so it needs no authentication either.

use std::{io, pin::pin, time::Duration};

use parking_lot::Mutex;
use pelham_tls::{
    NetworkError,
    stream::{Connection, Protocol, connect_with_protocol},
};
use pelham_types::client_protocol::{ClientRequest, OBSERVER, ServerMessage};
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    Reader,
    fetch::{InvalidResponse, judge_response},
};
use crate::{ReadError, endpoint::Endpoint};

/// After a failure of the observer, reads go to the validators for this long.
const SUSPENSION_TIME: Duration = Duration::from_secs(5);

/// The time of the observer's last failure.
#[derive(Default)]
pub(super) struct ObserverHealth(Mutex<Option<Instant>>);

impl Endpoint {
    pub(crate) async fn connect_observer(&self) -> Result<Connection, NetworkError> {
        let address = self.options.observer_address.as_deref();
        let address = address.ok_or_else(|| io::Error::other("observer_address is not set"))?;
        let (source_ip, identity) = (self.options.source_ip, &self.get_credentials().identity);
        connect_with_protocol(Protocol::Stream, source_ip, address, identity, None).await
    }
}

impl Reader {
    /// Returns the observer's answer to a `request` for the history, or `None` if the validators must
    /// be asked. The wait ends halfway to `deadline`, which leaves them the other half.
    pub(super) async fn try_observer<T, F: Future<Output = Result<T, InvalidResponse>>>(
        &self,
        request: &ClientRequest,
        deadline: Instant,
        verify: impl FnOnce(ServerMessage) -> F,
    ) -> Option<T> {
        self.endpoint.options.observer_address.as_ref()?;
        let is_history = matches!(
            request,
            ClientRequest::Entries { .. }
                | ClientRequest::AccountEntries { .. }
                | ClientRequest::Header { height: Some(_), .. }
                | ClientRequest::Balances { height: Some(_), .. }
        );
        let is_suspended = self.observer.0.lock().is_some_and(|at| at.elapsed() < SUSPENSION_TIME);
        (is_history && !is_suspended).then_some(())?;
        let deadline = deadline - deadline.duration_since(Instant::now()) / 2;
        let result = timeout_at(deadline, self.ask_observer(request, verify)).await;
        (result.unwrap_or_else(|_| Err("no answer in time".into())))
            .inspect_err(|reason| {
                tracing::info!(%reason, "the observer has failed; reading from the validators");
                *self.observer.0.lock() = Some(Instant::now());
            })
            .ok()
    }

    /// Repeats `request` to the observer alone until `timeout` completes. That ends the wait for a
    /// response, but not its verification.
    pub(super) async fn read_from_observer<T, F: Future<Output = Result<T, InvalidResponse>>>(
        &self,
        request: &ClientRequest,
        timeout: impl Future<Output = ()>,
        verify: impl Fn(ServerMessage) -> F,
    ) -> Result<T, ReadError> {
        if self.endpoint.options.observer_address.is_none() {
            let reason = "the read names the observer, but observer_address is not set".into();
            return Err(ReadError::InvalidRequest { reason });
        }
        let (mut timeout, mut cause, mut delay) = (pin!(timeout), "no answer".to_owned(), None);
        loop {
            let send_request = async {
                if let Some(delay) = delay {
                    sleep(delay).await;
                }
                self.connections.send_request(OBSERVER, request.clone()).await
            };
            let response = tokio::select! {
                biased;
                response = send_request => response,
                () = &mut timeout => break,
            };
            match judge_response(OBSERVER, response, &verify).await {
                Ok(answer) => return Ok(answer),
                Err((_, reason)) => (cause, delay) = (reason, Some(self.retry_delay)),
            }
        }
        Err(self.build_timeout_error(&format!("the observer: {cause}")))
    }

    async fn ask_observer<T, F: Future<Output = Result<T, InvalidResponse>>>(
        &self,
        request: &ClientRequest,
        verify: impl FnOnce(ServerMessage) -> F,
    ) -> Result<T, String> {
        let response = self.connections.send_request(OBSERVER, request.clone()).await;
        judge_response(OBSERVER, response, verify).await.map_err(|(_, reason)| reason)
    }
}
