//! Sends a validator that has just been cut off what it needs to take its next step with the others.
//!
//! Under full attack every step needs it. Without these messages it would first wait for the others'
//! votes or header shares, which costs one more trip.

use pelham_types::{
    Header, MemberSet, ValidatorIndex,
    frame::{AvailabilityMessage, Message},
};

use super::Validator;
use crate::outbox::Outbox;

impl Validator {
    /// Returns the recent voters that have missed a step, unless the round can spare them.
    fn list_laggards(&self) -> MemberSet {
        if self.peers.has_spare_voters {
            return MemberSet::default();
        }
        self.peers.list_laggards(self.pace.get_voted_round())
    }

    /// Returns the earlier READYs that laggards need to vote for this round's proposals. Those omit
    /// the batches of their ancestors.
    pub(super) fn repeat_readies(&self) -> Vec<(ValidatorIndex, AvailabilityMessage)> {
        let laggards = self.list_laggards();
        if laggards.is_empty() {
            return Vec::new();
        }
        let mut ids = self.availability.list_recent_readies();
        self.consensus
            .get_chain()
            .remove_included(self.consensus.get_notarization().block, &mut ids);
        self.availability.repeat_readies(&ids, laggards)
    }

    /// Sends the `header` that this validator has computed, if its block still awaits a notarization.
    /// Laggards cannot execute that block in time, but may sign a header that f + 1 peers have sent.
    pub(super) fn send_header(&self, header: Header, outbox: &mut Outbox) {
        if header.height == self.consensus.get_round() && self.restart.is_signing() {
            outbox.push_shared(self.list_laggards(), vec![Message::Header(Box::new(header))]);
        }
    }
}
