//! The linked reservations that have failed lately, so that a later leg of their link fails at once.
//!
//! A refused leg costs its debtor no capacity, so this record is bounded. A leg that arrives after its
//! neighbor's record was dropped holds its funds until its own deadline.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{AccountId, MAX_OPEN_DURATION_MS};

use super::RingPosition;

/// The most legs of one debtor. A search compares all of them.
const MAX_DEBTOR_LEGS: usize = 256;
/// The debtors share this many legs equally, and each keeps at least one.
const MAX_TOTAL_LEGS: usize = 4096;

/// Each debtor's legs with the ledger times of their failures, oldest first. No list is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FailedLegs(BTreeMap<AccountId, VecDeque<(RingPosition, u64)>>);

impl FailedLegs {
    pub fn insert_leg(&mut self, debtor: AccountId, position: RingPosition, time_ms: u64) {
        let legs = self.0.entry(debtor).or_default();
        if legs.len() >= MAX_DEBTOR_LEGS {
            legs.pop_front();
        }
        legs.push_back((position, time_ms));
    }

    /// Returns whether `debtor`'s leg at `position`, or a neighbor that is connected to it, has failed.
    pub fn has_failed_link(&self, debtor: AccountId, position: RingPosition) -> bool {
        let iter_legs = |debtor| self.0.get(&debtor).into_iter().flatten().map(|(leg, _)| leg);
        let has_failed_neighbor = |is_forward| {
            let (leg_index, neighbor) = position.get_neighbor(is_forward);
            iter_legs(neighbor).any(|leg| {
                (leg.link, leg.leg_index) == (position.link, leg_index)
                    && leg.get_neighbor(!is_forward).1 == debtor
            })
        };
        iter_legs(debtor).any(|leg| *leg == position)
            || [true, false].into_iter().any(has_failed_neighbor)
    }

    /// Returns whether [`Self::drop_excess_legs`] would drop a leg.
    pub fn has_excess_legs(&self, time_ms: u64) -> bool {
        self.0.values().any(|legs| is_oldest_leg_excess(legs, self.0.len(), time_ms))
    }

    /// Drops the legs beyond each debtor's share, and those older than any open leg can be at `time_ms`.
    pub fn drop_excess_legs(&mut self, time_ms: u64) {
        let debtor_count = self.0.len();
        self.0.retain(|_, legs| {
            while is_oldest_leg_excess(legs, debtor_count, time_ms) {
                legs.pop_front();
            }
            !legs.is_empty()
        });
    }
}

fn is_oldest_leg_excess(
    legs: &VecDeque<(RingPosition, u64)>,
    debtor_count: usize,
    time_ms: u64,
) -> bool {
    // Ledger time may decrease.
    let is_old =
        |(_, failed_at_ms): &(_, u64)| failed_at_ms.abs_diff(time_ms) > MAX_OPEN_DURATION_MS;
    legs.len() > (MAX_TOTAL_LEGS / debtor_count).max(1) || legs.front().is_some_and(is_old)
}
