//! Integration tests of `pelham-iso20022`.

mod chains;
mod envelopes;
mod messages;
mod participant_limits;
mod reports;
mod routing;
mod rules;
mod stored_formats;
