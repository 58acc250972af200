//! The figures of look-ups and payload delivery.

use std::collections::BTreeMap;

use pelham_types::AccountId;
use serde::Serialize;

use crate::{load::CreditorSummary, record::Record, statistics::Counters};

#[derive(Debug, Serialize)]
pub struct ReadReport {
    #[serde(flatten)]
    pub counters: Counters,
    pub lookup_p50_ms: f64,
    pub lookup_p99_ms: f64,
    /// `None` without watchers.
    #[serde(flatten)]
    pub delivery: Option<DeliveryReport>,
}

/// From a transfer's scheduled time to its verified payload at the creditor.
#[derive(Debug, Serialize)]
pub struct DeliveryReport {
    pub streamed_payload_count: u64,
    pub undelivered_count: u64,
    pub failed_page_count: u64,
    pub delivery_p50_ms: f64,
    pub delivery_p99_ms: f64,
    pub worst_creditor: AccountId,
    pub worst_creditor_delivery_p99_ms: f64,
    pub largest_creditor: AccountId,
    pub largest_creditor_delivery_p99_ms: f64,
}

impl ReadReport {
    pub fn new(Record { reads, deliveries, setup, .. }: &Record) -> Self {
        let mut creditors = deliveries.clone();
        creditors
            .retain(|creditor, _| !setup.flooding_banks.contains(creditor.to_genesis_validator()));
        Self {
            counters: reads.counters.clone(),
            lookup_p50_ms: reads.lookup_latencies.get_quantile_ms(0.5),
            lookup_p99_ms: reads.lookup_latencies.get_quantile_ms(0.99),
            delivery: DeliveryReport::new(&creditors),
        }
    }
}

impl DeliveryReport {
    pub fn new(creditors: &BTreeMap<AccountId, CreditorSummary>) -> Option<Self> {
        let get_p99_ms = |summary: &CreditorSummary| summary.latencies.get_quantile_ms(0.99);
        let largest = creditors.iter().max_by_key(|(_, summary)| summary.latencies.get_count())?;
        let worst = (creditors.iter())
            .max_by(|left, right| get_p99_ms(left.1).total_cmp(&get_p99_ms(right.1)))?;
        let mut all = CreditorSummary::default();
        creditors.values().for_each(|summary| all.merge_from(summary));
        Some(Self {
            streamed_payload_count: all.latencies.get_count() - all.undelivered_count,
            undelivered_count: all.undelivered_count,
            failed_page_count: all.failed_page_count,
            delivery_p50_ms: all.latencies.get_quantile_ms(0.5),
            delivery_p99_ms: get_p99_ms(&all),
            worst_creditor: *worst.0,
            worst_creditor_delivery_p99_ms: get_p99_ms(worst.1),
            largest_creditor: *largest.0,
            largest_creditor_delivery_p99_ms: get_p99_ms(largest.1),
        })
    }
}
