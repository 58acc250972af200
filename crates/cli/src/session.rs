//! What all client commands share: their options, and a client built from `client.toml`.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, anyhow, ensure};
use pelham_client::{Client, ClientOptions, ReadError, ReadOptions};
use pelham_config::{ClientConfig, load_network, load_secret};
use pelham_payments::{HeightTracker, Settler};
use pelham_types::{
    AccountId, ClientKeys, Configuration, Currency, CurrencyCode, Height, Network, OPERATOR,
    ValidatorIndex, input::parse_member,
};

use crate::{exit::Exit, output::Output, signals::cancel_on_termination};

/// The options of every client command.
#[derive(clap::Args)]
pub struct ClientArguments {
    /// The member's client.toml.
    #[arg(long, value_name = "FILE", env = "PELHAM_CONFIG")]
    pub config: PathBuf,
    /// Give up after this long [default: 60 for an outcome, 10 for a read].
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub timeout: Option<u64>,
    #[command(flatten)]
    pub output: Output,
}

/// The options of every certified read.
#[derive(clap::Args)]
pub struct ReadArguments {
    /// Ask only this validator.
    #[arg(long, value_name = "INDEX")]
    validator: Option<ValidatorIndex>,
    /// Accept no answer from below this height.
    #[arg(long, value_name = "HEIGHT", default_value_t = 0)]
    min_height: Height,
}

/// A client, and the network that it belongs to.
pub struct Session {
    pub client: Client,
    pub network: Arc<Network>,
    configuration: Arc<Configuration>,
    pub member: AccountId,
    pub keys: ClientKeys,
    pub output: Output,
    pub options: ClientOptions,
}

impl ReadArguments {
    pub fn to_options(&self) -> ReadOptions {
        ReadOptions { validator: self.validator, min_height: self.min_height }
    }
}

impl ClientArguments {
    /// Loads the files, and the ledger's configuration if the network answers.
    pub async fn open_session(&self) -> anyhow::Result<Session> {
        let config = ClientConfig::load(&self.config)?;
        let (network, keys): (_, ClientKeys) =
            (load_network(&config.genesis_file)?, load_secret(&config.key_file)?);
        let mut options = ClientOptions::default();
        if let Some(timeout) = self.timeout.map(Duration::from_secs) {
            (options.receipt_timeout, options.read_timeout) = (timeout, timeout);
        }
        let client = (Client::connect(network, keys.clone(), options.clone()).await)
            .map_err(convert_read_error)
            .with_context(|| format!("cannot find the account of {}", config.key_file.display()))?;
        client.follow_rotations(move || load_secret(&config.key_file).ok());
        let (network, member) = (client.get_network().clone(), client.get_member());
        let configuration = client.get_configuration();
        Ok(Session { client, keys, configuration, network, member, output: self.output, options })
    }

    /// Like [`Self::open_funding_session`], but never with an old configuration.
    pub async fn open_operator_session(&self) -> anyhow::Result<Session> {
        let session = self.open_funding_session().await?;
        let certified = session.client.fetch_configuration(ReadOptions::default()).await;
        Ok(Session {
            configuration: certified.map_err(convert_read_error)?.configuration,
            ..session
        })
    }

    /// Like [`Self::open_session`], but only for an operator.
    pub async fn open_funding_session(&self) -> anyhow::Result<Session> {
        let session = self.open_session().await?;
        ensure!(
            session.member == OPERATOR,
            "only the settlement operator funds, defunds and changes the network, but --config names \
             member {}; a local cluster has the operator's file at DIR/operator/client.toml",
            session.member
        );
        Ok(session)
    }

    /// Like [`Self::open_session`], but refuses the operator, whose payments would create money.
    pub async fn open_member_session(&self) -> anyhow::Result<Session> {
        let session = self.open_session().await?;
        ensure!(
            session.member != OPERATOR,
            "--config names the operator, who has no account; use `pelham fund`, or a member's \
             client.toml"
        );
        Ok(session)
    }
}

impl Session {
    pub fn get_configuration(&self) -> &Configuration {
        &self.configuration
    }

    /// Finds a member by index, BIC or clearing-system id.
    pub fn find_member(&self, text: &str) -> anyhow::Result<AccountId> {
        Ok(parse_member(self.get_configuration(), text)?)
    }

    /// Returns a settler whose submissions end on a termination signal.
    pub fn create_settler(&self) -> anyhow::Result<Settler> {
        let settler = Settler::new(self.client.clone(), self.options.receipt_timeout);
        cancel_on_termination(&settler)?;
        Ok(settler)
    }

    /// Fails with a usage error if the ledger has not reached `height`.
    pub async fn check_height(&self, height: Option<Height>) -> anyhow::Result<()> {
        let heights = HeightTracker::new(self.client.clone());
        heights.check_height(height.unwrap_or(0)).await.map_err(convert_read_error)
    }

    /// Finds a currency of the configuration.
    pub fn find_currency(&self, code: CurrencyCode) -> anyhow::Result<Currency> {
        let configuration = self.get_configuration();
        let (_, currency) = configuration.find_currency(code).ok_or_else(|| {
            let codes: Vec<_> = configuration.currencies.iter().map(|known| known.code).collect();
            anyhow!("the network does not settle {code}; its currencies are {codes:?}")
        })?;
        Ok(currency)
    }
}

/// Gives a failed read its exit code.
pub fn convert_read_error(error: ReadError) -> anyhow::Error {
    match error {
        ReadError::InvalidRequest { .. }
        | ReadError::UnknownValidator(_)
        | ReadError::KeyRefused => error.into(),
        _ => Exit::Unknown.wrap_error(error),
    }
}

/// Prints the cause of recent unknown outcomes, if a validator named one.
pub fn explain_unknown_outcomes(client: &Client) {
    if let Some(cause) = client.explain_unknown_outcome() {
        crate::output::print_note(format_args!("note: {cause}"));
    }
}
