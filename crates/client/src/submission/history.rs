//! The debug log of each bundle: one line at its completion, with the target `pelham_client::bundle`.

use std::fmt::{Arguments, Write};

use pelham_types::{AccountId, ValidatorIndex, client_protocol::ServerMessage};
use tracing::Level;

use super::pending_bundle::PendingBundle;
use crate::endpoint::get_unix_time_ms;

const LOG_TARGET: &str = "pelham_client::bundle";
/// The length from which further events of a bundle are not recorded.
const MAX_HISTORY_BYTES: usize = 2048;

impl PendingBundle {
    /// Appends `AGE_MS:EVENT@GATEWAY` to the bundle's history, if the log is enabled.
    pub fn record_event(&mut self, event: Arguments<'_>, gateway: ValidatorIndex) {
        if tracing::enabled!(target: LOG_TARGET, Level::DEBUG)
            && self.history.len() < MAX_HISTORY_BYTES
        {
            let age_ms = self.get_age_ms();
            write!(self.history, "{age_ms}:{event}@{gateway} ").ok();
        }
    }

    /// Records a gateway's report about the bundle.
    pub fn record_message(&mut self, message: &ServerMessage, gateway: ValidatorIndex) {
        let name = match message {
            ServerMessage::BundleRequest => "BundleRequest",
            ServerMessage::Refused(_) => "Refused",
            _ => return,
        };
        self.record_event(format_args!("{name}"), gateway);
    }

    /// Logs the bundle, whose last result has just arrived from `gateway`.
    pub fn log_completion(&self, member: AccountId, gateway: ValidatorIndex) {
        tracing::debug!(
            target: LOG_TARGET,
            %member,
            weight = self.weight,
            signed_unix_ms = get_unix_time_ms().saturating_sub(self.get_age_ms()),
            linger_ms = (self.signed_at - self.times.arrived_at).as_millis() as u64,
            receipt_ms = self.get_age_ms(),
            receipt_gateway = gateway,
            events = self.history.trim_end(),
        );
    }
}
