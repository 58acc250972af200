//! Creates a client whose account, key or timing the genesis may not list.

use std::sync::Arc;

use pelham_types::{ClientKeys, Network, OPERATOR, ValidatorIndex};

use crate::{Client, ClientOptions, ReadError, ReadOptions};

impl Client {
    /// Reads the newest configuration, and creates the client of the account that owns `keys`. It
    /// signs with the one that the ledger lists as current, so an interrupted rotation is harmless.
    ///
    /// Fails after `read_timeout` if fewer than f + 2k + 1 validators answer. [`Self::new`] needs none.
    pub async fn connect(
        network: Arc<Network>,
        keys: ClientKeys,
        options: ClientOptions,
    ) -> Result<Self, ReadError> {
        Self::connect_through(network, keys, options, None).await
    }

    /// Like [`Self::connect`]. With a `validator`, it needs only that one, and starts from that
    /// validator's configuration, which may be old.
    pub async fn connect_through(
        network: Arc<Network>,
        keys: ClientKeys,
        options: ClientOptions,
        validator: Option<ValidatorIndex>,
    ) -> Result<Self, ReadError> {
        // A validator identifies a reader by its key alone.
        let owner = network.genesis_configuration.find_owner(&keys);
        let member = owner.unwrap_or(OPERATOR);
        let probe = Self::start(network.clone(), member, owner, keys, options.clone())
            .or(Err(ReadError::KeyRefused))?;
        let read = probe.reader.fetch_first_configuration(ReadOptions { validator, min_height: 0 });
        let member = probe.endpoint.run_until_refused(read).await?;
        let retimed = network.with_timing(probe.get_configuration().timing);
        if Some(member) == owner && Arc::ptr_eq(&network, &retimed) {
            return Ok(probe);
        }
        let keys = probe.endpoint.get_credentials().cipher.get_keys();
        let client = Self::new(retimed, member, keys, options).or(Err(ReadError::KeyRefused))?;
        client.reader.inherit_state(&probe.reader);
        Ok(client)
    }
}
