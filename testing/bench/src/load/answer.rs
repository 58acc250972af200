//! What a client got for one submission, and the outcomes file.

use std::path::Path;

use anyhow::{Context, Result};
use pelham_types::{AccountId, CurrencyCode, Height, Outcome, client_protocol::Cursor};
use serde::Serialize;

use crate::workload::Workload;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The client has no receipt.
    Unknown,
    /// The receipt is for the submitted instruction.
    Certified(Outcome),
    /// The receipt is for another instruction with the same transfer ID.
    Conflict,
}

/// The result of one submission. The receipt's fields are 0 if `verdict` is [`Verdict::Unknown`].
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    /// When the client admitted the transfer, from the start of the load.
    pub admitted_at_us: Option<u64>,
    /// When the client had verified the receipt, from the start of the load.
    pub answered_at_us: u64,
    pub height: Height,
    pub position: u32,
    pub verdict: Verdict,
    /// Only of a reserved or queued payment.
    pub completion: Option<Completion>,
}

/// The receipt of a payment's final outcome.
#[derive(Clone, Copy, Debug)]
pub struct Completion {
    /// When the client had verified it, from the start of the load.
    pub answered_at_us: u64,
    pub cursor: Cursor,
    pub outcome: Outcome,
}

#[derive(Serialize)]
struct OutcomeRow {
    id: String,
    debtor: AccountId,
    creditor: AccountId,
    amount: i64,
    currency: CurrencyCode,
    submit_at_us: u64,
    certified_at_us: Option<u64>,
    height: Option<Height>,
    position: Option<u32>,
    outcome: &'static str,
    final_at_us: Option<u64>,
    final_height: Option<Height>,
    final_position: Option<u32>,
    final_outcome: &'static str,
}

impl Verdict {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Unknown => "unknown",
            Self::Certified(outcome) => outcome.get_name(),
            Self::Conflict => "conflict",
        }
    }
}

impl Answer {
    pub const UNKNOWN: Self = Self {
        admitted_at_us: None,
        answered_at_us: 0,
        height: 0,
        position: 0,
        verdict: Verdict::Unknown,
        completion: None,
    };

    /// Returns the receipt's location, if there is a receipt.
    pub fn get_cursor(&self) -> Option<Cursor> {
        let Self { height, position, verdict, .. } = *self;
        (verdict != Verdict::Unknown).then_some(Cursor { height, position })
    }

    /// Returns the arrival time, the location and the verdict of the final outcome's receipt.
    pub fn get_final_receipt(&self) -> Option<(u64, Cursor, Verdict)> {
        match (self.verdict, self.completion) {
            (Verdict::Certified(outcome), completion) if !outcome.is_final() => {
                completion.map(|x| (x.answered_at_us, x.cursor, Verdict::Certified(x.outcome)))
            }
            (verdict, _) => self.get_cursor().map(|cursor| (self.answered_at_us, cursor, verdict)),
        }
    }

    pub fn get_final_verdict(&self) -> Verdict {
        self.get_final_receipt().map_or(Verdict::Unknown, |receipt| receipt.2)
    }

    pub fn get_last_height(&self) -> Height {
        self.completion.map_or(self.height, |completion| completion.cursor.height)
    }
}

/// Writes one CSV row for each submission, in the order of submission.
pub fn write_outcomes(path: &Path, workload: &Workload, answers: &[Answer]) -> Result<()> {
    let write_rows = || -> csv::Result<()> {
        let mut writer = csv::Writer::from_path(path)?;
        for (index, answer) in answers.iter().enumerate() {
            let (submission, cursor) = (workload.get_submission(index), answer.get_cursor());
            let final_receipt = answer.get_final_receipt();
            writer.serialize(OutcomeRow {
                id: workload.format_id(index),
                debtor: submission.debtor,
                creditor: submission.creditor,
                amount: submission.amount,
                currency: submission.currency,
                submit_at_us: submission.submit_at_us,
                certified_at_us: cursor.map(|_| answer.answered_at_us),
                height: cursor.map(|cursor| cursor.height),
                position: cursor.map(|cursor| cursor.position),
                outcome: answer.verdict.get_name(),
                final_at_us: final_receipt.map(|receipt| receipt.0),
                final_height: final_receipt.map(|receipt| receipt.1.height),
                final_position: final_receipt.map(|receipt| receipt.1.position),
                final_outcome: answer.get_final_verdict().get_name(),
            })?;
        }
        Ok(writer.flush()?)
    };
    write_rows().with_context(|| format!("cannot write {}", path.display()))
}
