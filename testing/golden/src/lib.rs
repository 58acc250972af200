//! Files written by earlier releases. `README.md` lists them.

#![forbid(unsafe_code)]

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use tempfile::TempDir;

/// The golden files of one release.
#[derive(Clone, Copy, Debug)]
pub struct Release {
    version: &'static str,
    archive_name: &'static str,
    /// The id of the archived network.
    pub network_id: &'static str,
}

/// Commit 38b1e2f.
pub const RELEASE_0_1: Release = Release {
    version: "0.1.0",
    archive_name: "network.tar.gz",
    network_id: "39c4a6329a49877048d8c2a469a8172d86a51d8fb3af47f4dcdb9515b20f83d2",
};

/// Commit 0fb3323.
pub const RELEASE_0_2: Release = Release {
    version: "0.2.0",
    archive_name: "network.tar.xz",
    network_id: "1f1bcc88d0ecccb53d3e7cd28fea3015fd8f1a950ee4350b36764848474cabdb",
};

/// Commit 99a9f91.
pub const RELEASE_0_3: Release = Release {
    version: "0.3.0",
    archive_name: "network.tar.xz",
    network_id: "7c1e333ae973f3fa2b6ea0fe393ef12a3283a768ef02d1e012fa91b08a0419b5",
};

/// Commit 3037a24.
pub const RELEASE_0_4: Release = Release {
    version: "0.4.0",
    archive_name: "network.tar.xz",
    network_id: "3ac3f954d4b5756dd77d20ecfbe45fffb6a49bf5dbe628087979929e67dc6d19",
};

/// Commit 52fac89.
pub const RELEASE_0_5: Release = Release {
    version: "0.5.0",
    archive_name: "network.tar.xz",
    network_id: "d63ebaf6bc8b1e3bf61b0cf26871e7f35ed811468d76ed5dba6ce747c001212a",
};

/// Commit 4436a9e.
pub const RELEASE_0_6: Release = Release {
    version: "0.6.0",
    archive_name: "network.tar.xz",
    network_id: "23cc29f04a75890e0d46945cfcc800533bf977ecc1e42a0578e16ef2d201eb6a",
};

/// Commit 9c6aa7f.
pub const RELEASE_0_7: Release = Release {
    version: "0.7.0",
    archive_name: "network.tar.xz",
    network_id: "d50f801b9ded73ad3059a544989f237e88bd7ad57d21a90c8cbd7c1efde194aa",
};

impl Release {
    /// Returns the path of the golden file `name`, which must not be modified.
    pub fn get_path(self, name: &str) -> PathBuf {
        get_file_path(self.version, name)
    }

    /// Extracts the archived network into a new temporary directory.
    ///
    /// # Panics
    /// If the directory cannot be created or `tar` fails.
    pub fn extract_network(self) -> TempDir {
        let directory = tempfile::tempdir().expect("cannot create a temporary directory");
        self.extract_network_into(directory.path());
        directory
    }

    /// Extracts the archived network into the existing, absolute `directory`, and points each
    /// validator's `archive_url` there.
    ///
    /// # Panics
    /// If `tar` fails or `directory` is not writable.
    pub fn extract_network_into(self, directory: &Path) {
        extract_archive(&self.get_path(self.archive_name), directory);
        for index in 0..6 {
            let path = directory.join(format!("members/{index}/validator.toml"));
            let text = fs::read_to_string(&path).expect("cannot read validator.toml");
            let text = text.replace("file:///golden", &format!("file://{}", directory.display()));
            fs::write(path, text).expect("cannot write validator.toml");
        }
    }

    /// Extracts the ledger that paid every form of request into the existing `directory`.
    ///
    /// # Panics
    /// If `tar` fails.
    pub fn extract_payments_into(self, directory: &Path) {
        extract_archive(&self.get_path("payments.tar.xz"), directory);
    }

    /// Extracts the ledger with scheme payments, of 0.7.0 or later, into the existing `directory`.
    ///
    /// # Panics
    /// If `tar` fails.
    pub fn extract_scheme_into(self, directory: &Path) {
        extract_archive(&self.get_path("scheme.tar.xz"), directory);
    }
}

/// Extracts the unfinished network restart of the release `version` into the existing `directory`.
///
/// # Panics
/// If `tar` fails.
pub fn extract_restart_into(version: &str, directory: &Path) {
    extract_archive(&get_file_path(version, "restart.tar.xz"), directory);
}

fn get_file_path(version: &str, name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("files").join(version).join(name)
}

fn extract_archive(archive_path: &Path, directory: &Path) {
    let mut command = Command::new("tar");
    command.args(["--no-same-owner", "-xmf"]).arg(archive_path);
    let status = command.arg("-C").arg(directory).status().expect("cannot run tar");
    assert!(status.success(), "tar failed with {status}");
}
