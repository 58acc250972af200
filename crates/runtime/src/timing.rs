//! Carries the ledger's timing to the next start, which needs it before the ledger is open.

use std::{io::ErrorKind, path::Path, sync::Arc};

use pelham_storage::{FileSystem, state_file};
use pelham_types::{Configuration, Timing};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

const FILE_NAME: &str = "timing.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct TimingFile {
    format_version: u32,
    timing: Timing,
}

/// Returns the saved timing. Safety does not depend on it, so an unusable file is only logged.
pub(crate) fn load_timing(data_directory: &Path) -> Option<Timing> {
    let content = std::fs::read(data_directory.join(FILE_NAME));
    match content.and_then(|bytes| Ok(serde_json::from_slice::<TimingFile>(&bytes)?)) {
        Ok(file) => (file.format_version == FORMAT_VERSION).then_some(file.timing),
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        Err(error) => {
            tracing::warn!(%error, "cannot read {FILE_NAME}; the genesis timing applies");
            None
        }
    }
}

/// Saves each timing that the ledger sets. The process runs with `active`.
pub(crate) async fn save_timings(
    file_system: Arc<dyn FileSystem>,
    active: Timing,
    mut configurations: watch::Receiver<Arc<Configuration>>,
) {
    let mut saved = state_file::read_contents(&*file_system, FILE_NAME).ok().flatten();
    configurations.mark_changed();
    while configurations.changed().await.is_ok() {
        let Some(timing) = configurations.borrow_and_update().timing else { continue };
        let content = serde_json::to_vec(&TimingFile { format_version: FORMAT_VERSION, timing });
        let content = content.expect("the file has only integers");
        if saved.as_ref() == Some(&content) {
            continue;
        }
        match state_file::write_contents(&*file_system, FILE_NAME, saved.insert(content)) {
            Ok(()) if timing == active => {}
            Ok(()) => tracing::warn!(?timing, "the timing has changed; restart to apply it"),
            Err(error) => tracing::error!(%error, "cannot save the new timing"),
        }
    }
}
