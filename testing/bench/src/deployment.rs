//! The cluster of one run, as seen from one machine.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs},
    num::NonZeroU64,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use pelham_cluster::Cluster;
use pelham_config::{ValidatorConfig, load_genesis, load_secret, save_genesis};
use pelham_crypto::ring::RingSecretKey;
use pelham_storage::DiskFileSystem;
use pelham_types::{
    Currency, CurrencyCode, MemberSet, Network, Timing, ValidatorIndex, ValidatorKeys,
};
use pelham_validator::create_first_log;

use crate::{
    attack::Schedule,
    initial_ids::install_initial_ids,
    options::{PayloadLossOptions, Scenario},
    scratch::ScratchDirectory,
    system::{Capture, Firewall, Scope, Topology, find_interface},
    workload::{OpeningBalance, Shard, Split, build_default_balances, read_balances},
};

/// The exponent of a currency that only the balances file names.
const DEFAULT_EXPONENT: u8 = 2;
/// The group id by which the firewall tells a validator's sockets from its bank's client's.
const VALIDATOR_GROUP: u32 = 47_400;

/// Where this process is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// It runs all validators, in a network namespace of its own.
    Namespace,
    /// It runs all validators, on ports of a shared loopback interface.
    SharedLoopback,
    /// It runs this validator, and other machines run the others.
    Node(ValidatorIndex),
}

/// What `run` or `node` adds to the scenario.
#[derive(Clone, Copy, Debug, Default)]
pub struct Variation {
    pub link_delay_ms: Option<u32>,
    /// Enters the network id, so that a validator that is left over from another run cannot join.
    pub start_at_ms: Option<u64>,
}

pub struct Deployment {
    pub directory: PathBuf,
    pub cluster: Cluster,
    pub placement: Placement,
    pub opening_balances: Vec<OpeningBalance>,
    /// The validators that this process runs.
    pub local: MemberSet,
    pub honest: MemberSet,
    /// The most honest validators that the attacker and the faults silence together.
    pub silenced_count: usize,
    /// Each validator's IP address.
    pub addresses: Vec<Ipv4Addr>,
    /// Where each machine answers clock probes: the UDP port after the service port.
    pub clock_addresses: Vec<SocketAddr>,
    /// The moves of an attacker that reacts to nothing.
    pub schedule: Option<Schedule>,
    /// The one-way delay between the three emulated sites.
    pub link_delay_ms: Option<u32>,
    /// The network interface that the local validators use.
    pub interface: String,
    pub has_initial_ids: bool,
    /// Holds the archives, unless they are beside the data directories.
    archive_root: Option<ScratchDirectory>,
    mesh_port: u16,
    service_port: u16,
}

impl Deployment {
    /// Applies `scenario` to the cluster in `directory`, which this run owns and has not started.
    /// All machines make the same changes to the genesis, so they agree on the network id.
    pub fn open(
        directory: &Path,
        placement: Placement,
        scenario: &Scenario,
        variation: Variation,
    ) -> Result<Self> {
        scenario.impairment.check_interval()?;
        let opening_balances = update_genesis(&Cluster::open(directory)?, scenario, variation)?;
        let cluster = Cluster::open(directory)?;
        let (bounds, members) =
            (cluster.get_network().bounds, &cluster.get_network().genesis.members);
        let byzantine_count = scenario.attack.byzantine;
        ensure!(
            byzantine_count <= bounds.byzantine_count,
            "--byzantine is {byzantine_count}, but {} validators tolerate only {}",
            bounds.validator_count,
            bounds.byzantine_count
        );
        let first_local = match placement {
            Placement::Node(index) => usize::from(index),
            _ => 0,
        };
        ensure!(first_local < members.len(), "--index must be below {}", members.len());
        let endpoints: Vec<_> = members
            .iter()
            .map(|member| resolve_address(&member.mesh_address))
            .collect::<Result<_>>()?;
        let honest_count = members.len() - byzantine_count;
        let silenced_count = scenario.attack.silenced.unwrap_or(bounds.silenced_count);
        let is_whole_cluster = !matches!(placement, Placement::Node(_));
        let get_clock_address =
            |mesh: &SocketAddrV4| SocketAddr::from((*mesh.ip(), mesh.port() + 2));
        let deployment = Self {
            clock_addresses: endpoints.iter().map(get_clock_address).collect(),
            schedule: Schedule::new(
                &scenario.attack,
                honest_count,
                silenced_count,
                scenario.seed,
                is_whole_cluster,
            )?,
            link_delay_ms: variation.link_delay_ms,
            has_initial_ids: scenario.long_run.initial_ids.is_some(),
            archive_root: (scenario.long_run.archive_directory.as_deref())
                .map(|parent| ScratchDirectory::create(Some(parent)))
                .transpose()?,
            directory: directory.into(),
            placement,
            opening_balances,
            local: match placement {
                Placement::Node(index) => MemberSet::from_iter([index]),
                _ => bounds.iter_members().collect(),
            },
            honest: bounds.iter_members().take(honest_count).collect(),
            silenced_count,
            addresses: endpoints.iter().map(|endpoint| *endpoint.ip()).collect(),
            interface: find_interface(*endpoints[first_local].ip()),
            mesh_port: endpoints[first_local].port(),
            service_port: resolve_address(&members[first_local].service_address)?.port(),
            cluster,
        };
        deployment.check_lost_holders(&scenario.payload_loss)?;
        deployment.local.iter().try_for_each(|index| deployment.configure_listeners(index))?;
        if let Some(max_hot_bytes) = scenario.long_run.max_hot_bytes {
            deployment.configure_archives(max_hot_bytes)?;
        }
        if let Some(max_bytes) = scenario.long_run.max_id_filter_bytes {
            crate::initial_ids::limit_id_filters(&deployment, max_bytes)?;
        }
        deployment.local.iter().try_for_each(|index| deployment.create_data_directory(index))?;
        if let Some(id_count) = scenario.long_run.initial_ids {
            install_initial_ids(&deployment, id_count.get())?;
        }
        Ok(deployment)
    }

    pub fn get_network(&self) -> &Arc<Network> {
        self.cluster.get_network()
    }

    pub fn is_whole_cluster(&self) -> bool {
        !matches!(self.placement, Placement::Node(_))
    }

    /// Returns whether this process funds the members and replays the ledger. On separate
    /// machines that is the highest honest index, which `static` and `alternate` spare.
    pub fn is_auditor(&self) -> bool {
        self.local.contains(ValidatorIndex::from_position(self.honest.len() - 1))
    }

    pub fn count_machines(&self) -> usize {
        self.addresses.len() / self.local.len()
    }

    /// Returns this process's part of the load.
    pub fn get_shard(&self, split: &Arc<Split>) -> Shard {
        match self.placement {
            Placement::Node(index) => Shard(Some((index, Arc::clone(split)))),
            _ => Shard::WHOLE,
        }
    }

    pub fn open_capture(&self) -> Result<Capture> {
        self.check_distinct_addresses("a capture")?;
        Capture::open(&self.interface, [self.mesh_port, self.service_port])
    }

    /// `extra_delay_ms` applies to the validators that the filter names.
    pub fn install_firewall(&self, extra_delay_ms: Option<u32>) -> Result<Firewall> {
        self.check_distinct_addresses("a cut-off or a link delay")?;
        let scope = self.get_scope();
        ensure!(
            matches!(scope, Scope::WholeAddress) || nix::unistd::geteuid().is_root(),
            "a cut-off or a link delay on separate machines needs root"
        );
        let get_client_address =
            |(index, &validator)| self.get_client_address(index).unwrap_or(validator);
        let convert_delay = |delay_ms: u32| Duration::from_millis(delay_ms.into());
        Firewall::install(Topology {
            validators: self.addresses.clone(),
            clients: ValidatorIndex::enumerate(&self.addresses).map(get_client_address).collect(),
            local: self.local,
            scope,
            site_delay: self.link_delay_ms.map(convert_delay),
            extra_delay: extra_delay_ms.map(convert_delay),
        })
    }

    pub fn get_scope(&self) -> Scope {
        if self.addresses.iter().all(Ipv4Addr::is_loopback) {
            return Scope::WholeAddress;
        }
        Scope::Process { ports: [self.mesh_port, self.service_port], group: VALIDATOR_GROUP }
    }

    /// Returns the source address of bank `index`'s client, if it needs one of its own.
    pub fn get_client_address(&self, index: ValidatorIndex) -> Option<Ipv4Addr> {
        let [_, _, subnet, host] = self.addresses[usize::from(index)].octets();
        (self.placement == Placement::Namespace).then(|| Ipv4Addr::new(127, 1, subnet, host))
    }

    pub fn get_archive_directory(&self, index: ValidatorIndex) -> PathBuf {
        match &self.archive_root {
            Some(root) => root.get_path().join(index.to_string()),
            None => self.cluster.get_data_directory(index).with_extension("archive"),
        }
    }

    fn configure_archives(&self, max_hot_bytes: NonZeroU64) -> Result<()> {
        for index in self.local.iter() {
            let directory = std::path::absolute(self.get_archive_directory(index))?;
            fs::create_dir_all(&directory)?;
            let path = self.cluster.get_validator_config_file(index);
            let mut config = ValidatorConfig::load(&path)?;
            config.archive_url = Some(format!("file://{}", directory.display()));
            config.max_hot_bytes = Some(max_hot_bytes);
            config.save(&path)?;
        }
        Ok(())
    }

    fn check_lost_holders(&self, options: &PayloadLossOptions) -> Result<()> {
        let sets = options.deleted_holders.iter().chain(&options.silenced_holders);
        let lost: MemberSet = sets.flat_map(MemberSet::iter).collect();
        ensure!(
            lost.is_empty() || self.is_whole_cluster(),
            "--deleted-holders needs all validators on one machine; use `run`"
        );
        ensure!(
            lost.subtract(&self.local).is_empty() && !self.honest.subtract(&lost).is_empty(),
            "--deleted-holders and --silenced-holders must be below {}, and spare an honest validator",
            self.addresses.len()
        );
        Ok(())
    }

    fn check_distinct_addresses(&self, purpose: &str) -> Result<()> {
        ensure!(
            self.placement != Placement::SharedLoopback,
            "{purpose} needs a network namespace; run as root, or allow unprivileged user namespaces"
        );
        let is_repeated = |index: usize| self.addresses[..index].contains(&self.addresses[index]);
        ensure!(
            !(0..self.addresses.len()).any(is_repeated),
            "{purpose} needs one host per validator"
        );
        Ok(())
    }

    /// A data directory is bound to the network id, which the scenario may have changed.
    fn create_data_directory(&self, index: ValidatorIndex) -> Result<()> {
        let path = self.cluster.get_data_directory(index);
        if path.exists() {
            fs::remove_dir_all(&path)?;
        }
        fs::create_dir_all(&path)?;
        Ok(create_first_log(Arc::new(DiskFileSystem::open(&path)?), self.get_network().id, index)?)
    }

    /// A validator on a loopback address binds only that address, so that it is also the source
    /// of its packets. On a real host it binds all addresses.
    fn configure_listeners(&self, index: ValidatorIndex) -> Result<()> {
        let path = self.cluster.get_validator_config_file(index);
        let mut config = ValidatorConfig::load(&path)?;
        let host = self.get_network().genesis.members[usize::from(index)].mesh_address.parse();
        match host.ok().filter(|address: &SocketAddr| address.ip().is_loopback()) {
            Some(address) => config.status_address.set_ip(address.ip()),
            None => {
                config.mesh_listen_address = Some(format!("0.0.0.0:{}", self.mesh_port));
                config.service_listen_address = Some(format!("0.0.0.0:{}", self.service_port));
            }
        }
        Ok(config.save(&path)?)
    }
}

/// Returns the ring key of each of `indexes`. A development cluster's directory has them all.
pub fn load_ring_keys(
    cluster: &Cluster,
    indexes: MemberSet,
) -> Result<Vec<(ValidatorIndex, RingSecretKey)>> {
    let load_ring_key = |index| {
        let config = ValidatorConfig::load(&cluster.get_validator_config_file(index))?;
        Ok((index, load_secret::<ValidatorKeys>(&config.key_file)?.ring))
    };
    indexes.iter().map(load_ring_key).collect()
}

/// Applies the tuning options, adds the funded currencies, and returns the opening balances.
fn update_genesis(
    cluster: &Cluster,
    scenario: &Scenario,
    variation: Variation,
) -> Result<Vec<OpeningBalance>> {
    let (mut genesis, tuning) = (load_genesis(&cluster.get_genesis_file())?, &scenario.tuning);
    if let Some(start_at_ms) = variation.start_at_ms {
        genesis.name = format!("benchmark-{start_at_ms}");
    }
    if let Some(delay_ms) = variation.link_delay_ms {
        let timing = Timing::from_round_trip(2 * u64::from(delay_ms));
        genesis.timing = Timing { tick_ms: timing.tick_ms.max(genesis.timing.tick_ms), ..timing };
    }
    genesis.timing.tick_ms = tuning.tick_ms.unwrap_or(genesis.timing.tick_ms);
    genesis.timing.round_trip_ms = tuning.round_trip_ms.unwrap_or(genesis.timing.round_trip_ms);
    genesis.max_batch_weight = tuning.max_batch_weight.unwrap_or(genesis.max_batch_weight);
    let balances = match &scenario.load.balances {
        Some(path) => read_balances(path, genesis.members.len())?,
        None => {
            let mut codes: Vec<_> =
                genesis.currencies.iter().map(|currency| currency.code).collect();
            let added_indexes = codes.len() as u8..scenario.load.shape.currencies.unwrap_or(0);
            codes.extend(added_indexes.map(|index| CurrencyCode([b'Z', b'Z', b'A' + index])));
            build_default_balances(genesis.members.len(), &codes)
        }
    };
    for row in &balances {
        if genesis.find_currency(row.currency).is_none() {
            genesis.currencies.push(Currency { code: row.currency, exponent: DEFAULT_EXPONENT });
        }
    }
    genesis.check_structure()?;
    save_genesis(&cluster.get_genesis_file(), &genesis)?;
    Ok(balances)
}

fn resolve_address(address: &str) -> Result<SocketAddrV4> {
    let select_ipv4 = |resolved| match resolved {
        SocketAddr::V4(resolved) => Some(resolved),
        SocketAddr::V6(_) => None,
    };
    let resolved = address.to_socket_addrs().ok().and_then(|mut all| all.find_map(select_ipv4));
    resolved.with_context(|| format!("cannot resolve {address} to an IPv4 address"))
}
