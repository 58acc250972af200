//! Runs the `pelham` program against a real cluster of validator processes.

#![allow(dead_code, reason = "each test program uses a part of this module")]
#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

pub mod clock;
pub mod golden;
mod logs;

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Command, Output},
    thread,
    time::{Duration, Instant},
};

use pelham_cluster::{ChildProcess, Cluster, ClusterOptions};
use pelham_types::{AccountId, FaultBounds, ValidatorIndex};
use serde_json::Value;
use tempfile::TempDir;

/// Generous, because tests share a small machine.
pub const TIMEOUT: Duration = Duration::from_secs(90);
/// Each member's opening balance in each currency, in major units.
pub const OPENING_BALANCE: i64 = 1_000_000;

/// Six funded validators (f = 1, k = 1, q = 4) that are killed when the value is dropped.
pub struct TestCluster {
    /// By index; `None` while a validator is stopped.
    pub validators: Vec<Option<ChildProcess>>,
    pub cluster: Cluster,
    /// Variables for the validators and commands that start from now on.
    pub environment: Vec<(String, String)>,
    directory: TempDir,
}

/// What a finished command printed.
#[derive(Debug)]
pub struct CommandResult {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl TestCluster {
    /// Creates the files, and starts no validator.
    pub fn create() -> Self {
        Self::create_with_options(&ClusterOptions::new(6).unwrap())
    }

    fn create_with_options(options: &ClusterOptions) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let cluster = Cluster::create(&directory.path().join("cluster"), options).unwrap();
        Self {
            validators: (0..options.bounds.validator_count).map(|_| None).collect(),
            cluster,
            environment: Vec::new(),
            directory,
        }
    }

    /// Starts all validators and funds all members. Must be called outside a tokio runtime.
    pub fn start() -> Self {
        Self::start_with_bounds(FaultBounds::from_validator_count(6).unwrap())
    }

    /// Like [`Self::start`] with f = 0, so that three validators answer polls but certify nothing.
    pub fn start_with_small_polls() -> Self {
        Self::start_with_bounds(FaultBounds::new(6, 0, 1).unwrap())
    }

    pub fn start_with_bounds(bounds: FaultBounds) -> Self {
        Self::start_with_options(&ClusterOptions { bounds, ..ClusterOptions::new(6).unwrap() })
    }

    /// Like [`Self::start`], with `id_element` as every member's registration.
    pub fn start_with_element(id_element: Option<pelham_types::IdElement>) -> Self {
        Self::start_with_options(&ClusterOptions { id_element, ..ClusterOptions::new(6).unwrap() })
    }

    /// Like [`Self::start`], with `rule_version` as the network's first.
    pub fn start_with_rule_version(rule_version: pelham_types::RuleVersion) -> Self {
        Self::start_with_options(&ClusterOptions {
            rule_version,
            ..ClusterOptions::new(6).unwrap()
        })
    }

    fn start_with_options(options: &ClusterOptions) -> Self {
        let mut test = Self::create_with_options(options);
        test.start_validators(0..options.bounds.validator_count as u16);
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(test.cluster.fund_members(OPENING_BALANCE)).unwrap();
        test
    }

    /// Starts `pelham validator run` with further `arguments`, without waiting.
    pub fn spawn_validator(&mut self, index: u16, arguments: &[&str]) {
        let mut command = build_command(&["validator", "run"]);
        command.args(arguments).envs(self.environment.clone());
        self.validators[usize::from(index)] =
            Some(self.cluster.start_child(ValidatorIndex(index), command).unwrap());
    }

    /// Starts validators and waits until they are ready.
    pub fn start_validators(&mut self, indexes: impl IntoIterator<Item = u16> + Clone) {
        indexes.clone().into_iter().for_each(|index| self.spawn_validator(index, &[]));
        self.cluster.wait_until_ready(indexes.into_iter().map(ValidatorIndex), TIMEOUT).unwrap();
    }

    /// Removes a running validator's process from the cluster. Dropping it sends SIGKILL.
    pub fn take_validator(&mut self, index: u16) -> ChildProcess {
        self.validators[usize::from(index)].take().unwrap()
    }

    /// Sends SIGKILL to validators and waits for their exit.
    pub fn kill_validators(&mut self, indexes: impl IntoIterator<Item = u16>) {
        let mut killed: Vec<_> =
            indexes.into_iter().map(|index| self.take_validator(index)).collect();
        killed.iter_mut().for_each(|child| child.send_signal(pelham_cluster::Signal::KILL));
    }

    /// Returns the path of a scratch file. Commands run in its directory.
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns `pelham ARGUMENTS --config FILE` for a member or the operator.
    pub fn build_client_command(&self, member: u16, arguments: &str) -> Command {
        let mut command = self.build_scratch_command(arguments);
        command.arg("--config").arg(self.cluster.get_client_config_file(AccountId(member)));
        command
    }

    /// Runs `pelham ARGUMENTS --config FILE`, with `arguments` split at spaces.
    pub fn run_as(&self, member: u16, arguments: &str) -> CommandResult {
        self.build_client_command(member, arguments).output().unwrap().into()
    }

    /// Runs `pelham ARGUMENTS` in the scratch directory, where the cluster is `cluster/`.
    pub fn run_command(&self, arguments: &str) -> CommandResult {
        self.build_scratch_command(arguments).output().unwrap().into()
    }

    /// Returns the status code and body of a validator's status endpoint, if it answers.
    pub fn fetch_page(&self, index: u16, path: &str) -> Option<(u16, String)> {
        let request =
            ureq::get(self.cluster.get_status_url(ValidatorIndex(index)).unwrap() + path).config();
        let request = request.proxy(None).http_status_as_error(false).timeout_global(Some(TIMEOUT));
        let mut response = request.build().call().ok()?;
        Some((response.status().as_u16(), response.body_mut().read_to_string().ok()?))
    }

    pub fn build_scratch_command(&self, arguments: &str) -> Command {
        let mut command = build_command_in(self.directory.path(), arguments);
        command.envs(self.environment.clone());
        command
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if thread::panicking() {
            logs::save_logs(self.directory.path());
        }
        self.validators.clear();
        self.cluster.remove_mirrors();
    }
}

impl CommandResult {
    /// Asserts the exit code.
    #[track_caller]
    pub fn expect_exit(self, expected: i32) -> Self {
        assert_eq!(self.exit_code, Some(expected), "{self:#?}");
        self
    }

    /// Asserts the exit code, and parses standard output.
    #[track_caller]
    pub fn expect_json(self, expected_exit_code: i32) -> Value {
        serde_json::from_str(&self.expect_exit(expected_exit_code).stdout).unwrap()
    }

    /// Asserts the exit code, and that standard error contains `text`.
    #[track_caller]
    pub fn expect_error(self, expected_exit_code: i32, text: &str) {
        assert!(self.stderr.contains(text), "expected {text:?} in {self:#?}");
        self.expect_exit(expected_exit_code);
    }
}

impl From<Output> for CommandResult {
    fn from(output: Output) -> Self {
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into());
        Self { exit_code: output.status.code(), stdout, stderr }
    }
}

/// Copies the files of `from` into the new directory `to`.
pub fn copy_directory(from: &Path, to: &Path) -> std::io::Result<()> {
    fs::create_dir(to)?;
    fs::read_dir(from)?
        .flatten()
        .try_for_each(|file| fs::copy(file.path(), to.join(file.file_name())).map(drop))
}

/// Returns `pelham ARGUMENTS`.
pub fn build_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_pelham"));
    command.args(arguments).env_remove("PELHAM_CONFIG").env_remove("PELHAM_LOG");
    command
}

/// Returns `pelham ARGUMENTS` in `directory`, with `arguments` split at spaces.
pub fn build_command_in(directory: &Path, arguments: &str) -> Command {
    let mut command = build_command(&arguments.split_whitespace().collect::<Vec<_>>());
    command.current_dir(directory);
    command
}

/// Waits until the process `pid` has a TCP socket. A client has then read its files.
#[track_caller]
pub fn wait_for_tcp_socket(pid: u32) {
    wait_until("the process has a TCP socket", || {
        let sockets = fs::read_to_string(format!("/proc/{pid}/net/tcp")).ok()?;
        let inodes = sockets.lines().filter_map(|line| line.split_whitespace().nth(9));
        let targets =
            Vec::from_iter(inodes.map(|inode| PathBuf::from(format!("socket:[{inode}]"))));
        let mut descriptors = fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten();
        descriptors.find(|entry| fs::read_link(entry.path()).is_ok_and(|x| targets.contains(&x)))
    });
}

/// Polls until `poll` returns a value, and panics with `description` after [`TIMEOUT`].
#[track_caller]
pub fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        thread::sleep(Duration::from_millis(25));
    }
}
