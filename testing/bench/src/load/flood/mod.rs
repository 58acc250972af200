//! Byzantine banks that flood every honest gateway, using only the client protocol.

mod requests;

use std::{net::IpAddr, num::NonZeroUsize, sync::Arc, thread, time::Duration};

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use parking_lot::Mutex;
use pelham_adversary::Strategy;
use pelham_client::{Client, ReadOptions, StreamOptions};
use pelham_tls::{Identity, stream};
use pelham_types::{
    AccountId, MemberSet, ValidatorIndex, client_protocol::MAX_MESSAGE_BYTES, wire,
};
use tokio::{
    runtime::{Builder, Runtime},
    time::{MissedTickBehavior, interval, sleep, timeout},
};

use self::requests::RequestSource;
use super::Clients;
use crate::{
    deployment::Deployment, options::Scenario, statistics::Counters, system::get_time_until,
};

const SEND_INTERVAL: Duration = Duration::from_millis(20);
const RECONNECT_DELAY: Duration = Duration::from_millis(200);
const DEFAULT_WEIGHT_PER_SECOND: u32 = 40_000;
/// The number of honest validators from which each `reads` bank streams its history at a time.
const REPLAY_STREAM_COUNT: usize = 4;
/// The time after which such a stream starts again from height 1.
const REPLAY_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Args)]
pub struct FloodOptions {
    /// Byzantine banks send this to every honest gateway during the load
    #[arg(long, value_name = "KIND")]
    pub flood: Option<FloodKind>,
    /// The number of banks that flood [default: all Byzantine ones with --flood, otherwise 1]
    #[arg(long, value_name = "COUNT")]
    pub flooding_banks: Option<usize>,
    /// The weight per second from each bank to each gateway [default: 40000; at most --rate for `mixed`]
    #[arg(long, value_name = "WEIGHT")]
    pub flood_rate: Option<u32>,
    /// The second of the load at which the flood starts, so that honest banks have a history
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    pub flood_from: u32,
    /// Before the load, limit each bank to twice its rate in the workload, and at least 100/s
    #[arg(long)]
    pub rate_limits: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FloodKind {
    /// Valid bundles of one new transfer of amount 0
    Junk,
    /// Look-ups, pages, balances and payloads of random old heights
    Reads,
    /// New bundles of the bank's own old transfers, scattered over many blocks
    Retries,
    /// Bundles of 64 funded transfers of one minor unit, to the next Byzantine bank
    Settling,
    /// The bundles that the bank's validator has just sealed
    #[value(skip)]
    SealedCopies,
}

pub struct Flood {
    kind: FloodKind,
    weight_per_second: u32,
    /// The flooding banks of all machines.
    pub banks: MemberSet,
    /// Those whose ordinary transfers are reported apart. `mixed` excludes none.
    pub excluded_banks: MemberSet,
}

pub struct RunningFlood {
    /// Separate from the honest clients' runtime, so that it cannot delay their tasks.
    runtime: Option<Runtime>,
    counters: Arc<Mutex<Counters>>,
}

impl Flood {
    pub fn new(scenario: &Scenario, deployment: &Deployment) -> Result<Self> {
        let (options, byzantine_count) = (&scenario.flood, scenario.attack.byzantine);
        let (default_count, default_rate) = match (options.flood, scenario.attack.strategy) {
            (Some(_), _) => (byzantine_count.max(1), DEFAULT_WEIGHT_PER_SECOND),
            (_, Strategy::WithdrawnCopies) => (byzantine_count, DEFAULT_WEIGHT_PER_SECOND),
            (_, Strategy::GatewayFlood) => (byzantine_count.min(1), DEFAULT_WEIGHT_PER_SECOND),
            (_, Strategy::Mixed) => {
                (byzantine_count.min(1), DEFAULT_WEIGHT_PER_SECOND.min(scenario.load.shape.rate))
            }
            _ => (0, DEFAULT_WEIGHT_PER_SECOND),
        };
        let is_mixed = options.flood.is_none() && scenario.attack.strategy == Strategy::Mixed;
        let bank_count = options.flooding_banks.unwrap_or(default_count);
        ensure!(
            bank_count <= byzantine_count,
            "a flood from {bank_count} banks needs --byzantine {bank_count} or more"
        );
        let banks = deployment.get_network().bounds.iter_members().rev().take(bank_count).collect();
        Ok(Self {
            kind: options.flood.unwrap_or(match scenario.attack.strategy {
                Strategy::WithdrawnCopies => FloodKind::SealedCopies,
                _ => FloodKind::Junk,
            }),
            weight_per_second: options.flood_rate.unwrap_or(default_rate),
            banks,
            excluded_banks: if is_mixed { MemberSet::default() } else { banks },
        })
    }

    /// Schedules the flood of this machine's banks from the Unix time `start_us`.
    pub fn start(
        &self,
        deployment: &Deployment,
        clients: &Clients,
        start_us: u64,
    ) -> Result<RunningFlood> {
        let (banks, counters) = (self.banks.intersect(&deployment.local), Arc::default());
        if banks.is_empty() {
            return Ok(RunningFlood { runtime: None, counters });
        }
        let core_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let runtime = Builder::new_multi_thread()
            .worker_threads(banks.len().min(core_count.div_ceil(4)))
            .thread_name("flood")
            .enable_all()
            .build()?;
        let honest_count = deployment.honest.len();
        for bank in banks.iter() {
            let credentials = Arc::new(
                deployment.cluster.load_credentials(AccountId::from_genesis_validator(bank))?,
            );
            for gateway in deployment.honest.iter() {
                let source = RequestSource::new(
                    self.kind,
                    credentials.clone(),
                    gateway,
                    honest_count,
                    start_us,
                );
                let (rate, source_ip) =
                    (self.weight_per_second, deployment.get_client_address(bank).map(IpAddr::from));
                runtime.spawn(flood_gateway(
                    source,
                    source_ip,
                    rate,
                    start_us,
                    Arc::clone(&counters),
                ));
            }
            for _ in (0..REPLAY_STREAM_COUNT).filter(|_| self.kind == FloodKind::Reads) {
                runtime.spawn(replay_history(
                    clients.get_client(AccountId::from_genesis_validator(bank)).clone(),
                    honest_count,
                ));
            }
        }
        Ok(RunningFlood { runtime: Some(runtime), counters })
    }
}

impl RunningFlood {
    /// Stops the flood, and returns what was sent.
    pub fn finish_flood(self) -> Counters {
        self.runtime.into_iter().for_each(Runtime::shutdown_background);
        self.counters.lock().clone()
    }
}

async fn flood_gateway(
    mut source: RequestSource,
    source_ip: Option<IpAddr>,
    weight_per_second: u32,
    start_us: u64,
    counters: Arc<Mutex<Counters>>,
) {
    sleep(get_time_until(start_us)).await;
    while send_requests(&mut source, source_ip, weight_per_second, &counters).await.is_err() {
        *counters.lock().entry("failed_connection_count".into()).or_default() += 1;
        sleep(RECONNECT_DELAY).await;
    }
}

/// Sends on one connection until it fails. Responses are read and dropped.
async fn send_requests(
    source: &mut RequestSource,
    source_ip: Option<IpAddr>,
    weight_per_second: u32,
    counters: &Mutex<Counters>,
) -> Result<()> {
    let network = source.credentials.network.clone();
    let identity = Identity::new(&source.credentials.get_signing_key().to_bytes(), network.id.0);
    let target = &network.genesis.members[usize::from(source.gateway)];
    let connection = stream::connect_from(
        source_ip,
        &target.service_address,
        &identity,
        &target.validator_key.0,
    );
    let (mut reader, mut writer) = connection.await?.split(MAX_MESSAGE_BYTES);
    tokio::spawn(async move { while let Ok(Some(_)) = reader.read_message().await {} });
    let mut timer = interval(SEND_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut credit_weight, mut request_id) = (0.0, 0u64);
    loop {
        timer.tick().await;
        credit_weight += f64::from(weight_per_second) * SEND_INTERVAL.as_secs_f64();
        let first_request_id = request_id;
        while credit_weight > 0.0 {
            let Some((request, weight)) = source.build_request() else { break };
            (credit_weight, request_id) = (credit_weight - weight as f64, request_id + 1);
            writer.queue_message(&wire::encode_message(&(request_id, request))).await?;
        }
        writer.flush().await?;
        *counters.lock().entry("request_count".into()).or_default() +=
            request_id - first_request_id;
    }
}

/// Streams the bank's transfers and payloads from height 1, from one random validator after another.
async fn replay_history(client: Client, honest_count: usize) {
    loop {
        let validator = Some(ValidatorIndex::from_position(rand::random_range(0..honest_count)));
        let mut stream = client.stream_transfers(StreamOptions {
            include_outgoing: true,
            include_payloads: true,
            read: ReadOptions { validator, ..ReadOptions::default() },
            ..StreamOptions::default()
        });
        let _ = timeout(REPLAY_TIME, async { while stream.next_page().await.is_ok() {} }).await;
        sleep(SEND_INTERVAL).await;
    }
}
