//! Decides which batches a proposal includes.
//!
//! A batch is *proposable* if every timely validator finds it available before it votes, whatever
//! Byzantine validators send to whom. So a timely proposal is valid for all timely voters.

use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, BatchName, MemberSet, Round};

use crate::{
    Thresholds,
    progress::Progress,
    slots::{Slots, Version},
};

/// There are two proofs: enough ACKs of timely validators, or, a step later, f + 1 of their READYs.
/// Any f + k senders may be untimely, so each that is known to be `untimely` counts as a sender.
fn is_proposable(thresholds: &Thresholds, version: &Version, untimely: MemberSet) -> bool {
    let has_timely_acks = thresholds.has_enough_timely_acks(version.ackers.unite(&untimely));
    let has_timely_readies = version.is_guaranteed
        && version.ready_senders.unite(&untimely).len() >= thresholds.bounds.quorum;
    version.is_available && (has_timely_acks || has_timely_readies)
}

/// Returns, in ascending order, the proposable batches for a block of `round`.
pub(crate) fn list_proposable(
    Progress { thresholds, unsettled, .. }: &Progress,
    slots: &Slots,
    round: Round,
    untimely: MemberSet,
) -> Vec<BatchId> {
    let mut free_counts =
        vec![thresholds.get_max_batches_per_author(); thresholds.bounds.validator_count];
    let find_batch = |&name: &BatchName| {
        let version =
            slots.iter_versions(name).find(|it| is_proposable(thresholds, it, untimely))?;
        let free_count = &mut free_counts[usize::from(name.author)];
        *free_count = free_count.checked_sub(1)?;
        Some(BatchId { name, digest: version.digest })
    };
    let window = round.saturating_sub(BATCH_WINDOW_ROUNDS)..round;
    unsettled.iter().filter(|name| window.contains(&name.round)).filter_map(find_batch).collect()
}
