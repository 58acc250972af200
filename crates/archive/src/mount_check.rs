//! Keeps a data directory's first segments out of the bare mount point of a `file://` archive.
//!
//! Later moves recognize their archive by its objects. Before the first there are none, unless an earlier
//! disk has used the archive. A file outside the data directory records that.

use std::{
    fs,
    io::Write,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use pelham_storage::ArchiveFailure;
use url::Url;

use crate::ArchiveOwner;

/// The file with which the operator confirms an archive on a local file system.
const CONFIRMATION_NAME: &str = "local-archive";

const RECORD_NAME: &str = "archive.used";

/// A bare mount point is on the root file system, or on that of the data directory.
#[derive(Clone, Debug)]
pub struct MountCheck {
    archive_directory: PathBuf,
    /// `None` if the archive may be on any file system.
    data_directory: Option<PathBuf>,
    /// The file with a line for each directory to which segments have moved. An observer may share it.
    record_file: Option<PathBuf>,
}

impl MountCheck {
    /// Returns `None` unless `archive_url` is a directory.
    pub fn new(archive_url: &str, data_directory: &Path) -> Option<Self> {
        let url = Url::parse(archive_url).ok().filter(|url| url.scheme() == "file")?;
        Some(Self {
            archive_directory: url.to_file_path().ok()?,
            data_directory: Some(data_directory.into()),
            record_file: None,
        })
    }

    /// Accepts an archive on any file system if `is_allowed`.
    pub fn with_local_archive(self, is_allowed: bool) -> Self {
        Self { data_directory: self.data_directory.filter(|_| !is_allowed), ..self }
    }

    /// Records the use of the archive beside `key_file`, which outlives a replaced disk.
    pub fn with_record_beside(self, key_file: &Path) -> Self {
        Self { record_file: Some(key_file.with_file_name(RECORD_NAME)), ..self }
    }

    /// Returns the directory that `archive_url` names.
    pub fn get_archive_directory(&self) -> &Path {
        &self.archive_directory
    }

    /// Fails if the archive lacks the objects of an earlier disk of `owner`, or has no file system of its
    /// own, unless the operator has confirmed it.
    pub(crate) fn check_mount(&self, owner: ArchiveOwner) -> Result<(), ArchiveFailure> {
        let (directory, device) =
            (self.get_owner_directory(owner), find_device(&self.archive_directory));
        let confirmation_path = self.archive_directory.join(CONFIRMATION_NAME);
        let is_local = |path: &PathBuf| [Path::new("/"), path].map(find_device).contains(&device);
        // A mere probe may be from a start before the first move.
        let has_objects =
            || fs::read_dir(&directory).into_iter().flatten().flatten().any(|x| x.path().is_dir());
        let (cause, condition) = if confirmation_path.exists() {
            return Ok(());
        } else if self.data_directory.as_ref().is_some_and(is_local) {
            ("is on the file system of / or of the data directory", "it belongs there")
        } else if self.is_recorded(&directory) && !has_objects() {
            ("has none of the segments that this validator has moved there", "they are lost")
        } else {
            return Ok(());
        };
        Err(ArchiveFailure::Unavailable(format!(
            "{} {cause}; mount the archive, or create the file {} if {condition}",
            self.archive_directory.display(),
            confirmation_path.display()
        )))
    }

    /// Records that the archive holds segments of `owner`. A failure only leaves a later disk without that record.
    pub(crate) fn record_use(&self, owner: ArchiveOwner) {
        let directory = self.get_owner_directory(owner);
        let Some(path) = self.record_file.as_ref().filter(|_| !self.is_recorded(&directory)) else {
            return;
        };
        let write_record = || {
            let mut file = fs::File::options().create(true).append(true).open(path)?;
            file.write_all(format!("{}\n", directory.display()).as_bytes())?;
            file.sync_all()
        };
        if let Err(error) = write_record() {
            tracing::debug!("cannot write {}: {error}", path.display());
        }
    }

    fn is_recorded(&self, directory: &Path) -> bool {
        let record = self.record_file.as_ref().and_then(|path| fs::read_to_string(path).ok());
        record.is_some_and(|record| record.contains(&format!("{}\n", directory.display())))
    }

    fn get_owner_directory(&self, owner: ArchiveOwner) -> PathBuf {
        self.archive_directory.join(owner.get_key(""))
    }
}

/// Returns the device on which `path` is, or would be created.
fn find_device(path: &Path) -> Option<u64> {
    path.ancestors().find_map(|path| fs::metadata(path).ok()).map(|metadata| metadata.dev())
}
