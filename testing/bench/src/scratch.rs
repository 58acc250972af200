//! A temporary directory that is removed however the benchmark ends, even by SIGKILL.

use std::{
    env, fs, io,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use pelham_cluster::Cluster;
use pelham_config::PRIVATE_MODE;

const NAME_PREFIX: &str = "pelham-bench-";
const CLUSTER_NAME: &str = "cluster";
const REMOVAL_ATTEMPT_COUNT: usize = 50;
const REMOVAL_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// A child process removes the directory when its standard input closes.
pub struct ScratchDirectory {
    path: PathBuf,
    remover: Child,
}

impl ScratchDirectory {
    /// Creates a directory inside `parent`, or by default on a real disk, where fsync has a cost.
    pub fn create(parent: Option<&Path>) -> Result<Self> {
        let parent = std::path::absolute(parent.map_or_else(find_disk_directory, PathBuf::from))?;
        let directory = fs::create_dir_all(&parent)
            .and_then(|()| tempfile::Builder::new().prefix(NAME_PREFIX).tempdir_in(&parent))
            .with_context(|| format!("cannot write to {}; pass --directory", parent.display()))?;
        let remover = build_own_command("remove-scratch")?
            .arg(directory.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .process_group(0)
            .spawn()?;
        Ok(Self { path: directory.keep(), remover })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the path for the run's cluster, whose sequence mirrors are removed with it.
    pub fn get_cluster_path(&self) -> PathBuf {
        self.path.join(CLUSTER_NAME)
    }
}

impl Drop for ScratchDirectory {
    fn drop(&mut self) {
        // `wait` closes the child's standard input first.
        self.remover.wait().ok();
    }
}

/// Returns a command that runs `subcommand` of this program, even if its file has been replaced.
pub fn build_own_command(subcommand: &str) -> Result<Command> {
    let path = env::current_exe()?;
    let mut command = Command::new(if path.exists() { &path } else { Path::new("/proc/self/exe") });
    command.arg(subcommand);
    Ok(command)
}

/// Waits for the end of standard input, and removes `path` and its cluster's sequence mirrors.
pub fn remove_after_parent(path: &Path) -> Result<()> {
    let is_scratch =
        path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(NAME_PREFIX));
    ensure!(is_scratch, "{} is not a directory of the benchmark", path.display());
    io::copy(&mut io::stdin(), &mut io::sink())?;
    if let Ok(cluster) = Cluster::open(&path.join(CLUSTER_NAME)) {
        cluster.remove_mirrors();
    }
    // Validators that are being killed may still create files.
    for _ in 1..REMOVAL_ATTEMPT_COUNT {
        if fs::remove_dir_all(path).is_ok() || !path.exists() {
            return Ok(());
        }
        thread::sleep(REMOVAL_RETRY_INTERVAL);
    }
    fs::remove_dir_all(path).with_context(|| format!("cannot remove {}", path.display()))
}

/// Copies the directory `source` to the new directory `target`.
pub fn copy_directory(source: &Path, target: &Path) -> io::Result<()> {
    fs::create_dir_all(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = target.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), &target)?;
            // Key files must be private, whatever happened to them on the way to this machine.
            fs::set_permissions(&target, PermissionsExt::from_mode(PRIVATE_MODE))?;
        }
    }
    Ok(())
}

pub fn find_disk_directory() -> PathBuf {
    let is_on_disk = |path: &PathBuf| {
        statfs(path).is_ok_and(|file_system| file_system.filesystem_type() != TMPFS_MAGIC)
    };
    [env::temp_dir(), "/var/tmp".into()].into_iter().find(is_on_disk).unwrap_or(".".into())
}
