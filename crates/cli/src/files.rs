//! Input files, and output files that are replaced at once or not at all.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::{FileTypeExt, PermissionsExt},
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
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
    /// The path of `file`, and the path that it replaces.
    replacement: Option<(TempPath, PathBuf)>,
}

impl OutputFile {
    pub fn create(path: &Path) -> io::Result<Self> {
        let Some(target) = find_replaceable_path(path)? else {
            return Ok(Self { file: open_in_place(path)?, replacement: None });
        };
        let directory = Path::new(".").join(target.parent().unwrap_or(Path::new("")));
        let earlier = fs::metadata(&target).ok().map(|metadata| metadata.permissions());
        let (file, temporary_path) = tempfile::Builder::new()
            .prefix(".pelham-")
            .permissions(earlier.clone().unwrap_or(fs::Permissions::from_mode(0o666)))
            .tempfile_in(directory)?
            .into_parts();
        earlier.map(|permissions| file.set_permissions(permissions)).transpose()?;
        Ok(Self { file, replacement: Some((temporary_path, target)) })
    }

    pub fn get_file(&self) -> &File {
        &self.file
    }

    /// Replaces the path's content. After a crash, it has either the earlier or the new content.
    pub fn commit_content(self) -> io::Result<()> {
        let Some((temporary_path, target)) = self.replacement else { return Ok(()) };
        if target.exists() {
            self.file.sync_data()?;
        }
        Ok(temporary_path.persist(target)?)
    }
}

/// Returns the regular or absent file that `path` leads to, or `None` if it is written in place.
/// Fails unless an existing file may be written.
fn find_replaceable_path(path: &Path) -> io::Result<Option<PathBuf>> {
    let metadata = match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Ok((!path.is_symlink()).then(|| path.into()));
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
