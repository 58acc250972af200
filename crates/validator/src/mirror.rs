//! A copy of the log's sequence number in memory that a reboot clears and no backup holds.
//!
//! It is written after each sync and before the frames of that sync leave, and only once the
//! restart check has passed. A log that is as new as its mirror therefore holds everything that
//! its validator has sent, and an older one was restored.
//!
//! A new validator has no sequence number yet. Its evidence is [`UnusedShares`].

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use pelham_crypto::threshold::ShareKey;
use pelham_types::Digest;

use crate::{ValidatorError, ValidatorSetup};

/// The content of the mirror.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MirrorEntry {
    /// Identifies the log and all copies of it.
    pub log_id: Digest,
    /// The log's last synced sequence number.
    pub sequence: u64,
}

/// The shares that a new validator has confirmed on this machine, until it first signs.
///
/// An epoch that has one of them began after that confirmation, so no log has a vote of that epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UnusedShares {
    epoch_number: u32,
    share_keys: Vec<ShareKey>,
}

/// Adds the share with `key` to the [`UnusedShares`] of a validator that is absent from the epoch
/// before `epoch_number`. After a failure, its first restart check needs one more peer.
pub fn record_unused_share(memory: &dyn MirrorMemory, epoch_number: u32, key: ShareKey) {
    let recorded = memory.read_unused_shares().filter(|it| it.epoch_number == epoch_number);
    let mut shares = recorded.unwrap_or(UnusedShares { epoch_number, share_keys: Vec::new() });
    shares.share_keys.push(key);
    if let Err(error) = memory.write_unused_shares(Some(shares)) {
        tracing::warn!(%error, "cannot record the new share beside the sequence mirror");
    }
}

/// Storage that outlives the process but not the machine's uptime.
pub trait MirrorMemory: Send + Sync {
    /// Returns the last written entry, or `None` if there is none or it is unreadable.
    fn read_entry(&self) -> Option<MirrorEntry>;

    /// Replaces or removes the entry.
    fn write_entry(&self, entry: Option<MirrorEntry>) -> io::Result<()>;

    /// Returns the last written shares, or `None` if there are none or they are unreadable.
    fn read_unused_shares(&self) -> Option<UnusedShares>;

    /// Replaces or removes the shares.
    fn write_unused_shares(&self, shares: Option<UnusedShares>) -> io::Result<()>;
}

/// A mirror that lasts as long as this value.
#[derive(Debug, Default)]
pub struct InProcessMirror {
    entry: Mutex<Option<MirrorEntry>>,
    unused_shares: Mutex<Option<UnusedShares>>,
}

impl MirrorMemory for InProcessMirror {
    fn read_entry(&self) -> Option<MirrorEntry> {
        *self.entry.lock()
    }

    fn write_entry(&self, entry: Option<MirrorEntry>) -> io::Result<()> {
        *self.entry.lock() = entry;
        Ok(())
    }

    fn read_unused_shares(&self) -> Option<UnusedShares> {
        self.unused_shares.lock().clone()
    }

    fn write_unused_shares(&self, shares: Option<UnusedShares>) -> io::Result<()> {
        *self.unused_shares.lock() = shares;
        Ok(())
    }
}

/// What the mirror says about a replayed log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MirrorCheck {
    /// The mirror is empty, or belongs to another log.
    NoEvidence,
    LogIsCurrent,
    LogIsOlder,
}

/// The mirror of one log.
pub(crate) struct SequenceMirror {
    memory: Arc<dyn MirrorMemory>,
    pub log_id: Digest,
    written_entry: Option<MirrorEntry>,
    /// This validator's [`UnusedShares`]. Those of a later epoch belong to its successor.
    unused_share_keys: Vec<ShareKey>,
    share_key: ShareKey,
}

impl SequenceMirror {
    pub fn new(setup: &ValidatorSetup, log_id: Digest) -> Self {
        let (memory, epoch) = (setup.mirror.clone(), &setup.network.epoch);
        let unused = memory.read_unused_shares().filter(|it| it.epoch_number <= epoch.get_number());
        Self {
            written_entry: memory.read_entry(),
            unused_share_keys: unused.map_or_else(Vec::new, |unused| unused.share_keys),
            share_key: epoch.share_keys[usize::from(setup.own_index)],
            memory,
            log_id,
        }
    }

    /// A crash between a sync and the mirror's write leaves the log ahead, with nothing sent.
    pub fn check_sequence(&self, log_sequence: u64) -> MirrorCheck {
        match self.written_entry.filter(|entry| entry.log_id == self.log_id) {
            None if self.unused_share_keys.contains(&self.share_key) => MirrorCheck::LogIsCurrent,
            None => MirrorCheck::NoEvidence,
            Some(entry) if entry.sequence <= log_sequence => MirrorCheck::LogIsCurrent,
            Some(_) => MirrorCheck::LogIsOlder,
        }
    }

    /// Writes `sequence`, or clears the mirror. A failure is fatal, because a mirror that lags
    /// would confirm a restored log.
    pub fn write_sequence(&mut self, sequence: Option<u64>) -> Result<(), ValidatorError> {
        let entry = sequence.map(|sequence| MirrorEntry { log_id: self.log_id, sequence });
        if entry != self.written_entry {
            self.memory.write_entry(entry).map_err(ValidatorError::Mirror)?;
            self.written_entry = entry;
        }
        if !std::mem::take(&mut self.unused_share_keys).is_empty() {
            self.memory.write_unused_shares(None).map_err(ValidatorError::Mirror)?;
        }
        Ok(())
    }
}
