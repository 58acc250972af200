//! Sets a member's control, so that no copy of an earlier request undoes a later one.
//!
//! A request has no id of its own. So the changes of each control that the client key can both set and remove
//! take consecutive ids, which start anew in each period of ledger time. A delayed copy then finds its id in
//! use, or expires with its period. Any other control can only get stricter, and is sent without a read.
//!
//! Requests are ordered by their arrival on the network's clocks, which each change states in its nonce. A
//! block's time cannot order them, because it trails those clocks by a varying amount, and stops in a halt.
//!
//! The arrival of a request that has waited in a paused process is an interval. A change states the end of its
//! interval, and a request compares that with the start of its own. So of two requests whose order is unknown,
//! the second to reach the ledger is refused.
//!
//! A change under an id of the caller's choice is *announced* first: its position in the sequence gets a close that
//! names that id. Each request that reads the announcement closes the id, unless it has an entry.

use std::{num::NonZeroU64, ops::RangeInclusive, time::Duration};

use futures_util::future::try_join_all;
use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_iso20022::derive_custom_id;
use pelham_types::{CloseReason, Control, Instruction, Kind, Outcome, TransferId};
use tokio::time::Instant;

use crate::{Ledger, OperationResult, Unavailable};

/// Bounds the ids that a request reads, and keeps their entries out of the archive.
const PERIOD_MS: u64 = 600_000;
/// An announced change expires this long after its period, so requests read that period until then.
const PERIOD_OVERLAP_MS: u64 = 60_000;
const LOOKUP_COUNT: u32 = 4;
/// Up to this age, a request for a control is concurrent with one that has arrived after it, and follows that.
/// The caller of an older one may have given up, and made that change.
pub const MAX_CONCURRENT_CONTROL_AGE: Duration = Duration::from_secs(1);
/// Arrival times that differ by no more than this are equal within the precision of the clocks' readings.
const MAX_CLOCK_ERROR_MS: i32 = 100;

/// The position of one change among those of its control.
#[derive(Clone, Copy)]
struct ChangePosition {
    period: u64,
    index: u32,
}

/// The lowest 32 bits of the network's time in milliseconds at which a request has arrived.
#[derive(Clone, Copy)]
struct ArrivalTime(u32);

impl ArrivalTime {
    fn new(network_time_ms: u64, age: Duration) -> Self {
        Self(network_time_ms.saturating_sub(age.as_millis() as u64) as u32)
    }

    /// Gives `transfer` a nonce with this time in its upper half. That is part of a stored format.
    fn add_nonce(self, transfer: Transfer) -> Transfer {
        let transfer = transfer.with_nonce();
        let random_bits = transfer.nonce.map_or(1, |nonce| nonce.get() as u32 | 1);
        let nonce = NonZeroU64::new(u64::from(self.0) << 32 | u64::from(random_bits));
        Transfer { nonce, ..transfer }
    }

    /// Returns whether the request that has made `change` may have arrived later.
    fn precedes_change(self, change: &CertifiedEntry) -> bool {
        let nonce = change.get_entry().instruction.nonce;
        let delay_ms = nonce.map(|nonce| ((nonce.get() >> 32) as u32).wrapping_sub(self.0) as i32);
        delay_ms.is_none_or(|delay_ms| delay_ms > MAX_CLOCK_ERROR_MS)
    }
}

/// Returns whether the client key alone can undo the control that `instruction` sets.
pub fn is_reversible_control(instruction: &Instruction) -> bool {
    get_sequence_name(instruction).is_some()
}

/// The names are part of a stored format.
fn get_sequence_name(instruction: &Instruction) -> Option<&'static str> {
    match instruction.kind {
        Kind::SetControl { control: Control::Acceptance { .. } } => Some("acceptance"),
        Kind::SetControl { control: Control::SignOff { .. } } => Some("sign_off"),
        Kind::SetControl { control: Control::LowBalanceAlert } => Some("low_balance_alert"),
        _ => None,
    }
}

impl ChangePosition {
    fn derive_id(self, instruction: &Instruction) -> TransferId {
        let control = (get_sequence_name(instruction), instruction.currency.0);
        derive_custom_id("pelham/control", &(control, self.period, self.index))
    }
}

/// Sets the control `instruction` of a request that has arrived within `arrival_interval`. It is refused if it
/// was delayed, and a request that may have arrived later has set the control otherwise.
pub async fn set_control(
    ledger: &impl Ledger,
    instruction: Instruction,
    arrival_interval: RangeInclusive<Instant>,
) -> OperationResult {
    if !is_reversible_control(&instruction) {
        let transfer = Transfer::from_instruction(instruction);
        return OperationResult::Outcome(ledger.submit_transfer(transfer).await);
    }
    let result = follow_sequence(ledger, instruction, arrival_interval, None).await;
    result.unwrap_or_else(OperationResult::from)
}

/// Like [`set_control`] for a reversible `instruction`, whose own id gets the entry. That expires at `expires_at_ms`
/// or earlier.
pub async fn set_control_with_id(
    ledger: &impl Ledger,
    instruction: Instruction,
    arrival_interval: RangeInclusive<Instant>,
    expires_at_ms: u64,
) -> OperationResult {
    let result = follow_sequence(ledger, instruction, arrival_interval, Some(expires_at_ms)).await;
    let Ok(refusal @ OperationResult::Refusal(_)) = result else {
        return result.unwrap_or_else(OperationResult::from);
    };
    // Another copy of the request may have used the id. A submission then only returns that entry.
    match ledger.find_entry(ledger.get_member(), instruction.id, 0).await {
        Ok(Some(_)) => OperationResult::Outcome(
            ledger.submit_transfer(Transfer::from_instruction(instruction)).await,
        ),
        Ok(None) => refusal,
        Err(error) => error.into(),
    }
}

/// Reads the control's changes since the arrival, and appends `instruction` unless one supersedes it.
/// With `announced_expiry_ms`, it appends an announcement, and then submits `instruction` under its own id.
async fn follow_sequence(
    ledger: &impl Ledger,
    instruction: Instruction,
    arrival_interval: RangeInclusive<Instant>,
    announced_expiry_ms: Option<u64>,
) -> Result<OperationResult, Unavailable> {
    let (arrived_at, read_at) = arrival_interval.into_inner();
    let mut time_ms = ledger.fetch_recent_header().await?.time_ms;
    let arrival_ms = time_ms.saturating_sub(arrived_at.elapsed().as_millis() as u64);
    let period = arrival_ms.saturating_sub(PERIOD_OVERLAP_MS) / PERIOD_MS;
    let mut position = ChangePosition { period, index: 0 };
    let network_time_ms = ledger.fetch_network_time_ms().await?;
    let [earliest_arrival, latest_arrival] =
        [arrived_at, read_at].map(|time| ArrivalTime::new(network_time_ms, time.elapsed()));
    let transfer = Transfer::from_instruction(instruction);
    let announcement_kind =
        Kind::Close { reason: CloseReason::Duplicate { related_id: instruction.id } };
    let mut later_change: Option<CertifiedEntry> = None;
    loop {
        let mut entries = find_changes(ledger, &instruction, position).await?;
        if entries.is_empty() && position.period < time_ms / PERIOD_MS {
            position = ChangePosition { period: position.period + 1, index: 0 };
            continue;
        }
        if entries.is_empty() {
            if let Some(entry) =
                later_change.take_if(|_| arrived_at.elapsed() > MAX_CONCURRENT_CONTROL_AGE)
            {
                if !transfer.matches_values(&entry.get_entry().instruction) {
                    return Ok(report_later_change(&entry));
                } else if announced_expiry_ms.is_none() {
                    return Ok(OperationResult::Outcome(TransferResult::Certified(entry)));
                }
                later_change = Some(entry);
            }
            let period_end_ms = (position.period + 1) * PERIOD_MS - 1;
            let attempt = match announced_expiry_ms {
                Some(_) => Transfer::from_instruction(Instruction::from_kind(
                    instruction.id,
                    announcement_kind,
                )),
                None => Transfer { expires_at_ms: Some(period_end_ms), ..transfer.clone() },
            };
            let attempt = latest_arrival.add_nonce(attempt);
            let result =
                ledger.submit_transfer(attempt.with_id(position.derive_id(&instruction))).await;
            let entry = result.get_entry().ok_or(Unavailable)?.clone();
            match announced_expiry_ms.filter(|_| entry.is_own()) {
                // A close never expires, but requests may miss one that is certified after its period.
                Some(expiry_ms) if entry.get_header().time_ms <= period_end_ms => {
                    let expires_at_ms = Some(expiry_ms.min(period_end_ms + PERIOD_OVERLAP_MS));
                    let change = latest_arrival.add_nonce(Transfer { expires_at_ms, ..transfer });
                    return Ok(OperationResult::Outcome(ledger.submit_transfer(change).await));
                }
                None if entry.is_own() && entry.get_outcome() != Outcome::Expired => {
                    return Ok(OperationResult::Outcome(result));
                }
                _ => entries.push(entry),
            }
        }
        for entry in entries {
            position.index += 1;
            time_ms = time_ms.max(entry.get_header().time_ms);
            if entry.get_entry().instruction.kind == announcement_kind {
                continue;
            }
            let change = resolve_announcement(ledger, entry).await?;
            if change.get_outcome() == Outcome::Recorded
                && position.derive_id(&change.get_entry().instruction)
                    == position.derive_id(&instruction)
                && earliest_arrival.precedes_change(&change)
                && later_change.as_ref().is_none_or(|x| x.get_cursor() < change.get_cursor())
            {
                later_change = Some(change);
            }
        }
    }
}

/// Returns the entry of the id that `entry` announces, which is closed if it has none. Returns any other `entry` itself.
async fn resolve_announcement(
    ledger: &impl Ledger,
    entry: CertifiedEntry,
) -> Result<CertifiedEntry, Unavailable> {
    let Kind::Close { reason: CloseReason::Duplicate { related_id } } =
        entry.get_entry().instruction.kind
    else {
        return Ok(entry);
    };
    if let Some(change) = ledger.find_entry(ledger.get_member(), related_id, 0).await? {
        return Ok(change);
    }
    let close = Transfer::new_close(related_id, CloseReason::Resolved);
    ledger.submit_transfer(close).await.get_entry().cloned().ok_or(Unavailable)
}

/// Returns some consecutive entries from `position` on, or none if its id is unused.
async fn find_changes(
    ledger: &impl Ledger,
    instruction: &Instruction,
    position: ChangePosition,
) -> Result<Vec<CertifiedEntry>, Unavailable> {
    let lookups = (position.index..position.index + LOOKUP_COUNT).map(|index| {
        let id = ChangePosition { index, ..position }.derive_id(instruction);
        ledger.find_entry(ledger.get_member(), id, 0)
    });
    Ok(try_join_all(Vec::from_iter(lookups)).await?.into_iter().map_while(|entry| entry).collect())
}

fn report_later_change(entry: &CertifiedEntry) -> OperationResult {
    OperationResult::Refusal(format!(
        "this request had no effect: while it was delayed, another one set the control at height {}; \
         read the account, and send it again if it is still meant",
        entry.get_header().height
    ))
}
