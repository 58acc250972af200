//! Finds out what a member sent before it registered an element.
//!
//! Earlier releases paid messages without a registration or records. Only a member with such
//! messages, or with ids that it closed, needs reads before each payment.

use std::time::Duration;

use pelham_client::{CertifiedEntry, Cursor, PayloadResult, ReadOptions, StreamOptions};
use tokio::{sync::Mutex, time::timeout};

use crate::{
    booking::build_booking,
    ledger::{Ledger, Unavailable},
};

/// No credit transfer is shorter.
const MIN_MESSAGE_BYTES: u32 = 200;
/// The longest that the scan delays a member's first message.
const REGISTRATION_SCAN_TIMEOUT: Duration = Duration::from_secs(2);

/// The most demanding kind of entry that a member may have sent.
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

/// The cursor up to which the member's entries have been read, and the result so far.
#[derive(Default)]
pub(super) struct HistoryScan(Mutex<(Cursor, History)>);

impl HistoryScan {
    /// Continues up to the newest block, or to the first message. Cancel-safe.
    pub async fn scan_entries(&self, ledger: &Ledger<'_>) -> Result<History, Unavailable> {
        let last_height = ledger.fetch_latest_header().await?.height;
        let scan = async {
            let (cursor, history) = &mut *self.0.lock().await;
            let options =
                StreamOptions { from: *cursor, include_outgoing: true, ..StreamOptions::default() };
            let mut stream = ledger.get_client().stream_transfers(options);
            while cursor.height <= last_height && *history < History::Messages {
                let page = stream.next_page().await.map_err(|_| Unavailable)?;
                let entries = page.into_iter().map(|item| item.entry).collect();
                *history = classify_entries(ledger, entries).await?.max(*history);
                *cursor = stream.get_cursor();
            }
            Ok(*history)
        };
        ledger.run_until_deadline(Box::pin(scan)).await
    }

    /// The assumption is always safe, and costs reads.
    pub async fn scan_or_assume_messages(&self, ledger: &Ledger<'_>) -> History {
        let result = timeout(REGISTRATION_SCAN_TIMEOUT, self.scan_entries(ledger)).await;
        result.ok().and_then(Result::ok).unwrap_or(History::Messages)
    }
}

async fn classify_entries(
    ledger: &Ledger<'_>,
    mut entries: Vec<CertifiedEntry>,
) -> Result<History, Unavailable> {
    entries.retain(|entry| entry.get_entry().debtor == ledger.get_member());
    let has_closed_id = entries.iter().any(|entry| entry.get_entry().is_closed_id());
    entries.retain(|entry| entry.get_entry().instruction.payload_length >= MIN_MESSAGE_BYTES);
    let contents = ledger.get_client().get_contents(&entries, ReadOptions::default()).await;
    let has_message =
        entries.iter().zip(contents.map_err(|_| Unavailable)?).any(|(entry, content)| {
            matches!(content.payload, PayloadResult::MissingKey)
                || build_booking(entry, Some(&content)).is_identified_by_message()
        });
    Ok(match (has_message, has_closed_id) {
        (true, _) => History::Messages,
        (false, true) => History::ClosedIds,
        (false, false) => History::Transfers,
    })
}
