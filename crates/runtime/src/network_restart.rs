//! Runs a step of a network restart on a directory of exchanged files.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use pelham_archive::Scanner;
use pelham_config::{ConfigError, PUBLIC_MODE, ValidatorConfig, write_atomically};
use pelham_execution::{LostHeights, Store};
use pelham_resharing::Membership;
use pelham_types::{CertifiedHeader, CommitteeProof, Network, Receipt, ValidatorIndex, wire};
use pelham_validator::{
    NetworkRestartOptions, RestartFiles, RestartStep, StartMode, advance_network_restart,
};

use crate::{
    RuntimeError,
    committee::LocalMember,
    startup::{Setup, open_disk},
};

/// A longer file is cut off, and so is invalid. A report grows by about 1 KB a round of a stall.
const MAX_FILE_BYTES: u64 = 256 << 20;
/// Limits the probing of the archive, and then the mapping of its losses to heights.
const LOSS_CHECK_TIMEOUT: Duration = Duration::from_secs(60);
const REPORT: &str = "report";
const APPROVAL: &str = "approval";
const PROOF_PREFIX: &str = "epoch-";
/// The first byte of a file with a committee proof.
const PROOF_VERSION: u8 = 1;

/// Takes every step that the files in `directory` allow, and adds this validator's files to it.
pub fn run_network_restart(
    config: ValidatorConfig,
    options: &NetworkRestartOptions,
    directory: &Path,
) -> Result<RestartStep, RuntimeError> {
    let member = LocalMember::open(config, open_disk)?;
    member.claim_directory()?;
    fs::create_dir_all(directory)
        .map_err(|cause| ConfigError::Write { path: directory.into(), cause })?;
    exchange_proofs(&member.membership, directory)?;
    let keys = member.membership.find_keys()?.ok_or(RuntimeError::NoShare)?;
    let options =
        &NetworkRestartOptions { is_key_file_current: !keys.is_share_recovered, ..options.clone() };
    let file_system = member.attach_archive()?;
    let setup =
        Setup::new(member, keys)?.build_validator_setup(file_system.clone(), StartMode::Normal);
    let network = &setup.network;
    if let Some(index) = options.absent.iter().find(|index| !network.bounds.has_member(*index)) {
        return Err(RuntimeError::UnknownAbsentValidator(index));
    }
    let mut files = RestartFiles {
        reports: read_member_files(network, directory, REPORT)?,
        approvals: read_member_files(network, directory, APPROVAL)?,
        receipts: read_receipts(network, directory)?,
    };
    let save_files = |files: &RestartFiles| {
        for (kind, contents) in [(REPORT, &files.reports), (APPROVAL, &files.approvals)] {
            if let Some(content) = contents.get(&setup.own_index) {
                write_atomically(
                    &get_path(directory, kind, setup.own_index),
                    content,
                    PUBLIC_MODE,
                )?;
            }
        }
        Ok(())
    };
    let find_lost_heights = |store: &Arc<Store>| {
        let deadline = Instant::now() + LOSS_CHECK_TIMEOUT;
        let mut scanner = Scanner::new(file_system, store.clone());
        let result = scanner.probe_segments(|| Instant::now() > deadline);
        let is_archive_unconfirmed = result.is_err() || Instant::now() > deadline;
        if let Err(error) = result {
            tracing::warn!("cannot probe the archive for lost segments: {error}");
        }
        let deadline = Instant::now() + LOSS_CHECK_TIMEOUT;
        LostHeights {
            is_archive_unconfirmed,
            ..store.find_lost_heights(|| Instant::now() > deadline)
        }
    };
    Ok(advance_network_restart(&setup, options, &mut files, save_files, find_lost_heights)?)
}

/// Adopts the highest valid committee proof in `directory`, and adds that of the validator's epoch.
fn exchange_proofs(membership: &Membership, directory: &Path) -> Result<(), RuntimeError> {
    let (network, mut proofs) = (membership.get_network(), Vec::<Arc<CommitteeProof>>::new());
    for path in
        list_paths(directory, |name| name.starts_with(PROOF_PREFIX) && name.ends_with(".bin"))?
    {
        proofs.extend(wire::decode_versioned(PROOF_VERSION, &read_file(&path)?).ok());
    }
    // The restart must recover the height of the proof, so the lowest one of an epoch is preferred.
    proofs.sort_by_key(|proof| (Reverse(proof.get_epoch_number()), proof.proof.header.height));
    if let Some(proof) = proofs.into_iter().find(|proof| proof.verify(&network).is_ok()) {
        membership.adopt_proof(proof)?;
    }
    let Some(proof) = membership.get_proof() else { return Ok(()) };
    let kind = format!("{PROOF_PREFIX}{}", proof.get_epoch_number());
    let path = get_path(directory, &kind, membership.get_index());
    Ok(write_atomically(&path, &wire::to_bytes(&(PROOF_VERSION, proof)), PUBLIC_MODE)?)
}

fn list_paths(
    directory: &Path,
    is_included: impl Fn(&str) -> bool,
) -> Result<Vec<PathBuf>, ConfigError> {
    let list_all = || fs::read_dir(directory)?.map(|entry| Ok(entry?.path())).collect();
    let paths: io::Result<Vec<_>> = list_all();
    let mut paths = paths.map_err(|cause| ConfigError::Read { path: directory.into(), cause })?;
    paths.retain(|path| is_included(&path.file_name().unwrap_or_default().to_string_lossy()));
    Ok(paths)
}

fn get_path(directory: &Path, kind: &str, index: ValidatorIndex) -> PathBuf {
    directory.join(format!("{kind}-{index}.bin"))
}

fn read_file(path: &Path) -> Result<Vec<u8>, ConfigError> {
    let mut content = Vec::new();
    let result =
        File::open(path).and_then(|file| file.take(MAX_FILE_BYTES).read_to_end(&mut content));
    result.map(|_| content).map_err(|cause| ConfigError::Read { path: path.into(), cause })
}

fn read_member_files(
    network: &Network,
    directory: &Path,
    kind: &str,
) -> Result<BTreeMap<ValidatorIndex, Vec<u8>>, ConfigError> {
    let paths =
        network.bounds.iter_members().map(|index| (index, get_path(directory, kind, index)));
    let existing = paths.filter(|(_, path)| path.exists());
    existing.map(|(index, path)| Ok((index, read_file(&path)?))).collect()
}

/// Verifies every file that is not a report, an approval, a proof or a temporary file as a receipt,
/// so that no receipt is ignored because of its name.
fn read_receipts(network: &Network, directory: &Path) -> Result<Vec<CertifiedHeader>, ConfigError> {
    let paths = list_paths(directory, |name| {
        let is_exchanged = name.ends_with(".bin")
            && [REPORT, APPROVAL, PROOF_PREFIX].iter().any(|prefix| name.starts_with(prefix));
        !(name.starts_with('.') || is_exchanged || name.ends_with(".tmp"))
    })?;
    let read_receipt = |path: PathBuf| {
        let certified = verify_receipt(network, &read_file(&path)?);
        certified.map_err(|reason| ConfigError::Malformed { path, kind: "receipt", reason })
    };
    paths.into_iter().map(read_receipt).collect()
}

fn verify_receipt(network: &Network, content: &[u8]) -> Result<CertifiedHeader, String> {
    let receipt: Receipt = serde_json::from_slice(content).map_err(|error| error.to_string())?;
    let certified = receipt.verify(network).and_then(|()| receipt.proof.follow_chain(&network.id));
    certified.map_err(|error| error.to_string())
}
