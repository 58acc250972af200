//! How a submission is settled, and how its creditor answers.

use std::{collections::BTreeMap, num::NonZeroU32};

use anyhow::{Context, Result, ensure};
use pelham_client::Transfer;
use pelham_types::{Kind, Link, LinkLeg, MAX_LINK_LEGS};
use serde::Deserialize;

use super::Submission;

const DEFAULT_TWO_PHASE_TIMEOUT_MS: NonZeroU32 = NonZeroU32::new(20_000).unwrap();
const DEFAULT_QUEUED_TIMEOUT_MS: NonZeroU32 = NonZeroU32::new(3_600_000).unwrap();

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    #[default]
    Immediate,
    TwoPhase,
    Queued,
}

/// A creditor's answer to a reservation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decision {
    #[default]
    Accept,
    Reject,
    None,
}

/// The default is an immediate payment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    pub mode: Mode,
    /// From the submission. An immediate payment ignores it.
    pub timeout_ms: Option<NonZeroU32>,
    pub decision: Decision,
    /// From when the creditor sees the reservation.
    pub decision_delay_ms: u32,
    pub is_urgent: bool,
    /// Present for a leg of a link. `timeout_ms` lowers its deadline.
    pub leg_kind: Option<Kind>,
}

impl Terms {
    pub fn get_timeout_ms(&self) -> NonZeroU32 {
        self.timeout_ms.unwrap_or(match self.mode {
            Mode::Queued => DEFAULT_QUEUED_TIMEOUT_MS,
            Mode::Immediate | Mode::TwoPhase => DEFAULT_TWO_PHASE_TIMEOUT_MS,
        })
    }

    /// Returns whether only the creditor's acceptance settles the payment.
    pub fn needs_decision(&self) -> bool {
        self.mode == Mode::TwoPhase && self.leg_kind.is_none()
    }

    /// Returns the plain `transfer` under these terms.
    pub fn apply_to(&self, transfer: Transfer) -> Transfer {
        let mode = match self.mode {
            Mode::Immediate => pelham_client::Mode::Immediate,
            Mode::TwoPhase => pelham_client::Mode::TwoPhase,
            Mode::Queued => pelham_client::Mode::Queued { is_urgent: self.is_urgent },
        };
        let transfer = transfer.with_mode(mode, self.get_timeout_ms());
        Transfer { kind: self.leg_kind.unwrap_or(transfer.kind), ..transfer }
    }
}

/// Makes `submissions` one link. Those with one transfer ID are one leg.
pub(super) fn link_submissions(submissions: &mut [&mut Submission]) -> Result<()> {
    let (mode, debtor) = (submissions[0].terms.mode, submissions[0].debtor);
    ensure!(
        mode != Mode::Queued && submissions.iter().all(|x| x.terms.mode == mode),
        "its rows must all be immediate, or all two_phase"
    );
    ensure!(
        mode == Mode::TwoPhase || submissions.iter().all(|x| x.debtor == debtor),
        "its rows have several debtors, so they must be two_phase"
    );
    let mut legs = BTreeMap::new();
    for &&mut Submission { debtor, id, creditor, currency, amount, .. } in &*submissions {
        legs.entry((debtor, id)).or_insert(LinkLeg { debtor, id, creditor, currency, amount });
    }
    let legs = Vec::from_iter(legs.into_values());
    let link = Link::new(&legs)
        .with_context(|| format!("it has {} legs; expected 2 to {MAX_LINK_LEGS}", legs.len()))?;
    for Submission { debtor, id, terms, .. } in submissions {
        terms.leg_kind = match mode {
            Mode::Immediate => Some(Kind::LinkedTransfer { link }),
            _ => Link::build_reservation_kind(&legs, *debtor, *id, u64::MAX),
        };
    }
    Ok(())
}
