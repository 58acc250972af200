//! Carries frames and bulk requests between the simulated validators.

use pelham_adversary::corrupt_response;
use pelham_types::{MemberIndex, MemberSet, frame::Message, peer_protocol::PeerRequest};
use pelham_validator::{Input, RequestId, Transmission};
use rand::Rng;

use super::{Event, Simulation};
use crate::links::LinkChange;

impl Simulation {
    fn can_reach(&self, from: MemberIndex, to: MemberIndex) -> bool {
        self.machines[usize::from(to)].is_active()
            && !self.cut_off.contains(from)
            && !self.cut_off.contains(to)
            && !self
                .blocked
                .iter()
                .any(|(senders, recipients)| senders.contains(from) && recipients.contains(to))
    }

    fn draw_delay_us(&mut self, from: MemberIndex, to: MemberIndex) -> u64 {
        let delay_us = self.links.get_mut(from, to).delay_us;
        let is_lost = self.scenario.loss_probability > 0.0
            && self.rng.random_bool(self.scenario.loss_probability);
        if is_lost { 3 * delay_us + self.rng.random_range(0..50_000) } else { delay_us }
    }

    /// Sends one frame to each recipient at `at_us`. Those for `unreached` wait in the backlog.
    pub(super) fn transmit_frames(
        &mut self,
        from: MemberIndex,
        at_us: u64,
        transmission: Transmission,
        unreached: MemberSet,
    ) {
        let mut direct = transmission.direct.into_iter().peekable();
        for to in transmission.recipients.iter() {
            let mut messages = transmission.shared.clone();
            messages
                .extend(std::iter::from_fn(|| Some(direct.next_if(|(peer, _)| *peer == to)?.1)));
            let can_reach = self.can_reach(from, to) && !unreached.contains(to);
            let link = self.links.get_mut(from, to);
            if link.is_up && can_reach && link.backlog.is_empty() {
                self.send_frame(from, to, at_us, messages);
            } else if link.is_up {
                link.backlog.push(messages);
            }
        }
    }

    fn send_frame(
        &mut self,
        from: MemberIndex,
        to: MemberIndex,
        at_us: u64,
        messages: Vec<Message>,
    ) {
        let arrival_us = at_us + self.draw_delay_us(from, to);
        let link = self.links.get_mut(from, to);
        link.last_delivery_us = link.last_delivery_us.max(arrival_us);
        let (arrival_us, session) = (link.last_delivery_us, link.session);
        self.schedule_event(arrival_us, Event::Frame { from, to, session, messages });
    }

    pub(super) fn probe_links(&mut self) {
        let members = self.scenario.bounds.iter_members();
        for from in members.clone() {
            if !self.get_machine(from).is_active() {
                continue;
            }
            for to in members.clone().filter(|to| *to != from) {
                let is_answering = self.can_reach(from, to) && self.can_reach(to, from);
                let link = self.links.get_mut(from, to);
                // What a probe finds is known one round trip later.
                let at_us = self.now_us + 2 * link.delay_us;
                match link.probe(self.now_us, is_answering) {
                    Some(LinkChange::Up) => {
                        link.last_delivery_us = link.last_delivery_us.max(at_us + link.delay_us);
                        self.deliver_input(from, Input::LinkUp(to));
                    }
                    Some(LinkChange::Down) => self.deliver_input(from, Input::LinkDown(to)),
                    Some(LinkChange::Resumed(frames)) => {
                        frames
                            .into_iter()
                            .for_each(|messages| self.send_frame(from, to, at_us, messages));
                    }
                    None => {}
                }
            }
        }
    }

    pub(super) fn send_request(
        &mut self,
        from: MemberIndex,
        to: MemberIndex,
        id: RequestId,
        request: PeerRequest,
    ) {
        let (at_us, incarnation) =
            (self.now_us + self.draw_delay_us(from, to), self.get_machine(from).incarnation);
        self.schedule_event(at_us, Event::Request { from, incarnation, to, id, request });
    }

    pub(super) fn answer_request(
        &mut self,
        from: MemberIndex,
        incarnation: u64,
        to: MemberIndex,
        id: RequestId,
        request: &PeerRequest,
    ) {
        if self.can_reach(from, to)
            && self.can_reach(to, from)
            && let Some(process) = self.get_machine(to).get_active_process()
        {
            let mut response = Some(process.store.handle_peer_request(request));
            if let Some(strategy) = self.scenario.strategy.filter(|_| self.byzantine.contains(to)) {
                response = response
                    .and_then(|response| corrupt_response(strategy, response, &mut self.rng));
            }
            let Some(response) = response else { return };
            let input = Input::Response(id, response);
            let at_us = self.now_us + self.draw_delay_us(to, from);
            self.schedule_event(at_us, Event::Input { to: from, incarnation, input });
        }
    }
}
