//! Funding, a change, an answer or a control, while it collects approvals.

use std::num::NonZeroU64;

use pelham_crypto::{
    Digest,
    signature::{PublicKey, SigningKey},
};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Approval, Authority, Bundle, Configuration, CurrencyCode, Instruction, Kind,
    Network, Operation, derive_transfer_id, transfer::integer_string,
};

/// An action with its id, its expiry time and its approvals so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProposedAction {
    /// The reference from which the transfer id is derived.
    pub reference: String,
    /// The ledger time after which the action is rejected as expired.
    pub expires_at_ms: u64,
    /// What is done.
    pub action: Action,
    /// The approvers' signatures on all other fields and on the network id.
    pub approvals: Vec<Approval>,
}

/// What a [`ProposedAction`] does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum Action {
    /// Adds `amount`, which may be negative, to `member`'s balance.
    Fund {
        member: AccountId,
        currency: CurrencyCode,
        #[serde(rename = "amount_minor_units", with = "integer_string")]
        amount: i64,
    },
    /// Changes the configuration.
    Change(Operation),
    /// The operator's [acceptance](Instruction::new_accept) or rejection of a member's funding request.
    Answer(Instruction),
    /// A [`Kind::SetControl`] of `member`, which its administrators approve.
    Control { member: AccountId, instruction: Instruction },
}

impl Action {
    /// Returns the keys that may approve the action, and the number of them that must.
    pub fn list_approvers(&self, configuration: &Configuration) -> (Vec<PublicKey>, u8) {
        let Self::Control { member, .. } = self else {
            let keys = configuration.operator_keys.iter_current().collect();
            return (keys, configuration.operator_threshold);
        };
        let administrators =
            configuration.get_account(*member).and_then(|x| x.administrators.clone());
        administrators.map_or((Vec::new(), 1), |x| (x.keys, x.threshold))
    }
}

impl ProposedAction {
    /// Returns the instruction that the ledger executes.
    pub fn to_instruction(&self) -> Instruction {
        let id = derive_transfer_id(&self.reference);
        match self.action {
            Action::Fund { member, currency, amount } => {
                Instruction::new(id, member, currency, amount, &self.build_payload())
            }
            Action::Change(ref operation) => operation.to_instruction(id),
            Action::Answer(instruction) | Action::Control { instruction, .. } => {
                Instruction { id, ..instruction }
            }
        }
    }

    /// Returns the consecutive actions, without approvals, that add more members than one operation
    /// holds. The last has the same id. Any other action has no parts.
    pub fn split_parts(&self) -> Vec<Self> {
        let Action::Change(operation) = &self.action else { return Vec::new() };
        let (operations, id) = (operation.split_members(), derive_transfer_id(&self.reference));
        let part_count = operations.len();
        let build_part = |(number, operation)| Self {
            reference: match number == part_count {
                true => self.reference.clone(),
                false => derive_transfer_id(&format!("{id} part {number}")).to_string(),
            },
            expires_at_ms: self.expires_at_ms,
            action: Action::Change(operation),
            approvals: Vec::new(),
        };
        (1..).zip(operations).map(build_part).collect()
    }

    /// Returns whether `instruction` is this action. Funding is the same with or without its reference.
    pub fn matches_instruction(&self, instruction: &Instruction) -> bool {
        let own = self.to_instruction();
        let build_funding = |payload| {
            Instruction::new(own.id, own.creditor, own.currency, own.amount, payload).to_legacy()
        };
        match &self.action {
            Action::Fund { .. } => {
                let fundings = [&[], self.reference.as_bytes()].map(build_funding);
                matches!(instruction.kind, Kind::Transfer | Kind::Legacy)
                    && fundings.contains(&instruction.to_legacy())
            }
            Action::Change(operation) => {
                instruction.id == own.id && operation.matches_instruction(instruction)
            }
            Action::Answer(_) | Action::Control { .. } => {
                Instruction { nonce: own.nonce, ..*instruction } == own
            }
        }
    }

    fn build_payload(&self) -> Vec<u8> {
        match &self.action {
            Action::Change(operation) => operation.compute_digest().0.into(),
            _ => Vec::new(),
        }
    }

    /// Returns the message that approvers sign under `configuration`.
    pub fn compute_digest(&self, network_id: &Digest, configuration: &Configuration) -> Digest {
        configuration.bind_approval(self.hash_content(network_id))
    }

    fn hash_content(&self, network_id: &Digest) -> Digest {
        if let Action::Control { member, .. } = self.action {
            let instructions = [self.to_instruction()];
            return Approval::hash_controls(network_id, member, self.expires_at_ms, &instructions);
        }
        Approval::hash_content(
            network_id,
            self.expires_at_ms,
            &[self.to_instruction()],
            matches!(self.action, Action::Change(_)),
        )
    }

    /// Adds or replaces the approval of `signing_key`.
    pub fn add_approval(
        &mut self,
        network_id: &Digest,
        configuration: &Configuration,
        signing_key: &SigningKey,
    ) {
        let key = signing_key.get_public_key();
        let signature = signing_key.sign(&self.compute_digest(network_id, configuration));
        self.insert_approval(Approval { key, signature });
    }

    /// Adds `approval`, in place of any other of its key.
    pub fn insert_approval(&mut self, approval: Approval) {
        self.approvals.retain(|other| other.key != approval.key);
        self.approvals.push(approval);
    }

    /// Keeps one valid approval of each current approver, and drops all others.
    pub fn retain_valid_approvals(&mut self, network_id: &Digest, configuration: &Configuration) {
        let message = self.compute_digest(network_id, configuration);
        let find_approval = |key| {
            self.approvals
                .iter()
                .find(|approval| approval.key == key && approval.is_valid(&message))
        };
        let (keys, _) = self.action.list_approvers(configuration);
        self.approvals = keys.into_iter().filter_map(find_approval).copied().collect();
    }

    /// Returns the bundle in which `debtor` submits the action, and that bundle's payloads.
    pub fn sign_bundle(
        &self,
        network: &Network,
        debtor: AccountId,
        key: &SigningKey,
    ) -> (Bundle, Vec<u8>) {
        let (bundle, payloads) =
            self.build_unsigned_bundle(network, debtor, key.get_public_key(), 0, None);
        (Bundle { signature: key.sign(&bundle.compute_digest(&network.id)), ..bundle }, payloads)
    }

    /// Like [`Self::sign_bundle`], with a submission time and an [`Instruction::nonce`]. The holder
    /// of `key` has yet to set the signature.
    pub fn build_unsigned_bundle(
        &self,
        network: &Network,
        debtor: AccountId,
        key: PublicKey,
        submitted_at_ms: u64,
        nonce: Option<NonZeroU64>,
    ) -> (Bundle, Vec<u8>) {
        let operation = match &self.action {
            Action::Change(operation) => Some(operation.clone()),
            _ => None,
        };
        let payloads = self.build_payload();
        let instructions = vec![Instruction { nonce, ..self.to_instruction() }];
        let (times_ms, envelopes) = ((submitted_at_ms, self.expires_at_ms), (Vec::new(), None));
        let mut bundle = Bundle::build_unsigned(
            network,
            debtor,
            key,
            times_ms,
            instructions,
            envelopes,
            &payloads,
        );
        let approvals = self.approvals.clone();
        bundle.authority = Some(Box::new(Authority { key, approvals, operation }));
        (bundle, payloads)
    }
}
