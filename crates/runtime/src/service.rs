//! The listener on the service address, which tells peers from clients by their keys.

use std::{net::IpAddr, sync::Arc};

use pelham_gateway::Gateway;
use pelham_resharing::Membership;
use pelham_sync::SyncService;
use pelham_tls::{
    Identity, NetworkError, PublicKey,
    stream::{Listener, Protocol},
};
use pelham_types::{AccountId, Configuration, OPERATOR, ValidatorIndex};

use crate::{
    committee::{CommitteeServer, LocalMember, Role},
    status::{SharedStatus, start_service_probes},
};

/// Who has authenticated.
#[derive(Clone, Copy)]
enum Caller {
    Validator(ValidatorIndex),
    Client(AccountId),
}

pub(crate) struct Service {
    listener: Listener,
    identity: Identity,
    membership: Arc<Membership>,
    committee_server: Arc<CommitteeServer>,
}

impl Service {
    pub async fn bind(
        address: &str,
        identity: &Identity,
        member: &LocalMember,
    ) -> Result<Self, NetworkError> {
        Ok(Self {
            listener: Listener::bind(address, identity, Vec::new()).await?,
            identity: identity.clone(),
            membership: member.membership.clone(),
            committee_server: member.server.clone(),
        })
    }

    pub fn get_local_ip(&self) -> IpAddr {
        self.listener.get_local_address().ip()
    }

    /// Serves each connection in its own task. The listener bounds their number, and allows the
    /// keys that the ledger's configuration lists as current. It also probes the peers' listeners.
    pub async fn serve_connections(
        mut self,
        sync: Arc<SyncService>,
        gateway: Arc<Gateway>,
        status: Arc<SharedStatus>,
    ) {
        start_service_probes(&status, &self.identity, Some(self.get_local_ip()));
        let (mut configurations, mut callers) = (gateway.watch_configuration(), Vec::new());
        let mut networks = self.membership.watch_network();
        configurations.mark_changed();
        // Until the validator has caught up, it has the keys of an old block.
        let own_status = status.clone();
        self.listener.set_refusal_condition(move || own_status.is_serving());
        loop {
            let accepted = tokio::select! {
                biased;
                Ok(()) = configurations.changed() => None,
                Ok(()) = networks.changed() => None,
                accepted = self.listener.accept_any_key() => Some(accepted),
            };
            let Some((key_index, connection)) = accepted else {
                let keys;
                (callers, keys) = self.list_callers(&configurations.borrow_and_update());
                self.listener.set_allowed_keys(keys);
                sync.set_epoch(self.membership.get_network().epoch.clone());
                sync.keep_connections_open();
                continue;
            };
            let caller = key_index.map(|index| callers[index]);
            let Some(caller) = caller.filter(|_| connection.get_protocol() == Protocol::Stream)
            else {
                let role = match caller {
                    Some(Caller::Validator(index)) => Role::Validator(index),
                    Some(Caller::Client(OPERATOR)) => Role::Operator,
                    Some(Caller::Client(_)) => continue,
                    None => Role::Unlisted,
                };
                self.committee_server.serve_connection(connection, role);
                continue;
            };
            if let (Caller::Client(member), Some(version)) = (caller, connection.get_peer_release())
            {
                status.versions.lock().record_client(member, version);
            }
            match caller {
                Caller::Validator(peer) => {
                    let sync = sync.clone();
                    tokio::spawn(async move { sync.serve_connection(peer, connection).await });
                }
                Caller::Client(member) => {
                    let gateway = gateway.clone();
                    tokio::spawn(async move { gateway.serve_connection(member, connection).await });
                }
            }
        }
    }

    /// Validators come first, so a client key that equals a validator's cannot displace it.
    fn list_callers(&self, configuration: &Configuration) -> (Vec<Caller>, Vec<PublicKey>) {
        let network = self.membership.get_network();
        let validators =
            (network.epoch.validator_set.iter_validators()).map(|(index, validator_info)| {
                (Caller::Validator(index), validator_info.validator_key.0)
            });
        let clients =
            iter_client_keys(configuration).map(|(owner, key)| (Caller::Client(owner), key));
        validators.chain(clients).unzip()
    }
}

/// Iterates over the keys that may connect as clients, each with its account.
pub(crate) fn iter_client_keys(
    configuration: &Configuration,
) -> impl Iterator<Item = (AccountId, PublicKey)> {
    (configuration.iter_keys())
        .filter(|(_, record)| record.revoked_height.is_none())
        .map(|(owner, record)| (owner, record.key.0))
}
