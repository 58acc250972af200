//! The banks' signed bundles, and the summary of their results.

use std::{ops::Range, sync::Arc};

use pelham_crypto::signature::SigningKey;
use pelham_types::{AccountId, Bundle, EncodedBundle, Instruction, Network, TransferId};

use super::bank::Bank;
use crate::TrafficReport;

const WINDOW_MS: u64 = 5000;
/// The time from the start of the load to its first results.
const RAMP_MS: u64 = 1000;

/// Signs a bundle with one transfer of `amount` for each of `indexes`, to the creditors in turn.
pub(super) fn sign_bundle(
    network: &Network,
    (debtor, key): (AccountId, &SigningKey),
    indexes: Range<u64>,
    amount: i64,
) -> Arc<EncodedBundle> {
    let (currency, member_count) =
        (network.genesis.currencies[0].code, network.bounds.validator_count);
    let build_instruction = |index: u64| {
        let creditor = AccountId((index % member_count as u64) as u16);
        let creditor =
            if creditor == debtor { AccountId((debtor.0 == 0).into()) } else { creditor };
        Instruction::new(TransferId::from_u64_pair(1, index), creditor, currency, amount, &[])
    };
    let bundle =
        Bundle::sign(network, debtor, key, u64::MAX, indexes.map(build_instruction).collect(), &[]);
    let (digest, chunks) = (bundle.compute_digest(&network.id), network.erasure_code.encode(&[]));
    Arc::new(EncodedBundle { bundle, digest, chunks })
}

/// Summarizes the results of a load that ran during `period_ms`.
pub(super) fn summarize_results(
    banks: &[Bank],
    period_ms: Range<u64>,
    now_ms: u64,
) -> TrafficReport {
    let (mut report, mut all_ms) = (TrafficReport::default(), Vec::new());
    for bank in banks {
        let mut latencies_ms: Vec<_> = bank.list_unanswered_ms(now_ms).collect();
        report.unanswered_count += latencies_ms.len() as u64;
        latencies_ms.extend(bank.results_ms.iter().map(|&(latency_ms, _)| latency_ms));
        report.worst_bank_p99_ms =
            report.worst_bank_p99_ms.max(get_percentile(&mut latencies_ms, 990));
        all_ms.extend(latencies_ms);
        let last_results = bank
            .results_ms
            .iter()
            .filter(|(latency_ms, time_ms)| time_ms - latency_ms + 1000 >= period_ms.end);
        report.final_max_ms = last_results.map(|x| x.0).fold(report.final_max_ms, u64::max);
        report.shed_count += bank.shed_count;
        let (sum, own) = (&mut report.statistics, bank.router.get_statistics());
        sum.bundle_count += own.bundle_count;
        sum.failover_count += own.failover_count;
        sum.hedge_count += own.hedge_count;
        sum.refusal_count += own.refusal_count;
    }
    [report.p50_ms, report.p99_ms, report.p999_ms, report.max_ms] =
        [500, 990, 999, 1000].map(|permille| get_percentile(&mut all_ms, permille));
    let mut times_ms: Vec<_> = banks.iter().flat_map(|x| &x.results_ms).map(|x| x.1).collect();
    times_ms.sort_unstable();
    let count_before = |time_ms| times_ms.partition_point(|&x| x < time_ms) as u64;
    let find_min_count = |period_ms: Range<u64>| {
        let starts_ms = period_ms.start + RAMP_MS..=period_ms.end.saturating_sub(WINDOW_MS);
        starts_ms.step_by(100).map(|x| count_before(x + WINDOW_MS) - count_before(x)).min()
    };
    let surge_ms = banks.iter().find_map(|bank| bank.surge).map(|surge| surge.period_ms);
    let surge_count = surge_ms.and_then(|(start, end)| find_min_count(start as u64..end as u64));
    report.min_surge_per_second = surge_count.unwrap_or(0) * 1000 / WINDOW_MS;
    let min_count = find_min_count(period_ms.clone());
    let offered_count = all_ms.len() as u64 * WINDOW_MS / (period_ms.end - period_ms.start);
    report.worst_window_percent = 100 * min_count.unwrap_or(0) / offered_count.max(1);
    report
}

pub(super) fn get_percentile(values: &mut [u64], permille: usize) -> u64 {
    let index = values.len().checked_sub(1).map(|last| last * permille / 1000);
    index.map_or(0, |index| *values.select_nth_unstable(index).1)
}
