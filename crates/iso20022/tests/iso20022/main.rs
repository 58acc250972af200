//! Integration tests of `pelham-iso20022`.

mod chains;
mod envelopes;
mod messages;
mod reports;
mod rules;
mod stored_formats;
