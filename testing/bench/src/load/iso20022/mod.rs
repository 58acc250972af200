//! The interface `iso20022`: each bank pays by pacs.008 through its connector, and reads through it.
//!
//! The connectors are the product's server, on loopback, in this process. Each request has one message.

mod http;
mod message;

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use http_body_util::BodyExt;
use pelham_client::{Client, Cursor, Lookup, ReadOptions};
use pelham_connector::http::{
    DEFAULT_MAX_PENDING_TRANSFERS, Scopes, Server, ServerOptions, TokenFile,
};
use pelham_payments::Settler;
use pelham_types::{AccountId, IdElement, IdElements, Outcome, TransferId};
use serde::Deserialize;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::JoinSet,
    time::sleep,
};

use self::http::HttpClient;
pub use self::message::{MIN_MESSAGE_BYTES, format_message};
use super::{EXPIRY, Verdict};
use crate::workload::Submission;

const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// The connector's `Retry-After`.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// One bank's connector. Dropping it stops the server.
pub struct Connector {
    client: Client,
    http: HttpClient,
    request_permits: Arc<Semaphore>,
    _server: JoinSet<()>,
}

/// The fields of a streamed transfer that the creditor checks.
#[derive(Deserialize)]
struct Event<'a> {
    debtor: AccountId,
    uetr: Option<TransferId>,
    payload_base64: Option<&'a str>,
}

impl Connector {
    /// Needs a tokio runtime.
    pub fn start(client: Client) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let token_path = directory.path().join("token");
        let options = ServerOptions {
            listen_address: ([127, 0, 0, 1], 0).into(),
            token_files: vec![TokenFile { path: token_path.clone(), scopes: Scopes::ALL }],
            tls: None,
            max_pending_transfers: DEFAULT_MAX_PENDING_TRANSFERS,
            outcome_timeout: EXPIRY,
            read_timeout: READ_TIMEOUT,
            logs_requests: false,
            unique_transaction_id: true,
        };
        let (server, mut task) = (Server::bind(client.clone(), &options)?, JoinSet::new());
        let http = HttpClient::new(server.get_address(), &std::fs::read_to_string(token_path)?)?;
        task.spawn(server.serve_until(std::future::pending()));
        let request_permits = Arc::new(Semaphore::new(DEFAULT_MAX_PENDING_TRANSFERS as usize));
        Ok(Self { client, http, request_permits, _server: task })
    }

    /// Does what `pelham register UETR` does when a bank joins. If that fails, its messages get CH21.
    pub async fn register_element(&self) {
        let settler = Settler::new(self.client.clone(), EXPIRY);
        settler.register_elements(IdElements::from_fn(|_| Some(IdElement::Uetr))).await.ok();
    }

    /// Waits until the connector admits one more message.
    pub async fn reserve_request(&self) -> OwnedSemaphorePermit {
        self.request_permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Sends the message until it has a final status. Returns `None` if it was rejected without an entry.
    pub async fn settle_message(&self, submission: &Submission) -> Option<(Cursor, Verdict)> {
        let message = Bytes::from(format_message(self.client.get_network(), submission));
        loop {
            match self.post_message(submission, message.clone()).await {
                Ok(receipt) => return receipt,
                Err(_) => sleep(RETRY_INTERVAL).await,
            }
        }
    }

    async fn post_message(
        &self,
        submission: &Submission,
        message: Bytes,
    ) -> Result<Option<(Cursor, Verdict)>> {
        let body = self
            .http
            .send_request("/v1/iso20022", Some(message))
            .await?
            .collect()
            .await?
            .to_bytes();
        let report = str::from_utf8(&body)?;
        if report.contains(">RJCT<") {
            return Box::pin(self.find_rejection(submission)).await;
        }
        let cursor = message::find_settlement(report).context("the message is pending")?;
        Ok(Some((cursor, Verdict::Certified(Outcome::Settled))))
    }

    /// A pacs.002 does not give the location of a rejection.
    async fn find_rejection(&self, submission: &Submission) -> Result<Option<(Cursor, Verdict)>> {
        let lookup =
            self.client.lookup_transfer(submission.debtor, submission.id, ReadOptions::default());
        let Lookup::Found(entry) = lookup.await? else { return Ok(None) };
        let is_own = submission.matches_fields(&entry.get_entry().instruction)
            && entry.get_outcome() != Outcome::Settled;
        let verdict =
            if is_own { Verdict::Certified(entry.get_outcome()) } else { Verdict::Conflict };
        Ok(Some((entry.get_cursor(), verdict)))
    }

    /// Follows the event stream from the first block, and passes the debtor and the `UETR` of each
    /// message to `on_delivery`.
    pub async fn stream_messages(
        &self,
        mut on_delivery: impl FnMut(AccountId, TransferId),
    ) -> Result<()> {
        let path = "/v1/stream?direction=incoming&payloads=true&rejected=true";
        let (mut body, mut buffer) = (self.http.send_request(path, None).await?, Vec::new());
        while let Some(frame) = body.frame().await {
            buffer.extend_from_slice(&frame?.into_data().unwrap_or_default());
            let length =
                buffer.iter().rposition(|byte| *byte == b'\n').map_or(0, |index| index + 1);
            for data in str::from_utf8(&buffer[..length])?
                .lines()
                .filter_map(|line| line.strip_prefix("data:"))
            {
                let Event { debtor, uetr, payload_base64 } = serde_json::from_str(data)?;
                if let Some((id, text)) = uetr.zip(payload_base64) {
                    BASE64_STANDARD.decode(text)?;
                    on_delivery(debtor, id);
                }
            }
            buffer.drain(..length);
        }
        Ok(())
    }
}
