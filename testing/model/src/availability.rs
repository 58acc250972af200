//! Searches every outcome of the ACKs and READYs of one batch name.
//!
//! Messages only accumulate and the rules are monotone, so the final sets cover every order. Honest
//! validators differ only in being timely or impaired, so a state counts each kind. The Byzantine
//! ones store nothing, and send each validator whichever ACKs and READYs suit them. Impaired ones
//! reach whichever validators the attacker chooses.

/// n, f and k, with the protocol's thresholds. The tests weaken one at a time.
#[derive(Clone, Copy, Debug)]
pub struct AvailabilityRules {
    /// n.
    pub validator_count: usize,
    /// f.
    pub byzantine_count: usize,
    /// k.
    pub impaired_count: usize,
    /// The chunks that reconstruct a payload.
    pub data_chunk_count: usize,
    /// The ACKs that make a digest available.
    pub ack_count: usize,
    /// The READYs that make it available.
    pub ready_count: usize,
    /// The ACKs that make it proposable without READYs. The protocol has no such rule.
    pub proposal_ack_count: Option<usize>,
    /// Whether a READY has its digest if the recipient has not ACKed that. ACKs never have one.
    pub are_readies_expanded: bool,
    /// The READYs that make it proposable, counting the validators that are known to be untimely.
    pub proposal_ready_count: usize,
    /// The available digests of one name for which a block's selector has room.
    pub max_digest_count: usize,
}

/// A broken invariant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AvailabilityViolation {
    /// An available digest's payloads do not survive the loss of f + k validators.
    LostPayload,
    /// More than `max_digest_count` digests are available.
    TooManyDigests,
    /// A validator may propose a digest that a timely validator does not find available.
    InvalidProposal,
    /// The timely validators, without `spare_count` of them, do not make a digest available.
    NoProgress,
}

impl AvailabilityRules {
    /// Returns the number of states, if none breaks an invariant.
    pub fn search_states(&self, spare_count: usize) -> Result<usize, AvailabilityViolation> {
        let honest_count = self.validator_count - self.byzantine_count;
        let timely_count = honest_count - self.impaired_count;
        if timely_count - spare_count < self.ack_count || timely_count < self.proposal_ready_count {
            return Err(AvailabilityViolation::NoProgress);
        }
        let iter_counts = || {
            (0..=timely_count)
                .flat_map(|timely| (0..=self.impaired_count).map(move |x| (timely, x)))
        };
        let mut state_count = 0;
        for ackers in iter_counts() {
            // The first honest READY follows from ACKs, or from Byzantine READYs alone.
            let holder_count = ackers.0 + ackers.1;
            let is_available = holder_count + self.byzantine_count >= self.ack_count
                || self.byzantine_count >= self.ready_count;
            if is_available && holder_count < self.data_chunk_count + self.impaired_count {
                return Err(AvailabilityViolation::LostPayload);
            }
            // An honest validator ACKs one digest, so each digest needs its own holders.
            if is_available && honest_count / holder_count > self.max_digest_count {
                return Err(AvailabilityViolation::TooManyDigests);
            }
            for ready_senders in iter_counts().filter(|counts| is_available || *counts == (0, 0)) {
                self.check_proposal(ackers, ready_senders)?;
                state_count += 1;
            }
        }
        Ok(state_count)
    }

    /// Each argument counts the timely and the impaired senders. A proposer may hear all of them and
    /// know all untimely validators. A voter is certain to hear only the timely ones, and to
    /// read short ACKs only if it stores the batch.
    fn check_proposal(
        &self,
        ackers: (usize, usize),
        ready_senders: (usize, usize),
    ) -> Result<(), AvailabilityViolation> {
        let untimely_count = self.byzantine_count + self.impaired_count;
        let ack_count = ackers.0 + ackers.1 + self.byzantine_count;
        let is_proposable = self.proposal_ack_count.is_some_and(|count| ack_count >= count)
            || (ready_senders.0 + ready_senders.1 > self.byzantine_count
                && ready_senders.0 + untimely_count >= self.proposal_ready_count);
        let is_stored_by_all = ackers.0 == self.validator_count - untimely_count;
        let is_valid = (is_stored_by_all && ackers.0 >= self.ack_count)
            || ((is_stored_by_all || self.are_readies_expanded)
                && ready_senders.0 >= self.ready_count);
        (is_valid || !is_proposable).then_some(()).ok_or(AvailabilityViolation::InvalidProposal)
    }
}
