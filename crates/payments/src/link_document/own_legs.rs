//! One debtor's part of a link: its submission, and the results of a retry.

use futures_util::future::{join_all, try_join_all};
use pelham_client::{CertifiedEntry, LinkedTransfers, Transfer, TransferResult};
use pelham_types::{Height, Kind, Link};

use super::{LinkDocument, list_terms};
use crate::{Ledger, Unavailable, links::find_conflicting_payment};

/// The most digests that a retry computes for the legs that have no entry and whose creditor banks have moved.
const MAX_CREDITOR_COMBINATIONS: usize = 16 * 1024;

/// The legs of a link that one debtor pays, in the document's order.
#[derive(Clone, Debug)]
pub struct OwnLegs {
    pub(super) document: LinkDocument,
    pub(super) transfers: LegTransfers,
}

#[derive(Clone, Debug)]
pub(super) enum LegTransfers {
    /// All legs of the link.
    Immediate(LinkedTransfers),
    /// The link has other debtors. The ledger executes each of these by itself.
    Reserved(Vec<Transfer>),
}

impl OwnLegs {
    /// Returns the transfers, in the order of their results.
    pub fn get_transfers(&self) -> &[Transfer] {
        match &self.transfers {
            LegTransfers::Immediate(link) => link.get_legs(),
            LegTransfers::Reserved(transfers) => transfers,
        }
    }

    /// Submits the legs, and returns their results. A conflict holds the other payment.
    pub async fn settle_legs(&self, ledger: &impl Ledger) -> Vec<TransferResult> {
        let results = self.submit_legs(ledger).await;
        if let Some(height) = find_conflict_height(&results)
            && let Some(earlier) = self.find_earlier_results(ledger, height).await
        {
            return earlier;
        }
        let results = results.into_iter().map(|result| find_conflicting_payment(ledger, result));
        join_all(Vec::from_iter(results)).await
    }

    /// Returns the results as of `min_height`, if the member has submitted this link under any directory.
    /// It sends nothing.
    pub async fn find_earlier_results(
        &self,
        ledger: &impl Ledger,
        min_height: Height,
    ) -> Option<Vec<TransferResult>> {
        let legs = self.get_transfers();
        let Ok(entries) = self.find_earlier_entries(ledger, min_height).await else {
            return Some(vec![TransferResult::Unknown; legs.len()]);
        };
        let comparisons = legs.iter().zip(entries?).map(|(leg, entry)| async move {
            let leg = leg.clone().with_kind(entry.get_entry().instruction.kind);
            match ledger.compare_entry(&leg, entry).await {
                TransferResult::Conflict(_) => Err(()),
                result => Ok(find_conflicting_payment(ledger, result).await),
            }
        });
        try_join_all(Vec::from_iter(comparisons)).await.ok()
    }

    pub(crate) async fn submit_legs(&self, ledger: &impl Ledger) -> Vec<TransferResult> {
        match &self.transfers {
            LegTransfers::Immediate(link) => ledger.submit_link(link.clone()).await,
            LegTransfers::Reserved(transfers) => {
                let marker = self.document.build_marker(ledger.get_member(), self.document.link);
                let items = transfers.iter().cloned().chain(marker);
                let results = items.map(|transfer| ledger.submit_transfer(transfer));
                let mut results = join_all(Vec::from_iter(results)).await;
                results.truncate(transfers.len());
                results
            }
        }
    }

    /// Returns the entries of the legs, if they belong to a link that differs only in creditors:
    /// those of the member's legs, which the caller must compare, and those of banks that have moved. A link's digest
    /// covers the member that settled for an indirect participant at the time of its submission.
    pub(crate) async fn find_earlier_entries(
        &self,
        ledger: &impl Ledger,
        min_height: Height,
    ) -> Result<Option<Vec<CertifiedEntry>>, Unavailable> {
        let legs = &self.document.legs;
        let lookups =
            legs.iter().map(|(debtor, leg)| ledger.find_entry(*debtor, leg.id, min_height));
        let entries = try_join_all(Vec::from_iter(lookups)).await?;
        let is_own = |index: &usize| legs[*index].0 == ledger.get_member();
        let own_entries = (0..legs.len()).filter(is_own).map(|index| entries[index].clone());
        let Some(own_entries) = own_entries.collect::<Option<Vec<_>>>() else { return Ok(None) };
        let Some(link) = get_link(&own_entries[0]) else { return Ok(None) };
        if own_entries.iter().any(|entry| get_link(entry) != Some(link)) {
            return Ok(None);
        }
        let list_candidates = |index: usize| {
            let mut candidates = self.document.list_possible_creditors(index);
            if let Some(entry) =
                entries[index].as_ref().filter(|entry| get_link(entry) == Some(link))
            {
                let creditor = entry.get_entry().instruction.creditor;
                candidates = Vec::from_iter(
                    (is_own(&index) || candidates.contains(&creditor)).then_some(creditor),
                );
            }
            candidates
        };
        let candidates = Vec::from_iter((0..legs.len()).map(list_candidates));
        let count = candidates.iter().map(Vec::len).fold(1, usize::saturating_mul);
        let mut terms = list_terms(legs);
        let is_repeat = (0..count.min(MAX_CREDITOR_COMBINATIONS)).any(|mut number| {
            for (leg, creditors) in terms.iter_mut().zip(&candidates) {
                leg.creditor = creditors[number % creditors.len()];
                number /= creditors.len();
            }
            Link::new(&terms) == Some(link)
        });
        let is_repeat = is_repeat && !self.names_other_banks(ledger, link, min_height).await?;
        Ok(is_repeat.then_some(own_entries))
    }

    /// Returns whether the member's document for `link` has named other banks than this one. Release 0.7.0 wrote no
    /// marker, and without it or its key only the directory's history is compared.
    async fn names_other_banks(
        &self,
        ledger: &impl Ledger,
        link: Link,
        min_height: Height,
    ) -> Result<bool, Unavailable> {
        let member = ledger.get_member();
        let Some(marker) = self.document.build_marker(member, link) else { return Ok(false) };
        let Some(entry) = ledger.find_entry(member, marker.id, min_height).await? else {
            return Ok(false);
        };
        match ledger.compare_entry(&marker, entry).await {
            TransferResult::Unknown => Err(Unavailable),
            result => Ok(matches!(result, TransferResult::Conflict(_))),
        }
    }

    /// Returns whether the member has submitted this link under any directory.
    pub(crate) async fn is_certified(&self, ledger: &impl Ledger) -> Result<bool, Unavailable> {
        let Some(entries) = self.find_earlier_entries(ledger, 0).await? else { return Ok(false) };
        let legs = &self.document.legs;
        let own_indexes = (0..legs.len()).filter(|index| legs[*index].0 == ledger.get_member());
        Ok(own_indexes.zip(entries).all(|(index, entry)| {
            let creditor = entry.get_entry().instruction.creditor;
            self.document.list_possible_creditors(index).contains(&creditor)
        }))
    }
}

/// Returns the link of which `entry` is a leg.
fn get_link(entry: &CertifiedEntry) -> Option<Link> {
    match entry.get_entry().instruction.kind {
        Kind::LinkedTransfer { link } | Kind::LinkedReservation { link, .. } => Some(link),
        _ => None,
    }
}

/// Returns the greatest height of the entries of `results`, if all are conflicts.
pub(crate) fn find_conflict_height(results: &[TransferResult]) -> Option<Height> {
    results.iter().try_fold(0, |height, result| match result {
        TransferResult::Conflict(entry) => Some(entry.get_header().height.max(height)),
        _ => None,
    })
}
