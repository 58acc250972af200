//! One identity for each payment, in every interface. See `journal/payment-identity.md`.
//!
//! A payment is (debtor, transfer id). A transaction's id follows from the one element that its
//! debtor has registered for the message type. If its `UETR` or `TxId` is not that element, the same
//! commit uses up the id of that reference with a *record*. The record is the payment's guard, so the
//! ledger skips the payment if any transfer, resolution or record already has that id.
//!
//! | module | job |
//! | --- | --- |
//! | `registry` | each member's registered elements |
//! | `history` | what a member sent before it registered |
//! | `upgrade` | records the references of the first release's messages |
//! | `migration` | writes the records that later releases omitted, when a payment needs them |
//! | `scan` | reads a member's outgoing entries, resumably |
//! | `record` | the format of a record |
//! | `search` | the earlier entry of a transaction whose id or guard is in use |
//! | `alias` | reads the aliases that an earlier release wrote |

mod alias;
mod history;
mod migration;
mod record;
mod registry;
mod scan;
mod search;
mod upgrade;

pub(crate) use self::{
    alias::{Claim, replace_aliased_ids},
    history::History,
    migration::Migration,
    record::{Record, fetch_record, follow_records},
    registry::{Registration, Registry},
    search::{Identity, MAX_ATTEMPT_COUNT, derive_reuse_id, has_unreadable_references, is_reused},
    upgrade::finish_upgrade,
};
