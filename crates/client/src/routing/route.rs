//! Where one bundle has been sent, and what gateways have reported about it.

use pelham_types::{Height, MemberIndex, MemberSet};

use super::{BundleId, gateway::Fault};

pub(super) struct Route {
    pub id: BundleId,
    pub weight: u32,
    pub has_started: bool,
    pub attempt: Attempt,
    pub hedge_count: u32,
    pub is_disseminated: bool,
    /// The carriers of the current attempt whose connections are still open.
    pub carriers: MemberSet,
    /// Every gateway that received the bundle and did not refuse it.
    pub all_carriers: MemberSet,
    /// The gateways that will send the receipts on their current connections.
    pub watchers: MemberSet,
    pub witness: Option<Witness>,
    /// The carriers whose copies are known to be in the block.
    pub confirmed_carriers: MemberSet,
    pub blamed_carriers: MemberSet,
    /// The witness whose missing report caused a hedge, until that report arrives.
    pub blamed_witness: Option<MemberIndex>,
}

/// The time and the certified height at which a set of carriers got the bundle.
#[derive(Clone, Copy, Default)]
pub(super) struct Attempt {
    pub time_ms: u64,
    pub height: Height,
}

#[derive(Clone, Copy)]
pub(super) struct Witness {
    pub gateway: MemberIndex,
    pub since_ms: u64,
}

impl Route {
    pub fn new(id: BundleId, weight: u32) -> Self {
        Self {
            id,
            weight,
            has_started: false,
            attempt: Attempt::default(),
            hedge_count: 0,
            is_disseminated: false,
            carriers: MemberSet::default(),
            all_carriers: MemberSet::default(),
            watchers: MemberSet::default(),
            witness: None,
            confirmed_carriers: MemberSet::default(),
            blamed_carriers: MemberSet::default(),
            blamed_witness: None,
        }
    }

    pub fn start_attempt(&mut self, time_ms: u64, height: Height) {
        self.has_started = true;
        self.attempt = Attempt { time_ms, height };
        self.carriers = MemberSet::default();
    }

    pub fn add_carrier(&mut self, gateway: MemberIndex) {
        self.carriers.insert(gateway);
        self.all_carriers.insert(gateway);
        self.watchers.insert(gateway);
        self.witness.take_if(|witness| witness.gateway == gateway);
    }

    /// Returns whether `gateway` still needs an `Await`.
    pub fn set_witness(&mut self, gateway: MemberIndex, since_ms: u64) -> bool {
        self.witness = Some(Witness { gateway, since_ms });
        self.watchers.insert(gateway)
    }

    /// Records that `gateway` will not answer its request.
    pub fn forget_request(&mut self, gateway: MemberIndex) {
        self.carriers.remove(gateway);
        self.watchers.remove(gateway);
        self.witness.take_if(|witness| witness.gateway == gateway);
    }

    pub fn record_refusal(&mut self, gateway: MemberIndex) {
        self.forget_request(gateway);
        self.all_carriers.remove(gateway);
    }

    /// A carrier's own report does not count: it could hide that it dropped the bundle.
    pub fn record_dissemination(&mut self, reporter: MemberIndex) {
        self.blamed_witness.take_if(|witness| *witness == reporter);
        self.is_disseminated |= self.watchers.contains(reporter)
            && !self.carriers.contains(reporter)
            && !self.blamed_carriers.contains(reporter);
    }

    /// Returns the carriers that the report confirms. No gateway confirms itself.
    pub fn record_carriers(&mut self, reporter: MemberIndex, carriers: MemberSet) -> MemberSet {
        let mut confirmed = carriers.intersect(&self.all_carriers);
        confirmed.remove(reporter);
        confirmed.iter().for_each(|gateway| _ = self.confirmed_carriers.insert(gateway));
        confirmed
    }

    /// Returns what the gateways of a finished bundle did wrong.
    pub fn list_faults(&self) -> impl Iterator<Item = (MemberIndex, Fault)> {
        let unconfirmed = self.all_carriers.subtract(&self.confirmed_carriers);
        let carrier_faults = unconfirmed.iter().map(|gateway| {
            let is_blamed = self.blamed_carriers.contains(gateway);
            (gateway, if is_blamed { Fault::Undelivered } else { Fault::FailedTrial })
        });
        carrier_faults.chain(self.blamed_witness.map(|gateway| (gateway, Fault::MissingReport)))
    }
}
