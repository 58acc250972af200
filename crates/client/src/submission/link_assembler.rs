//! Collects the legs of one debtor's link, which the ledger needs consecutively in one bundle.
//!
//! Callers submit each leg by itself. A link that stays incomplete is never sent, so it uses no id.

use std::{mem, sync::Arc};

use parking_lot::Mutex;
use pelham_types::{Kind, Link};
use tokio::time::{Instant, sleep_until};

use super::{Caller, SharedState, get_reserved_bytes};
use crate::Transfer;

type Item = (Transfer, Caller);

pub(super) struct LinkAssembler {
    shared: Arc<SharedState>,
    /// Each has one link's legs so far. Overlapping submissions of one link have one each.
    partial_links: Arc<Mutex<Vec<Vec<Item>>>>,
}

/// Returns the link whose legs must share a bundle with `transfer`.
pub(super) fn get_bundled_link(transfer: &Transfer) -> Option<Link> {
    match (transfer.kind, transfer.close_reason) {
        (Kind::LinkedTransfer { link }, None) => Some(link),
        _ => None,
    }
}

impl LinkAssembler {
    pub fn new(shared: Arc<SharedState>) -> Self {
        Self { shared, partial_links: Arc::default() }
    }

    /// Takes the legs out of `items`, and appends each link that is now complete, with one expiry time.
    pub fn assemble_links(&self, items: &mut Vec<Item>) {
        let legs = Vec::from_iter(items.extract_if(.., |item| get_bundled_link(&item.0).is_some()));
        for leg in legs {
            let (link, id) = (get_bundled_link(&leg.0), leg.0.id);
            let partial_links = &mut *self.partial_links.lock();
            let lacks_leg = |legs: &Vec<Item>| {
                get_bundled_link(&legs[0].0) == link && legs.iter().all(|item| item.0.id != id)
            };
            let index = partial_links.iter().position(lacks_leg).unwrap_or_else(|| {
                self.schedule_expiry(leg.1.deadline);
                partial_links.push(Vec::new());
                partial_links.len() - 1
            });
            partial_links[index].push(leg);
            if link.is_some_and(|link| partial_links[index].len() == usize::from(link.leg_count)) {
                let mut legs = partial_links.remove(index);
                let expires_at_ms = legs.iter().filter_map(|item| item.0.expires_at_ms).min();
                legs.iter_mut().for_each(|item| item.0.expires_at_ms = expires_at_ms);
                items.append(&mut legs);
            } else if let Some((_, caller)) = partial_links[index].last_mut() {
                // Otherwise partial links could fill the window, and keep their other legs out.
                caller.slot = None;
            }
        }
    }

    /// At `deadline`, drops each partial link whose first leg has timed out. Its callers get `Unknown`.
    fn schedule_expiry(&self, deadline: Instant) {
        let (shared, partial_links) = (Arc::clone(&self.shared), Arc::clone(&self.partial_links));
        tokio::spawn(async move {
            sleep_until(deadline).await;
            let expired: Vec<_> = {
                let partial_links = &mut *partial_links.lock();
                let (expired, others) = mem::take(partial_links)
                    .into_iter()
                    .partition(|legs| legs[0].1.deadline <= deadline);
                *partial_links = others;
                expired
            };
            for (transfer, _) in expired.iter().flatten() {
                shared.free_bytes.add_permits(get_reserved_bytes(transfer.payload.len()));
            }
        });
    }
}
