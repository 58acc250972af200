//! Seals as much junk as the authors' limit admits, so that every validator stores and executes it.

use pelham_types::{AccountId, Bundle, Height, TransferId};
use rand::Rng;

use super::{Behavior, Context};
use crate::{Coalition, junk::sign_junk_bundle};

pub(crate) struct FairRateFlood;

impl Behavior for FairRateFlood {
    /// The junk precedes clients' bundles. Small bundles cost most to verify, and large ones to execute.
    fn prepare_poll(&mut self, context: &mut Context) {
        let Coalition { network, own_index, client_key, .. } = context.coalition;
        let id_count = if own_index.0 % 2 == 0 { 1 } else { Bundle::MAX_INSTRUCTIONS };
        let (debtor, queue) = (
            AccountId::from_genesis_validator(*own_index),
            context.validator.get_bundle_queue_mut(),
        );
        while queue.has_capacity(debtor, 0) {
            let ids = (0..id_count).map(|_| TransferId::from_u128(context.rng.random()));
            queue.push(
                sign_junk_bundle(network, (debtor, client_key), ids, u64::MAX).into(),
                Height::MAX,
            );
        }
    }
}
