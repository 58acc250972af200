//! Which validators of the whole cluster should be down, and why.

use std::collections::BTreeSet;

use pelham_types::{MemberSet, ValidatorIndex};

use crate::{
    options::SilenceMethod,
    system::{Filter, Link},
};

#[derive(Clone, Debug)]
pub struct FleetState {
    pub killed: MemberSet,
    pub paused: MemberSet,
    /// Validators that are stopped for a moment to take CPU time from them. They are not silenced.
    pub throttled: MemberSet,
    pub filter: Filter,
    /// Validators that were started again and are not ready yet.
    pub restarting: MemberSet,
    /// Validators with a skewed clock or a full disk, until they are killed.
    pub impaired: MemberSet,
    /// The validators that the attacker would silence, in order of priority.
    pub targets: Vec<ValidatorIndex>,
    /// A target that occurs here loses only these links.
    pub target_links: BTreeSet<Link>,
    honest: MemberSet,
    silenced_count: usize,
    method: SilenceMethod,
}

impl FleetState {
    pub fn new(honest: MemberSet, silenced_count: usize, method: SilenceMethod) -> Self {
        let (killed, paused, filter, restarting, impaired, targets) = Default::default();
        Self {
            killed,
            paused,
            filter,
            restarting,
            impaired,
            targets,
            target_links: BTreeSet::new(),
            throttled: MemberSet::default(),
            honest,
            silenced_count,
            method,
        }
    }

    /// Returns the honest validators that faults or the attacker keep from taking part.
    pub fn collect_silenced(&self) -> MemberSet {
        unite_sets(&[self.collect_faulted(), self.collect_victims()])
    }

    /// Returns the validators whose processes should be stopped.
    pub fn collect_stopped(&self) -> MemberSet {
        unite_sets(&[self.paused, self.throttled, self.collect_victims_of(SilenceMethod::Pause)])
    }

    pub fn build_filter(&self) -> Filter {
        let victims = self.collect_victims_of(SilenceMethod::Cut);
        let links = self.target_links.iter().filter(|(victim, _)| victims.contains(*victim));
        let whole_victims = victims.subtract(&links.clone().map(|(victim, _)| *victim).collect());
        Filter {
            outbound_cut: unite_sets(&[self.filter.outbound_cut, whole_victims]),
            inbound_cut: unite_sets(&[self.filter.inbound_cut, whole_victims]),
            cut_links: links.copied().collect(),
            ..self.filter
        }
    }

    fn collect_faulted(&self) -> MemberSet {
        let Self { killed, paused, ref filter, restarting, impaired, .. } = *self;
        unite_sets(&[killed, paused, filter.outbound_cut, filter.inbound_cut, restarting, impaired])
            .intersect(&self.honest)
    }

    /// Returns the first targets, as many as the faults leave room for.
    fn collect_victims(&self) -> MemberSet {
        let faulted = self.collect_faulted();
        let targets = self.targets.iter().copied().filter(|target| !faulted.contains(*target));
        targets.take(self.silenced_count.saturating_sub(faulted.len())).collect()
    }

    fn collect_victims_of(&self, method: SilenceMethod) -> MemberSet {
        if self.method == method { self.collect_victims() } else { MemberSet::default() }
    }
}

fn unite_sets(sets: &[MemberSet]) -> MemberSet {
    sets.iter().flat_map(MemberSet::iter).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faults_on_honest_validators_reduce_the_attackers_allowance() {
        let mut state =
            FleetState::new(ValidatorIndex::iter_first(9).collect(), 3, SilenceMethod::Cut);
        state.targets =
            vec![ValidatorIndex(4), ValidatorIndex(5), ValidatorIndex(6), ValidatorIndex(7)];
        state.killed.insert(ValidatorIndex(11));
        assert_eq!(
            state.build_filter().outbound_cut,
            MemberSet::from_iter([4, 5, 6].map(ValidatorIndex))
        );
        state.restarting.insert(ValidatorIndex(0));
        state.paused.insert(ValidatorIndex(4));
        assert_eq!(state.build_filter().inbound_cut, MemberSet::from_iter([5].map(ValidatorIndex)));
        assert_eq!(state.collect_stopped(), MemberSet::from_iter([4].map(ValidatorIndex)));
        assert_eq!(state.collect_silenced(), MemberSet::from_iter([0, 4, 5].map(ValidatorIndex)));
    }
}
