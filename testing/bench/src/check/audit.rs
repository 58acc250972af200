//! Replays the certified order through the model, and compares it with what the clients got.

use std::{collections::HashSet, iter::Peekable, vec};

use pelham_types::{
    AccountId, CertifiedBalances, CurrencyCode, Digest, Entry, Header, Height, Kind, OPERATOR,
    Outcome, TransferId, client_protocol::Cursor,
};

use super::{Tallies, Violations, is_junk, model::LedgerModel};
use crate::{
    load::{Answer, Completion, Verdict},
    workload::{Decision, OpeningBalance, Workload},
};

/// What an audit needs to know in advance.
pub struct AuditSetup<'a> {
    pub network_id: Digest,
    pub member_count: usize,
    /// The banks from this index on are Byzantine.
    pub honest_count: usize,
    pub currencies: Vec<CurrencyCode>,
    pub opening_balances: &'a [OpeningBalance],
    /// No bundle expires before this Unix time.
    pub earliest_expiry_ms: u64,
    pub workload: &'a Workload,
    /// By submission index.
    pub answers: &'a [Answer],
    /// Whether no other machine has submitted transfers, so that any other entry is forged.
    pub is_only_source: bool,
    /// Whether connectors add markers and keys, which move no money.
    pub has_connectors: bool,
    /// The height of each operation that the benchmark has applied.
    pub operation_heights: Vec<Height>,
    /// The number of accounts after each height that has added some.
    pub account_counts: Vec<(Height, usize)>,
}

/// Consumes every block from height 1, in order.
pub struct Audit<'a> {
    setup: AuditSetup<'a>,
    model: LedgerModel,
    /// The first and final receipts not yet compared, with their submission indexes, in ledger order.
    receipts: Peekable<vec::IntoIter<(Cursor, u32)>>,
    /// The transfers that lack a receipt for their final outcome.
    unanswered_ids: HashSet<(AccountId, TransferId)>,
    unfunded_balances: Vec<OpeningBalance>,
    height: Height,
    header_digest: Digest,
    time_ms: u64,
    tallies: Tallies,
    violations: Violations,
}

impl<'a> Audit<'a> {
    pub fn new(setup: AuditSetup<'a>) -> Self {
        let (mut receipts, mut unanswered_ids) = (Vec::new(), HashSet::new());
        for (index, answer) in setup.answers.iter().enumerate() {
            let cursors = [answer.get_cursor(), answer.completion.map(|x| x.cursor)];
            receipts.extend(cursors.into_iter().flatten().map(|cursor| (cursor, index as u32)));
            if answer.get_final_receipt().is_none() {
                let submission = setup.workload.get_submission(index);
                unanswered_ids.insert((submission.debtor, submission.id));
            }
        }
        receipts.sort_unstable();
        let funded_rows = setup.opening_balances.iter().filter(|row| row.balance > 0);
        Self {
            model: LedgerModel::new(setup.member_count, setup.currencies.clone()),
            receipts: receipts.into_iter().peekable(),
            unanswered_ids,
            unfunded_balances: funded_rows.copied().collect(),
            height: 0,
            header_digest: setup.network_id,
            time_ms: 0,
            tallies: Tallies::default(),
            violations: Violations::default(),
            setup,
        }
    }

    /// `state_digest` is the leaf that follows the balances under a version 2 header.
    pub fn check_block(
        &mut self,
        header: &Header,
        state_digest: Option<Digest>,
        entries: &[Entry],
    ) {
        let height = header.height;
        if height != self.height + 1 || header.previous_header != self.header_digest {
            self.add_violation(format!("the header at height {height} forks from the one before"));
        }
        if header.time_ms < self.time_ms {
            self.add_violation(format!("block time decreases at height {height}"));
        }
        (self.height, self.time_ms) = (height, header.time_ms);
        self.header_digest = header.compute_digest(&self.setup.network_id);
        self.model.start_block(self.time_ms, self.time_ms > self.setup.earliest_expiry_ms);
        for (position, entry) in (0..).zip(entries) {
            self.check_entry(Cursor { height, position }, entry);
        }
        for (_, count) in
            self.setup.account_counts.iter().filter(|(added_at, _)| *added_at == height)
        {
            self.model.extend_accounts(*count);
        }
        for error in self.model.finish_block(height) {
            self.add_violation(format!("at height {height}, {error}"));
        }
        let balances = self.model.get_balances().iter().map(Vec::as_slice);
        if CertifiedBalances::compute_root(balances, state_digest) != header.balances_root {
            self.add_violation(format!("the balances at height {height} differ from the model's"));
        }
    }

    /// Ends the audit. `final_balances` are from a certified read at the last checked height.
    pub fn finish(mut self, final_balances: &[Vec<i64>]) -> (Tallies, Violations) {
        while let Some((cursor, index)) = self.receipts.next() {
            self.report_lost_receipt(cursor, index);
        }
        for (debtor, id) in self.model.find_repeated_ids() {
            self.add_violation(format!("id {id} of debtor {debtor} was applied more than once"));
        }
        if let Some(row) = self.unfunded_balances.first() {
            self.add_violation(format!("the ledger has no funding for {row:?}"));
        }
        if final_balances != self.model.get_balances() {
            self.add_violation("the final balances differ from the model's".into());
        }
        (self.tallies, self.violations)
    }

    fn check_entry(&mut self, cursor: Cursor, entry: &Entry) {
        let is_operation = entry.debtor == OPERATOR && entry.outcome == Outcome::Applied;
        let is_expected = |height: &mut Height| is_operation && *height == cursor.height;
        if self.setup.operation_heights.extract_if(.., is_expected).next().is_some() {
            return;
        }
        if let Err(expected) = self.model.apply_entry(cursor, entry) {
            self.add_violation(format!("{entry:?} at {cursor:?}: the model expects {expected:?}"));
        }
        let has_receipt = self.compare_receipts(cursor, entry);
        let Entry { debtor, instruction, outcome } = entry;
        let is_submitted = if *debtor == OPERATOR {
            self.remove_funding(entry)
        } else if is_junk(*debtor, instruction.amount, self.setup.honest_count)
            || matches!(instruction.kind, Kind::Accept { .. } | Kind::Reject { .. })
            || (self.setup.has_connectors
                && matches!(instruction.kind, Kind::Key { .. } | Kind::Marker { .. }))
        {
            true
        } else {
            self.tallies.add_entry(cursor, *debtor, instruction, *outcome);
            has_receipt
                || !self.setup.is_only_source
                || self.unanswered_ids.contains(&(*debtor, instruction.id))
        };
        if !is_submitted {
            self.add_violation(format!("{entry:?} at {cursor:?} was not submitted by a client"));
        }
    }

    /// Compares `entry` with the answers that name `cursor`, and returns whether there is one.
    fn compare_receipts(&mut self, cursor: Cursor, entry: &Entry) -> bool {
        while let Some((earlier, index)) = self.receipts.next_if(|(next, _)| *next < cursor) {
            self.report_lost_receipt(earlier, index);
        }
        let mut has_receipt = false;
        while let Some((_, index)) = self.receipts.next_if(|(next, _)| *next == cursor) {
            has_receipt = true;
            let Answer { verdict, completion, .. } = self.setup.answers[index as usize];
            if let Some(completion) = completion.filter(|completion| completion.cursor == cursor) {
                self.compare_completion(index as usize, completion, entry);
                continue;
            }
            let submission = self.setup.workload.get_submission(index as usize);
            let expected = if submission.matches_fields(&entry.instruction) {
                Verdict::Certified(entry.outcome)
            } else {
                Verdict::Conflict
            };
            let is_same_id =
                (submission.debtor, submission.id) == (entry.debtor, entry.instruction.id);
            if !is_same_id || verdict != expected {
                self.add_violation(format!(
                    "the client got {verdict:?} at {cursor:?} for {submission:?}, but the ledger \
                     has {entry:?}"
                ));
            }
        }
        has_receipt
    }

    /// Compares the final receipt of submission `index` with `entry`, and with the creditor's decision.
    fn compare_completion(&mut self, index: usize, completion: Completion, entry: &Entry) {
        let Completion { cursor, outcome, .. } = completion;
        let workload = self.setup.workload;
        let submission = workload.get_submission(workload.get_first_index(index));
        let is_own = matches!(entry.instruction.kind, Kind::Completion { first_entry, .. }
            if Some(first_entry) == self.setup.answers[index].get_cursor());
        if !is_own || entry.outcome != outcome {
            self.add_violation(format!(
                "the client got the final outcome {outcome:?} at {cursor:?} for {submission:?}, \
                 but the ledger has {entry:?}"
            ));
        }
        let decision = match outcome {
            Outcome::Settled => Decision::Accept,
            Outcome::Rejected => Decision::Reject,
            _ => submission.terms.decision,
        };
        if submission.terms.needs_decision() && decision != submission.terms.decision {
            self.add_violation(format!(
                "{submission:?} is {outcome:?} against its creditor's answer"
            ));
        }
    }

    /// Returns whether `entry` funds an opening balance that was not funded before.
    fn remove_funding(&mut self, Entry { instruction, .. }: &Entry) -> bool {
        let (member, currency) = (instruction.creditor, instruction.currency);
        let row = OpeningBalance { member, currency, balance: instruction.amount };
        let index = self.unfunded_balances.iter().position(|unfunded| *unfunded == row);
        index.map(|index| self.unfunded_balances.swap_remove(index)).is_some()
    }

    fn report_lost_receipt(&mut self, cursor: Cursor, index: u32) {
        let submission = self.setup.workload.get_submission(index as usize);
        self.add_violation(format!(
            "the client has a receipt at {cursor:?} for {submission:?}, but the ledger has no \
             entry there"
        ));
    }

    fn add_violation(&mut self, message: String) {
        self.violations.add_message(message);
    }
}

#[cfg(test)]
mod tests;
