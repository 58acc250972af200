//! The indirect participants: banks without an account, and the members that settle for them.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{AccountStatus, Configuration, OperationError, changes::MAX_NAME_BYTES};
use crate::{AccountId, CurrencyCode, RULE_VERSION_5, genesis::check_range};

/// A change that would leave more tombstones drops those of the earlier changes.
const MAX_TOMBSTONE_COUNT: usize = 16 * 1024;

/// Entries in the order of their identifiers and dates. Those of one identifier never overlap.
///
/// From rule version 5 on, a removed entry leaves a *tombstone*: an entry with an empty period, which routes nothing.
/// Validators serve no earlier configuration, and a payment that the removed entry has routed can still be in flight.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Directory(Arc<Vec<DirectoryEntry>>);

/// The member that settles for an indirect participant during a period.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DirectoryEntry {
    /// The BIC or clearing id. The directory holds it in upper case, and without the branch `XXX`.
    pub identifier: String,
    /// The display name.
    pub name: String,
    /// The member that settles.
    pub member: AccountId,
    /// The first business date, in days since 1970-01-01.
    pub first_date: u32,
    /// The last business date, if the period ends.
    pub last_date: Option<u32>,
    /// The largest payment of the participant in each listed currency, in minor units. Its member
    /// enforces that, because validators cannot read on whose behalf a payment is made.
    pub payment_limits: Vec<(CurrencyCode, i64)>,
}

impl Directory {
    /// Returns all entries, including the tombstones.
    pub fn get_entries(&self) -> &[DirectoryEntry] {
        &self.0
    }

    /// Returns whether there is no entry and no tombstone.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the entry of `identifier` on `business_date`, ignoring letter case. A branch's BIC
    /// names its institution, unless that branch has an entry.
    pub fn find_entry(&self, identifier: &str, business_date: u32) -> Option<&DirectoryEntry> {
        let find_exact = |identifier: &str| {
            let end = self.0.partition_point(|x| x.get_key() <= (identifier, business_date));
            self.0[..end].last().filter(|entry| entry.covers_date(identifier, business_date))
        };
        let identifier = normalize_identifier(identifier);
        find_exact(&identifier).or_else(|| find_exact(get_institution(&identifier)?))
    }

    /// Iterates over each entry that [`Self::find_entry`] may return for `identifier`, on any date.
    pub fn iter_periods(
        &self,
        identifier: &str,
    ) -> impl Iterator<Item = &DirectoryEntry> + use<'_> {
        self.iter_history(identifier).filter(|entry| !entry.is_tombstone())
    }

    /// Like [`Self::iter_periods`], with the tombstones.
    pub fn iter_history(
        &self,
        identifier: &str,
    ) -> impl Iterator<Item = &DirectoryEntry> + use<'_> {
        let find_periods = |identifier: &str| {
            let start = self.0.partition_point(|entry| entry.identifier.as_str() < identifier);
            let entries = &self.0[start..];
            &entries[..entries.partition_point(|entry| entry.identifier == identifier)]
        };
        let identifier = normalize_identifier(identifier);
        let institution = get_institution(&identifier).map(find_periods);
        find_periods(&identifier).iter().chain(institution.unwrap_or_default())
    }
}

impl DirectoryEntry {
    /// Returns whether this only records that `member` has had a removed entry for `identifier`.
    pub fn is_tombstone(&self) -> bool {
        self.last_date.is_some_and(|last_date| last_date < self.first_date)
    }

    fn to_tombstone(&self) -> Self {
        let (name, payment_limits) = (String::new(), Vec::new());
        Self { name, first_date: u32::MAX, last_date: Some(0), payment_limits, ..self.clone() }
    }

    fn get_key(&self) -> (&str, u32) {
        (&self.identifier, self.first_date)
    }

    fn covers_date(&self, identifier: &str, date: u32) -> bool {
        self.identifier == identifier
            && (self.first_date..=self.last_date.unwrap_or(u32::MAX)).contains(&date)
    }
}

impl Configuration {
    /// Returns an entry that may have routed a payment up to `business_date`, and of which a change with `added` and
    /// `removed` would leave no trace: neither a tombstone, nor an entry of its member up to the day before.
    /// A removed member's entries do not count, because none can be added again, and no copy in flight can settle.
    pub fn find_erased_entry(
        &self,
        added: &[DirectoryEntry],
        removed: &[String],
        business_date: u32,
    ) -> Option<&DirectoryEntry> {
        let removed = BTreeSet::from_iter(removed.iter().map(|text| normalize_identifier(text)));
        let is_erased = |former: &&DirectoryEntry| {
            let last_date = former.last_date.unwrap_or(u32::MAX);
            let is_replacement = |entry: &DirectoryEntry| {
                entry.member == former.member
                    && normalize_identifier(&entry.identifier) == former.identifier
                    && entry.first_date <= last_date.min(business_date)
                    && entry
                        .last_date
                        .is_none_or(|x| x >= last_date.min(business_date.saturating_sub(1)))
            };
            removed.contains(&former.identifier)
                && former.first_date <= business_date
                && self
                    .get_account(former.member)
                    .is_some_and(|x| x.status != AccountStatus::Removed)
                && !added.iter().any(is_replacement)
        };
        self.directory.0.iter().filter(|_| self.rule_version < RULE_VERSION_5).find(is_erased)
    }

    /// Removes all entries of the identifiers `removed`, and then adds `added`.
    pub(super) fn change_directory(
        &mut self,
        added: &[DirectoryEntry],
        removed: &[String],
    ) -> Result<(), OperationError> {
        let removed = BTreeSet::from_iter(removed.iter().map(|text| normalize_identifier(text)));
        let (mut entries, former_entries): (Vec<_>, Vec<_>) = (self.directory.0.iter().cloned())
            .partition(|entry| !entry.is_tombstone() && !removed.contains(&entry.identifier));
        for entry in added {
            self.check_directory_entry(entry)?;
            let identifier = normalize_identifier(&entry.identifier);
            entries.push(DirectoryEntry { identifier, ..entry.clone() });
        }
        entries.sort_by(|first, second| first.get_key().cmp(&second.get_key()));
        match entries.windows(2).find(|x| x[0].covers_date(&x[1].identifier, x[1].first_date)) {
            Some(pair) => Err(OperationError::OverlappingPeriods(pair[0].identifier.clone())),
            None => {
                if self.rule_version >= RULE_VERSION_5 {
                    entries.extend(list_tombstones(&entries, &former_entries));
                    entries.sort_by(|first, second| first.get_key().cmp(&second.get_key()));
                }
                self.directory = Directory(entries.into());
                Ok(())
            }
        }
    }

    fn check_directory_entry(&self, entry: &DirectoryEntry) -> Result<(), OperationError> {
        check_range("an identifier's length", entry.identifier.len() as u64, 1, MAX_NAME_BYTES)?;
        check_range("the name's length", entry.name.len() as u64, 0, MAX_NAME_BYTES)?;
        let last_date = entry.last_date.unwrap_or(u32::MAX);
        check_range("first_date", entry.first_date.into(), 0, last_date.into())?;
        (self.get_account(entry.member).filter(|account| account.status != AccountStatus::Removed))
            .ok_or(OperationError::UnknownMember(entry.member))?;
        let mut currencies = BTreeSet::new();
        let is_valid = |&(code, amount): &(CurrencyCode, i64)| {
            amount >= 0 && self.find_currency(code).is_some() && currencies.insert(code)
        };
        (entry.payment_limits.iter().all(is_valid).then_some(()))
            .ok_or_else(|| OperationError::InvalidPaymentLimits(entry.identifier.clone()))
    }
}

/// Returns one tombstone for each identifier and member of `former_entries`, unless that member has one of the sorted
/// `entries` for the whole period, which for a tombstone is all dates. So a change of only a name or a limit leaves none.
fn list_tombstones<'a>(
    entries: &[DirectoryEntry],
    former_entries: &'a [DirectoryEntry],
) -> Vec<DirectoryEntry> {
    let is_replaced = |former: &DirectoryEntry| {
        let (first_date, last_date) = match former.is_tombstone() {
            true => (0, u32::MAX),
            false => (former.first_date, former.last_date.unwrap_or(u32::MAX)),
        };
        let end = entries.partition_point(|x| x.get_key() <= (&former.identifier, first_date));
        (entries[..end].last()).is_some_and(|x| {
            x.member == former.member && x.covers_date(&former.identifier, last_date)
        })
    };
    let mut known = BTreeSet::new();
    let is_missing =
        |x: &&'a DirectoryEntry| !is_replaced(x) && known.insert((&x.identifier, x.member));
    let mut missing = Vec::from_iter(former_entries.iter().filter(is_missing));
    if missing.len() > MAX_TOMBSTONE_COUNT {
        missing.retain(|entry| !entry.is_tombstone());
    }
    missing.into_iter().map(DirectoryEntry::to_tombstone).collect()
}

/// Returns the first 8 characters of `identifier` if it has the form of a branch's BIC.
fn get_institution(identifier: &str) -> Option<&str> {
    let bytes = identifier.as_bytes();
    let is_bic = bytes.len() == 11
        && bytes.iter().all(u8::is_ascii_alphanumeric)
        && bytes[4..6].iter().all(u8::is_ascii_alphabetic);
    is_bic.then(|| &identifier[..8])
}

fn normalize_identifier(text: &str) -> String {
    let text = text.to_ascii_uppercase();
    get_institution(&text).filter(|_| text.ends_with("XXX")).unwrap_or(&text).into()
}
