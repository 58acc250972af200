//! The requests of a flood. Its transfers have amount 0, or 1 if they are to settle.

use std::sync::Arc;

use pelham_adversary::WithdrawnCopies;
use pelham_config::ClientCredentials;
use pelham_crypto::hash_value;
use pelham_types::{
    AccountId, Bundle, Instruction, TransferId, ValidatorIndex,
    client_protocol::{ClientRequest, Cursor, MAX_PAGE_BLOCKS},
};

use super::FloodKind;
use crate::system::get_unix_us;

/// The weight that a read counts toward `--flood-rate`.
const READ_WEIGHT: usize = 100;
/// Fewer heights than any run certifies in a second, so that reads name heights that exist.
const HEIGHTS_PER_SECOND: u64 = 3;
/// A `retries` bank submits one new transfer in each such interval, to retry it later.
const ORIGINAL_INTERVAL_US: u64 = 20_000;
/// The age from which a transfer is retried.
const RETRY_AGE_US: u64 = 2_000_000;
const RETRIES_PER_BUNDLE: usize = 64;
const PAYMENTS_PER_BUNDLE: usize = 64;
/// The time from a bundle's queuing at the bank's own validator to its copies: 100 ms after the seal.
const COPY_DELAY_MS: u64 = 150;

/// Builds one bank's requests for one gateway.
pub struct RequestSource {
    pub credentials: Arc<ClientCredentials>,
    pub gateway: ValidatorIndex,
    kind: FloodKind,
    start_us: u64,
    /// The sequence number of the next original for this gateway. The gateways take turns.
    next_original: u64,
    gateway_count: u64,
    /// A bundle without payloads, whose chunk root fits every bundle of the flood.
    template: Bundle,
    copies: WithdrawnCopies,
}

impl RequestSource {
    pub fn new(
        kind: FloodKind,
        credentials: Arc<ClientCredentials>,
        gateway: ValidatorIndex,
        gateway_count: usize,
        start_us: u64,
    ) -> Self {
        let ClientCredentials { network, member, .. } = &*credentials;
        let key = credentials.get_signing_key();
        let currency = network.genesis.currencies[0].code;
        let byzantine =
            (gateway_count..network.bounds.validator_count).map(|index| AccountId(index as u16));
        let mut others = byzantine
            .clone()
            .filter(|other| other > member)
            .chain(byzantine.filter(|other| other < member));
        let creditor =
            others.next().filter(|_| kind == FloodKind::Settling).unwrap_or(AccountId(0));
        let amount = (kind == FloodKind::Settling).into();
        let instruction = Instruction::new(TransferId::nil(), creditor, currency, amount, &[]);
        let template = Bundle::sign(network, *member, key, u64::MAX, vec![instruction], &[]);
        let (next_original, gateway_count) = (gateway.into(), gateway_count as u64);
        let copies = WithdrawnCopies::default();
        Self {
            credentials,
            gateway,
            kind,
            start_us,
            next_original,
            gateway_count,
            template,
            copies,
        }
    }

    /// Returns the next request and its weight, if one is due.
    pub fn build_request(&mut self) -> Option<(ClientRequest, usize)> {
        let elapsed_us = get_unix_us().saturating_sub(self.start_us);
        Some(match self.kind {
            FloodKind::Settling => {
                self.build_submission(rand::random_iter().take(PAYMENTS_PER_BUNDLE))
            }
            FloodKind::SealedCopies => {
                let credentials @ ClientCredentials { network, member, .. } = &*self.credentials;
                let key = credentials.get_signing_key();
                let unix_ms = get_unix_us() / 1000 - COPY_DELAY_MS;
                build_submit(self.copies.poll_bundle(network, (*member, key), unix_ms)?.bundle)
            }
            FloodKind::Junk => self.build_submission([rand::random()]),
            FloodKind::Reads => (self.build_read(elapsed_us), READ_WEIGHT),
            FloodKind::Retries if self.next_original * ORIGINAL_INTERVAL_US <= elapsed_us => {
                self.next_original += self.gateway_count;
                self.build_submission([self.next_original - self.gateway_count])
            }
            FloodKind::Retries => {
                let newest = elapsed_us.saturating_sub(RETRY_AGE_US) / ORIGINAL_INTERVAL_US;
                let old_count = newest as usize + 1;
                let retry_count = old_count.min(RETRIES_PER_BUNDLE);
                let sequences = rand::seq::index::sample(&mut rand::rng(), old_count, retry_count);
                self.build_submission(sequences.into_iter().map(|sequence| sequence as u64))
            }
        })
    }

    fn build_submission(&self, sequences: impl IntoIterator<Item = u64>) -> (ClientRequest, usize) {
        let build_instruction =
            |sequence| Instruction { id: derive_id(sequence), ..self.template.instructions[0] };
        let instructions = sequences.into_iter().map(build_instruction).collect();
        let mut bundle = Bundle { instructions, ..self.template.clone() };
        let ClientCredentials { network, .. } = &*self.credentials;
        let key = self.credentials.get_signing_key();
        bundle.signature = key.sign(&bundle.compute_digest(&network.id));
        build_submit(bundle)
    }

    fn build_read(&self, elapsed_us: u64) -> ClientRequest {
        let height = 1 + rand::random_range(0..=elapsed_us * HEIGHTS_PER_SECOND / 1_000_000);
        let (debtor, min_height) = (self.credentials.member, 0);
        match rand::random_range(0..3) {
            0 => ClientRequest::Lookup { debtor, id: derive_id(rand::random()), min_height },
            1 => ClientRequest::Balances { height: Some(height), min_height },
            _ => {
                let (from, block_count) = (Cursor { height, position: 0 }, MAX_PAGE_BLOCKS as u16);
                ClientRequest::Entries { from, block_count, min_height }
            }
        }
    }
}

fn build_submit(bundle: Bundle) -> (ClientRequest, usize) {
    let weight = bundle.get_weight() as usize;
    (ClientRequest::Submit { bundle, payloads: Vec::new().into() }, weight)
}

/// Returns an id that looks random, like a UETR.
fn derive_id(sequence: u64) -> TransferId {
    let digest = hash_value("flood-id", &sequence).0;
    TransferId::from_bytes(std::array::from_fn(|index| digest[index]))
}
