//! What waits for which log, and what the loss of either one causes.

use std::sync::Arc;

use pelham_availability::Availability;
use pelham_mesh::Priority;
use pelham_storage::{Access, FileSystem};
use pelham_types::{
    BatchId, Bundle, EncodedBundle, Timing, TimingPolicy, ValidatorIndex,
    frame::{AvailabilityMessage, ConsensusMessage, Message, Topic},
};
use pelham_validator::{BundleInbox, Input, Links, Node, Phase, Validator};

use crate::{Scenario, create_setup};

const AUTHOR: ValidatorIndex = ValidatorIndex(5);

impl Scenario {
    fn build_bundle(&self) -> Arc<EncodedBundle> {
        let (debtor, creditor) = (pelham_types::AccountId(0), pelham_types::AccountId(1));
        let (id, currency) = (pelham_types::TransferId::nil(), "EUR".parse().unwrap());
        let instructions =
            vec![pelham_types::Instruction::new(id, creditor, currency, 1, b"payload")];
        let key = &self.dealt.client_keys[0];
        let bundle = Bundle::sign(&self.network, debtor, key, 0, instructions, b"payload");
        Arc::new(EncodedBundle::new(&self.network, bundle, b"payload").unwrap())
    }

    fn receive_batch(&mut self) -> BatchId {
        let mut author = Availability::new(self.network.clone(), AUTHOR);
        author.start_signing(1);
        let clock = pelham_types::ClockReading { unix_ms: 1, reset_height: 0 };
        let id = author.seal_batch(1, clock, vec![self.build_bundle()]).batch.id;
        let message = author.build_batch_message(1, ValidatorIndex(0)).unwrap();
        self.receive_message(AUTHOR, Message::Availability(message));
        id
    }

    fn receive_proposals(&mut self) {
        self.receive_proposals_from(1..6);
    }

    fn receive_proposals_from(&mut self, peers: std::ops::Range<u16>) {
        for peer in peers {
            let mut other = Self::create_signing(ValidatorIndex(peer));
            let messages = other.poll_for_ms(100).into_iter();
            for message in messages.filter(|message| matches!(message, Message::Consensus(_))) {
                self.receive_message(ValidatorIndex(peer), message);
            }
        }
    }

    fn queue_bundle(&mut self) {
        let mut inbox = BundleInbox::new(self.network.genesis.max_batch_weight);
        assert!(inbox.submit_bundle(self.build_bundle(), 0, 0));
        inbox.take_inputs().for_each(|input| self.validator.handle_input(self.now, input));
    }

    fn run_log_jobs(&mut self) {
        assert!(!self.log_jobs.is_empty());
        self.log_jobs.drain(..).for_each(|job| job.run().unwrap());
    }

    /// Returns a validator that has ACKed a batch, and that batch.
    fn create_with_ack() -> (Self, BatchId) {
        let mut scenario = Self::create_stalled();
        let id = scenario.receive_batch();
        scenario.poll_for_ms(100);
        scenario.run_log_jobs();
        assert!(scenario.poll_for_ms(200).iter().any(is_ack));
        (scenario, id)
    }
}

fn is_ack(message: &Message) -> bool {
    matches!(message, Message::Availability(AvailabilityMessage::Acks { .. }))
}

fn is_vote(message: &Message) -> bool {
    matches!(message, Message::Consensus(ConsensusMessage::Vote(..)))
}

fn is_batch(message: &Message) -> bool {
    matches!(message, Message::Availability(AvailabilityMessage::Batch(..)))
}

#[test]
fn the_inbox_counts_a_bundle_that_arrives_during_a_poll() {
    let mut scenario = Scenario::create_stalled();
    let (encoded, now) = (scenario.build_bundle(), scenario.now);
    let mut inbox = BundleInbox::new(scenario.network.genesis.max_batch_weight);
    let mut queue = scenario.validator.poll_output(now).unwrap().bundle_queue.unwrap();
    queue.allowance = 1;
    assert!(inbox.submit_bundle(encoded.clone(), 0, 0));
    assert!(inbox.replace_replica(queue));
    assert!(!inbox.submit_bundle(encoded.clone(), 0, 0));

    let mut deliver_inputs = |inbox: &mut BundleInbox| {
        inbox.take_inputs().for_each(|input| scenario.validator.handle_input(now, input));
        scenario.validator.get_bundle_queue_mut().is_empty()
    };
    assert!(!deliver_inputs(&mut inbox));
    inbox.withdraw_bundle(&encoded.digest);
    assert!(inbox.has_capacity(encoded.bundle.debtor, 0));
    assert!(deliver_inputs(&mut inbox));
}

#[test]
fn pending_batch_sync_delays_the_ack_but_not_the_vote() {
    let mut scenario = Scenario::create_stalled();
    scenario.receive_batch();
    let mut messages = scenario.poll_for_ms(100);
    scenario.receive_proposals();
    messages.extend(scenario.poll_for_ms(1000));
    assert!(messages.iter().any(is_vote) && !messages.iter().any(is_ack));
    scenario.run_log_jobs();
    assert!(scenario.poll_for_ms(200).iter().any(is_ack));
}

#[test]
fn ack_that_misses_the_vote_waits_one_step_only_without_spare_voters_and_over_long_links() {
    for (round_trip_ms, proposer_count, expected_ack_count) in [(30, 3, 1), (30, 5, 0), (1, 3, 0)] {
        let mut scenario = Scenario::create_with_round_trip(ValidatorIndex(0), round_trip_ms);
        scenario.poll_for_ms(3000);
        scenario.receive_batch();
        scenario.poll_for_ms(100);
        scenario.receive_proposals_from(1..proposer_count + 1);
        assert!((0..100).any(|_| scenario.poll_messages().iter().any(is_vote)));
        scenario.run_log_jobs();
        let step_us = TimingPolicy::new(Timing::from_round_trip(round_trip_ms)).step_us;
        let ack_count = scenario.poll_for_ms(step_us / 1000).into_iter().filter(is_ack).count();
        assert_eq!(ack_count, expected_ack_count, "{proposer_count} proposers, {round_trip_ms} ms");
    }
}

#[test]
fn sync_that_takes_over_ten_seconds_is_reported_to_the_peers_until_it_ends() {
    let mut scenario = Scenario::create_stalled();
    scenario.receive_batch();
    assert!(!scenario.poll_for_ms(9000).contains(&Message::Stalled));
    assert_eq!(scenario.validator.get_status().stall, None);
    assert!(scenario.poll_for_ms(2000).contains(&Message::Stalled));
    assert!(scenario.validator.get_status().stall.is_some_and(|stall| stall.is_hung));
    scenario.run_log_jobs();
    assert!(!scenario.poll_for_ms(2000).contains(&Message::Stalled));
    assert_eq!(scenario.validator.get_status().stall, None);
}

#[test]
fn block_that_the_executor_does_not_finish_in_ten_seconds_is_reported_to_the_peers() {
    let mut scenario = Scenario::create_stalled();
    scenario.receive_proposals();
    let block = scenario.poll_for_ms(1000).iter().find_map(Message::get_cast_vote).unwrap().block;
    scenario.receive_notarization(block);
    for peer in ValidatorIndex::iter_range(1..6) {
        scenario.receive_message(peer, Message::Consensus(ConsensusMessage::Finalize(block)));
    }
    let reported_at_s = (1..=11).find(|_| {
        scenario.log_jobs.drain(..).for_each(|job| job.run().unwrap());
        scenario.poll_for_ms(1000).contains(&Message::Stalled)
    });
    assert_eq!(reported_at_s, Some(11));
    assert!(scenario.validator.get_status().stall.is_some_and(|stall| !stall.is_hung));
}

#[test]
fn peer_counts_as_stalled_only_while_it_repeats_its_report() {
    let mut scenario = Scenario::create_stalled();
    scenario.receive_message(AUTHOR, Message::Stalled);
    for is_stalled in [true, false] {
        scenario.poll_for_ms(2000);
        assert_eq!(scenario.validator.get_status().stalled_peers.contains(AUTHOR), is_stalled);
    }
}

#[test]
fn pending_verification_delays_the_sync_but_not_the_vote() {
    let mut scenario = Scenario::create_stalled();
    scenario.held_worker_jobs = Some(Vec::new());
    scenario.receive_batch();
    scenario.poll_for_ms(100);
    scenario.receive_proposals();
    assert!(scenario.poll_for_ms(1000).iter().any(is_vote));
    assert!(scenario.log_jobs.is_empty(), "an unverified batch was logged");
    scenario.held_worker_jobs.take().unwrap().into_iter().for_each(|job| job.run());
    scenario.poll_messages();
    scenario.run_log_jobs();
    assert!(scenario.poll_for_ms(300).iter().any(is_ack));
}

#[test]
fn sent_batch_closes_its_round_even_if_power_loss_drops_its_record() {
    let mut scenario = Scenario::create_stalled();
    for is_batch_expected in [true, false] {
        scenario.queue_bundle();
        scenario.receive_proposals();
        let messages = scenario.poll_for_ms(1000);
        assert!(messages.iter().any(is_vote));
        assert_eq!(messages.iter().any(is_batch), is_batch_expected);
        scenario.disk.lose_power(1);
        scenario.resume_after_reboot();
    }
}

#[test]
fn batch_that_is_sealed_after_the_vote_is_sent_and_closes_its_round() {
    let mut scenario = Scenario::create_stalled();
    for is_batch_expected in [true, false] {
        scenario.receive_proposals();
        assert!(scenario.poll_for_ms(1000).iter().any(is_vote));
        scenario.queue_bundle();
        assert_eq!(scenario.poll_for_ms(1000).iter().any(is_batch), is_batch_expected);
        scenario.disk.lose_power(1);
        scenario.resume_after_reboot();
    }
}

#[test]
fn new_batch_is_repeated_blindly_only_by_a_validator_that_is_cut_off() {
    let mut scenario = Scenario::create_stalled();
    scenario.queue_bundle();
    scenario.receive_proposals();
    assert!(scenario.poll_for_ms(1000).iter().any(is_batch));
    let priorities = [1..6, 1..2].map(|peers| {
        let links = Links { responsive: peers.map(ValidatorIndex).collect(), ..Links::default() };
        scenario.validator.handle_input(scenario.now, Input::Links(links));
        scenario.validator.get_priority(Topic::Batch(1))
    });
    assert_eq!(priorities, [Some(Priority::Optional), Some(Priority::Normal)]);
}

#[test]
fn lost_vote_log_causes_recovery_and_keeps_the_batches() {
    for name in ["votes.manifest", "votes.format", "votes.00000000.segment"] {
        let (mut scenario, id) = Scenario::create_with_ack();
        scenario.disk.remove_file(name).unwrap();
        let store = scenario.reopen_validator();
        assert_eq!(scenario.validator.get_status().phase, Phase::Recovering, "{name}");
        assert!(store.pending.get_batches(&[id])[0].as_ref().unwrap().has_chunks, "{name}");
    }
}

#[test]
fn batch_log_that_lacks_an_acked_batch_causes_recovery() {
    for (is_truncated, expected) in [(false, Phase::Asking), (true, Phase::Recovering)] {
        let (mut scenario, _) = Scenario::create_with_ack();
        // Without its watermark, the truncated log is valid by itself.
        scenario.disk.remove_file("log.watermark").unwrap();
        if is_truncated {
            let file = scenario.disk.open_file("log.00000000.segment", Access::Buffered).unwrap();
            file.set_length(4096).unwrap();
        }
        scenario.reopen_validator();
        assert_eq!(scenario.validator.get_status().phase, expected);
    }
}

#[test]
fn unreadable_sector_in_any_file_of_the_logs_stops_no_start() {
    let (mut scenario, _) = Scenario::create_with_ack();
    let (intact, mut names) = (scenario.disk.take_snapshot(), scenario.disk.list_files().unwrap());
    // A watermark is never synced, so the snapshot lacks its content.
    names.retain(|name| !name.starts_with("store.") && !name.ends_with(".watermark"));
    for name in names {
        scenario.disk.restore_snapshot(&intact);
        assert!(scenario.disk.fail_reads_at(&name, 0), "{name}");
        scenario.reopen_validator();
        let is_recovering = scenario.validator.get_status().phase == Phase::Recovering;
        assert!(is_recovering || !name.ends_with(".segment"), "{name}");
    }
}

#[test]
fn failed_syncs_stop_a_start_and_keep_the_logs() {
    for name in ["log.00000000.segment", "votes.00000000.segment"] {
        let (mut scenario, _) = Scenario::create_with_ack();
        let (disk, keys) = (scenario.disk.clone(), &scenario.dealt.validator_keys[0]);
        assert!(disk.fail_syncs_of(name));
        assert!(Validator::open(create_setup(&scenario.network, keys, disk.clone())).is_err());
        // A snapshot has no faults.
        disk.restore_snapshot(&disk.take_snapshot());
        scenario.reopen_validator();
        assert_eq!(scenario.validator.get_status().phase, Phase::Asking, "{name}");
    }
}

#[test]
fn failed_reads_keep_the_logs_while_the_disk_cannot_write_either() {
    for name in ["log.00000000.segment", "votes.00000000.segment"] {
        let (mut scenario, _) = Scenario::create_with_ack();
        let (disk, intact) = (scenario.disk.clone(), scenario.disk.take_snapshot());
        for sync_count in 0.. {
            disk.restore_snapshot(&intact);
            assert!(disk.fail_reads_at(name, 0));
            disk.fail_after_file_syncs(Some(sync_count));
            let keys = &scenario.dealt.validator_keys[0];
            let error = Validator::open(create_setup(&scenario.network, keys, disk.clone())).err();
            disk.fail_after_file_syncs(None);
            // A snapshot has no unreadable sectors.
            disk.restore_snapshot(&disk.take_snapshot());
            scenario.reopen_validator();
            assert_eq!(scenario.validator.get_status().phase, Phase::Asking, "{name} {sync_count}");
            if error.unwrap().to_string().contains("disk_probe") {
                break;
            }
        }
    }
}
