//! Restart answers while consensus is stalled.

use pelham_types::{Statement, TimingPolicy, ValidatorIndex, frame::Message};

use crate::{POLL_INTERVAL_US, Scenario};

const ASKER: ValidatorIndex = ValidatorIndex(1);
const STATEMENT_SENDER: ValidatorIndex = ValidatorIndex(5);

#[test]
fn queries_get_one_answer_per_flush_interval_whether_or_not_statements_arrive() {
    const INTERVAL_COUNT: u64 = 10;
    for has_statements in [false, true] {
        let mut scenario = Scenario::create_stalled();
        let poll_count = INTERVAL_COUNT
            * TimingPolicy::new(scenario.network.genesis.timing).flush_interval_us
            / POLL_INTERVAL_US;
        let mut answer_count = 0;
        for sequence in 0..poll_count {
            if has_statements {
                let Scenario { network, dealt, .. } = &scenario;
                let sender_identity = &dealt.validator_keys[usize::from(STATEMENT_SENDER)].identity;
                let statement = Statement::sign(&network.id, sender_identity, sequence, &[]);
                let signed = Box::new(pelham_types::SignedVotes { statement, votes: Vec::new() });
                scenario.receive_message(STATEMENT_SENDER, Message::Statement(signed));
            }
            scenario.receive_message(ASKER, Message::RestartQuery(7));
            let is_answer = |message: &Message| matches!(message, Message::RestartAnswer(_));
            answer_count += scenario.poll_messages().into_iter().filter(is_answer).count() as u64;
        }
        assert!(
            answer_count.abs_diff(INTERVAL_COUNT) <= 1,
            "{answer_count} answers in {INTERVAL_COUNT} intervals, has_statements = {has_statements}"
        );
    }
}

#[test]
fn replayed_queries_of_earlier_starts_do_not_displace_the_current_one() {
    for (old_count, max_attempt_count) in [(20, 1), (40, 20)] {
        let mut scenario = Scenario::create_stalled();
        let nonces: Vec<u128> = rand::random_iter().take(1 + old_count).collect();
        let is_answer = |message: &Message| matches!(message, Message::RestartAnswer(answer) if answer.nonces.contains(&nonces[0]));
        let is_answered = (0..max_attempt_count).any(|_| {
            for nonce in &nonces {
                scenario.receive_message(ASKER, Message::RestartQuery(*nonce));
            }
            scenario.poll_for_ms(500).iter().any(is_answer)
        });
        assert!(is_answered, "{old_count} old queries displaced the current one");
    }
}
