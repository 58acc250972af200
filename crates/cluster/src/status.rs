//! Reading local validators' status endpoints.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use pelham_config::ValidatorConfig;
use pelham_types::{Height, Round, ValidatorIndex};
use serde::{Deserialize, Serialize};

use crate::{Cluster, ClusterError};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The main fields of a validator's `/status` document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorStatus {
    /// `starting`, `asking`, `recovering`, `catching_up`, `ready` or `stalled`.
    pub phase: String,
    /// Whether the validator takes part in consensus and has a recent certificate.
    pub is_ready: bool,
    /// The current round.
    pub round: Round,
    /// The highest height that is executed and certified.
    pub certified_height: Height,
    /// The number of peers whose link is up.
    pub connected_peer_count: usize,
    /// The validators of the epoch, as this one sees them.
    #[serde(default, skip_serializing)]
    peers: Vec<PeerStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
struct PeerStatus {
    index: ValidatorIndex,
    state: Option<String>,
}

impl ValidatorStatus {
    /// Returns whether this validator receives the current votes of validator `index`.
    pub fn is_peer_voting(&self, index: ValidatorIndex) -> bool {
        self.peers.iter().any(|it| it.index == index && it.state.as_deref() == Some("voting"))
    }
}

/// A `/status` document and its sender.
#[derive(Deserialize)]
struct StatusResponse {
    process_id: u32,
    #[serde(flatten)]
    status: ValidatorStatus,
}

impl Cluster {
    /// Returns the base URL of a validator's status endpoints.
    pub fn get_status_url(&self, index: ValidatorIndex) -> Result<String, ClusterError> {
        let config = ValidatorConfig::load(&self.get_validator_config_file(index))?;
        Ok(format!("http://{}", config.status_address))
    }

    /// Returns the status of a validator on this machine, or `None` if it does not answer.
    pub fn fetch_status(&self, index: ValidatorIndex) -> Option<ValidatorStatus> {
        let response = self.request_status(index)?;
        (!self.is_foreign_process(index, response.process_id)).then_some(response.status)
    }

    /// Returns whether the validator of another directory answers at the address of `index`.
    pub(crate) fn has_foreign_status(&self, index: ValidatorIndex) -> bool {
        self.request_status(index).is_some_and(|x| self.is_foreign_process(index, x.process_id))
    }

    fn request_status(&self, index: ValidatorIndex) -> Option<StatusResponse> {
        let request = ureq::get(self.get_status_url(index).ok()? + "/status");
        let request = request.config().proxy(None).timeout_global(Some(REQUEST_TIMEOUT)).build();
        serde_json::from_reader(request.call().ok()?.into_body().into_reader()).ok()
    }

    /// Blocks until each of the validators `indexes` on this machine is ready and has a certificate.
    ///
    /// Fails at once if one of them exits.
    pub fn wait_until_ready(
        &self,
        indexes: impl IntoIterator<Item = ValidatorIndex>,
        timeout: Duration,
    ) -> Result<(), ClusterError> {
        let deadline = Instant::now() + timeout;
        let mut pending: Vec<_> = indexes.into_iter().collect();
        while let Some(&index) = pending.last() {
            if self.fetch_status(index).is_some_and(|status| status.is_ready) {
                pending.pop();
                continue;
            }
            pending.iter().try_for_each(|index| self.check_not_exited(*index))?;
            if Instant::now() >= deadline {
                let (timeout_s, log_file) = (timeout.as_secs(), self.get_log_file(index));
                return Err(ClusterError::NotReady { index, timeout_s, log_file });
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Fails if validator `index` was started through this crate and is no longer running.
    pub fn check_not_exited(&self, index: ValidatorIndex) -> Result<(), ClusterError> {
        if self.find_pid(index).is_some() || !self.get_pid_file(index).exists() {
            return Ok(());
        }
        let log_file = self.get_log_file(index);
        let log = fs::read_to_string(&log_file).unwrap_or_default();
        let last_line = log.lines().last().unwrap_or("its log is empty").into();
        Err(ClusterError::Exited { index, log_file, last_line })
    }
}
