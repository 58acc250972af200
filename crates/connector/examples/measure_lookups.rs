//! Measures single look-ups of scattered old transfers through a running connector.
//!
//! It first submits transfers with random ids through the client library. It then requests the
//! receipts of random ones in an open loop. A receipt that differs from the original fails the run.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Parser;
use http_body_util::{BodyExt, Empty};
use hyper::{Request, header::AUTHORIZATION};
use hyper_util::{client::legacy, rt::TokioExecutor};
use pelham_client::{CertifiedEntry, Client, ClientOptions, Transfer, TransferResult};
use pelham_config::ClientConfig;
use pelham_types::{AccountId, CurrencyCode, Receipt};
use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep_until},
};
use uuid::Uuid;

#[derive(Parser)]
struct Arguments {
    /// The client.toml of member 0 of a local cluster, whose connector must be running.
    #[arg(long)]
    config: PathBuf,
    #[arg(long, default_value = "http://127.0.0.1:8020")]
    url: String,
    /// Transfers per second before the look-ups.
    #[arg(long, default_value_t = 5000)]
    transfer_rate: u32,
    /// Seconds of those transfers.
    #[arg(long, default_value_t = 300)]
    transfer_duration: u32,
    /// Look-ups per second.
    #[arg(long, default_value_t = 2000)]
    rate: u32,
    /// The most HTTP connections, each with one request in flight.
    #[arg(long, default_value_t = 256)]
    connections: usize,
    /// Seconds of each run of look-ups.
    #[arg(long, default_value_t = 10)]
    duration: u32,
    #[arg(long, default_value_t = 3)]
    repeats: usize,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let token = fs::read_to_string(arguments.config.with_file_name("connector.token"))
        .context("cannot read connector.token; start the connector first")?;
    let entries = submit_transfers(&arguments).await?;
    println!("lookups_per_second,p50_ms,p99_ms");
    for _ in 0..arguments.repeats {
        let started_at = Instant::now();
        let mut latencies = request_receipts(&arguments, token.trim(), &entries).await?;
        let rate = latencies.len() as f64 / started_at.elapsed().as_secs_f64();
        latencies.sort_unstable();
        let [p50, p99] =
            [50, 99].map(|rank| latencies[(latencies.len() - 1) * rank / 100].as_secs_f64() * 1e3);
        println!("{rate:.0},{p50:.1},{p99:.1}");
    }
    Ok(())
}

/// Iterates over `rate` times for each of the next `duration` seconds.
fn iter_schedule(rate: u32, duration: u32) -> impl Iterator<Item = Instant> {
    let start = Instant::now();
    (0..rate * duration).map(move |index| start + Duration::from_secs(index.into()) / rate)
}

async fn submit_transfers(arguments: &Arguments) -> Result<Vec<CertifiedEntry>> {
    let credentials = ClientConfig::load(&arguments.config)?.load_credentials()?;
    let client = Client::new(
        credentials.network,
        credentials.member,
        credentials.key,
        ClientOptions::default(),
    )?;
    let (mut pending_transfers, mut entries) = (Vec::new(), Vec::new());
    for time in iter_schedule(arguments.transfer_rate, arguments.transfer_duration) {
        sleep_until(time).await;
        let transfer = Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 1);
        pending_transfers.push(client.submit(transfer.with_id(Uuid::new_v4())).await?);
    }
    for pending in pending_transfers {
        match pending.await {
            TransferResult::Certified(entry) => entries.push(entry),
            result => bail!("a transfer is not certified: {result:?}"),
        }
    }
    Ok(entries)
}

/// Returns the latency of each look-up, from its scheduled time.
async fn request_receipts(
    arguments: &Arguments,
    token: &str,
    entries: &[CertifiedEntry],
) -> Result<Vec<Duration>> {
    let http = legacy::Client::builder(TokioExecutor::new()).build_http::<Empty<Bytes>>();
    let mut tasks = JoinSet::new();
    let connections = Arc::new(Semaphore::new(arguments.connections));
    for time in iter_schedule(arguments.rate, arguments.duration) {
        sleep_until(time).await;
        let permit = connections.clone().acquire_owned().await?;
        let expected = entries[rand::random_range(0..entries.len())].to_receipt();
        let id = expected.entry.instruction.id;
        let request = Request::get(format!("{}/v1/transfers/{id}/receipt", arguments.url))
            .header(AUTHORIZATION, format!("Bearer {token}"));
        let response = http.request(request.body(Empty::new())?);
        tasks.spawn(async move {
            let body = response.await?.collect().await?.to_bytes();
            drop(permit);
            let Receipt { entry, merkle_path, proof, .. } = serde_json::from_slice(&body)
                .with_context(|| format!("transfer {id} has no receipt: {body:?}"))?;
            let is_original = (entry, merkle_path, proof.header)
                == (expected.entry, expected.merkle_path, expected.proof.header);
            ensure!(is_original, "the receipt of transfer {id} has changed");
            Ok(time.elapsed())
        });
    }
    tasks.join_all().await.into_iter().collect()
}
