//! The restrictions that a member sets on its own account.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, CurrencyCode, Instruction, Kind, OPERATOR, TransferId};

/// The amount that removes a payment, outflow or bilateral limit.
pub const NO_LIMIT: i64 = i64::MAX;
/// The most outflow and bilateral limits of one account.
pub const MAX_WINDOW_LIMITS: usize = 256;
/// A window is rounded up to this many slots, and the current slot is added to them.
const WINDOW_SLOT_COUNT: usize = 8;

/// A restriction on an account. A limit is the instruction's amount in its currency.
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
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum Control {
    /// The largest payment.
    PaymentLimit,
    /// The largest net outflow within any `window_ms`.
    OutflowLimit { window_ms: u32 },
    /// The largest net outflow to the instruction's creditor within any `window_ms`.
    BilateralLimit { window_ms: u32 },
    /// The lowest available balance after a payment.
    BalanceFloor,
    /// The available balance below which the ledger writes a [`Kind::BalanceAlert`].
    LowBalanceAlert,
    /// Whether all debits are refused.
    Freeze { is_frozen: bool },
    /// The time for which every member's transfer to the account awaits its acceptance, if it must.
    Acceptance { timeout_ms: Option<u32> },
    /// Whether new payments that need the member's answer are refused.
    SignOff { is_signed_off: bool },
}

/// An outflow or bilateral limit, with the flows that still count against it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WindowLimit {
    /// The currency.
    pub currency: CurrencyCode,
    /// The counterparty of a bilateral limit.
    pub creditor: Option<AccountId>,
    /// The largest net outflow in any interval of `window_ms`.
    pub amount: i64,
    /// The length of the window.
    pub window_ms: u32,
    /// The number of the slot of the last flow, counted from time 0.
    last_slot: u64,
    /// For that slot and each earlier one, the highest net outflow since any time in it.
    peaks: [i64; WINDOW_SLOT_COUNT + 1],
}

impl Control {
    /// Returns whether the instruction's currency and amount are part of this control.
    pub fn has_amount(&self) -> bool {
        !matches!(self, Self::Freeze { .. } | Self::Acceptance { .. } | Self::SignOff { .. })
    }
}

impl Instruction {
    /// Builds a [`Kind::SetControl`] for a `control` without an amount.
    pub fn new_control(id: TransferId, control: Control) -> Self {
        Self::from_kind(id, Kind::SetControl { control })
    }

    /// Builds a [`Kind::SetControl`] for a `control` with an amount. Only a bilateral limit has a `creditor`.
    pub fn new_limit(
        id: TransferId,
        control: Control,
        creditor: Option<AccountId>,
        currency: CurrencyCode,
        amount: i64,
    ) -> Self {
        let creditor = creditor.unwrap_or(OPERATOR);
        Self { creditor, currency, amount, ..Self::new_control(id, control) }
    }
}

impl WindowLimit {
    /// Returns a limit against which `usage` counts from `time_ms` on, for one window.
    pub fn new(
        (currency, creditor): (CurrencyCode, Option<AccountId>),
        amount: i64,
        window_ms: u32,
        time_ms: u64,
        usage: i64,
    ) -> Self {
        let peaks = [0; WINDOW_SLOT_COUNT + 1];
        let mut limit = Self { currency, creditor, amount, window_ms, last_slot: 0, peaks };
        limit.record_outflow(time_ms, usage);
        limit
    }

    /// Returns the highest net outflow of any interval that ends at `time_ms` and starts within the
    /// window, or up to an eighth of it earlier. It excludes open reservations.
    pub fn get_usage(&self, time_ms: u64) -> i64 {
        let elapsed_count = self.get_slot(time_ms).saturating_sub(self.last_slot);
        let remaining_count = (self.peaks.len() as u64).saturating_sub(elapsed_count);
        self.peaks[..remaining_count as usize].iter().copied().fold(0, i64::max)
    }

    /// Adds a posting at `time_ms`. `amount` is negative for an inflow.
    pub fn record_outflow(&mut self, time_ms: u64, amount: i64) {
        // After a decrease of ledger time, the earlier flows keep their ages.
        let slot = self.get_slot(time_ms);
        let elapsed_count = slot.saturating_sub(self.last_slot).min(self.peaks.len() as u64);
        self.peaks.rotate_right(elapsed_count as usize);
        self.peaks[..elapsed_count as usize].fill(0);
        self.peaks.iter_mut().for_each(|peak| *peak = peak.saturating_add(amount));
        (self.peaks[0], self.last_slot) = (self.peaks[0].max(0), slot);
    }

    /// Returns whether the last flow has a later slot than `time_ms`, so that no flow ages.
    pub fn is_ahead_of(&self, time_ms: u64) -> bool {
        self.last_slot > self.get_slot(time_ms)
    }

    /// Lets the flows age from `time_ms` on, after ledger time has fallen to that from `parent_time_ms`.
    pub fn rebase_flows(&mut self, parent_time_ms: u64, time_ms: u64) {
        // The slot of `time_ms` may be about to end, so the flows become one slot younger.
        let aged_until_ms = parent_time_ms.saturating_sub(self.get_slot_length_ms());
        self.record_outflow(aged_until_ms.max(time_ms), 0);
        self.record_outflow(time_ms, 0);
    }

    fn get_slot(&self, time_ms: u64) -> u64 {
        time_ms / self.get_slot_length_ms()
    }

    fn get_slot_length_ms(&self) -> u64 {
        u64::from(self.window_ms).div_ceil(WINDOW_SLOT_COUNT as u64).max(1)
    }
}
