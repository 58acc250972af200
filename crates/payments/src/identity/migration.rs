//! Writes the records that releases before 0.4.0 omitted.
//!
//! Each [`Migration`] reads the member's payloads of those releases once, commits the missing records,
//! and then a marker. Only a payment that depends on those records waits for that. The names of the
//! scans and the ids of the markers are stored formats.

use std::{
    collections::{HashMap, HashSet},
    ops::ControlFlow,
    sync::atomic::Ordering,
};

use futures_util::future::try_join_all;
use pelham_client::CertifiedEntry;
use pelham_iso20022::{camt053::Booking, derive_custom_id};
use pelham_types::{
    BATCH_WINDOW_ROUNDS, TransferId,
    record_ids::{REFERENCES_MIGRATION_NAME, derive_migration_marker_id},
};

use super::{
    Identity, Record, fetch_record, finish_upgrade,
    history::{MIN_MESSAGE_BYTES, list_messages},
    scan::{ScanEnd, scan_entries},
    search::derive_second_content_id,
};
use crate::{
    Settler,
    ledger::{Ledger, Unavailable},
    message::index_released_return,
};

/// A kind of record that earlier releases omitted.
#[derive(Clone, Copy)]
pub(crate) enum Migration {
    /// The records of the `UETR` and `TxId` of 0.2.0, and the copy ids of a `TxId` that 0.3.0 reused.
    References,
    /// The content ids, for which 0.3.0 also counted the transactions with other values.
    Contents,
    /// The index entries of the returns of 0.2.0, and the markers of the names that 0.3.0 shared.
    Returns,
}

impl Migration {
    pub(super) const COUNT: usize = 3;

    fn get_name(self) -> &'static str {
        [REFERENCES_MIGRATION_NAME, "contents", "returns"][self as usize]
    }

    fn derive_marker_id(self) -> TransferId {
        derive_migration_marker_id(self.get_name())
    }

    /// Returns whether the records exist, without writing them.
    pub async fn has_records(self, ledger: &Ledger<'_>) -> Result<bool, Unavailable> {
        Ok(self.is_finished(ledger) || ledger.wait_for_presence(self.derive_marker_id()).await?)
    }

    /// Returns whether this process knows that the records exist.
    pub fn is_finished(self, ledger: &Ledger<'_>) -> bool {
        ledger.get_client().get_network().genesis.excludes_old_releases
            || ledger.get_registry().migrations[self as usize].initialized()
    }

    /// Waits until the records exist.
    pub async fn finish_migration(self, ledger: &Ledger<'_>) -> Result<(), Unavailable> {
        if !self.is_finished(ledger) {
            let cell = &ledger.get_registry().migrations[self as usize];
            let migration = cell.get_or_try_init(|| Box::pin(self.scan_history(ledger)));
            Box::pin(ledger.run_until_deadline(migration)).await?;
        }
        Ok(())
    }

    async fn scan_history(self, ledger: &Ledger<'_>) -> Result<(), Unavailable> {
        let (name, marker_id) = (self.get_name(), self.derive_marker_id());
        if self.has_records(ledger).await? {
            return Ok(());
        }
        finish_upgrade(ledger).await?;
        // A batch of an earlier release may be in flight. The marker gives all attempts the same end.
        let start = ledger.write_once(ledger.build_marker(derive_start_id())).await?;
        let end = ScanEnd::OldReleases(start.get_cursor().height + BATCH_WINDOW_ROUNDS);
        scan_entries(ledger, Some(name), end, |entries| self.record_part(ledger, entries)).await?;
        ledger.write_once(ledger.build_marker(marker_id)).await.map(drop)
    }

    async fn record_part(
        self,
        ledger: &Ledger<'_>,
        entries: Vec<CertifiedEntry>,
    ) -> Result<ControlFlow<()>, Unavailable> {
        let read_messages = || list_messages(ledger, &entries);
        match self {
            Self::References => record_references(ledger, read_messages().await?).await?,
            Self::Contents => record_contents(ledger, read_messages().await?).await?,
            Self::Returns => record_returns(ledger, &entries).await?,
        }
        Ok(ControlFlow::Continue(()))
    }
}

impl Settler {
    /// Writes all records that earlier releases omitted for the member, so that no payment waits for
    /// that. Returns `None` if the ledger gave no answer; the next call then continues.
    pub async fn migrate_member(&self) -> Option<()> {
        self.repeat_while_scanning(async |ledger| {
            finish_upgrade(ledger).await?;
            Migration::References.finish_migration(ledger).await?;
            let elements =
                ledger.get_registry().list_elements(ledger, ledger.get_member(), None).await?;
            if matches!(elements[..], [first, second] if first != second) {
                Migration::Contents.finish_migration(ledger).await?;
            }
            Migration::Returns.finish_migration(ledger).await
        })
        .await
    }

    /// Calls `attempt` with a new timeout for as long as a scan saves its cursor in each.
    pub(crate) async fn repeat_while_scanning(
        &self,
        attempt: impl AsyncFn(&Ledger<'_>) -> Result<(), Unavailable>,
    ) -> Option<()> {
        loop {
            let submission = self.begin_submission();
            let counter = &submission.get_registry().saved_cursor_count;
            let count_before = counter.load(Ordering::Relaxed);
            let result = attempt(&Ledger::new(&submission)).await;
            if result.is_ok() || counter.load(Ordering::Relaxed) == count_before {
                return result.ok();
            }
        }
    }
}

/// Returns the id of the marker that precedes the records of every migration.
pub(super) fn derive_start_id() -> TransferId {
    derive_custom_id("pelham/migration/start", &())
}

async fn record_returns(
    ledger: &Ledger<'_>,
    entries: &[CertifiedEntry],
) -> Result<(), Unavailable> {
    let may_be_return = |entry: &&CertifiedEntry| {
        let instruction = entry.get_entry().instruction;
        instruction.id.get_version() == Some(uuid::Version::Sha1)
            && instruction.payload_length >= MIN_MESSAGE_BYTES
    };
    let writes = entries.iter().filter(may_be_return).map(|x| index_released_return(ledger, x));
    try_join_all(Vec::from_iter(writes)).await.map(drop)
}

async fn record_references(
    ledger: &Ledger<'_>,
    messages: Vec<Option<Booking>>,
) -> Result<(), Unavailable> {
    let writes = messages.iter().flatten().map(|booking| async move {
        let references = booking.references.to_references();
        let identity = Identity::new(Record::from_booking(booking), &references);
        if identity.may_lack_records(ledger).await? {
            Box::pin(identity.record_unused_ids(ledger)).await?;
        }
        Ok(())
    });
    try_join_all(Vec::from_iter(writes)).await.map(drop)
}

async fn record_contents(
    ledger: &Ledger<'_>,
    messages: Vec<Option<Booking>>,
) -> Result<(), Unavailable> {
    let mut groups = HashMap::<_, Vec<_>>::new();
    for record in messages.iter().flatten().map(Record::from_booking) {
        groups.entry(record.derive_content_id(0)).or_default().push(record);
    }
    let writes = groups.into_iter().map(|(first_id, records)| async move {
        let with_one_element = records.iter().copied().find(|x| !x.has_both_elements());
        record_equal_contents(ledger, records).await?;
        if let Some(record) = with_one_element
            && let Some(holder) = ledger.find_entry(first_id, 0).await?
            && fetch_record(ledger, &holder).await?.is_some_and(|x| x.has_both_elements())
        {
            ledger.write_once(record.to_transfer(derive_second_content_id(first_id))).await?;
        }
        Ok(())
    });
    try_join_all(Vec::from_iter(writes)).await.map(drop)
}

/// Gives each of `records`, which have the same content ids, the first unused one unless it has one.
async fn record_equal_contents(
    ledger: &Ledger<'_>,
    mut records: Vec<Record>,
) -> Result<(), Unavailable> {
    let mut indexes = 0..records.len() as u32;
    while let Some(first) = records.first() {
        let ids = Vec::from_iter(indexes.clone().map(|index| first.derive_content_id(index)));
        let reads = ids.iter().map(|&id| async move {
            let Some(entry) = ledger.find_entry(id, 0).await? else { return Ok(None) };
            Ok(Some(fetch_record(ledger, &entry).await?.map(|record| record.id)))
        });
        let holders = try_join_all(Vec::from_iter(reads)).await?;
        let recorded_ids = HashSet::<_>::from_iter(holders.iter().flatten().flatten());
        records.retain(|record| !recorded_ids.contains(&record.id));
        let unused_ids = ids.iter().zip(&holders).filter(|item| item.1.is_none()).map(|x| *x.0);
        let writes = records.iter().zip(unused_ids).map(|(record, id)| record.to_transfer(id));
        let writes = Vec::from_iter(writes).into_iter().map(|record| ledger.try_write(record));
        // The next iteration reads what this one has written.
        if try_join_all(writes).await?.is_empty() {
            indexes = indexes.end..2 * indexes.end;
        }
    }
    Ok(())
}
