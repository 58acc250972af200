//! The sequence mirror: one small file for each validator on the tmpfs at `/dev/shm`.

use std::{
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use pelham_crypto::{Digest, hash_value};
use pelham_types::{ValidatorIndex, wire};
use pelham_validator::{InProcessMirror, MirrorEntry, MirrorMemory, UnusedShares};
use rustix::process::geteuid;

/// The log's id, the sequence number and the checksum. Any [`UnusedShares`] follow them.
const ENTRY_BYTES: usize = 32 + 8 + 32;

/// Returns the path of the sequence mirror of validator `index`, for the current user.
pub fn get_mirror_path(network_id: Digest, index: ValidatorIndex) -> PathBuf {
    format!("/dev/shm/pelham-{}/{network_id}-{index}.mirror", geteuid().as_raw()).into()
}

/// Opens the mirror. Where it is unavailable, each start is like one after a reboot.
pub(crate) fn open_mirror(
    network_id: Digest,
    index: ValidatorIndex,
    data_directory: &Path,
) -> Arc<dyn MirrorMemory> {
    let path = get_mirror_path(network_id, index);
    match MirrorFile::open(&path, data_directory) {
        Ok(mirror) => Arc::new(mirror),
        Err(error) => {
            // An entry that this run does not update would confirm a restored log.
            fs::remove_file(&path).ok();
            tracing::warn!(
                path = %path.display(), %error,
                "the sequence mirror is unavailable; a restart needs a quorum of other validators"
            );
            Arc::new(InProcessMirror::default())
        }
    }
}

struct MirrorFile {
    file: File,
    /// Part of the checksum, so that an entry says nothing about a copy at another path.
    data_directory: PathBuf,
}

impl MirrorFile {
    fn open(path: &Path, data_directory: &Path) -> io::Result<Self> {
        let file = open_memory_file(path)?;
        let mirror = Self { file, data_directory: data_directory.canonicalize()? };
        if mirror.file.metadata()?.len() == 0 {
            // Allocates the page, so that no later write needs space.
            mirror.write_entry(None)?;
        }
        Ok(mirror)
    }

    fn encode_entry(&self, MirrorEntry { log_id, sequence }: MirrorEntry) -> Vec<u8> {
        let path = self.data_directory.as_os_str().as_encoded_bytes();
        let checksum = hash_value("pelham/mirror/1", &(log_id, sequence, path));
        [&log_id.0[..], &sequence.to_le_bytes(), &checksum.0].concat()
    }
}

impl MirrorMemory for MirrorFile {
    fn read_entry(&self) -> Option<MirrorEntry> {
        let mut bytes = [0; ENTRY_BYTES];
        self.file.read_exact_at(&mut bytes, 0).ok()?;
        let (log_id, rest) = bytes.split_first_chunk()?;
        let sequence = u64::from_le_bytes(*rest.first_chunk()?);
        let entry = MirrorEntry { log_id: Digest(*log_id), sequence };
        (self.encode_entry(entry) == bytes).then_some(entry)
    }

    fn write_entry(&self, entry: Option<MirrorEntry>) -> io::Result<()> {
        let bytes = entry.map_or(vec![0; ENTRY_BYTES], |entry| self.encode_entry(entry));
        self.file.write_all_at(&bytes, 0)
    }

    fn read_unused_shares(&self) -> Option<UnusedShares> {
        let length = (self.file.metadata().ok()?.len() as usize).checked_sub(ENTRY_BYTES)?;
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, ENTRY_BYTES as u64).ok()?;
        borsh::from_slice(&bytes).ok()
    }

    fn write_unused_shares(&self, shares: Option<UnusedShares>) -> io::Result<()> {
        let bytes = shares.as_ref().map_or_else(Vec::new, wire::to_bytes);
        self.file.write_all_at(&bytes, ENTRY_BYTES as u64)?;
        self.file.set_len((ENTRY_BYTES + bytes.len()) as u64)
    }
}

/// Opens or creates a file that only this user can write, and that a reboot removes.
pub(crate) fn open_memory_file(path: &Path) -> io::Result<File> {
    let directory = path.parent().expect("the path has a directory");
    match DirBuilder::new().mode(0o700).create(directory) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => check_private_tmpfs(directory)?,
    }
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// Fails unless only this user can write to `directory`, and a reboot clears it.
fn check_private_tmpfs(directory: &Path) -> io::Result<()> {
    let metadata = fs::symlink_metadata(directory)?;
    if !metadata.is_dir() || metadata.uid() != geteuid().as_raw() || metadata.mode() & 0o022 != 0 {
        return Err(io::Error::other("its directory is not private to this user"));
    }
    if !crate::volatile_storage::is_in_memory(directory) {
        return Err(io::Error::other("its directory is not on a tmpfs"));
    }
    Ok(())
}
