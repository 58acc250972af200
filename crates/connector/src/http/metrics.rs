//! `/metrics`, in the Prometheus text format.

use std::{sync::Arc, time::Duration};

use axum::{extract::State, http::header, response::IntoResponse};
use pelham_client::ReadOptions;
use prometheus::{
    GaugeVec, HistogramVec, IntCounterVec, Registry, TextEncoder, core::Collector, histogram_opts,
    opts,
};

use super::Service;

const PREFIX: &str = "pelham_connector";
/// Well below Prometheus's default scrape timeout, so that an outage is reported and not a gap.
const BALANCE_TIMEOUT: Duration = Duration::from_secs(3);
/// A counter that starts at 0 lets `increase` see its first event.
const INITIAL_OUTCOMES: [[&str; 2]; 3] = [["settled", ""], ["unknown", ""], ["rejected", "AM04"]];

/// The counters. Gauges are read for each scrape, so that none is ever stale.
pub(super) struct Metrics {
    registry: Registry,
    pub requests: IntCounterVec,
    pub request_durations: HistogramVec,
    pub transfers: IntCounterVec,
}

impl Metrics {
    pub fn new() -> Self {
        let registry = create_registry();
        let add_counter = |name, help, labels: &[&str]| {
            register_metric(&registry, IntCounterVec::new(opts!(name, help), labels))
        };
        let requests =
            add_counter("requests_total", "HTTP requests", &["method", "route", "status"]);
        let transfers = add_counter(
            "transfers_total",
            "Results of submitted transfers",
            &["outcome", "reason"],
        );
        INITIAL_OUTCOMES.iter().for_each(|labels| drop(transfers.with_label_values(labels)));
        let buckets = vec![0.01, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 10.0, 60.0];
        let options =
            histogram_opts!("request_duration_seconds", "The time to a response", buckets);
        let request_durations =
            register_metric(&registry, HistogramVec::new(options, &["method", "route"]));
        Self { registry, requests, request_durations, transfers }
    }
}

/// Get Prometheus metrics, with the member's certified balances
#[utoipa::path(
    get, path = "/metrics", tag = "read",
    responses((status = 200, description = "The metrics", body = String, content_type = "text/plain"))
)]
pub(super) async fn get_metrics(State(service): State<Arc<Service>>) -> impl IntoResponse {
    let read = service.client.get_balances(None, ReadOptions::default());
    let certified = tokio::time::timeout(BALANCE_TIMEOUT, read).await.ok().and_then(Result::ok);
    let gauges = create_registry();
    let add_gauge = |name, help, labels: &[&str]| {
        register_metric(&gauges, GaugeVec::new(opts!(name, help), labels))
    };
    let set_gauge =
        |name, help, value| add_gauge(name, help, &[]).with_label_values::<&str>(&[]).set(value);
    set_gauge("ledger_readable", "Whether the balances could be read", certified.is_some().into());
    let pending_count = service.admission.count_pending_transfers();
    set_gauge("pending_transfers", "Transfers that await their outcomes", pending_count as f64);
    set_gauge("open_streams", "Open event streams", service.admission.count_streams() as f64);
    let is_key_usable = service.client.find_key_failure().is_none();
    set_gauge("key_usable", "Whether the client key can send payments", is_key_usable.into());
    let invalid_count = service.policy.borrow().invalid_file_count as f64;
    set_gauge("invalid_access_files", "Token and TLS files that are not in force", invalid_count);
    if let Some(certified) = certified {
        let header = certified.proof.header;
        set_gauge("certified_height", "The height of the balances", header.height as f64);
        set_gauge(
            "ledger_time_seconds",
            "The Unix time of that block",
            header.time_ms as f64 / 1e3,
        );
        let gauge = add_gauge("balance", "The member's balance in major units", &["currency"]);
        let configuration = service.get_configuration();
        let amounts = certified.list_balances(&configuration, service.client.get_member());
        for (currency, amount) in configuration.currencies.iter().zip(amounts) {
            let value = amount as f64 / 10_f64.powi(currency.exponent.into());
            gauge.with_label_values(&[currency.code.to_string()]).set(value);
        }
    }
    let families = [gauges.gather(), service.metrics.registry.gather()].concat();
    let text = TextEncoder.encode_to_string(&families).expect("no gathered family is empty");
    ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text)
}

fn create_registry() -> Registry {
    Registry::new_custom(Some(PREFIX.into()), None).expect("PREFIX is not empty")
}

fn register_metric<T: Collector + Clone + 'static>(
    registry: &Registry,
    metric: prometheus::Result<T>,
) -> T {
    let metric = metric.expect("the metric's name and labels are valid");
    registry.register(Box::new(metric.clone())).expect("the metric's name is unique");
    metric
}
