//! Payments that settle in one block, or not at all.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{Digest, hash_value};
use serde::{Deserialize, Serialize};

use crate::{AccountId, CurrencyCode, Instruction, Kind, TransferId};

/// The most legs of one link.
pub const MAX_LINK_LEGS: usize = 16;

/// The commitment to all legs that each leg carries.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Link {
    /// The hash of the legs, in ascending order.
    pub digest: Digest,
    /// The number of legs.
    pub leg_count: u8,
}

/// The terms of one leg. They omit the payload, whose hash changes when it is encrypted again.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
#[allow(missing_docs, reason = "`Instruction` documents the fields")]
pub struct LinkLeg {
    pub debtor: AccountId,
    pub id: TransferId,
    pub creditor: AccountId,
    pub currency: CurrencyCode,
    pub amount: i64,
}

impl LinkLeg {
    /// Returns the terms of `debtor`'s `instruction`.
    #[inline]
    pub fn from_instruction(debtor: AccountId, instruction: &Instruction) -> Self {
        let &Instruction { id, creditor, currency, amount, .. } = instruction;
        Self { debtor, id, creditor, currency, amount }
    }
}

impl Link {
    /// Returns the link of `legs`, in any order. Returns `None` unless they are 2 to
    /// [`MAX_LINK_LEGS`], with distinct pairs of debtor and id.
    pub fn new(legs: &[LinkLeg]) -> Option<Self> {
        let legs = sort_legs(legs);
        let get_key = |leg: &LinkLeg| (leg.debtor, leg.id);
        let is_valid = (2..=MAX_LINK_LEGS).contains(&legs.len())
            && legs.windows(2).all(|pair| get_key(&pair[0]) != get_key(&pair[1]));
        is_valid
            .then(|| Self { digest: hash_value("pelham/link", &legs), leg_count: legs.len() as u8 })
    }

    /// Returns the [`Kind::LinkedReservation`] of `debtor`'s leg `id`, or `None` if `legs` lack that
    /// leg or are no link.
    pub fn build_reservation_kind(
        legs: &[LinkLeg],
        debtor: AccountId,
        id: TransferId,
        deadline_ms: u64,
    ) -> Option<Kind> {
        let (link, legs) = (Self::new(legs)?, sort_legs(legs));
        let index = legs.iter().position(|leg| (leg.debtor, leg.id) == (debtor, id))?;
        Some(Kind::LinkedReservation {
            deadline_ms,
            link,
            leg_index: index as u8,
            previous_debtor: legs[(index + legs.len() - 1) % legs.len()].debtor,
            next_debtor: legs[(index + 1) % legs.len()].debtor,
        })
    }

    pub(crate) fn has_valid_leg_count(&self) -> bool {
        (2..=MAX_LINK_LEGS).contains(&self.leg_count.into())
    }
}

fn sort_legs(legs: &[LinkLeg]) -> Vec<LinkLeg> {
    let mut legs = legs.to_vec();
    legs.sort_unstable();
    legs
}
