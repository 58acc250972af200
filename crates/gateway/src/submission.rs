//! Runs `Submit` and `Await` on the blocking pool, within each member's share of time.
//!
//! A bundle that is queued is paid for by its debtor's rate limit. Everything else is charged here.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use pelham_types::{
    Bundle, Digest, EncodedBundle, MemberSet, TransferId,
    client_protocol::{Refusal, ServerMessage},
};

use crate::{
    Admission, Gateway, Recipient,
    quota::{MemberQuota, Pacer},
    session::Requester,
    state::refuse_bundle,
};

/// The cost of receiving one payload byte.
const RECEIVE_COST_PER_BYTE: Duration = Duration::from_nanos(1);
/// The number of members that can each use their whole share on refused or repeated requests.
const MAX_FULL_SHARES: u32 = 2;
/// The total share of more exhausted members than this falls in inverse proportion to their number.
const MAX_ORDINARY_MEMBERS: u32 = 4;

impl Gateway {
    pub(crate) async fn handle_submit(
        self: &Arc<Self>,
        requester: Requester,
        bundle: Bundle,
        payloads: Bytes,
    ) {
        let pacer = &requester.session.quota.submission_pacer;
        pacer.wait_for_turn().await;
        let transfer_count = bundle.instructions.len() as u64;
        let receive_cost = RECEIVE_COST_PER_BYTE * payloads.len() as u32;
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
        self.charge_shared(pacer, |quota| &quota.submission_pacer, cost + receive_cost);
        self.finish_request(&requester, result);
    }

    pub(crate) async fn handle_await(
        self: &Arc<Self>,
        requester: Requester,
        digest: Digest,
        ids: Vec<TransferId>,
    ) {
        let pacer = &requester.session.quota.submission_pacer;
        pacer.wait_for_turn().await;
        let job_requester = requester.clone();
        let job = self.run_blocking(move |gateway| {
            gateway.state.await_bundle(gateway.get_time_ms(), &job_requester, digest, ids)
        });
        let (result, cost) = job.await;
        self.charge_shared(pacer, |quota| &quota.submission_pacer, cost);
        self.finish_request(&requester, result);
    }

    /// Charges `cost` to `pacer`. While many members have exhausted their pacers of that kind,
    /// each of them is charged more, so that together they get `MAX_FULL_SHARES` shares, and in a
    /// flood less: a quarter of a share for 33 members.
    fn charge_shared(&self, pacer: &Pacer, get_pacer: fn(&MemberQuota) -> &Pacer, cost: Duration) {
        if !pacer.is_exhausted() {
            return pacer.charge_request(cost);
        }
        let quotas = self.quotas.lock();
        let member_count =
            quotas.values().filter(|quota| get_pacer(quota).is_exhausted()).count() as u32;
        let flood_factor = (member_count / MAX_ORDINARY_MEMBERS).max(1);
        pacer.charge_requests(cost, flood_factor * member_count.div_ceil(MAX_FULL_SHARES).max(1));
    }

    fn finish_request(
        self: &Arc<Self>,
        requester: &Requester,
        result: Result<Admission<Requester>, Refusal>,
    ) {
        match result {
            Ok(Admission::Queued(_) | Admission::Waiting) => {}
            Ok(Admission::Executed(waiter, found)) => {
                tokio::spawn(Arc::clone(self).answer_from_index(
                    waiter,
                    Some(found),
                    MemberSet::default(),
                ));
            }
            Err(refusal) => requester.send_message(&ServerMessage::Refused(refusal)),
        }
    }
}
