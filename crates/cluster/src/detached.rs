//! Validator processes that outlive the program that started them.
//!
//! A pid file holds the pid, the process's start time and the boot id, which together identify one
//! process even after its pid is reused. Signals go through a pidfd, which cannot be redirected.

use std::{
    fs,
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    path::PathBuf,
    process::Command,
    time::Instant,
};

use pelham_config::ValidatorConfig;
use pelham_runtime::{get_clock_record_path, get_mirror_path};
use pelham_types::{AccountId, ValidatorIndex};
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal},
};

use crate::{Cluster, ClusterError, STOP_TIMEOUT};

impl Cluster {
    /// Starts `command --config FILE` as validator `index`, and leaves it running.
    pub fn start_detached(
        &self,
        index: ValidatorIndex,
        mut command: Command,
    ) -> Result<(), ClusterError> {
        self.prepare_command(index, &mut command)?;
        let child =
            command.spawn().map_err(ClusterError::from_io(format!("start validator {index}")))?;
        self.write_pid_file(index, child.id())
    }

    /// Returns the pid of validator `index`, if it is running.
    pub fn find_pid(&self, index: ValidatorIndex) -> Option<u32> {
        self.read_pid_file(index).or_else(|| {
            // A validator that was started by hand has no pid file.
            let config_file = Some(self.get_validator_config_file(index).canonicalize().ok()?);
            let entries = fs::read_dir("/proc").ok()?.flatten();
            let mut pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
            pids.find(|pid| {
                read_config_argument(*pid) == config_file && !self.is_foreign_process(index, *pid)
            })
        })
    }

    fn read_pid_file(&self, index: ValidatorIndex) -> Option<u32> {
        let recorded = fs::read_to_string(self.get_pid_file(index)).ok()?;
        let pid = recorded.split(' ').next()?.parse().ok()?;
        (identify_process(pid)? == recorded && !self.is_foreign_process(index, pid)).then_some(pid)
    }

    /// Returns whether `pid` runs another directory than that of validator `index`, as the original
    /// of a copy does. Its lock on a data directory decides, because a move outdates its arguments.
    pub(crate) fn is_foreign_process(&self, index: ValidatorIndex, pid: u32) -> bool {
        let config = ValidatorConfig::load(&self.get_validator_config_file(index));
        let own = config.ok().and_then(|config| fs::metadata(config.data_directory).ok());
        if let Some((own, locked)) = own.zip(find_locked_directory(pid)) {
            return (own.dev(), own.ino()) != (locked.dev(), locked.ino());
        }
        let config_file = self.get_validator_config_file(index).canonicalize().ok();
        read_config_argument(pid).is_some_and(|path| Some(path) != config_file)
    }

    /// Sends SIGTERM to the running validators, kills those that exceed the timeout, removes all
    /// sequence mirrors, and returns the number of validators that were running.
    pub fn stop_validators(&self) -> Result<usize, ClusterError> {
        let mut pidfds = Vec::new();
        for index in self.iter_configured_indexes() {
            pidfds.extend(self.open_pidfd(index)?);
        }
        let running_count = pidfds.len();
        for signal in [Signal::TERM, Signal::KILL] {
            for pidfd in &pidfds {
                // The only possible error is that the process has exited meanwhile.
                pidfd_send_signal(pidfd, signal).ok();
                pidfd_send_signal(pidfd, Signal::CONT).ok();
            }
            let deadline = Instant::now() + STOP_TIMEOUT;
            pidfds.retain(|pidfd| !wait_for_exit(pidfd, deadline));
        }
        self.remove_mirrors();
        Ok(running_count)
    }

    /// Removes the sequence mirrors and clock records from `/dev/shm`, as a reboot does. No validator
    /// may be running.
    /// A copied directory shares them with its original, whose running validators keep theirs.
    pub fn remove_mirrors(&self) {
        let network = self.get_network();
        for index in self.iter_configured_indexes().filter(|x| !self.has_foreign_status(*x)) {
            // A validator that never started has no mirror.
            fs::remove_file(get_mirror_path(network.id, index)).ok();
            fs::remove_file(get_clock_record_path(network.id, index)).ok();
        }
    }

    pub(crate) fn write_pid_file(
        &self,
        index: ValidatorIndex,
        pid: u32,
    ) -> Result<(), ClusterError> {
        let path = self.get_pid_file(index);
        fs::write(&path, identify_process(pid).unwrap_or_default())
            .map_err(ClusterError::from_io(format!("write {}", path.display())))
    }

    pub(crate) fn get_pid_file(&self, index: ValidatorIndex) -> PathBuf {
        self.get_member_directory(AccountId::from_genesis_validator(index)).join("validator.pid")
    }

    fn open_pidfd(&self, index: ValidatorIndex) -> Result<Option<OwnedFd>, ClusterError> {
        let found_pid = self.find_pid(index);
        let Some(pid) = found_pid.and_then(|pid| Pid::from_raw(pid.cast_signed())) else {
            return Ok(None);
        };
        let pidfd = pidfd_open(pid, PidfdFlags::empty());
        // The second check proves that the pid was not reused before the pidfd was opened.
        let pidfd = (self.find_pid(index) == found_pid).then_some(pidfd).transpose();
        pidfd.map_err(ClusterError::from_io(format!("open the process of validator {index}")))
    }
}

/// Returns `PID START_TIME BOOT_ID`, or `None` if no such process is running.
fn identify_process(pid: u32) -> Option<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The state is field 3 and the start time is field 22. Field 2, the name, may contain spaces.
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    let (state, start_time) = (fields.next()?, fields.nth(18)?);
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    (state != "Z").then(|| format!("{pid} {start_time} {}\n", boot_id.trim()))
}

/// Returns the canonical path of `--config`, if the process is a `PROGRAM validator run`.
fn read_config_argument(pid: u32) -> Option<PathBuf> {
    let command_line = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
    let options = command_line.split_once('\0')?.1.strip_prefix("validator\0run")?;
    let value = options.split_once("\0--config")?.1.strip_prefix(['\0', '='])?;
    PathBuf::from(format!("/proc/{pid}/cwd")).join(value.split('\0').next()?).canonicalize().ok()
}

/// Returns the directory on which `pid` holds a lock, unless that has been deleted.
fn find_locked_directory(pid: u32) -> Option<fs::Metadata> {
    fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten().find_map(|entry| {
        let read_metadata =
            || fs::metadata(entry.path()).ok().filter(|it| it.is_dir() && it.nlink() > 0);
        let inode = read_metadata()?.ino();
        let details =
            fs::read_to_string(format!("/proc/{pid}/fdinfo/{}", entry.file_name().display()));
        let is_locked = details.ok()?.contains("FLOCK");
        // The process may have closed the descriptor, and reused its number for a locked file.
        read_metadata().filter(|it| is_locked && it.ino() == inode)
    })
}

fn wait_for_exit(pidfd: &OwnedFd, deadline: Instant) -> bool {
    let remaining = deadline.saturating_duration_since(Instant::now());
    let timeout = Timespec::try_from(remaining).unwrap_or_default();
    poll(&mut [PollFd::new(pidfd, PollFlags::IN)], Some(&timeout)) == Ok(1)
}
