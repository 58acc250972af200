//! The fuzz targets. Each takes any bytes, and panics if it finds a bug.
//!
//! `fuzz/` runs them under libFuzzer, and the tests run them on random bytes. Random bytes rarely
//! decode, so the targets also read their input as a list of edits to a recorded run.

mod disk;
mod inputs;
mod records;
mod wire;

use std::sync::{Arc, LazyLock};

pub use disk::fuzz_disk;
pub use inputs::fuzz_inputs;
use pelham_faultfs::{MemoryFileSystem, Snapshot};
use pelham_types::{ValidatorIndex, frame::Message};
use pelham_validator::Input;
pub use records::fuzz_records;
pub use wire::fuzz_wire;

use crate::{Scenario, simulation::recording::Recording};

const MAX_EDIT_COUNT: usize = 64;
/// The last of the six validators, so that the other peers alone are a quorum.
const HOSTILE_PEER: ValidatorIndex = ValidatorIndex(5);

static RECORDING: LazyLock<Recording> =
    LazyLock::new(|| Recording::new(Scenario::new(0, 6, 500_000).expect("6 validators are valid")));

/// The hostile peer's recorded messages, each with the index of its input.
static MESSAGES: LazyLock<Vec<(usize, Message)>> = LazyLock::new(|| {
    let recorded =
        RECORDING.inputs.iter().enumerate().filter_map(|(index, (_, input))| match input {
            Input::Message(HOSTILE_PEER, message) => Some((index, message.clone())),
            _ => None,
        });
    recorded.collect()
});

/// A change to one of several byte strings.
struct Edit {
    target: usize,
    offset: usize,
    kind: u8,
    value: u8,
}

impl Edit {
    fn parse_list(bytes: &[u8]) -> impl Iterator<Item = Self> {
        bytes.as_chunks().0.iter().take(MAX_EDIT_COUNT).map(
            |&[target, low, middle, high, kind, value]| Self {
                target: target.into(),
                offset: u32::from_le_bytes([low, middle, high, 0]) as usize,
                kind,
                value,
            },
        )
    }

    /// Changes a byte or an integer, or truncates. Half of the edits hit the first 16 bytes, where
    /// messages have their rounds, indexes and lengths.
    fn apply(&self, bytes: &mut Vec<u8>) {
        let length = if self.kind & 8 == 0 { bytes.len().min(16) } else { bytes.len() };
        let Some(offset) = self.offset.checked_rem(length) else { return };
        let mut overwrite = |source: &[u8]| {
            bytes[offset..].iter_mut().zip(source).for_each(|(byte, new)| *byte = *new)
        };
        match self.kind % 8 {
            0 => overwrite(&[self.value]),
            1 => overwrite(&u64::from(self.value).to_le_bytes()),
            2 => overwrite(&(u64::MAX - u64::from(self.value % 40)).to_le_bytes()),
            3 => overwrite(&(u16::MAX - u16::from(self.value)).to_le_bytes()),
            4 => bytes[offset] = bytes[offset].wrapping_add(1),
            5 => bytes[offset] = bytes[offset].wrapping_sub(1),
            6 => bytes.truncate(offset),
            _ => {}
        }
    }
}

fn load_disk(snapshot: &Snapshot) -> Arc<MemoryFileSystem> {
    let file_system = MemoryFileSystem::new(0);
    file_system.restore_snapshot(snapshot);
    file_system
}
