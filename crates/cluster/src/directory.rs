//! Creation and layout of a cluster directory.

use std::{
    fs::{self, File},
    net::TcpListener,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
};

use pelham_config::{
    ClientConfig, ClientCredentials, ValidatorConfig, load_network, save_genesis, save_secret,
};
use pelham_storage::DiskFileSystem;
use pelham_types::{AccountId, Network, OPERATOR, ValidatorIndex, development::DevelopmentNetwork};
use pelham_validator::{ValidatorError, create_first_log};

use crate::{ClusterError, ClusterOptions};

const GENESIS_NAME: &str = "genesis.json";

/// A cluster directory. The value owns no processes.
pub struct Cluster {
    directory: PathBuf,
    network: Arc<Network>,
    /// Keeps other new clusters off this one's ports, also while a validator is down.
    _port_reservations: Vec<TcpListener>,
}

impl Cluster {
    /// Generates keys and writes a new cluster into `directory`, which must be missing or empty.
    pub fn create(directory: &Path, options: &ClusterOptions) -> Result<Self, ClusterError> {
        if fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some()) {
            return Err(ClusterError::DirectoryNotEmpty(directory.into()));
        }
        let DevelopmentNetwork { mut genesis, validator_keys, client_keys, operator_key } =
            DevelopmentNetwork::generate(options.bounds, &mut rand::rng());
        let (endpoints, reservations) = options.addresses.assign_endpoints(client_keys.len())?;
        for (member, endpoints) in genesis.members.iter_mut().zip(&endpoints) {
            member.mesh_address.clone_from(&endpoints.mesh_address);
            member.service_address.clone_from(&endpoints.service_address);
        }
        genesis.set_rule_version(options.rule_version);
        genesis.timing = options.timing;
        genesis.id_element = options.id_element;
        genesis.max_batch_weight = options.max_batch_weight;
        genesis.currencies = options.currencies.clone().unwrap_or(genesis.currencies);
        let cluster = Self::new(directory, Arc::new(Network::new(genesis)?), reservations)?;

        for ((keys, client_key), endpoints) in validator_keys.iter().zip(client_keys).zip(endpoints)
        {
            let member_directory =
                cluster.get_member_directory(AccountId::from_genesis_validator(keys.index));
            save_secret(&member_directory.join("validator.key"), keys)?;
            save_secret(&member_directory.join("client.key"), &client_key)?;
            ClientConfig::new("../../genesis.json", "client.key").save(
                &cluster.get_client_config_file(AccountId::from_genesis_validator(keys.index)),
            )?;
            let config = ValidatorConfig {
                status_address: endpoints.status_address,
                worker_thread_count: options.worker_thread_count,
                raise_thread_priorities: options.raise_thread_priorities,
                min_repair_interval_ms: options.min_repair_interval_ms,
                ..ValidatorConfig::new("../../genesis.json", "validator.key", "data")
            };
            config.save(&cluster.get_validator_config_file(keys.index))?;
            let file_system = DiskFileSystem::open(cluster.get_data_directory(keys.index));
            let file_system = Arc::new(file_system.map_err(ValidatorError::from)?);
            create_first_log(file_system, cluster.network.id, keys.index)?;
        }
        save_secret(&cluster.get_member_directory(OPERATOR).join("operator.key"), &operator_key)?;
        ClientConfig::new("../genesis.json", "operator.key")
            .save(&cluster.get_client_config_file(OPERATOR))?;
        // The genesis is written last, so that its presence implies a complete directory.
        save_genesis(&cluster.get_genesis_file(), &cluster.network.genesis)?;
        Ok(cluster)
    }

    /// Opens the cluster in `directory`.
    pub fn open(directory: &Path) -> Result<Self, ClusterError> {
        let genesis_file = directory.join(GENESIS_NAME);
        if !genesis_file.exists() {
            return Err(ClusterError::NotACluster(directory.into()));
        }
        Self::new(directory, load_network(&genesis_file)?, Vec::new())
    }

    fn new(
        directory: &Path,
        network: Arc<Network>,
        port_reservations: Vec<TcpListener>,
    ) -> Result<Self, ClusterError> {
        let directory = std::path::absolute(directory)
            .map_err(ClusterError::from_io(format!("resolve {}", directory.display())))?;
        Ok(Self { directory, network, _port_reservations: port_reservations })
    }

    /// Returns the checked genesis.
    pub fn get_network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Returns the path of `genesis.json`.
    pub fn get_genesis_file(&self) -> PathBuf {
        self.directory.join(GENESIS_NAME)
    }

    /// Returns the directory of a member or of [`OPERATOR`].
    pub fn get_member_directory(&self, member: AccountId) -> PathBuf {
        match member {
            OPERATOR => self.directory.join("operator"),
            index => self.directory.join("members").join(index.to_string()),
        }
    }

    /// Returns the path of the `client.toml` of a member or of [`OPERATOR`].
    pub fn get_client_config_file(&self, member: AccountId) -> PathBuf {
        self.get_member_directory(member).join("client.toml")
    }

    /// Returns the path of a validator's `validator.toml`.
    pub fn get_validator_config_file(&self, index: ValidatorIndex) -> PathBuf {
        self.get_member_directory(AccountId::from_genesis_validator(index)).join("validator.toml")
    }

    /// Returns a validator's data directory.
    pub fn get_data_directory(&self, index: ValidatorIndex) -> PathBuf {
        self.get_member_directory(AccountId::from_genesis_validator(index)).join("data")
    }

    /// Returns the file that receives a validator's standard output and standard error.
    pub fn get_log_file(&self, index: ValidatorIndex) -> PathBuf {
        self.get_member_directory(AccountId::from_genesis_validator(index)).join("validator.log")
    }

    /// Loads the credentials of a member or of [`OPERATOR`].
    pub fn load_credentials(&self, member: AccountId) -> Result<ClientCredentials, ClusterError> {
        let config = ClientConfig::load(&self.get_client_config_file(member))?;
        Ok(config.load_credentials_for(self.network.clone())?)
    }

    /// Appends `--config FILE` to `command`, and redirects its output to the validator's log file.
    pub(crate) fn prepare_command(
        &self,
        index: ValidatorIndex,
        command: &mut Command,
    ) -> Result<(), ClusterError> {
        let path = self.get_log_file(index);
        let open_log = || {
            let file = File::options().create(true).append(true).open(&path);
            file.map_err(ClusterError::from_io(format!("open {}", path.display())))
        };
        command.arg("--config").arg(self.get_validator_config_file(index));
        command.stdin(Stdio::null()).stdout(open_log()?).stderr(open_log()?);
        // In its own process group, the validator does not receive the terminal's Ctrl-C.
        std::os::unix::process::CommandExt::process_group(command, 0);
        Ok(())
    }
}
