//! The search for a new highest certificate, which runs on a worker thread.

use std::{cmp::Reverse, sync::Arc};

use pelham_consensus::ShareSet;
use pelham_types::{CertifiedHeader, Cryptography, Header, MemberSet, Network, ValidatorIndex};

/// A copy of the unverified certificates and shares above the highest certificate.
pub(super) struct CertificateSearch {
    pub network: Arc<Network>,
    pub cryptography: Arc<dyn Cryptography>,
    /// Peers' certificates, each with its sender.
    pub claims: Vec<(ValidatorIndex, CertifiedHeader)>,
    /// The headers with q shares, in ascending order.
    pub shares: Vec<(Header, ShareSet)>,
    pub faulty: MemberSet,
}

pub(super) struct SearchResult {
    pub certified: Option<CertifiedHeader>,
    /// Includes the sender of each invalid certificate or share that the search has examined.
    pub faulty: MemberSet,
}

impl CertificateSearch {
    /// Verifying a peer's certificate costs less than combining shares, so it is tried first.
    pub fn find_certificate(mut self) -> SearchResult {
        let certified = self.verify_highest_claim().or_else(|| self.combine_highest_header());
        SearchResult { certified, faulty: self.faulty }
    }

    fn verify_highest_claim(&mut self) -> Option<CertifiedHeader> {
        self.claims.sort_by_key(|(_, claim)| Reverse(claim.header.height));
        for &(peer, claim) in &self.claims {
            let message = claim.header.compute_digest(&self.network.id);
            if self.cryptography.verify_certificate(&message, &claim.certificate) {
                return Some(claim);
            }
            self.faulty.insert(peer);
        }
        None
    }

    fn combine_highest_header(&mut self) -> Option<CertifiedHeader> {
        let quorum = self.network.bounds.quorum;
        self.shares.iter_mut().rev().find_map(|(header, shares)| {
            let message = header.compute_digest(&self.network.id);
            let certificate =
                shares.combine(&*self.cryptography, &message, quorum, &mut self.faulty)?;
            Some(CertifiedHeader { header: *header, certificate })
        })
    }
}
