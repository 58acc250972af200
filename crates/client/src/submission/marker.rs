//! Tells which of two overlapping submissions of one instruction made its entry.
//!
//! An entry does not name its bundle. So a bundle with marked transfers starts with a *marker*: a
//! record with a random id. A bundle's entries are consecutive, so an entry is this client's if one
//! of its transfer's markers precedes it in the same block. A bundle with stale keys executes its
//! marker too, but has another `payload_hash` than the entry.

use std::sync::Arc;

use parking_lot::Mutex;
use pelham_types::{CurrencyCode, Digest, Height, Instruction, OPERATOR, TransferId};

use crate::{CertifiedEntry, Cursor, Lookup, ReadError, read::Reader};

/// The markers of the bundles that have held one transfer. Clones share them.
#[derive(Clone, Default)]
pub struct MarkerSet(Arc<Mutex<Vec<MarkedCopy>>>);

/// A bundle's marker, and the transfer's `payload_hash` in that bundle.
type MarkedCopy = (Arc<Marker>, Digest);

pub(super) struct Marker {
    pub id: TransferId,
    state: Mutex<MarkerState>,
}

#[derive(Clone, Copy)]
enum MarkerState {
    /// It has no entry up to this height.
    Absent(Height),
    Certified(Cursor),
}

impl Marker {
    pub fn generate() -> Arc<Self> {
        Self::new(TransferId::now_v7())
    }

    fn new(id: TransferId) -> Arc<Self> {
        Arc::new(Self { id, state: MarkerState::Absent(0).into() })
    }

    /// `currency` is any other than that of guards.
    pub fn to_instruction(&self, currency: CurrencyCode) -> Instruction {
        Instruction::new(self.id, OPERATOR, currency, 0, &[])
    }

    pub fn record_entry(&self, entry: &CertifiedEntry) {
        *self.state.lock() = MarkerState::Certified(entry.get_cursor());
    }

    pub fn is_certified(&self) -> bool {
        matches!(*self.state.lock(), MarkerState::Certified(_))
    }

    /// Returns whether the marker precedes `cursor` in its block, if that is known.
    fn precedes(&self, cursor: Cursor) -> Option<bool> {
        match *self.state.lock() {
            MarkerState::Certified(own) => Some(own.height == cursor.height && own < cursor),
            MarkerState::Absent(height) => (height >= cursor.height).then_some(false),
        }
    }
}

impl MarkerSet {
    pub(super) fn add_marker(&self, marker: &Arc<Marker>, payload_hash: Digest) {
        self.0.lock().push((Arc::clone(marker), payload_hash));
    }

    /// Returns whether a marker precedes `entry` in its block. A gateway can omit a marker's entry,
    /// so only f + k + 1 validators show that it has none.
    pub(crate) async fn has_preceding_marker(
        &self,
        reader: &Arc<Reader>,
        entry: &CertifiedEntry,
    ) -> Result<bool, ReadError> {
        let (cursor, instruction) = (entry.get_cursor(), entry.get_entry().instruction);
        // The set has only the hashes of the transfer, not those of its guards.
        let is_relevant =
            |copy: &&MarkedCopy| instruction.is_guard() || copy.1 == instruction.payload_hash;
        loop {
            let undecided = {
                let copies = self.0.lock();
                let mut markers = copies.iter().filter(is_relevant).map(|x| &x.0);
                if markers.clone().any(|marker| marker.precedes(cursor) == Some(true)) {
                    return Ok(true);
                }
                markers.find(|marker| marker.precedes(cursor).is_none()).cloned()
            };
            let Some(marker) = undecided else { return Ok(false) };
            match Box::pin(reader.lookup_own_transfer(marker.id, cursor.height)).await? {
                Lookup::Found(entry) => marker.record_entry(&entry),
                Lookup::Absent { height } => {
                    if let MarkerState::Absent(known_height) = &mut *marker.state.lock() {
                        *known_height = height.max(*known_height);
                    }
                }
            }
        }
    }
}
