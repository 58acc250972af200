//! Carries the ledger's timing to the next start, which needs it before the ledger is open.

use std::{io::ErrorKind, path::Path, sync::Arc, time::Duration};

use pelham_storage::{FileSystem, state_file};
use pelham_types::{Configuration, Timing};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::sleep};

const FILE_NAME: &str = "timing.json";
const FORMAT_VERSION: u32 = 1;
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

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
            Err(error) => {
                tracing::error!(%error, "cannot save the new timing");
                // The file may have either content.
                saved = None;
                sleep(RETRY_INTERVAL).await;
                configurations.mark_changed();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, future::ready};

    use pelham_storage::DiskFileSystem;
    use pelham_types::{FaultBounds, Network, development::DevelopmentNetwork};
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn failed_write_is_retried_without_a_configuration_change() {
        let directory = tempfile::tempdir().unwrap();
        let file_system = Arc::new(DiskFileSystem::open(directory.path()).unwrap());
        let temporary_path = directory.path().join(format!("{FILE_NAME}.tmp"));
        fs::create_dir(&temporary_path).unwrap();
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
        let network = Network::new(genesis).unwrap();
        let active = network.genesis.timing;
        let timing = Some(Timing { round_trip_ms: active.round_trip_ms + 1, ..active });
        let configuration = Configuration { timing, ..(*network.genesis_configuration).clone() };
        let (_sender, receiver) = watch::channel(Arc::new(configuration));
        let mut task = Box::pin(save_timings(file_system, active, receiver));
        // The first poll attempts the write.
        tokio::select! {
            biased;
            () = &mut task => unreachable!("the sender exists"),
            () = ready(()) => assert_eq!(load_timing(directory.path()), None),
        }
        fs::remove_dir(temporary_path).unwrap();
        tokio::spawn(task);
        let wait_for_file = async {
            while load_timing(directory.path()) != timing {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(Duration::from_secs(30), wait_for_file).await.expect("the write is retried");
    }
}
