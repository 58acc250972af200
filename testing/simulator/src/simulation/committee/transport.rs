//! The committee protocol's connections and timers, as events.

use std::{sync::Arc, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use pelham_adversary::Strategy;
use pelham_crypto::signature::PublicKey;
use pelham_resharing::{Request, Requester, Response, Signer, Step, Transport};
use tokio::sync::oneshot;

use super::{HostId, format_address};
use crate::{
    ChangeStep, StepFault, Violation,
    simulation::{Event, Simulation},
};

/// A connection attempt to an unreachable machine fails after this time.
const CONNECT_TIMEOUT_US: u64 = 200_000;
/// TCP, TLS and its confirmation take this many one-way delays before a request arrives.
const REQUEST_DELAY_COUNT: u64 = 7;

/// The events that futures have created, each with its delay.
pub(super) type Outbox = Arc<Mutex<Vec<(u64, CommitteeEvent)>>>;

pub(crate) enum CommitteeEvent {
    /// Completes a timer or a request.
    Complete(Box<dyn FnOnce() + Send>),
    Request(Box<Connection>),
    Interrupt(HostId, StepFault),
    EndInterruption(HostId, StepFault),
}

pub(crate) struct Connection {
    /// `None` for the operator.
    source: Option<HostId>,
    key: PublicKey,
    address: String,
    request: Request,
    sender: oneshot::Sender<(PublicKey, Response)>,
}

struct SimulatedTransport {
    host: Option<HostId>,
    outbox: Outbox,
    delay_us: u64,
}

impl Transport for SimulatedTransport {
    fn send_request<'a>(
        &'a self,
        own_key: &'a Signer,
        address: &'a str,
        request: &'a Request,
    ) -> BoxFuture<'a, Option<(PublicKey, Response)>> {
        let ((sender, response), key) = (oneshot::channel(), own_key.get_public_key());
        let connection = Connection {
            source: self.host,
            key,
            address: address.into(),
            request: request.clone(),
            sender,
        };
        self.outbox.lock().push((self.delay_us, CommitteeEvent::Request(connection.into())));
        response.map(Result::ok).boxed()
    }

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let (sender, end) = oneshot::channel::<()>();
        let event = CommitteeEvent::Complete(Box::new(|| drop(sender)));
        self.outbox.lock().push((duration.as_micros() as u64, event));
        end.map(drop).boxed()
    }
}

impl Simulation {
    pub(super) fn create_transport(&self, host: Option<HostId>) -> Arc<dyn Transport> {
        let delay_us = REQUEST_DELAY_COUNT * self.get_one_way_delay_us();
        Arc::new(SimulatedTransport { host, outbox: self.committee.outbox.clone(), delay_us })
    }

    fn get_one_way_delay_us(&self) -> u64 {
        self.scenario.timing.round_trip_ms * 500
    }

    pub(super) fn schedule_outbox(&mut self) {
        let events = std::mem::take(&mut *self.committee.outbox.lock());
        for (delay_us, event) in events {
            self.schedule_event(self.now_us + delay_us, Event::Committee(event));
        }
    }

    pub(crate) fn handle_committee_event(
        &mut self,
        event: CommitteeEvent,
    ) -> Result<(), Violation> {
        match event {
            CommitteeEvent::Complete(complete) => complete(),
            CommitteeEvent::Request(connection) => self.serve_connection(*connection),
            CommitteeEvent::Interrupt(host, fault) => self.interrupt_host(host, fault),
            CommitteeEvent::EndInterruption(host, fault) => self.end_interruption(host, fault)?,
        }
        self.schedule_outbox();
        Ok(())
    }

    /// A connection needs both ends to be reachable during all of its round trips.
    fn can_connect(&mut self, source: Option<HostId>, target: HostId) -> bool {
        let start_us =
            self.now_us.saturating_sub(REQUEST_DELAY_COUNT * self.get_one_way_delay_us());
        let is_connected = |host| {
            let machine = self.get_host(host);
            machine.interruption.is_none()
                && machine.cut_off_at_us.is_none_or(|at_us| at_us < start_us)
        };
        let are_connected = source.into_iter().chain([target]).all(is_connected);
        let indexes = source.and_then(|host| self.find_index(host)).zip(self.find_index(target));
        are_connected
            && indexes.is_none_or(|(from, to)| {
                !self.is_partitioned(from, to) && !self.is_partitioned(to, from)
            })
    }

    /// Returns whether `host` is a Byzantine validator that takes no step of the committee protocol.
    pub(super) fn is_withholding(&self, host: HostId) -> bool {
        matches!(self.scenario.strategy, Some(Strategy::Silent | Strategy::Mixed))
            && self.find_index(host).is_some_and(|index| self.byzantine.contains(index))
    }

    fn serve_connection(&mut self, connection: Connection) {
        let Connection { source, key, address, request, sender } = connection;
        let (outbox, delay_us) = (self.committee.outbox.clone(), self.get_one_way_delay_us());
        let host = self
            .iter_all_machines()
            .map(|it| it.host)
            .find(|host| format_address(*host) == address);
        let host =
            host.filter(|host| self.can_connect(source, *host) && !self.is_withholding(*host));
        let Some((host, membership)) =
            host.and_then(|it| Some((it, self.get_host(it).get_listening_membership()?)))
        else {
            let event = CommitteeEvent::Complete(Box::new(|| drop(sender)));
            return outbox.lock().push((CONNECT_TIMEOUT_US, event));
        };
        let step = match &request {
            Request::Reshare(_, Step::OfferKeys) => Some(ChangeStep::Offered),
            Request::Reshare(_, Step::Deal { .. }) => Some(ChangeStep::Dealt),
            Request::Reshare(_, Step::Combine { .. }) => Some(ChangeStep::Combined),
            _ => None,
        };
        let (own_key, event_count) =
            (membership.get_identity().get_public_key(), outbox.lock().len());
        let responder = Box::new(move |response| {
            let event =
                CommitteeEvent::Complete(Box::new(move || _ = sender.send((own_key, response))));
            outbox.lock().push((delay_us, event));
        });
        membership.handle_request(
            Requester { key, is_operator: source.is_none() },
            request,
            responder,
        );
        if step == Some(ChangeStep::Combined) && self.committee.joining_host == Some(host) {
            self.get_host(host).is_mirror_expected = true;
        }
        if step.is_some_and(|step| self.trigger_faults(host, step)) {
            self.committee.outbox.lock().truncate(event_count);
        }
    }
}
