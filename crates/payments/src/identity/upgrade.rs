//! Records the references of the messages that release 0.1.0 paid.
//!
//! That release used up only the transfer id, so a copy with another of its references would pay
//! again. Before a member's first payment or resolution, one process therefore reads those payloads,
//! commits their records, and then the *upgrade marker*. Every later process only sees the marker.
//! Other networks need none, but it also bounds the scan in `history`, so a busy member writes one.
//! The ids of the markers are stored formats. See `journal/first-release-references.md`.

use std::{ops::ControlFlow, sync::atomic::Ordering, time::Duration};

use futures_util::future::{try_join_all, try_join3};
use pelham_client::CertifiedEntry;
use pelham_iso20022::derive_custom_id;
use pelham_types::{BATCH_WINDOW_ROUNDS, Height, OPERATOR, TransferId};
use tokio::time::sleep;

use super::{
    Identity, Record,
    history::list_messages,
    migration::derive_start_id,
    registry::list_summaries,
    scan::{ScanEnd, scan_entries},
};
use crate::ledger::{Ledger, Unavailable};

/// A process that has sent this many transfers writes the marker on any network.
const MARKER_TRANSFER_COUNT: usize = 1024;
const HEIGHT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Waits until the member's messages of release 0.1.0 have records.
pub(crate) async fn finish_upgrade(ledger: &Ledger<'_>) -> Result<(), Unavailable> {
    let cell = &ledger.get_registry().upgrade;
    if !cell.initialized() {
        let setup = cell.get_or_try_init(|| Box::pin(upgrade_member(ledger)));
        Box::pin(ledger.wait_for_setup(setup)).await?;
    }
    Ok(())
}

/// Counts `transfer_count` transfers that are about to be sent. Call [`finish_upgrade`] first.
pub(super) async fn count_transfers(ledger: &Ledger<'_>, transfer_count: usize) {
    let earlier = ledger.get_registry().transfer_count.fetch_add(transfer_count, Ordering::Relaxed);
    if (earlier + 1..=earlier + transfer_count).contains(&MARKER_TRANSFER_COUNT)
        && ledger.get_member() != OPERATOR
        && ledger.wait_for_presence(derive_upgrade_id()).await.is_ok_and(|has_entry| !has_entry)
    {
        ledger.send_marker(derive_upgrade_id()).await;
    }
}

/// Returns whether release 0.1.0 sent a message for the member. Call [`finish_upgrade`] first.
pub(super) async fn has_first_release_messages(ledger: &Ledger<'_>) -> Result<bool, Unavailable> {
    ledger.wait_for_presence(derive_messages_id()).await
}

/// Returns a height after which neither release 0.1.0 nor 0.2.0 has sent anything for the member.
pub(super) async fn fetch_upgrade_height(ledger: &Ledger<'_>) -> Result<Height, Unavailable> {
    Ok(match ledger.find_entry(derive_upgrade_id(), 0).await? {
        Some(marker) => marker.get_cursor().height,
        None => ledger.fetch_latest_header().await?.height,
    })
}

async fn upgrade_member(ledger: &Ledger<'_>) -> Result<(), Unavailable> {
    let genesis_member_count = ledger.get_client().get_network().genesis.members.len();
    if usize::from(ledger.get_member()) >= genesis_member_count || !needs_upgrade(ledger).await? {
        return Ok(());
    }
    let record_page = |entries| record_messages(ledger, entries);
    let end = ScanEnd::Height(find_first_release_end(ledger).await?);
    scan_entries(ledger, Some("upgrade"), end, record_page).await?;
    ledger.send_marker(derive_upgrade_id()).await;
    Ok(())
}

/// Returns whether release 0.1.0 made block 1, and no process has finished the member's upgrade.
/// Block 1 may be lost, so it is read only if neither the genesis nor the presence of an id decides.
async fn needs_upgrade(ledger: &Ledger<'_>) -> Result<bool, Unavailable> {
    if ledger.get_client().get_network().genesis.excludes_old_releases {
        return Ok(false);
    }
    // A migration's start marker and a summary are written only after `finish_upgrade`.
    let [upgrade, migration] =
        [derive_upgrade_id(), derive_start_id()].map(|id| ledger.wait_for_presence(id));
    let (has_marker, has_migration, summaries) =
        try_join3(upgrade, migration, list_summaries(ledger)).await?;
    Ok(!has_marker
        && !has_migration
        && summaries.is_empty()
        && ledger.is_first_release_block(1).await?)
}

async fn record_messages(
    ledger: &Ledger<'_>,
    entries: Vec<CertifiedEntry>,
) -> Result<ControlFlow<()>, Unavailable> {
    let bookings = Vec::from_iter(list_messages(ledger, &entries).await?.into_iter().flatten());
    if !bookings.is_empty() {
        let writes = bookings.iter().map(|booking| async {
            let references = booking.references.to_references();
            let identity = Identity::new(Record::from_booking(booking), &references);
            identity.with_content_guard(ledger, 0, 0).await?.record_all_ids(ledger).await
        });
        ledger.write_once(ledger.build_marker(derive_messages_id())).await?;
        try_join_all(Vec::from_iter(writes)).await?;
    }
    Ok(ControlFlow::Continue(()))
}

/// Returns the last height that can have a transfer that release 0.1.0 signed, if it made block 1.
async fn find_first_release_end(ledger: &Ledger<'_>) -> Result<Height, Unavailable> {
    let (mut low, mut high) = (1, ledger.fetch_latest_header().await?.height);
    while ledger.is_first_release_block(high).await? {
        sleep(HEIGHT_POLL_INTERVAL).await;
        (low, high) = (high, ledger.fetch_latest_header().await?.height);
    }
    while high - low > 1 {
        let middle = low + (high - low) / 2;
        *if ledger.is_first_release_block(middle).await? { &mut low } else { &mut high } = middle;
    }
    // A block can include the batches of this many earlier rounds.
    Ok(high + BATCH_WINDOW_ROUNDS)
}

/// Returns the id of the marker that precedes the records of the messages of release 0.1.0.
pub(super) fn derive_messages_id() -> TransferId {
    derive_custom_id("pelham/upgrade/messages", &())
}

fn derive_upgrade_id() -> TransferId {
    derive_custom_id("pelham/upgrade", &())
}
