//! Keeps a data directory's first segments out of the bare mount point of a `file://` archive.
//!
//! Later moves recognize their archive by its objects. Before the first there are none.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use pelham_storage::ArchiveFailure;
use url::Url;

/// The file with which the operator confirms an archive on a local file system.
const CONFIRMATION_NAME: &str = "local-archive";

/// A bare mount point is on the root file system, or on that of the data directory.
#[derive(Debug)]
pub struct MountCheck {
    archive_directory: PathBuf,
    data_directory: PathBuf,
}

impl MountCheck {
    /// Returns `None` unless `archive_url` is a directory.
    pub fn new(archive_url: &str, data_directory: &Path) -> Option<Self> {
        let url = Url::parse(archive_url).ok().filter(|url| url.scheme() == "file")?;
        Some(Self {
            archive_directory: url.to_file_path().ok()?,
            data_directory: data_directory.into(),
        })
    }

    /// Returns the directory that `archive_url` names.
    pub fn get_archive_directory(&self) -> &Path {
        &self.archive_directory
    }

    /// Fails unless the archive is on a file system of its own, or the operator has confirmed it.
    pub(crate) fn check_mount(&self) -> Result<(), ArchiveFailure> {
        let confirmation_path = self.archive_directory.join(CONFIRMATION_NAME);
        let local_devices = [Path::new("/"), &self.data_directory].map(find_device);
        if !local_devices.contains(&find_device(&self.archive_directory))
            || confirmation_path.exists()
        {
            return Ok(());
        }
        Err(ArchiveFailure::Unavailable(format!(
            "{} is on the file system of / or of the data directory; mount the archive, or create \
             the file {} if it belongs there",
            self.archive_directory.display(),
            confirmation_path.display()
        )))
    }
}

/// Returns the device on which `path` is, or would be created.
fn find_device(path: &Path) -> Option<u64> {
    path.ancestors().find_map(|path| fs::metadata(path).ok()).map(|metadata| metadata.dev())
}
