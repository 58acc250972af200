//! Runs `Submit` and `Await` within each member's share of time.
//!
//! A bundle that is queued is paid for by its debtor's credit. Everything else is charged here. A
//! member that exceeds its share is slowed down, by no longer reading its requests.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use pelham_flow::config::SUBMISSION_BUDGET;
use pelham_types::{
    Bundle, Digest, EncodedBundle, TransferId,
    client_protocol::{Refusal, ServerMessage},
};
use tokio::time::sleep;

use crate::{Admission, Gateway, Recipient, Waiter, session::Requester, state::refuse_bundle};

/// The cost of receiving and answering any request, beyond its measured time.
const REQUEST_COST: Duration = Duration::from_micros(20);

fn get_receive_cost(size_bytes: usize) -> Duration {
    Duration::from_nanos(SUBMISSION_BUDGET.byte_cost_ns * size_bytes as u64)
}

impl Gateway {
    pub(crate) async fn handle_submit(
        self: &Arc<Self>,
        requester: Requester,
        bundle: Bundle,
        payloads: Bytes,
    ) {
        self.wait_for_budget(&requester).await;
        let transfer_count = bundle.iter_groups().count() as u64;
        let receive_cost = get_receive_cost(payloads.len());
        let key = self.network.genesis_configuration.get_signing_key(&bundle);
        let check = match key == Some(requester.session.key) {
            true => {
                self.state.check_submission(self.get_time_ms(), requester.get_member(), &bundle)
            }
            false => Err(Refusal::Invalid(format!(
                "the bundle's debtor is {}, but its key is not that of the connection",
                bundle.debtor
            ))),
        };
        let job_requester = requester.clone();
        let admit_bundle = move |gateway: &Self| {
            let verify_bundle = |bundle| {
                EncodedBundle::new(&gateway.network, bundle, &payloads)
                    .map(Arc::new)
                    .map_err(refuse_bundle)
            };
            let (now_ms, digest) =
                (gateway.get_time_ms(), bundle.compute_digest(&gateway.network.id));
            let admission = gateway.state.admit_bundle(
                now_ms,
                &job_requester,
                (bundle, digest),
                verify_bundle,
            )?;
            if let Admission::Queued(encoded) = &admission {
                gateway.pusher.push_bundle(&encoded.bundle, &payloads);
            }
            Ok(admission)
        };
        let (result, cost) = match check {
            Ok(()) => self.run_blocking(admit_bundle).await,
            Err(refusal) => (Err(refusal), Duration::ZERO),
        };
        {
            let mut metrics = self.metrics.lock();
            match result {
                Ok(Admission::Queued(_)) => {
                    metrics.accepted_bundle_count += 1;
                    metrics.accepted_transfer_count += transfer_count;
                    return;
                }
                Ok(_) => metrics.repeated_bundle_count += 1,
                Err(Refusal::Invalid(_)) => metrics.invalid_bundle_count += 1,
                Err(_) => metrics.refused_bundle_count += 1,
            }
        }
        self.charge_budget(&requester, cost + receive_cost);
        self.finish_request(&requester, result);
    }

    pub(crate) async fn handle_await(
        self: &Arc<Self>,
        requester: Requester,
        digest: Digest,
        ids: Vec<TransferId>,
        has_priority: bool,
    ) {
        self.wait_for_budget(&requester).await;
        let was_checking = self.state.get_check_interval_ms().is_some();
        let result =
            self.state.await_bundle(self.get_time_ms(), &requester, digest, ids, has_priority);
        self.charge_budget(&requester, Duration::ZERO);
        self.finish_request(&requester, result.map(|()| Admission::Waiting));
        if !was_checking {
            self.check_signal.notify_one();
        }
    }

    pub(crate) async fn handle_receipts(
        self: &Arc<Self>,
        requester: Requester,
        ids: Vec<TransferId>,
        may_have_new_ids: bool,
    ) {
        self.wait_for_budget(&requester).await;
        let admission = self.state.admit_ids(self.get_time_ms(), &requester, ids);
        let (member, mut cost) = (requester.get_member(), Duration::ZERO);
        match admission {
            // This look-up does not wait for the budget for retries, so it is charged like that of a `Submit`.
            Ok(waiter) if may_have_new_ids => {
                let find_entries = move |gateway: &Self| {
                    let found = gateway.state.find_entries(member, &waiter.ids)?;
                    Ok(Admission::Executed(waiter, found))
                };
                let result;
                (result, cost) = self.run_blocking(find_entries).await;
                self.finish_request(&requester, result);
            }
            Ok(waiter) => {
                drop(tokio::spawn(Arc::clone(self).answer_from_index(waiter, None, false)))
            }
            Err(refusal) => requester.send_message(&ServerMessage::Refused(refusal)),
        }
        self.charge_budget(&requester, cost);
    }

    pub(crate) async fn handle_probe(&self, requester: &Requester, size_bytes: usize) {
        requester.send_message(&ServerMessage::Received);
        self.charge_budget(requester, get_receive_cost(size_bytes));
        self.wait_for_budget(requester).await;
    }

    /// Asks for the overdue bundles of standbys. A member beyond its share gets no repeated request.
    pub(crate) fn check_standbys(self: &Arc<Self>) {
        let now_ms = self.get_time_ms();
        for (digest, waiter) in self.state.poll_overdue(now_ms) {
            if !waiter.is_looked_up {
                tokio::spawn(Arc::clone(self).resolve_overdue(digest, waiter));
            } else if self.get_budget_delay(&waiter.recipient).is_none() {
                self.charge_budget(&waiter.recipient, Duration::ZERO);
                let result = self.state.resolve_overdue(now_ms, digest, &waiter);
                self.finish_request(&waiter.recipient, result);
            }
        }
    }

    async fn resolve_overdue(self: Arc<Self>, digest: Digest, waiter: Waiter<Requester>) {
        let requester = waiter.recipient.clone();
        let _permit = requester.session.quota.active_overdue_checks.acquire().await;
        self.wait_for_budget(&requester).await;
        let job = move |gateway: &Self| {
            gateway.state.resolve_overdue(gateway.get_time_ms(), digest, &waiter)
        };
        let (result, cost) = self.run_blocking(job).await;
        self.charge_budget(&requester, cost);
        self.finish_request(&requester, result);
    }

    async fn wait_for_budget(&self, requester: &Requester) {
        if let Some(delay) = self.get_budget_delay(requester) {
            sleep(delay).await;
        }
    }

    fn get_budget_delay(&self, requester: &Requester) -> Option<Duration> {
        let (now_us, member) = (1000 * self.get_time_ms(), requester.get_quota_id().0);
        let delay_ms = self.submission_budget.lock().get_delay_us(now_us, member) / 1000;
        // Each sleep costs a wake-up and a packet, so short delays accumulate.
        (delay_ms > 10).then(|| Duration::from_millis(delay_ms))
    }

    fn charge_budget(&self, requester: &Requester, cost: Duration) {
        let (now_us, member) = (1000 * self.get_time_ms(), requester.get_quota_id().0);
        self.submission_budget.lock().charge_member(
            now_us,
            member,
            (cost + REQUEST_COST).as_nanos() as u64,
        );
    }

    fn finish_request(
        self: &Arc<Self>,
        requester: &Requester,
        result: Result<Admission<Requester>, Refusal>,
    ) {
        match result {
            Ok(Admission::Queued(_) | Admission::Waiting) => {}
            Ok(Admission::Executed(waiter, found)) => {
                tokio::spawn(Arc::clone(self).answer_from_index(waiter, Some(found), true));
            }
            Err(refusal) => requester.send_message(&ServerMessage::Refused(refusal)),
        }
    }
}
