//! Shifts the wall clock of a child process, by preloading libfaketime.
//!
//! Never run the `faketime` wrapper in a test. It exits without running its command if
//! `/dev/shm/sem.faketime_sem_PID` exists for its own process ID, and each `pelham` process with the
//! library leaves such a file, because it ends without exit handlers. The library accepts the file.

use std::{
    fs,
    path::{Path, PathBuf},
};

/// Returns the variables that shift the wall clock by `offset`, such as `+1d`.
pub fn build_clock_environment(offset: &str) -> Vec<(String, String)> {
    build_preload_environment(&[("FAKETIME", offset)])
}

/// Like [`build_clock_environment`], with the offset in the file at `path`, which may change.
pub fn build_file_clock_environment(path: &Path) -> Vec<(String, String)> {
    let path = path.to_str().unwrap();
    build_preload_environment(&[
        ("FAKETIME_TIMESTAMP_FILE", path),
        ("FAKETIME_CACHE_DURATION", "1"),
    ])
}

fn build_preload_environment(offset_variables: &[(&str, &str)]) -> Vec<(String, String)> {
    let library = find_library();
    [("LD_PRELOAD", library.to_str().unwrap()), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]
        .iter()
        .chain(offset_variables)
        .map(|&(name, value)| (name.into(), value.into()))
        .collect()
}

/// Returns the path of the thread-safe variant of libfaketime.
fn find_library() -> PathBuf {
    let subdirectories = fs::read_dir("/usr/lib").unwrap().map(|entry| entry.unwrap().path());
    (["/usr/lib", "/usr/lib64", "/usr/local/lib"].map(PathBuf::from).into_iter())
        .chain(subdirectories)
        .map(|directory| directory.join("faketime/libfaketimeMT.so.1"))
        .find(|path| path.exists())
        .expect("no system library directory has faketime/libfaketimeMT.so.1")
}
