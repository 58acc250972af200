//! The model of reservations, queues and links: which outcome each entry may have, and which entries
//! a block must not lack.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use pelham_types::{
    AccountId, Entry, Height, Instruction, Kind, Link, Outcome, client_protocol::Cursor,
};

use super::{Expectation, LedgerModel, require_outcome};

const MAX_OPEN_DURATION_MS: u64 = 7 * 86_400_000;
/// A block with this many expiries may leave others to the next.
const MAX_BLOCK_EXPIRIES: usize = 16_384;
/// With more queued payments, offsetting need not consider all.
const MAX_OFFSET_PAYMENTS: usize = 65_536;
/// The longest ledger time for which payments may stay queued although they can settle together.
const MAX_OFFSETTING_DELAY_MS: u64 = 1000;
/// A bundle's time may be ahead of ledger time, but only by this much after [`MAX_TIME_LAG_HEIGHTS`].
const MAX_CLOCK_OFFSET_MS: u64 = 1000;
const MAX_TIME_LAG_HEIGHTS: Height = 64;

/// A debtor, and the index of a currency.
type QueueId = (AccountId, usize);

#[derive(Default)]
pub(super) struct OpenPayments {
    /// By the location of the first entry.
    payments: HashMap<Cursor, OpenPayment>,
    deadlines: BTreeSet<(u64, Cursor)>,
    /// Each key starts with whether the payment is not urgent. No queue is empty.
    queues: BTreeMap<QueueId, BTreeSet<(bool, Cursor)>>,
    /// Each leg that has been reserved, in ledger order.
    links: HashMap<Link, LinkState>,
    /// By debtor, and by debtor and creditor.
    counts: HashMap<(AccountId, Option<AccountId>), usize>,
    /// The payments that must complete in the current block, with their outcomes.
    decisions: BTreeMap<Cursor, Outcome>,
    /// The legs so far of the current run of one debtor's link.
    transfer_legs: Vec<Entry>,
    /// The deadlines that were treated as passed before ledger time had reached them.
    early_expiries: Vec<(Cursor, u64)>,
    block_expiry_count: usize,
    /// The ledger time since which each block has left payments queued that could have settled.
    unsettled_since_ms: Option<u64>,
}

#[derive(Clone, Copy)]
struct OpenPayment {
    entry: Entry,
    currency: usize,
    deadline_ms: u64,
}

#[derive(Default)]
struct LinkState {
    legs: Vec<Cursor>,
    earliest_deadline_ms: u64,
    has_refused_leg: bool,
    has_completed_leg: bool,
}

impl LedgerModel {
    /// Returns each rule that the block has broken by an entry that it lacks.
    pub fn finish_block(&mut self, height: Height) -> Vec<String> {
        let mut errors = Vec::new();
        if let Err(expected) = self.finish_transfer_link() {
            errors.push(format!("the legs of a link should be {expected:?}"));
        }
        for (first_entry, outcome) in std::mem::take(&mut self.open.decisions) {
            errors.push(format!("the payment at {first_entry:?} should have ended as {outcome:?}"));
        }
        if std::mem::take(&mut self.open.block_expiry_count) < MAX_BLOCK_EXPIRIES
            && let Some((_, first_entry)) =
                self.open.deadlines.first().filter(|x| x.0 < self.time_ms)
        {
            errors.push(format!("the payment at {first_entry:?} is open after its deadline"));
        }
        self.open.early_expiries.retain(|x| x.1 >= self.time_ms + MAX_CLOCK_OFFSET_MS);
        let is_overdue = |x: &mut (Cursor, u64)| x.0.height + MAX_TIME_LAG_HEIGHTS < height;
        for (cursor, _) in self.open.early_expiries.extract_if(.., is_overdue) {
            errors.push(format!("the entry at {cursor:?} claims a deadline that has not passed"));
        }
        for (member, (booked, reserved)) in self.balances.iter().zip(&self.reserved).enumerate() {
            if booked.iter().zip(reserved).any(|(booked, reserved)| booked < reserved) {
                errors.push(format!("the available balance of member {member} is negative"));
            }
        }
        let since_ms = self.open.unsettled_since_ms.unwrap_or(self.time_ms);
        self.open.unsettled_since_ms = self.can_offset_queues().then_some(since_ms);
        if self.open.unsettled_since_ms.is_some_and(|x| x + MAX_OFFSETTING_DELAY_MS < self.time_ms)
        {
            errors.push("payments stay queued although they can settle together".into());
            self.open.unsettled_since_ms = None;
        }
        errors
    }

    /// Applies the first entry of a reservation, of a linked one, or of a queued transfer.
    pub(super) fn open_payment(
        &mut self,
        cursor: Cursor,
        entry: &Entry,
        deadline_ms: u64,
    ) -> Expectation {
        let Entry { debtor, instruction, outcome } = *entry;
        let mut rejections = self.list_rejections(debtor, &instruction);
        let is_fundable = rejections.is_empty();
        let queue_key = get_queue_key(cursor, &instruction);
        rejections.retain(|rejection| match rejection {
            Outcome::InsufficientFunds => queue_key.is_none(),
            rejection => *rejection != Outcome::BalanceOverflow,
        });
        rejections.extend((deadline_ms < self.time_ms).then_some(Outcome::Expired));
        let is_far =
            self.time_ms > 0 && deadline_ms.saturating_sub(self.time_ms) > MAX_OPEN_DURATION_MS;
        rejections.extend(is_far.then_some(Outcome::LimitExceeded));
        if let Kind::LinkedReservation { link, .. } = instruction.kind {
            let link = self.open.links.entry(link).or_default();
            // Only a leg next to a failed one must fail, and this model has no ring.
            let has_failed = link.has_refused_leg || link.has_completed_leg;
            link.has_refused_leg |= outcome.is_final();
            if has_failed && outcome == Outcome::LinkedFailed {
                return Ok(());
            }
        }
        if outcome == Outcome::Expired {
            self.open
                .early_expiries
                .extend((!self.may_be_expired).then_some((cursor, deadline_ms)));
            return Ok(());
        }
        let (Some(currency), true) =
            (self.find_currency(instruction.currency), rejections.is_empty())
        else {
            return if rejections.contains(&outcome) { Ok(()) } else { Err(rejections) };
        };
        let head = self.open.queues.get(&(debtor, currency)).and_then(BTreeSet::first);
        if is_fundable && queue_key.is_some_and(|key| head.is_none_or(|head| key < *head)) {
            self.post_payment(debtor, &instruction);
            return require_outcome(entry, Outcome::Settled);
        }
        let get_count = |creditor| self.open.counts.get(&(debtor, creditor)).copied().unwrap_or(0);
        let limit = ((1 << 22) / self.balances.len()).min(1 << 17);
        if 2 * get_count(Some(instruction.creditor)) + get_count(None) >= limit {
            return require_outcome(entry, Outcome::TooManyOpenPayments);
        }
        require_outcome(entry, queue_key.map_or(Outcome::Reserved, |_| Outcome::Queued))?;
        self.insert_payment(cursor, OpenPayment { entry: *entry, currency, deadline_ms });
        Ok(())
    }

    /// Applies a creditor's answer, which ends the reservation at `first_entry` with `decision`.
    pub(super) fn apply_answer(
        &mut self,
        cursor: Cursor,
        answer: &Entry,
        first_entry: Cursor,
        decision: Outcome,
    ) -> Expectation {
        let is_answerable = |payment: &&OpenPayment| {
            matches!(payment.entry.instruction.kind, Kind::Reservation { .. })
                && payment.entry.instruction.creditor == answer.debtor
                && self.time_ms <= payment.deadline_ms
                && !self.open.decisions.contains_key(&first_entry)
        };
        match (self.open.payments.get(&first_entry).filter(is_answerable), answer.outcome) {
            (_, Outcome::Expired) if self.may_be_expired => Ok(()),
            (None, _) => require_outcome(answer, Outcome::NotOpen),
            (Some(payment), Outcome::NotOpen) => {
                self.open.early_expiries.push((cursor, payment.deadline_ms));
                Ok(())
            }
            (Some(_), _) => {
                self.open.decisions.insert(first_entry, decision);
                require_outcome(answer, Outcome::Recorded)
            }
        }
    }

    /// Applies the final entry of the payment at `first_entry`.
    pub(super) fn complete_payment(
        &mut self,
        cursor: Cursor,
        completion: &Entry,
        first_entry: Cursor,
    ) -> Expectation {
        let get_terms = |Entry { debtor, instruction: x, .. }: &Entry| {
            (*debtor, x.id, x.creditor, x.currency, x.amount)
        };
        let payment = self.open.payments.get(&first_entry).copied();
        let payment = payment.filter(|x| get_terms(&x.entry) == get_terms(completion));
        let payment @ OpenPayment { entry, deadline_ms, .. } = payment.ok_or(Vec::new())?;
        let queue = self.open.queues.get(&(entry.debtor, payment.currency));
        let is_head = queue.and_then(BTreeSet::first).is_some_and(|head| head.1 == first_entry);
        self.remove_payment(first_entry, payment);
        if let Some(link) =
            get_reservation_link(&entry).filter(|_| completion.outcome != Outcome::Settled)
        {
            self.open.links.entry(link).and_modify(|link| link.has_completed_leg = true);
        }
        let link = get_reservation_link(&entry).and_then(|link| self.open.links.get(&link));
        let deadline_ms = link.map_or(deadline_ms, |link| link.earliest_deadline_ms);
        let has_refused_leg = link.is_some_and(|link| link.has_refused_leg);
        let mut expected = Vec::new();
        match self.open.decisions.remove(&first_entry) {
            // The last leg's bundle may be later than another leg's deadline.
            Some(_) if link.is_some() && completion.outcome == Outcome::Expired => {
                self.open.early_expiries.push((cursor, deadline_ms));
                self.replace_link_decisions(&entry, Outcome::Expired);
                expected.push(Outcome::Expired);
            }
            Some(Outcome::Settled) if self.would_overflow(&entry.instruction) => {
                expected.extend([Outcome::BalanceOverflow]);
            }
            Some(decision) => expected.push(decision),
            None => {
                let has_expired = deadline_ms < self.time_ms;
                expected.extend(has_expired.then_some(Outcome::Expired));
                expected.extend((is_head && !has_expired).then_some(Outcome::Settled));
                expected.extend(has_refused_leg.then_some(Outcome::LinkedFailed));
            }
        }
        self.open.block_expiry_count += usize::from(completion.outcome == Outcome::Expired);
        if completion.outcome == Outcome::Settled {
            self.post_payment(entry.debtor, &entry.instruction);
            // No other leg may expire now.
            if let Some(link) = get_reservation_link(&entry) {
                self.open.links.remove(&link);
            }
        }
        if expected.contains(&completion.outcome) { Ok(()) } else { Err(expected) }
    }

    /// Adds `entry` to the current run if it is a leg of one debtor's link. Decides each run that ends.
    pub(super) fn track_transfer_link(&mut self, entry: &Entry) -> Expectation {
        let get_run = |entry: &Entry| (entry.debtor, entry.instruction.kind);
        let continues_run =
            self.open.transfer_legs.first().is_none_or(|x| get_run(x) == get_run(entry));
        let earlier = if continues_run { Ok(()) } else { self.finish_transfer_link() };
        let Kind::LinkedTransfer { link } = entry.instruction.kind else { return earlier };
        self.open.transfer_legs.push(*entry);
        let is_complete = self.open.transfer_legs.len() == usize::from(link.leg_count);
        earlier.and(if is_complete { self.finish_transfer_link() } else { Ok(()) })
    }

    fn finish_transfer_link(&mut self) -> Expectation {
        let legs = std::mem::take(&mut self.open.transfer_legs);
        let Some(Kind::LinkedTransfer { link }) = legs.first().map(|leg| leg.instruction.kind)
        else {
            return Ok(());
        };
        if self.may_be_expired && legs.iter().all(|leg| leg.outcome == Outcome::Expired) {
            return Ok(());
        }
        let mut expected = vec![Outcome::LinkedFailed; legs.len()];
        if legs.len() == usize::from(link.leg_count) {
            let balances = self.balances.clone();
            let failure = legs.iter().enumerate().find_map(|(index, leg)| {
                let rejections = self.list_rejections(leg.debtor, &leg.instruction);
                if rejections.is_empty() {
                    self.post_payment(leg.debtor, &leg.instruction);
                }
                let own = rejections.iter().find(|rejection| **rejection == leg.outcome);
                Some((index, *own.or(rejections.first())?))
            });
            match failure {
                Some((index, rejection)) => {
                    (self.balances, expected[index]) = (balances, rejection)
                }
                None => expected.fill(Outcome::Settled),
            }
        }
        let is_expected = legs.iter().map(|leg| &leg.outcome).eq(&expected);
        if is_expected { Ok(()) } else { Err(expected) }
    }

    fn replace_link_decisions(&mut self, leg: &Entry, outcome: Outcome) {
        let link = get_reservation_link(leg).and_then(|link| self.open.links.get(&link));
        for first_entry in link.iter().flat_map(|link| &link.legs) {
            self.open.decisions.entry(*first_entry).and_modify(|decision| *decision = outcome);
        }
    }

    fn insert_payment(&mut self, cursor: Cursor, payment: OpenPayment) {
        let OpenPayment { entry: Entry { debtor, instruction, .. }, currency, deadline_ms } =
            payment;
        let open = &mut self.open;
        open.payments.insert(cursor, payment);
        open.deadlines.insert((deadline_ms, cursor));
        for creditor in [None, Some(instruction.creditor)] {
            *open.counts.entry((debtor, creditor)).or_default() += 1;
        }
        match get_queue_key(cursor, &instruction) {
            Some(key) => drop(open.queues.entry((debtor, currency)).or_default().insert(key)),
            None => self.reserved[usize::from(debtor)][currency] += instruction.amount,
        }
        if let Kind::LinkedReservation { link, .. } = instruction.kind {
            let LinkState { legs, earliest_deadline_ms, .. } = open.links.entry(link).or_default();
            *earliest_deadline_ms =
                if legs.is_empty() { deadline_ms } else { deadline_ms.min(*earliest_deadline_ms) };
            legs.push(cursor);
            if legs.len() == usize::from(link.leg_count)
                && legs.iter().all(|x| open.payments.contains_key(x))
            {
                let has_expired = *earliest_deadline_ms < self.time_ms;
                let decision = if has_expired { Outcome::Expired } else { Outcome::Settled };
                open.decisions.extend(legs.iter().map(|leg| (*leg, decision)));
            }
        }
    }

    fn remove_payment(&mut self, cursor: Cursor, payment: OpenPayment) {
        let OpenPayment { entry: Entry { debtor, instruction, .. }, currency, deadline_ms } =
            payment;
        let open = &mut self.open;
        open.payments.remove(&cursor);
        open.deadlines.remove(&(deadline_ms, cursor));
        for creditor in [None, Some(instruction.creditor)] {
            open.counts.entry((debtor, creditor)).and_modify(|count| *count -= 1);
        }
        match get_queue_key(cursor, &instruction) {
            Some(key) => {
                let queue = open.queues.entry((debtor, currency)).or_default();
                if queue.remove(&key) && queue.is_empty() {
                    open.queues.remove(&(debtor, currency));
                }
            }
            None => self.reserved[usize::from(debtor)][currency] -= instruction.amount,
        }
    }

    /// Returns whether the first payments of some queues can settle together. Starts with all
    /// payments, and drops the last one of each overdrawn debtor until none is overdrawn.
    fn can_offset_queues(&self) -> bool {
        let queues = &self.open.queues;
        if queues.is_empty()
            || queues.values().map(BTreeSet::len).sum::<usize>() > MAX_OFFSET_PAYMENTS
        {
            return false;
        }
        let mut changes = vec![vec![0i128; self.currencies.len()]; self.balances.len()];
        let mut candidates = Vec::new();
        for (&(debtor, currency), queue) in queues {
            let instructions =
                queue.iter().map(|key| &self.open.payments[&key.1].entry.instruction);
            let payments = Vec::from_iter(
                instructions.map(|x| (usize::from(x.creditor), i128::from(x.amount))),
            );
            for (creditor, amount) in &payments {
                changes[usize::from(debtor)][currency] -= amount;
                changes[*creditor][currency] += amount;
            }
            candidates.push((usize::from(debtor), currency, payments));
        }
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for (debtor, currency, payments) in &mut candidates {
                let available =
                    self.balances[*debtor][*currency] - self.reserved[*debtor][*currency];
                while i128::from(available) + changes[*debtor][*currency] < 0
                    && let Some((creditor, amount)) = payments.pop()
                {
                    changes[*debtor][*currency] += amount;
                    changes[creditor][*currency] -= amount;
                    has_changed = true;
                }
            }
        }
        let mut results = self.balances.iter().flatten().zip(changes.iter().flatten());
        candidates.iter().any(|(_, _, payments)| !payments.is_empty())
            && results.all(|(balance, change)| i128::from(*balance) + change <= i64::MAX.into())
    }
}

fn get_queue_key(cursor: Cursor, instruction: &Instruction) -> Option<(bool, Cursor)> {
    match instruction.kind {
        Kind::QueuedTransfer { is_urgent, .. } => Some((!is_urgent, cursor)),
        _ => None,
    }
}

fn get_reservation_link(entry: &Entry) -> Option<Link> {
    match entry.instruction.kind {
        Kind::LinkedReservation { link, .. } => Some(link),
        _ => None,
    }
}
