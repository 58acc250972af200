//! The gateway and the client library over real TLS connections, on a store without consensus.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

mod account_pages;
mod authority;
mod batched_lookups;
mod bundle_progress;
mod client_submission;
mod clocks;
mod configuration_parts;
mod dishonest_validator;
mod encryption;
mod fingerprints;
mod fixture;
mod freshness;
mod groups;
mod links;
mod nonces;
mod open_payments;
mod partitioned_pages;
mod protocol;
mod pushes;
mod retries;
mod sessions;
mod slow_links;
mod standby_receipts;
mod windows;
