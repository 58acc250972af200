//! Gives a payment of any other interface a spelling guard, if a row's look-ups would miss its id.
//!
//! Such a guard stops only CSV rows: programs may use `aB` and `Ab` as different ids. So if a guard
//! id is in use, the payment takes the next one of the chain, or none, and is sent again.

use futures_util::future::try_join_all;
use pelham_client::{Guard, Transfer};
use pelham_iso20022::{IdElement, References, derive_fallback_id};
use pelham_types::{OPERATOR, TransferId};

use super::{
    respelling::is_listed_spelling,
    spelling_guard::{GuardState, add_guards, build_guard, derive_guard_ids, fetch_guard_state},
};
use crate::{
    identity::Values,
    ledger::{Ledger, Unavailable},
};

/// The spelling guards of one payment. Most payments have none.
pub(crate) struct UnlistedSpellings {
    /// The first id of each chain.
    guard_ids: Vec<TransferId>,
    values: Values,
}

impl UnlistedSpellings {
    /// `reference` is the text from which the payment's transfer id follows.
    pub fn from_reference(reference: Option<&str>, values: Values) -> Self {
        Self::from_texts([reference], values)
    }

    /// Covers the `TxId`, and the `EndToEndId` if the transfer `id` follows from it.
    pub fn from_message(references: &References, id: TransferId, values: Values) -> Self {
        let is_transfer_id = |_: &&str| {
            (references.derive_id(IdElement::EndToEndId))
                .is_some_and(|own_id| own_id == id || derive_fallback_id(own_id) == id)
        };
        let end_to_end_id = (references.end_to_end_id.as_deref())
            .filter(|text| !is_listed_spelling(text))
            .filter(is_transfer_id);
        Self::from_texts([references.transaction_id.as_deref(), end_to_end_id], values)
    }

    fn from_texts<const N: usize>(texts: [Option<&str>; N], values: Values) -> Self {
        let texts = texts.into_iter().flatten().filter(|text| !is_listed_spelling(text));
        let mut guard_ids = Vec::from_iter(texts.flat_map(|text| derive_guard_ids(text, values)));
        guard_ids.sort_unstable();
        guard_ids.dedup();
        Self { guard_ids, values }
    }

    pub fn get_guard_ids(&self) -> &[TransferId] {
        &self.guard_ids
    }

    /// Returns `transfer` with the guards. If they exceed [`Guard::MAX_COUNT`], commits them instead.
    pub async fn guard_transfer(
        &self,
        ledger: &Ledger<'_>,
        transfer: Transfer,
    ) -> Result<Transfer, Unavailable> {
        if transfer.guards.len() + self.guard_ids.len() <= Guard::MAX_COUNT {
            return Ok(add_guards(transfer, &self.guard_ids));
        }
        Box::pin(self.write_records(ledger, transfer.id)).await.map(|()| transfer)
    }

    /// Makes each chain lead to the transfer `id`, unless it already stops every row.
    pub async fn write_records(
        &self,
        ledger: &Ledger<'_>,
        id: TransferId,
    ) -> Result<(), Unavailable> {
        let writes = self.guard_ids.iter().map(|&first_id| async move {
            while let GuardState::Unused(guard_id) =
                fetch_guard_state(ledger, id, self.values, first_id).await?
            {
                let record = Transfer::new(OPERATOR, self.values.1, 0).with_id(guard_id);
                let record = record.with_payload(build_guard(guard_id, id).payload);
                if ledger.try_write(record).await?.is_ok() {
                    break;
                }
            }
            Ok(())
        });
        try_join_all(Vec::from_iter(writes)).await.map(drop)
    }
}
