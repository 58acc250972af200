//! Each check must fail when one fact of a correct history is changed.

use pelham_types::{Instruction, Outcome};

use super::*;
use crate::workload::{GeneratedLoad, LoadShape, Shard};

const EUR: CurrencyCode = CurrencyCode(*b"EUR");
const STATE_DIGEST: Option<Digest> = Some(Digest([7; 32]));
const FUNDING: OpeningBalance =
    OpeningBalance { member: AccountId(0), currency: EUR, balance: 10_000_000 };

/// One block, which funds member 0 and settles its two transfers.
struct History {
    workload: Workload,
    answers: Vec<Answer>,
    header: Header,
    entries: Vec<Entry>,
    balances: Vec<Vec<i64>>,
}

fn build_history() -> History {
    let shape = LoadShape {
        repeat_rate: 0,
        repeat_from: None,
        rate: 2,
        duration: 1,
        payload_bytes: 0,
        random_ids: false,
        single_debtor: true,
        two_phase: false,
        accounts: None,
        currencies: None,
        business_days: false,
    };
    let workload = Workload::Generated(GeneratedLoad::new(shape, 1, Shard::WHOLE, 3, vec![EUR]));
    let outcome = Outcome::Settled;
    let instruction = Instruction::new(TransferId::nil(), AccountId(0), EUR, FUNDING.balance, &[]);
    let mut entries = vec![Entry { debtor: OPERATOR, instruction, outcome }];
    let (mut balances, mut answers) = (vec![vec![FUNDING.balance], vec![0], vec![0]], Vec::new());
    for position in [1, 2] {
        let submission = workload.get_submission(position as usize - 1);
        let (creditor, amount) = (submission.creditor, submission.amount);
        let instruction = Instruction::new(submission.id, creditor, EUR, amount, &[]);
        entries.push(Entry { debtor: AccountId(0), instruction, outcome });
        balances[0][0] -= amount;
        balances[usize::from(creditor)][0] += amount;
        let verdict = Verdict::Certified(outcome);
        answers.push(Answer { height: 1, position, verdict, ..Answer::UNKNOWN });
    }
    let header = Header {
        height: 1,
        previous_header: Digest::ZERO,
        block_digest: Digest::ZERO,
        time_ms: 0,
        entry_count: 3,
        outcomes_root: Digest::ZERO,
        balances_root: CertifiedBalances::compute_root(
            balances.iter().map(Vec::as_slice),
            STATE_DIGEST,
        ),
    };
    History { workload, answers, header, entries, balances }
}

fn audit_history(history: &History) -> String {
    let mut audit = Audit::new(AuditSetup {
        operation_heights: Vec::new(),
        account_counts: Vec::new(),
        network_id: Digest::ZERO,
        member_count: 3,
        honest_count: 3,
        currencies: vec![EUR],
        opening_balances: &[FUNDING],
        earliest_expiry_ms: 1,
        workload: &history.workload,
        answers: &history.answers,
        is_only_source: true,
        has_connectors: false,
    });
    audit.check_block(&history.header, STATE_DIGEST, &history.entries);
    audit.finish(&history.balances).1.into_messages().join("\n")
}

#[test]
fn correct_history_has_no_violation() {
    let mut history = build_history();
    assert_eq!(audit_history(&history), "");
    history.answers[1] = Answer::UNKNOWN;
    assert_eq!(audit_history(&history), "");
}

#[test]
fn each_change_is_a_violation() {
    type Change = fn(&mut History);
    let cases: [(Change, &str); 12] = [
        (|history| history.header.previous_header = Digest([1; 32]), "forks"),
        (|history| history.header.balances_root = Digest::ZERO, "balances at height 1 differ"),
        (|history| history.balances[1][0] += 1, "final balances differ"),
        (|history| history.entries[1].outcome = Outcome::Expired, "model expects [Settled]"),
        (|history| history.entries.swap(1, 2), "but the ledger has Entry"),
        (|history| history.entries[1].instruction.amount += 1, "but the ledger has Entry"),
        (|history| history.answers[0].verdict = Verdict::Conflict, "got Conflict"),
        (|history| history.entries.truncate(2), "no entry there"),
        (|history| history.entries.push(history.entries[1]), "applied more than once"),
        (|history| history.entries.push(history.entries[1]), "not submitted"),
        (|history| history.entries.push(history.entries[0]), "not submitted"),
        (|history| history.entries[0].instruction.amount += 1, "no funding"),
    ];
    for (change, expected) in cases {
        let mut history = build_history();
        change(&mut history);
        let violations = audit_history(&history);
        assert!(violations.contains(expected), "{expected:?} is not in {violations:?}");
    }
}
