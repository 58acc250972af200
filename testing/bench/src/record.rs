//! What one process measured and found. The records of separate machines merge into one.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use miniz_oxide::{deflate::compress_to_vec_zlib, inflate::decompress_to_vec_zlib};
use pelham_types::{AccountId, Digest, MemberSet, ValidatorIndex, wire};

use crate::{
    check::Findings,
    faults::Restart,
    health::MachineHealth,
    leak::RoundLog,
    load::{CreditorSummary, LoadSummary, ReadSummary},
    session::CommitteeChange,
    stages::StageSummary,
    statistics::{Counters, add_counts},
    system::Usage,
};

/// A name and a format version.
const FILE_HEADER: &[u8] = b"pelham-bench result 6\n";
const COMPRESSION_LEVEL: u8 = 6;

/// What the records of one run have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunSetup {
    pub network_id: Digest,
    /// The Unix time at which the load started.
    pub start_us: u64,
    pub validator_count: usize,
    pub quorum: usize,
    pub byzantine_count: usize,
    pub silenced_count: usize,
    pub flooding_banks: MemberSet,
    /// The banks that flood, and those whose own validator does.
    pub flood_sources: MemberSet,
    pub tick_ms: u64,
    /// The validators that the attacker's schedule singles out.
    pub fixed_victims: MemberSet,
    /// The validators that a fault or an impairment singles out.
    pub fault_subjects: MemberSet,
    pub min_move_interval_us: Option<u64>,
    /// The start and the end of an impairment that ends.
    pub impairment_interval_ms: Option<[u32; 2]>,
}

impl RunSetup {
    pub fn is_honest(&self, index: ValidatorIndex) -> bool {
        usize::from(index) < self.validator_count - self.byzantine_count
    }
}

/// Consumption during the load. Only peak memory covers the whole run.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Resources {
    pub validators: BTreeMap<ValidatorIndex, Usage>,
    /// The benchmark's own processes: clients, attacker and capture.
    pub generator: Usage,
    /// The bytes that each validator's machine received and sent. Validators that share a machine
    /// get equal parts.
    pub network_bytes: BTreeMap<ValidatorIndex, [u64; 2]>,
    /// The bytes that each validator itself received from and sent to other banks, if counted.
    pub traffic_bytes: BTreeMap<ValidatorIndex, [u64; 2]>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub setup: RunSetup,
    /// The validators whose machines this record covers.
    pub validators: MemberSet,
    /// The transfers of the banks that do not flood.
    pub load: LoadSummary,
    /// The ordinary transfers of the banks that do.
    pub flooding_bank_load: LoadSummary,
    pub stages: StageSummary,
    pub deliveries: BTreeMap<AccountId, CreditorSummary>,
    pub reads: ReadSummary,
    pub flood_counters: Counters,
    pub client_counters: Counters,
    pub rounds: Option<RoundLog>,
    pub max_silenced_count: usize,
    pub restarts: Vec<Restart>,
    pub committee_change: Option<CommitteeChange>,
    pub resources: Resources,
    /// By the first validator of each machine.
    pub machines: BTreeMap<ValidatorIndex, MachineHealth>,
    pub findings: Findings,
}

impl Record {
    pub fn save(&self, path: &Path) -> Result<()> {
        let body = compress_to_vec_zlib(&wire::to_bytes(self), COMPRESSION_LEVEL);
        fs::write(path, [FILE_HEADER, &body].concat())
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Self> {
        let decode_file = || -> Result<Self> {
            let bytes = fs::read(path)?;
            let body =
                bytes.strip_prefix(FILE_HEADER).context("it is not a version 6 result file")?;
            let body = decompress_to_vec_zlib(body).map_err(|error| anyhow!("{error}"))?;
            Ok(borsh::from_slice(&body)?)
        };
        decode_file().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn merge_from(&mut self, other: Self) -> Result<()> {
        ensure!(self.setup == other.setup, "it is from another run than the files before it");
        let repeated = self.validators.intersect(&other.validators);
        ensure!(repeated.is_empty(), "another file also covers validators {repeated:?}");
        self.validators = self.validators.iter().chain(other.validators.iter()).collect();
        self.load.merge_from(&other.load);
        self.flooding_bank_load.merge_from(&other.flooding_bank_load);
        self.stages.merge_from(other.stages);
        for (creditor, summary) in &other.deliveries {
            self.deliveries.entry(*creditor).or_default().merge_from(summary);
        }
        self.reads.merge_from(&other.reads);
        add_counts(&mut self.flood_counters, &other.flood_counters);
        add_counts(&mut self.client_counters, &other.client_counters);
        if let Some(rounds) = &other.rounds {
            self.rounds.get_or_insert_default().merge_from(rounds);
        }
        self.max_silenced_count = self.max_silenced_count.max(other.max_silenced_count);
        if let Some((change, other)) = self.committee_change.as_mut().zip(other.committee_change) {
            change.merge_from(other);
        }
        self.restarts.extend(other.restarts);
        self.resources.validators.extend(other.resources.validators);
        self.resources.generator.merge_from(&other.resources.generator);
        self.resources.network_bytes.extend(other.resources.network_bytes);
        self.resources.traffic_bytes.extend(other.resources.traffic_bytes);
        self.machines.extend(other.machines);
        self.findings.merge_from(&other.findings);
        Ok(())
    }
}
