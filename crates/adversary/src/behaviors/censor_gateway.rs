//! Accepts clients' bundles and drops them, and replays some of them much later.

use std::{collections::VecDeque, sync::Arc};

use pelham_types::EncodedBundle;

use super::{Behavior, Context};

const REPLAY_DELAY_US: u64 = 3_000_000;
const MAX_HELD_BUNDLES: usize = 16;

#[derive(Default)]
pub(crate) struct CensorGateway {
    held: VecDeque<(u64, Arc<EncodedBundle>)>,
    /// The bundle that is in the queue for a replay.
    replayed: Option<Arc<EncodedBundle>>,
}

impl Behavior for CensorGateway {
    fn prepare_poll(&mut self, context: &mut Context) {
        let (now_us, mut queue) = (context.now.monotonic_us, context.bundle_queue.lock());
        let mut unsent_replay = None;
        for encoded in queue.take_batch() {
            if self.replayed.as_ref().is_some_and(|replayed| Arc::ptr_eq(replayed, &encoded)) {
                unsent_replay = Some(encoded);
            } else if self.held.len() < MAX_HELD_BUNDLES {
                self.held.push_back((now_us + REPLAY_DELAY_US, encoded));
            }
        }
        self.replayed = unsent_replay
            .or_else(|| Some(self.held.pop_front_if(|(at_us, _)| *at_us <= now_us)?.1));
        self.replayed.iter().for_each(|encoded| _ = queue.push(encoded.clone()));
    }
}
