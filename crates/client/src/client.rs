//! The client's public interface.

use std::{num::NonZeroU64, slice, sync::Arc, sync::atomic::Ordering, time::Duration};

use pelham_crypto::signature::PublicKey;
use pelham_types::{
    AccountId, Bundle, CertifiedAccount, CertifiedBalances, CertifiedConfiguration, ClientKeys,
    CloseReason, Configuration, FIRST_RULE_VERSION, HeaderProof, Height, Kind, Network,
    ProposedAction, Receipt, TransferId,
};
use tokio::{
    sync::{OnceCell, oneshot},
    time::sleep,
};

use crate::{
    CertifiedBlock, CertifiedEntry, Cursor, HeaderCache, KeyError, KeyLoader, LinkedTransfers,
    Lookup, PayloadResult, PendingTransfer, ReadError, ReadOptions, ResultHandler, Statistics,
    StreamOptions, SubmitError, Transfer, TransferContent, TransferResult, TransferStream, action,
    completion::CompletionTracker,
    endpoint::Endpoint,
    read::Reader,
    submission::{Responder, Submitter},
};

/// A client's limits and timeouts.
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The limit on the payloads of unanswered transfers, plus 256 bytes each. Each is held as
    /// plaintext and as ciphertext. Default: 256 MiB. At least one transfer always fits.
    pub max_pending_bytes: usize,
    /// The longest time from the call that submits a transfer to its result, including any wait during
    /// an overload. The result is then [`TransferResult::Unknown`], or
    /// [`SubmitError::Overloaded`] if the transfer was never queued. Default: 60 s.
    pub receipt_timeout: Duration,
    /// The lifetime of a transfer that has no `expires_at_ms`, from the later of the certified
    /// ledger time and the local clock. Default: 10 minutes.
    pub expiry: Duration,
    /// The time after which a read fails. Default: 10 s.
    pub read_timeout: Duration,
    /// The most transfers under one signature, from 1 to 256. Default: 256.
    pub max_bundle_transfers: usize,
    /// The verified certificates. Clients in one process should share it.
    pub header_cache: Arc<HeaderCache>,
    /// The local address of all connections. Default: the operating system chooses.
    pub source_ip: Option<std::net::IpAddr>,
    /// Has the effect of [`Client::follow_rotations`], also during [`Client::connect`]. Default: none.
    pub key_loader: Option<KeyLoader>,
    /// The `host:port` of an observer. Streams, blocks and old states are then read from it, and from
    /// the validators while it fails. Default: none.
    pub observer_address: Option<String>,
}

/// One member's connection to the network. Clones share everything.
///
/// Transfers that are in flight at the same time may execute in any order. When the last clone is
/// dropped, the background tasks deliver the outstanding results and then end.
#[derive(Clone)]
pub struct Client {
    pub(crate) endpoint: Arc<Endpoint>,
    submitter: Arc<Submitter>,
    pub(crate) reader: Arc<Reader>,
    pub(crate) completions: Arc<CompletionTracker>,
    /// The height of a certified header with the rules of this release.
    current_rules_height: Arc<OnceCell<Height>>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            max_pending_bytes: 256 << 20,
            receipt_timeout: Duration::from_secs(60),
            expiry: Duration::from_secs(600),
            read_timeout: Duration::from_secs(10),
            max_bundle_transfers: Bundle::MAX_INSTRUCTIONS,
            header_cache: Arc::default(),
            source_ip: None,
            key_loader: None,
            observer_address: None,
        }
    }
}

impl Client {
    /// Creates the client of `member`, which may be [`OPERATOR`](pelham_types::OPERATOR). It opens
    /// connections on first use.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn new(
        network: Arc<Network>,
        member: impl Into<AccountId>,
        keys: impl Into<ClientKeys>,
        options: ClientOptions,
    ) -> Result<Self, KeyError> {
        let member = member.into();
        Self::start(network, member, Some(member), keys.into(), options)
    }

    /// Without an `owner`, the client only reads, and uses the current key of any account.
    pub(crate) fn start(
        network: Arc<Network>,
        member: AccountId,
        owner: Option<AccountId>,
        keys: ClientKeys,
        options: ClientOptions,
    ) -> Result<Self, KeyError> {
        let endpoint = Arc::new(Endpoint::new(network, member, keys, options)?);
        let reader = Reader::start(Arc::clone(&endpoint), owner);
        let submitter = Arc::new(Submitter::start(&endpoint, &reader));
        let (completions, current_rules_height) = Default::default();
        Ok(Self { endpoint, submitter, reader, completions, current_rules_height })
    }

    /// Returns the network.
    pub fn get_network(&self) -> &Arc<Network> {
        &self.endpoint.network
    }

    /// Returns the newest members, currencies and keys that this client has verified, or else those
    /// of the genesis. They may be old: resolve names with [`Self::fetch_recent_configuration`].
    pub fn get_configuration(&self) -> Arc<Configuration> {
        self.endpoint.get_configuration()
    }

    /// Returns a configuration that was the newest at most `max_age` before this call. It waits for
    /// f + 2k + 1 validators only if their last poll is older, and polls ahead from half that age.
    pub async fn fetch_recent_configuration(
        &self,
        max_age: Duration,
    ) -> Result<Arc<Configuration>, ReadError> {
        self.reader.poll_ahead(max_age).await.map(|()| self.get_configuration())
    }

    /// Reads the newest configuration, which [`Self::get_configuration`] returns from then on.
    pub async fn fetch_configuration(
        &self,
        options: ReadOptions,
    ) -> Result<CertifiedConfiguration, ReadError> {
        self.reader.fetch_configuration(self.apply_known_height(options)).await
    }

    /// Makes this client survive rotations of its own key: it then calls `load_keys`, continues
    /// with the one that the ledger lists as current, and signs its pending transfers again. Without
    /// such a key their results are [`TransferResult::Unknown`]. Only the first call has an effect.
    pub fn follow_rotations(
        &self,
        load_keys: impl Fn() -> Option<ClientKeys> + Send + Sync + 'static,
    ) {
        self.endpoint.key_loader.get_or_init(|| KeyLoader::new(load_keys));
    }

    /// Waits until each key of this client, with those of [`Self::follow_rotations`], is certified as
    /// revoked or is refused by f + k + 1 validators.
    pub async fn wait_until_refused(&self) {
        self.endpoint.wait_until_refused().await;
    }

    /// Submits funding or a change with its approvals, and waits for its result. An action with
    /// too few approvals gets no entry, so its result is [`TransferResult::Unknown`].
    /// [`CertifiedEntry::is_own`] tells whether this call made the entry.
    pub async fn submit_action(&self, action: &ProposedAction) -> TransferResult {
        self.submit_action_with_nonce(action, rand::random()).await
    }

    /// Like [`Self::submit_action`], with the `nonce` that [`CertifiedEntry::is_own`] compares.
    pub async fn submit_action_with_nonce(
        &self,
        action: &ProposedAction,
        nonce: NonZeroU64,
    ) -> TransferResult {
        let submission_time = self.submitter.read_submission_time_ms(action);
        action::submit_action(&self.endpoint, &self.reader, action, nonce, submission_time).await
    }

    /// Returns the member whose transfers this client signs.
    pub fn get_member(&self) -> AccountId {
        self.endpoint.member
    }

    /// Returns the key with which this client signs.
    pub fn get_public_key(&self) -> PublicKey {
        self.endpoint.get_credentials().key.get_public_key()
    }

    /// Returns the probable cause of a recent [`TransferResult::Unknown`], if one is known.
    pub fn explain_unknown_outcome(&self) -> Option<&'static str> {
        if self.get_configuration().lacks_supervisor_key() {
            return Some(
                "the supervisor's key is revoked; no payload or reference settles until the \
                 operators replace that key or clear the supervisor",
            );
        }
        if self.endpoint.is_migration_pending.load(Ordering::Relaxed) {
            return Some(
                "a release before 0.4.0 created this network; run `pelham migrate` once, and submit \
                 the transfer again",
            );
        }
        self.endpoint.has_archive_refusal().then_some(
            "a validator reports that an id has an earlier outcome, whose receipt is in an \
             unavailable archive",
        )
    }

    /// States whether the caller's payments wait for a migration, for [`Self::explain_unknown_outcome`].
    pub fn set_migration_pending(&self, is_pending: bool) {
        self.endpoint.is_migration_pending.store(is_pending, Ordering::Relaxed);
    }

    /// Returns the counters of bundles and of their extra copies.
    pub fn get_statistics(&self) -> Statistics {
        let pushed_payload_count = self.reader.get_pushed_payload_count();
        Statistics { pushed_payload_count, ..self.submitter.get_statistics() }
    }

    /// Returns the Unix time from which [`ClientOptions::expiry`] counts now: the latest of the local
    /// clock, the validators' clocks and the ledger time. Call [`Self::wait_until_connected`] first.
    pub fn get_time_ms(&self) -> u64 {
        self.submitter.get_time_ms()
    }

    /// Returns a Unix time that a correct validator's clock has passed. It trails that clock unless
    /// [`Self::find_network_time_ms`] has a result.
    pub fn get_earliest_time_ms(&self) -> u64 {
        self.submitter.get_earliest_time_ms()
    }

    /// Returns the network's time, from which timeouts count: the later of the ledger time and the clocks
    /// of f + k + 1 validators. One reading of those serves all callers for up to 30 s.
    pub async fn read_network_time_ms(&self) -> Result<u64, ReadError> {
        // A client that submits nothing gets no headers from its gateways.
        let ledger_time_ms = match self.submitter.find_header_time_ms() {
            Some(time_ms) => time_ms,
            None => self.get_header(None, ReadOptions::default()).await?.header.time_ms,
        };
        let read = Box::pin(self.submitter.read_quorum_time_ms());
        Ok(ledger_time_ms.max(self.endpoint.run_until_refused(read).await?))
    }

    /// Like [`Self::read_network_time_ms`], but returns `None` instead of waiting for a reading.
    pub fn find_network_time_ms(&self) -> Option<u64> {
        self.submitter.find_network_time_ms()
    }

    /// Connects to gateways ahead of the first transfer, and waits until one of them is ready.
    /// Then makes the poll for which the first payload would wait.
    pub async fn wait_until_connected(&self) {
        self.submitter.wait_until_connected().await;
        let lease = crate::submission::get_key_lease(&self.endpoint.network.genesis);
        // After a failure, the submission polls again.
        self.reader.poll_ahead(lease).await.ok();
    }

    /// Submits `transfer` and waits for its result.
    pub async fn transfer(&self, transfer: Transfer) -> Result<TransferResult, SubmitError> {
        Ok(self.submit(transfer).await?.await)
    }

    /// Returns the final outcome of `transfer`'s ID without ever paying: the original entry, or a
    /// new certified one with the outcome `Expired`, after which no copy in flight can settle.
    ///
    /// [`Lookup::Absent`] is never final, not even after the expiry time: a block that was proposed
    /// before an outage executes after it, at its old ledger time.
    pub async fn expire_transfer(&self, transfer: Transfer) -> Result<TransferResult, SubmitError> {
        self.transfer(Transfer { expires_at_ms: Some(0), ..transfer }).await
    }

    /// Like [`Self::expire_transfer`] for a caller that has only the ID. A new entry has the outcome
    /// `Closed`. An earlier one may be open. Returns `None` if no certificate arrived in time.
    pub async fn expire_id(&self, id: TransferId) -> Result<Option<CertifiedEntry>, SubmitError> {
        let result = self.transfer(Transfer::new_close(id, CloseReason::Resolved)).await?;
        Ok(result.get_entry().cloned())
    }

    /// Queues `transfer`, first waiting until it fits in `max_pending_bytes` and any overload
    /// has ended. Fails with [`SubmitError::Overloaded`] after `receipt_timeout`. Cancel-safe.
    pub async fn submit(&self, transfer: Transfer) -> Result<PendingTransfer, SubmitError> {
        let (sender, receiver) = oneshot::channel();
        self.submitter.submit(transfer, Responder::Future(sender)).await?;
        Ok(PendingTransfer(receiver))
    }

    /// Like [`Self::submit`] for all legs of `link`, or none. Returns the result of each leg.
    pub async fn submit_link(
        &self,
        link: LinkedTransfers,
    ) -> Result<Vec<PendingTransfer>, SubmitError> {
        self.submitter.submit_link(link.into_legs(self.get_member())?).await
    }

    /// Returns the result that `transfer` would get from `entry`, without submitting anything. It is
    /// a conflict unless `entry` is the member's entry under the transfer's id.
    pub async fn compare_entry(
        &self,
        transfer: &Transfer,
        entry: CertifiedEntry,
    ) -> TransferResult {
        let certified = entry.get_entry();
        if (certified.debtor, certified.instruction.id) != (self.get_member(), transfer.id) {
            return TransferResult::Conflict(entry);
        }
        self.submitter.compare_entry(transfer.clone(), entry).await
    }

    /// Waits until a block with the rules of this release is certified, and returns such a height.
    /// No bundle of an earlier release executes from then on, and every later read reflects it.
    pub async fn wait_for_current_rules(&self) -> Result<Height, ReadError> {
        const POLL_INTERVAL: Duration = Duration::from_millis(100);
        let poll_rules = || async {
            loop {
                let certified = self.fetch_configuration(ReadOptions::default()).await?;
                if certified.state_proof.state.get_rule_version() >= FIRST_RULE_VERSION {
                    return Ok(certified.proof.header.height);
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let (timeout, cause) = (
            self.endpoint.options.read_timeout,
            "the validators have certified no block of release 0.7.0 or later",
        );
        let result =
            tokio::time::timeout(timeout, self.current_rules_height.get_or_try_init(poll_rules))
                .await;
        result.map_err(|_| ReadError::Timeout { timeout, cause: cause.into() })?.copied()
    }

    /// Fails while a new transfer would wait or be refused. It takes no lock, so call it before any
    /// work is spent on a request, and pass all transfers of an accepted one to [`Self::submit`].
    pub fn check_capacity(&self) -> Result<(), crate::Overload> {
        self.submitter.check_capacity()
    }

    /// Like [`Self::submit`], but fails with [`SubmitError::Overloaded`] instead of waiting.
    pub fn try_submit(&self, transfer: Transfer) -> Result<PendingTransfer, SubmitError> {
        let (sender, receiver) = oneshot::channel();
        self.submitter.try_submit(transfer, Responder::Future(sender))?;
        Ok(PendingTransfer(receiver))
    }

    /// Like [`Self::submit`], but passes `tag` and the result to `handler`.
    pub async fn submit_with(
        &self,
        transfer: Transfer,
        tag: u64,
        handler: &Arc<dyn ResultHandler>,
    ) -> Result<(), SubmitError> {
        self.submitter.submit(transfer, Responder::Handler(tag, Arc::clone(handler))).await
    }

    /// Like [`Self::try_submit`], but passes `tag` and the result to `handler`.
    pub fn try_submit_with(
        &self,
        transfer: Transfer,
        tag: u64,
        handler: &Arc<dyn ResultHandler>,
    ) -> Result<(), SubmitError> {
        self.submitter.try_submit(transfer, Responder::Handler(tag, Arc::clone(handler)))
    }

    /// Returns the outcome of a transfer ID. [`Lookup::Absent`] needs f + 1 validators to agree,
    /// so it involves others even if `options` names one.
    pub async fn lookup_transfer(
        &self,
        debtor: impl Into<AccountId>,
        id: TransferId,
        options: ReadOptions,
    ) -> Result<Lookup, ReadError> {
        let (debtor, known) = (debtor.into(), self.apply_known_height(options));
        let known_height =
            self.reader.get_min_height(self.apply_known_height(ReadOptions::default()));
        if options.validator.is_none() && options.min_height <= known_height {
            return self.reader.lookup_in_batch(debtor, id, known.min_height).await;
        }
        Box::pin(self.reader.lookup_transfer(debtor, id, known)).await
    }

    /// Returns whether this member's `id` has an entry, on the word of f + 1 validators, or of
    /// f + 2k + 1 if it has none. It needs no receipt, and so no archive.
    pub async fn has_entry(&self, id: TransferId) -> Result<bool, ReadError> {
        self.reader.has_entry(id, self.submitter.get_result_height()).await
    }

    /// Returns the members that have an entry with `id`, on the same word as [`Self::has_entry`].
    pub async fn list_debtors(&self, id: TransferId) -> Result<Vec<AccountId>, ReadError> {
        self.reader.list_debtors(id, self.submitter.get_result_height()).await
    }

    /// Returns all balances after the block at `height`, or after the newest block.
    pub async fn get_balances(
        &self,
        height: Option<Height>,
        options: ReadOptions,
    ) -> Result<CertifiedBalances, ReadError> {
        let certified = self.reader.get_balances(height, self.apply_known_height(options)).await?;
        let (rows, known) = (&certified.balances, self.get_configuration());
        if rows.len() > known.members.len() || rows[0].len() > known.currencies.len() {
            let min_height = certified.proof.header.height;
            self.fetch_configuration(ReadOptions { min_height, ..options }).await?;
        }
        Ok(certified)
    }

    /// Returns the reserved amounts, the controls and the totals of the open day of `account`, after the
    /// newest block.
    pub async fn get_account(
        &self,
        account: AccountId,
        options: ReadOptions,
    ) -> Result<CertifiedAccount, ReadError> {
        let certified = self.reader.get_account(account, self.apply_known_height(options)).await?;
        if certified.balances.len() > self.get_configuration().currencies.len() {
            let min_height = certified.proof.header.height;
            self.fetch_configuration(ReadOptions { min_height, ..options }).await?;
        }
        Ok(certified)
    }

    /// Returns the header at `height`, or the newest header.
    pub async fn get_header(
        &self,
        height: Option<Height>,
        options: ReadOptions,
    ) -> Result<HeaderProof, ReadError> {
        self.reader.get_header(height, self.apply_known_height(options)).await
    }

    /// Like [`Self::get_header`] for the newest header, but accepts a poll of up to `max_age` ago.
    pub async fn get_recent_header(&self, max_age: Duration) -> Result<HeaderProof, ReadError> {
        self.reader
            .get_recent_header(max_age, self.apply_known_height(ReadOptions::default()))
            .await
    }

    /// Returns the header and all entries of the block at `height`.
    pub async fn get_block(
        &self,
        height: Height,
        options: ReadOptions,
    ) -> Result<CertifiedBlock, ReadError> {
        self.reader.get_block(height, options).await
    }

    /// Returns the entry at `cursor`, and fails if there is none. Unlike [`Self::get_block`], it needs no
    /// archive for an open payment.
    pub async fn get_entry_at(
        &self,
        cursor: Cursor,
        options: ReadOptions,
    ) -> Result<CertifiedEntry, ReadError> {
        Ok(self.reader.get_entries_at(&[cursor], options.validator).await?.swap_remove(0))
    }

    /// Returns the payload of an entry in which this member is the debtor or the creditor.
    pub async fn get_payload(
        &self,
        entry: &CertifiedEntry,
        options: ReadOptions,
    ) -> Result<PayloadResult, ReadError> {
        Ok(self.get_payloads(slice::from_ref(entry), options).await?.swap_remove(0))
    }

    /// Like [`Self::get_payload`], with one result for each of `entries`.
    pub async fn get_payloads(
        &self,
        entries: &[CertifiedEntry],
        options: ReadOptions,
    ) -> Result<Vec<PayloadResult>, ReadError> {
        let contents = self.get_contents(entries, options).await?;
        Ok(contents.into_iter().map(|content| content.payload).collect())
    }

    /// Like [`Self::get_payloads`], with each transfer's reference. A completion has the content of its
    /// first entry.
    pub async fn get_contents(
        &self,
        entries: &[CertifiedEntry],
        options: ReadOptions,
    ) -> Result<Vec<TransferContent>, ReadError> {
        if !entries
            .iter()
            .any(|x| matches!(x.get_entry().instruction.kind, Kind::Completion { .. }))
        {
            return self.reader.get_contents(entries, options).await;
        }
        let mut entries = entries.to_vec();
        Box::pin(self.attach_first_entries(&mut entries, options)).await?;
        let entries = Vec::from_iter(entries.iter().map(|x| x.get_first_entry().clone()));
        self.reader.get_contents(&entries, options).await
    }

    /// Like [`CertifiedEntry::to_receipt`], and reads the payload for the receipt's
    /// `payload_opening` if this member can decrypt it.
    pub async fn get_receipt(
        &self,
        entry: &CertifiedEntry,
        options: ReadOptions,
    ) -> Result<Receipt, ReadError> {
        Ok(self.add_opening(entry, options).await?.to_receipt())
    }

    /// Returns `entry` in the form whose [`CertifiedEntry::to_receipt`] is [`Self::get_receipt`].
    pub async fn add_opening(
        &self,
        entry: &CertifiedEntry,
        options: ReadOptions,
    ) -> Result<CertifiedEntry, ReadError> {
        self.reader.add_opening(entry, options).await
    }

    /// Returns the stream of this member's transfers, in ledger order.
    pub fn stream_transfers(&self, options: StreamOptions) -> TransferStream {
        TransferStream::new(Arc::clone(&self.reader), options)
    }

    /// Makes a read reflect every result that this client has delivered, unless the caller asks
    /// for one validator's view.
    fn apply_known_height(&self, mut options: ReadOptions) -> ReadOptions {
        if options.validator.is_none() {
            options.min_height = options.min_height.max(self.submitter.get_result_height());
        }
        options
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Callers spawn these futures, and their generic verification closures do not declare `Send`.
    #[test]
    fn read_futures_are_send() {
        fn require_send<F: Future + Send>(_: impl FnOnce(Client) -> F) {}
        require_send(async |client: Client| {
            let options = ReadOptions::default();
            let block = client.get_block(1, options).await?;
            client.get_payloads(&block.entries, options).await?;
            client.lookup_transfer(AccountId(0), TransferId::nil(), options).await?;
            client.get_balances(None, options).await?;
            client.get_header(None, options).await?;
            client.stream_transfers(StreamOptions::default()).next_page().await
        });
    }
}
