//! The unit in which transfers are admitted, bundled, signed again and refused.

use std::{
    ops::{Deref, DerefMut},
    slice,
};

use pelham_types::{Kind, Link};
use tokio::time::Instant;

use super::{Caller, get_reserved_bytes, has_priority};
use crate::Transfer;

/// One transfer, or the legs of one debtor's link, each with its caller. The legs have one deadline and
/// one expiry time.
///
/// A leg leaves its item only on a certified entry under its id or one of its keys. The link has then
/// been executed or can never settle, so the remaining legs cannot make it fail.
#[expect(clippy::large_enum_variant, reason = "a single transfer needs no allocation")]
pub(super) enum Item<C = Caller> {
    Transfer((Transfer, C)),
    /// Not empty.
    Legs(Vec<(Transfer, C)>),
}

impl<C> Item<C> {
    /// Returns `None` if `transfers` is empty.
    pub fn from_transfers(mut transfers: impl Iterator<Item = (Transfer, C)>) -> Option<Self> {
        let first = transfers.next()?;
        Some(match transfers.next() {
            None => Self::Transfer(first),
            Some(second) => Self::Legs([first, second].into_iter().chain(transfers).collect()),
        })
    }

    pub fn into_transfers(self) -> impl Iterator<Item = (Transfer, C)> {
        let (single, legs) = match self {
            Self::Transfer(single) => (Some(single), Vec::new()),
            Self::Legs(legs) => (None, legs),
        };
        single.into_iter().chain(legs)
    }

    pub fn map_callers<D>(self, convert: impl Fn(C) -> D) -> Item<D> {
        let convert_caller = |(transfer, caller)| (transfer, convert(caller));
        match self {
            Self::Transfer(single) => Item::Transfer(convert_caller(single)),
            Self::Legs(legs) => Item::Legs(legs.into_iter().map(convert_caller).collect()),
        }
    }

    pub fn iter_transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.iter().map(|(transfer, _)| transfer)
    }

    /// Returns the link whose legs the item sends.
    pub fn get_link(&self) -> Option<Link> {
        self.iter_transfers().find_map(get_sent_link)
    }

    pub fn get_expiry_ms(&self) -> Option<u64> {
        self[0].0.expires_at_ms
    }

    pub fn has_content(&self) -> bool {
        self.iter_transfers().any(Transfer::has_content)
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.iter_transfers().map(get_reserved_bytes).sum()
    }

    pub fn has_priority(&self) -> bool {
        self.iter_transfers().all(has_priority)
    }
}

impl Item {
    pub fn get_deadline(&self) -> Instant {
        self[0].1.deadline
    }
}

impl<C> Deref for Item<C> {
    type Target = [(Transfer, C)];

    fn deref(&self) -> &Self::Target {
        match self {
            Self::Transfer(single) => slice::from_ref(single),
            Self::Legs(legs) => legs,
        }
    }
}

impl<C> DerefMut for Item<C> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        match self {
            Self::Transfer(single) => slice::from_mut(single),
            Self::Legs(legs) => legs,
        }
    }
}

/// Returns the link of one debtor whose leg `transfer` sends. A close sends none.
pub(super) fn get_sent_link(transfer: &Transfer) -> Option<Link> {
    match (transfer.kind, transfer.close_reason) {
        (Kind::LinkedTransfer { link }, None) => Some(link),
        _ => None,
    }
}
