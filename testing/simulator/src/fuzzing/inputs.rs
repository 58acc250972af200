//! Fuzzes a running validator with one hostile peer.

use std::sync::LazyLock;

use pelham_execution::Executor;
use pelham_types::{MemberSet, wire};
use pelham_validator::{Input, Node, Now, Status, Validator};

use super::{Edit, HOSTILE_PEER, MESSAGES, RECORDING, load_disk};

/// The polls after the last input, which finish the pending execution and certificates.
const FINAL_POLL_COUNT: usize = 4;

static EXPECTED: LazyLock<Status> = LazyLock::new(|| replay_inputs(Vec::new(), FINAL_POLL_COUNT));

/// Replays a recorded run, and inserts edited copies of one peer's messages at or near their
/// times. The validator must not stop, accuse another peer, or certify less than without them.
pub fn fuzz_inputs(bytes: &[u8]) {
    let build_input = |edit: Edit| {
        let (index, message) = &MESSAGES[edit.target % MESSAGES.len()];
        let mut encoded = wire::to_bytes(message);
        edit.apply(&mut encoded);
        let message = borsh::from_slice(&encoded).ok()?;
        let shift = [0, 0, -3, 12][usize::from(edit.kind >> 6)];
        Some((index.saturating_add_signed(shift), Input::Message(HOSTILE_PEER, message)))
    };
    let status =
        replay_inputs(Edit::parse_list(bytes).filter_map(build_input).collect(), FINAL_POLL_COUNT);
    let accused = status.faulty.subtract(&MemberSet::from_iter([HOSTILE_PEER]));
    assert!(accused.is_empty(), "the honest peers {accused:?} are treated as faulty");
    assert!(EXPECTED.certified_height > 0, "the replay does not follow the recording");
    assert_eq!(status.certified_height, EXPECTED.certified_height);
}

/// Replays the recording, with each of `hostile_inputs` before the input of its index.
fn replay_inputs(hostile_inputs: Vec<(usize, Input)>, final_poll_count: usize) -> Status {
    let setup = RECORDING.create_setup(load_disk(&RECORDING.first_disk));
    let (mut validator, _, mut executor) = Validator::open(setup).expect("the disk is intact");
    let mut now = RECORDING.inputs[0].0;
    for (index, (input_time, input)) in RECORDING.inputs.iter().enumerate() {
        if *input_time != now {
            poll_validator(&mut validator, &mut executor, now);
            now = *input_time;
        }
        let hostile = hostile_inputs.iter().filter(|(hostile_index, _)| *hostile_index == index);
        hostile
            .map(|(_, input)| input)
            .chain([input])
            .for_each(|input| validator.handle_input(now, input.clone()));
    }
    for _ in 0..final_poll_count {
        poll_validator(&mut validator, &mut executor, now);
        now.monotonic_us += 100_000;
    }
    validator.get_status()
}

fn poll_validator(validator: &mut Validator, executor: &mut Executor, now: Now) {
    let output = validator.poll_output(now).expect("a peer cannot stop a validator");
    output.log_jobs.into_iter().for_each(|job| job.run().expect("the disk has no fault"));
    output.worker_jobs.into_iter().for_each(|job| job.run());
    for task in output.tasks {
        if let Some(result) = executor.handle_task(task).expect("a peer cannot stop an executor") {
            validator.handle_input(now, Input::Executed(result));
        }
    }
}

#[cfg(test)]
mod tests {
    use pelham_types::frame::Message;

    use super::*;

    #[test]
    fn restart_query_before_every_poll_does_not_postpone_certificates() {
        let query = Input::Message(HOSTILE_PEER, Message::RestartQuery(0));
        let queries = (0..RECORDING.inputs.len()).map(|index| (index, query.clone())).collect();
        assert!(replay_inputs(queries, 0).certified_height > 0);
    }
}
