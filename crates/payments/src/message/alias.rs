//! Gives one transfer id to a transaction that is sent with different subsets of its references.
//!
//! A transfer has one id, and a transaction has up to three references. So before it is paid, a
//! transaction registers a [`Claim`] under *aliases*: ids, derived from its other references, of
//! instructions that move no money. The ledger keeps the first instruction with each id, so all
//! submitters, also concurrent ones, read the same holder of an alias. A transaction whose alias
//! belongs to the same payment uses that holder's transfer id. See `journal/iso20022-duplicates.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::{try_join, try_join_all};
use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_crypto::{Digest, hash_value};
use pelham_iso20022::{Payment, References, derive_custom_id};
use pelham_types::{AccountId, CurrencyCode, Instruction, OPERATOR, Outcome, TransferId};

use super::ledger::{Ledger, Unavailable};
use crate::Submission;

/// The first byte of an alias's payload.
const FORMAT_VERSION: u8 = 1;
/// A chain of holders has at most three links, unless concurrent submitters made a cycle.
const MAX_CHAIN_LENGTH: usize = 8;

/// The creditor, the currency and the amount.
pub(super) type Values = (AccountId, CurrencyCode, i64);

/// What identifies a payment. Its encoding and the derivation of the aliases are stored formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Claim {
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

/// What to do with an alias that has no holder.
#[derive(Clone, Copy)]
pub(super) enum Access {
    Register,
    ReadOnly,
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
            transaction_id: references.derive_id_without_uetr(),
            message_digest,
            message_alias: derive_message_alias(message_digest, end_to_end_id, repeat_index),
            values: (payment.creditor, payment.currency.code, payment.amount),
        }
    }

    pub fn has_values(&self, instruction: &Instruction) -> bool {
        self.values == (instruction.creditor, instruction.currency, instruction.amount)
    }

    /// Returns the id under which the payment is, or is to be, in the ledger.
    pub async fn resolve_id(
        self,
        ledger: &Ledger<'_>,
        access: Access,
    ) -> Result<TransferId, Unavailable> {
        let register_marker = async {
            match (access, self.transaction_id) {
                (Access::Register, Some(id)) if id != self.id => {
                    ledger
                        .get_alias_markers()
                        .select_marker(id)
                        .register_marker(ledger, self.values.1)
                        .await
                }
                _ => Ok(()),
            }
        };
        let (first, ()) = try_join(self.follow_aliases(ledger, access), register_marker).await?;
        // Transfers from CSV files, from JSON and from release 0.1.0 have no aliases.
        let is_paid = |entry: &CertifiedEntry| {
            entry.get_outcome() == Outcome::Settled
                && first.has_values(&entry.get_entry().instruction)
        };
        let id = match first.transaction_id.filter(|id| *id != first.id) {
            Some(id) if ledger.find_entry(id, 0).await?.as_ref().is_some_and(is_paid) => id,
            _ => first.id,
        };
        // Release 0.1.0 may have paid both, and then each keeps its own outcome.
        let has_own_entry = id != self.id && ledger.find_entry(self.id, 0).await?.is_some();
        Ok(if has_own_entry { self.id } else { id })
    }

    /// Returns the claim of the payment's first submission.
    async fn follow_aliases(
        mut self,
        ledger: &Ledger<'_>,
        access: Access,
    ) -> Result<Self, Unavailable> {
        let mut chain = Vec::new();
        while chain.len() < MAX_CHAIN_LENGTH {
            chain.push(self);
            let (by_message, by_transaction) = try_join(
                self.fetch_holder(ledger, Some(self.message_alias), access),
                self.fetch_holder(ledger, self.derive_transaction_alias(), access),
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
    fn select_predecessor(&self, by_message: Self, by_transaction: Self) -> Option<Self> {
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

    /// Returns the first claim under `alias`, or `self` if there is none.
    async fn fetch_holder(
        self,
        ledger: &Ledger<'_>,
        alias: Option<TransferId>,
        access: Access,
    ) -> Result<Self, Unavailable> {
        let Some(alias) = alias else { return Ok(self) };
        let entry = match access {
            Access::ReadOnly => ledger.find_entry(alias, 0).await?,
            Access::Register => match ledger.settle_transfer(self.to_transfer(alias)).await {
                TransferResult::Certified(_) => None,
                TransferResult::Conflict(entry) => Some(entry),
                TransferResult::NoCreditorKey | TransferResult::Unknown => return Err(Unavailable),
            },
        };
        let Some(entry) = entry else { return Ok(self) };
        Self::fetch_claim(ledger, &entry).await
    }

    async fn fetch_claim(ledger: &Ledger<'_>, alias: &CertifiedEntry) -> Result<Self, Unavailable> {
        match borsh::from_slice(&ledger.fetch_payload(alias).await?) {
            Ok((FORMAT_VERSION, holder)) => Ok(holder),
            _ => Err(Unavailable),
        }
    }

    fn to_transfer(self, alias: TransferId) -> Transfer {
        let payload = borsh::to_vec(&(FORMAT_VERSION, self)).expect("writing to a Vec cannot fail");
        Transfer::new(OPERATOR, self.values.1, 0).with_id(alias).with_payload(payload)
    }
}

/// Gives each of `transfers` whose id and values are the `TxId` and the values of an earlier
/// transaction that transaction's transfer id. Returns `None` if the ledger gave no answer.
pub(crate) async fn resolve_transfer_ids(
    submission: &Submission,
    transfers: Vec<&mut Transfer>,
) -> Option<()> {
    let ledger = Ledger::new(submission);
    let resolve_id = async |transfer: &mut Transfer| {
        let values = (transfer.creditor, transfer.currency, transfer.amount);
        let Some(id) = find_by_transaction_alias(&ledger, transfer.id, values).await? else {
            return Ok::<_, Unavailable>(());
        };
        if id != transfer.id && ledger.find_entry(transfer.id, 0).await?.is_none() {
            transfer.id = id;
        }
        Ok(())
    };
    try_join_all(transfers.into_iter().map(resolve_id)).await.ok().map(drop)
}

/// Returns the transfer id of the member's transaction with this `TxId` and these `values`.
pub(super) async fn find_by_transaction_alias(
    ledger: &Ledger<'_>,
    transaction_id: TransferId,
    values: Values,
) -> Result<Option<TransferId>, Unavailable> {
    find_by_alias(ledger, derive_transaction_alias(transaction_id, values)).await
}

/// Returns the transfer id of the only transaction with this `EndToEndId` in the member's message.
pub(super) async fn find_by_message_alias(
    ledger: &Ledger<'_>,
    message_id: &str,
    references: &References,
) -> Result<Option<TransferId>, Unavailable> {
    let end_to_end_id = references.end_to_end_id.as_deref().or(Some("NOTPROVIDED"));
    let [first, second] = [0, 1]
        .map(|index| derive_message_alias(hash_message_id(Some(message_id)), end_to_end_id, index));
    let (id, repeat) = try_join(find_by_alias(ledger, first), ledger.find_entry(second, 0)).await?;
    Ok(id.filter(|_| repeat.is_none()))
}

async fn find_by_alias(
    ledger: &Ledger<'_>,
    alias: TransferId,
) -> Result<Option<TransferId>, Unavailable> {
    let Some(entry) = ledger.find_entry(alias, 0).await? else { return Ok(None) };
    Claim::fetch_claim(ledger, &entry).await?.resolve_id(ledger, Access::ReadOnly).await.map(Some)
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

fn derive_transaction_alias(transaction_id: TransferId, values: Values) -> TransferId {
    derive_custom_id("pelham/alias/transaction-id", &(transaction_id, values))
}

#[cfg(test)]
mod tests {
    use pelham_types::{Currency, derive_transfer_id};

    use super::*;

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
        let transfer = claim.to_transfer(claim.derive_transaction_alias().unwrap());
        assert_eq!((transfer.creditor, transfer.amount), (OPERATOR, 0));
        let payload_hash = pelham_crypto::hash_bytes(&transfer.payload);
        assert_eq!(
            format!("{} {} {payload_hash}", claim.message_alias, transfer.id),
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
