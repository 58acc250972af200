//! What all client commands share: their options, and a client built from `client.toml`.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use pelham_client::{Client, ClientOptions, KeyLoader, ReadError, ReadOptions};
use pelham_config::{ClientConfig, CsvConfig, load_network, load_secret};
use pelham_iso20022::Routing;
use pelham_payments::{HeightTracker, Settler, message::get_routing};
use pelham_signer::{Signer, TokenError};
use pelham_types::{
    AccountId, CertifiedConfiguration, ClientKeys, Configuration, Currency, CurrencyCode, Height,
    Network, OPERATOR, ValidatorIndex, client_protocol::OBSERVER, input::parse_member,
};

use crate::{
    exit::Exit,
    output::{Output, print_note},
    signals::{cancel_on_termination, run_until_termination},
};

/// The longest wait of a connector for the configuration, if the genesis lists its account.
const CONNECTOR_START_TIMEOUT: Duration = Duration::from_secs(2);

/// The wait for receipts that are in flight when the validators refuse the member's key.
const REFUSAL_DELAY: Duration = Duration::from_secs(1);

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
    /// Ask only the observer at observer_address in client.toml.
    #[arg(long, conflicts_with = "validator")]
    observer: bool,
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
    pub csv: CsvConfig,
    pub unique_transaction_id: bool,
    /// Why no certified configuration could be read. `configuration` is then that of the genesis,
    /// on which nothing is sent or refused.
    outage: Option<ReadError>,
    /// The time spent waiting for the configuration.
    start_delay: Duration,
}

/// The content of a client's files.
pub struct ClientFiles {
    pub network: Arc<Network>,
    pub keys: ClientKeys,
    pub genesis_file: PathBuf,
    pub key_file: PathBuf,
    pub options: ClientOptions,
    csv: CsvConfig,
    unique_transaction_id: bool,
}

impl ReadArguments {
    pub fn to_options(&self) -> ReadOptions {
        let validator = self.observer.then_some(OBSERVER).or(self.validator);
        ReadOptions { validator, min_height: self.min_height }
    }
}

impl ClientArguments {
    /// Loads the files, and reads the newest configuration.
    pub async fn open_session(&self) -> anyhow::Result<Session> {
        self.open_session_through(None).await
    }

    /// Like [`Self::open_session`], but needs no other validator than one that `read` names.
    pub async fn open_read_session(&self, read: &ReadArguments) -> anyhow::Result<Session> {
        self.open_session_through(read.to_options().validator).await
    }

    /// Like [`Self::open_session`], but waits as long as for an outcome. If no configuration arrives,
    /// the session's submissions send nothing, and report their outcomes as unknown.
    pub async fn open_payment_session(&self) -> anyhow::Result<Session> {
        let files = self.load_files().await?;
        let started_at = Instant::now();
        let result =
            run_until_termination(files.retry_connection(files.options.receipt_timeout)).await?;
        let start_delay = started_at.elapsed();
        let build_error =
            || ReadError::Timeout { timeout: start_delay, cause: "interrupted".into() };
        let session =
            self.build_optional_session(result.unwrap_or_else(|| Err(build_error())), files)?;
        Ok(Session { start_delay, ..session })
    }

    /// Like [`Self::open_payment_session`] for a connector, which also starts during an outage. It
    /// checks each request against a recent configuration.
    pub async fn open_connector_session(&self) -> anyhow::Result<Session> {
        let files = self.load_files().await?;
        let timeout = match files.network.genesis_configuration.find_owner(&files.keys) {
            Some(_) => files.options.read_timeout.min(CONNECTOR_START_TIMEOUT),
            None => files.options.read_timeout,
        };
        self.build_optional_session(files.retry_connection(timeout).await, files)
    }

    /// Like [`Self::open_session`], but only for an operator.
    pub async fn open_operator_session(&self) -> anyhow::Result<Session> {
        self.open_session().await?.require_operator()
    }

    /// Like [`Self::open_payment_session`], but only for an operator.
    pub async fn open_funding_session(&self) -> anyhow::Result<Session> {
        self.open_payment_session().await?.require_operator()
    }

    /// Like [`Self::open_payment_session`], but refuses the operator.
    pub async fn open_member_session(&self) -> anyhow::Result<Session> {
        self.open_payment_session().await?.require_member()
    }

    pub async fn load_files(&self) -> anyhow::Result<ClientFiles> {
        let ClientConfig {
            genesis_file,
            key_file,
            observer_address,
            csv,
            unique_transaction_id,
            ..
        } = ClientConfig::load(&self.config)?;
        let network = load_network(&genesis_file)?;
        let keys = select_available_key(load_secret(&key_file)?).await?;
        let path = key_file.clone();
        let key_loader = Some(KeyLoader::new(move || load_secret(&path).ok()));
        let mut options =
            ClientOptions { key_loader, observer_address, ..ClientOptions::default() };
        if let Some(timeout) = self.timeout.map(Duration::from_secs) {
            (options.receipt_timeout, options.read_timeout) = (timeout, timeout);
        }
        Ok(ClientFiles {
            network,
            keys,
            genesis_file,
            key_file,
            options,
            csv,
            unique_transaction_id,
        })
    }

    async fn open_session_through(
        &self,
        validator: Option<ValidatorIndex>,
    ) -> anyhow::Result<Session> {
        let files = self.load_files().await?;
        let client = files.connect_client(validator).await;
        Ok(self.build_session(client.map_err(|error| files.explain_error(error))?, files))
    }

    /// After a timeout of `connection`, a member of the genesis gets a session without a configuration.
    fn build_optional_session(
        &self,
        connection: Result<Client, ReadError>,
        files: ClientFiles,
    ) -> anyhow::Result<Session> {
        let ClientFiles { network, keys, options, .. } = &files;
        match (connection, network.genesis_configuration.find_owner(keys)) {
            (Ok(client), _) => Ok(self.build_session(client, files)),
            (Err(error @ ReadError::Timeout { .. }), Some(member)) => {
                let client = Client::new(network.clone(), member, keys.clone(), options.clone())?;
                Ok(Session { outage: Some(error), ..self.build_session(client, files) })
            }
            (Err(error), _) => Err(files.explain_error(error)),
        }
    }

    fn build_session(&self, client: Client, files: ClientFiles) -> Session {
        Session {
            network: client.get_network().clone(),
            configuration: client.get_configuration(),
            member: client.get_member(),
            // The file may have gained the current key while the client connected.
            keys: load_secret(&files.key_file).unwrap_or(files.keys),
            client,
            output: self.output,
            options: files.options,
            csv: files.csv,
            unique_transaction_id: files.unique_transaction_id,
            outage: None,
            start_delay: Duration::ZERO,
        }
    }
}

impl ClientFiles {
    async fn connect_client(&self, validator: Option<ValidatorIndex>) -> Result<Client, ReadError> {
        let Self { network, keys, options, .. } = self;
        Client::connect_through(network.clone(), keys.clone(), options.clone(), validator).await
    }

    async fn retry_connection(&self, timeout: Duration) -> Result<Client, ReadError> {
        let mut cause = "too few validators answered".to_owned();
        let connect = async {
            loop {
                match self.connect_client(None).await {
                    Err(ReadError::Timeout { cause: last_cause, .. }) => cause = last_cause,
                    result => return result,
                }
            }
        };
        let result = tokio::time::timeout(timeout, connect).await;
        result.unwrap_or(Err(ReadError::Timeout { timeout, cause }))
    }

    fn explain_error(&self, error: ReadError) -> anyhow::Error {
        let context = match error {
            ReadError::KeyRefused => {
                format!("cannot find the account of {}", self.key_file.display())
            }
            _ => match self.keys.iter().find_map(|key| Signer::new(key).get_last_failure()) {
                Some(failure) => format!("cannot read the ledger's configuration ({failure})"),
                None => "cannot read the ledger's configuration".into(),
            },
        };
        convert_read_error(error).context(context)
    }
}

impl Session {
    pub fn get_configuration(&self) -> &Configuration {
        &self.configuration
    }

    /// Returns the members, and the indirect participants at the network's time.
    pub async fn read_routing(&self) -> anyhow::Result<Routing<'_>> {
        if !self.configuration.directory.is_empty() && self.outage.is_none() {
            let time_ms = self.client.read_network_time_ms().await.map_err(convert_read_error);
            time_ms.context("nothing was sent, because the network's business date is unknown")?;
        }
        Ok(get_routing(&self.client, &self.configuration))
    }

    /// Fails with [`Exit::Unknown`] if the session has no certified configuration.
    pub fn require_configuration(&self) -> anyhow::Result<()> {
        let error = self.outage.clone().map(convert_read_error);
        error.map_or(Ok(()), |error| Err(error.context("cannot read the ledger's configuration")))
    }

    /// Returns `refusal`, which may depend on the configuration, if that is certified.
    pub fn qualify_refusal(&self, refusal: anyhow::Error) -> anyhow::Error {
        let Some(outage) = &self.outage else { return refusal };
        Exit::Unknown.wrap_error(anyhow!(
            "cannot read the ledger's configuration ({outage}), so run the command again; with the \
             members and currencies of the genesis it would fail: {refusal:#}"
        ))
    }

    /// Refuses the operator, whose payments would create money.
    pub fn require_member(self) -> anyhow::Result<Self> {
        ensure!(
            self.member != OPERATOR,
            "--config names the operator, who has no account; use `pelham fund`, or a member's \
             client.toml"
        );
        Ok(self)
    }

    fn require_operator(self) -> anyhow::Result<Self> {
        ensure!(
            self.member == OPERATOR,
            "only the settlement operator funds, defunds and changes the network, but --config names \
             member {}; a local cluster has the operator's file at DIR/operator/client.toml",
            self.member
        );
        Ok(self)
    }

    /// Replaces the configuration with the newest one from no lower than `min_height`.
    pub async fn update_configuration(
        &mut self,
        min_height: Height,
    ) -> anyhow::Result<CertifiedConfiguration> {
        let certified =
            self.client.fetch_configuration(ReadOptions { validator: None, min_height });
        let certified = certified.await.map_err(convert_read_error)?;
        self.configuration = certified.configuration.clone();
        Ok(certified)
    }

    /// Finds a member by index, BIC or clearing-system id.
    pub fn find_member(&self, text: &str) -> anyhow::Result<AccountId> {
        parse_member(self.get_configuration(), text).map_err(|x| self.qualify_refusal(x.into()))
    }

    /// Returns a settler whose submissions end on a termination signal.
    pub fn create_settler(&self) -> anyhow::Result<Settler> {
        let mut settler =
            self.build_settler(self.options.receipt_timeout).with_start_delay(self.start_delay);
        if let Some(outage) = &self.outage {
            print_note(format_args!("note: nothing is sent without the configuration: {outage}"));
            settler = settler.with_aborted_submissions();
        }
        cancel_on_termination(&settler)?;
        Ok(settler)
    }

    /// Returns a settler whose submissions end after `timeout`, or once the validators refuse the key.
    /// It handles no signal, so a command that sends anything needs [`Self::create_settler`].
    pub fn build_settler(&self, timeout: Duration) -> Settler {
        let settler = Settler::new(self.client.clone(), timeout)
            .with_unique_transaction_id(self.unique_transaction_id);
        tokio::spawn(cancel_on_refusal(self.client.clone(), settler.clone()));
        settler
    }

    /// Fails with a usage error if the ledger has not reached `height`.
    pub async fn check_height(
        &self,
        height: Option<Height>,
        read: &ReadArguments,
    ) -> anyhow::Result<()> {
        let heights =
            HeightTracker::new(self.client.clone()).with_validator(read.to_options().validator);
        heights.check_height(height.unwrap_or(0)).await.map_err(convert_read_error)
    }

    /// Finds a currency of the configuration.
    pub fn find_currency(&self, code: CurrencyCode) -> anyhow::Result<Currency> {
        let configuration = self.get_configuration();
        let (_, currency) = configuration.find_currency(code).ok_or_else(|| {
            let codes: Vec<_> = configuration.currencies.iter().map(|known| known.code).collect();
            self.qualify_refusal(anyhow!(
                "the network does not settle {code}; its currencies are {codes:?}"
            ))
        })?;
        Ok(currency)
    }
}

/// Fails if the current key's token cannot sign, unless the file has a pending key that can. The
/// operators may have installed that one in place of a lost token.
async fn select_available_key(mut keys: ClientKeys) -> Result<ClientKeys, TokenError> {
    let Err(error) = Signer::new(keys.get_current()).check_availability().await else {
        return Ok(keys);
    };
    for (index, key) in keys.get_pending().to_vec().into_iter().enumerate().rev() {
        if Signer::new(&key).check_availability().await.is_ok() {
            print_note(format_args!("note: trying the key {}: {error}", key.get_public_key()));
            keys.swap_pending(index);
            return Ok(keys);
        }
    }
    Err(error)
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
    let cause = client.explain_unknown_outcome().map(String::from);
    if let Some(cause) = client.find_key_failure().or(cause) {
        print_note(format_args!("note: {cause}"));
    }
}

async fn cancel_on_refusal(client: Client, settler: Settler) {
    client.wait_until_refused().await;
    tokio::time::sleep(REFUSAL_DELAY).await;
    print_note(format_args!("note: nothing more is sent: {}", ReadError::KeyRefused));
    settler.cancel_submissions();
}
