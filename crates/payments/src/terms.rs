//! How a request's payments are settled, as every interface states it.

use std::num::NonZeroU32;

use pelham_client::{Mode, Transfer};
use pelham_iso20022::{DEFAULT_ANSWER_TIMEOUT_MS, SchemeRequest};
use pelham_types::{Entry, MAX_OPEN_DURATION_MS, OPERATOR, Outcome};
use serde::Deserialize;
use utoipa::ToSchema;

/// The time for which a payment without a deadline waits for funds, for other legs or for the operator.
const DEFAULT_WAITING_TIMEOUT_MS: u32 = 3_600_000;
/// The ledger's limit, less an hour for the client's clock, which may be ahead of ledger time.
const MAX_TIMEOUT_MS: u32 = MAX_OPEN_DURATION_MS as u32 - 3_600_000;

/// How a payment is settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SettlementMode {
    /// At once or never.
    Immediate,
    /// Reserved until the creditor answers.
    TwoPhase,
    /// It waits for funds.
    Queued,
}

/// The order of queued payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the names document the variants")]
pub enum Priority {
    Urgent,
    Normal,
}

/// The options of a payment. An absent one follows from its message, or has its default.
#[derive(Clone, Copy, Debug, Default)]
pub struct Terms {
    /// The default is immediate.
    pub mode: Option<SettlementMode>,
    /// Of a queued payment. The default is normal.
    pub priority: Option<Priority>,
    /// The time after which an open payment ends unpaid.
    pub timeout_ms: Option<u32>,
    /// Whether the result is the final outcome. By default only a member's answer is waited for.
    pub wait: Option<bool>,
}

impl Terms {
    /// Refuses an option that would have no effect. A message may state the mode itself.
    pub fn check_options(self, is_for_message: bool) -> Result<Self, String> {
        let mode = self.mode.or((!is_for_message).then_some(SettlementMode::Immediate));
        if self.priority.is_some() && mode.is_some_and(|mode| mode != SettlementMode::Queued) {
            return Err("a priority needs the mode queued".into());
        }
        if self.timeout_ms.is_some() && mode == Some(SettlementMode::Immediate) {
            return Err(
                "a timeout needs the mode two_phase or queued; otherwise set a deadline".into()
            );
        }
        check_timeout(self.timeout_ms).map(|()| self)
    }

    /// Takes the absent options from a transaction of a message.
    pub(crate) fn merge_request(self, request: SchemeRequest) -> Self {
        let mode = match request {
            SchemeRequest { is_instant: true, .. } => Some(SettlementMode::TwoPhase),
            SchemeRequest { is_queued, .. } => is_queued.then_some(SettlementMode::Queued),
        };
        let priority = self.priority.or(request.is_urgent.then_some(Priority::Urgent));
        Self { mode: self.mode.or(mode), priority, ..self }
    }

    /// Returns the plain `transfer` in this mode. Its `expires_at_ms` is its deadline.
    pub fn apply_to(self, transfer: Transfer) -> Transfer {
        match self.mode {
            None | Some(SettlementMode::Immediate) => transfer,
            Some(SettlementMode::TwoPhase) => {
                let timeout_ms = self.timeout_ms.unwrap_or(DEFAULT_ANSWER_TIMEOUT_MS as u32);
                transfer.with_mode(Mode::TwoPhase, clamp_timeout(timeout_ms))
            }
            Some(SettlementMode::Queued) => {
                let is_urgent = self.priority == Some(Priority::Urgent);
                let timeout_ms = select_waiting_timeout(self.timeout_ms, &transfer);
                transfer.with_mode(Mode::Queued { is_urgent }, timeout_ms)
            }
        }
    }

    /// Returns whether a request waits for the final outcome of the open payment `first`.
    pub(crate) fn waits_for(self, first: &Entry) -> bool {
        self.wait
            .unwrap_or(first.outcome == Outcome::Reserved && first.instruction.creditor != OPERATOR)
    }
}

/// Refuses a timeout that the ledger would reject.
pub fn check_timeout(timeout_ms: Option<u32>) -> Result<(), String> {
    match timeout_ms.filter(|ms| !(1..=MAX_TIMEOUT_MS).contains(ms)) {
        Some(ms) => Err(format!("the timeout is {ms} ms; it must be from 1 to {MAX_TIMEOUT_MS}")),
        None => Ok(()),
    }
}

/// Returns the timeout of a payment that waits for anything but a member's answer.
pub(crate) fn select_waiting_timeout(timeout_ms: Option<u32>, transfer: &Transfer) -> NonZeroU32 {
    let default_ms = transfer.expires_at_ms.map_or(DEFAULT_WAITING_TIMEOUT_MS, |_| MAX_TIMEOUT_MS);
    clamp_timeout(timeout_ms.unwrap_or(default_ms))
}

fn clamp_timeout(timeout_ms: u32) -> NonZeroU32 {
    NonZeroU32::new(timeout_ms.min(MAX_TIMEOUT_MS)).unwrap_or(NonZeroU32::MIN)
}
