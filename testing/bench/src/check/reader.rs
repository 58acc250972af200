//! The certified reads that the checks need.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{
    StreamExt,
    future::{join_all, try_join},
    stream,
};
use pelham_client::{
    CertifiedBlock, CertifiedEntry, Client, Cursor, Lookup, PayloadResult, ReadError, ReadOptions,
};
use pelham_types::{AccountId, Digest, Entry, Header, Height, MemberSet, ValidatorIndex};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Findings, Replay, Tallies,
    audit::{Audit, AuditSetup},
    truncate_digest,
};
use crate::{
    deployment::Deployment,
    load::{Answer, Clients, EXPIRY, Verdict},
    workload::{Submission, Workload},
};

/// How long a validator may take to catch up to the final height.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Headers are compared at the last few multiples of this height, which all machines share.
const HEADER_SAMPLE_STEP: Height = 32;
const HEADER_SAMPLE_COUNT: usize = 4;
/// The number of transfers that are looked up and whose payloads are read, on all machines.
const TRANSFER_SAMPLE_COUNT: usize = 240;
/// In a longer run, every validator must also serve that many transfers of the first minute, up to
/// this total on one machine. Each such read reconstructs a payload from many validators' disks.
const MAX_FIRST_MINUTE_SAMPLE_COUNT: usize = 13 * TRANSFER_SAMPLE_COUNT;
const MINUTE_US: u64 = 60_000_000;
/// One validator serves the balances of this many consecutive heights, whose blocks it then caches.
const BALANCE_READ_RUN_HEIGHTS: Height = 16;
/// Several such runs, so that several validators work at once.
const CONCURRENT_REPLAY_HEIGHTS: usize = 4 * BALANCE_READ_RUN_HEIGHTS as usize;
pub(super) const CONCURRENT_READ_COUNT: usize = 16;

pub struct Checker<'a> {
    pub deployment: &'a Deployment,
    pub clients: &'a Clients,
    /// The client for reads that any member may make.
    pub reader: &'a Client,
    pub workload: &'a Workload,
    pub answers: &'a [Answer],
    /// A Unix time before any transfer was submitted.
    pub earliest_submission_ms: u64,
    /// The validators whose disks the fault script replaces.
    pub wiped: MemberSet,
    pub operation_heights: Vec<Height>,
    pub account_counts: Vec<(Height, usize)>,
}

impl Checker<'_> {
    /// Checks the honest `validators`, which run on this machine, against the answers. If it is
    /// cancelled, `findings` has what was checked so far.
    pub async fn run_checks(&self, validators: MemberSet, findings: &mut Findings) {
        if !self.deployment.is_whole_cluster() {
            findings.receipt_tallies = Some(Tallies::from_answers(
                self.workload,
                self.answers,
                self.deployment.honest.len(),
            ));
        }
        let answered_height = self.answers.iter().map(Answer::get_last_height).max().unwrap_or(0);
        let newest = self.reader.get_header(None, ReadOptions::default()).await;
        let last_height = newest.map_or(0, |proof| proof.header.height).max(answered_height);
        let mut current = self.compare_headers(validators, last_height, findings).await;
        // Separate machines must end their checks at a fixed time.
        if self.deployment.is_whole_cluster() {
            self.check_catch_up(last_height, findings).await;
        }
        if self.deployment.has_initial_ids {
            // Such a ledger cannot be backfilled.
            current.retain(|validator| !self.wiped.contains(*validator));
        }
        let sample_count = TRANSFER_SAMPLE_COUNT.div_ceil(self.deployment.count_machines());
        self.check_samples(
            self.answers,
            sample_count,
            "sampled_transfer_count",
            &current,
            findings,
        )
        .await;
        let is_early =
            |index: &usize| self.workload.get_submission(*index).submit_at_us < MINUTE_US;
        if let Some(end) = (0..self.answers.len()).find(|index| !is_early(index)) {
            let sample_count =
                sample_count.min(MAX_FIRST_MINUTE_SAMPLE_COUNT / current.len().max(1));
            eprintln!("reading {sample_count} transfers of the first minute from each validator");
            for validator in &current {
                let (answers, counter) = (&self.answers[..end], "first_minute_sample_count");
                self.check_samples(answers, sample_count, counter, &[*validator], findings).await;
            }
        }
        if !self.deployment.is_auditor() {
            return;
        }
        // One validator's read quota is too small for the whole ledger.
        let sources = match self.deployment.is_whole_cluster() {
            true => current,
            false => self.list_replay_sources(last_height).await,
        };
        if let Err(error) = self.replay_ledger(&sources, last_height, findings).await {
            findings.violations.add_message(format!("{error:#}"));
        }
    }

    /// Returns the honest validators that serve `last_height` at once. A victim may catch up for
    /// longer than the checks last, and its own machine reports that.
    async fn list_replay_sources(&self, last_height: Height) -> Vec<ValidatorIndex> {
        let probes = self.deployment.honest.iter().map(|validator| async move {
            let headers =
                timeout(PROBE_TIMEOUT, self.read_headers(validator, &[last_height])).await;
            matches!(headers, Ok(Ok(_))).then_some(validator)
        });
        join_all(probes).await.into_iter().flatten().collect()
    }

    /// Returns the validators that have reached `last_height`.
    async fn compare_headers(
        &self,
        validators: MemberSet,
        last_height: Height,
        findings: &mut Findings,
    ) -> Vec<ValidatorIndex> {
        let multiples = (1..=last_height).rev().filter(|height| height % HEADER_SAMPLE_STEP == 0);
        let heights: Vec<_> =
            [last_height].into_iter().chain(multiples.take(HEADER_SAMPLE_COUNT)).collect();
        let reads = validators.iter().map(|validator| self.read_headers(validator, &heights));
        let mut current = Vec::new();
        for (validator, headers) in validators.iter().zip(join_all(reads).await) {
            let Ok(headers) = headers else {
                findings.lagging_validators.push(validator);
                continue;
            };
            for header in headers {
                let digest = header.compute_digest(&self.deployment.get_network().id);
                findings.compare_header(validator, header.height, truncate_digest(&digest));
            }
            current.push(validator);
        }
        findings.add_count("compared_validator_count", current.len());
        current
    }

    /// Reports each lagging validator that stops short of `last_height`. One that is merely slow may
    /// take any time.
    async fn check_catch_up(&self, last_height: Height, findings: &mut Findings) {
        let waits = findings.lagging_validators.iter().map(|&validator| async move {
            let options = ReadOptions { validator: Some(validator), min_height: 0 };
            let read_height = || async {
                let proof = self.reader.get_header(None, options).await;
                proof.map_or(0, |proof| proof.header.height)
            };
            let height = wait_for_height(last_height, CATCH_UP_TIMEOUT, read_height).await;
            (height < last_height).then(|| {
                format!("validator {validator} stopped at height {height} of {last_height}")
            })
        });
        let messages = join_all(waits).await.into_iter().flatten();
        messages.for_each(|message| findings.violations.add_message(message));
    }

    async fn read_headers(
        &self,
        validator: ValidatorIndex,
        heights: &[Height],
    ) -> Result<Vec<Header>, ReadError> {
        let mut headers = Vec::new();
        for &height in heights {
            let options = ReadOptions { validator: Some(validator), min_height: height };
            headers
                .push(retry_read(|| self.reader.get_header(Some(height), options)).await?.header);
        }
        Ok(headers)
    }

    /// Looks up evenly spaced transfers of the leading `answers`, each on another validator, and
    /// reads their payloads.
    async fn check_samples(
        &self,
        answers: &[Answer],
        sample_count: usize,
        counter_name: &str,
        validators: &[ValidatorIndex],
        findings: &mut Findings,
    ) {
        let samples = (answers.iter().enumerate())
            .step_by(answers.len().div_ceil(sample_count).max(1))
            .filter(|(_, answer)| matches!(answer.verdict, Verdict::Certified(_)));
        let checks = samples.enumerate().map(|(sample, (index, answer))| {
            self.check_sample(
                self.workload.get_submission(index),
                answer,
                pick_validator(validators, sample),
            )
        });
        let results: Vec<_> =
            stream::iter(checks).buffer_unordered(CONCURRENT_READ_COUNT).collect().await;
        findings.add_count(counter_name, results.len());
        for error in results.into_iter().filter_map(Result::err) {
            findings.violations.add_message(format!("{error:#}"));
        }
    }

    async fn check_sample(
        &self,
        submission: Submission,
        answer: &Answer,
        validator: Option<ValidatorIndex>,
    ) -> Result<()> {
        let client = self.clients.get_client(submission.debtor);
        let options = ReadOptions { validator, min_height: answer.height };
        let check = async {
            let lookup =
                retry_read(|| client.lookup_transfer(submission.debtor, submission.id, options));
            let Lookup::Found(entry) = lookup.await? else { bail!("it is absent") };
            let payload = retry_read(|| client.get_payload(&entry, options)).await?;
            compare_sample(
                self.clients.build_payload(&submission),
                answer,
                entry.get_cursor(),
                &payload,
            )
        };
        check
            .await
            .with_context(|| format!("reading {submission:?} back from validator {validator:?}"))
    }

    /// Returns the client of `validator`'s own member if it is on this machine, because a validator
    /// gives that member a larger read budget than any other.
    fn select_client(&self, validator: Option<ValidatorIndex>) -> &Client {
        let local = validator.filter(|index| self.deployment.local.contains(*index));
        local.map_or(self.reader, |index| {
            self.clients.get_client(AccountId::from_genesis_validator(index))
        })
    }

    async fn replay_ledger(
        &self,
        validators: &[ValidatorIndex],
        last_height: Height,
        findings: &mut Findings,
    ) -> Result<()> {
        eprintln!("replaying {last_height} blocks");
        let network = self.deployment.get_network();
        let currencies: Vec<_> =
            network.genesis.currencies.iter().map(|currency| currency.code).collect();
        let mut audit = Audit::new(AuditSetup {
            operation_heights: self.operation_heights.clone(),
            account_counts: self.account_counts.clone(),
            network_id: network.id,
            member_count: network.bounds.validator_count,
            honest_count: self.deployment.honest.len(),
            currencies: currencies.clone(),
            opening_balances: &self.deployment.opening_balances,
            earliest_expiry_ms: self.earliest_submission_ms + EXPIRY.as_millis() as u64,
            workload: self.workload,
            answers: self.answers,
            is_only_source: self.deployment.is_whole_cluster(),
            has_connectors: self.clients.has_connectors(),
        });
        let options =
            ReadOptions { validator: pick_validator(validators, 0), min_height: last_height };
        let balances = retry_read(|| self.reader.get_balances(Some(last_height), options)).await;
        let balances = balances.context("the final balances cannot be read")?.balances;
        let spawn_read = |height: Height| {
            let validator = pick_validator(validators, height as usize);
            let block = read_block(self.select_client(validator).clone(), height, validator);
            let validator =
                pick_validator(validators, (height / BALANCE_READ_RUN_HEIGHTS) as usize);
            let state_digest =
                read_state_digest(self.select_client(validator).clone(), height, validator);
            tokio::spawn(try_join(block, state_digest))
        };
        let mut blocks =
            stream::iter(1..=last_height).map(spawn_read).buffered(CONCURRENT_REPLAY_HEIGHTS);
        while let Some(block) = blocks.next().await {
            let (CertifiedBlock { proof, entries }, state_digest) = block??;
            let entries: Vec<Entry> =
                entries.iter().map(CertifiedEntry::get_entry).copied().collect();
            audit.check_block(&proof.header, state_digest, &entries);
            findings.add_count("replayed_entry_count", entries.len());
        }
        findings.add_count("replayed_block_count", last_height as usize);
        let (tallies, violations) = audit.finish(&balances);
        findings.violations.merge_from(&violations);
        let list_column = |column: usize| balances.iter().map(|row| row[column]).collect();
        let final_balances = currencies.into_iter().zip((0..).map(list_column)).collect();
        findings.replay = Some(Replay { last_height, tallies, final_balances });
        Ok(())
    }
}

/// Returns each of `validators` in turn, or `None`, which lets the client choose.
pub(super) fn pick_validator(validators: &[ValidatorIndex], turn: usize) -> Option<ValidatorIndex> {
    turn.checked_rem(validators.len()).map(|index| validators[index])
}

fn compare_sample(
    expected_payload: Vec<u8>,
    answer: &Answer,
    cursor: Cursor,
    payload: &PayloadResult,
) -> Result<()> {
    ensure!(
        Some(cursor) == answer.get_cursor(),
        "it is at {cursor:?}, but the client got {answer:?}"
    );
    ensure!(*payload == PayloadResult::Available(expected_payload.into()), "its payload differs");
    Ok(())
}

pub(super) async fn read_block(
    client: Client,
    height: Height,
    validator: Option<ValidatorIndex>,
) -> Result<CertifiedBlock> {
    let options = ReadOptions { validator, min_height: height };
    (retry_read(|| client.get_block(height, options)).await)
        .with_context(|| format!("the certified block at height {height} cannot be read"))
}

async fn read_state_digest(
    client: Client,
    height: Height,
    validator: Option<ValidatorIndex>,
) -> Result<Option<Digest>> {
    let options = ReadOptions { validator, min_height: height };
    let balances = retry_read(|| client.get_balances(Some(height), options)).await;
    Ok(balances
        .with_context(|| format!("the balances at height {height} cannot be read"))?
        .state_digest)
}

/// Returns the highest result of `read_height`, once that is at least `target_height` or has not
/// risen for `stall_timeout`.
async fn wait_for_height<F: Future<Output = Height>>(
    target_height: Height,
    stall_timeout: Duration,
    read_height: impl Fn() -> F,
) -> Height {
    let (mut highest_height, mut deadline) = (0, Instant::now() + stall_timeout);
    while highest_height < target_height {
        let height = read_height().await;
        if height > highest_height {
            (highest_height, deadline) = (height, Instant::now() + stall_timeout);
        } else if Instant::now() >= deadline {
            break;
        }
        sleep(RETRY_INTERVAL).await;
    }
    highest_height
}

/// Repeats `read` until it succeeds or [`CATCH_UP_TIMEOUT`] has passed.
async fn retry_read<T, F: Future<Output = Result<T, ReadError>>>(
    read: impl Fn() -> F,
) -> Result<T, ReadError> {
    let deadline = Instant::now() + CATCH_UP_TIMEOUT;
    loop {
        match read().await {
            Err(_) if Instant::now() < deadline => sleep(RETRY_INTERVAL).await,
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use pelham_types::{CurrencyCode, Outcome, TransferId};

    use super::*;

    #[tokio::test]
    async fn wait_for_a_height_outlasts_its_timeout_only_while_the_height_rises() {
        for (final_height, expected) in [(2, 2), (Height::MAX, 4)] {
            let height = std::cell::Cell::new(0);
            let read_height =
                || async { height.replace(height.get() + 1).min(final_height - 1) + 1 };
            assert_eq!(wait_for_height(4, RETRY_INTERVAL, read_height).await, expected);
        }
    }

    #[test]
    fn a_moved_receipt_or_a_changed_payload_fails() {
        let submission = Submission {
            submit_at_us: 0,
            id: TransferId::nil(),
            debtor: AccountId(0),
            creditor: AccountId(1),
            amount: 1,
            currency: CurrencyCode(*b"EUR"),
            payload_bytes: 8,
            terms: Default::default(),
        };
        let answer =
            Answer { height: 3, verdict: Verdict::Certified(Outcome::Settled), ..Answer::UNKNOWN };
        let is_accepted = |position, payload: Vec<u8>| {
            let payload = PayloadResult::Available(payload.into());
            compare_sample(
                submission.build_payload(),
                &answer,
                Cursor { height: 3, position },
                &payload,
            )
            .is_ok()
        };
        assert!(is_accepted(0, submission.build_payload()));
        assert!(!is_accepted(1, submission.build_payload()));
        assert!(!is_accepted(0, vec![0; 8]));
    }
}
