//! Reads the aliases that an earlier release wrote. Nothing writes one now.
//!
//! Before it paid a transaction, that release registered a [`Claim`] under *aliases*: ids, derived
//! from the other references, of instructions that move no money. A transaction whose alias belongs
//! to the same payment uses that holder's transfer id. See `journal/iso20022-duplicates.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::{try_join, try_join_all};
use pelham_client::{CertifiedEntry, Transfer};
use pelham_crypto::{Digest, hash_value};
use pelham_iso20022::{IdElement, Payment, References, derive_custom_id};
use pelham_types::{
    Outcome, TransferId,
    record_ids::{ALIAS_MARKER_IDS, derive_transaction_alias, get_alias_marker_index},
};

use super::{
    finish_upgrade,
    record::{Values, get_values},
    upgrade::count_transfers,
};
use crate::ledger::{Ledger, Unavailable};

/// The first byte of an alias's payload.
const FORMAT_VERSION: u8 = 1;
/// A chain of holders has at most three links, unless concurrent submitters made a cycle.
const MAX_CHAIN_LENGTH: usize = 8;

/// What identifies a payment. Its encoding and the derivation of the aliases are stored formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claim {
    /// The id that follows from the transaction's own references.
    id: TransferId,
    has_uetr: bool,
    /// The id that `TxId` alone would give.
    transaction_id: Option<TransferId>,
    /// The hash of `MsgId`.
    message_digest: Digest,
    /// The alias of `MsgId` and `EndToEndId`.
    message_alias: TransferId,
    values: Values,
}

impl Claim {
    /// `repeat_index` is the number of earlier transactions in the message with this `EndToEndId`.
    pub fn new(
        message_id: Option<&str>,
        references: &References,
        repeat_index: u32,
        payment: &Payment,
    ) -> Self {
        let (message_digest, end_to_end_id) =
            (hash_message_id(message_id), references.end_to_end_id.as_deref());
        Self {
            id: payment.id,
            has_uetr: references.uetr.is_some(),
            transaction_id: references.derive_id(IdElement::TransactionId),
            message_digest,
            message_alias: derive_message_alias(message_digest, end_to_end_id, repeat_index),
            values: (payment.creditor, payment.currency.code, payment.amount),
        }
    }

    /// Returns the element of the highest precedence that this or the first submission has, other
    /// than `EndToEndId`. Customers choose that and repeat it, so only the bank can call it unique.
    pub async fn select_element(
        self,
        ledger: &Ledger<'_>,
    ) -> Result<Option<IdElement>, Unavailable> {
        let get_element = |claim: Self| match (claim.has_uetr, claim.transaction_id) {
            (true, _) => Some(IdElement::Uetr),
            (false, id) => id.map(|_| IdElement::TransactionId),
        };
        Ok([self, self.follow_aliases(ledger).await?].into_iter().filter_map(get_element).min())
    }

    /// Returns the id of an earlier copy, if that differs from the claim's own.
    pub async fn find_earlier_id(
        self,
        ledger: &Ledger<'_>,
    ) -> Result<Option<TransferId>, Unavailable> {
        let first = self.follow_aliases(ledger).await?;
        if first == self {
            return Ok(None);
        }
        // Transfers from CSV files, from JSON and from release 0.1.0 have no aliases.
        let is_paid = |entry: &CertifiedEntry| first.is_settled_by(entry);
        if first.id != self.id && first.precedes_transaction_id_entry(ledger).await? {
            return Ok(Some(first.id));
        }
        let id = match first.transaction_id.filter(|id| *id != first.id) {
            Some(id) if ledger.find_entry(id, 0).await?.as_ref().is_some_and(is_paid) => id,
            _ => first.id,
        };
        if id == self.id {
            return Ok(None);
        }
        Ok(match ledger.find_entry(self.id, 0).await? {
            None => Some(id),
            // Release 0.2.0 closed any reference, also of a payment that had settled under another.
            Some(own) if own.get_entry().is_closed_id() => {
                ledger.find_entry(id, 0).await?.as_ref().is_some_and(is_paid).then_some(id)
            }
            // A record or another payment under the own id does not replace the earlier copy.
            Some(own) if get_values(&own.get_entry().instruction) != self.values => {
                ledger.find_entry(id, 0).await?.map(|_| id)
            }
            // Release 0.1.0 may have paid both, and then each keeps its own outcome.
            Some(_) => None,
        })
    }

    /// Returns whether the id of the claim's `TxId` has an entry that follows both the claim's alias and
    /// its settlement. Such an entry is not the claim's payment, even if it has the same values.
    async fn precedes_transaction_id_entry(self, ledger: &Ledger<'_>) -> Result<bool, Unavailable> {
        let Some((id, alias)) = self.transaction_id.zip(self.derive_transaction_alias()) else {
            return Ok(false);
        };
        let Some(later) = ledger.find_entry(id, 0).await? else { return Ok(false) };
        let is_earlier =
            |entry: &CertifiedEntry| entry.get_header().height < later.get_header().height;
        let is_paid = |entry: &CertifiedEntry| self.is_settled_by(entry);
        Ok(is_paid(&later)
            && ledger.find_entry(alias, 0).await?.as_ref().is_some_and(is_earlier)
            && ledger
                .find_entry(self.id, 0)
                .await?
                .filter(is_earlier)
                .as_ref()
                .is_some_and(is_paid))
    }

    fn is_settled_by(&self, entry: &CertifiedEntry) -> bool {
        entry.get_outcome() == Outcome::Settled
            && self.values == get_values(&entry.get_entry().instruction)
    }

    /// Returns the claim of the payment's first submission.
    async fn follow_aliases(mut self, ledger: &Ledger<'_>) -> Result<Self, Unavailable> {
        let mut chain = Vec::new();
        while chain.len() < MAX_CHAIN_LENGTH {
            chain.push(self);
            let (by_message, by_transaction) = try_join(
                self.fetch_holder(ledger, Some(self.message_alias)),
                self.fetch_holder(ledger, self.derive_transaction_alias()),
            )
            .await?;
            match self.select_predecessor(by_message, by_transaction) {
                Some(predecessor) => self = predecessor,
                None => return Ok(self),
            }
            if let Some(start) = chain.iter().position(|claim| *claim == self) {
                // Every submitter that reaches this cycle selects the same member of it.
                return chain.drain(start..).min_by_key(|claim| claim.id).ok_or(Unavailable);
            }
        }
        Err(Unavailable)
    }

    /// Returns the holder whose transfer id this claim must use, if any.
    fn select_predecessor(&self, mut by_message: Self, by_transaction: Self) -> Option<Self> {
        // An unreadable claim has its alias as its id. It lacks this `TxId` if that has no other claim.
        if by_message.id == self.message_alias
            && by_transaction == *self
            && Some(self.id) != self.derive_transaction_alias()
        {
            by_message.transaction_id = None;
        }
        // If two copies won one alias each, the holder of the `TxId` alias is the first.
        let is_first = by_transaction == *self
            && self.transaction_id.is_some()
            && by_message.derive_transaction_alias() == self.derive_transaction_alias();
        [by_message, by_transaction]
            .into_iter()
            .find(|holder| !is_first && holder != self && self.is_same_payment(holder))
    }

    /// Decides for two claims that share an alias.
    fn is_same_payment(&self, other: &Self) -> bool {
        let has_two_uetrs = self.has_uetr && other.has_uetr;
        match self.transaction_id.zip(other.transaction_id) {
            _ if self.id == other.id => true,
            Some((own, others)) => {
                own == others && (self.message_digest == other.message_digest || !has_two_uetrs)
            }
            None => !has_two_uetrs && self.values == other.values,
        }
    }

    fn derive_transaction_alias(&self) -> Option<TransferId> {
        Some(derive_transaction_alias(self.transaction_id?, self.values))
    }

    /// Returns the first claim under `alias`, or `self` if there is none. An unreadable claim may be
    /// this payment's, so it stands for a copy with the id `alias`, under which nothing can settle.
    async fn fetch_holder(
        self,
        ledger: &Ledger<'_>,
        alias: Option<TransferId>,
    ) -> Result<Self, Unavailable> {
        let Some(alias) = alias else { return Ok(self) };
        let Some(entry) = ledger.find_entry(alias, 0).await? else { return Ok(self) };
        let claim = ledger.fetch_value(&entry, FORMAT_VERSION).await?;
        Ok(claim.unwrap_or(Self { id: alias, has_uetr: false, ..self }))
    }
}

/// Gives each of `transfers` whose id and values are the `TxId` and the values of an aliased
/// transaction that transaction's transfer id. Afterwards, records guard every other `TxId`.
pub(crate) async fn replace_aliased_ids(
    ledger: &Ledger<'_>,
    transfers: &mut [Transfer],
) -> Result<(), Unavailable> {
    let read_markers =
        || Box::pin(try_join_all(ALIAS_MARKER_IDS.map(|id| ledger.wait_for_presence(id))));
    let markers = ledger.get_registry().alias_markers.get_or_try_init(read_markers);
    let (has_marker, ()) = try_join(ledger.wait_for_setup(markers), finish_upgrade(ledger)).await?;
    count_transfers(ledger, transfers.len()).await;
    let mut replacements = Vec::new();
    for transfer in transfers {
        if has_marker[get_alias_marker_index(transfer.id)] {
            replacements.push(replace_aliased_id(ledger, transfer));
        }
    }
    try_join_all(replacements).await.map(drop)
}

async fn replace_aliased_id(
    ledger: &Ledger<'_>,
    transfer: &mut Transfer,
) -> Result<(), Unavailable> {
    let values = (transfer.creditor, transfer.currency, transfer.amount);
    let alias = derive_transaction_alias(transfer.id, values);
    if let Some(holder) = ledger.find_entry(alias, 0).await?
        && ledger
            .find_entry(transfer.id, 0)
            .await?
            .is_none_or(|entry| entry.get_entry().is_closed_id())
    {
        transfer.id = match ledger.fetch_value::<Claim>(&holder, FORMAT_VERSION).await? {
            Some(claim) => claim.find_earlier_id(ledger).await?.unwrap_or(claim.id),
            // Nothing can settle under this id, so the result is a conflict.
            None => alias,
        };
    }
    Ok(())
}

fn hash_message_id(message_id: Option<&str>) -> Digest {
    hash_value("pelham/alias/message-id", &message_id)
}

fn derive_message_alias(
    message_digest: Digest,
    end_to_end_id: Option<&str>,
    repeat_index: u32,
) -> TransferId {
    derive_custom_id("pelham/alias/end-to-end-id", &(message_digest, end_to_end_id, repeat_index))
}

#[cfg(test)]
mod tests {
    use pelham_types::{AccountId, Currency, CurrencyCode, derive_transfer_id};

    use super::*;
    use crate::ledger::encode_value;

    fn build_claim(message_id: &str, transaction_id: Option<&str>, uetr: Option<u128>) -> Claim {
        let references = References {
            end_to_end_id: Some("E".into()),
            transaction_id: transaction_id.map(Into::into),
            uetr: uetr.map(|number| TransferId::from_u128(number).to_string()),
            instruction_id: None,
        };
        let currency = Currency { code: CurrencyCode(*b"EUR"), exponent: 2 };
        let id = references.get_transfer_id().unwrap();
        let payment = Payment { id, creditor: AccountId(1), currency, amount: 100 };
        Claim::new(Some(message_id), &references, 0, &payment)
    }

    #[test]
    fn the_stored_format_of_aliases_is_fixed() {
        let claim = build_claim("M", Some("T"), Some(1));
        assert_eq!(claim.transaction_id, Some(derive_transfer_id("T")));
        let alias = claim.derive_transaction_alias().unwrap();
        let payload_hash = pelham_crypto::hash_bytes(&encode_value(FORMAT_VERSION, &claim));
        assert_eq!(
            format!("{} {alias} {payload_hash}", claim.message_alias),
            "4955988f-151b-88e0-a355-ce78f776e1e6 4fddc7ea-4226-883e-a1d6-8a8925149fa0 \
             c201a0112963e4e536dd690736584ecbad40c989eb406cdb4baab9258d5b4d31"
        );
    }

    #[test]
    fn concurrent_copies_select_one_id_whoever_wins_each_alias() {
        let copies = [(None, None), (Some("T"), None), (None, Some(1)), (Some("T"), Some(1))]
            .map(|(transaction_id, uetr)| build_claim("M", transaction_id, uetr));
        for by_message in copies {
            for by_transaction in copies.into_iter().filter(|item| item.transaction_id.is_some()) {
                let ids = copies.map(|claim| {
                    let chain = std::iter::successors(Some(claim), |claim| {
                        let holder = claim.transaction_id.map_or(*claim, |_| by_transaction);
                        claim.select_predecessor(by_message, holder)
                    });
                    chain.take(MAX_CHAIN_LENGTH).last().unwrap().id
                });
                assert_eq!(ids, [ids[0]; 4], "{by_message:?} and {by_transaction:?}");
            }
        }
    }
}
