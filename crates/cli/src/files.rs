//! Input files, and output files that are written atomically and durably.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, Write},
    os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use pelham_config::{commit_file, create_directories, get_parent_directory};
use pelham_types::{MAX_PAYLOAD_BYTES, Receipt};
use rustix::{
    fs::{Access, Mode, OFlags},
    io::Errno,
};
use tempfile::TempPath;

/// The largest receipt or evidence file.
pub const MAX_PROOF_BYTES: usize = 16 << 20;

/// The longest wait for a named pipe's reader.
const PIPE_READER_TIMEOUT: Duration = Duration::from_secs(10);
/// Paths that name an open descriptor, which would not follow a rename.
const DESCRIPTOR_PATHS: [&str; 4] = ["/dev/stdout", "/dev/stderr", "/dev/fd", "/proc"];

/// An output whose path keeps its earlier content until [`Self::commit_content`]. A device or a pipe
/// is written in place.
pub struct OutputFile {
    file: File,
    /// The regular file that gets the content of `file`.
    target: Option<PathBuf>,
    /// The path of `file`, if it can take the place of `target`.
    temporary_path: Option<TempPath>,
}

impl OutputFile {
    pub fn create(path: &Path) -> io::Result<Self> {
        let Some(target) = find_replaceable_path(path)? else {
            return Ok(Self { file: open_in_place(path)?, target: None, temporary_path: None });
        };
        let (file, temporary_path) = match create_replacement(&target) {
            Ok((file, path)) => (file, Some(path)),
            // A full disk is an error, because the copy would then destroy the earlier content.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied && target.exists() => {
                (tempfile::tempfile()?, None)
            }
            Err(error) => return Err(error),
        };
        Ok(Self { file, target: Some(target), temporary_path })
    }

    pub fn get_file(&self) -> &File {
        &self.file
    }

    /// Replaces the path's content by a rename, and returns once that is durable. A file that is a
    /// mount point, or whose directory or owner permits no replacement, gets a copy under a lock.
    pub fn commit_content(mut self) -> io::Result<()> {
        let Some(target) = self.target else {
            return if self.file.metadata()?.is_file() { self.file.sync_all() } else { Ok(()) };
        };
        if let Some(temporary_path) = self.temporary_path {
            match commit_file(&self.file, temporary_path, &target) {
                Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {}
                result => return result,
            }
        }
        let mut output = File::options().write(true).open(target)?;
        output.lock()?;
        self.file.rewind()?;
        let length = io::copy(&mut self.file, &mut output)?;
        output.set_len(length).and_then(|()| output.sync_data())
    }
}

/// Creates a file beside `target`, with the owner, group and mode of an existing one.
fn create_replacement(target: &Path) -> io::Result<(File, TempPath)> {
    let earlier = fs::metadata(target).ok();
    let mode = if earlier.is_some() { 0o600 } else { 0o666 };
    let (file, path) = tempfile::Builder::new()
        .prefix(".pelham-")
        .permissions(fs::Permissions::from_mode(mode))
        .tempfile_in(get_parent_directory(target))?
        .into_parts();
    if let Some(earlier) = earlier {
        fchown(&file, Some(earlier.uid()), Some(earlier.gid()))?;
        file.set_permissions(earlier.permissions())?;
    }
    Ok((file, path))
}

/// Returns the regular or absent file that `path` leads to, or `None` if it is written in place.
/// Fails unless an existing file may be written.
fn find_replaceable_path(path: &Path) -> io::Result<Option<PathBuf>> {
    let metadata = match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            // A cycle of links has another error kind, so the recursion ends.
            return match fs::read_link(path) {
                Ok(target) => find_replaceable_path(&get_parent_directory(path).join(target)),
                Err(_) => Ok(Some(path.into())),
            };
        }
        result => result?,
    };
    if metadata.is_dir() {
        return Err(Errno::ISDIR.into());
    }
    rustix::fs::access(path, Access::WRITE_OK)?;
    let is_descriptor = DESCRIPTOR_PATHS.iter().any(|prefix| path.starts_with(prefix));
    (metadata.is_file() && !is_descriptor).then(|| path.canonicalize()).transpose()
}

/// A plain `open` of a named pipe would wait for a reader for ever.
fn open_in_place(path: &Path) -> io::Result<File> {
    if !fs::metadata(path).is_ok_and(|metadata| metadata.file_type().is_fifo()) {
        return File::create(path);
    }
    let deadline = Instant::now() + PIPE_READER_TIMEOUT;
    loop {
        match rustix::fs::open(
            path,
            OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC,
            Mode::empty(),
        ) {
            Err(Errno::NXIO) if Instant::now() < deadline => {
                thread::sleep(Duration::from_millis(10))
            }
            Err(Errno::NXIO) => return Err(io::Error::other("the named pipe has no reader")),
            result => {
                let pipe = result?;
                rustix::fs::fcntl_setfl(&pipe, OFlags::empty())?;
                return Ok(pipe.into());
            }
        }
    }
}

/// Reads a file of at most `max_bytes`.
pub fn read_file(path: &Path, max_bytes: usize) -> anyhow::Result<Vec<u8>> {
    let mut content = Vec::new();
    File::open(path)
        .and_then(|file| file.take(max_bytes as u64 + 1).read_to_end(&mut content))
        .with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(
        content.len() <= max_bytes,
        "{} is over the limit of {max_bytes} bytes",
        path.display()
    );
    Ok(content)
}

/// Reads a transfer's payload.
pub fn read_payload(path: &Path) -> anyhow::Result<Vec<u8>> {
    read_file(path, MAX_PAYLOAD_BYTES)
}

/// Makes `content` the content of the [`OutputFile`] at `path`.
pub fn write_file(path: &Path, content: &[u8]) -> anyhow::Result<()> {
    write_file_with(path, |mut file| file.write_all(content))
}

/// Makes what `write_content` writes the content of the [`OutputFile`] at `path`.
pub fn write_file_with(
    path: &Path,
    write_content: impl FnOnce(&File) -> io::Result<()>,
) -> anyhow::Result<()> {
    OutputFile::create(path)
        .and_then(|output| write_content(output.get_file()).and_then(|()| output.commit_content()))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Makes the content and the mode of `source` those of the [`OutputFile`] at `path`.
pub fn copy_file(source: &Path, path: &Path) -> anyhow::Result<()> {
    write_file_with(path, |mut output| {
        let mut input = File::open(source)?;
        output.set_permissions(input.metadata()?.permissions())?;
        io::copy(&mut input, &mut output).map(drop)
    })
}

/// Creates the directory `path` and its missing ancestors durably.
pub fn create_output_directory(path: &Path) -> anyhow::Result<()> {
    create_directories(path, 0o777).with_context(|| format!("cannot create {}", path.display()))
}

/// Fails unless `path` can be written, and leaves it as it is. A pipe is not opened, because its
/// reader would take the close for the end of the content.
pub fn check_writable(path: &Path) -> anyhow::Result<()> {
    find_replaceable_path(path)
        .and_then(|target| target.map(|target| OutputFile::create(&target)).transpose())
        .map(drop)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Writes the receipt of `entry` as JSON.
pub fn write_receipt(path: &Path, receipt: &Receipt) -> anyhow::Result<()> {
    write_file(path, (serde_json::to_string_pretty(receipt)? + "\n").as_bytes())
}
