//! A validator's signed description of its data directory.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{
    Digest, hash_value,
    signature::{Signature, VerifyingKey},
};
use pelham_execution::LostHeights;
use pelham_types::{
    BatchId, Block, BlockId, CertifiedHeader, FullBlock, Height, Network, Notarization, Round,
    Statement, ValidatorIndex,
};

use super::{
    FORMAT_VERSION, MIN_FORMAT_VERSION, decode_file, decode_version, encode_file, strip_version,
};
use crate::ValidatorSetup;

/// What a log holds from its checkpoint on.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogTail {
    pub notarizations: BTreeMap<BlockId, Notarization>,
    pub blocks: Vec<Arc<FullBlock>>,
    /// The blocks that the validator voted for without their batch digests.
    pub partial_blocks: Vec<Block>,
    pub batches: BTreeSet<BatchId>,
}

impl LogTail {
    /// A finalized block is in both logs.
    pub fn remove_duplicate_blocks(&mut self) {
        let mut ids = BTreeSet::new();
        self.blocks.retain(|full| ids.insert(full.block.compute_id()));
    }
}

/// The restart to which a report or an approval belongs. It starts both files, so that it can be
/// read without the keys of its epoch.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Scope {
    pub incident: String,
    pub epoch_number: u32,
}

impl Scope {
    /// Returns the unverified scope of the file `bytes`.
    pub fn from_file(bytes: &[u8]) -> Option<Self> {
        Self::deserialize(&mut strip_version(bytes)?).ok()
    }
}

/// `Report<()>` has the encoding of version 2.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Report<Losses = LostHeights> {
    pub scope: Scope,
    pub log_id: Digest,
    /// Whether the mirror or the operator confirms that the log holds all that its validator signed.
    pub is_log_intact: bool,
    pub sequence: u64,
    /// The last round in which the validator must not sign, after a recovery or an approval.
    pub closed_round: Round,
    /// The peers' latest statements, which expose a report from a restored log.
    pub statements: Vec<(ValidatorIndex, Statement)>,
    /// The checkpoint. The validator holds this block, its ancestors and their batches, except for
    /// `missing_heights` and `lost_heights`.
    pub executed: BlockId,
    /// The heights up to the validator's snapshot that it has not backfilled.
    pub missing_heights: Range<Height>,
    pub lost_heights: Losses,
    pub tail: LogTail,
    /// The highest certificate in the member's receipts and in the validator's store.
    pub receipt: Option<CertifiedHeader>,
}

impl<Losses: BorshSerialize + BorshDeserialize> Report<Losses> {
    fn compute_message(&self, network: &Network) -> Digest {
        hash_value("pelham/restart-report", &(network.id, self))
    }

    /// Returns the report in `bytes` if `key` verifies its signature.
    fn decode_signed(network: &Network, key: &VerifyingKey, bytes: &[u8]) -> Option<Self> {
        let (report, signature): (Self, Signature) = decode_file(bytes)?;
        key.verify(&report.compute_message(network), &signature).then_some(report)
    }
}

/// The signer of a version 2 report has not probed its archive, so its history is unconfirmed.
impl From<Report<()>> for Report {
    fn from(report: Report<()>) -> Self {
        Self {
            scope: report.scope,
            log_id: report.log_id,
            is_log_intact: report.is_log_intact,
            sequence: report.sequence,
            closed_round: report.closed_round,
            statements: report.statements,
            executed: report.executed,
            missing_heights: report.missing_heights,
            lost_heights: LostHeights {
                is_archive_unconfirmed: report.executed.round > 0,
                ..LostHeights::default()
            },
            tail: report.tail,
            receipt: report.receipt,
        }
    }
}

impl Report {
    /// Iterates over the non-empty ranges of heights that the validator may be unable to serve.
    pub fn iter_gaps(&self) -> impl Iterator<Item = &Range<Height>> {
        let LostHeights { ranges, unchecked_heights, .. } = &self.lost_heights;
        ranges
            .iter()
            .chain([unchecked_heights, &self.missing_heights])
            .filter(|gap| !gap.is_empty())
    }

    pub fn sign(&self, setup: &ValidatorSetup) -> Vec<u8> {
        encode_file(
            FORMAT_VERSION,
            &(self, setup.identity.sign(&self.compute_message(&setup.network))),
        )
    }

    /// Returns the report in `bytes` if `signer` signed it and all of its certificates are valid.
    pub fn decode_verified(
        setup: &ValidatorSetup,
        signer: ValidatorIndex,
        bytes: &[u8],
    ) -> Option<Self> {
        let ValidatorSetup { network, cryptography, .. } = setup;
        let member = network.epoch.validator_set.get_validator(signer)?;
        let key = VerifyingKey::new(&member.validator_key).ok()?;
        let report = match decode_version(bytes)? {
            MIN_FORMAT_VERSION => Report::<()>::decode_signed(network, &key, bytes)?.into(),
            _ => Self::decode_signed(network, &key, bytes)?,
        };
        let is_valid_receipt = |CertifiedHeader { header, certificate }| {
            cryptography.verify_certificate(&header.compute_digest(&network.id), &certificate)
        };
        let is_valid = report.lost_heights.ranges.len() <= LostHeights::MAX_RANGE_COUNT
            && report.receipt.is_none_or(is_valid_receipt)
            && report.tail.blocks.iter().all(|block| block.is_consistent());
        is_valid.then_some(report)
    }
}
