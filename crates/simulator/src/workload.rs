//! Clients that submit bundles and resubmit them until they are certified.

use std::{collections::BTreeMap, sync::Arc};

use pelham_crypto::signature::SigningKey;
use pelham_types::{
    Bundle, EncodedBundle, Entry, Instruction, MemberIndex, Network, OPERATOR, TransferId,
};
use rand::Rng;

use crate::Violation;

/// A bundle without an outcome is sent to another gateway after this long.
const RESUBMIT_INTERVAL_US: u64 = 1_000_000;

struct PendingBundle {
    encoded: Arc<EncodedBundle>,
    submitted_at_us: u64,
    resubmit_at_us: u64,
}

/// The clients of all members.
pub(crate) struct Workload {
    network: Arc<Network>,
    client_keys: Vec<SigningKey>,
    operator_key: SigningKey,
    pending: Vec<PendingBundle>,
    entries: BTreeMap<(MemberIndex, TransferId), Entry>,
    pub latencies_us: Vec<u64>,
}

impl Workload {
    pub fn new(
        network: Arc<Network>,
        client_keys: Vec<SigningKey>,
        operator_key: SigningKey,
    ) -> Self {
        let (pending, entries, latencies_us) = Default::default();
        Self { network, client_keys, operator_key, pending, entries, latencies_us }
    }

    /// Creates a bundle. Some are fundings, and some repeat or contradict an earlier transfer ID.
    pub fn create_bundle(&mut self, rng: &mut impl Rng, now_us: u64) {
        let members = self.network.bounds.iter_members();
        let debtor =
            if rng.random_ratio(1, 4) { OPERATOR } else { rng.random_range(members.clone()) };
        let key = self.client_keys.get(usize::from(debtor)).unwrap_or(&self.operator_key);
        let (mut instructions, mut payloads) = (Vec::new(), Vec::new());
        for index in 0..rng.random_range(1..4) {
            let is_repeat = index > 0 && rng.random_ratio(1, 4);
            let id = TransferId::from_u128(if is_repeat {
                rng.random_range(0..4)
            } else {
                rng.random()
            });
            let payload = vec![rng.random(); rng.random_range(0..100)];
            let (creditor, currency) =
                (rng.random_range(members.clone()), self.network.genesis.currencies[0].code);
            instructions.push(Instruction::new(
                id,
                creditor,
                currency,
                rng.random_range(1..100),
                &payload,
            ));
            payloads.extend(payload);
        }
        let bundle = Bundle::sign(&self.network, debtor, key, u64::MAX, instructions, &payloads);
        let encoded = Arc::new(
            EncodedBundle::new(&self.network, bundle, &payloads).expect("the bundle is valid"),
        );
        self.pending.push(PendingBundle {
            encoded,
            submitted_at_us: now_us,
            resubmit_at_us: now_us,
        });
    }

    /// Offers each due bundle to `submit`, which returns whether a gateway accepted it.
    pub fn submit_bundles(
        &mut self,
        now_us: u64,
        mut submit: impl FnMut(Arc<EncodedBundle>) -> bool,
    ) {
        for pending in self.pending.iter_mut().filter(|pending| pending.resubmit_at_us <= now_us) {
            if submit(pending.encoded.clone()) {
                pending.resubmit_at_us = now_us + RESUBMIT_INTERVAL_US;
            }
        }
    }

    /// Records the entries of the next certified block.
    pub fn add_entries(&mut self, now_us: u64, entries: &[Entry]) -> Result<(), Violation> {
        for entry in entries {
            if self.entries.insert((entry.debtor, entry.instruction.id), *entry).is_some() {
                return Err(Violation::DuplicateTransfer(entry.debtor, entry.instruction.id));
            }
        }
        self.pending.retain(|PendingBundle { encoded, submitted_at_us, .. }| {
            let has_entry = |instruction: &Instruction| {
                self.entries.contains_key(&(encoded.bundle.debtor, instruction.id))
            };
            let is_complete = encoded.bundle.instructions.iter().all(has_entry);
            self.latencies_us.extend(is_complete.then_some(now_us - submitted_at_us));
            !is_complete
        });
        Ok(())
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }
}
