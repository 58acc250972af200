//! Keeps the logs of a failed test's child processes.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
    process, thread,
};

/// Few, so that the failure's message remains visible.
const PRINTED_LINE_COUNT: usize = 6;

/// Copies each text file `*.log` below `test_directory`, and prints its last lines. The copies go
/// below `PELHAM_TEST_LOG_DIRECTORY`, or else below `target/tmp`.
pub fn save_logs(test_directory: &Path) {
    let root = env::var_os("PELHAM_TEST_LOG_DIRECTORY")
        .map_or_else(|| env!("CARGO_TARGET_TMPDIR").into(), PathBuf::from);
    let test_name = thread::current().name().unwrap_or("unnamed").replace("::", "-");
    let output_directory = root.join(format!("{test_name}-{}", process::id()));
    match copy_logs(test_directory, Path::new(""), &output_directory) {
        Ok(()) => eprintln!("--- the complete logs are in {}", output_directory.display()),
        Err(error) => eprintln!("--- cannot copy the logs to {output_directory:?}: {error}"),
    }
}

fn copy_logs(
    test_directory: &Path,
    subdirectory: &Path,
    output_directory: &Path,
) -> io::Result<()> {
    // A running validator may delete a directory, and a test may make one unreadable.
    let entries = fs::read_dir(test_directory.join(subdirectory)).into_iter().flatten().flatten();
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|entry| entry.file_name());
    for entry in entries {
        let path = subdirectory.join(entry.file_name());
        let Ok(file_type) = entry.file_type() else { continue };
        // A data directory has large binary files with the same extension.
        if file_type.is_dir() && entry.file_name() != "data" {
            copy_logs(test_directory, &path, output_directory)?;
        } else if file_type.is_file()
            && path.extension().is_some_and(|extension| extension == "log")
            && let Ok(text) = fs::read_to_string(entry.path())
            && !text.contains('\0')
        {
            let skipped_count = text.lines().count().saturating_sub(PRINTED_LINE_COUNT);
            eprintln!("--- end of {}", path.display());
            text.lines().skip(skipped_count).for_each(|line| eprintln!("{line:.240}"));
            fs::create_dir_all(output_directory.join(subdirectory))?;
            fs::write(output_directory.join(path), text)?;
        }
    }
    Ok(())
}
