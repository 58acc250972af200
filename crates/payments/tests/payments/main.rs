//! The rules of payment identity, on a ledger in memory.

#![allow(clippy::unwrap_used, reason = "test helpers")]

mod answer_selection;
mod answers;
mod business_dates;
mod controls;
mod examples;
mod final_answers;
mod final_rejections;
mod fixture;
mod ids;
mod links;
mod memory;
mod model;
mod moved_creditors;
mod old_messages;
mod open_payments;
mod payloads;
mod proved_answers;
mod release_0_7_keys;
mod requests;
mod returns;
mod selection;
mod stricter_rules;
mod version_4_directory;
