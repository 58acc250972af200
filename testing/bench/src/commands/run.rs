//! `pelham-bench run`.

use std::process::ExitCode;

use anyhow::Result;
use pelham_cluster::{Addresses, Cluster, ClusterOptions};
use pelham_config::LogFormat;
use pelham_runtime::start_logging;

use super::print_report;
use crate::{
    deployment::{Deployment, Placement, Variation},
    options::{OutputOptions, Scenario},
    record::Record,
    scratch::ScratchDirectory,
    session::{Timeline, run_session},
    system::{enter_network_namespace, prefault_memory},
};

const BASE_PORT: u16 = 7400;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of validators
    #[arg(long, value_name = "COUNT", default_value_t = 6)]
    pub validators: usize,
    /// The longest wait for receipts after the load and the faults, in seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    drain_timeout: u32,
    /// Use the machine's own loopback interface; rules out cut-offs and captures
    #[arg(long)]
    no_namespace: bool,
    /// Put bank i at site i % 3, with this one-way delay between sites, and set the genesis timing to match
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u32).range(1..=5000))]
    link_delay_ms: Option<u32>,
    #[command(flatten)]
    pub scenario: Scenario,
    #[command(flatten)]
    output: OutputOptions,
}

pub fn run_cluster(arguments: &Arguments) -> Result<ExitCode> {
    print_report(&record_run(arguments)?, &arguments.output)
}

pub fn record_run(arguments: &Arguments) -> Result<Record> {
    let mut options = ClusterOptions::new(arguments.validators)?;
    // A user namespace can be entered only before the first thread is created.
    let placement =
        if arguments.no_namespace { Placement::SharedLoopback } else { choose_placement()? };
    if placement == Placement::Namespace {
        let build_host = |index| format!("127.0.{}.{}", 1 + index / 250, 1 + index % 250);
        let hosts = (0..arguments.validators).map(build_host).collect();
        options.addresses = Addresses::Hosts { hosts, base_port: BASE_PORT };
    }
    if let Some(size_mib) = arguments.scenario.tuning.prefault_mib {
        eprintln!("prefaulting memory");
        prefault_memory(arguments.validators * (usize::from(size_mib) << 20))?;
    }
    let _log_writer = start_logging(LogFormat::Text);
    let scratch = ScratchDirectory::create(arguments.scenario.directory.as_deref())?;
    let directory = scratch.get_cluster_path();
    let _port_reservations = Cluster::create(&directory, &options)?;
    let variation = Variation { link_delay_ms: arguments.link_delay_ms, start_at_ms: None };
    let deployment = Deployment::open(&directory, placement, &arguments.scenario, variation)?;
    let drain_timeout_us = u64::from(arguments.drain_timeout) * 1_000_000;
    let timeline = Timeline { start_us: None, drain_timeout_us, linger_us: 0 };
    run_session(&arguments.scenario, deployment, timeline, scratch.get_path())
}

fn choose_placement() -> Result<Placement> {
    let Err(errno) = enter_network_namespace()? else { return Ok(Placement::Namespace) };
    eprintln!(
        "warning: cannot create a network namespace ({errno}), so cut-offs and captures are \
         unavailable, and the network figures include other programs' loopback traffic"
    );
    Ok(Placement::SharedLoopback)
}
