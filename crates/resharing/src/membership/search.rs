//! The requests that a validator sends: for a later epoch or newer addresses, and for its share.

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use pelham_crypto::threshold::SecretShare;
use pelham_types::{CommitteeProof, Round};
use rand::Rng;

use super::{EpochKeys, Membership, MembershipError};
use crate::{CommitteeClient, Request, Response, client::wait_for_next, transport::run_until};

/// The time between two exchanges of proofs, for a validator that waits for its keys or has them.
const WAITING_EXCHANGE_INTERVAL: Duration = Duration::from_millis(125);
const RUNNING_EXCHANGE_INTERVAL: Duration = Duration::from_millis(500);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
/// Even an idle network finishes a round every second.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// Successive attempts use these in turn. A step waits that long for silent peers, and the last
/// covers a peer at which f validators flood the queue.
const RECOVERY_STEP_TIMEOUTS_S: [u64; 4] = [1, 1, 3, 12];

impl Membership {
    /// Returns once the validator has a share of its newest epoch, which it may have to get from its
    /// peers. [`Self::exchange_proofs`] must be running.
    pub async fn wait_for_keys(&self) -> Result<EpochKeys, MembershipError> {
        self.record_round(0);
        let mut recovered_share = None;
        loop {
            match self.store_keys(recovered_share.take()) {
                Ok(Some(keys)) => return Ok(keys),
                Ok(None) => {}
                Err(error @ MembershipError::Removed(_)) => {
                    self.announce_epoch().await;
                    // A later epoch may list the validator again.
                    self.adopt_proof(self.get_presented_proof().ok_or(error)?)?;
                    continue;
                }
                Err(error) => return Err(error),
            }
            let (keys, epoch) =
                (self.setup.key_store.read_keys()?, self.get_network().epoch.clone());
            if keys.epoch_number <= epoch.get_number()
                && keys.find_identity(&epoch.validator_set).is_some()
            {
                recovered_share =
                    run_until(self.wait_for_later_proof(), self.recover_share()).await;
            } else {
                let start_timer = || self.setup.transport.start_timer(WARNING_INTERVAL);
                while run_until(start_timer(), self.wait_for_later_proof()).await.is_none() {
                    tracing::warn!(
                        "not in the validator set, or no share yet; if the committee has changed, check the peers' addresses in genesis_file"
                    );
                }
            }
            if let Some(proof) = self.get_presented_proof().filter(|_| recovered_share.is_none()) {
                self.adopt_proof(proof)?;
            }
        }
    }

    /// Notes the running validator's current `round`. Call it several times a second.
    pub fn record_round(&self, round: Round) {
        self.round.store(round, Ordering::Relaxed);
    }

    /// Exchanges proofs with each peer in turn, whenever the validator's round does not advance. The
    /// mesh cannot do that for it: it has no link between two keys of different epochs.
    pub async fn exchange_proofs(&self) -> Infallible {
        let mut peer_position = usize::from(self.setup.rng.lock().random::<u16>());
        let (mut exchanges, mut previous_round, mut stall_time) =
            (FuturesUnordered::new(), 0, STALL_TIMEOUT);
        loop {
            let round = self.round.load(Ordering::Relaxed);
            let interval =
                if round == 0 { WAITING_EXCHANGE_INTERVAL } else { RUNNING_EXCHANGE_INTERVAL };
            stall_time = match std::mem::replace(&mut previous_round, round) {
                previous if previous == 0 || round == 0 => STALL_TIMEOUT,
                previous if previous == round => stall_time + interval,
                _ => Duration::ZERO,
            };
            if stall_time >= STALL_TIMEOUT {
                peer_position += 1;
                exchanges.push(self.exchange_proof(peer_position));
            }
            let mut timer = self.setup.transport.start_timer(interval);
            while run_until(&mut timer, wait_for_next(&mut exchanges)).await.is_some() {}
        }
    }

    /// Exchanges proofs once with every peer.
    pub async fn exchange_with_all_peers(&self) {
        let positions = 0..self.list_peer_addresses().len();
        FuturesUnordered::from_iter(positions.map(|it| self.exchange_proof(it))).count().await;
    }

    /// Includes those of the genesis file, which the operator edits if the stored ones are obsolete.
    fn list_peer_addresses(&self) -> Vec<String> {
        let (network, own_key) = (self.get_network(), self.get_identity().get_public_key());
        let mut addresses = Vec::new();
        for (index, validator_info) in network.epoch.validator_set.iter_validators() {
            if validator_info.validator_key != own_key {
                let listed = network.get_addresses(index, validator_info).service_address;
                let member = network.genesis.members.get(usize::from(index));
                let other = member.map(|it| it.service_address.clone()).filter(|it| *it != listed);
                addresses.extend([listed].into_iter().chain(other));
            }
        }
        addresses
    }

    /// Accepts any key at the peer's address, because that key may have been replaced.
    async fn exchange_proof(&self, peer_position: usize) -> Option<()> {
        let (mut addresses, key) = (self.list_peer_addresses(), self.get_identity().into());
        let address = addresses.swap_remove(peer_position.checked_rem(addresses.len())?);
        let (request, transport) =
            (Request::ExchangeProofs(self.get_latest_proof()), &self.setup.transport);
        let timer = transport.start_timer(self.add_round_trips(EXCHANGE_TIMEOUT));
        let (_, response) =
            run_until(timer, transport.send_request(&key, &address, &request)).await??;
        let Response::Epoch(Some(proof)) = response else { return None };
        self.accept_proof(&proof).ok()
    }

    /// Keeps the verified `proof` for the driver, unless a later one is kept.
    pub(super) fn present_proof(&self, proof: Arc<CommitteeProof>) {
        self.presented_proof.send_modify(|kept| {
            kept.take_if(|kept| kept.get_epoch_number() < proof.get_epoch_number());
            kept.get_or_insert(proof);
        });
    }

    async fn wait_for_later_proof(&self) {
        let mut proofs = self.presented_proof.subscribe();
        while self.get_presented_proof().is_none() {
            _ = proofs.changed().await;
        }
    }

    /// Presents the proof until f + 1 validators have stored it. A removed validator may be its only
    /// holder, and the old committee may be unable to certify the boundary again without it.
    async fn announce_epoch(&self) {
        let (client, request) = (self.create_client(), Request::ExchangeProofs(self.get_proof()));
        let (network, transport) = (&client.network, &client.transport);
        let present_proof = async |address: String| loop {
            let timer = transport.start_timer(self.add_round_trips(EXCHANGE_TIMEOUT));
            match run_until(timer, transport.send_request(&client.key, &address, &request)).await {
                Some(Some((_, Response::Epoch(proof)))) => {
                    break proof.map(|it| self.accept_proof(&it));
                }
                _ => transport.start_timer(WAITING_EXCHANGE_INTERVAL).await,
            }
        };
        let responses = FuturesUnordered::new();
        for (index, validator_info) in network.epoch.validator_set.iter_validators() {
            responses
                .push(present_proof(network.get_addresses(index, validator_info).service_address));
        }
        responses.take(network.bounds.get_weak_quorum()).count().await;
    }

    async fn recover_share(&self) -> SecretShare {
        let mut timeouts_s = RECOVERY_STEP_TIMEOUTS_S;
        loop {
            let (client, epoch) = (self.create_client(), self.get_network().epoch.clone());
            let (number, timeout) = (epoch.get_number(), Duration::from_secs(timeouts_s[0]));
            match client.recover_share(epoch, self.own_index, self.add_round_trips(timeout)).await {
                Ok(share) => {
                    tracing::info!(epoch = number, "recovered the share from peers");
                    return share;
                }
                Err(error) => {
                    tracing::warn!(epoch = number, "cannot recover the share yet: {error}")
                }
            }
            timeouts_s.rotate_left(1);
            self.setup.transport.start_timer(RUNNING_EXCHANGE_INTERVAL).await;
        }
    }

    fn create_client(&self) -> CommitteeClient {
        let (transport, nonce) = (self.setup.transport.clone(), self.setup.rng.lock().random());
        CommitteeClient {
            network: self.get_network(),
            key: self.get_identity().into(),
            transport,
            nonce,
        }
    }

    /// Extends `timeout` by twice the round trips of a request on a new connection.
    fn add_round_trips(&self, timeout: Duration) -> Duration {
        timeout + Duration::from_millis(8 * self.setup.genesis_network.genesis.timing.round_trip_ms)
    }
}
