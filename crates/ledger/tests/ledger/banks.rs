//! A ledger with banks that need no signatures.

use std::collections::BTreeMap;

use pelham_crypto::signature::{PublicKey, SigningKey};
use pelham_ledger::Ledger;
use pelham_types::{
    AccountId, Authority, Bundle, Entry, Instruction, Kind, Link, LinkLeg, Network, OPERATOR,
    Operation, Outcome, RULE_VERSION_5, RuleActivation, RuleVersion, TransferId,
};

use crate::{EUR, Fixture, MEMBER_COUNT, NETWORK, build_bundle, generate_network};

pub const START_MS: u64 = 1_000_000;
pub const QUEUED: Kind =
    Kind::QueuedTransfer { deadline_ms: START_MS + 86_400_000, is_urgent: false };
pub const RESERVED: Kind = Kind::Reservation { deadline_ms: START_MS + 10_000 };

/// A ledger whose payments get consecutive ids.
pub struct Banks {
    pub fixture: Fixture,
    pub time_ms: u64,
    pub bundles: Vec<Bundle>,
    last_id: u128,
    /// The key of each member that has had a new one.
    keys: BTreeMap<u16, PublicKey>,
}

impl Banks {
    pub fn new() -> Self {
        Self::with_rule_version(RULE_VERSION_5)
    }

    pub fn with_rule_version(rule_version: RuleVersion) -> Self {
        let mut genesis = NETWORK.genesis.clone();
        genesis.set_rule_version(rule_version);
        let fixture =
            Fixture { ledger: Ledger::new(&Network::new(genesis).unwrap()), ..Fixture::new() };
        Self { fixture, time_ms: START_MS, bundles: Vec::new(), last_id: 0, keys: BTreeMap::new() }
    }

    /// Adds `instructions` with their own ids.
    pub fn add_bundle(&mut self, debtor: u16, instructions: Vec<Instruction>) {
        let template = build_bundle(0, AccountId(debtor), OPERATOR, 0);
        let build_authority =
            |&key| Authority { key, approvals: Vec::new(), operation: None }.into();
        let authority = self.keys.get(&debtor).map(build_authority);
        self.bundles.push(Bundle { expires_at_ms: u64::MAX, instructions, authority, ..template });
    }

    pub fn add_instruction(&mut self, debtor: u16, instruction: Instruction) {
        self.last_id += 1;
        let id = TransferId::from_u128(self.last_id);
        self.add_bundle(debtor, vec![Instruction { id, ..instruction }]);
    }

    pub fn add_operation(&mut self, operation: Operation) {
        self.add_signed_operation(OPERATOR.0, NETWORK.genesis.operator_key, operation);
    }

    fn add_signed_operation(&mut self, debtor: u16, key: PublicKey, operation: Operation) {
        self.add_instruction(debtor, operation.to_instruction(TransferId::nil()));
        let authority = Authority { key, approvals: Vec::new(), operation: Some(operation) };
        self.bundles.last_mut().unwrap().authority = Some(authority.into());
    }

    /// Lets the operator give `member` a new key.
    pub fn replace_key(&mut self, member: u16) {
        let key = SigningKey::from_bytes(&[self.last_id as u8; 32]).get_public_key();
        self.add_operation(Operation::ReplaceKey { member: AccountId(member), key: Some(key) });
        self.keys.insert(member, key);
    }

    /// Lets `member` rotate its key of the genesis.
    pub fn rotate_key(&mut self, member: u16) {
        let key = SigningKey::from_bytes(&[self.last_id as u8; 32]);
        let network_id = self.fixture.ledger.get_network_id();
        let operation = Operation::build_rotation(&network_id, AccountId(member), &key);
        let old_key = NETWORK.genesis.members[usize::from(member)].client_key;
        self.add_signed_operation(member, old_key, operation);
        self.keys.insert(member, key.get_public_key());
    }

    pub fn activate_version_5(&mut self) {
        let (rule_version, network_id) = (RULE_VERSION_5, self.fixture.ledger.get_network_id());
        let message = RuleActivation::hash_readiness(&network_id, rule_version);
        let keys = generate_network().validator_keys;
        let confirmations = keys.iter().map(|x| (x.index, x.identity.sign(&message))).collect();
        let activation = RuleActivation { rule_version, confirmations, waived: Vec::new() };
        self.add_operation(Operation::ActivateRules(activation));
    }

    /// Replaces the ledger by its decoded encoding.
    pub fn restore_ledger(&mut self) {
        let restored = borsh::from_slice(&borsh::to_vec(&self.fixture.ledger).unwrap()).unwrap();
        assert!(self.fixture.ledger == restored);
        self.fixture.ledger = restored;
    }

    pub fn add_funding(&mut self, member: u16, amount: i64) {
        self.add_payment(Kind::Transfer, OPERATOR.0, member, amount);
    }

    pub fn add_payment(&mut self, kind: Kind, debtor: u16, creditor: u16, amount: i64) {
        let payment = Instruction::new(TransferId::nil(), AccountId(creditor), EUR, amount, &[]);
        self.add_instruction(debtor, Instruction { kind, ..payment });
    }

    /// Executes the added instructions after `elapsed_ms`.
    pub fn execute_block(&mut self, elapsed_ms: u64) -> Vec<Entry> {
        self.time_ms += elapsed_ms;
        self.fixture.execute_block(self.time_ms, &std::mem::take(&mut self.bundles)).entries
    }

    /// Makes `debtor` send payments of `kind` to each other bank in turn, until all are refused.
    pub fn fill_cap(&mut self, kind: Kind, debtor: u16, amount: i64) {
        for index in 0..140_000 {
            let creditor = (debtor + 1 + (index % 11) as u16) % MEMBER_COUNT;
            self.add_payment(kind, debtor, creditor, amount);
        }
        let entries = self.execute_block(0);
        assert!(count_outcome(&entries, Outcome::TooManyOpenPayments) > 11);
    }
}

pub fn count_outcome(entries: &[Entry], outcome: Outcome) -> usize {
    entries.iter().filter(|entry| entry.outcome == outcome).count()
}

/// Returns the legs of a link in which bank i pays `amount` to bank i + 1.
pub fn build_ring(leg_count: u16, amount: i64) -> Vec<Instruction> {
    let build_leg = |debtor| LinkLeg {
        debtor: AccountId(debtor),
        id: TransferId::from_u64_pair(1, amount as u64),
        creditor: AccountId(debtor + 1),
        currency: EUR,
        amount,
    };
    let legs = Vec::from_iter((0..leg_count).map(build_leg));
    let build_instruction = |leg: &LinkLeg| Instruction {
        kind: Link::build_reservation_kind(&legs, leg.debtor, leg.id, START_MS + 10_000).unwrap(),
        ..Instruction::new(leg.id, leg.creditor, EUR, amount, &[])
    };
    legs.iter().map(build_instruction).collect()
}

pub fn list_outcomes(entries: &[Entry]) -> Vec<Outcome> {
    entries.iter().map(|entry| entry.outcome).collect()
}
