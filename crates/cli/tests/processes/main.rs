//! Runs the `pelham` program against validator processes.

mod archive;
mod client_commands;
mod directory_owner;
mod disk_replacement;
mod durable_files;
mod hangup;
mod local_cluster;
mod local_damage;
mod packaging;
mod privacy;
mod rate_limits;
mod restart;
mod settlement;
mod status_endpoints;
mod status_page;
#[path = "../support/mod.rs"]
mod support;
mod tutorial;
mod validator_process;
mod watch;
mod wrong_clocks;
