//! The transactions of a linked message, which are sent together or not at all.

use futures_util::future::{join_all, try_join_all};
use pelham_client::{Transfer, TransferResult};
use pelham_iso20022::{
    IdElement, Reason, Rejection,
    pacs002::{Status, TransactionStatus},
};
use pelham_types::{Height, MAX_LINK_LEGS, TransferId};

use super::{PreparedMessage, transaction::PreparedTransaction};
use crate::{
    Ledger, LinkDocument, OwnLegs, Unavailable, legacy, link_document::find_conflict_height,
};

/// What the transactions of a message are linked with.
#[derive(Clone, Debug)]
pub enum MessageLink {
    /// Each other.
    Transactions,
    /// The other debtors' legs in this document, which also lists the transactions.
    Document(LinkDocument),
}

/// A transaction that has passed its own checks, and its id.
type Leg<'a> = (&'a PreparedTransaction, TransferId);

impl MessageLink {
    /// Returns the status of each of `transactions`.
    pub(super) async fn settle_transactions(
        &self,
        ledger: &impl Ledger,
        element: Option<IdElement>,
        transactions: &[PreparedTransaction],
    ) -> Vec<TransactionStatus> {
        let legs = transactions.iter().map(|item| find_leg(item, element));
        let Some(legs) = legs.collect::<Option<Vec<_>>>() else {
            return refuse_with_invalid_legs(ledger, element, transactions).await;
        };
        let transfers = build_transfers(ledger, &legs).await;
        let statuses = match transfers
            .map(|transfers| self.build_own_legs(ledger, &legs, transfers))
        {
            Err(Unavailable) => legs.iter().map(|_| Err(Unavailable)).collect(),
            Ok(Ok(own_legs)) => submit_legs(ledger, &legs, &own_legs).await,
            Ok(Err(detail)) => {
                let (may_have_moved, detail) = (self.has_moved_creditor(ledger, &legs), &detail);
                let refusals = legs.iter().map(|&(item, id)| async move {
                    match may_have_moved {
                        true => item.close_refused_id(ledger, id, reject_leg(detail)).await,
                        false => item.refuse(ledger, Some(id), reject_leg(detail)).await,
                    }
                });
                join_all(Vec::from_iter(refusals)).await
            }
        };
        legs.into_iter().zip(statuses).map(|(leg, status)| unwrap_status(leg, status)).collect()
    }

    /// Returns whether the document and a transaction have different creditors, which an earlier directory may
    /// have made equal. A copy that was sent under that one can still settle.
    fn has_moved_creditor(&self, ledger: &impl Ledger, legs: &[Leg<'_>]) -> bool {
        let Self::Document(document) = self else { return false };
        let has_other_creditor = |(item, id): &Leg<'_>| {
            let stated = document.find_creditor(ledger.get_member(), *id);
            stated.zip(item.payment).is_some_and(|(stated, payment)| stated != payment.creditor)
        };
        !ledger.get_configuration().directory.is_empty() && legs.iter().any(has_other_creditor)
    }

    fn build_own_legs(
        &self,
        ledger: &impl Ledger,
        legs: &[Leg<'_>],
        transfers: Vec<Transfer>,
    ) -> Result<OwnLegs, String> {
        if legs.iter().any(|(item, _)| item.transaction.scheme_request.is_instant) {
            return Err(
                "an INST transaction needs its creditor's answer, and cannot be linked".into()
            );
        }
        let (member, timeout_ms) = (ledger.get_member(), ledger.get_terms().timeout_ms);
        let document = match self {
            Self::Transactions => LinkDocument::new(
                transfers.into_iter().map(|transfer| (member, transfer)).collect(),
                timeout_ms,
            ),
            Self::Document(stated) => stated.replace_own_legs(member, transfers, timeout_ms),
        };
        document?.into_own_legs(member)
    }
}

impl PreparedMessage {
    /// Returns whether the transactions are `legs`, and the member has submitted those under any directory. The message
    /// then gets its statuses without its link document, which the directory may have refused since.
    pub async fn has_certified_legs(
        &self,
        ledger: &impl Ledger,
        legs: &OwnLegs,
    ) -> Result<bool, Unavailable> {
        let Some(type_name) = self.get_credit_transfer_type() else { return Ok(false) };
        let element = ledger.fetch_element(ledger.get_member(), type_name).await?;
        let mut ids = Vec::from_iter(self.transactions.iter().map(|item| item.derive_id(element)));
        let mut leg_ids = Vec::from_iter(legs.get_transfers().iter().map(|leg| Some(leg.id)));
        ids.sort_unstable();
        leg_ids.sort_unstable();
        Ok(ids == leg_ids && legs.is_certified(ledger).await?)
    }
}

fn find_leg(item: &PreparedTransaction, element: Option<IdElement>) -> Option<Leg<'_>> {
    item.derive_id(element).filter(|_| item.validity.is_ok()).map(|id| (item, id))
}

async fn build_transfers(
    ledger: &impl Ledger,
    legs: &[Leg<'_>],
) -> Result<Vec<Transfer>, Unavailable> {
    // Such a list is refused as a link, and needs no look-ups.
    if legs.len() > MAX_LINK_LEGS {
        return Ok(legs.iter().map(|(item, id)| item.build_transfer(ledger, *id)).collect());
    }
    let (mut transfers, mut type_keys) = (Vec::new(), Vec::new());
    for (item, id) in legs {
        transfers.push(item.build_leg(ledger, *id, &type_keys).await?);
        type_keys.extend(item.derive_type_key(ledger));
    }
    Ok(transfers)
}

fn reject_leg(detail: &str) -> Rejection {
    Rejection::new(Reason::LinkFailed, detail)
}

fn unwrap_status(
    (item, id): Leg<'_>,
    status: Result<TransactionStatus, Unavailable>,
) -> TransactionStatus {
    status.unwrap_or_else(|Unavailable| item.build_status(Some(id), Status::Pending))
}

/// Sends nothing until every leg may start.
async fn submit_legs(
    ledger: &impl Ledger,
    legs: &[Leg<'_>],
    own_legs: &OwnLegs,
) -> Vec<Result<TransactionStatus, Unavailable>> {
    let submit = async {
        try_join_all(Vec::from_iter(legs.iter().map(|(item, _)| item.wait_for_start(ledger))))
            .await?;
        let results = (legs.iter().zip(own_legs.submit_legs(ledger).await))
            .map(|((item, id), result)| item.close_overtaken_leg(ledger, *id, result));
        let results = join_all(Vec::from_iter(results)).await;
        let Some(height) = find_conflict_height(&results) else { return Ok((results, None)) };
        own_legs.find_earlier_entries(ledger, height).await.map(|entries| (results, entries))
    };
    let Ok((results, earlier_entries)) = submit.await else {
        return legs.iter().map(|_| Err(Unavailable)).collect();
    };
    if let Some(entries) = earlier_entries {
        let reports =
            legs.iter().zip(entries).map(|((item, id), x)| item.report_entry(ledger, *id, x));
        let statuses = join_all(Vec::from_iter(reports)).await;
        // An unverified repeat also has an `original`, but is pending.
        let is_duplicate =
            |x: &TransactionStatus| matches!(x.status, Status::Rejected(_)) && x.original.is_some();
        if !statuses.iter().flatten().any(is_duplicate) {
            return statuses;
        }
    }
    // With an unknown result, the link has not been compared with the certified one.
    let has_unknown_result = results.iter().any(|x| matches!(x, TransferResult::Unknown));
    let reports = legs.iter().zip(results).map(|((item, id), result)| async move {
        match is_conflict_with_payment(&result) {
            true if has_unknown_result => Err(Unavailable),
            // The payment is no leg of this link, so an equal payload does not make the transaction a repeat.
            true => item.report_compared_result(ledger, *id, result).await,
            false => item.report_result(ledger, *id, result).await,
        }
    });
    join_all(Vec::from_iter(reports)).await
}

/// Returns whether `result` is a conflict with a settled, reserved or queued payment that is no legacy entry.
fn is_conflict_with_payment(result: &TransferResult) -> bool {
    matches!(result, TransferResult::Conflict(entry)
        if entry.get_outcome().takes_keys() && !legacy::is_payment(entry.get_entry()))
}

/// An earlier copy may have been sent while all legs were valid. So a valid leg is rejected only once
/// an invalid one has its final status, and only if it has no entry as of that status.
async fn refuse_with_invalid_legs(
    ledger: &impl Ledger,
    element: Option<IdElement>,
    transactions: &[PreparedTransaction],
) -> Vec<TransactionStatus> {
    let invalid = transactions.iter().filter(|item| find_leg(item, element).is_none());
    let refusals = Vec::from_iter(invalid.map(|item| item.settle_once(ledger, element)));
    let invalid_statuses = join_all(refusals).await;
    let has_ended = (invalid_statuses.iter())
        .any(|item| matches!(item.status, Status::Settled { .. } | Status::Rejected(_)));
    let locations = (invalid_statuses.iter())
        .filter_map(|item| item.status.get_location().or(item.original.map(|x| x.location)));
    let min_height = locations.map(|location| location.height).max().unwrap_or(0);
    let legs = transactions.iter().filter_map(|item| find_leg(item, element));
    let refusals = legs.map(|leg| refuse_valid_leg(ledger, leg, min_height, has_ended));
    let mut valid_statuses = join_all(Vec::from_iter(refusals)).await.into_iter();
    let mut invalid_statuses = invalid_statuses.into_iter();
    let take_status = |item| match find_leg(item, element) {
        Some(leg) => valid_statuses.next().map(|status| unwrap_status(leg, status)),
        None => invalid_statuses.next(),
    };
    transactions.iter().filter_map(take_status).collect()
}

/// `has_ended` is whether the link has settled up to `min_height`, or else never can.
async fn refuse_valid_leg(
    ledger: &impl Ledger,
    (item, id): Leg<'_>,
    min_height: Height,
    has_ended: bool,
) -> Result<TransactionStatus, Unavailable> {
    match ledger.find_entry(ledger.get_member(), id, min_height).await? {
        Some(entry) => item.report_entry(ledger, id, entry).await,
        None if has_ended => {
            let rejection = reject_leg("another transaction of the link is rejected");
            item.refuse(ledger, Some(id), rejection).await
        }
        None => Err(Unavailable),
    }
}
