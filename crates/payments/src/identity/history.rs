//! Finds out what a member sent before it registered an element.
//!
//! Earlier releases paid messages without a registration or records. Only a member with such
//! messages, or with ids that it closed, needs reads before each payment.

use std::{
    ops::ControlFlow,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use futures_util::future::{try_join, try_join_all};
use pelham_client::CertifiedEntry;
use pelham_iso20022::{camt053::Booking, derive_custom_id};
use tokio::time::timeout;

use super::{
    scan::{ScanEnd, scan_entries},
    upgrade::fetch_upgrade_height,
};
use crate::ledger::{Ledger, Unavailable};

/// No credit transfer is shorter.
pub(super) const MIN_MESSAGE_BYTES: u32 = 200;
/// The longest that the scan delays a member's first message.
const REGISTRATION_SCAN_TIMEOUT: Duration = Duration::from_secs(2);

/// The most demanding kind of entry that a member may have sent. Its discriminant is a stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum History {
    /// At most transfers that are no messages.
    #[default]
    Transfers,
    /// Resolutions of absent ids, of which one may be the `EndToEndId` of a later message.
    ClosedIds,
    /// Messages, which may have aliases.
    Messages,
}

/// Returns what the member has sent so far. If the scan takes long, it assumes messages, which is
/// always safe and costs reads.
pub(super) async fn scan_or_assume_messages(ledger: &Ledger<'_>) -> History {
    let has_closed_id = &AtomicBool::new(false);
    let visit = |entries: Vec<CertifiedEntry>| {
        let is_closed = entries.iter().any(|entry| entry.get_entry().is_closed_id());
        has_closed_id.fetch_or(is_closed, Ordering::Relaxed);
        break_at_message(ledger, entries)
    };
    let scan = async {
        let end = ScanEnd::Height(ledger.fetch_latest_header().await?.height);
        scan_entries(ledger, None, end, visit).await
    };
    match timeout(REGISTRATION_SCAN_TIMEOUT, Box::pin(scan)).await {
        Ok(Ok(false)) if has_closed_id.load(Ordering::Relaxed) => History::ClosedIds,
        Ok(Ok(false)) => History::Transfers,
        _ => History::Messages,
    }
}

/// Returns whether a release that registered no element may have sent a message for the member.
/// The first answer is committed as a marker, whose ids are stored formats.
pub(super) async fn has_released_messages(ledger: &Ledger<'_>) -> Result<bool, Unavailable> {
    let derive_id = |answer: bool| derive_custom_id("pelham/upgrade/history", &answer);
    let [no, yes] = [false, true].map(|answer| ledger.wait_for_presence(derive_id(answer)));
    let (has_none, has_any) = try_join(no, yes).await?;
    if has_none || has_any {
        return Ok(!has_none);
    }
    let (last_height, visit) =
        (fetch_upgrade_height(ledger).await?, |entries| break_at_message(ledger, entries));
    let answer = scan_entries(ledger, Some("history"), ScanEnd::Height(last_height), visit).await?;
    ledger.send_marker(derive_id(answer)).await;
    Ok(answer)
}

/// Returns each of `entries` whose id follows from the message in its payload, and `None` for each
/// that may be one, but whose key is lost.
pub(super) async fn list_messages(
    ledger: &Ledger<'_>,
    entries: &[CertifiedEntry],
) -> Result<Vec<Option<Booking>>, Unavailable> {
    let mut reads = Vec::new();
    for entry in entries {
        if entry.get_entry().instruction.payload_length >= MIN_MESSAGE_BYTES {
            reads.push(ledger.fetch_booking(entry));
        }
    }
    let mut bookings = try_join_all(reads).await?;
    bookings.retain(|booking| booking.as_ref().is_none_or(is_message));
    Ok(bookings)
}

/// Returns whether the id of `booking` follows from the message in its payload.
pub(super) fn is_message(booking: &Booking) -> bool {
    // Release 0.1.0 also took a placeholder for an id.
    let first_id = booking.references.to_references().derive_unchecked_id();
    booking.is_identified_by_message() || first_id == Some(booking.entry.instruction.id)
}

async fn break_at_message(
    ledger: &Ledger<'_>,
    entries: Vec<CertifiedEntry>,
) -> Result<ControlFlow<()>, Unavailable> {
    let has_message = !list_messages(ledger, &entries).await?.is_empty();
    Ok(if has_message { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
}
