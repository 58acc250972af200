//! Everything that reads the entries of releases 0.1.0 to 0.6.0. A new network runs only `comparison`.
//!
//! Those entries have no kind, fingerprint or reference hashes. Their credit transfers have today's
//! ids, and their records occupy today's keys, with the exceptions that `migration` repairs.
//! See `journal/cut-over.md`.
//!
//! | module | job |
//! | --- | --- |
//! | `comparison` | compares a transaction with an old entry's payload |
//! | `returns` | finds a return under the slot id that it had, and checks a return of an old payment |
//! | `records` | finds the payment that an old record of a reference names |
//! | `elements` | reads old registrations |
//! | `migration` | closes the ids of messages that were paid without a registration, and of returns |

mod comparison;
mod elements;
mod migration;
mod records;
mod returns;

use pelham_types::{Entry, Role, TransferId};

pub(crate) use self::{
    comparison::{
        Content, close_unreadable_keys, compare_transaction, fetch_content, find_paid_message,
        is_copy, is_unreadable_message,
    },
    elements::{LegacyElements, find_element, get_known_element},
    migration::{Migrations, wait_for_end_to_end_ids, wait_for_migration, wait_for_return_ids},
    records::follow_record,
    returns::{Relation, check_old_original, find_return},
};
use crate::{Submission, Unavailable, submission::READ_WEIGHT};

/// No credit transfer or return is shorter.
const MIN_MESSAGE_BYTES: u32 = 200;

/// Returns whether `entry` is a payment or a return of an earlier release.
pub(crate) fn is_payment(entry: &Entry) -> bool {
    entry.instruction.kind.is_legacy() && entry.get_role() == Role::Payment
}

/// Returns a height after which no legacy entry can follow. All later reads reflect it.
async fn wait_for_cut_over(submission: &Submission) -> Result<u64, Unavailable> {
    submission.run_read(READ_WEIGHT, || submission.get_client().wait_for_current_rules()).await
}

/// Returns whether the member's `id` has an entry. This needs no archive.
async fn has_entry(submission: &Submission, id: TransferId) -> Result<bool, Unavailable> {
    submission.run_read(1, || submission.get_client().has_entry(id)).await
}
