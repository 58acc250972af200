//! The parameters of a new cluster, and their defaults.

use std::num::NonZeroUsize;

use pelham_types::{
    Bundle, Currency, FaultBounds, Genesis, IdElement, RULE_VERSION_5, RuleVersion, Timing,
};

use crate::{Addresses, ClusterError};

/// From this many validators on one machine, their routine repair steps are staggered. Each step
/// reads from many of them, and the machine cannot serve all steps at once.
const MIN_STAGGERED_VALIDATOR_COUNT: usize = 64;
/// The mean time between the staggered steps of any two validators.
const REPAIR_STAGGER_MS: u32 = 250;

/// The parameters of a new cluster.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// n, f and k.
    pub bounds: FaultBounds,
    /// The currencies; EUR, USD, GBP and JPY if `None`.
    pub currencies: Option<Vec<Currency>>,
    /// The element that every member has registered; `UETR` by default.
    pub id_element: Option<IdElement>,
    /// The first rule version: the latest by default, or 4 as in a network of release 0.7.0.
    pub rule_version: RuleVersion,
    /// Where the validators listen.
    pub addresses: Addresses,
    /// The pace of the protocol.
    pub timing: Timing,
    /// The largest weight of one batch.
    pub max_batch_weight: u32,
    /// Each validator's threads for clients and bulk requests; the validator's default if `None`.
    pub worker_thread_count: Option<NonZeroUsize>,
    /// Each validator's `raise_thread_priorities`.
    pub raise_thread_priorities: Option<bool>,
    /// Each validator's `min_repair_interval_ms`.
    pub min_repair_interval_ms: Option<u32>,
}

impl ClusterOptions {
    /// Returns the defaults for `validator_count` validators that share this machine.
    pub fn new(validator_count: usize) -> Result<Self, ClusterError> {
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        // All validators' full batches together must not exceed what the shared cores can check.
        let min_weight = 2 * Bundle::MAX_WEIGHT;
        let batch_weight = min_weight * 120 / validator_count.max(1) as u32;
        Ok(Self {
            bounds: FaultBounds::from_validator_count(validator_count)?,
            currencies: None,
            id_element: Some(IdElement::Uetr),
            rule_version: RULE_VERSION_5,
            addresses: Addresses::Loopback,
            timing: Timing { round_trip_ms: 1, tick_ms: 10 },
            max_batch_weight: batch_weight.clamp(min_weight, Genesis::DEFAULT_MAX_BATCH_WEIGHT),
            worker_thread_count: NonZeroUsize::new((core_count / validator_count).clamp(1, 4)),
            raise_thread_priorities: Some(false),
            min_repair_interval_ms: (validator_count >= MIN_STAGGERED_VALIDATOR_COUNT)
                .then(|| REPAIR_STAGGER_MS * validator_count as u32),
        })
    }

    /// Returns the defaults for one validator on each of `hosts`.
    pub fn for_hosts(hosts: Vec<String>, round_trip_ms: u64) -> Result<Self, ClusterError> {
        Ok(Self {
            id_element: Some(IdElement::Uetr),
            bounds: FaultBounds::from_validator_count(hosts.len())?,
            currencies: None,
            rule_version: RULE_VERSION_5,
            addresses: Addresses::Hosts { hosts, base_port: 7400 },
            timing: Timing::from_round_trip(round_trip_ms),
            max_batch_weight: Genesis::DEFAULT_MAX_BATCH_WEIGHT,
            worker_thread_count: None,
            raise_thread_priorities: None,
            min_repair_interval_ms: None,
        })
    }
}
