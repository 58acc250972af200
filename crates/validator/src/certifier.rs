//! Signs headers and combines settlement certificates.
//!
//! A validator signs the headers that it has computed. It also co-signs a header that f + 1 peers
//! have signed, because one of them is honest: otherwise certificates would stop whenever the
//! attacker swaps a current validator for one that is behind on execution. It halts if its own
//! result later differs.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use pelham_consensus::ShareSet;
use pelham_crypto::threshold::SignatureShare;
use pelham_types::{
    CertifiedHeader, Cryptography, Header, Height, MemberIndex, MemberSet, Network, frame::Message,
};

use crate::ValidatorError;

/// The number of each validator's most recent shares that are kept.
const SHARES_PER_VALIDATOR: usize = 16;
/// After a burst of blocks only the newest are signed. A later certificate covers the others.
const MAX_SHARES_PER_FRAME: usize = 4;
/// Bounds the headers kept for comparison. The executor also compares every certified header.
const MAX_KNOWN_HEADERS: usize = 256;

/// The header shares and certificates of one validator.
pub(crate) struct Certifier {
    network: Arc<Network>,
    own_index: MemberIndex,
    cryptography: Arc<dyn Cryptography>,
    /// The shares on headers above the highest certificate.
    shares: BTreeMap<Header, ShareSet>,
    /// Each validator's most recent shares, oldest first.
    recent_shares: Vec<VecDeque<(Header, SignatureShare)>>,
    /// Headers that this validator computed or that f + 1 validators signed.
    known_headers: BTreeMap<Height, Header>,
    unsigned: BTreeMap<Height, Header>,
    /// Each peer's latest certificate, unverified.
    claims: BTreeMap<MemberIndex, CertifiedHeader>,
    highest: Option<CertifiedHeader>,
    is_highest_sent: bool,
    diverged_height: Option<Height>,
    faulty: MemberSet,
}

impl Certifier {
    pub fn new(
        network: Arc<Network>,
        own_index: MemberIndex,
        cryptography: Arc<dyn Cryptography>,
    ) -> Self {
        Self {
            recent_shares: vec![VecDeque::new(); network.bounds.validator_count],
            network,
            own_index,
            cryptography,
            shares: BTreeMap::new(),
            known_headers: BTreeMap::new(),
            unsigned: BTreeMap::new(),
            claims: BTreeMap::new(),
            highest: None,
            is_highest_sent: true,
            diverged_height: None,
            faulty: MemberSet::default(),
        }
    }

    pub fn get_certified_height(&self) -> Height {
        self.highest.map_or(0, |certified| certified.header.height)
    }

    pub fn get_faulty(&self) -> MemberSet {
        self.faulty
    }

    /// Fails if this validator's result contradicts that of f + 1 validators.
    pub fn check_divergence(&self) -> Result<(), ValidatorError> {
        self.diverged_height.map_or(Ok(()), |height| Err(ValidatorError::Diverged(height)))
    }

    /// Queues a header that an honest validator has computed, for signing.
    pub fn add_known_header(&mut self, header: Header) {
        match self.known_headers.insert(header.height, header) {
            Some(known) if known != header => self.diverged_height = Some(header.height),
            None if header.height > self.get_certified_height() => {
                self.unsigned.insert(header.height, header);
            }
            _ => {}
        }
        if self.known_headers.len() > MAX_KNOWN_HEADERS {
            self.known_headers.pop_first();
        }
        if self.unsigned.len() > MAX_SHARES_PER_FRAME {
            self.unsigned.pop_first();
        }
    }

    /// Records a share. Returns whether it is the one that gives `header` f + 1 signers.
    pub fn add_share(
        &mut self,
        signer: MemberIndex,
        header: Header,
        share: SignatureShare,
    ) -> bool {
        if header.height <= self.get_certified_height() {
            return false;
        }
        let shares = self.shares.entry(header).or_default();
        if !shares.insert(signer, share) {
            return false;
        }
        let is_supported = shares.get_signers().len() == self.network.bounds.get_weak_quorum();
        self.recent_shares[usize::from(signer)].push_back((header, share));
        self.evict_oldest_share(signer);
        if is_supported {
            self.add_known_header(header);
        }
        is_supported
    }

    fn evict_oldest_share(&mut self, signer: MemberIndex) {
        let recent = &mut self.recent_shares[usize::from(signer)];
        if recent.len() > SHARES_PER_VALIDATOR
            && let Some((header, _)) = recent.pop_front()
            && let Some(shares) = self.shares.get_mut(&header)
        {
            shares.remove(signer);
            if shares.get_signers().is_empty() {
                self.shares.remove(&header);
            }
        }
    }

    /// Records a peer's certificate, to be verified by [`Certifier::poll_certificate`].
    pub fn add_claim(&mut self, peer: MemberIndex, certified: CertifiedHeader) {
        if certified.header.height > self.get_certified_height() && !self.faulty.contains(peer) {
            self.claims.insert(peer, certified);
        }
    }

    pub fn verify_certificate(&self, certified: &CertifiedHeader) -> bool {
        let message = certified.header.compute_digest(&self.network.id);
        self.cryptography.verify_certificate(&message, &certified.certificate)
    }

    /// Returns whether [`Certifier::poll_certificate`] has anything to try.
    pub fn has_work(&self) -> bool {
        let has_quorum = |shares: &ShareSet| {
            shares.get_signers().subtract(&self.faulty).len() >= self.network.bounds.quorum
        };
        !self.claims.is_empty() || self.shares.values().any(has_quorum)
    }

    /// Returns a new highest certificate. Verifying a peer's costs less than combining shares, so
    /// it is tried first.
    pub fn poll_certificate(&mut self) -> Option<CertifiedHeader> {
        let certified = self.verify_highest_claim().or_else(|| self.combine_highest_header())?;
        let height = certified.header.height;
        (self.highest, self.is_highest_sent) = (Some(certified), false);
        self.shares.retain(|header, _| header.height > height);
        self.claims.retain(|_, claim| claim.header.height > height);
        self.unsigned = self.unsigned.split_off(&(height + 1));
        Some(certified)
    }

    fn verify_highest_claim(&mut self) -> Option<CertifiedHeader> {
        loop {
            let (&peer, &claim) =
                self.claims.iter().max_by_key(|(_, claim)| claim.header.height)?;
            if self.verify_certificate(&claim) {
                return Some(claim);
            }
            self.claims.remove(&peer);
            self.faulty.insert(peer);
        }
    }

    fn combine_highest_header(&mut self) -> Option<CertifiedHeader> {
        let quorum = self.network.bounds.quorum;
        let complete =
            self.shares.iter_mut().filter(|(_, shares)| shares.get_signers().len() >= quorum);
        complete.rev().find_map(|(&header, shares)| {
            let message = header.compute_digest(&self.network.id);
            let certificate =
                shares.combine(&*self.cryptography, &message, quorum, &mut self.faulty)?;
            Some(CertifiedHeader { header, certificate })
        })
    }

    pub fn has_unsent_messages(&self) -> bool {
        !self.unsigned.is_empty() || !self.is_highest_sent
    }

    /// Signs the queued headers, and returns the shares and any new certificate.
    pub fn take_messages(&mut self) -> Vec<Message> {
        let is_sent = std::mem::replace(&mut self.is_highest_sent, true);
        let mut messages = Vec::from_iter(self.build_certificate_message().filter(|_| !is_sent));
        for header in std::mem::take(&mut self.unsigned).into_values() {
            let share = self.cryptography.sign_share(&header.compute_digest(&self.network.id));
            self.add_share(self.own_index, header, share);
            messages.push(Message::HeaderShare(Box::new(header), share));
        }
        messages
    }

    /// Returns the highest certificate and the own shares above it, for a reconnected peer.
    pub fn list_current_messages(&self) -> Vec<Message> {
        let own_shares = self.recent_shares[usize::from(self.own_index)].iter();
        let pending = own_shares.filter(|(header, _)| header.height > self.get_certified_height());
        let pending = pending.map(|&(header, share)| Message::HeaderShare(Box::new(header), share));
        self.build_certificate_message().into_iter().chain(pending).collect()
    }

    fn build_certificate_message(&self) -> Option<Message> {
        self.highest.map(|certified| Message::Certified(Box::new(certified)))
    }
}
