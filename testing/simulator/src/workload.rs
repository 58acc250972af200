//! Clients that submit bundles and resubmit them until they are certified.

use std::{collections::BTreeMap, sync::Arc};

use pelham_crypto::signature::SigningKey;
use pelham_execution::{ExecutedBlock, PayloadCommitment};
use pelham_types::{
    AccountId, Action, Bundle, EncodedBundle, Height, Instruction, Network, OPERATOR, Operation,
    Outcome, ProposedAction, TransferId, ValidatorIndex, client_protocol::Cursor,
};
use rand::{Rng, seq::IndexedRandom};

use crate::{BundleTiming, Violation, deferred_payments::DeferredPayments};

struct PendingBundle {
    encoded: Arc<EncodedBundle>,
    payloads: Vec<u8>,
    submitted_at_us: Option<u64>,
    resubmit_at_us: u64,
    /// The last gateway that accepted it.
    gateway: Option<ValidatorIndex>,
}

/// The clients of all members.
pub(crate) struct Workload {
    network: Arc<Network>,
    client_keys: Vec<SigningKey>,
    pub operator_key: SigningKey,
    pending: Vec<PendingBundle>,
    /// A bundle without an outcome is sent to another gateway after this long.
    resubmit_interval_us: u64,
    certified: Vec<Arc<EncodedBundle>>,
    deferred_payments: DeferredPayments,
    /// The position of each certified transfer.
    pub cursors: BTreeMap<(AccountId, TransferId), Cursor>,
    /// The highest height among `cursors`.
    pub last_entry_height: Height,
    /// Each bundle that has a certified entry.
    pub payloads: Vec<PayloadCommitment>,
    pub timings: Vec<BundleTiming>,
}

impl Workload {
    pub fn new(
        network: Arc<Network>,
        client_keys: Vec<SigningKey>,
        operator_key: SigningKey,
        resubmit_interval_us: u64,
    ) -> Self {
        let (pending, certified, cursors, payloads, timings) = Default::default();
        Self {
            network,
            client_keys,
            operator_key,
            pending,
            resubmit_interval_us,
            certified,
            deferred_payments: DeferredPayments::default(),
            cursors,
            last_entry_height: 0,
            payloads,
            timings,
        }
    }

    /// Creates a bundle. Some are fundings, and some repeat or contradict an earlier transfer ID.
    /// Half of the transfers have a key, which after the first transfer is often in use.
    pub fn create_bundle(&mut self, rng: &mut impl Rng, now_us: u64) {
        let members = 0..self.network.bounds.validator_count as u16;
        let debtor = if rng.random_ratio(1, 4) {
            OPERATOR
        } else {
            AccountId(rng.random_range(members.clone()))
        };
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
                AccountId(creditor),
                currency,
                rng.random_range(1..100),
                &payload,
            ));
            let key_id = if index == 0 { !id.as_u128() } else { 4 + id.as_u128() % 8 };
            let key = Instruction::new_key(TransferId::from_u128(key_id), id);
            instructions.extend(id.as_u128().is_multiple_of(2).then_some(key));
            payloads.extend(payload);
        }
        self.deferred_payments.extend_bundle(debtor, &mut instructions);
        let encoded = self.sign_bundle(debtor, instructions, &payloads);
        let (submitted_at_us, resubmit_at_us, gateway) = (None, now_us, None);
        self.pending.push(PendingBundle {
            encoded,
            payloads,
            submitted_at_us,
            resubmit_at_us,
            gateway,
        });
    }

    /// Creates the operator's bundle for `operation`.
    pub fn add_operation(&mut self, rng: &mut impl Rng, operation: Operation) {
        let (reference, action) =
            (TransferId::from_u128(rng.random()).to_string(), Action::Change(operation));
        let proposed =
            ProposedAction { reference, expires_at_ms: u64::MAX, action, approvals: Vec::new() };
        let (bundle, payloads) = proposed.sign_bundle(&self.network, OPERATOR, &self.operator_key);
        let encoded = EncodedBundle::new(&self.network, bundle, &payloads)
            .expect("the bundle is valid")
            .into();
        self.pending.push(PendingBundle {
            encoded,
            payloads,
            submitted_at_us: None,
            resubmit_at_us: 0,
            gateway: None,
        });
    }

    fn sign_bundle(
        &self,
        debtor: AccountId,
        instructions: Vec<Instruction>,
        payloads: &[u8],
    ) -> Arc<EncodedBundle> {
        let key = self.client_keys.get(usize::from(debtor)).unwrap_or(&self.operator_key);
        let bundle = Bundle::sign(&self.network, debtor, key, u64::MAX, instructions, payloads);
        Arc::new(EncodedBundle::new(&self.network, bundle, payloads).expect("the bundle is valid"))
    }

    /// Signs `pending` again without its groups with a certified ID, which no honest gateway disseminates.
    fn remove_certified_ids(&self, pending: &mut PendingBundle) {
        let bundle = &pending.encoded.bundle;
        let are_open = bundle.iter_groups().flat_map(|group| {
            std::iter::repeat_n(!has_certified_id(&self.cursors, bundle, group), group.len())
        });
        let (instructions, payloads): (Vec<Instruction>, Vec<&[u8]>) = (bundle.instructions.iter())
            .zip(bundle.iter_payload_ranges())
            .zip(are_open)
            .filter_map(|(item, is_open)| is_open.then_some(item))
            .map(|(instruction, range)| (*instruction, &pending.payloads[range]))
            .unzip();
        if instructions.len() < bundle.instructions.len() {
            pending.payloads = payloads.concat();
            pending.encoded = self.sign_bundle(bundle.debtor, instructions, &pending.payloads);
        }
    }

    /// Returns a bundle that was certified at any earlier time, to be replayed.
    pub fn choose_certified_bundle(&self, rng: &mut impl Rng) -> Option<Arc<EncodedBundle>> {
        self.certified.choose(rng).cloned()
    }

    /// Offers each due bundle and its last gateway to `submit`, which returns the gateway that accepted it.
    pub fn submit_bundles(
        &mut self,
        now_us: u64,
        mut submit: impl FnMut(Arc<EncodedBundle>, Option<ValidatorIndex>) -> Option<ValidatorIndex>,
    ) {
        let mut all_pending = std::mem::take(&mut self.pending);
        for pending in all_pending.iter_mut().filter(|pending| pending.resubmit_at_us <= now_us) {
            self.remove_certified_ids(pending);
            if let Some(gateway) = submit(pending.encoded.clone(), pending.gateway) {
                pending.gateway = Some(gateway);
                pending.submitted_at_us.get_or_insert(now_us);
                pending.resubmit_at_us = now_us + self.resubmit_interval_us;
            }
        }
        self.pending = all_pending;
    }

    /// Records the next certified block.
    pub fn add_block(&mut self, now_us: u64, block: &ExecutedBlock) -> Result<(), Violation> {
        for (position, entry) in (0..).zip(&block.entries) {
            let cursor = Cursor { height: block.header.height, position };
            self.last_entry_height = cursor.height;
            if self.cursors.insert(entry.get_key(), cursor).is_some() {
                return Err(Violation::DuplicateTransfer(entry.debtor, entry.instruction.id));
            }
        }
        for entry in &block.entries {
            if let Some(payment_id) = entry.instruction.kind.get_keyed_payment_id() {
                let payment = self.cursors.get(&(entry.debtor, payment_id));
                let payment = payment.filter(|cursor| cursor.height == block.header.height);
                let outcome = payment.map(|cursor| block.entries[cursor.position as usize].outcome);
                assert!(outcome.is_some_and(Outcome::takes_keys), "the payment of {entry:?}");
            }
        }
        self.deferred_payments.add_block(block);
        let bundles = block.bundles.iter().filter(|bundle| !bundle.positions.is_empty());
        let located = bundles.filter_map(|bundle| block.locate_payload(bundle.positions.start));
        self.payloads.extend(located.map(|(commitment, _)| commitment));
        let is_certified = |pending: &mut PendingBundle| {
            let bundle = &pending.encoded.bundle;
            bundle.iter_groups().all(|group| has_certified_id(&self.cursors, bundle, group))
        };
        for PendingBundle { encoded, submitted_at_us, .. } in
            self.pending.extract_if(.., is_certified)
        {
            let submitted_at_us = submitted_at_us.expect("each bundle has a new transfer ID");
            self.timings.push(BundleTiming { submitted_at_us, certified_at_us: now_us });
            self.certified.push(encoded);
        }
        Ok(())
    }

    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }
}

fn has_certified_id(
    cursors: &BTreeMap<(AccountId, TransferId), Cursor>,
    bundle: &Bundle,
    group: &[Instruction],
) -> bool {
    group.iter().any(|instruction| cursors.contains_key(&(bundle.debtor, instruction.id)))
}
