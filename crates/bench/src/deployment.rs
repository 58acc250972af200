//! The cluster of one run, as seen from one machine.

use std::{
    net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use pelham_cluster::Cluster;
use pelham_config::{ValidatorConfig, load_genesis, load_secret, save_genesis};
use pelham_crypto::ring::RingSecretKey;
use pelham_types::{Currency, MemberIndex, MemberSet, Network, ValidatorKeys};

use crate::{
    options::{PayloadLossOptions, Scenario},
    system::{Capture, Firewall, Scope, find_interface},
    workload::{OpeningBalance, Shard, build_default_balances, read_balances},
};

/// The exponent of a currency that only the balances file names.
const DEFAULT_EXPONENT: u8 = 2;

/// Where this process is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// It runs all validators, in a network namespace of its own.
    Namespace,
    /// It runs all validators, on ports of a shared loopback interface.
    SharedLoopback,
    /// It runs this validator, and other machines run the others.
    Node(MemberIndex),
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
    /// The network interface that the local validators use.
    pub interface: String,
    mesh_port: u16,
    service_port: u16,
}

impl Deployment {
    /// Applies `scenario` to the cluster in `directory`, which this run owns and has not started.
    /// All machines make the same changes to the genesis, so they agree on the network id.
    pub fn open(directory: &Path, placement: Placement, scenario: &Scenario) -> Result<Self> {
        let opening_balances = update_genesis(&Cluster::open(directory)?, scenario)?;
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
        let deployment = Self {
            directory: directory.into(),
            placement,
            opening_balances,
            local: match placement {
                Placement::Node(index) => MemberSet::from_iter([index]),
                _ => bounds.iter_members().collect(),
            },
            honest: bounds.iter_members().take(members.len() - byzantine_count).collect(),
            silenced_count: scenario.attack.silenced.unwrap_or(bounds.silenced_count),
            addresses: endpoints.iter().map(|endpoint| *endpoint.ip()).collect(),
            interface: find_interface(*endpoints[first_local].ip()),
            mesh_port: endpoints[first_local].port(),
            service_port: resolve_address(&members[first_local].service_address)?.port(),
            cluster,
        };
        deployment.check_lost_holders(&scenario.payload_loss)?;
        deployment.local.iter().try_for_each(|index| deployment.configure_listeners(index))?;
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
        self.local.contains(self.honest.len() as MemberIndex - 1)
    }

    /// Returns this process's part of the load.
    pub fn get_shard(&self) -> Shard {
        match self.placement {
            Placement::Node(index) => Shard { index: index.into(), count: self.addresses.len() },
            _ => Shard::WHOLE,
        }
    }

    pub fn open_capture(&self) -> Result<Capture> {
        self.check_distinct_addresses("a capture")?;
        Capture::open(&self.interface, self.mesh_port)
    }

    pub fn install_firewall(&self) -> Result<Firewall> {
        self.check_distinct_addresses("a cut-off")?;
        let scope = match self.placement {
            Placement::Namespace => Scope::WholeAddress,
            _ => Scope::Ports { mesh_port: self.mesh_port, service_port: self.service_port },
        };
        Firewall::install(self.addresses.clone(), scope)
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

    /// A validator on a loopback address binds only that address, so that it is also the source
    /// of its packets. On a real host it binds all addresses.
    fn configure_listeners(&self, index: MemberIndex) -> Result<()> {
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
) -> Result<Vec<(MemberIndex, RingSecretKey)>> {
    let load_ring_key = |index| {
        let config = ValidatorConfig::load(&cluster.get_validator_config_file(index))?;
        Ok((index, load_secret::<ValidatorKeys>(&config.key_file)?.ring))
    };
    indexes.iter().map(load_ring_key).collect()
}

/// Applies the tuning options, adds the funded currencies, and returns the opening balances.
fn update_genesis(cluster: &Cluster, scenario: &Scenario) -> Result<Vec<OpeningBalance>> {
    let (mut genesis, tuning) = (load_genesis(&cluster.get_genesis_file())?, &scenario.tuning);
    genesis.timing.tick_ms = tuning.tick_ms.unwrap_or(genesis.timing.tick_ms);
    genesis.timing.round_trip_ms = tuning.round_trip_ms.unwrap_or(genesis.timing.round_trip_ms);
    genesis.max_batch_weight = tuning.max_batch_weight.unwrap_or(genesis.max_batch_weight);
    let balances = match &scenario.load.balances {
        Some(path) => read_balances(path, genesis.members.len())?,
        None => {
            let codes: Vec<_> = genesis.currencies.iter().map(|currency| currency.code).collect();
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
