//! The verdict on each of the system's promises, from the report of one run.

use std::fmt::{self, Display, Formatter};

use crate::{leak::AttackerReport, report::Report};

const PROMISED_TRANSFERS_PER_SECOND: f64 = 20_000.0;
/// With fewer rounds, a detector that names half of the proposers may not be significant.
const MIN_OBSERVED_ROUND_COUNT: usize = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Held,
    Broken,
    /// The run is no evidence for or against the promise.
    Unknown,
}

/// A promise, its verdict, and the figures that decide it.
pub struct Promise {
    pub statement: &'static str,
    pub verdict: Verdict,
    pub evidence: String,
}

impl Verdict {
    /// A counterexample decides by itself. Its absence counts only in a sufficient run.
    pub fn decide(has_counterexample: bool, is_run_sufficient: bool) -> Self {
        match (has_counterexample, is_run_sufficient) {
            (true, _) => Self::Broken,
            (false, true) => Self::Held,
            (false, false) => Self::Unknown,
        }
    }
}

impl Display for Promise {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let verdict = match self.verdict {
            Verdict::Held => "held",
            Verdict::Broken => "BROKEN",
            Verdict::Unknown => "unknown",
        };
        write!(out, "{verdict:<12}{}: {}", self.statement, self.evidence)
    }
}

/// Judges a run that offered `offered_per_second` transfers a second.
pub fn judge_promises(report: &Report, offered_per_second: f64) -> [Promise; 5] {
    let honest = &report.honest_members;
    let (has_receipts, violation_count) = (report.certified_count > 0, report.violations.len());
    let is_rate_sufficient = offered_per_second > PROMISED_TRANSFERS_PER_SECOND;
    let is_rate_low = report.min_certified_per_second <= PROMISED_TRANSFERS_PER_SECOND;
    let undelivered_count = honest.undelivered_count;
    [
        Promise {
            statement: "one sequence, in which each certified transfer is applied once",
            verdict: Verdict::decide(violation_count > 0, has_receipts),
            evidence: format!("{violation_count} violations, {} receipts", report.certified_count),
        },
        Promise {
            statement: "a certificate within 2 s",
            verdict: Verdict::decide(honest.late_count > 0, has_receipts),
            evidence: format!(
                "{} of {} honest transfers late, p99 {} ms",
                honest.late_count, honest.submitted_count, honest.p99_ms
            ),
        },
        Promise {
            statement: "over 20,000 transfers a second",
            verdict: Verdict::decide(is_rate_sufficient && is_rate_low, is_rate_sufficient),
            evidence: format!(
                "{:.0}/s in the worst 5 s, of {offered_per_second:.0}/s offered",
                report.min_certified_per_second
            ),
        },
        Promise {
            statement: "every creditor gets its payloads",
            verdict: Verdict::decide(
                undelivered_count.is_some_and(|count| count > 0),
                has_receipts && undelivered_count.is_some(),
            ),
            evidence: undelivered_count
                .map_or("no creditor read".into(), |count| format!("{count} undelivered")),
        },
        judge_hidden_proposer(report.attacker.as_ref()),
    ]
}

/// Only the scores against the lowest tag prove a leak, because a late proposal also wins less often.
fn judge_hidden_proposer(attacker: Option<&AttackerReport>) -> Promise {
    let statement = "traffic does not reveal the proposer";
    let Some((attacker, lowest_tag)) = attacker.zip(attacker.and_then(|x| x.lowest_tag.as_deref()))
    else {
        return Promise { statement, verdict: Verdict::Unknown, evidence: "no capture".into() };
    };
    let score = attacker.score;
    Promise {
        statement,
        verdict: Verdict::decide(
            lowest_tag.is_better_than_chance,
            score.round_count >= MIN_OBSERVED_ROUND_COUNT && !attacker.is_better_than_chance,
        ),
        evidence: format!(
            "found in {:.1}% of {} rounds, against {:.1}% by chance",
            100.0 * score.hit_rate,
            score.round_count,
            100.0 * score.chance_rate
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leak::Score;

    fn build_attacker(round_count: usize, is_better_than_chance: bool) -> AttackerReport {
        AttackerReport {
            score: Score { round_count, hit_rate: 0.1, chance_rate: 0.1, p_value: 0.5 },
            detectors: Default::default(),
            is_better_than_chance,
            captured_packet_count: 1,
            dropped_packet_count: 0,
            lowest_tag: None,
        }
    }

    #[test]
    fn proposer_is_hidden_only_if_no_score_of_enough_rounds_is_significant() {
        let cases = [
            (50, false, Some(false), Verdict::Held),
            (49, false, Some(false), Verdict::Unknown),
            (50, true, Some(false), Verdict::Unknown),
            (50, false, None, Verdict::Unknown),
            (10, false, Some(true), Verdict::Broken),
        ];
        for (round_count, is_winner_found, is_lowest_tag_found, expected) in cases {
            let lowest_tag = is_lowest_tag_found.map(|x| build_attacker(round_count, x).into());
            let attacker =
                AttackerReport { lowest_tag, ..build_attacker(round_count, is_winner_found) };
            assert_eq!(judge_hidden_proposer(Some(&attacker)).verdict, expected);
        }
    }
}
