//! `pelham connector`: the HTTP API that a bank runs for its own systems.

use std::{fmt, net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use pelham_client::{Client, ReadError};
use pelham_config::LogFormat;
use pelham_connector::http::{
    DEFAULT_MAX_PENDING_TRANSFERS, Scopes, Server, ServerOptions, TlsFiles, TokenFile,
};
use pelham_payments::{MAX_CONFIGURATION_AGE, Settler};
use pelham_runtime::{raise_descriptor_limit, start_logging_with_queue};
use pelham_types::AccountId;
use serde::Serialize;

use crate::{
    exit::Exit,
    session::ClientArguments,
    signals::{notify_on_hangup, wait_for_termination},
};

/// One block can end the requests of all connections at once.
const MAX_QUEUED_LOG_LINES: usize = 65_536;

const TOKEN_PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// The address to listen on. Any but a loopback address needs TLS.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8020")]
    listen: SocketAddr,
    /// The file of the token with all scopes, generated if missing [default: connector.token beside --config].
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The file of a token that can only read, generated if missing. Repeat it for more tokens.
    #[arg(long, value_name = "FILE")]
    read_token_file: Vec<PathBuf>,
    /// The file of a token with some of the scopes submit, read, metrics and control, such as
    /// metrics=prometheus.token, generated if missing. Repeat it for more tokens.
    #[arg(long, value_name = "SCOPE,...=FILE", value_parser = parse_token_file)]
    scoped_token_file: Vec<TokenFile>,
    /// The PEM certificate chain for TLS.
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The PEM private key for TLS, with mode 0600.
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// The PEM certificates of the authorities of which every caller needs a client certificate.
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_client_ca: Option<PathBuf>,
    /// The PEM revocation lists, one for each authority in a caller's chain.
    #[arg(long, value_name = "FILE", requires = "tls_client_ca")]
    tls_client_crl: Option<PathBuf>,
    /// Answer 429 while this many transfers await their outcomes.
    #[arg(
        long,
        value_name = "COUNT",
        default_value_t = DEFAULT_MAX_PENDING_TRANSFERS,
        value_parser = clap::value_parser!(u32).range(1..=1_000_000)
    )]
    max_pending_transfers: u32,
}

/// Printed once the address is bound.
#[derive(Serialize)]
struct Listening<'a> {
    member: AccountId,
    url: &'a str,
    token_file: &'a PathBuf,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let log_format = if arguments.client.output.json { LogFormat::Json } else { LogFormat::Text };
    let _log_writer = start_logging_with_queue(log_format, MAX_QUEUED_LOG_LINES);
    raise_descriptor_limit();
    let session = arguments.client.open_connector_session().await?;
    let default_token_file = arguments.client.config.with_file_name("connector.token");
    let token_file = &arguments.token_file.unwrap_or(default_token_file);
    let mut token_files = vec![TokenFile { path: token_file.clone(), scopes: Scopes::ALL }];
    let read_paths = arguments.read_token_file.into_iter();
    token_files.extend(read_paths.map(|path| TokenFile { path, scopes: Scopes::READ_ONLY }));
    token_files.extend(arguments.scoped_token_file);
    let options = ServerOptions {
        listen_address: arguments.listen,
        token_files,
        tls: (arguments.tls_certificate.zip(arguments.tls_key)).map(
            |(certificate_file, key_file)| TlsFiles {
                certificate_file,
                key_file,
                client_ca_file: arguments.tls_client_ca,
                client_crl_file: arguments.tls_client_crl,
            },
        ),
        max_pending_transfers: arguments.max_pending_transfers,
        outcome_timeout: session.options.receipt_timeout,
        read_timeout: session.options.read_timeout,
        logs_requests: true,
        unique_transaction_id: session.unique_transaction_id,
    };
    let server = Server::bind(session.client.clone(), &options)?;
    notify_on_hangup(server.get_reload_trigger())?;
    let url = server.get_url();
    session.output.print_value(&Listening { member: session.member, url, token_file })?;
    tokio::spawn(warn_of_missing_elements(session.build_settler(options.read_timeout)));
    let mut is_refused = false;
    let stop = async {
        tokio::select! {
            () = wait_for_termination() => {}
            () = probe_token(&session.client) => {}
            () = wait_for_revocation(&session.client) => is_refused = true,
        }
    };
    server.serve_until(stop).await;
    ensure!(!is_refused, "the key file has no current key: {}", ReadError::KeyRefused);
    Ok(Exit::Success)
}

fn parse_token_file(text: &str) -> anyhow::Result<TokenFile> {
    let (scopes, path) = (text.split_once('=').filter(|(_, path)| !path.is_empty()))
        .context("expected SCOPE,...=FILE, such as metrics=prometheus.token")?;
    Ok(TokenFile { path: path.into(), scopes: scopes.parse()? })
}

/// Logs each message type without a registered element, once the ledger answers.
async fn warn_of_missing_elements(settler: Settler) {
    if settler.begin_submission().get_client().get_member() == pelham_types::OPERATOR {
        return;
    }
    let elements = loop {
        match settler.begin_submission().fetch_elements().await {
            Ok(elements) => break elements,
            Err(_) => tokio::time::sleep(MAX_CONFIGURATION_AGE).await,
        }
    };
    for (type_name, _) in elements.iter().filter(|item| item.1.is_none()) {
        tracing::warn!(
            "no id element is registered for {type_name}, so each such message gets CH21; run \
             `pelham register UETR|TxId|EndToEndId --message-type {type_name}`"
        );
    }
}

/// Detects the failure and the recovery of a token, because an idle or unready connector has no payment to sign.
/// Never returns.
async fn probe_token(client: &Client) {
    let mut logged_failure = None;
    loop {
        if client.get_signer().check_availability().await.is_ok()
            && let Some(failure) = client.find_key_failure()
            && logged_failure.replace(failure.clone()).as_ref() != Some(&failure)
        {
            tracing::warn!("{failure}");
        }
        tokio::time::sleep(TOKEN_PROBE_INTERVAL).await;
    }
}

/// Connects for transfers meanwhile, so that gateways send each change to the configuration.
async fn wait_for_revocation(client: &Client) {
    tokio::select! {
        () = client.wait_until_connected() => client.wait_until_refused().await,
        () = client.wait_until_refused() => {}
    }
}

impl fmt::Display for Listening<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (member, url, token_file) = (self.member, self.url, self.token_file.display());
        writeln!(formatter, "the connector of member {member} listens on {url}; try:")?;
        write!(
            formatter,
            "  curl -H \"Authorization: Bearer $(cat {token_file})\" {url}/v1/balances"
        )
    }
}
