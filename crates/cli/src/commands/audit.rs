//! `pelham audit`: replays a validator's or an observer's data directory from the genesis.

use std::{collections::BTreeMap, fmt, path::PathBuf, sync::Arc};

use anyhow::ensure;
use pelham_config::{ValidatorConfig, load_network, load_secret};
use pelham_execution::{Audit, AuditError, AuditReport, StoreError};
use pelham_runtime::{ArchiveOwner, RuntimeError, attach_archive, check_directory_owner};
use pelham_storage::{ArchiveFailure, DiskFileSystem, StorageError};
use pelham_types::{CurrencyCode, ValidatorIndex, client_protocol::OBSERVER};
use serde::Serialize;

use crate::{audit_progress::AuditProgress, exit::Exit, output::Output};

/// The audit yields its cores to a validator on the same machine.
const NICENESS: i32 = 10;

#[derive(clap::Args)]
#[group(skip)]
#[command(group = clap::ArgGroup::new("source").required(true))]
pub struct Arguments {
    /// Audit the data directory that this validator.toml names.
    #[arg(long, value_name = "FILE", group = "source")]
    config: Option<PathBuf>,
    /// Audit this data directory, such as a backup. Needs no keys.
    #[arg(long, value_name = "DIR", group = "source", requires_all = ["genesis", "owner"])]
    directory: Option<PathBuf>,
    /// The network's genesis file, with --directory.
    #[arg(long, value_name = "FILE", conflicts_with = "config")]
    genesis: Option<PathBuf>,
    /// The validator that wrote the directory, with --directory.
    #[arg(long, value_name = "INDEX", group = "owner", conflicts_with = "config")]
    validator: Option<ValidatorIndex>,
    /// An observer wrote the directory, with --directory.
    #[arg(long, group = "owner", conflicts_with = "config")]
    observer: bool,
    /// The archive that holds the directory's old segments, with --directory.
    #[arg(long, value_name = "URL", conflicts_with = "config")]
    archive_url: Option<String>,
    /// Resume from this file if it exists, and keep it up to date. Heights that it covers are not
    /// read again.
    #[arg(long, value_name = "FILE")]
    state_file: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Verdict {
    valid: bool,
    #[serde(flatten)]
    detail: Detail,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Detail {
    Passed { verified: AuditReport, totals: BTreeMap<CurrencyCode, String> },
    Failed { reason: String },
}

pub fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let (directory, genesis_file, index, archive_url, key_file) = match arguments {
        Arguments { config: Some(path), .. } => {
            let config = ValidatorConfig::load(&path)?;
            let keys: pelham_resharing::StoredKeys = load_secret(&config.key_file)?;
            (
                config.data_directory,
                config.genesis_file,
                keys.index,
                config.archive_url,
                Some(config.key_file),
            )
        }
        Arguments {
            directory: Some(path), genesis: Some(genesis), validator, archive_url, ..
        } => (path, genesis, validator.unwrap_or(OBSERVER), archive_url, None),
        _ => unreachable!("clap requires one complete source"),
    };
    let network = load_network(&genesis_file)?;
    ensure!(directory.is_dir(), "{} is not a directory", directory.display());
    let (local, owner) = (
        DiskFileSystem::open_read_only(&directory)?,
        ArchiveOwner { network_id: network.id, index },
    );
    check_directory_owner(&local, &network, index)?;
    let file_system =
        match attach_archive(Arc::new(local), archive_url.as_deref(), key_file.as_deref(), owner) {
            Err(RuntimeError::Storage(error)) if error.is_data_loss() => {
                let detail = Detail::Failed { reason: error.to_string() };
                arguments.output.print_value(&Verdict { valid: false, detail })?;
                return Ok(Exit::from_success(false));
            }
            result => result?,
        };
    file_system.follow_catalog();
    // This fails only if the niceness is higher already.
    _ = rustix::process::setpriority_process(None, NICENESS);
    let mut progress = AuditProgress::new(arguments.state_file)?;
    let result =
        Audit::open(file_system, network, index).and_then(|audit| progress.run_audit(audit));
    let detail = match result {
        Ok(report) => Detail::Passed { totals: format_totals(&report), verified: report },
        Err(
            error @ (AuditError::Threads(_)
            | AuditError::Store(
                StoreError::WrongNetwork { .. }
                | StoreError::WrongValidator { .. }
                | StoreError::Storage(StorageError::UnsupportedVersion { .. }),
            )),
        ) => return Err(error.into()),
        // A missing permission or descriptor says nothing about the ledger.
        Err(AuditError::Store(StoreError::Storage(error @ StorageError::Io { .. })))
            if error.get_unreadable_file().is_none() =>
        {
            return Err(error.into());
        }
        Err(AuditError::Store(StoreError::Storage(StorageError::Archive(
            error @ (ArchiveFailure::Unavailable(_) | ArchiveFailure::TimedOut(_)),
        )))) => return Err(Exit::Unknown.wrap_error(error)),
        Err(
            error @ (AuditError::NoLedger
            | AuditError::Incomplete(_)
            | AuditError::CertificateGap(_)
            | AuditError::NoCheckpoint
            | AuditError::Unstable),
        ) => {
            return Err(Exit::Unknown.wrap_error(error));
        }
        Err(error) => Detail::Failed { reason: error.to_string() },
    };
    let valid = matches!(detail, Detail::Passed { .. });
    arguments.output.print_value(&Verdict { valid, detail })?;
    if valid {
        progress.check_saved()?;
    }
    Ok(Exit::from_success(valid))
}

fn format_totals(report: &AuditReport) -> BTreeMap<CurrencyCode, String> {
    report
        .totals
        .iter()
        .map(|(currency, total)| (currency.code, currency.format_amount(*total)))
        .collect()
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (report, totals) = match &self.detail {
            Detail::Passed { verified, totals } => (verified, totals),
            Detail::Failed { reason } => return write!(formatter, "invalid ledger: {reason}"),
        };
        writeln!(formatter, "valid ledger")?;
        let counts = [
            ("replayed height", report.executed_height),
            ("certified height", report.certified_height),
            ("certificates", report.certificate_count),
            ("batches", report.batch_count),
            ("bundle signatures", report.bundle_count),
            ("unauthorized bundles", report.unauthorized_bundle_count),
            ("payload chunks", report.chunk_count),
            ("unrepaired batches", report.unrepaired_batch_count),
            ("pending batches", report.pending_batch_count),
            ("transfers", report.entry_count),
            ("settled transfers", report.settled_count),
        ];
        let resumed =
            (report.resumed_height > 0).then_some(("resumed at height", report.resumed_height));
        for (name, count) in resumed.into_iter().chain(counts) {
            writeln!(formatter, "{name:<18}{count:>24}")?;
        }
        for (code, total) in totals {
            writeln!(formatter, "total {code}{total:>33}")?;
        }
        match report.possibly_erased_certificate_count {
            0 => Ok(()),
            count => writeln!(
                formatter,
                "unknown: whether {count} heights that a release up to 0.3.0 stored never had their \
                 own certificate, or it was erased"
            ),
        }
    }
}
