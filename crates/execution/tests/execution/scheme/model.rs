//! A naive model of the payment rules, from their description in `docs/concepts/ledger.md`.
//!
//! It shares no logic with the ledger: it has lists and wide integers, no index and no running total.
//! It omits the budgets of one block, which `pelham-ledger`'s own tests reach.

use std::collections::{BTreeMap, BTreeSet};

use pelham_types::{
    AccountId, AccountStatus, Bundle, Control, CurrencyCode, Entry, Instruction, Kind, Link,
    LinkLeg, OPERATOR, Operation, Outcome, Outcome::*, ReasonCode, Turnover,
    client_protocol::Cursor, derive_alert_id, derive_day_id,
};

use super::{CURRENCIES, DAY_MS, MEMBER_COUNT};

macro_rules! define_rules {
    ($($name:ident),* $(,)?) => {
        /// A rule that the model can omit, to show that the workload depends on it.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Rule { $($name),* }
        pub const RULES: &[Rule] = &[$(Rule::$name),*];
    };
}

define_rules! {
    ReservedFundsAreUnavailable, DefundingSparesReservedFunds, PassedDeadline, DistantDeadline,
    SubmissionTime, Expiry, LateAnswer, AnswerMatchesTerms, OnlyReservationsAreAnswered,
    OnlyQueuedPaymentsAreCancelled, TransferAwaitsAcceptance, BundleExpiryLimitsAcceptance,
    OtherKindsNeedNoAcceptance, SignOff, DebtorCap, PairCap, SuspensionStopsAcceptance, Overflow,
    Freeze, FreezeStopsDefunding, PaymentLimit, Floor, OutflowLimit, BilateralLimit, WindowEnds,
    InflowRestoresLimit, ReservationsCountInWindow, ChangedWindowKeepsUsage, WindowLimitCap,
    LooseningNeedsApprovals, Alert, QueueOrder, Urgency, Offsetting, OffsettingKeepsFloor,
    OffsettingKeepsLimits, OffsettingPause, OffsettingOverflow, SuspensionEndsQueuedPayment,
    LegsShareFunds, LinkDigest, LinkNeedsUnusedIds, RingExcludesOutsiders, SecondLegIsRefused,
    RefusedLegEndsLink, LegsExpireTogether, LinkNeedsAcceptance, DayEnd, TimeDecreaseEndsDay,
    RemovalNeedsZeroBalances, RemovedCreditor, RevocationEndsOwnPayments,
    RevocationEndsIncomingPayments, RemovalEndsReservations, AcceptanceEndsQueuedPayment,
    DefundingIsNoOutflow, TimeDecreaseRebasesWindows, LateLegFails, OverflowHoldsOneCreditor,
    Version4OrdersExpiriesByDeadline, CopyOfLinkIsNoLeg,
}

type Check = Result<(), Outcome>;
/// The final outcome and its reason, unless the payments are to settle.
type Ending = Option<(Outcome, Option<ReasonCode>)>;
type Cell = (AccountId, CurrencyCode);

#[derive(Clone, Copy, PartialEq)]
struct Open {
    cursor: Cursor,
    terms: LinkLeg,
    deadline_ms: u64,
    kind: Kind,
}

struct Window {
    limit: i128,
    window_ms: u32,
    last_slot: u64,
    /// Each outflow, and its age in slots at `last_slot`.
    flows: Vec<(u64, i128)>,
}

#[derive(Default)]
pub struct Model {
    omitted_rule: Option<Rule>,
    has_version_5: bool,
    is_version_5_activated: bool,
    /// Each outcome of an open payment that an operators' change has decided.
    terminations: Vec<(Cursor, Outcome)>,
    /// The height of each member's last revocation.
    revocation_heights: BTreeMap<AccountId, u64>,
    failed_legs: Vec<Open>,
    height: u64,
    time_ms: u64,
    ids: BTreeSet<(AccountId, u128)>,
    balances: BTreeMap<Cell, i128>,
    open: Vec<Open>,
    /// The groups of payments that the block has ended.
    ended: Vec<(Vec<Open>, Ending)>,
    statuses: BTreeMap<AccountId, AccountStatus>,
    open_limits: BTreeMap<AccountId, usize>,
    frozen: BTreeSet<AccountId>,
    signed_off: BTreeSet<AccountId>,
    acceptance_timeouts: BTreeMap<AccountId, u32>,
    payment_limits: BTreeMap<Cell, i64>,
    floors: BTreeMap<Cell, i64>,
    thresholds: BTreeMap<Cell, i64>,
    low_cells: BTreeSet<Cell>,
    /// By account, currency and creditor. The operator stands for all creditors.
    windows: BTreeMap<(Cell, AccountId), Window>,
    offsetting_pause_ms: std::ops::Range<u64>,
    cutover_offset_ms: Option<i32>,
    reset_count: u32,
    /// The date, the reset count, the number and the first height.
    day: Option<(u32, u32, u32, u64)>,
    day_postings: Vec<(Cell, i128)>,
    entries: Vec<Entry>,
}

fn set_membership<T: Ord>(set: &mut BTreeSet<T>, item: T, is_member: bool) {
    _ = if is_member { set.insert(item) } else { set.remove(&item) };
}

fn refuse_if(condition: bool, outcome: Outcome) -> Check {
    if condition { Err(outcome) } else { Ok(()) }
}

fn sum_amounts<'a>(legs: impl Iterator<Item = &'a LinkLeg>) -> i128 {
    legs.map(|leg| i128::from(leg.amount)).sum()
}

fn iter_cells() -> impl Iterator<Item = Cell> {
    (0..MEMBER_COUNT).flat_map(|member| CURRENCIES.map(|currency| (AccountId(member), currency)))
}

impl Open {
    fn is_queued(&self) -> bool {
        matches!(self.kind, Kind::QueuedTransfer { .. })
    }

    fn is_urgent(&self) -> bool {
        matches!(self.kind, Kind::QueuedTransfer { is_urgent: true, .. })
    }

    fn get_cell(&self) -> Cell {
        (self.terms.debtor, self.terms.currency)
    }
}

impl Window {
    fn get_slot(&self, time_ms: u64) -> u64 {
        time_ms / u64::from(self.window_ms.div_ceil(8).max(1))
    }

    fn add_flow(&mut self, time_ms: u64, amount: i128) {
        let slot = self.get_slot(time_ms);
        self.flows.iter_mut().for_each(|(age, _)| *age += slot.saturating_sub(self.last_slot));
        self.flows.push((0, amount));
        self.last_slot = slot;
    }
}

impl Model {
    pub fn new(omitted_rule: Option<Rule>, rule_version: u32) -> Self {
        Self { omitted_rule, is_version_5_activated: rule_version >= 5, ..Self::default() }
    }

    /// Returns the entries of the next block. Each bundle comes with whether its debtor's
    /// administrators have approved it.
    pub fn execute_block(&mut self, time_ms: u64, bundles: &[(Bundle, bool)]) -> Vec<Entry> {
        self.reset_count +=
            u32::from(time_ms < self.time_ms && self.has_rule(Rule::TimeDecreaseEndsDay));
        let parent_time_ms = self.time_ms;
        (self.height, self.time_ms) = (self.height + 1, time_ms);
        if self.is_version_5_activated && !self.has_version_5 {
            self.start_version_5();
        }
        if self.has_new_rule(Rule::TimeDecreaseRebasesWindows) {
            for window in self.windows.values_mut().filter(|x| x.last_slot > x.get_slot(time_ms)) {
                let age = window.get_slot(parent_time_ms).saturating_sub(window.last_slot + 1);
                window.flows.iter_mut().for_each(|flow| flow.0 += age);
                window.last_slot = window.get_slot(time_ms);
            }
        }
        let reports = self.advance_day();
        bundles.iter().for_each(|(bundle, is_approved)| self.execute_bundle(bundle, *is_approved));
        self.entries.extend(reports);
        while !self.ended.is_empty() {
            let (payments, ending) = self.ended[0].clone();
            let outcomes = match ending {
                Some((outcome, _)) => vec![outcome; payments.len()],
                None => self.decide_settlement(&payments),
            };
            self.ended.remove(0);
            for (payment, outcome) in payments.iter().zip(outcomes) {
                self.complete_payment(payment, outcome, ending.and_then(|(_, reason)| reason));
            }
        }
        self.expire_payments();
        self.terminate_payments();
        self.offset_queues();
        self.report_alerts();
        std::mem::take(&mut self.entries)
    }

    pub fn get_booked(&self, cell: Cell) -> i128 {
        self.balances.get(&cell).copied().unwrap_or(0)
    }

    pub fn get_reserved(&self, cell: Cell) -> i128 {
        self.sum_reserved(cell, OPERATOR)
    }

    fn has_rule(&self, rule: Rule) -> bool {
        self.omitted_rule != Some(rule)
    }

    /// Returns whether a rule that version 5 adds is in force.
    fn has_new_rule(&self, rule: Rule) -> bool {
        self.has_version_5 && self.has_rule(rule)
    }

    fn check_rule(&self, rule: Rule, is_violated: bool, outcome: Outcome) -> Check {
        refuse_if(is_violated && self.has_rule(rule), outcome)
    }

    /// Iterates over the payments that have no final entry yet.
    fn iter_incomplete(&self) -> impl Iterator<Item = &Open> {
        self.open.iter().chain(self.ended.iter().flat_map(|(payments, _)| payments))
    }

    /// The operator stands for all creditors.
    fn sum_reserved(&self, cell: Cell, creditor: AccountId) -> i128 {
        let payments = self.iter_incomplete().filter(|x| x.get_cell() == cell && !x.is_queued());
        let legs = payments.map(|x| &x.terms).filter(|x| x.amount > 0);
        sum_amounts(legs.filter(|x| [OPERATOR, x.creditor].contains(&creditor)))
    }

    fn get_available(&self, cell: Cell) -> i128 {
        self.get_booked(cell)
            - self.get_reserved(cell) * i128::from(self.has_rule(Rule::ReservedFundsAreUnavailable))
    }

    fn get_floor(&self, cell: Cell) -> i128 {
        self.floors.get(&cell).copied().unwrap_or(0).into()
    }

    fn get_now_ms(&self, bundle: &Bundle) -> u64 {
        self.time_ms.max(
            bundle.submitted_at_ms.filter(|_| self.has_rule(Rule::SubmissionTime)).unwrap_or(0),
        )
    }

    fn is_expired(&self, bundle: &Bundle) -> bool {
        self.get_now_ms(bundle) > bundle.expires_at_ms
    }

    fn add_entry(&mut self, debtor: AccountId, instruction: Instruction, outcome: Outcome) {
        self.entries.push(Entry { debtor, instruction, outcome });
        let Instruction { creditor, currency, amount, .. } = instruction;
        let flows =
            [(debtor, creditor, i128::from(amount)), (creditor, debtor, -i128::from(amount))];
        for (account, other, outflow) in
            flows.into_iter().filter(|x| outcome == Settled && x.0 != OPERATOR)
        {
            *self.balances.entry((account, currency)).or_default() -= outflow;
            self.day_postings.extend(self.day.map(|_| ((account, currency), outflow)));
            let is_counted =
                other != OPERATOR && (outflow > 0 || self.has_rule(Rule::InflowRestoresLimit));
            for scope in [OPERATOR, other].into_iter().filter(|_| is_counted) {
                if let Some(window) = self.windows.get_mut(&((account, currency), scope)) {
                    window.add_flow(self.time_ms, outflow);
                }
            }
        }
    }

    fn is_unused(&self, debtor: AccountId, group: &[Instruction]) -> bool {
        group.iter().all(|item| !self.ids.contains(&(debtor, item.id.as_u128())))
    }

    fn execute_bundle(&mut self, bundle: &Bundle, is_approved: bool) {
        let groups = Vec::from_iter(
            bundle.instructions.chunk_by(|_, next| matches!(next.kind, Kind::Key { .. })),
        );
        let is_same_link = |first: &&[Instruction], second: &&[Instruction]| {
            matches!(first[0].kind, Kind::LinkedTransfer { .. }) && first[0].kind == second[0].kind
        };
        let has_copies = self.has_new_rule(Rule::CopyOfLinkIsNoLeg);
        let runs = groups.chunk_by(is_same_link).flat_map(|run| match run[0][0].kind {
            Kind::LinkedTransfer { link } if has_copies => run.chunks(link.leg_count.into()),
            _ => run.chunks(run.len()),
        });
        for run in runs {
            let mut linked_outcomes = self.decide_linked_transfers(bundle, run).into_iter();
            for group in run {
                let linked_outcome = linked_outcomes.next();
                if !self.is_unused(bundle.debtor, group) {
                    continue;
                }
                let outcome = linked_outcome.unwrap_or_else(|| {
                    self.execute_instruction(bundle, &group[0], is_approved).unwrap_or_else(|x| x)
                });
                let count =
                    if matches!(outcome, Settled | Reserved | Queued) { group.len() } else { 1 };
                for (index, item) in group[..count].iter().enumerate() {
                    self.ids.insert((bundle.debtor, item.id.as_u128()));
                    self.add_entry(
                        bundle.debtor,
                        *item,
                        if index == 0 { outcome } else { Recorded },
                    );
                }
            }
        }
    }

    fn execute_instruction(
        &mut self,
        bundle: &Bundle,
        instruction: &Instruction,
        is_approved: bool,
    ) -> Result<Outcome, Outcome> {
        let Instruction { id, creditor, currency, amount, kind, .. } = *instruction;
        let terms = LinkLeg { debtor: bundle.debtor, id, creditor, currency, amount };
        let cursor = Cursor { height: self.height, position: self.entries.len() as u32 };
        let build_open = |deadline_ms| Open { cursor, terms, deadline_ms, kind };
        if let Kind::LinkedReservation { deadline_ms, .. } = kind {
            return self.reserve_leg(bundle, build_open(deadline_ms));
        }
        refuse_if(self.is_expired(bundle), Expired)?;
        let timeout_ms = self.acceptance_timeouts.get(&creditor).copied();
        let timeout_ms = timeout_ms
            .filter(|_| terms.debtor != OPERATOR && self.has_rule(Rule::TransferAwaitsAcceptance));
        match (kind, timeout_ms) {
            (Kind::Operation, _) => Ok(self.apply_operation(bundle.get_operation().unwrap())),
            (Kind::SetControl { control }, _) => self.set_control(terms, control, is_approved),
            (Kind::Reservation { deadline_ms }, _) => {
                self.reserve_payment(bundle, build_open(deadline_ms))
            }
            (Kind::QueuedTransfer { deadline_ms, .. }, _) => {
                self.queue_payment(bundle, build_open(deadline_ms))
            }
            (Kind::Transfer, Some(timeout_ms)) => {
                let expiry_ms = if self.has_rule(Rule::BundleExpiryLimitsAcceptance) {
                    bundle.expires_at_ms
                } else {
                    u64::MAX
                };
                self.reserve_payment(
                    bundle,
                    build_open(expiry_ms.min(self.get_now_ms(bundle) + u64::from(timeout_ms))),
                )
            }
            (Kind::Transfer, None) => self.check_transfer(&terms).map(|()| Settled),
            _ => self.apply_answer(bundle, terms, kind),
        }
    }

    fn apply_operation(&mut self, operation: &Operation) -> Outcome {
        match *operation {
            Operation::SetStatus { member, status } => {
                let has_balance =
                    CURRENCIES.iter().any(|code| self.get_booked((member, *code)) != 0);
                let is_removal = status == AccountStatus::Removed;
                if is_removal && has_balance && self.has_rule(Rule::RemovalNeedsZeroBalances) {
                    return InvalidOperation;
                }
                self.statuses.insert(member, status);
                self.terminate_by_status(member, status);
            }
            Operation::ReplaceKey { member, .. } => {
                self.revocation_heights.insert(member, self.height);
                self.terminate_by_key(member, self.height);
            }
            Operation::ActivateRules(_) => self.is_version_5_activated = true,
            Operation::SetOpenPaymentLimit { member, limit } => {
                _ = self.open_limits.insert(member, limit.unwrap() as usize)
            }
            Operation::SetCutover(cutover) => self.cutover_offset_ms = Some(cutover.offset_ms),
            _ => {}
        }
        Applied
    }
}

/// The checks of a payment. `earlier` are those that settle together with it.
impl Model {
    fn check_statuses(&self, terms: &LinkLeg) -> Check {
        let is_suspended = |member, status| {
            terms.debtor != OPERATOR
                && self
                    .statuses
                    .get(&member)
                    .is_some_and(|x| [AccountStatus::Suspended, status].contains(x))
        };
        refuse_if(is_suspended(terms.debtor, AccountStatus::DebitsSuspended), DebtorSuspended)?;
        refuse_if(
            is_suspended(terms.creditor, AccountStatus::CreditsSuspended),
            CreditorSuspended,
        )?;
        let is_removed = self.statuses.get(&terms.creditor) == Some(&AccountStatus::Removed);
        self.check_rule(Rule::RemovedCreditor, is_removed, CreditorRemoved)
    }

    fn check_terms(&self, terms: &LinkLeg) -> Check {
        refuse_if(terms.creditor.0 >= MEMBER_COUNT, UnknownCreditor)?;
        refuse_if(!CURRENCIES.contains(&terms.currency), UnknownCurrency)?;
        refuse_if(
            terms.amount == 0 || (terms.amount < 0 && terms.debtor != OPERATOR),
            InvalidAmount,
        )?;
        refuse_if(terms.creditor == terms.debtor, SelfTransfer)?;
        self.check_statuses(terms)
    }

    fn check_controls(&self, terms: &LinkLeg) -> Check {
        self.check_rule(Rule::Freeze, self.frozen.contains(&terms.debtor), DebtorFrozen)?;
        let limit = self.payment_limits.get(&(terms.debtor, terms.currency));
        self.check_rule(
            Rule::PaymentLimit,
            limit.is_some_and(|limit| terms.amount > *limit),
            PaymentLimitExceeded,
        )
    }

    fn check_member_payment(&self, terms: &LinkLeg) -> Check {
        refuse_if(terms.debtor == OPERATOR, NotAuthorized)?;
        self.check_terms(terms)?;
        self.check_controls(terms)
    }

    fn get_usage(&self, window: &Window) -> i128 {
        let elapsed_count = window.get_slot(self.time_ms).saturating_sub(window.last_slot);
        let is_recent = |start: &usize| {
            window.flows[*start].0 + elapsed_count <= 8 || !self.has_rule(Rule::WindowEnds)
        };
        let sum_from = |start: usize| window.flows[start..].iter().map(|(_, amount)| amount).sum();
        (0..window.flows.len()).filter(is_recent).map(sum_from).fold(0, i128::max)
    }

    fn check_windows(&self, earlier: &[LinkLeg], terms: &LinkLeg) -> Check {
        let cell = (terms.debtor, terms.currency);
        for (rule, scope) in
            [(Rule::OutflowLimit, OPERATOR), (Rule::BilateralLimit, terms.creditor)]
        {
            let Some(window) = self.windows.get(&(cell, scope)) else { continue };
            let legs = earlier.iter().chain([terms]);
            let legs = legs.filter(|x| {
                x.currency == terms.currency && [OPERATOR, x.creditor].contains(&scope)
            });
            let is_defunding = |x: &&LinkLeg| {
                (x.debtor, x.currency) == cell
                    && [x.creditor, scope] == [OPERATOR; 2]
                    && x.amount > 0
            };
            let defunding =
                sum_amounts(self.iter_incomplete().map(|x| &x.terms).filter(is_defunding))
                    * i128::from(self.has_new_rule(Rule::DefundingIsNoOutflow));
            let reserved = (self.sum_reserved(cell, scope) - defunding)
                * i128::from(self.has_rule(Rule::ReservationsCountInWindow));
            self.check_rule(
                rule,
                self.get_usage(window) + reserved + sum_amounts(legs) > window.limit,
                LimitExceeded,
            )?;
        }
        Ok(())
    }

    fn check_debit(&self, earlier: &[LinkLeg], terms: &LinkLeg) -> Check {
        let cell = (terms.debtor, terms.currency);
        let legs = earlier
            .iter()
            .filter(|x| x.currency == terms.currency && self.has_rule(Rule::LegsShareFunds));
        let remainder = self.get_available(cell) - sum_amounts(legs.chain([terms]));
        refuse_if(remainder < 0, InsufficientFunds)?;
        self.check_rule(Rule::Floor, remainder < self.get_floor(cell), LimitExceeded)?;
        self.check_windows(earlier, terms)
    }

    fn check_credit(&self, earlier: &[LinkLeg], terms: &LinkLeg) -> Check {
        let cell = (terms.creditor, terms.currency);
        let credit =
            sum_amounts(earlier.iter().chain([terms]).filter(|x| (x.creditor, x.currency) == cell));
        self.check_rule(
            Rule::Overflow,
            self.get_booked(cell) + credit > i64::MAX.into(),
            BalanceOverflow,
        )
    }

    fn check_transfer(&self, terms: &LinkLeg) -> Check {
        self.check_terms(terms)?;
        if terms.debtor == OPERATOR {
            let cell = (terms.creditor, terms.currency);
            let has_rule = self.has_rule(Rule::DefundingSparesReservedFunds);
            let funds = if has_rule { self.get_available(cell) } else { self.get_booked(cell) };
            refuse_if(funds + i128::from(terms.amount) < 0, InsufficientFunds)?;
        } else {
            self.check_controls(terms)?;
            self.check_debit(&[], terms)?;
        }
        self.check_credit(&[], terms)
    }

    fn check_no_acceptance(&self, rule: Rule, terms: &LinkLeg) -> Check {
        self.check_rule(
            rule,
            self.acceptance_timeouts.contains_key(&terms.creditor),
            AcceptanceRequired,
        )
    }

    fn check_deadline(&self, bundle: &Bundle, payment: &Open) -> Check {
        self.check_rule(
            Rule::PassedDeadline,
            self.get_now_ms(bundle) > payment.deadline_ms,
            Expired,
        )?;
        self.check_rule(
            Rule::DistantDeadline,
            payment.deadline_ms > self.time_ms + 7 * DAY_MS,
            LimitExceeded,
        )
    }
}

/// Reservations and links.
impl Model {
    fn open_payment(&mut self, payment: Open) -> Check {
        let own = Vec::from_iter(
            self.iter_incomplete().filter(|x| x.terms.debtor == payment.terms.debtor),
        );
        let pair_count = own.iter().filter(|x| x.terms.creditor == payment.terms.creditor).count();
        let limit = self.open_limits.get(&payment.terms.debtor).copied().unwrap_or(1 << 17);
        let own_count = if self.has_rule(Rule::DebtorCap) { own.len() } else { pair_count };
        let pair_count = if self.has_rule(Rule::PairCap) { pair_count } else { 0 };
        refuse_if(own_count + 2 * pair_count >= limit, TooManyOpenPayments)?;
        self.open.push(payment);
        Ok(())
    }

    fn reserve_payment(&mut self, bundle: &Bundle, payment: Open) -> Result<Outcome, Outcome> {
        let terms = &payment.terms;
        self.check_deadline(bundle, &payment)?;
        if terms.creditor == OPERATOR && terms.debtor != OPERATOR {
            refuse_if(!CURRENCIES.contains(&terms.currency), UnknownCurrency)?;
            refuse_if([0, i64::MIN].contains(&terms.amount), InvalidAmount)?;
            let is_frozen = terms.amount > 0 && self.frozen.contains(&terms.debtor);
            self.check_rule(Rule::FreezeStopsDefunding, is_frozen, DebtorFrozen)?;
            refuse_if(
                self.get_available(payment.get_cell()) < terms.amount.into(),
                InsufficientFunds,
            )?;
        } else {
            self.check_member_payment(terms)?;
            self.check_rule(
                Rule::SignOff,
                self.signed_off.contains(&terms.creditor),
                CreditorSignedOff,
            )?;
            self.check_debit(&[], terms)?;
        }
        self.open_payment(payment).map(|()| Reserved)
    }

    fn end_payments(&mut self, payments: Vec<Open>, ending: Ending) {
        self.open.retain(|payment| !payments.contains(payment));
        self.ended.push((payments, ending));
    }

    fn apply_answer(
        &mut self,
        bundle: &Bundle,
        answer: LinkLeg,
        kind: Kind,
    ) -> Result<Outcome, Outcome> {
        let mut parties = (answer.creditor, answer.debtor);
        let (id, cursor, ending) = match kind {
            Kind::Accept { payment_id, first_entry } => (payment_id, first_entry, None),
            Kind::Reject { payment_id, first_entry, reason_code } => {
                (payment_id, first_entry, Some((Rejected, Some(reason_code))))
            }
            Kind::Cancel { payment_id, first_entry } => {
                parties = (answer.debtor, answer.creditor);
                (payment_id, first_entry, Some((Cancelled, None)))
            }
            _ => panic!("the workload has no {kind:?}"),
        };
        let payment = *self.open.iter().find(|payment| payment.cursor == cursor).ok_or(NotOpen)?;
        let expected = LinkLeg { debtor: parties.0, id, creditor: parties.1, ..answer };
        self.check_rule(Rule::AnswerMatchesTerms, payment.terms != expected, NotOpen)?;
        self.check_rule(Rule::LateAnswer, self.get_now_ms(bundle) > payment.deadline_ms, NotOpen)?;
        if matches!(kind, Kind::Cancel { .. }) {
            self.check_rule(Rule::OnlyQueuedPaymentsAreCancelled, !payment.is_queued(), NotOpen)?;
        } else {
            let is_reservation = matches!(payment.kind, Kind::Reservation { .. } | Kind::Transfer);
            self.check_rule(Rule::OnlyReservationsAreAnswered, !is_reservation, NotOpen)?;
        }
        self.end_payments(vec![payment], ending);
        Ok(Recorded)
    }

    fn decide_all(
        legs: &[LinkLeg],
        check_leg: impl Fn(&[LinkLeg], &LinkLeg) -> Check,
    ) -> Vec<Outcome> {
        for index in 0..legs.len() {
            if let Err(outcome) = check_leg(&legs[..index], &legs[index]) {
                let mut outcomes = vec![LinkedFailed; legs.len()];
                outcomes[index] = outcome;
                return outcomes;
            }
        }
        vec![Settled; legs.len()]
    }

    fn decide_settlement(&self, payments: &[Open]) -> Vec<Outcome> {
        let legs = Vec::from_iter(payments.iter().map(|payment| payment.terms));
        Self::decide_all(&legs, |earlier, terms| {
            self.find_termination(&payments[earlier.len()]).map_or(Ok(()), Err)?;
            if terms.creditor == OPERATOR {
                return self.check_credit(
                    &[],
                    &LinkLeg { creditor: terms.debtor, amount: -terms.amount, ..*terms },
                );
            }
            if self.has_rule(Rule::SuspensionStopsAcceptance) {
                self.check_statuses(terms)?;
            }
            if legs.len() > 1 && !legs.iter().any(|leg| leg.debtor == terms.creditor) {
                self.check_no_acceptance(Rule::LinkNeedsAcceptance, terms)?;
            }
            self.check_credit(earlier, terms)
        })
    }

    /// Returns no outcome unless `groups` are linked transfers.
    fn decide_linked_transfers(&self, bundle: &Bundle, groups: &[&[Instruction]]) -> Vec<Outcome> {
        let Kind::LinkedTransfer { link } = groups[0][0].kind else { return Vec::new() };
        let legs =
            Vec::from_iter(groups.iter().map(|x| LinkLeg::from_instruction(bundle.debtor, &x[0])));
        let instructions = groups.concat();
        let are_unused = self.is_unused(bundle.debtor, &instructions)
            && BTreeSet::from_iter(instructions.iter().map(|item| item.id)).len()
                == instructions.len();
        let result = refuse_if(self.is_expired(bundle), Expired)
            .and(self.check_rule(Rule::LinkDigest, Link::new(&legs) != Some(link), LinkedFailed))
            .and(self.check_rule(Rule::LinkNeedsUnusedIds, !are_unused, LinkedFailed));
        if let Err(outcome) = result {
            return vec![outcome; legs.len()];
        }
        Self::decide_all(&legs, |earlier, terms| {
            self.check_member_payment(terms)?;
            self.check_no_acceptance(Rule::OtherKindsNeedNoAcceptance, terms)?;
            self.check_debit(earlier, terms)?;
            self.check_credit(earlier, terms)
        })
    }

    /// Returns whether `second` is the leg after `first` in one ring.
    fn is_next_leg(&self, first: &Open, second: &Open) -> bool {
        let (
            Kind::LinkedReservation { link, leg_index, next_debtor, .. },
            Kind::LinkedReservation {
                link: second_link,
                leg_index: second_index,
                previous_debtor,
                ..
            },
        ) = (first.kind, second.kind)
        else {
            return false;
        };
        let are_named = (previous_debtor, next_debtor) == (first.terms.debtor, second.terms.debtor);
        link == second_link
            && (leg_index + 1) % link.leg_count == second_index
            && (are_named || !self.has_rule(Rule::RingExcludesOutsiders))
    }

    /// Returns the open payments among `leg` and the legs that are connected to it, in ledger order.
    fn list_connected(&self, leg: &Open) -> Vec<Open> {
        let mut legs = vec![*leg];
        while let Some(next) = self.open.iter().find(|other| {
            !legs.contains(other)
                && legs.iter().any(|x| self.is_next_leg(x, other) || self.is_next_leg(other, x))
        }) {
            legs.push(*next);
        }
        self.open.iter().filter(|payment| legs.contains(payment)).copied().collect()
    }

    fn record_failures<'a>(&mut self, payments: impl Iterator<Item = &'a Open>) {
        if self.has_new_rule(Rule::LateLegFails) {
            let is_leg = |x: &&Open| matches!(x.kind, Kind::LinkedReservation { .. });
            self.failed_legs.extend(payments.filter(is_leg));
        }
    }

    /// Returns whether an earlier leg in the position of `leg`, or next to it, has failed.
    fn has_failed_link(&self, leg: &Open) -> bool {
        let get_position = |payment: &Open| match payment.kind {
            Kind::LinkedReservation { link, leg_index, previous_debtor, next_debtor, .. } => {
                Some((link, leg_index, [previous_debtor, payment.terms.debtor, next_debtor]))
            }
            _ => None,
        };
        self.failed_legs.iter().any(|x| {
            get_position(x) == get_position(leg)
                || self.is_next_leg(x, leg)
                || self.is_next_leg(leg, x)
        })
    }

    fn reserve_leg(&mut self, bundle: &Bundle, leg: Open) -> Result<Outcome, Outcome> {
        let get_position = |payment: &Open| match payment.kind {
            Kind::LinkedReservation { link, leg_index, .. } => {
                Some((link, leg_index, payment.terms.debtor))
            }
            _ => None,
        };
        let is_second = self.open.iter().any(|other| get_position(other) == get_position(&leg));
        self.check_rule(Rule::SecondLegIsRefused, is_second, LinkedFailed)?;
        let result = refuse_if(self.is_expired(bundle), Expired)
            .and_then(|()| self.check_deadline(bundle, &leg))
            .and_then(|()| self.check_member_payment(&leg.terms))
            .and_then(|()| self.check_debit(&[], &leg.terms))
            .and_then(|()| refuse_if(self.has_failed_link(&leg), LinkedFailed))
            .and_then(|()| self.open_payment(leg));
        let (legs, link) = (self.list_connected(&leg), get_position(&leg).unwrap().0);
        if result.is_err() && self.has_rule(Rule::RefusedLegEndsLink) {
            self.record_failures(legs.iter().chain([&leg]));
            self.end_payments(legs, Some((LinkedFailed, None)));
        } else if result.is_ok() && legs.len() == usize::from(link.leg_count) {
            let is_late = legs.iter().any(|leg| leg.deadline_ms < self.get_now_ms(bundle));
            let is_altered =
                Link::new(&Vec::from_iter(legs.iter().map(|leg| leg.terms))) != Some(link);
            let failure = refuse_if(is_late, Expired).and(self.check_rule(
                Rule::LinkDigest,
                is_altered,
                LinkedFailed,
            ));
            self.end_payments(legs, failure.err().map(|outcome| (outcome, None)));
        }
        result.map(|()| Reserved)
    }

    fn complete_payment(
        &mut self,
        payment: &Open,
        outcome: Outcome,
        reason_code: Option<ReasonCode>,
    ) {
        self.open.retain(|other| other != payment);
        let LinkLeg { debtor, id, creditor, currency, amount } = payment.terms;
        let kind = Kind::Completion { first_entry: payment.cursor, reason_code };
        self.add_entry(
            debtor,
            Instruction { kind, ..Instruction::new(id, creditor, currency, amount, &[]) },
            outcome,
        );
    }

    fn expire_payments(&mut self) {
        let is_overdue = |x: &&Open| x.deadline_ms < self.time_ms && self.has_rule(Rule::Expiry);
        let list_legs = |payment: &Open| match self.has_rule(Rule::LegsExpireTogether) {
            true => self.list_connected(payment),
            false => vec![*payment],
        };
        let mut overdue = Vec::from_iter(self.open.iter().filter(is_overdue));
        overdue.sort_by_key(|payment| payment.deadline_ms);
        let mut cursors = BTreeSet::new();
        let legs = overdue.into_iter().flat_map(list_legs);
        let mut legs = Vec::from_iter(legs.filter(|leg| cursors.insert(leg.cursor)));
        if self.has_version_5 || !self.has_rule(Rule::Version4OrdersExpiriesByDeadline) {
            legs.sort_by_key(|leg| leg.cursor);
        }
        self.record_failures(legs.iter());
        legs.iter().for_each(|leg| self.complete_payment(leg, Expired, None));
    }
}

/// The open payments that the operators' changes end, from rule version 5.
impl Model {
    fn start_version_5(&mut self) {
        self.has_version_5 = true;
        for (member, status) in self.statuses.clone() {
            self.terminate_by_status(member, status);
        }
        for (member, height) in self.revocation_heights.clone() {
            self.terminate_by_key(member, height);
        }
    }

    fn add_terminations(&mut self, rule: Rule, outcome: Outcome, is_ended: impl Fn(&Open) -> bool) {
        let payments = self.iter_incomplete().filter(|x| is_ended(x) && self.has_new_rule(rule));
        self.terminations.extend(Vec::from_iter(payments.map(|x| (x.cursor, outcome))));
    }

    fn terminate_by_key(&mut self, member: AccountId, height: u64) {
        self.add_terminations(Rule::RevocationEndsOwnPayments, DebtorKeyRevoked, |x| {
            x.terms.debtor == member && x.cursor.height <= height
        });
        self.add_terminations(Rule::RevocationEndsIncomingPayments, CreditorKeyRevoked, |x| {
            x.terms.creditor == member && x.cursor.height <= height
        });
    }

    fn terminate_by_status(&mut self, member: AccountId, status: AccountStatus) {
        use AccountStatus::{CreditsSuspended, DebitsSuspended, Removed, Suspended};
        self.add_terminations(Rule::SuspensionEndsQueuedPayment, DebtorSuspended, |x| {
            x.is_queued()
                && x.terms.debtor == member
                && matches!(status, DebitsSuspended | Suspended)
        });
        self.add_terminations(Rule::SuspensionEndsQueuedPayment, CreditorSuspended, |x| {
            x.is_queued()
                && x.terms.creditor == member
                && matches!(status, CreditsSuspended | Suspended)
        });
        self.add_terminations(Rule::RemovalEndsReservations, CreditorRemoved, |x| {
            x.terms.creditor == member && status == Removed
        });
    }

    fn find_termination(&self, payment: &Open) -> Option<Outcome> {
        [DebtorKeyRevoked, DebtorSuspended, CreditorSuspended, CreditorRemoved, CreditorKeyRevoked]
            .into_iter()
            .find(|outcome| self.terminations.contains(&(payment.cursor, *outcome)))
    }

    fn terminate_payments(&mut self) {
        let ended = self.open.iter().filter(|payment| self.find_termination(payment).is_some());
        let legs = ended.flat_map(|payment| self.list_connected(payment));
        let legs = BTreeMap::from_iter(legs.map(|leg| (leg.cursor, leg)));
        self.record_failures(legs.values());
        for leg in legs.values() {
            self.complete_payment(leg, self.find_termination(leg).unwrap_or(LinkedFailed), None);
        }
        self.terminations.clear();
    }
}

/// The queue.
impl Model {
    fn list_queue(&self, cell: Cell) -> Vec<Open> {
        let mut queue = Vec::from_iter(
            self.open.iter().filter(|x| x.is_queued() && x.get_cell() == cell).copied(),
        );
        queue.sort_by_key(|payment| !payment.is_urgent() && self.has_rule(Rule::Urgency));
        queue
    }

    fn queue_payment(&mut self, bundle: &Bundle, payment: Open) -> Result<Outcome, Outcome> {
        self.check_deadline(bundle, &payment)?;
        self.check_member_payment(&payment.terms)?;
        self.check_no_acceptance(Rule::OtherKindsNeedNoAcceptance, &payment.terms)?;
        let is_ahead = |other: &Open| {
            (other.is_urgent() || !payment.is_urgent()) && self.has_rule(Rule::QueueOrder)
        };
        if !self.list_queue(payment.get_cell()).iter().any(is_ahead)
            && self.check_transfer(&payment.terms).is_ok()
        {
            return Ok(Settled);
        }
        self.open_payment(payment).map(|()| Queued)
    }

    fn offset_queues(&mut self) {
        if self.offsetting_pause_ms.contains(&self.time_ms) && self.has_rule(Rule::OffsettingPause)
        {
            return;
        }
        let step_count = self.open.iter().filter(|payment| payment.is_queued()).count() as u64;
        self.offsetting_pause_ms = self.time_ms..self.time_ms + step_count / 128;
        let mut selected = Vec::new();
        for cell in iter_cells() {
            let (mut earlier, mut is_held) = (Vec::new(), false);
            for payment @ Open { terms, .. } in self.list_queue(cell) {
                let mut result = Ok(());
                if self.has_rule(Rule::SuspensionEndsQueuedPayment) {
                    result = self.check_statuses(&terms);
                }
                if self.has_version_5 {
                    let rule = Rule::AcceptanceEndsQueuedPayment;
                    result = result.and(self.check_no_acceptance(rule, &terms));
                }
                if is_held && !self.has_version_5 {
                    break;
                } else if let Err(outcome) = result {
                    self.complete_payment(&payment, outcome, None);
                    continue;
                }
                is_held |= self.has_rule(Rule::OffsettingKeepsLimits)
                    && self
                        .check_controls(&terms)
                        .and(self.check_windows(&earlier, &terms))
                        .is_err();
                earlier.push(terms);
                selected.extend((!is_held).then_some(payment));
            }
        }
        let get_net_credit = |selected: &[Open], cell: Cell| {
            let legs =
                selected.iter().map(|payment| &payment.terms).filter(|x| x.currency == cell.1);
            let credit = sum_amounts(
                legs.clone().filter(|x| x.creditor == cell.0 && self.has_rule(Rule::Offsetting)),
            );
            credit - sum_amounts(legs.filter(|x| x.debtor == cell.0))
        };
        let find_unfunded = |selected: &[Open]| {
            iter_cells().find_map(|cell| {
                let floor =
                    self.get_floor(cell) * i128::from(self.has_rule(Rule::OffsettingKeepsFloor));
                let last = selected.iter().rposition(|payment| payment.get_cell() == cell);
                last.filter(|_| self.get_available(cell) + get_net_credit(selected, cell) < floor)
            })
        };
        let max_pass_count = if self.has_new_rule(Rule::OverflowHoldsOneCreditor) { 8 } else { 0 };
        for pass_count in 0..=max_pass_count {
            while let Some(index) = find_unfunded(&selected) {
                selected.remove(index);
            }
            let overflowing = Vec::from_iter(iter_cells().filter(|cell| {
                self.has_rule(Rule::OffsettingOverflow)
                    && self.get_booked(*cell) + get_net_credit(&selected, *cell) > i64::MAX.into()
            }));
            if overflowing.is_empty() || pass_count == max_pass_count {
                selected.retain(|x| overflowing.iter().all(|cell| cell.1 != x.terms.currency));
                break;
            }
            let mut held_cells = BTreeSet::new();
            selected.retain(|payment| {
                let is_overflow =
                    overflowing.contains(&(payment.terms.creditor, payment.terms.currency));
                held_cells.extend(is_overflow.then(|| payment.get_cell()));
                !held_cells.contains(&payment.get_cell())
            });
        }
        selected.iter().for_each(|payment| self.complete_payment(payment, Settled, None));
    }
}

/// Controls and reports.
impl Model {
    fn set_control(
        &mut self,
        terms: LinkLeg,
        control: Control,
        is_approved: bool,
    ) -> Result<Outcome, Outcome> {
        let LinkLeg { debtor: member, creditor, currency, amount, .. } = terms;
        let (cell, window) =
            ((member, currency), self.windows.get(&((member, currency), creditor)));
        refuse_if(member == OPERATOR, NotAuthorized)?;
        refuse_if(creditor != OPERATOR && creditor.0 >= MEMBER_COUNT, UnknownCreditor)?;
        refuse_if(
            currency != Instruction::NO_CURRENCY && !CURRENCIES.contains(&currency),
            UnknownCurrency,
        )?;
        refuse_if(amount < 0, InvalidAmount)?;
        let is_looser = match control {
            Control::PaymentLimit => {
                self.payment_limits.get(&cell).is_some_and(|limit| amount > *limit)
            }
            Control::BalanceFloor => self.get_floor(cell) > amount.into(),
            Control::Freeze { is_frozen } => !is_frozen && self.frozen.contains(&member),
            Control::OutflowLimit { window_ms } | Control::BilateralLimit { window_ms } => {
                window.is_some_and(|old| old.limit < amount.into() || old.window_ms > window_ms)
            }
            _ => false,
        };
        self.check_rule(Rule::LooseningNeedsApprovals, is_looser && !is_approved, NotAuthorized)?;
        match control {
            Control::PaymentLimit => _ = self.payment_limits.insert(cell, amount),
            Control::BalanceFloor => _ = self.floors.insert(cell, amount),
            Control::LowBalanceAlert => _ = self.thresholds.insert(cell, amount),
            Control::Freeze { is_frozen } => set_membership(&mut self.frozen, member, is_frozen),
            Control::SignOff { is_signed_off } => {
                set_membership(&mut self.signed_off, member, is_signed_off)
            }
            Control::Acceptance { timeout_ms: None } => {
                _ = self.acceptance_timeouts.remove(&member)
            }
            Control::Acceptance { timeout_ms: Some(timeout_ms) } => {
                _ = self.acceptance_timeouts.insert(member, timeout_ms)
            }
            Control::OutflowLimit { window_ms } | Control::BilateralLimit { window_ms } => {
                self.set_window((cell, creditor), amount, window_ms)?;
            }
        }
        Ok(Recorded)
    }

    fn set_window(&mut self, key: (Cell, AccountId), amount: i64, window_ms: u32) -> Check {
        let old = self.windows.remove(&key);
        if amount == i64::MAX {
            return Ok(());
        }
        let count = self.windows.keys().filter(|((member, _), _)| *member == key.0.0).count();
        self.check_rule(Rule::WindowLimitCap, count >= 256, LimitExceeded)?;
        let window = match old {
            Some(old) if old.window_ms == window_ms => Window { limit: amount.into(), ..old },
            old => {
                let usage = old
                    .filter(|_| self.has_rule(Rule::ChangedWindowKeepsUsage))
                    .map_or(0, |x| self.get_usage(&x));
                let mut window =
                    Window { limit: amount.into(), window_ms, last_slot: 0, flows: Vec::new() };
                window.add_flow(self.time_ms, usage);
                window
            }
        };
        self.windows.insert(key, window);
        Ok(())
    }

    fn report_alerts(&mut self) {
        for (cell @ (member, currency), threshold) in self.thresholds.clone() {
            let amount = self.get_available(cell) as i64;
            let is_low = amount < threshold && self.has_rule(Rule::Alert);
            if is_low != self.low_cells.contains(&cell) {
                set_membership(&mut self.low_cells, cell, is_low);
                let alert = Instruction::from_kind(
                    derive_alert_id(self.height, currency),
                    Kind::BalanceAlert { is_low },
                );
                self.add_entry(member, Instruction { currency, amount, ..alert }, Recorded);
            }
        }
    }

    fn advance_day(&mut self) -> Vec<Entry> {
        let Some(offset_ms) = self.cutover_offset_ms.filter(|_| self.has_rule(Rule::DayEnd)) else {
            return Vec::new();
        };
        let date = ((self.time_ms as i64 - i64::from(offset_ms)) / DAY_MS as i64) as u32;
        let (business_date, reset_count, day_number, first_height) =
            *self.day.get_or_insert((date, self.reset_count, 1, self.height));
        if (business_date, reset_count) == (date, self.reset_count) {
            return Vec::new();
        }
        self.day = Some((date, self.reset_count, day_number + 1, self.height));
        let build_report = |(debtor, currency): Cell, amount, kind| {
            let instruction =
                Instruction::from_kind(derive_day_id(business_date, reset_count, currency), kind);
            Entry {
                debtor,
                instruction: Instruction { currency, amount, ..instruction },
                outcome: Recorded,
            }
        };
        let postings = std::mem::take(&mut self.day_postings);
        let build_totals = |cell: Cell| {
            let [(debit_count, debit_sum), (credit_count, credit_sum)] = [1, -1].map(|sign| {
                let amounts =
                    postings.iter().filter(|x| x.0 == cell).map(|x| sign * x.1).filter(|x| *x > 0);
                (amounts.clone().count() as u64, amounts.sum::<i128>().min(u64::MAX.into()) as u64)
            });
            let turnover = Turnover { debit_count, debit_sum, credit_count, credit_sum };
            (debit_count + credit_count > 0 || self.get_booked(cell) > 0).then(|| {
                build_report(
                    cell,
                    self.get_booked(cell) as i64,
                    Kind::DayTotals { business_date, turnover },
                )
            })
        };
        let end =
            Kind::DayEnd { business_date, day_number, first_height, last_height: self.height - 1 };
        iter_cells()
            .filter_map(build_totals)
            .chain([build_report((OPERATOR, Instruction::NO_CURRENCY), 0, end)])
            .collect()
    }
}
