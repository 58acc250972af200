//! The element from which each member's transfer ids follow.
//!
//! A registration is a write-once entry that moves no money. Its value is its currency code, which
//! every member can read without a key. Its receipt may be in an unavailable archive, so a *summary*
//! repeats the value in an id, whose presence every validator knows. The ids and the codes are stored
//! formats.

use std::{collections::HashMap, sync::atomic::AtomicUsize};

use futures_util::future::{try_join, try_join_all};
use parking_lot::Mutex;
use pelham_client::{CertifiedEntry, Cursor, Transfer};
use pelham_iso20022::{CREDIT_TRANSFER_TYPES, IdElement, derive_custom_id};
use pelham_types::{AccountId, CurrencyCode, OPERATOR, TransferId};
use tokio::sync::OnceCell;

use super::{
    Migration, finish_upgrade,
    history::{History, has_released_messages, scan_or_assume_messages},
    migration::derive_start_id,
    upgrade::{derive_messages_id, has_first_release_messages},
};
use crate::ledger::{Ledger, Unavailable};

const ELEMENT_CODES: Codes<IdElement> = [
    (IdElement::Uetr, *b"XUE"),
    (IdElement::TransactionId, *b"XTX"),
    (IdElement::EndToEndId, *b"XEE"),
];
const HISTORY_CODES: Codes<History> =
    [(History::Transfers, *b"XHT"), (History::ClosedIds, *b"XHC"), (History::Messages, *b"XHM")];

/// The values of a write-once entry, each with its currency code.
type Codes<T> = [(T, [u8; 3]); 3];

/// A message type, its element, and the member's history.
type Summary = (&'static str, IdElement, History);
/// The currency code and the location of a write-once entry.
type Marker = (CurrencyCode, Cursor);

/// The member's registration for one message type.
#[derive(Clone, Copy)]
pub(crate) struct Registration {
    pub element: IdElement,
    pub history: History,
    /// Whether a copy may have no `UETR` or `TxId` in common with its original: the other message type
    /// lacked `element` when this process first read it, or release 0.1.0 sent messages.
    pub needs_content_guard: bool,
    /// Whether the other message type had another element when this process first read it.
    pub has_mixed_elements: bool,
}

/// What a process knows of the write-once entries.
#[derive(Default)]
pub(crate) struct Registry {
    /// At most three for each member, and those of [`Self::is_before_upgrade`] and
    /// [`Self::is_after_uetr_marker`].
    known_markers: Mutex<HashMap<(AccountId, TransferId), Marker>>,
    /// In the order of [`CREDIT_TRANSFER_TYPES`].
    own_registrations: [OnceCell<Registration>; 2],
    has_released_messages: OnceCell<bool>,
    /// The number of transfers, other than those of messages, that this process has sent.
    pub(super) transfer_count: AtomicUsize,
    /// Set once the member needs no upgrade.
    pub(super) upgrade: OnceCell<()>,
    /// Each is set once that [`Migration`] has its marker.
    pub(super) migrations: [OnceCell<()>; Migration::COUNT],
    /// The number of cursors that this process's scans have saved.
    pub(super) saved_cursor_count: AtomicUsize,
    /// Whether the member has aliases of `TxId` values that are UUIDs, and that are references.
    pub(super) alias_markers: OnceCell<Vec<bool>>,
}

impl Registry {
    /// Returns the member's registration for `type_name`. If it has no element yet,
    /// registers the result of `select_element`, or returns `None` if there is none.
    pub async fn find_or_register<F: Future<Output = Result<Option<IdElement>, Unavailable>>>(
        &self,
        ledger: &Ledger<'_>,
        type_name: &str,
        select_element: impl FnOnce() -> F,
    ) -> Result<Option<Registration>, Unavailable> {
        let cell = self.select_cell(type_name).ok_or(Unavailable)?;
        if let Some(registration) = cell.get() {
            return Ok(Some(*registration));
        }
        // The error `None` leaves the cell empty for a message that has an element to register.
        let register = || async {
            let (mut summaries, ()) =
                try_join(list_summaries(ledger), finish_upgrade(ledger)).await?;
            let find_own =
                |summaries: &[Summary]| summaries.iter().copied().find(|x| x.0 == type_name);
            if find_own(&summaries).is_none() {
                let (member, id) = (ledger.get_member(), derive_registration_id(type_name));
                if self.read_value(ledger, member, id, ELEMENT_CODES).await?.is_none() {
                    let element = select_element().await?.ok_or(None)?;
                    write_value(ledger, id, element, ELEMENT_CODES).await?;
                }
                summaries = self.write_summaries(ledger).await?;
            }
            let (_, element, history) = find_own(&summaries).ok_or(Unavailable)?;
            if summaries.iter().any(|summary| summary.1 == IdElement::EndToEndId) {
                ledger.ensure_marker(derive_uetr_marker_id()).await?;
            }
            let is_uniform = summaries.iter().filter(|summary| summary.1 == element).count()
                == CREDIT_TRANSFER_TYPES.len();
            let needs_content_guard = !is_uniform
                || (history == History::Messages && has_first_release_messages(ledger).await?);
            let has_mixed_elements = summaries.iter().any(|summary| summary.1 != element);
            let registration =
                Registration { element, history, needs_content_guard, has_mixed_elements };
            Ok::<_, Option<Unavailable>>(registration)
        };
        let setup = async {
            match cell.get_or_try_init(register).await {
                Ok(registration) => Ok(Some(*registration)),
                Err(error) => error.map_or(Ok(None), Err),
            }
        };
        Box::pin(ledger.wait_for_setup(Box::pin(setup))).await
    }

    /// Like [`Self::find_or_register`] for a caller that always has an element.
    pub async fn register_once<F: Future<Output = Result<IdElement, Unavailable>>>(
        &self,
        ledger: &Ledger<'_>,
        type_name: &str,
        select_element: impl FnOnce() -> F,
    ) -> Result<Registration, Unavailable> {
        let select_element = || async { select_element().await.map(Some) };
        self.find_or_register(ledger, type_name, select_element).await?.ok_or(Unavailable)
    }

    /// Returns the member's element for `type_name`, if this process has used it.
    pub fn get_own_element(&self, type_name: &str) -> Option<IdElement> {
        Some(self.select_cell(type_name)?.get()?.element)
    }

    /// Returns the member's element for `type_name`. With a summary, it needs no archive.
    pub async fn fetch_own_element(
        &self,
        ledger: &Ledger<'_>,
        type_name: &str,
    ) -> Result<Option<IdElement>, Unavailable> {
        match list_summaries(ledger).await?.into_iter().find(|summary| summary.0 == type_name) {
            Some((_, element, _)) => Ok(Some(element)),
            None => {
                Ok(self.list_elements(ledger, ledger.get_member(), Some(type_name)).await?.pop())
            }
        }
    }

    /// Returns the elements that `debtor` has registered for `type_name`, or else for any type.
    pub async fn list_elements(
        &self,
        ledger: &Ledger<'_>,
        debtor: AccountId,
        type_name: Option<&str>,
    ) -> Result<Vec<IdElement>, Unavailable> {
        let type_names = type_name.map_or(CREDIT_TRANSFER_TYPES.into(), |name| vec![name]);
        let ids = Vec::from_iter(type_names.into_iter().map(derive_registration_id));
        let reads = ids.into_iter().map(|id| self.read_value(ledger, debtor, id, ELEMENT_CODES));
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    /// Returns whether `debtor` may have sent a message without a registration. Until it has one, only
    /// the debtor itself can find that out, so for another member the answer is then true.
    pub async fn has_unregistered_messages(
        &self,
        ledger: &Ledger<'_>,
        debtor: AccountId,
    ) -> Result<bool, Unavailable> {
        match self.read_value(ledger, debtor, derive_history_id(), HISTORY_CODES).await? {
            Some(history) => Ok(history == History::Messages),
            None if debtor == ledger.get_member() => {
                let scan = || Box::pin(has_released_messages(ledger));
                ledger
                    .run_until_deadline(self.has_released_messages.get_or_try_init(scan))
                    .await
                    .copied()
            }
            None => Ok(true),
        }
    }

    /// Returns whether `entry` is later than the first registration of its debtor.
    pub async fn is_after_registration(
        &self,
        ledger: &Ledger<'_>,
        entry: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        let history =
            self.find_marker(ledger, entry.get_entry().debtor, derive_history_id()).await?;
        Ok(history.is_some_and(|(_, location)| location < entry.get_cursor()))
    }

    /// Returns whether a release before 0.4.0 may have refused a transaction because of the member's
    /// `entry`. Those stored no refusal, so their rules must keep applying to it.
    pub async fn is_before_upgrade(
        &self,
        ledger: &Ledger<'_>,
        entry: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        if ledger.get_client().get_network().genesis.excludes_old_releases {
            return Ok(false);
        }
        // No earlier release wrote these markers, and one precedes each message or migration of this one.
        let summary_ids = list_summaries(ledger).await?.into_iter().map(derive_summary_id);
        for id in Vec::from_iter(summary_ids.chain([derive_start_id(), derive_messages_id()])) {
            let marker = self.find_marker(ledger, ledger.get_member(), id).await?;
            if marker.is_some_and(|(_, location)| location < entry.get_cursor()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether the member's `entry` is later than the marker of [`derive_uetr_marker_id`].
    pub async fn is_after_uetr_marker(
        &self,
        ledger: &Ledger<'_>,
        entry: &CertifiedEntry,
    ) -> Result<bool, Unavailable> {
        let marker = self.find_marker(ledger, ledger.get_member(), derive_uetr_marker_id()).await?;
        Ok(marker.is_some_and(|(_, location)| location < entry.get_cursor()))
    }

    /// Commits and returns the summary of each message type that has a registration.
    async fn write_summaries(&self, ledger: &Ledger<'_>) -> Result<Vec<Summary>, Unavailable> {
        let (history, mut summaries) = (self.record_history(ledger).await?, Vec::new());
        for type_name in CREDIT_TRANSFER_TYPES {
            let elements = self.list_elements(ledger, ledger.get_member(), Some(type_name)).await?;
            summaries.extend(elements.into_iter().map(|element| (type_name, element, history)));
        }
        let markers = summaries.iter().map(|item| ledger.build_marker(derive_summary_id(*item)));
        try_join_all(Vec::from_iter(markers).into_iter().map(|x| ledger.write_once(x))).await?;
        Ok(summaries)
    }

    /// This follows the registration, so a concurrent resolution either sees that or is seen here.
    async fn record_history(&self, ledger: &Ledger<'_>) -> Result<History, Unavailable> {
        let id = derive_history_id();
        match self.read_value(ledger, ledger.get_member(), id, HISTORY_CODES).await? {
            Some(history) => Ok(history),
            None => {
                let history = scan_or_assume_messages(ledger).await;
                write_value(ledger, id, history, HISTORY_CODES).await
            }
        }
    }

    async fn read_value<T: Copy>(
        &self,
        ledger: &Ledger<'_>,
        debtor: AccountId,
        id: TransferId,
        codes: Codes<T>,
    ) -> Result<Option<T>, Unavailable> {
        let marker = self.find_marker(ledger, debtor, id).await?;
        marker.map(|(code, _)| decode_value(code, codes)).transpose()
    }

    async fn find_marker(
        &self,
        ledger: &Ledger<'_>,
        debtor: AccountId,
        id: TransferId,
    ) -> Result<Option<Marker>, Unavailable> {
        let mut marker = self.known_markers.lock().get(&(debtor, id)).copied();
        if marker.is_none() {
            let entry = ledger.find_debtor_entry(debtor, id, 0).await?;
            marker = entry.map(|entry| (get_code(&entry), entry.get_cursor()));
            self.known_markers.lock().extend(marker.map(|marker| ((debtor, id), marker)));
        }
        Ok(marker)
    }

    fn select_cell(&self, type_name: &str) -> Option<&OnceCell<Registration>> {
        let index = CREDIT_TRANSFER_TYPES.iter().position(|name| *name == type_name)?;
        Some(&self.own_registrations[index])
    }
}

/// Returns the member's summaries. It reads no entry.
pub(super) async fn list_summaries(ledger: &Ledger<'_>) -> Result<Vec<Summary>, Unavailable> {
    let mut reads = Vec::new();
    for type_name in CREDIT_TRANSFER_TYPES {
        for (element, _) in ELEMENT_CODES {
            for (history, _) in HISTORY_CODES {
                let summary = (type_name, element, history);
                let read = ledger.wait_for_presence(derive_summary_id(summary));
                reads.push(async move { Ok(read.await?.then_some(summary)) });
            }
        }
    }
    Ok(try_join_all(reads).await?.into_iter().flatten().collect())
}

fn derive_summary_id((type_name, element, history): Summary) -> TransferId {
    derive_custom_id("pelham/registration/summary", &(type_name, element as u8, history as u8))
}

/// Returns the first value that was written under `id`.
async fn write_value<T: Copy + PartialEq>(
    ledger: &Ledger<'_>,
    id: TransferId,
    value: T,
    codes: Codes<T>,
) -> Result<T, Unavailable> {
    let (_, code) = codes.into_iter().find(|item| item.0 == value).expect("each value has a code");
    let transfer = Transfer::new(OPERATOR, CurrencyCode(code), 0).with_id(id);
    decode_value(get_code(&ledger.write_once(transfer).await?), codes)
}

fn get_code(entry: &CertifiedEntry) -> CurrencyCode {
    entry.get_entry().instruction.currency
}

fn decode_value<T>(code: CurrencyCode, codes: Codes<T>) -> Result<T, Unavailable> {
    codes.into_iter().find(|item| item.1 == code.0).map(|item| item.0).ok_or(Unavailable)
}

fn derive_registration_id(type_name: &str) -> TransferId {
    derive_custom_id("pelham/registration", &type_name)
}

/// Returns the id of the marker that precedes each message of 0.5.0 or a later release, if the member
/// has registered `EndToEndId`.
fn derive_uetr_marker_id() -> TransferId {
    derive_custom_id("pelham/registration/distinct-uetr", &())
}

fn derive_history_id() -> TransferId {
    derive_custom_id("pelham/registration/history", &())
}
