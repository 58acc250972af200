//! The checks of one height that need the ledger before it.

use pelham_ledger::{Execution, IdChain, StateAccumulator};
use pelham_types::{Entry, OPERATOR, Outcome, Posting};

use super::{Audit, AuditError, AuditState, height::VerifiedHeight, index::ClaimedIndex, require};
use crate::{
    StoreError,
    executed_block::{iter_batches, iter_bundles},
    history::{ActivityChanges, Source},
    reads::MAX_CERTIFICATE_DISTANCE,
    recent_batches::RecentBatches,
};

impl Audit {
    /// Executes the next height, and compares the results with the stored ones.
    pub(super) fn replay_height(&mut self, verified: &VerifiedHeight) -> Result<(), AuditError> {
        let VerifiedHeight { summary, record, batches, holdings, is_copy, has_fetched_certificate } =
            verified;
        let (source, state) = (&self.source, &mut self.state);
        state.report.executed_height += 1;
        let height = state.report.executed_height;
        let is_linked = record.block.get_parent_id() == state.ledger.get_last_block();
        require(is_linked, height, "the block's parent is not the previous block")?;
        for batch in &record.batches {
            state.included_batches.extend(source.logged_batches.get(&batch.id));
        }
        let (new_ids, first_sequence) = (verified.list_new_ids(), state.ledger.get_entry_count());
        if height <= source.checkpoint.get_executed_height() {
            state.id_digest.add_ids(&source.index, &new_ids, first_sequence);
        } else {
            let mut entries = new_ids.iter().zip(first_sequence..);
            let are_new =
                entries.all(|(id, sequence)| self.later_ids.insert(*id, sequence).is_none());
            require(are_new, height, "a transfer ID has two entries")?;
        }
        let mut index = ClaimedIndex::new(&source.index, &self.later_ids, &new_ids, first_sequence);
        let execution = (state.ledger)
            .execute_block(&record.to_full_block(), iter_batches(batches), &mut index)
            .map_err(StoreError::from)?;
        let configuration_height = state.ledger.get_configuration().height;
        for batch in record.batches.iter().filter(|batch| batch.is_skipped) {
            let may_skip = state.recent_batches.may_skip(&batch.id, configuration_height);
            require(may_skip, height, "a new batch was skipped")?;
        }
        require(execution.header == summary.header, height, "the header differs from the replay")?;
        index.check_claims()?;
        state
            .recent_batches
            .record_block(height, RecentBatches::from_execution(batches, &execution));
        state.report.batch_count += batches.len() as u64;
        state.report.bundle_count += iter_bundles(batches).count() as u64;
        state.report.unauthorized_bundle_count += execution.unauthorized_bundle_count;
        let gap = state.get_proven_height() + 1..height;
        let evidence = state.evidence.get_or_insert_default();
        evidence.writer_id = record.writer_id;
        if (holdings.has_certificate || *has_fetched_certificate)
            && gap.end - gap.start > MAX_CERTIFICATE_DISTANCE
        {
            return Err(AuditError::CertificateGap(gap));
        }
        if *has_fetched_certificate {
            evidence.last_fetched_height = height;
        }
        if summary.source == Source::Executed {
            let last_batch = record.batches.iter().map(|batch| batch.location).max();
            state.last_log_record = state.last_log_record.max(last_batch);
        }
        if record.has_certificate_slot && summary.source == Source::Executed {
            evidence.first_slot_height.get_or_insert(height);
        }
        let is_excused =
            *is_copy && !holdings.has_certificate && evidence.is_counted(source, height);
        evidence.uncertified_copy_count += u64::from(is_excused);
        state.record_holdings(source, height, verified);
        self.check_totals(&execution.entries)?;
        self.check_record(verified, &execution)
    }

    /// Compares the checkpoint with the replay up to its height.
    pub(super) fn check_checkpoint(&self) -> Result<(), AuditError> {
        let (checkpoint, report) = (&self.source.checkpoint, &self.state.report);
        let (mut ledger, height) = (self.state.ledger.clone(), report.executed_height);
        if !checkpoint.has_accumulator {
            ledger.set_accumulator(StateAccumulator::default());
        }
        let reason = "the reserved amounts differ from the open payments";
        require(ledger.has_consistent_reservations(), height, reason)?;
        require(ledger == checkpoint.ledger, height, "the checkpoint differs from the replay")?;
        let has_certificate = report.certified_height >= checkpoint.certified_height;
        require(has_certificate, height, "the checkpoint's certified height has no certificate")?;
        let evidence = self.state.evidence.unwrap_or_default();
        if report.certificate_count + evidence.uncertified_copy_count
            >= checkpoint.min_certificate_count + evidence.uncounted_certificate_count
        {
            return Ok(());
        }
        let history = &self.source.history;
        let mut first_height = history.get_base_height() + 1;
        while first_height < height
            && (history.locate_height(first_height)?.0 != Source::Executed
                || history.read_certificate(first_height)?.is_some())
        {
            first_height += 1;
        }
        Err(AuditError::MissingCertificates { first_height })
    }

    fn check_record(
        &self,
        VerifiedHeight { summary, record, .. }: &VerifiedHeight,
        execution: &Execution,
    ) -> Result<(), AuditError> {
        let (history, height) = (&self.source.history, execution.header.height);
        let has_same_outcomes = record.iter_outcomes().eq(execution.outcomes.iter().copied());
        let has_same_outcomes = has_same_outcomes
            && record.iter_derived_entries().eq(execution.get_derived_entries().iter().copied());
        require(has_same_outcomes, height, "the stored outcomes differ from the replay")?;
        let balances = self.state.ledger.get_balances();
        let has_same_balances = record.balances.as_ref().is_none_or(|stored| stored == balances);
        require(has_same_balances, height, "the stored balances differ from the replay")?;
        let has_same_state = history.read_state_proof(summary)? == execution.state_proof
            && (record.activity.as_ref()).is_none_or(|stored| {
                *stored
                    == ActivityChanges::new(self.state.ledger.get_activity(), stored.base_height)
            });
        let has_same_state = has_same_state
            && history.read_stored_ledger(summary, record)?.is_none_or(|x| x == self.state.ledger);
        require(has_same_state, height, "the stored state differs from the replay")?;
        // A data directory of 0.1.0 has no ID chain.
        if self.source.checkpoint.has_accumulator {
            let [start, end] = [summary.get_first_sequence(), summary.totals.entry_count]
                .map(IdChain::count_bytes);
            let has_same_ids = history.read_id_chain(start..end)? == execution.id_chain_bytes;
            require(has_same_ids, height, "the stored ID chain differs from the replay")?;
        }
        Ok(())
    }

    fn check_totals(&mut self, entries: &[Entry]) -> Result<(), AuditError> {
        let AuditState { ledger, report, .. } = &mut self.state;
        let configuration = ledger.get_configuration();
        let added = &configuration.currencies[report.totals.len()..];
        report.totals.extend(added.iter().map(|currency| (*currency, 0)));
        report.entry_count += entries.len() as u64;
        for entry in entries.iter().filter(|entry| entry.outcome == Outcome::Settled) {
            report.settled_count += 1;
            // Only the operator's postings may leave a sum other than zero.
            for posting in entry.get_postings().filter(|_| entry.has_party(OPERATOR)) {
                if let Some((index, _)) = configuration.find_currency(posting.currency) {
                    report.totals[index].1 += i128::from(posting.amount);
                }
            }
        }
        if entries.is_empty() {
            return Ok(());
        }
        let (balances, accounts) = (ledger.get_balances(), ledger.get_accounts(None));
        let is_covered = |Posting { account, currency, .. }| {
            let reserved = accounts.get_state(account).get_position(currency).reserved;
            balances
                .get_balance(account, currency)
                .is_some_and(|booked| (0..=booked).contains(&reserved))
        };
        let are_covered = entries.iter().flat_map(Entry::get_postings).all(is_covered);
        require(are_covered, report.executed_height, "an available balance is negative")?;
        let is_conserved = report.totals.iter().enumerate().all(|(index, (_, funding))| {
            balances.iter_members().map(|row| i128::from(row[index])).sum::<i128>() == *funding
        });
        require(
            is_conserved,
            report.executed_height,
            "a currency's balances do not sum to its net funding",
        )
    }
}

#[cfg(test)]
mod tests;
