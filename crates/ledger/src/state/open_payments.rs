//! The table of all reserved and queued payments.
//!
//! Payments are in *pages*, in the order of their first entries, and an answer names that entry. So
//! a block changes few pages, and no index by the random transfer id exists. Headers commit to the
//! pages. The indexes follow from them.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{AccountId, CurrencyCode, Digest, Link, LinkLeg, client_protocol::Cursor};

use super::{MerkleTable, Shared, sorted_map::SortedMap};

/// The most open payments of all debtors under rule version 5, whatever their limits. They fit in a checkpoint.
const MAX_TOTAL_PAYMENTS: usize = 1 << 23;
const MAX_PAGE_PAYMENTS: usize = 32;
/// A page with at most this many payments moves into the one before it, if that has room. So no
/// order of answers leaves a page for each payment.
const SPARSE_PAGE_PAYMENTS: usize = 8;
const LAST_CURSOR: Cursor = Cursor { height: u64::MAX, position: u32::MAX };

/// A payment without a final outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OpenPayment {
    pub first_entry: Cursor,
    pub terms: LinkLeg,
    pub deadline_ms: u64,
    pub condition: Condition,
}

/// What an open payment waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Condition {
    Answer,
    Funds { is_urgent: bool },
    OtherLegs(RingPosition),
}

/// The fields of a [`LinkedReservation`](pelham_types::Kind::LinkedReservation).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RingPosition {
    pub link: Link,
    pub leg_index: u8,
    pub previous_debtor: AccountId,
    pub next_debtor: AccountId,
}

/// Payments whose first entries are at or after `start`, and before the start of any later page.
/// An unused page has the default value.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Page {
    start: Cursor,
    payments: Vec<OpenPayment>,
}

/// A debtor and a currency.
pub(crate) type QueueId = (AccountId, CurrencyCode);

#[derive(Clone, Debug, Default)]
pub(crate) struct OpenPayments {
    pages: MerkleTable<Shared<Page>>,
    /// The number of payments in `pages`.
    payment_count: usize,
    /// For the start of each used page, its row and its deadline bound. Each of its payments with an
    /// earlier deadline is in `overdue`.
    page_rows: SortedMap<Cursor, (u32, u64)>,
    unused_rows: SortedMap<u32, ()>,
    /// The deadline bound and the start of each used page. Only a sweep raises a bound.
    deadline_bounds: SortedMap<(u64, Cursor), ()>,
    /// The debtor, the deadline and the first entry of each payment that a sweep has found overdue.
    /// So a payment that is answered in time has no index item of its own.
    overdue: SortedMap<(AccountId, u64, Cursor), ()>,
    /// The queued payments with their deadlines, by queue, priority (false is urgent) and first entry.
    queues: SortedMap<(QueueId, bool, Cursor), (LinkLeg, u64)>,
    /// The first entries of linked reservations, by link, leg index and debtor.
    legs: SortedMap<(Digest, u8, u8, AccountId), Cursor>,
    /// The number of payments and their reserved amount, by [`get_pair_key`].
    pair_totals: SortedMap<u64, (u32, i64)>,
    /// The ledger time from which a block has work besides expiries. It is a hint, and decides no outcome.
    pub pending_work_ms: Option<u64>,
}

impl RingPosition {
    /// Returns the index and the debtor of the next leg, or else of the previous one.
    pub fn get_neighbor(&self, is_forward: bool) -> (u8, AccountId) {
        let (count, index) = (u16::from(self.link.leg_count), u16::from(self.leg_index));
        match is_forward {
            true => (((index + 1) % count) as u8, self.next_debtor),
            false => (((index + count - 1) % count) as u8, self.previous_debtor),
        }
    }
}

impl OpenPayment {
    /// Returns the amount that the payment holds. A queued payment and a funding request hold none.
    pub fn get_reserved_amount(&self) -> i64 {
        match self.condition {
            Condition::Funds { .. } => 0,
            _ => self.terms.amount.max(0),
        }
    }

    fn get_overdue_key(&self) -> (AccountId, u64, Cursor) {
        (self.terms.debtor, self.deadline_ms, self.first_entry)
    }
}

impl OpenPayments {
    /// Builds the indexes of `pages`.
    pub fn from_pages(pages: MerkleTable<Shared<Page>>) -> Self {
        let mut table = Self { pages: pages.clone(), ..Self::default() };
        for (row, page) in (0..).zip(pages.iter_cells()) {
            match page.payments.iter().map(|payment| payment.deadline_ms).min() {
                Some(bound_ms) => table.set_deadline_bound(page.start, row, None, bound_ms),
                None => table.unused_rows.insert_value(row, ()),
            }
            page.payments.iter().for_each(|payment| table.index_payment(payment));
        }
        table
    }

    pub fn get_pages(&self) -> &MerkleTable<Shared<Page>> {
        &self.pages
    }

    pub fn is_full(&self) -> bool {
        self.payment_count >= MAX_TOTAL_PAYMENTS
    }

    pub fn iter_payments(&self) -> impl Iterator<Item = &OpenPayment> {
        self.pages.iter_cells().flat_map(|page| &page.payments)
    }

    /// Iterates over the payments whose first entries are at or after `start`, in ledger order.
    pub fn iter_payments_from(&self, start: Cursor) -> impl Iterator<Item = &OpenPayment> {
        let page_start = self.page_rows.find_last_up_to(&start).map_or(start, |(start, _)| *start);
        let pages = self.page_rows.iter_from(page_start).map(|(_, (row, _))| self.get_page(*row));
        pages.flat_map(|page| &page.payments).skip_while(move |x| x.first_entry < start)
    }

    /// Hashes the changed pages, and returns the root of all.
    pub fn commit_root(&mut self) -> Digest {
        self.pages.commit_rows();
        self.pages.compute_root(None)
    }

    pub fn get_payment(&self, first_entry: Cursor) -> Option<&OpenPayment> {
        let (_, (row, _)) = self.page_rows.find_last_up_to(&first_entry)?;
        let payments = &self.get_page(*row).payments;
        Some(&payments[payments.binary_search_by_key(&first_entry, |x| x.first_entry).ok()?])
    }

    /// Adds `payment`, whose first entry must be the latest.
    pub fn insert_payment(&mut self, payment: OpenPayment) {
        let last = self.page_rows.get_last().copied();
        let (start, row, old_bound_ms) = match last {
            Some((start, (row, bound_ms)))
                if self.get_page(row).payments.len() < MAX_PAGE_PAYMENTS =>
            {
                (start, row, Some(bound_ms))
            }
            _ => (payment.first_entry, self.allocate_row(), None),
        };
        let page = self.get_page_mut(row);
        page.start = start;
        page.payments.push(payment);
        if old_bound_ms.is_none_or(|bound_ms| payment.deadline_ms < bound_ms) {
            self.set_deadline_bound(start, row, old_bound_ms, payment.deadline_ms);
        }
        self.index_payment(&payment);
    }

    /// Removes the payment at `first_entry` if `is_selected` holds for it. It counts for its pair of
    /// accounts until [`Self::release_payment`].
    pub fn take_payment_if(
        &mut self,
        first_entry: Cursor,
        is_selected: impl FnOnce(&OpenPayment) -> bool,
    ) -> Option<OpenPayment> {
        let &(start, (row, bound_ms)) = self.page_rows.find_last_up_to(&first_entry)?;
        let payments = &self.get_page(row).payments;
        let index = payments.binary_search_by_key(&first_entry, |x| x.first_entry).ok();
        let index = index.filter(|index| is_selected(&payments[*index]))?;
        let payments = &mut self.get_page_mut(row).payments;
        let payment = payments.remove(index);
        if payments.len() <= SPARSE_PAGE_PAYMENTS {
            self.dissolve_page(start, row, bound_ms);
        }
        self.payment_count -= 1;
        self.overdue.remove_value(payment.get_overdue_key());
        let LinkLeg { debtor, currency, .. } = payment.terms;
        match payment.condition {
            Condition::Answer => {}
            Condition::Funds { is_urgent } => {
                self.queues.remove_value(((debtor, currency), !is_urgent, first_entry));
            }
            Condition::OtherLegs(RingPosition { link, leg_index, .. }) => {
                self.legs.remove_value((link.digest, link.leg_count, leg_index, debtor));
            }
        }
        Some(payment)
    }

    /// # Panics
    /// If no payment at `first_entry` is open.
    pub fn take_payment(&mut self, first_entry: Cursor) -> OpenPayment {
        self.take_payment_if(first_entry, |_| true).expect("the payment is open")
    }

    /// Subtracts a payment that was taken from the totals of its pair.
    pub fn release_payment(&mut self, payment: &OpenPayment) {
        self.pair_totals.update_value(get_pair_key(&payment.terms), |totals| {
            let (count, reserved) = totals.filter(|(count, _)| *count > 1)?;
            Some((count - 1, reserved - payment.get_reserved_amount()))
        });
    }

    /// Returns a lower bound on the deadlines. [`Self::sweep_pages`] raises one that has passed.
    pub fn get_deadline_bound_ms(&self) -> Option<u64> {
        let bound_ms = self.deadline_bounds.get_first().map(|((bound_ms, _), ())| *bound_ms);
        self.iter_first_overdue().map(|(_, deadline_ms, _)| deadline_ms).chain(bound_ms).min()
    }

    /// Returns a lower bound on the ledger time at which a block without bundles changes a payment.
    pub fn get_next_event_ms(&self) -> Option<u64> {
        self.get_deadline_bound_ms().into_iter().chain(self.pending_work_ms).min()
    }

    /// Indexes the payments whose deadlines are before `time_ms`, and returns their debtors.
    pub fn sweep_pages(&mut self, time_ms: u64) -> Vec<AccountId> {
        let mut keys = Vec::new();
        while let Some(&((bound_ms, start), ())) = self.deadline_bounds.get_first()
            && bound_ms < time_ms
        {
            let &(row, _) = self.page_rows.get_value(&start).expect("a bound has a page");
            let mut next_bound_ms = u64::MAX;
            for payment in &self.get_page(row).payments {
                if payment.deadline_ms >= time_ms {
                    next_bound_ms = next_bound_ms.min(payment.deadline_ms);
                } else if payment.deadline_ms >= bound_ms {
                    keys.push(payment.get_overdue_key());
                }
            }
            self.set_deadline_bound(start, row, Some(bound_ms), next_bound_ms);
        }
        keys.into_iter().for_each(|key| self.overdue.insert_value(key, ()));
        // After a decrease of ledger time, an indexed payment may no longer be overdue.
        let firsts = self.iter_first_overdue().filter(|(_, deadline_ms, _)| *deadline_ms < time_ms);
        firsts.map(|(debtor, ..)| debtor).collect()
    }

    /// Returns the earliest deadline of `debtor`'s payments and its first entry, if that deadline is
    /// before `time_ms`, which [`Self::sweep_pages`] has been given.
    pub fn find_overdue_payment(&self, debtor: AccountId, time_ms: u64) -> Option<(u64, Cursor)> {
        let (key, ()) = self.overdue.iter_from((debtor, 0, Cursor::default())).next()?;
        (key.0 == debtor && key.1 < time_ms).then_some((key.1, key.2))
    }

    /// Iterates over the first key of each debtor in `overdue`.
    fn iter_first_overdue(&self) -> impl Iterator<Item = (AccountId, u64, Cursor)> {
        let find_next = |&(debtor, ..): &(AccountId, u64, Cursor)| {
            Some(self.overdue.iter_from((debtor, u64::MAX, LAST_CURSOR)).next()?.0)
        };
        std::iter::successors(self.overdue.get_first().map(|(key, ())| *key), find_next)
    }

    /// Returns the number of payments from the debtor of `terms` to its creditor, in all currencies.
    pub fn count_pair_payments(&self, terms: &LinkLeg) -> u32 {
        let pair = get_pair_key(terms) >> 32;
        let totals =
            self.pair_totals.iter_from(pair << 32).take_while(|(key, _)| key >> 32 == pair);
        totals.map(|(_, (count, _))| count).sum()
    }

    /// Returns the amount that is reserved for the debtor, the creditor and the currency of `terms`.
    pub fn get_pair_reserved(&self, terms: &LinkLeg) -> i64 {
        let totals = self.pair_totals.get_value(&get_pair_key(terms));
        totals.map_or(0, |(_, reserved)| *reserved)
    }

    /// Returns `debtor`'s open leg at `leg_index` of `link`.
    pub fn find_leg(&self, link: Link, leg_index: u8, debtor: AccountId) -> Option<&OpenPayment> {
        self.get_payment(*self.legs.get_value(&(link.digest, link.leg_count, leg_index, debtor))?)
    }

    /// Iterates over the queues that have a payment, in ascending order.
    pub fn iter_queue_ids(&self) -> impl Iterator<Item = QueueId> {
        let find_next =
            |id: &QueueId| Some(self.queues.iter_from((*id, true, LAST_CURSOR)).next()?.0.0);
        std::iter::successors(self.queues.get_first().map(|(key, _)| key.0), find_next)
    }

    /// Iterates over the payments of one queue, from its head.
    pub fn iter_queue(&self, id: QueueId) -> impl Iterator<Item = OpenPayment> {
        let items = self.queues.iter_from((id, false, Cursor::default()));
        items.take_while(move |(key, _)| key.0 == id).map(|&(key, (terms, deadline_ms))| {
            let condition = Condition::Funds { is_urgent: !key.1 };
            OpenPayment { first_entry: key.2, terms, deadline_ms, condition }
        })
    }

    fn index_payment(&mut self, payment: &OpenPayment) {
        let &OpenPayment { first_entry, terms, deadline_ms, condition } = payment;
        let LinkLeg { debtor, currency, .. } = terms;
        self.payment_count += 1;
        self.pair_totals.update_value(get_pair_key(&terms), |totals| {
            let (count, reserved) = totals.unwrap_or_default();
            Some((count + 1, reserved.saturating_add(payment.get_reserved_amount())))
        });
        match condition {
            Condition::Answer => {}
            Condition::Funds { is_urgent } => {
                self.queues.insert_value(
                    ((debtor, currency), !is_urgent, first_entry),
                    (terms, deadline_ms),
                );
            }
            Condition::OtherLegs(RingPosition { link, leg_index, .. }) => {
                self.legs
                    .insert_value((link.digest, link.leg_count, leg_index, debtor), first_entry);
            }
        }
    }

    /// Frees the page at `start`, whose deadline bound is `bound_ms`, if it is empty or the previous
    /// page has room for its payments.
    fn dissolve_page(&mut self, start: Cursor, row: u32, bound_ms: u64) {
        let payment_count = self.get_page(row).payments.len();
        if payment_count > 0 {
            let previous = self.page_rows.find_last_before(&start).filter(|(_, (row, _))| {
                self.get_page(*row).payments.len() + payment_count <= MAX_PAGE_PAYMENTS
            });
            let Some(&(previous_start, (previous_row, previous_ms))) = previous else { return };
            let payments = std::mem::take(&mut self.get_page_mut(row).payments);
            self.get_page_mut(previous_row).payments.extend(payments);
            if bound_ms < previous_ms {
                self.set_deadline_bound(previous_start, previous_row, Some(previous_ms), bound_ms);
            }
        }
        *self.get_page_mut(row) = Page::default();
        self.deadline_bounds.remove_value((bound_ms, start));
        self.page_rows.remove_value(start);
        self.unused_rows.insert_value(row, ());
    }

    fn set_deadline_bound(&mut self, start: Cursor, row: u32, old_ms: Option<u64>, bound_ms: u64) {
        old_ms.into_iter().for_each(|old_ms| self.deadline_bounds.remove_value((old_ms, start)));
        self.deadline_bounds.insert_value((bound_ms, start), ());
        self.page_rows.insert_value(start, (row, bound_ms));
    }

    /// Returns the lowest unused row, which may be a new one.
    fn allocate_row(&mut self) -> u32 {
        if let Some(&(row, ())) = self.unused_rows.get_first() {
            self.unused_rows.remove_value(row);
            return row;
        }
        let row = self.pages.get_row_count();
        self.pages.extend_to(row + 1, &Shared::default());
        row as u32
    }

    fn get_page(&self, row: u32) -> &Page {
        &self.pages.get_row(row as usize).expect("an indexed row exists")[0]
    }

    fn get_page_mut(&mut self, row: u32) -> &mut Page {
        Shared::make_mut(
            &mut self.pages.get_row_mut(row as usize).expect("an indexed row exists")[0],
        )
    }
}

/// Returns the debtor, the creditor and 32 bits for the currency as one integer, which a search
/// compares without a branch.
fn get_pair_key(
    &LinkLeg { debtor, creditor, currency: CurrencyCode([x, y, z]), .. }: &LinkLeg,
) -> u64 {
    u64::from(debtor.0) << 48
        | u64::from(creditor.0) << 32
        | u64::from_le_bytes([x, y, z, 0, 0, 0, 0, 0])
}

impl PartialEq for OpenPayments {
    fn eq(&self, other: &Self) -> bool {
        self.pages == other.pages && self.payment_count == other.payment_count
    }
}

impl Eq for OpenPayments {}
