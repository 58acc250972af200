//! Random blocks with every kind of instruction, from banks that also break every rule.

use pelham_crypto::signature::SigningKey;
use pelham_execution::testing::{BLOCK_INTERVAL_MS, TestBundle, TestChain};
use pelham_types::{
    AccountId, AccountStatus, Administrators, Approval, Authority, Bundle, Control, CurrencyCode,
    Cutover, Entry, Instruction, Kind, Link, LinkLeg, MemberIdentity, NO_LIMIT, NewMember,
    OPERATOR, Operation, ReasonCode, RuleActivation, TransferId, client_protocol::Cursor,
};
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;

use super::{CURRENCIES, DAY_MS, MEMBER_COUNT};

/// The members that have keys here. The others only fill the caps on limits.
const BANK_COUNT: u16 = 6;
/// The bank that fills its caps. It has funds only by accident.
const BYZANTINE_BANK: AccountId = AccountId(5);
/// 10 s before the first cut-over.
const START_MS: u64 = 20_001 * DAY_MS - 70_000;

/// A chain, and the bundles of each block with whether administrators have approved them.
pub struct Workload {
    pub chain: TestChain,
    pub blocks: Vec<Vec<(Bundle, bool)>>,
    rng: ChaCha8Rng,
    administrators: [SigningKey; 3],
    next_bundles: Vec<(TestBundle, bool)>,
    /// The legs of links that their debtors have yet to send.
    unsent_legs: Vec<(AccountId, Instruction)>,
    /// The latest reserved and queued payments, of which some have ended.
    deferred: Vec<(Cursor, Entry)>,
    last_id: u128,
}

impl Workload {
    /// Half of the seeds start with rule version 4, and most of those activate version 5 later.
    pub fn generate(seed: u64, block_count: usize) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        let administrators = [(); 3].map(|()| SigningKey::generate(&mut rng));
        let mut chain = TestChain::with_rule_version(BANK_COUNT.into(), seed, 5 - seed as u32 % 2);
        chain.time_offset_ms = START_MS;
        let (blocks, next_bundles, unsent_legs, deferred) = Default::default();
        let mut workload = Self {
            chain,
            blocks,
            rng,
            administrators,
            next_bundles,
            unsent_legs,
            deferred,
            last_id: 0,
        };
        workload.add_first_block();
        for index in 1..block_count as u64 {
            if seed % 2 == 1 && index == 80 + 20 * seed {
                workload.add_activation();
            }
            workload.advance_time();
            workload.add_removal_step();
            (0..workload.rng.random_range(0..24)).for_each(|_| workload.add_random_bundle());
            workload.finish_block();
        }
        workload
    }

    fn add_first_block(&mut self) {
        let build_member = |index| NewMember {
            identity: MemberIdentity {
                name: format!("Bank {index}"),
                bic: None,
                clearing_id: None,
            },
            key: SigningKey::generate(&mut self.rng).get_public_key(),
            id_element: None,
        };
        let members = (BANK_COUNT..MEMBER_COUNT).map(build_member).collect();
        self.add_operation(Operation::AddMembers(members));
        self.add_operation(Operation::SetCutover(Cutover {
            first_date: 20_000,
            offset_ms: -60_000,
        }));
        let keys = Vec::from_iter(self.administrators.iter().map(SigningKey::get_public_key));
        for member in (0..BANK_COUNT).map(AccountId) {
            let administrators = Some(Administrators { keys: keys.clone(), threshold: 2 });
            self.add_operation(Operation::SetAdministrators { member, administrators });
            let limit = Some(if member == BYZANTINE_BANK { 400 } else { 30 });
            self.add_operation(Operation::SetOpenPaymentLimit { member, limit });
        }
        self.finish_block();
    }

    /// Also revokes a key under the old rules.
    fn add_activation(&mut self) {
        let message = RuleActivation::hash_readiness(&self.chain.network.id, 5);
        let keys = self.chain.keys.validator_keys.iter();
        let confirmations = keys.map(|keys| (keys.index, keys.identity.sign(&message))).collect();
        let activation = RuleActivation { rule_version: 5, confirmations, waived: Vec::new() };
        self.add_operation(Operation::ActivateRules(activation));
        self.add_key_replacement();
    }

    fn add_key_replacement(&mut self) {
        let (member, key) = (self.draw_bank(), SigningKey::generate(&mut self.rng));
        self.add_operation(Operation::ReplaceKey { member, key: Some(key.get_public_key()) });
        self.chain.keys.client_keys[usize::from(member)] = key;
    }

    /// Ledger time mostly advances by 100 ms, and at times stands still, jumps or decreases.
    fn advance_time(&mut self) {
        match self.rng.random_range(0..200) {
            0..30 => self.chain.time_offset_ms -= BLOCK_INTERVAL_MS,
            30..36 => self.chain.time_offset_ms += 2000,
            36..38 => self.chain.time_offset_ms += DAY_MS,
            38..42 if self.chain.get_ledger().get_time().reset_height == 0 => {
                self.add_operation(Operation::ResetLedgerTime);
                self.finish_block();
                self.chain.time_offset_ms -= 5000;
            }
            _ => {}
        }
    }

    fn finish_block(&mut self) {
        let bundles = std::mem::take(&mut self.next_bundles);
        self.blocks.push(
            bundles.iter().map(|(x, is_approved)| (x.bundle.clone(), *is_approved)).collect(),
        );
        self.chain.add_block(vec![bundles.into_iter().map(|(bundle, _)| bundle).collect()]);
        let height = self.chain.get_height();
        let entries = (0..)
            .map(|position| Cursor { height, position })
            .zip(self.chain.get_block(height).entries.clone());
        let has_key = |member: AccountId| member.0 < BANK_COUNT || member == OPERATOR;
        let answerable =
            entries.filter(|(_, x)| !x.outcome.is_final() && has_key(x.instruction.creditor));
        self.deferred.extend(answerable.take(12));
        self.deferred.drain(..self.deferred.len().saturating_sub(24));
    }

    fn add_operation(&mut self, operation: Operation) {
        self.next_bundles.push((self.chain.sign_operation(operation), false));
    }

    /// Signs `instructions`, with mostly plausible times and with approvals by `approver_count` keys.
    fn add_bundle(
        &mut self,
        debtor: AccountId,
        instructions: Vec<Instruction>,
        approver_count: usize,
    ) {
        let mut signed = self.chain.sign_bundle(debtor, instructions, Vec::new());
        let (bundle, now_ms) = (&mut signed.bundle, self.get_time_ms());
        bundle.submitted_at_ms = Some(now_ms + if self.rng.random_ratio(1, 12) { 700 } else { 0 });
        bundle.expires_at_ms = now_ms + if self.rng.random_ratio(1, 10) { 300 } else { 2 * DAY_MS };
        let (keys, network_id) = (&self.chain.keys, &self.chain.network.id);
        let key = keys.client_keys.get(usize::from(debtor)).unwrap_or(&keys.operator_key);
        if approver_count > 0 {
            let message = Approval::hash_controls(
                network_id,
                debtor,
                bundle.expires_at_ms,
                &bundle.instructions,
            );
            let message = self.chain.get_ledger().get_configuration().bind_approval(message);
            let approve = |key: &SigningKey| Approval {
                key: key.get_public_key(),
                signature: key.sign(&message),
            };
            // A repeated approval, and one by the member's own key, count for nothing.
            let approvers =
                self.administrators[..approver_count].iter().chain([&self.administrators[0], key]);
            let approvals = approvers.map(approve).collect();
            bundle.authority =
                Some(Authority { key: key.get_public_key(), approvals, operation: None }.into());
        }
        bundle.signature = key.sign(&bundle.compute_digest(network_id));
        assert_eq!(bundle.check_structure(), Ok(()));
        self.next_bundles.push((signed, approver_count >= 2));
    }

    fn get_time_ms(&self) -> u64 {
        self.chain.time_offset_ms + (self.chain.get_height() + 1) * BLOCK_INTERVAL_MS
    }

    fn draw_bank(&mut self) -> AccountId {
        AccountId(self.rng.random_range(0..BANK_COUNT))
    }

    fn draw_debtor(&mut self) -> AccountId {
        if self.rng.random_ratio(1, 50) { OPERATOR } else { self.draw_bank() }
    }

    /// Some ids are in use, because their debtor or another one had them a little earlier.
    fn draw_id(&mut self) -> TransferId {
        self.last_id += 1;
        let age = if self.rng.random_ratio(1, 8) { self.rng.random_range(0..30) } else { 0 };
        TransferId::from_u128(self.last_id.saturating_sub(age))
    }

    fn draw_deadline_ms(&mut self) -> u64 {
        let durations_ms = [0, 250, 550, 900, 1500, 1500, 4000, 4000, 4000, 20_000, 8 * DAY_MS];
        self.get_time_ms() + durations_ms.choose(&mut self.rng).unwrap() - 50
    }

    /// Only the second currency has amounts that can overflow.
    fn draw_payment(&mut self, kind: Kind) -> Instruction {
        let (mut creditor, mut currency, mut amount) =
            (self.draw_bank(), CURRENCIES[0], self.rng.random_range(1..100));
        match self.rng.random_range(0..100) {
            0 => creditor = *[OPERATOR, AccountId(MEMBER_COUNT)].choose(&mut self.rng).unwrap(),
            1 => currency = CurrencyCode(*b"CHF"),
            2 => amount = *[0, -1, i64::MIN].choose(&mut self.rng).unwrap(),
            3..15 => (currency, amount) = (CURRENCIES[1], i64::MAX / self.rng.random_range(1..5)),
            _ => {}
        }
        Instruction { kind, ..Instruction::new(self.draw_id(), creditor, currency, amount, &[]) }
    }

    fn add_key(&mut self, payment: Instruction) -> Vec<Instruction> {
        let key =
            self.rng.random_ratio(1, 4).then(|| Instruction::new_key(self.draw_id(), payment.id));
        [payment].into_iter().chain(key.filter(|key| key.id != payment.id)).collect()
    }

    fn add_payment(&mut self, kind: Kind) {
        let (debtor, payment) = (self.draw_debtor(), self.draw_payment(kind));
        let group = self.add_key(payment);
        self.add_bundle(debtor, group, 0);
    }

    fn add_random_bundle(&mut self) {
        let (deadline_ms, is_urgent) = (self.draw_deadline_ms(), self.rng.random_ratio(1, 4));
        match self.rng.random_range(0..1000) {
            0..100 => self.add_payment(Kind::Transfer),
            100..230 => self.add_payment(Kind::Reservation { deadline_ms }),
            230..390 => self.add_payment(Kind::QueuedTransfer { deadline_ms, is_urgent }),
            390..600 => self.add_answer(),
            600..650 => self.add_linked_transfers(),
            650..690 => self.plan_linked_reservations(),
            690..800 => self.add_unsent_leg(),
            800..890 => self.add_control(),
            890..950 => self.add_funding(Kind::Transfer),
            950..975 => self.add_funding(Kind::Reservation { deadline_ms }),
            975..982 => self.next_bundles.extend(self.next_bundles.first().cloned()),
            982..985 => self.add_key_replacement(),
            985..997 => self.add_status_change(),
            _ => self.fill_caps(),
        }
    }

    fn add_funding(&mut self, kind: Kind) {
        let (bank, mut funding) = (self.draw_bank(), self.draw_payment(kind));
        funding.amount =
            funding.amount.saturating_mul(if self.rng.random_ratio(2, 5) { -1 } else { 2 });
        match kind {
            Kind::Transfer => self.add_bundle(OPERATOR, vec![funding], 0),
            _ => self.add_bundle(bank, vec![Instruction { creditor: OPERATOR, ..funding }], 0),
        }
    }

    /// Suspends a bank for at most a few blocks.
    fn add_status_change(&mut self) {
        use AccountStatus::{Active, CreditsSuspended, DebitsSuspended, Suspended};
        let configuration = self.chain.get_ledger().get_configuration();
        let mut banks = configuration.iter_accounts().take(BANK_COUNT.into());
        let suspended = banks.find(|(_, account)| account.status != Active);
        drop(banks);
        let (member, status) = match suspended {
            Some((member, _)) => (member, Active),
            None => (
                self.draw_bank(),
                *[CreditsSuspended, DebitsSuspended, Suspended].choose(&mut self.rng).unwrap(),
            ),
        };
        let operation = Operation::SetStatus { member, status };
        let signed = self.chain.sign_numbered_operation(operation, self.rng.random());
        self.next_bundles.push((signed, false));
    }

    /// In each ten blocks, a bank has open payments to a member without a key, which the operators then
    /// remove. Every other such member has a balance, and stays.
    fn add_removal_step(&mut self) {
        let (height, deadline_ms) = (self.chain.get_height(), self.get_time_ms() + 4000);
        let (member, bank) =
            (AccountId(100 + height as u16 / 10), AccountId(height as u16 / 10 % 5));
        let (debtor, kind, amount) = match height % 10 {
            2 => (bank, Kind::Reservation { deadline_ms }, 1),
            3 => (bank, Kind::QueuedTransfer { deadline_ms, is_urgent: true }, 1 << 40),
            4 if member.0.is_multiple_of(2) => (OPERATOR, Kind::Transfer, 1),
            5 => {
                return self.add_operation(Operation::SetStatus {
                    member,
                    status: AccountStatus::Removed,
                });
            }
            6 => (bank, Kind::Transfer, 1),
            7 => (OPERATOR, Kind::Transfer, 1),
            _ => return,
        };
        let id = TransferId::from_u64_pair(1, height);
        let payment =
            Instruction { kind, ..Instruction::new(id, member, CURRENCIES[0], amount, &[]) };
        self.next_bundles.push((self.chain.sign_bundle(debtor, vec![payment], Vec::new()), false));
    }

    fn add_answer(&mut self) {
        let Some(&(cursor, entry)) = self.deferred.choose(&mut self.rng) else { return };
        let (mut signer, mut answer) = match self.rng.random_range(0..10) {
            0..2 => (entry.debtor, Instruction::new_cancel(&entry, cursor)),
            2..4 => (
                entry.instruction.creditor,
                Instruction::new_reject(&entry, cursor, ReasonCode(*b"AC04")),
            ),
            _ => (entry.instruction.creditor, Instruction::new_accept(&entry, cursor)),
        };
        match self.rng.random_range(0..20) {
            0 => signer = self.draw_bank(),
            1 => answer.amount ^= 1,
            2..10 => answer.id = self.draw_id(),
            _ => {}
        }
        self.add_bundle(signer, vec![answer], 0);
    }

    fn draw_legs(&mut self, debtor: Option<AccountId>) -> (Vec<LinkLeg>, Vec<Instruction>) {
        let count = *[2, 2, 2, 3, 3, 5, 16].choose(&mut self.rng).unwrap();
        let draw_leg = |_| {
            let (debtor, mut payment) =
                (debtor.unwrap_or_else(|| self.draw_bank()), self.draw_payment(Kind::Transfer));
            payment.amount = payment.amount / count + 1;
            if payment.creditor == debtor {
                payment.creditor = AccountId(debtor.0.wrapping_add(1) % BANK_COUNT);
            }
            (LinkLeg::from_instruction(debtor, &payment), payment)
        };
        (0..count).map(draw_leg).unzip()
    }

    fn add_linked_transfers(&mut self) {
        let debtor = self.draw_debtor();
        let (legs, mut payments) = self.draw_legs(Some(debtor));
        let Some(link) = Link::new(&legs) else { return };
        match self.rng.random_range(0..12) {
            0 => _ = payments.pop(),
            1 => payments[0].amount ^= 1,
            _ => payments.shuffle(&mut self.rng),
        }
        let kind = Kind::LinkedTransfer { link };
        let groups = Vec::from_iter(
            payments.into_iter().flat_map(|x| self.add_key(Instruction { kind, ..x })),
        );
        let copy_count = if self.rng.random_ratio(1, 8) { 2 } else { 1 };
        self.add_bundle(debtor, groups.repeat(copy_count), 0);
    }

    fn plan_linked_reservations(&mut self) {
        let (legs, payments) = self.draw_legs(None);
        for (leg, payment) in legs.iter().zip(payments) {
            let deadline_ms = self.draw_deadline_ms() + 1000;
            let Some(kind) = Link::build_reservation_kind(&legs, leg.debtor, leg.id, deadline_ms)
            else {
                return;
            };
            let payment = Instruction { kind, ..payment };
            let (other_bank, other_id) = (self.draw_bank(), self.draw_id());
            self.unsent_legs.extend(match self.rng.random_range(0..16) {
                0 => vec![],
                1 => vec![(leg.debtor, Instruction { amount: leg.amount ^ 1, ..payment })],
                2 => vec![
                    (leg.debtor, payment),
                    (leg.debtor, Instruction { id: other_id, ..payment }),
                ],
                3 => vec![(other_bank, payment), (leg.debtor, payment)],
                _ => vec![(leg.debtor, payment)],
            });
        }
    }

    fn add_unsent_leg(&mut self) {
        for _ in 0..self.unsent_legs.len().min(self.rng.random_range(1..4)) {
            let (debtor, leg) =
                self.unsent_legs.remove(self.rng.random_range(0..self.unsent_legs.len().min(3)));
            self.add_bundle(debtor, vec![leg], 0);
        }
    }

    /// Most controls lift a restriction, so that the banks keep paying.
    fn add_control(&mut self) {
        let (member, id, is_strict) =
            (self.draw_debtor(), self.draw_id(), self.rng.random_ratio(1, 3));
        let (window_ms, creditor) =
            (*[400, 1000, 5000].choose(&mut self.rng).unwrap(), self.draw_bank());
        let (amount, is_on) = (self.rng.random_range(-1..150), is_strict && self.rng.random());
        let limit = if is_strict || self.rng.random() { amount } else { NO_LIMIT };
        let build_limit = |control, creditor, amount| {
            Instruction::new_limit(id, control, creditor, CURRENCIES[0], amount)
        };
        let instruction = match self.rng.random_range(0..9) {
            0 => {
                build_limit(Control::PaymentLimit, None, if is_strict { amount } else { NO_LIMIT })
            }
            1 | 2 => {
                build_limit(Control::OutflowLimit { window_ms }, None, limit.saturating_mul(2))
            }
            3 => build_limit(Control::BilateralLimit { window_ms }, Some(creditor), limit),
            4 => build_limit(Control::BalanceFloor, None, if is_strict { amount } else { 0 }),
            5 => build_limit(Control::LowBalanceAlert, None, amount),
            6 => Instruction::new_control(id, Control::Freeze { is_frozen: is_on }),
            7 => Instruction::new_control(id, Control::SignOff { is_signed_off: is_on }),
            _ => Instruction::new_control(
                id,
                Control::Acceptance { timeout_ms: is_on.then_some(window_ms) },
            ),
        };
        let approver_count = *[0, 1, 2, 2, 2, 3].choose(&mut self.rng).unwrap();
        self.add_bundle(member, vec![instruction], approver_count);
    }

    fn fill_caps(&mut self) {
        let (deadline_ms, has_limits) = (self.get_time_ms() + 2000, self.rng.random_ratio(1, 3));
        let draw_instruction = |index: u16| match has_limits {
            true => {
                let (control, creditor) = (
                    Control::BilateralLimit { window_ms: 1000 },
                    Some(AccountId(BANK_COUNT + index / 2)),
                );
                Instruction::new_limit(
                    self.draw_id(),
                    control,
                    creditor,
                    CURRENCIES[usize::from(index % 2)],
                    1,
                )
            }
            false => self.draw_payment(Kind::QueuedTransfer { deadline_ms, is_urgent: false }),
        };
        let instructions =
            Vec::from_iter((0..2 * (MEMBER_COUNT - BANK_COUNT)).map(draw_instruction));
        instructions
            .chunks(Bundle::MAX_INSTRUCTIONS)
            .for_each(|x| self.add_bundle(BYZANTINE_BANK, x.to_vec(), 0));
    }
}
