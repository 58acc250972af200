//! The demo's deferred payments: an accepted one, a refused one, and a gridlock that the ledger clears.

use std::{fmt, num::NonZeroU32};

use anyhow::{Context, bail, ensure};
use pelham_client::{CertifiedEntry, Client, Mode, Transfer, TransferResult};
use pelham_cluster::Cluster;
use pelham_types::{AccountId, Outcome, ReasonCode};
use serde::Serialize;

use crate::{commands::cluster::OPENING_BALANCE, views::TransferView};

const TIMEOUT_MS: NonZeroU32 = NonZeroU32::new(60_000).expect("it is not zero");
const CLOSED_ACCOUNT: ReasonCode = ReasonCode(*b"AC04");
const GRIDLOCK_BANK_COUNT: usize = 3;
/// Each payment of the gridlock is this many times its debtor's balance.
const GRIDLOCK_FACTOR: i64 = 5;

/// The final entries.
#[derive(Serialize)]
pub struct SchemeReport {
    accepted_payment: TransferView,
    refused_payment: TransferView,
    cleared_gridlock: Vec<TransferView>,
}

pub async fn settle_deferred_payments(cluster: &Cluster) -> anyhow::Result<SchemeReport> {
    let clients =
        AccountId::iter_first(GRIDLOCK_BANK_COUNT).map(|member| cluster.create_client(member));
    let clients = clients.collect::<Result<Vec<_>, _>>()?;
    let (configuration, currency) =
        (clients[0].get_configuration(), cluster.get_network().genesis.currencies[0]);
    let major_unit = 10_i64.pow(currency.exponent.into());
    let open_payment = async |index: usize, amount, mode| {
        let creditor = clients[(index + 1) % clients.len()].get_member();
        let transfer = Transfer::new(creditor, currency.code, amount * major_unit);
        match clients[index].transfer(transfer.with_mode(mode, TIMEOUT_MS)).await? {
            TransferResult::Open(first) => Ok(first),
            result => bail!("a payment was neither reserved nor queued: {result:?}"),
        }
    };
    let finish_payment = async |client: &Client, first: &CertifiedEntry, expected: Outcome| {
        let wait = client.wait_for_completion(first, 0);
        let timeout = std::time::Duration::from_millis(2 * u64::from(TIMEOUT_MS.get()));
        let entry = tokio::time::timeout(timeout, wait).await.context("a payment stays open")??;
        ensure!(
            entry.get_outcome() == expected,
            "a payment ended as {}",
            entry.get_outcome().get_name()
        );
        Ok(TransferView::from_entry(&configuration, &entry))
    };
    let answer_payment = async |reason_code, expected| {
        let first = open_payment(0, 100, Mode::TwoPhase).await?;
        clients[1].transfer(Transfer::new_answer(&first, reason_code)).await?;
        finish_payment(&clients[0], &first, expected).await
    };
    let accepted_payment = answer_payment(None, Outcome::Settled).await?;
    let refused_payment = answer_payment(Some(CLOSED_ACCOUNT), Outcome::Rejected).await?;
    let (mut queued, mut cleared_gridlock) = (Vec::new(), Vec::new());
    for index in 0..clients.len() {
        let mode = Mode::Queued { is_urgent: false };
        queued.push(open_payment(index, GRIDLOCK_FACTOR * OPENING_BALANCE, mode).await?);
    }
    for (client, first) in clients.iter().zip(&queued) {
        cleared_gridlock.push(finish_payment(client, first, Outcome::Settled).await?);
    }
    Ok(SchemeReport { accepted_payment, refused_payment, cleared_gridlock })
}

impl fmt::Display for SchemeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "reserved, and accepted by its creditor:\n  {}",
            self.accepted_payment
        )?;
        writeln!(formatter, "reserved, and refused by its creditor:\n  {}", self.refused_payment)?;
        writeln!(
            formatter,
            "queued in a gridlock, each {GRIDLOCK_FACTOR} times its debtor's balance, and offset in one block:"
        )?;
        self.cleared_gridlock.iter().try_for_each(|view| writeln!(formatter, "  {view}"))
    }
}
