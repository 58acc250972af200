//! Accepts clients' bundles and drops them, and replays some of them much later.

use std::{collections::VecDeque, sync::Arc};

use pelham_types::{EncodedBundle, Height};

use super::{Behavior, Context};

/// The delays of successive replays of a bundle. After the first, its IDs are on disk.
const REPLAY_DELAYS_US: [u64; 3] = [3_000_000, 12_000_000, 60_000_000];
const MAX_REPLAYS: usize = 96;

#[derive(Default)]
pub(crate) struct CensorGateway {
    /// The planned replays, by ascending time.
    replays: VecDeque<(u64, Arc<EncodedBundle>)>,
    /// The bundle that is in the queue for a replay.
    replayed: Option<Arc<EncodedBundle>>,
}

impl Behavior for CensorGateway {
    fn prepare_poll(&mut self, context: &mut Context) {
        let (now_us, queue) = (context.now.monotonic_us, context.validator.get_bundle_queue_mut());
        let mut unsent_replay = None;
        for encoded in queue.take_batch(u32::MAX) {
            if self.replayed.as_ref().is_some_and(|replayed| Arc::ptr_eq(replayed, &encoded)) {
                unsent_replay = Some(encoded);
            } else if self.replays.len() < MAX_REPLAYS {
                let replays = REPLAY_DELAYS_US.map(|delay_us| (now_us + delay_us, encoded.clone()));
                self.replays.extend(replays);
                self.replays.make_contiguous().sort_by_key(|(at_us, _)| *at_us);
            }
        }
        self.replayed = unsent_replay
            .or_else(|| Some(self.replays.pop_front_if(|(at_us, _)| *at_us <= now_us)?.1));
        self.replayed.iter().for_each(|encoded| _ = queue.push(encoded.clone(), Height::MAX));
    }
}
