//! Restart answers while consensus is stalled.

use pelham_types::{
    BlockId, Digest, Statement, TimingPolicy, ValidatorIndex,
    frame::{ConsensusMessage, Message},
};

use pelham_validator::{Node, Phase, StartMode, Validator, ValidatorSetup};

use crate::{POLL_INTERVAL_US, Scenario};

const ASKER: ValidatorIndex = ValidatorIndex(1);
const BLOCK_2: BlockId = BlockId { round: 2, digest: Digest([1; 32]) };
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

#[test]
fn recovered_validator_passes_a_lost_statement_from_above_the_current_round() {
    let mut scenario = Scenario::create_stalled();
    scenario.reopen_validator();
    let Scenario { network, dealt, .. } = &scenario;
    let lost = Statement::sign(&network.epoch_id, &dealt.validator_keys[0].identity, 50 << 20, &[]);
    scenario.answer_with_statement(Some(lost));
    scenario.poll_messages();
    scenario.receive_notarization(BLOCK_2);
    let sequence = scenario.poll_for_ms(3000).into_iter().find_map(|message| match message {
        Message::Statement(signed) => Some(signed.statement.sequence),
        _ => None,
    });
    assert!(sequence.unwrap() > lost.sequence);
}

#[test]
fn rebooted_validator_signs_only_past_its_bound_even_after_another_restart() {
    let list_signed_rounds = |messages: Vec<Message>| {
        let get_round = |message| match message {
            Message::Consensus(ConsensusMessage::Finalize(block)) => Some(block.round),
            Message::Consensus(message) => message.get_proposal_round(),
            _ => None,
        };
        Vec::from_iter(messages.into_iter().filter_map(get_round))
    };
    let mut scenario = Scenario::create_stalled();
    scenario.reopen_validator();
    scenario.answer_restart_query();
    assert!(list_signed_rounds(scenario.poll_for_ms(60_000)).is_empty());
    scenario.receive_notarization(BLOCK_2);
    assert_eq!(list_signed_rounds(scenario.poll_for_ms(3000)), [3]);
    scenario.restart_process();
    scenario.answer_restart_query();
    assert_eq!(list_signed_rounds(scenario.poll_for_ms(3000)), [3]);
}

/// The validator has rebooted, and only q - 1 peers run. See `journal/silent-restore.md`.
#[test]
#[should_panic(expected = "does not sign without an attestation")]
fn known_issue_exactly_a_quorum_does_not_resume_after_a_reboot() {
    let mut scenario = Scenario::create_stalled();
    scenario.reopen_validator();
    scenario.answer_from_peers(1..4, None);
    let messages = scenario.poll_for_ms(3000);
    let is_signing = messages.iter().any(|message| matches!(message, Message::Consensus(_)));
    assert!(is_signing, "the validator does not sign without an attestation");
}

/// The process stops before its first poll, as it does during a snapshot download.
#[test]
fn a_requested_recovery_outlasts_a_process_that_was_never_polled() {
    let mut scenario = Scenario::create_stalled();
    let keys = &scenario.dealt.validator_keys[0];
    let setup = crate::create_setup(&scenario.network, keys, scenario.disk.clone());
    let (mirror, start_mode) = (scenario.mirror.clone(), StartMode::Recover);
    drop(Validator::open(ValidatorSetup { mirror, start_mode, ..setup }).unwrap());
    scenario.restart_process();
    assert_eq!(scenario.validator.get_status().phase, Phase::Recovering);
}
