//! The figures of the banks that send no flood, and whose own validator sends none.

use pelham_types::AccountId;
use serde::Serialize;

use super::reads::DeliveryReport;
use crate::{load::DebtorSummary, record::Record};

/// The figures of delivery are `None` without watchers.
#[derive(Debug, Serialize)]
pub struct HonestMemberReport {
    pub submitted_count: u64,
    pub late_count: u64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
    pub worst_member: Option<AccountId>,
    pub worst_member_p99_ms: f64,
    pub delivery_p99_ms: Option<f64>,
    pub worst_creditor: Option<AccountId>,
    pub worst_creditor_delivery_p99_ms: Option<f64>,
    pub undelivered_count: Option<u64>,
}

impl HonestMemberReport {
    pub fn new(Record { setup, load, deliveries, .. }: &Record) -> Self {
        let is_honest =
            |member: &AccountId| !setup.flood_sources.contains(member.to_genesis_validator());
        let debtors = load.debtors.iter().filter(|(debtor, _)| is_honest(debtor));
        let mut all = DebtorSummary::default();
        debtors.clone().for_each(|(_, summary)| all.merge_from(summary));
        let worst = debtors
            .map(|(debtor, summary)| (*debtor, summary.latencies.get_quantile_ms(0.99)))
            .max_by(|left, right| left.1.total_cmp(&right.1));
        let mut creditors = deliveries.clone();
        creditors.retain(|creditor, _| is_honest(creditor));
        let delivery = DeliveryReport::new(&creditors);
        let delivery = delivery.as_ref();
        Self {
            submitted_count: all.latencies.get_count(),
            late_count: all.late_count,
            p99_ms: all.latencies.get_quantile_ms(0.99),
            p999_ms: all.latencies.get_quantile_ms(0.999),
            max_ms: all.latencies.get_quantile_ms(1.0),
            worst_member: worst.map(|(debtor, _)| debtor),
            worst_member_p99_ms: worst.map_or(0.0, |(_, p99_ms)| p99_ms),
            delivery_p99_ms: delivery.map(|x| x.delivery_p99_ms),
            worst_creditor: delivery.map(|x| x.worst_creditor),
            worst_creditor_delivery_p99_ms: delivery.map(|x| x.worst_creditor_delivery_p99_ms),
            undelivered_count: delivery.map(|x| x.undelivered_count),
        }
    }
}
