//! Restart answers while consensus is stalled.

use pelham_types::{
    BlockId, Digest, Notarization, Statement, TimingPolicy, ValidatorIndex,
    frame::{ConsensusMessage, Message},
};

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

#[test]
fn recovered_validator_passes_a_lost_statement_from_above_the_current_round() {
    let mut scenario = Scenario::create_stalled();
    scenario.reopen_validator();
    let Scenario { network, dealt, .. } = &scenario;
    let lost = Statement::sign(&network.epoch_id, &dealt.validator_keys[0].identity, 50 << 20, &[]);
    let block = BlockId { round: 2, digest: Digest([1; 32]) };
    let message = block.get_vote_message(&network.epoch_id);
    let shares =
        Vec::from_iter(dealt.validator_keys.iter().map(|it| (it.index, it.share.sign(&message))));
    let certificate = network.committee.combine_shares(&message, &shares).unwrap();
    scenario.answer_with_statement(Some(lost));
    scenario.poll_messages();
    let notarization = ConsensusMessage::Notarization(Notarization { block, certificate });
    scenario.receive_message(ASKER, Message::Consensus(notarization));
    let sequence = scenario.poll_for_ms(3000).into_iter().find_map(|message| match message {
        Message::Statement(signed) => Some(signed.statement.sequence),
        _ => None,
    });
    assert!(sequence.unwrap() > lost.sequence);
}

/// The second validator has the disk of the first from before its proposal, no mirror, and only peers
/// that never got that proposal. See `journal/silent-restore.md`.
#[test]
#[should_panic(expected = "signs again in round 1")]
fn known_issue_disk_restored_after_a_reboot_signs_again() {
    let [original, restored] = [0, 1000].map(|unix_ms| {
        let mut scenario = Scenario::create_signing(ValidatorIndex(0));
        scenario.now.unix_ms = unix_ms;
        scenario.poll_for_ms(3000).into_iter().find_map(|message| match message {
            Message::Consensus(ConsensusMessage::Proposal(proposal)) => {
                Some(proposal.block.clone())
            }
            _ => None,
        })
    });
    let original = original.unwrap();
    assert!(
        restored.is_none_or(|block| block.round != original.round || block == original),
        "the restored validator signs again in round 1, for another block"
    );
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
