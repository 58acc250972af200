//! Closes the ids that the messages of earlier releases would have today.
//!
//! Releases 0.1.0 and 0.2.0 had no registration. They paid a transaction under its first reference, and left its
//! other ids unused, so a copy could pay again. A *pass* reads the member's payloads of that time, closes
//! each unused id as a duplicate of the settled entry, and then writes a marker. No payment is sent
//! before that. A repeated or concurrent pass is harmless. The markers' ids are stored formats.
//!
//! No release before 0.7.0 used the id of a `RtrId`. That pass reads the member's whole old history, so
//! only returns wait for it. For a payload that no key decrypts, it closes an id that follows from the values.

use std::{
    collections::{BTreeSet, HashMap},
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use futures_util::future::try_join_all;
use pelham_client::{
    CertifiedEntry, Cursor, PayloadResult, ReadError, StreamOptions, Transfer, TransferResult,
};
use pelham_iso20022::{derive_custom_id, derive_return_id};
use pelham_types::{
    BATCH_WINDOW_ROUNDS, CREDIT_TRANSFER_TYPES, CloseReason, Entry, Height, IdElement, Instruction,
    OPERATOR, Outcome, TransferId,
    record_ids::{KEYS_MIGRATION_NAME, derive_migration_marker_id},
};
use tokio::{sync::Mutex, time::Instant};

use super::{
    MIN_MESSAGE_BYTES,
    elements::has_only_registered_messages,
    has_entry,
    returns::{derive_unreadable_return_id, has_return_form},
    wait_for_cut_over,
};
use crate::{Ledger, Settler, Submission, Unavailable, booking::extract_references};

/// A pass keeps its progress after each part, so a part must take much less than a timeout.
const MAX_PART_ENTRIES: usize = 1024;
const MAX_PART_BYTES: u32 = 2 << 20;
const MAX_PART_COLLECTION_TIME: Duration = Duration::from_secs(1);

/// Which ids a pass closes.
#[derive(Clone, Copy)]
enum Pass {
    /// Those of each `UETR` and `TxId`, which every registration needs.
    Keys,
    /// Those of each `EndToEndId` in the type with this index in [`CREDIT_TRANSFER_TYPES`].
    EndToEndIds(usize),
    /// Those of each `RtrId`.
    Returns,
}

/// The state of each pass in this process.
#[derive(Default)]
pub(crate) struct Migrations([PassState; 2 + CREDIT_TRANSFER_TYPES.len()]);

#[derive(Default)]
struct PassState {
    has_marker: AtomicBool,
    /// Locked by the submission that continues the pass.
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// The first entry that has not been migrated.
    cursor: Cursor,
    /// Whether `cursor` has skipped lost heights, which may hold the records of [`find_last_height`].
    has_gap: bool,
    /// The entries that may be messages, and whose keys are lost.
    unreadable_locations: Vec<Cursor>,
}

/// Waits until the member may send, and until an unused id shows that no old message has it as a key.
pub(crate) async fn wait_for_migration(submission: &Submission) -> Result<(), Unavailable> {
    Pass::Keys.wait_for_marker(submission).await
}

/// Waits until the member's old messages of `type_name` have used up their `EndToEndId`.
pub(crate) async fn wait_for_end_to_end_ids(
    submission: &Submission,
    type_name: &str,
) -> Result<(), Unavailable> {
    let index = CREDIT_TRANSFER_TYPES.iter().position(|name| *name == type_name);
    Pass::EndToEndIds(index.ok_or(Unavailable)?).wait_for_marker(submission).await
}

/// Waits until the member's old returns have used up their `RtrId`.
pub(crate) async fn wait_for_return_ids(submission: &Submission) -> Result<(), Unavailable> {
    Pass::Returns.wait_for_marker(submission).await
}

impl Settler {
    /// Runs each pass that the network and the member's registration need, even one that has a marker,
    /// for as long as it makes progress. `from_height` skips the history below it, for a ledger that has
    /// lost a part. Returns the locations of the entries that no key decrypts.
    pub async fn migrate_member(
        &self,
        from_height: Option<Height>,
    ) -> Result<BTreeSet<Cursor>, Unavailable> {
        let (submission, mut unreadable_locations) = (self.begin_submission(), BTreeSet::new());
        let mut run_pass = async |pass: Pass| {
            let mut progress = pass.get_state(&submission).progress.lock().await;
            if let Some(height) = from_height {
                (progress.cursor, progress.has_gap) = (Cursor { height, position: 0 }, true);
            }
            while let Some(()) = pass.run_attempt(&self.begin_submission(), &mut progress).await? {}
            unreadable_locations.extend(progress.unreadable_locations.iter().copied());
            Ok(())
        };
        if may_have_unregistered_messages(&submission) {
            run_pass(Pass::Keys).await?;
            let elements = self.begin_submission().fetch_elements().await?;
            for (index, (_, element)) in elements.iter().enumerate() {
                if element == Some(IdElement::EndToEndId) {
                    run_pass(Pass::EndToEndIds(index)).await?;
                }
            }
        }
        if submission.has_legacy_entries() {
            run_pass(Pass::Returns).await?;
        }
        Ok(unreadable_locations)
    }
}

impl Pass {
    fn get_state(self, submission: &Submission) -> &PassState {
        let index = match self {
            Self::Keys => 0,
            Self::Returns => 1,
            Self::EndToEndIds(index) => 2 + index,
        };
        &submission.get_registry().migrations.0[index]
    }

    fn derive_marker_id(self) -> TransferId {
        derive_migration_marker_id(&match self {
            Self::Keys => KEYS_MIGRATION_NAME.to_owned(),
            Self::EndToEndIds(index) => format!("EndToEndId/{}", CREDIT_TRANSFER_TYPES[index]),
            Self::Returns => "RtrId".to_owned(),
        })
    }

    async fn wait_for_marker(self, submission: &Submission) -> Result<(), Unavailable> {
        let state = self.get_state(submission);
        if state.has_marker.load(Ordering::Acquire)
            || !(submission.has_legacy_entries() || may_have_unregistered_messages(submission))
        {
            return Ok(());
        }
        let migration = async {
            let mut progress = state.progress.lock().await;
            self.ensure_marker(submission, &mut progress).await
        };
        let migration = Box::pin(submission.run_until_deadline(migration));
        match self {
            // Other requests need not wait for it, so they are still admitted.
            Self::Returns => migration.await,
            _ => submission.watch_precondition(migration).await,
        }
        .ok_or(Unavailable)?
    }

    /// Continues the pass until the deadline. Returns `Some` if it is unfinished, but has made progress.
    async fn run_attempt(
        self,
        submission: &Submission,
        progress: &mut Progress,
    ) -> Result<Option<()>, Unavailable> {
        let start_cursor = progress.cursor;
        let attempt = async {
            self.ensure_marker(submission, progress).await?;
            self.scan_entries(submission, progress).await
        };
        match attempt.await {
            Ok(()) => Ok(None),
            Err(Unavailable) if progress.cursor > start_cursor => Ok(Some(())),
            Err(Unavailable) => Err(Unavailable),
        }
    }

    async fn ensure_marker(
        self,
        submission: &Submission,
        progress: &mut Progress,
    ) -> Result<(), Unavailable> {
        let (state, id) = (self.get_state(submission), self.derive_marker_id());
        if state.has_marker.load(Ordering::Acquire) {
            return Ok(());
        }
        wait_for_cut_over(submission).await?;
        let (is_required, holds_payments) = match self {
            Self::Returns => (submission.get_member() != OPERATOR, false),
            _ => (may_have_unregistered_messages(submission), true),
        };
        let set_pending = |is_pending| {
            if holds_payments {
                submission.get_client().set_migration_pending(is_pending);
            }
        };
        if is_required && !has_entry(submission, id).await? {
            set_pending(true);
            if !self.is_redundant(submission).await? {
                self.scan_entries(submission, progress).await?;
            }
            commit_instruction(submission, Transfer::new_marker(id, [0; 16])).await?;
        }
        set_pending(false);
        state.has_marker.store(true, Ordering::Release);
        Ok(())
    }

    /// Returns whether an earlier release has shown that the pass would close nothing. This needs no
    /// archive.
    async fn is_redundant(self, submission: &Submission) -> Result<bool, Unavailable> {
        if matches!(self, Self::Returns) {
            return Ok(false);
        }
        let released_marker_id = derive_migration_marker_id("references");
        Ok((matches!(self, Self::Keys) && has_entry(submission, released_marker_id).await?)
            || has_only_registered_messages(submission).await?)
    }

    async fn scan_entries(
        self,
        submission: &Submission,
        progress: &mut Progress,
    ) -> Result<(), Unavailable> {
        let is_return_pass = matches!(self, Self::Returns);
        let mut last_height = match is_return_pass || progress.has_gap {
            true => wait_for_cut_over(submission).await?,
            false => find_last_height(submission).await?,
        };
        let (from, member) = (progress.cursor, submission.get_member());
        let options = StreamOptions { from, include_outgoing: true, ..StreamOptions::default() };
        let mut stream = submission.get_client().stream_transfers(options);
        let may_be_paid_message = move |certified: &CertifiedEntry| {
            let Entry { debtor, instruction, outcome } = *certified.get_entry();
            (debtor, outcome) == (member, Outcome::Settled)
                && instruction.kind.is_legacy()
                && instruction.payload_length >= MIN_MESSAGE_BYTES
                && certified.get_header().height <= last_height
                && (!is_return_pass || has_return_form(&instruction))
        };
        while progress.cursor.height <= last_height {
            let (started_at, mut entries) = (Instant::now(), Vec::new());
            while stream.get_cursor().height <= last_height
                && entries.len() < MAX_PART_ENTRIES
                && started_at.elapsed() < MAX_PART_COLLECTION_TIME
            {
                match submission.run_until_deadline(stream.next_page()).await.ok_or(Unavailable)? {
                    Ok(page) => {
                        // No legacy entry follows a payment of a later release.
                        let mut page_entries = page.iter().map(|transfer| &transfer.entry);
                        if let Some(later) = page_entries.find(|x| is_later_payment(x.get_entry()))
                        {
                            last_height = last_height.min(later.get_header().height);
                        }
                        entries
                            .extend(page.into_iter().map(|x| x.entry).filter(may_be_paid_message));
                    }
                    Err(ReadError::Timeout { .. } | ReadError::InvalidResponse { .. }) => {}
                    Err(_) => return Err(Unavailable),
                }
            }
            let mut remaining = &entries[..];
            while let [first, ..] = remaining {
                progress.cursor = first.get_cursor();
                let part = remaining.split_off(..count_part_entries(remaining)).unwrap_or_default();
                let locations = self.migrate_part(submission, part).await?;
                progress.unreadable_locations.extend(locations);
            }
            progress.cursor = stream.get_cursor();
        }
        Ok(())
    }

    /// Closes the unused ids of `entries`, and returns the locations of the unreadable ones.
    async fn migrate_part(
        self,
        submission: &Submission,
        entries: &[CertifiedEntry],
    ) -> Result<Vec<Cursor>, Unavailable> {
        let reads = Vec::from_iter(entries.iter().map(|entry| self.list_ids(submission, entry)));
        let (mut closes, mut unreadable_locations) = (HashMap::new(), Vec::new());
        for (entry, ids) in entries.iter().zip(try_join_all(reads).await?) {
            unreadable_locations.extend(ids.is_none().then(|| entry.get_cursor()));
            let old @ Instruction { creditor, currency, amount, .. } =
                entry.get_entry().instruction;
            let ids = ids.unwrap_or_else(|| match self {
                Self::Returns => vec![derive_unreadable_return_id(creditor, currency, amount)],
                _ => Vec::new(),
            });
            // A reused reference leads to its first payment.
            for id in ids {
                closes.entry(id).or_insert(old.id);
            }
        }
        let close_id = |(id, related_id)| async move {
            let close = Transfer::new_close(id, CloseReason::Duplicate { related_id });
            match id == related_id || has_entry(submission, id).await? {
                true => Ok(()),
                false => commit_instruction(submission, close).await,
            }
        };
        try_join_all(Vec::from_iter(closes.into_iter().map(close_id))).await?;
        Ok(unreadable_locations)
    }

    /// Returns the ids that this pass derives from the message of `entry`, or `None` if its key is lost.
    async fn list_ids(
        self,
        submission: &Submission,
        entry: &CertifiedEntry,
    ) -> Result<Option<Vec<TransferId>>, Unavailable> {
        let content = submission.read_content(entry).await?;
        if content.payload == PayloadResult::MissingKey {
            return Ok(None);
        }
        let (stored, id) = (extract_references(entry, &content), entry.get_entry().instruction.id);
        let (type_names, elements) = match self {
            Self::Keys => {
                (&CREDIT_TRANSFER_TYPES[..], &[IdElement::Uetr, IdElement::TransactionId][..])
            }
            Self::EndToEndIds(index) => {
                (&CREDIT_TRANSFER_TYPES[index..=index], &[IdElement::EndToEndId][..])
            }
            Self::Returns => {
                let return_id = stored.return_id.filter(|_| stored.original_id.is_some());
                return Ok(Some(Vec::from_iter(return_id.as_deref().map(derive_return_id))));
            }
        };
        let (references, message_type) = (stored.to_references(), stored.message_type);
        // Any transfer can carry a message as its payload.
        let is_message = message_type
            .is_some_and(|x| type_names.iter().any(|name| x.starts_with(name)))
            && (references.derive_unchecked_id() == Some(id)
                || references.iter_ids().any(|x| x.1 == id));
        let ids = elements.iter().filter_map(|element| references.derive_id(*element));
        Ok(Some(ids.filter(|_| is_message).collect()))
    }
}

fn is_later_payment(entry: &Entry) -> bool {
    entry.instruction.kind.is_payment() && !entry.instruction.kind.is_legacy()
}

fn may_have_unregistered_messages(submission: &Submission) -> bool {
    let client = submission.get_client();
    !client.get_network().genesis.excludes_old_releases && client.get_member() != OPERATOR
}

/// Returns a height after which neither 0.1.0 nor 0.2.0 has an entry of the member. Only later releases
/// wrote the two records, and a block can include the batches of [`BATCH_WINDOW_ROUNDS`] earlier rounds.
async fn find_last_height(submission: &Submission) -> Result<Height, Unavailable> {
    let mut last_height = wait_for_cut_over(submission).await?;
    for domain in ["pelham/upgrade", "pelham/registration/history"] {
        let id = derive_custom_id(domain, &());
        if let Some(record) = submission.find_entry(submission.get_member(), id, 0).await? {
            last_height = last_height.min(record.get_header().height + BATCH_WINDOW_ROUNDS);
        }
    }
    Ok(last_height)
}

/// Returns how many of the first `entries` fit into one part. That is at least one.
fn count_part_entries(entries: &[CertifiedEntry]) -> usize {
    let mut size_bytes = 0;
    let fits_part = |entry: &&CertifiedEntry| {
        size_bytes += entry.get_entry().instruction.payload_length;
        size_bytes <= MAX_PART_BYTES
    };
    entries.iter().take(MAX_PART_ENTRIES).take_while(fits_part).count().max(1)
}

/// Waits until the id of `instruction`, which moves no money, has any entry.
async fn commit_instruction(
    submission: &Submission,
    instruction: Transfer,
) -> Result<(), Unavailable> {
    let result = submission.get_client().transfer(instruction);
    match submission.run_until_deadline(result).await {
        Some(Ok(TransferResult::Certified(_) | TransferResult::Conflict(_))) => Ok(()),
        _ => Err(Unavailable),
    }
}
