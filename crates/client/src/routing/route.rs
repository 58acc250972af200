//! Where one bundle has been sent, and what gateways have reported about it.

use pelham_types::{Height, MemberIndex, MemberSet};

use super::{BundleId, gateway::Fault};

pub(super) struct Route {
    pub id: BundleId,
    pub weight: u32,
    pub has_started: bool,
    pub attempt: Attempt,
    pub hedge_count: u32,
    pub refusal_count: u32,
    /// The time before which a refused bundle is not submitted again.
    pub retry_at_ms: u64,
    /// The furthest stage that the witnesses have reported since their reports were last discarded.
    pub stage: Stage,
    /// The witnesses whose report of [`Stage::Available`] counted in this attempt, and earlier.
    pub guarantors: MemberSet,
    earlier_guarantors: MemberSet,
    /// The times that the current attempt's receipt was overdue although the bundle was available.
    pub overdue_count: u32,
    /// The carriers of the current attempt whose connections are still open.
    pub carriers: MemberSet,
    /// Every gateway that received the bundle and did not refuse it.
    pub all_carriers: MemberSet,
    /// Those of `all_carriers` that have not closed their connection, and may still have it.
    pub holders: MemberSet,
    /// The gateways that will send the receipts on their current connections.
    pub watchers: MemberSet,
    pub witness: Option<Witness>,
    /// The weight that hedges and failovers have charged to the budget.
    pub hedge_weight: u32,
    /// The carriers that another gateway has seen in the block, and those that one has not.
    affirmed_carriers: MemberSet,
    denied_carriers: MemberSet,
    reporters: MemberSet,
    /// The carriers of attempts before the current one.
    earlier_carriers: MemberSet,
    pub blamed_carriers: MemberSet,
    /// The witness that was replaced for lack of a report, until that report arrives.
    pub blamed_witness: Option<MemberIndex>,
    pub has_second_witness: bool,
    /// The watchers at the time when the witnesses' reports were last discarded.
    pub doubted_watchers: MemberSet,
    pub is_doubted: bool,
    /// Whether the current attempt's availability has been put to another witness.
    pub is_confirming: bool,
    /// Whether the report of `stage` came from a trusted gateway.
    pub is_reporter_trusted: bool,
}

/// How far a bundle has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Stage {
    Submitted,
    /// It is in a batch. That batch fails if its author withholds it or is silenced.
    Disseminated,
    /// A quorum holds the batch, so another copy would not be executed sooner.
    Available,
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
            refusal_count: 0,
            retry_at_ms: 0,
            stage: Stage::Submitted,
            guarantors: MemberSet::default(),
            earlier_guarantors: MemberSet::default(),
            overdue_count: 0,
            carriers: MemberSet::default(),
            all_carriers: MemberSet::default(),
            holders: MemberSet::default(),
            watchers: MemberSet::default(),
            witness: None,
            hedge_weight: 0,
            affirmed_carriers: MemberSet::default(),
            denied_carriers: MemberSet::default(),
            reporters: MemberSet::default(),
            earlier_carriers: MemberSet::default(),
            blamed_carriers: MemberSet::default(),
            blamed_witness: None,
            has_second_witness: false,
            doubted_watchers: MemberSet::default(),
            is_doubted: false,
            is_confirming: false,
            is_reporter_trusted: false,
        }
    }

    pub fn start_attempt(&mut self, time_ms: u64, height: Height) {
        self.has_started = true;
        self.attempt = Attempt { time_ms, height };
        self.earlier_guarantors = std::mem::take(&mut self.guarantors);
        self.overdue_count = 0;
        (self.is_confirming, self.has_second_witness) = (false, false);
        self.earlier_carriers = self.all_carriers;
        self.carriers = MemberSet::default();
    }

    pub fn add_carrier(&mut self, gateway: MemberIndex) {
        self.carriers.insert(gateway);
        self.all_carriers.insert(gateway);
        self.holders.insert(gateway);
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

    /// Records that `gateway` has probably lost the bundle, as it does when it restarts.
    pub fn record_loss(&mut self, gateway: MemberIndex) {
        self.forget_request(gateway);
        self.holders.remove(gateway);
    }

    /// Returns whether `gateway` was the last carrier, so that the bundle needs another upload.
    pub fn record_refusal(&mut self, gateway: MemberIndex) -> bool {
        let is_last = self.carriers.contains(gateway) && self.carriers.len() == 1;
        self.record_loss(gateway);
        self.all_carriers.remove(gateway);
        self.refusal_count += u32::from(is_last);
        is_last
    }

    /// Returns whether the report raises `stage`. A carrier's own does not: it could hide that it
    /// dropped the bundle.
    pub fn record_stage(&mut self, reporter: MemberIndex, stage: Stage) -> bool {
        self.blamed_witness.take_if(|witness| *witness == reporter);
        let is_raised = stage > self.stage
            && self.watchers.contains(reporter)
            && !self.carriers.contains(reporter)
            && !self.blamed_carriers.contains(reporter)
            && !self.doubted_watchers.contains(reporter);
        if is_raised {
            self.stage = stage;
            if stage == Stage::Available {
                self.guarantors.insert(reporter);
            }
        }
        is_raised
    }

    /// Discards the witnesses' reports, so that another witness is asked.
    pub fn discard_reports(&mut self) {
        (self.stage, self.witness) = (Stage::Submitted, None);
        (self.is_doubted, self.doubted_watchers) = (true, self.watchers);
    }

    /// Records which carriers' copies `reporter` saw in the block. Its own does not count.
    pub fn record_carriers(&mut self, reporter: MemberIndex, carriers: MemberSet) {
        if self.watchers.contains(reporter) {
            self.reporters.insert(reporter);
            for gateway in self.all_carriers.iter().filter(|&gateway| gateway != reporter) {
                if carriers.contains(gateway) {
                    self.affirmed_carriers.insert(gateway);
                } else {
                    self.denied_carriers.insert(gateway);
                }
            }
        }
    }

    pub fn has_all_reports(&self) -> bool {
        self.watchers.subtract(&self.reporters).is_empty()
    }

    /// Returns the carriers that delivered a finished bundle. One denial outweighs any number of
    /// affirmations, so colluding gateways cannot vouch for each other past an honest one.
    pub fn get_confirmed_carriers(&self) -> MemberSet {
        if self.all_carriers.len() == 1 {
            return self.all_carriers;
        }
        self.affirmed_carriers.subtract(&self.denied_carriers)
    }

    /// Returns whether a finished bundle owes its execution to a hedge or a failover.
    pub fn is_rescued(&self) -> bool {
        !self.affirmed_carriers.is_empty()
            && self.earlier_carriers.intersect(&self.get_confirmed_carriers()).is_empty()
    }

    /// Returns what the gateways of a finished bundle did wrong.
    pub fn list_faults(&self) -> impl Iterator<Item = (MemberIndex, Fault)> {
        let unconfirmed = self.all_carriers.subtract(&self.get_confirmed_carriers());
        let carrier_faults = unconfirmed.iter().map(|gateway| {
            let is_blamed = self.blamed_carriers.contains(gateway);
            (gateway, if is_blamed { Fault::Undelivered } else { Fault::FailedTrial })
        });
        let liars = if self.is_rescued() { self.earlier_guarantors } else { MemberSet::default() };
        (carrier_faults.chain(liars.iter().map(|gateway| (gateway, Fault::FalseReport))))
            .chain(self.blamed_witness.map(|gateway| (gateway, Fault::MissingReport)))
    }
}
