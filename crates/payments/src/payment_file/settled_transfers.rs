//! A member's settled transfers in memory, which save the look-ups of absent ids.

use std::collections::HashSet;

use pelham_client::{Client, Lookup, ReadOptions, StreamOptions};
use pelham_iso20022::Payment;
use pelham_types::{AccountId, CurrencyCode, Outcome, TransferId, record_ids::ALIAS_MARKER_IDS};

/// Limits each of the two sets to about 140 MB.
const MAX_TRANSFER_COUNT: usize = 7_000_000;

/// The ids of the transfers and of their `TxId`s, and separately their creditors, currencies and amounts.
#[derive(Default)]
pub(super) struct SettledTransfers {
    ids: HashSet<TransferId>,
    values: HashSet<(AccountId, CurrencyCode, i64)>,
    /// Whether a `TxId` may have an alias, which `ids` lacks.
    has_aliases: bool,
}

impl SettledTransfers {
    /// Reads all of the member's entries, without their payloads. Returns `None` if a read fails or
    /// over [`MAX_TRANSFER_COUNT`] transfers have settled.
    pub(super) async fn scan_ledger(client: &Client) -> Option<Self> {
        let (member, mut settled) = (client.get_member(), Self::default());
        // One validator's header may be stale, but f + k + 1 validators confirm an absence.
        let lookup = client.lookup_transfer(member, TransferId::now_v7(), ReadOptions::default());
        let Ok(Lookup::Absent { height: last_height }) = lookup.await else { return None };
        let options = StreamOptions { include_outgoing: true, ..StreamOptions::default() };
        let mut stream = client.stream_transfers(options).with_records();
        while stream.get_cursor().height <= last_height {
            for transfer in stream.next_page().await.ok()? {
                let entry = transfer.entry.get_entry();
                let instruction = entry.instruction;
                if entry.debtor != member {
                    continue;
                } else if transfer.entry.get_outcome() != Outcome::Settled {
                    // The id of a record or a rejection may be the `TxId` of a settled payment.
                    let is_reference = instruction.id.get_version() == Some(uuid::Version::Sha1);
                    settled.ids.extend(is_reference.then_some(instruction.id));
                    settled.has_aliases |= ALIAS_MARKER_IDS.contains(&instruction.id);
                } else {
                    settled.ids.insert(instruction.id);
                    settled.values.insert((
                        instruction.creditor,
                        instruction.currency,
                        instruction.amount,
                    ));
                }
            }
            if settled.ids.len() > MAX_TRANSFER_COUNT {
                return None;
            }
        }
        Some(settled)
    }

    pub(super) fn may_contain_id(&self, id: TransferId) -> bool {
        self.has_aliases || self.ids.contains(&id)
    }

    /// Returns whether the id of `payment` is unused, but a transfer with its values has settled.
    pub(super) fn may_have_other_id(&self, payment: &Payment) -> bool {
        !self.ids.contains(&payment.id)
            && self.values.contains(&(payment.creditor, payment.currency.code, payment.amount))
    }
}
