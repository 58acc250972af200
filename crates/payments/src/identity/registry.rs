//! The element from which each member's transfer ids follow.
//!
//! A registration is a write-once entry that moves no money. Its value is its currency code, which
//! every member can read without a key. The ids and the codes are stored formats.

use std::collections::HashMap;

use futures_util::future::{try_join, try_join_all};
use parking_lot::Mutex;
use pelham_client::{CertifiedEntry, Cursor, Transfer};
use pelham_iso20022::{CREDIT_TRANSFER_TYPES, IdElement, derive_custom_id};
use pelham_types::{AccountId, CurrencyCode, OPERATOR, TransferId};
use tokio::sync::OnceCell;

use super::history::{History, HistoryScan};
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

/// The currency code and the location of a write-once entry.
type Marker = (CurrencyCode, Cursor);

/// The member's registration for one message type.
#[derive(Clone, Copy)]
pub(crate) struct Registration {
    pub element: IdElement,
    pub history: History,
    /// Whether every message type had `element` when this process first read it.
    pub is_uniform: bool,
}

/// What a process knows of the write-once entries.
#[derive(Default)]
pub(crate) struct Registry {
    /// At most three for each member.
    known_markers: Mutex<HashMap<(AccountId, TransferId), Marker>>,
    /// In the order of [`CREDIT_TRANSFER_TYPES`].
    own_registrations: [OnceCell<Registration>; 2],
    history_scan: HistoryScan,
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
            let (member, id) = (ledger.get_member(), derive_registration_id(type_name));
            let element = match self.read_value(ledger, member, id, ELEMENT_CODES).await? {
                Some(element) => element,
                None => {
                    let element = select_element().await?.ok_or(None)?;
                    write_value(ledger, id, element, ELEMENT_CODES).await?
                }
            };
            let (history, elements) =
                try_join(self.record_history(ledger), self.list_elements(ledger, member, None))
                    .await?;
            let is_uniform = elements == [element; CREDIT_TRANSFER_TYPES.len()];
            Ok::<_, Option<Unavailable>>(Registration { element, history, is_uniform })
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

    /// Returns what `debtor` sent before its first registration, or until now if it has none. Only
    /// the debtor itself can find that out, so for another one the answer is then the worst case.
    pub async fn fetch_history(
        &self,
        ledger: &Ledger<'_>,
        debtor: AccountId,
    ) -> Result<History, Unavailable> {
        match self.read_value(ledger, debtor, derive_history_id(), HISTORY_CODES).await? {
            Some(history) => Ok(history),
            None if debtor == ledger.get_member() => self.history_scan.scan_entries(ledger).await,
            None => Ok(History::Messages),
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

    /// This follows the registration, so a concurrent resolution either sees that or is seen here.
    async fn record_history(&self, ledger: &Ledger<'_>) -> Result<History, Unavailable> {
        let id = derive_history_id();
        match self.read_value(ledger, ledger.get_member(), id, HISTORY_CODES).await? {
            Some(history) => Ok(history),
            None => {
                let history = self.history_scan.scan_or_assume_messages(ledger).await;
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

fn derive_history_id() -> TransferId {
    derive_custom_id("pelham/registration/history", &())
}
