//! Creates a client whose account, key or timing the genesis may not list.

use std::{future::ready, iter, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use pelham_types::{ClientKeys, Network, OPERATOR};
use tokio::time::{sleep, timeout};

use crate::{Client, ClientOptions, ReadError, ReadOptions};

/// The longest wait for the configuration by a client that can start without it.
const OPTIONAL_FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// The time after which all other keys are tried beside the first.
const OTHER_KEYS_DELAY: Duration = Duration::from_secs(1);

impl Client {
    /// Reads the newest configuration, and creates the client of the account that owns `keys`. It
    /// signs with the one that the ledger lists as current, so an interrupted rotation is harmless.
    ///
    /// If the network does not answer, a member of the genesis still gets a client.
    pub async fn connect(
        network: Arc<Network>,
        mut keys: ClientKeys,
        options: ClientOptions,
    ) -> Result<Self, ReadError> {
        let others = Vec::from_iter(keys.iter().skip(1).cloned());
        let order = iter::once(keys.get_current().clone()).chain(others.into_iter().rev());
        let candidates = Vec::from_iter(order.map(|key| {
            keys.rotate(key);
            keys.clone()
        }));
        let try_in_order = async {
            for keys in &candidates {
                match connect_with_current_key(&network, keys, &options, true).await {
                    Err(ReadError::KeyRefused) => {}
                    result => return result,
                }
            }
            Err(ReadError::KeyRefused)
        };
        // A refused key learns no new address, so too few validators may be known to confirm that.
        let try_others = async {
            sleep(OTHER_KEYS_DELAY).await;
            let try_keys = |keys| connect_with_current_key(&network, keys, &options, false);
            let attempts = FuturesUnordered::from_iter(candidates[1..].iter().map(try_keys));
            attempts.filter_map(|result| ready(result.ok())).next().await
        };
        tokio::select! {
            biased;
            result = try_in_order => result,
            Some(client) = try_others => Ok(client),
        }
    }
}

async fn connect_with_current_key(
    network: &Arc<Network>,
    keys: &ClientKeys,
    options: &ClientOptions,
    may_start_offline: bool,
) -> Result<Client, ReadError> {
    let create_client = |network, member| {
        Client::new(network, member, keys.clone(), options.clone()).or(Err(ReadError::KeyRefused))
    };
    let genesis_owner = network.genesis_configuration.find_owner(keys);
    // A validator identifies a reader by its key alone.
    let probe = create_client(network.clone(), genesis_owner.unwrap_or(OPERATOR))?;
    let fetch_timeout = OPTIONAL_FETCH_TIMEOUT.min(options.read_timeout);
    let read_timer = sleep(options.read_timeout);
    let fallback = async {
        _ = timeout(fetch_timeout, probe.endpoint.wait_until_unreachable()).await;
        // On a slow network, confirming a refusal takes longer than `fetch_timeout`.
        if probe.endpoint.has_key_refusal() {
            read_timer.await;
        }
    };
    let certified = tokio::select! {
        biased;
        () = fallback, if may_start_offline && genesis_owner.is_some() => return Ok(probe),
        result = probe.fetch_configuration(ReadOptions::default()) => result?,
    };
    let (member, _) = (certified.configuration.find_key(&keys.get_current().get_public_key()))
        .filter(|(_, record)| record.revoked_height.is_none())
        .ok_or(ReadError::KeyRefused)?;
    let retimed = network.with_timing(certified.configuration.timing);
    if member == probe.get_member() && Arc::ptr_eq(network, &retimed) {
        return Ok(probe);
    }
    let client = create_client(retimed, member)?;
    client.endpoint.adopt_configuration(&certified).await.or(Err(ReadError::KeyRefused))?;
    Ok(client)
}
