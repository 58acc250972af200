//! Refusals that the directory decides, and that an earlier copy of the message may thus have escaped.
//!
//! Validators know no routing and no limit of an indirect participant, so such a copy can settle after the
//! directory has changed. Only a close of its id makes the rejection final.

use std::sync::Arc;

use pelham_iso20022::{Reason, Routing, Transaction};
use pelham_types::{AccountId, Configuration};

use super::PreparedMessage;

/// The number of past business dates whose routing counts. No client sends a copy for that long.
const PAST_DATE_COUNT: u32 = 7;

/// How the directory bears on a transaction's refusal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DirectoryRole {
    /// No directory would accept the transaction.
    None,
    /// An entry that was removed under rule version 4, and so has no tombstone, may have accepted it. A resolution
    /// closes its id, and so does a process that has seen that entry.
    Possible,
    /// A recent date's routing, a removed entry or another limit accepts it. Each refusal closes its id.
    Decisive,
}

impl PreparedMessage {
    /// Makes each refusal close its id if the directory of one of `configurations` accepts the transaction.
    pub(crate) fn apply_former_directories(
        &mut self,
        configurations: &[Arc<Configuration>],
        now_ms: u64,
        signer: AccountId,
    ) {
        let routings = Vec::from_iter(configurations.iter().flat_map(|configuration| {
            iter_past_routings(configuration, now_ms)
                .take(1)
                .chain([Routing::new(configuration, now_ms)])
        }));
        for item in &mut self.transactions {
            let is_accepted =
                |routing: &Routing| item.transaction.resolve_payment(*routing, signer).is_ok();
            if item.directory_role == DirectoryRole::Possible && routings.iter().any(is_accepted) {
                item.directory_role = DirectoryRole::Decisive;
            }
        }
    }
}

/// Iterates over the routings of the business dates before that of `now_ms`, the latest first.
fn iter_past_routings(
    configuration: &Configuration,
    now_ms: u64,
) -> impl Iterator<Item = Routing<'_>> {
    let date = configuration.get_business_date(now_ms);
    let date_count = if configuration.directory.is_empty() { 0 } else { PAST_DATE_COUNT };
    let end_times =
        (date.saturating_sub(date_count)..date).rev().map(|x| configuration.get_day_end_ms(x));
    end_times.map(|end_ms| Routing::new(configuration, end_ms.saturating_sub(1)))
}

/// Classifies the refusal of `transaction` for `reason`. `has_payment` tells whether its banks and amount resolve.
pub(super) fn classify_refusal(
    configuration: &Configuration,
    signer: AccountId,
    (transaction, reason, has_payment): (&Transaction, Reason, bool),
    now_ms: u64,
) -> DirectoryRole {
    let is_accepted = |routing| transaction.resolve_payment(routing, signer).is_ok();
    match reason {
        _ if transaction.is_advice() => DirectoryRole::None,
        // The directory keeps no earlier limits.
        Reason::AmountTooLarge if has_payment => DirectoryRole::Decisive,
        Reason::Forbidden | Reason::UnknownCreditor | Reason::IncorrectAgent if !has_payment => {
            if iter_past_routings(configuration, now_ms).any(is_accepted)
                || !transaction
                    .list_creditors_by_removed_entries(Routing::new(configuration, now_ms), signer)
                    .is_empty()
            {
                DirectoryRole::Decisive
            } else if transaction.names_other_debtor(configuration, signer) {
                DirectoryRole::None
            } else {
                DirectoryRole::Possible
            }
        }
        _ => DirectoryRole::None,
    }
}
