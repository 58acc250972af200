//! The interface `iso20022`: each bank pays by pacs.008 through its connector, and reads through it.
//!
//! The connectors are the product's server, on loopback, on the threads `connector` and `clients` of this
//! process. The banks' own systems run on the threads `callers`. Each request has one message.

mod http;
mod message;
mod two_phase;

use std::{
    cell::Cell,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use base64::{
    Engine,
    engine::{Simd, general_purpose::PAD},
};
use pelham_client::{Client, Cursor, Lookup, ReadOptions};
use pelham_connector::http::{
    DEFAULT_MAX_PENDING_TRANSFERS, Scopes, Server, ServerOptions, TokenFile,
};
use pelham_payments::Settler;
use pelham_types::{AccountId, IdElement, IdElements, Outcome, Partition, TransferId};
use serde::Deserialize;
use tokio::{
    runtime::{Builder, Handle, Runtime},
    task::JoinSet,
    time::{Instant, sleep},
};

use self::http::{HttpClient, MessageResponse, read_data};
pub use self::message::{MIN_MESSAGE_BYTES, format_message};
use super::{EXPIRY, Responder, Verdict};
use crate::{
    statistics::Counters,
    workload::{Mode, Submission},
};

const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// The wait after a failed request or a pending status.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The time within which an overloaded connector must refuse.
const MAX_REFUSAL_TIME: Duration = Duration::from_millis(100);

/// One bank's connector. Dropping it stops the server.
pub struct Connector {
    client: Client,
    /// One for each of the threads `callers`.
    http_clients: Vec<HttpClient>,
    counts: RequestCounts,
    _server: JoinSet<()>,
    /// Holds the token's file, whose deletion would revoke it.
    _directory: tempfile::TempDir,
}

#[derive(Default)]
struct RequestCounts {
    refused: AtomicU64,
    /// Those of `refused` that took over [`MAX_REFUSAL_TIME`].
    refused_late: AtomicU64,
    /// Without a response, with another error status, or with the status PDNG.
    failed: AtomicU64,
}

/// The fields of a streamed transfer that the creditor checks.
#[derive(Deserialize)]
struct Event<'a> {
    debtor: AccountId,
    uetr: Option<TransferId>,
    outcome: &'a str,
    payload_base64: Option<&'a str>,
}

/// Each has one thread, so that a connection shares no lock with another thread. They inherit the
/// priority of the clients' thread that first gets here.
static CALLER_RUNTIMES: LazyLock<Vec<Runtime>> = LazyLock::new(|| {
    let start_runtime = |index| {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).on_thread_start(move || CALLER_INDEX.set(index));
        builder.thread_name("callers").enable_all().build().expect("threads can be created")
    };
    (0..count_caller_threads()).map(start_runtime).collect()
});
static BASE64: LazyLock<Simd> = LazyLock::new(|| Simd::standard(PAD));

thread_local! {
    /// The thread's index in [`CALLER_RUNTIMES`].
    static CALLER_INDEX: Cell<usize> = const { Cell::new(0) };
}

/// Must be called on the clients' runtime.
pub fn count_caller_threads() -> usize {
    Handle::current().metrics().num_workers()
}

/// Runs `task` on the next of the threads `callers`, so that its CPU time is reported apart from the
/// connectors'. Dropping the future cancels it.
pub fn run_as_caller(task: impl Future<Output = ()> + Send + 'static) -> impl Future<Output = ()> {
    static TASK_COUNT: AtomicUsize = AtomicUsize::new(0);
    let index = TASK_COUNT.fetch_add(1, Ordering::Relaxed);
    async move {
        let mut tasks = JoinSet::new();
        tasks.spawn_on(task, CALLER_RUNTIMES[index % CALLER_RUNTIMES.len()].handle());
        tasks.join_all().await;
    }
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
        let token = std::fs::read_to_string(token_path)?;
        let http_clients =
            (0..count_caller_threads()).map(|_| HttpClient::new(server.get_address(), &token));
        let http_clients = http_clients.collect::<Result<_>>()?;
        task.spawn(server.serve_until(std::future::pending()));
        Ok(Self {
            client,
            http_clients,
            counts: RequestCounts::default(),
            _server: task,
            _directory: directory,
        })
    }

    fn get_http(&self) -> &HttpClient {
        &self.http_clients[CALLER_INDEX.get() % self.http_clients.len()]
    }

    /// Does what `pelham register UETR` does when a bank joins. If that fails, its messages get CH21.
    pub async fn register_element(&self) {
        let settler = Settler::new(self.client.clone(), EXPIRY);
        settler.register_elements(IdElements::from_fn(|_| Some(IdElement::Uetr))).await.ok();
    }

    /// Adds this connector's refusals and failures to `counters`.
    pub fn add_counters(&self, counters: &mut Counters) {
        for (name, count) in [
            ("http_refusal_count", &self.counts.refused),
            ("http_late_refusal_count", &self.counts.refused_late),
            ("http_failure_count", &self.counts.failed),
        ] {
            *counters.entry(name.into()).or_default() += count.load(Ordering::Relaxed);
        }
    }

    /// Sends the message until it has a final status, or until a 429 if `is_shedding`. Calls
    /// `set_admitted(true)` before each request, and `set_admitted(false)` after a 429. Returns `None`
    /// if the message got no entry.
    pub async fn settle_message(
        &self,
        submission: &Submission,
        is_shedding: bool,
        set_admitted: impl Fn(bool),
    ) -> Option<(Cursor, Verdict)> {
        let (mut may_have_entry, query) = (false, message::format_query(&submission.terms));
        loop {
            let message = format_message(self.client.get_network(), submission);
            if !may_have_entry {
                set_admitted(true);
            }
            let sent_at = Instant::now();
            let result = match self.get_http().post_message(message.into(), query.as_deref()).await
            {
                Ok(MessageResponse::Report(report)) => self.read_report(submission, &report).await,
                Ok(MessageResponse::Refused(delay)) => {
                    let is_late = sent_at.elapsed() > MAX_REFUSAL_TIME;
                    self.counts.refused.fetch_add(1, Ordering::Relaxed);
                    self.counts.refused_late.fetch_add(is_late.into(), Ordering::Relaxed);
                    if !may_have_entry {
                        set_admitted(false);
                        (!is_shedding).then_some(())?;
                    }
                    sleep(delay).await;
                    continue;
                }
                Err(error) => Err(error),
            };
            if let Ok(receipt) = result {
                return receipt;
            }
            self.counts.failed.fetch_add(1, Ordering::Relaxed);
            may_have_entry = true;
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn read_report(
        &self,
        submission: &Submission,
        report: &[u8],
    ) -> Result<Option<(Cursor, Verdict)>> {
        let report = str::from_utf8(report)?;
        if report.contains(">RJCT<") {
            return Box::pin(self.find_first_entry(submission)).await;
        }
        let (cursor, outcome) = message::find_receipt(report).context("the message is pending")?;
        if outcome == Outcome::Settled && submission.terms.mode != Mode::Immediate {
            return Box::pin(self.find_first_entry(submission)).await;
        }
        Ok(Some((cursor, Verdict::Certified(outcome))))
    }

    /// A pacs.002 does not give the location of a rejection, nor that of a completion's first entry.
    async fn find_first_entry(&self, submission: &Submission) -> Result<Option<(Cursor, Verdict)>> {
        let lookup =
            self.client.lookup_transfer(submission.debtor, submission.id, ReadOptions::default());
        let Lookup::Found(entry) = lookup.await? else { return Ok(None) };
        let is_own = submission.matches_fields(&entry.get_entry().instruction)
            && (entry.get_outcome() != Outcome::Settled
                || submission.terms.mode != Mode::Immediate);
        let verdict =
            if is_own { Verdict::Certified(entry.get_outcome()) } else { Verdict::Conflict };
        Ok(Some((entry.get_cursor(), verdict)))
    }

    /// Follows the event stream of `partition` from the first block, and passes the debtor and the `UETR` of each
    /// message to `on_delivery`. Answers the reservations.
    pub async fn stream_messages(
        self: &Arc<Self>,
        partition: Partition,
        responder: &Responder,
        mut on_delivery: impl FnMut(AccountId, TransferId),
    ) -> Result<()> {
        let query = "direction=incoming&payloads=true&rejected=true&open=true";
        self.read_events(query, partition, |events| {
            let mut reservations = Vec::new();
            for data in events {
                let Event { debtor, uetr, outcome, payload_base64 } = serde_json::from_str(data)?;
                if let Some((id, text)) = uetr.zip(payload_base64) {
                    BASE64.decode(text)?;
                    on_delivery(debtor, id);
                    reservations.extend((outcome == "reserved").then_some((debtor, id)));
                }
            }
            self.answer_payments(responder, &reservations);
            Ok(())
        })
        .await
    }

    /// Passes the data of the events of `query` and `partition` to `on_events`, as they arrive.
    async fn read_events(
        &self,
        query: &str,
        partition: Partition,
        mut on_events: impl FnMut(&mut dyn Iterator<Item = &str>) -> Result<()>,
    ) -> Result<()> {
        let response = self
            .get_http()
            .open_stream(&format!("/v1/stream?{query}&partition={partition}"))
            .await?;
        ensure!(response.status().is_success(), "the connector answered {}", response.status());
        let (mut body, mut buffer) = (response.into_body(), Vec::new());
        while let Some(data) = read_data(&mut body).await? {
            buffer.extend_from_slice(&data);
            let length =
                buffer.iter().rposition(|byte| *byte == b'\n').map_or(0, |index| index + 1);
            let lines = str::from_utf8(&buffer[..length])?.lines();
            on_events(&mut lines.filter_map(|line| line.strip_prefix("data:")))?;
            buffer.drain(..length);
        }
        Ok(())
    }
}
