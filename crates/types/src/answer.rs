//! The instructions that end a reserved or queued payment.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Entry, Instruction, Kind, TransferId, client_protocol::Cursor};

/// The latest deadline of a reserved or queued payment, from ledger time: 7 days. It bounds how long
/// a member can keep its funds from being defunded.
pub const MAX_OPEN_DURATION_MS: u64 = 7 * 86_400_000;

const ANSWER_NAMESPACE: TransferId = uuid::uuid!("0b6f3c52-8d1a-4e77-a9c4-616e73776572");
const CANCEL_NAMESPACE: TransferId = uuid::uuid!("e4a9d017-35c8-4b62-8f1e-63616e63656c");

/// An ISO 20022 status reason, such as `AC04`: four upper-case letters or digits.
#[derive(
    Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct ReasonCode(pub [u8; 4]);

/// A text that is no [`ReasonCode`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("reason code {0:?} is not four upper-case letters or digits, such as AC04")]
pub struct ReasonCodeError(String);

/// Returns the id of a creditor's answer to `debtor`'s payment. An acceptance and a rejection share
/// it, so only the first answer executes.
pub fn derive_answer_id(debtor: AccountId, payment_id: TransferId) -> TransferId {
    TransferId::new_v5(&ANSWER_NAMESPACE, &crate::wire::to_bytes(&(debtor, payment_id)))
}

/// Returns the id of a debtor's cancellation of its payment.
pub fn derive_cancel_id(payment_id: TransferId) -> TransferId {
    TransferId::new_v5(&CANCEL_NAMESPACE, payment_id.as_bytes())
}

impl Instruction {
    /// Builds the creditor's acceptance of `reservation`, which is the entry at `first_entry`.
    pub fn new_accept(reservation: &Entry, first_entry: Cursor) -> Self {
        let payment_id = reservation.instruction.id;
        Self::new_answer(reservation, Kind::Accept { payment_id, first_entry })
    }

    /// Builds the creditor's rejection of `reservation`, which is the entry at `first_entry`.
    pub fn new_reject(reservation: &Entry, first_entry: Cursor, reason_code: ReasonCode) -> Self {
        let payment_id = reservation.instruction.id;
        Self::new_answer(reservation, Kind::Reject { payment_id, first_entry, reason_code })
    }

    /// Builds the debtor's cancellation of the queued `payment`, which is the entry at `first_entry`.
    pub fn new_cancel(payment: &Entry, first_entry: Cursor) -> Self {
        let Self { id: payment_id, creditor, currency, amount, .. } = payment.instruction;
        let instruction = Self::new(derive_cancel_id(payment_id), creditor, currency, amount, &[]);
        Self { kind: Kind::Cancel { payment_id, first_entry }, ..instruction }
    }

    fn new_answer(&Entry { debtor, instruction, .. }: &Entry, kind: Kind) -> Self {
        let Self { id, currency, amount, .. } = instruction;
        Self { kind, ..Self::new(derive_answer_id(debtor, id), debtor, currency, amount, &[]) }
    }
}

impl ReasonCode {
    pub(crate) fn is_well_formed(&self) -> bool {
        self.0.iter().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
    }
}

impl FromStr for ReasonCode {
    type Err = ReasonCodeError;

    fn from_str(text: &str) -> Result<Self, ReasonCodeError> {
        let code = text.as_bytes().try_into().ok().map(Self);
        code.filter(Self::is_well_formed).ok_or_else(|| ReasonCodeError(text.into()))
    }
}

impl TryFrom<String> for ReasonCode {
    type Error = ReasonCodeError;

    fn try_from(text: String) -> Result<Self, ReasonCodeError> {
        text.parse()
    }
}

impl From<ReasonCode> for String {
    fn from(code: ReasonCode) -> Self {
        code.to_string()
    }
}

impl fmt::Display for ReasonCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_ascii().fmt(formatter)
    }
}

impl fmt::Debug for ReasonCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
