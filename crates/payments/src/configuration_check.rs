//! Checks of input against a configuration that is certified and recent.
//!
//! An old configuration lacks members, currencies and identifiers. It would reject a payment that has
//! settled, or resolve a name to another bank.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::FutureExt;
use parking_lot::Mutex;
use pelham_client::{Transfer, get_unix_time_ms};
use pelham_iso20022::{
    Reason, References, Rejection, Request,
    pacs002::{Status, StatusReport, TransactionStatus},
};
use pelham_types::Configuration;

use crate::{
    Ledger, Settler, Submission, Unavailable, legacy,
    message::{PreparedMessage, get_routing},
    submission::retry_timeouts,
};

/// Input is accepted under a configuration that was the newest at most this long ago. It is refused
/// only under one that was the newest after the input arrived.
pub const MAX_CONFIGURATION_AGE: Duration = Duration::from_secs(5);

/// The most earlier directories that a process keeps.
const MAX_FORMER_DIRECTORY_COUNT: usize = 8;

/// A configuration for each of the latest directories that a process has seen, the newest last.
/// Validators serve no earlier one, and a copy that passed its checks can still be in flight.
#[derive(Default)]
pub(crate) struct DirectoryHistory(Mutex<VecDeque<Arc<Configuration>>>);

impl DirectoryHistory {
    fn record_configuration(&self, configuration: &Arc<Configuration>) {
        if configuration.directory.is_empty() {
            return;
        }
        let mut known = self.0.lock();
        if known.back().is_some_and(|last| last.height >= configuration.height) {
            return;
        }
        known.pop_back_if(|last| last.directory == configuration.directory);
        known.push_back(Arc::clone(configuration));
        if known.len() > MAX_FORMER_DIRECTORY_COUNT + 1 {
            known.pop_front();
        }
    }

    fn list_configurations(&self) -> Vec<Arc<Configuration>> {
        self.0.lock().iter().cloned().collect()
    }
}

impl Settler {
    /// Keeps the configuration recent and the client's connections open, so that no payment waits for
    /// them. Never returns.
    pub async fn refresh_configuration(self) {
        loop {
            // After a failure, each request waits for a poll of its own.
            self.get_client().fetch_recent_configuration(MAX_CONFIGURATION_AGE).await.ok();
            self.0.directories.record_configuration(&self.get_client().get_configuration());
            tokio::time::sleep(MAX_CONFIGURATION_AGE / 10).await;
        }
    }
}

impl Submission {
    /// Confirms `checked`, the result of `check` for `configuration`, or repeats `check` for a newer
    /// one, or for the network's business date. If either is unknown at the deadline, returns `checked` and
    /// aborts the submission. `check` must route by [`get_routing`].
    pub async fn confirm_check<T>(
        &self,
        (mut configuration, mut checked): (Arc<Configuration>, T),
        check: impl Fn(&Configuration) -> T,
        has_refusal: impl Fn(&T) -> bool,
    ) -> T {
        let mut is_refused = has_refusal(&checked);
        loop {
            let max_age = if is_refused { Duration::ZERO } else { MAX_CONFIGURATION_AGE };
            let Some(recent) = Box::pin(self.wait_for_routing(max_age)).await else {
                self.abort_submission();
                return checked;
            };
            if recent.height == configuration.height && self.has_local_date(&recent) {
                return checked;
            }
            (checked, configuration) = (check(&recent), recent);
            if is_refused || !has_refusal(&checked) {
                return checked;
            }
            is_refused = true;
        }
    }

    /// Like [`Self::confirm_check`] for a `message` that `prepare` has made from `bytes`.
    pub async fn confirm_message(
        &self,
        (configuration, message): (Arc<Configuration>, &mut PreparedMessage),
        bytes: &Bytes,
        prepare: impl Fn(&Configuration) -> PreparedMessage,
    ) {
        if message.may_be_unreadable() && Request::parse(bytes).is_err() {
            return;
        }
        // Nearly every message needs no wait, whose future is large.
        let read =
            || self.get_client().fetch_recent_configuration(MAX_CONFIGURATION_AGE).now_or_never();
        let is_confirmed = !message.may_have_refusal()
            && read().is_some_and(|recent| recent.is_ok_and(|x| x.height == configuration.height))
            && self.has_local_date(&configuration);
        self.get_directories().record_configuration(&configuration);
        if !is_confirmed {
            let checked = (configuration, std::mem::take(message));
            *message =
                Box::pin(self.confirm_check(checked, prepare, PreparedMessage::may_have_refusal))
                    .await;
            let directories = self.get_directories();
            directories.record_configuration(&self.get_client().get_configuration());
            message.apply_former_directories(
                &directories.list_configurations(),
                get_routing(self.get_client(), &self.get_configuration()).time_ms,
                self.get_client().get_member(),
            );
        }
    }

    /// Settles `message`. After an abort, each rejection that a configuration could change is pending.
    pub async fn settle_message(&self, message: &PreparedMessage) -> StatusReport {
        // Until the migration ends, the absence of an entry does not show that nothing was paid.
        if message.needs_migration() && legacy::wait_for_migration(self).await.is_err() {
            self.abort_submission();
        }
        // The message may have waited behind other input until after a cut-over.
        let has_moved_bank = {
            let configuration = self.get_configuration();
            message
                .has_moved_bank(get_routing(self.get_client(), &configuration), self.get_member())
        };
        if has_moved_bank {
            self.abort_submission();
        }
        let mut report = message.settle_transactions(self).await;
        if !self.is_aborted() {
            return report;
        }
        let is_doubtful = |rejection: &Rejection| rejection.reason != Reason::Malformed;
        if report.statuses.as_ref().is_err_and(is_doubtful) {
            let status = TransactionStatus::new(References::default(), None, Status::Pending);
            report.statuses = Ok(vec![status]);
        }
        for item in report.statuses.iter_mut().flatten() {
            if matches!(&item.status, Status::Rejected(rejection) if is_doubtful(rejection)) {
                item.status = Status::Pending;
            }
        }
        report
    }

    /// Returns whether the local clock at the start of this submission had the network's current business date, or
    /// no date matters. [`get_routing`] was then right, whether or not it knew the network's time.
    fn has_local_date(&self, configuration: &Configuration) -> bool {
        let get_start_ms = || get_unix_time_ms().saturating_sub(self.get_age().as_millis() as u64);
        configuration.directory.is_empty()
            || self.get_client().find_network_time_ms().is_some_and(|time_ms| {
                configuration.get_business_date(time_ms)
                    == configuration.get_business_date(get_start_ms())
            })
    }

    /// Waits until the ledger has opened the business date by which `transfers` were routed, if one has an indirect
    /// creditor. Ledger time trails the network's, so an earlier block could belong to that bank's former member.
    pub(crate) async fn wait_for_routing_date(
        &self,
        transfers: &[Transfer],
    ) -> Result<(), Unavailable> {
        if !transfers.iter().any(|transfer| transfer.has_indirect_creditor) {
            return Ok(());
        }
        let start_ms = get_routing(self.get_client(), &self.get_configuration()).get_start_ms();
        self.wait_until_time(start_ms).await
    }

    /// Like [`Self::wait_for_configuration`], and also reads the network's time if there is a directory.
    async fn wait_for_routing(&self, max_age: Duration) -> Option<Arc<Configuration>> {
        let configuration = self.wait_for_configuration(max_age).await?;
        if !configuration.directory.is_empty() {
            let read = retry_timeouts(|| self.get_client().read_network_time_ms());
            self.watch_precondition(self.run_until_deadline(read)).await?.ok()?;
        }
        Some(configuration)
    }

    async fn wait_for_configuration(&self, max_age: Duration) -> Option<Arc<Configuration>> {
        let read = retry_timeouts(|| self.get_client().fetch_recent_configuration(max_age));
        // Only a refusal needs a new poll, so a slow one must not hold up other submissions.
        let read = self.run_until_deadline(read);
        if max_age.is_zero() { read.await?.ok() } else { self.watch_precondition(read).await?.ok() }
    }
}
