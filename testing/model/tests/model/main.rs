//! Integration tests of `pelham-model`.

mod availability;
mod handover;
mod rules;
