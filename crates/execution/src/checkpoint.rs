//! The state that is saved atomically with the ID index.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_ledger::Ledger;
use pelham_storage::{
    Access, FileSystem, IdIndex, IoContext, LogPosition, StorageError, state_file,
};
use pelham_types::{BlockId, Height, Network, ValidatorIndex, wire};

use crate::{
    SnapshotHead, StoreError,
    error::Result,
    history::{CopyMap, Totals},
};

/// The name of the ID index, whose checkpoint is the store's.
pub const INDEX_NAME: &str = "store.ids";
/// A copy of the newest checkpoint, with which the ID index can be computed from the ID chain.
pub const COPY_NAME: &str = "store.checkpoint";
const COPY_FORMAT_VERSION: u32 = 1;
/// Exists until the first checkpoint, so that the audit can tell that from lost checkpoint files.
pub const INITIAL_MARKER_NAME: &str = "store.no_checkpoint";
const INITIAL_MARKER_FORMAT_VERSION: u32 = 1;
/// The version of the checkpoint and of the history files. Release 0.1.0 wrote version 1, and
/// releases 0.2.0 and 0.3.0 version 2, which lacks the totals and the empty certificate slots.
/// Version 3, up to 0.6.0, has no instruction with a kind.
const FORMAT_VERSION: u32 = 4;

/// The point from which a restarted validator continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// The last executed block, or the genesis block.
    pub block: BlockId,
    /// The log position that came with that block.
    pub replay_position: LogPosition,
}

/// The executor's state. The history files are durable up to the ledger's last block.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SavedState {
    pub own_index: ValidatorIndex,
    pub ledger: Ledger,
    pub certified_height: Height,
    pub replay_position: LogPosition,
    /// A lower bound on the certificates of the heights that were executed under version 2, by
    /// which an audit notices erased ones.
    pub min_certificate_count: u64,
    /// False if the checkpoint is from 0.1.0, until the ledger's accumulator and the ID chain's file
    /// have been computed from the history.
    pub has_accumulator: bool,
    /// A copy of the totals in the last executed height's summary. `None` until a block is executed.
    #[borsh(skip)]
    pub totals: Option<Totals>,
    /// The newest certified state, if the checkpoint's height has no certificate of its own. No other
    /// validator may be left to certify one. The encoding ends with it, or omits it.
    #[borsh(skip)]
    pub earlier_snapshot: Option<Arc<SnapshotHead>>,
}

impl SavedState {
    pub fn new(network: &Network, own_index: ValidatorIndex) -> Self {
        let replay_position = LogPosition::START;
        Self {
            own_index,
            ledger: Ledger::new(network),
            certified_height: 0,
            replay_position,
            min_certificate_count: 0,
            has_accumulator: true,
            totals: None,
            earlier_snapshot: None,
        }
    }

    pub fn get_executed_height(&self) -> Height {
        self.ledger.get_last_block().round
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = wire::to_bytes(&(FORMAT_VERSION, self, self.totals));
        if let Some(head) = &self.earlier_snapshot {
            wire::append_value(
                &mut bytes,
                &(head.certified, head.ledger.subtract_parts(&self.ledger)),
            );
        }
        bytes
    }

    fn decode_with_totals(mut bytes: &[u8]) -> io::Result<Self> {
        let (state, totals): (Self, _) = BorshDeserialize::deserialize(&mut bytes)?;
        let mut state = Self { totals, ..state };
        if !bytes.is_empty() {
            let (certified, partial) = borsh::from_slice(bytes)?;
            let ledger = Ledger::complete_from_base(partial, &state.ledger).ok_or_else(|| {
                io::Error::other("earlier_snapshot lacks a part, or has a false one")
            })?;
            state.earlier_snapshot = Some(Arc::new(SnapshotHead { certified, ledger }));
        }
        Ok(state)
    }

    fn decode_version_1(network: &Network, mut bytes: &[u8]) -> std::io::Result<Self> {
        let own_index = BorshDeserialize::deserialize(&mut bytes)?;
        let ledger = Ledger::decode_version_1(network, &mut bytes)?;
        let (certified_height, replay_position) = borsh::from_slice(bytes)?;
        let initial = Self::new(network, own_index);
        Ok(Self { ledger, certified_height, replay_position, has_accumulator: false, ..initial })
    }

    /// Returns the last durable checkpoint of a store that need not be open.
    pub fn read_file(
        file_system: &dyn FileSystem,
        network: &Network,
        own_index: ValidatorIndex,
    ) -> Result<Option<Self>> {
        let bytes = IdIndex::read_user_state(file_system, INDEX_NAME)?;
        bytes.map(|bytes| Self::decode(network, own_index, &bytes)).transpose()
    }

    pub fn decode(network: &Network, own_index: ValidatorIndex, mut bytes: &[u8]) -> Result<Self> {
        let found = u32::deserialize(&mut bytes).map_err(StoreError::UndecodableCheckpoint)?;
        let state = match found {
            1 => Self::decode_version_1(network, bytes),
            2 => borsh::from_slice(bytes),
            3 | FORMAT_VERSION => Self::decode_with_totals(bytes),
            _ => {
                let (file, expected) = (INDEX_NAME.into(), FORMAT_VERSION);
                return Err(StorageError::UnsupportedVersion { file, found, expected }.into());
            }
        };
        let state = state.map_err(StoreError::UndecodableCheckpoint)?;
        match (state.ledger.get_network_id(), state.own_index) {
            (found, _) if found != network.id => {
                Err(StoreError::WrongNetwork { found, expected: network.id })
            }
            (_, found) if found != own_index => {
                Err(StoreError::WrongValidator { found, expected: own_index })
            }
            _ => Ok(state),
        }
    }
}

/// Returns the height of the store's last checkpoint. Fails if that is another validator's.
pub fn read_checkpoint_height(
    file_system: &dyn FileSystem,
    network: &Network,
    own_index: ValidatorIndex,
) -> Result<Option<Height>> {
    let state = SavedState::read_file(file_system, network, own_index)?;
    Ok(state.map(|state| state.get_executed_height()))
}

/// Returns the encoded state in [`COPY_NAME`], unless that is absent or damaged.
pub fn read_copy(file_system: &dyn FileSystem) -> pelham_storage::Result<Option<Vec<u8>>> {
    match state_file::read(file_system, COPY_NAME, COPY_FORMAT_VERSION) {
        Err(error) if error.get_unreadable_file().is_some() => Ok(None),
        result => result,
    }
}

/// Returns whether [`INITIAL_MARKER_NAME`] exists.
pub fn has_initial_marker(file_system: &dyn FileSystem) -> pelham_storage::Result<bool> {
    match file_system.open_file(INITIAL_MARKER_NAME, Access::Buffered) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|_| true).for_file(INITIAL_MARKER_NAME),
    }
}

/// Durably creates [`INITIAL_MARKER_NAME`].
pub fn write_initial_marker(file_system: &dyn FileSystem) -> pelham_storage::Result<()> {
    state_file::write_atomically(
        file_system,
        INITIAL_MARKER_NAME,
        INITIAL_MARKER_FORMAT_VERSION,
        &[],
    )
}

/// Durably removes [`INITIAL_MARKER_NAME`], if it exists.
pub fn remove_initial_marker(file_system: &dyn FileSystem) -> pelham_storage::Result<()> {
    if has_initial_marker(file_system)? {
        file_system.remove_file(INITIAL_MARKER_NAME).for_file(INITIAL_MARKER_NAME)?;
        file_system.sync_directory().for_file(INITIAL_MARKER_NAME)?;
    }
    Ok(())
}

/// Returns whether another file shows that the store has had a checkpoint.
pub fn requires_manifest(file_system: &dyn FileSystem) -> pelham_storage::Result<bool> {
    Ok(read_copy(file_system)?.is_some() || CopyMap::read_file(file_system)?.is_some())
}

/// Returns the error for a store that [requires](requires_manifest) a manifest, and has none.
pub fn create_missing_manifest_error() -> StorageError {
    StorageError::damaged(INDEX_NAME, "its manifest is missing")
}

/// Writes [`COPY_NAME`]. The history must be durable up to the encoded `state`.
pub fn write_copy(file_system: &dyn FileSystem, state: &[u8]) -> pelham_storage::Result<()> {
    state_file::write_atomically(file_system, COPY_NAME, COPY_FORMAT_VERSION, state)?;
    remove_initial_marker(file_system)
}
