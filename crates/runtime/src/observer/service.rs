//! Serves reads to the keys that the observed ledger lists as current.

use std::{net::SocketAddr, sync::Arc};

use pelham_execution::Store;
use pelham_gateway::{BundleSink, Gateway};
use pelham_tls::{Identity, NetworkError, stream::Listener};
use pelham_types::{AccountId, Digest, EncodedBundle, Height, Network, client_protocol::Refusal};

use super::ObserverStatus;
use crate::service::iter_client_keys;

/// Refuses every bundle.
struct ReadOnlySink(Arc<ObserverStatus>);

/// Clients verify each answer instead of the observer's key, so that is a new one at each start.
pub(super) async fn bind_listener(
    address: SocketAddr,
    network: &Network,
) -> Result<Listener, NetworkError> {
    let identity = Identity::new(&rand::random(), network.id.0);
    Listener::bind(&address.to_string(), &identity, Vec::new()).await
}

pub(super) fn start_service(
    listener: Listener,
    network: &Arc<Network>,
    store: &Arc<Store>,
    status: &Arc<ObserverStatus>,
) -> Arc<Gateway> {
    let sink = Arc::new(ReadOnlySink(status.clone()));
    let gateway = Gateway::new_for_observer(network.clone(), store.clone(), sink);
    tokio::spawn(serve_connections(listener, gateway.clone()));
    gateway
}

async fn serve_connections(mut listener: Listener, gateway: Arc<Gateway>) {
    let (mut configurations, mut members) = (gateway.watch_configuration(), Vec::new());
    configurations.mark_changed();
    loop {
        tokio::select! {
            biased;
            Ok(()) = configurations.changed() => {
                let keys;
                (members, keys) = iter_client_keys(&configurations.borrow_and_update()).unzip();
                listener.set_allowed_keys(keys);
            }
            (key_index, connection) = listener.accept() => {
                let (gateway, member) = (gateway.clone(), members[key_index]);
                tokio::spawn(async move { gateway.serve_connection(member, connection).await });
            }
        }
    }
}

impl BundleSink for ReadOnlySink {
    fn check_capacity(&self, _: AccountId, _: u64) -> Result<(), Refusal> {
        Err(Refusal::Invalid("an observer accepts no bundle".into()))
    }

    fn submit_bundle(&self, _: Arc<EncodedBundle>, _: Height, _: u64) -> Result<(), Refusal> {
        self.check_capacity(AccountId::default(), 0)
    }

    fn withdraw_bundle(&self, _: &Digest) {}

    fn is_ready(&self) -> bool {
        self.0.is_serving()
    }

    fn get_tick_ms(&self) -> u64 {
        0
    }
}
