//! What the rules of identity ask of the ledger.
//!
//! [`Submission`](crate::Submission) implements it with the verifying client, and tests in memory.

use std::sync::Arc;

use pelham_client::{
    CertifiedEntry, Cursor, LinkedTransfers, Transfer, TransferContent, TransferResult,
};
use pelham_iso20022::IdElement;
use pelham_types::{AccountId, Configuration, Header, Height, IdElements, TransferId};

use crate::Terms;

/// The ledger gave no answer, so the request's outcome is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unavailable;

/// One member's access to the ledger. Each read reflects every result that it has returned.
pub trait Ledger: Sync {
    /// Returns the member that signs.
    fn get_member(&self) -> AccountId;

    /// Returns the newest known configuration.
    fn get_configuration(&self) -> Arc<Configuration>;

    /// Returns whether the member never reuses a `TxId`, which is then a key of its payment.
    fn has_unique_transaction_id(&self) -> bool;

    /// Returns the options of the request.
    fn get_terms(&self) -> Terms;

    /// Returns whether a release before 0.7.0 may have written entries.
    fn has_legacy_entries(&self) -> bool;

    /// Returns the element that `debtor` has registered for the message type `type_name`.
    fn fetch_element(
        &self,
        debtor: AccountId,
        type_name: &str,
    ) -> impl Future<Output = Result<Option<IdElement>, Unavailable>> + Send;

    /// Returns the member's registration, as far as [`Self::fetch_element`] has shown it.
    fn get_known_elements(&self) -> IdElements;

    /// Waits until the member's returns of earlier releases have used up their `RtrId`.
    fn wait_for_return_ids(&self) -> impl Future<Output = Result<(), Unavailable>> + Send;

    /// Like [`Client::transfer`](pelham_client::Client::transfer), with a new nonce unless it has one. An open
    /// payment gets its final outcome if it has one, or if [`Self::get_terms`] waits for that.
    fn submit_transfer(&self, transfer: Transfer) -> impl Future<Output = TransferResult> + Send;

    /// Like [`Client::submit_link`](pelham_client::Client::submit_link), with new nonces. Returns each
    /// leg's result.
    fn submit_link(
        &self,
        link: LinkedTransfers,
    ) -> impl Future<Output = Vec<TransferResult>> + Send;

    /// Like [`Client::compare_entry`](pelham_client::Client::compare_entry).
    fn compare_entry(
        &self,
        transfer: &Transfer,
        entry: CertifiedEntry,
    ) -> impl Future<Output = TransferResult> + Send;

    /// Returns the entry of `debtor` with `id`, as of `min_height` or later.
    fn find_entry(
        &self,
        debtor: AccountId,
        id: TransferId,
        min_height: Height,
    ) -> impl Future<Output = Result<Option<CertifiedEntry>, Unavailable>> + Send;

    /// Like [`Client::has_entry`](pelham_client::Client::has_entry).
    fn has_entry(&self, id: TransferId) -> impl Future<Output = Result<bool, Unavailable>> + Send;

    /// Like [`Client::list_debtors`](pelham_client::Client::list_debtors).
    fn list_debtors(
        &self,
        id: TransferId,
    ) -> impl Future<Output = Result<Vec<AccountId>, Unavailable>> + Send;

    /// Like [`Client::wait_for_completion`](pelham_client::Client::wait_for_completion).
    fn wait_for_completion(
        &self,
        first: &CertifiedEntry,
        min_height: Height,
    ) -> impl Future<Output = Result<CertifiedEntry, Unavailable>> + Send;

    /// Looks up the completion of `first` after a wait for it has ended, also past the request's deadline.
    fn find_late_completion(
        &self,
        first: &CertifiedEntry,
    ) -> impl Future<Output = Result<Option<CertifiedEntry>, Unavailable>> + Send;

    /// Returns the entry at `location`, if the member is its debtor or creditor. For a completion, that
    /// is its first entry.
    fn find_entry_at(
        &self,
        location: Cursor,
    ) -> impl Future<Output = Result<Option<CertifiedEntry>, Unavailable>> + Send;

    /// Returns the payload and the reference of `entry`, whose debtor or creditor is the member.
    fn read_content(
        &self,
        entry: &CertifiedEntry,
    ) -> impl Future<Output = Result<TransferContent, Unavailable>> + Send;

    /// Makes each later read reflect every entry that any process has received before this call. Without it, a
    /// read can come from validators that lack a certificate which the bank has got through another connector.
    fn refresh_reads(&self) -> impl Future<Output = Result<(), Unavailable>> + Send;

    /// Returns a header that was the newest at some time during the current request.
    fn fetch_recent_header(&self) -> impl Future<Output = Result<Header, Unavailable>> + Send;

    /// Like [`Client::read_network_time_ms`](pelham_client::Client::read_network_time_ms).
    fn fetch_network_time_ms(&self) -> impl Future<Output = Result<u64, Unavailable>> + Send;

    /// Waits until the certified ledger time is at least `time_ms`.
    fn wait_until_time(&self, time_ms: u64)
    -> impl Future<Output = Result<(), Unavailable>> + Send;
}

/// Returns the result of `read`, which looks for an entry that the bank has seen. If `is_missing` holds for that
/// result, `read` is repeated after [`Ledger::refresh_reads`].
pub(crate) async fn confirm_read<T, F: Future<Output = Result<T, Unavailable>>>(
    ledger: &impl Ledger,
    read: impl Fn() -> F,
    is_missing: impl FnOnce(&T) -> bool,
) -> Result<T, Unavailable> {
    let result = read().await?;
    if !is_missing(&result) {
        return Ok(result);
    }
    ledger.refresh_reads().await?;
    Box::pin(read()).await
}
