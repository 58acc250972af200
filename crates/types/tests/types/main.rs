//! Integration tests of `pelham-types`.

mod authority;
mod committee;
mod encryption_keys;
mod genesis;
mod instructions;
mod operations;
mod registration;
mod rule_version;
mod scheme_operations;
