//! The records by which releases 0.3.0 to 0.6.0 used up a payment's other references, even if it was rejected.
//! Their payloads and ids are stored formats.

use pelham_client::{CertifiedEntry, PayloadResult};
use pelham_iso20022::{Payment, derive_custom_id};
use pelham_types::{AccountId, CurrencyCode, Entry, Role, TransferId};

use crate::{Ledger, Unavailable};

const FORMAT_VERSION: u8 = 2;

/// The version, the payment's id, two flags, two hashes, and the payment's creditor, currency and amount.
type Record = (u8, TransferId, [bool; 2], [TransferId; 2], (AccountId, CurrencyCode, i64));

/// Returns the payment that `entry` names, if that is a readable record, and otherwise `entry`.
///
/// Those releases let further payments have a recorded `TxId`. The one with the values of `payment` is preferred,
/// because it may have settled after the first was rejected.
pub(crate) async fn follow_record(
    ledger: &impl Ledger,
    entry: CertifiedEntry,
    payment: Option<&Payment>,
) -> Result<CertifiedEntry, Unavailable> {
    let record @ Entry { debtor, instruction, .. } = *entry.get_entry();
    let is_record = instruction.kind.is_legacy() && record.get_role() == Role::Key;
    let Some(payment) = payment.filter(|_| is_record && instruction.payload_length > 0) else {
        return Ok(entry);
    };
    let values = (payment.creditor, payment.currency.code, payment.amount);
    let later_id = derive_custom_id("pelham/record/values", &(instruction.id, values));
    let later = ledger.find_entry(debtor, later_id, 0).await?;
    let content = ledger.read_content(later.as_ref().unwrap_or(&entry)).await?;
    let PayloadResult::Available(payload) = content.payload else { return Ok(entry) };
    let Ok((FORMAT_VERSION, id, _, _, values)) = borsh::from_slice::<Record>(&payload) else {
        return Ok(entry);
    };
    // Another payment may have taken the recorded id first.
    let is_recorded = |holder: &CertifiedEntry| {
        let holder @ Entry { instruction, .. } = holder.get_entry();
        super::is_payment(holder)
            && (instruction.creditor, instruction.currency, instruction.amount) == values
    };
    Ok(ledger.find_entry(debtor, id, 0).await?.filter(is_recorded).unwrap_or(entry))
}
