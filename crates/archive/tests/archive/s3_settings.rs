//! The trust anchors and write modes of an `s3://` archive, and the causes in its errors.

use std::{fs, net::SocketAddr, process::Command, sync::Arc};

use pelham_archive::{
    ArchiveBackend, RemoteBackend,
    s3_server::{S3Server, SECRET_KEY, ServerFault},
};
use pelham_storage::ArchiveFailure;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Runtime,
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{ServerConfig, crypto::aws_lc_rs},
};

fn open_backend(server: &S3Server, variables: &[(&str, &str)]) -> RemoteBackend {
    let overrides = variables.iter().map(|&(name, value)| (name.into(), value.into()));
    let environment = server.build_environment(SECRET_KEY).into_iter().chain(overrides);
    RemoteBackend::open(&server.get_url(), environment).unwrap()
}

fn assert_cause(backend: &RemoteBackend, expected: &str) {
    let range = ("key".to_owned(), 0..1);
    for error in [
        backend.create_object("key", "data".into()).unwrap_err(),
        backend.read_object("key").unwrap_err(),
        backend.probe_range(&range).unwrap_err(),
        backend.read_ranges(&range, &[]).unwrap_err(),
    ] {
        assert!(matches!(error, ArchiveFailure::Unavailable(_)), "{error}");
        assert!(error.to_string().contains(expected), "{expected}: {error}");
    }
}

/// Returns the address of a TLS proxy for `server`, and its self-signed certificate as PEM.
fn start_tls_proxy(runtime: &Runtime, server: &S3Server) -> (SocketAddr, String) {
    let [(_, endpoint), ..] = server.build_environment(SECRET_KEY);
    let target: SocketAddr = endpoint.strip_prefix("http://").unwrap().parse().unwrap();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let key = identity.signing_key.serialize_der().try_into().unwrap();
    let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = config.with_single_cert(vec![identity.cert.der().clone()], key).unwrap();
    let acceptor = TlsAcceptor::from(Arc::new(config));
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    runtime.spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let handshake = acceptor.accept(stream);
            tokio::spawn(async move {
                let mut client = handshake.await?;
                tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(target).await?)
                    .await
            });
        }
    });
    (address, identity.cert.pem())
}

#[test]
fn error_names_a_wrong_key_a_closed_port_and_an_absent_bucket() {
    let server = S3Server::start();
    assert_cause(&server.connect_client("wrong"), "SignatureDoesNotMatch");
    // The socket reserves its port, and does not listen.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let endpoint = format!("http://{}", socket.local_addr().unwrap());
    assert_cause(&open_backend(&server, &[("AWS_ENDPOINT_URL", &endpoint)]), "Connection refused");
    *server.fault.lock() = Some(ServerFault::AbsentBucket);
    assert_cause(&server.connect_client(SECRET_KEY), "NoSuchBucket");
}

#[test]
fn bundle_decides_which_server_is_trusted() {
    let (server, runtime) = (S3Server::start(), Runtime::new().unwrap());
    let (address, certificate) = start_tls_proxy(&runtime, &server);
    let (other_address, _) = start_tls_proxy(&runtime, &server);
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, certificate).unwrap();
    for name in ["AWS_CA_BUNDLE", "SSL_CERT_FILE"] {
        let connect_client = |address| {
            let (endpoint, path) = (format!("https://{address}"), file.path().to_str().unwrap());
            // An empty variable must not hide the other one.
            open_backend(
                &server,
                &[("AWS_ENDPOINT_URL", &endpoint), ("AWS_CA_BUNDLE", ""), (name, path)],
            )
        };
        connect_client(address).create_object(name, "data".into()).unwrap();
        assert_cause(&connect_client(other_address), "invalid peer certificate");
    }
}

#[test]
fn http_endpoint_needs_no_ca_store() {
    const TEST_NAME: &str = "s3_settings::http_endpoint_needs_no_ca_store";
    // The TLS library reads the location of the CA store from the process's environment.
    if std::env::var("SSL_CERT_FILE").as_deref() != Ok("/dev/null") {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", TEST_NAME]).env("SSL_CERT_FILE", "/dev/null");
        let output = command.env_remove("SSL_CERT_DIR").output().unwrap();
        return assert!(
            String::from_utf8_lossy(&output.stdout).contains(" 1 passed"),
            "{output:?}"
        );
    }
    let server = S3Server::start();
    server.connect_client(SECRET_KEY).create_object("key", "data".into()).unwrap();
}

#[test]
fn only_repeated_refusals_change_the_write_mode() {
    const HEADER: &str = "x-amz-checksum-sha256";
    let server = S3Server::start();
    let (backend, mut key_number) = (server.connect_client(SECRET_KEY), 0);
    let mut is_checksum_tried = |fault| {
        (*server.fault.lock(), key_number) = (fault, key_number + 1);
        backend.create_object(&key_number.to_string(), "data".into()).unwrap();
        std::mem::take(&mut *server.write_headers.lock())[0].contains_key(HEADER)
    };
    let refusal = Some(ServerFault::UnsupportedHeader(HEADER));
    for fault in [refusal, None, refusal, refusal, None, refusal, refusal, refusal] {
        assert!(is_checksum_tried(fault));
    }
    assert!(!is_checksum_tried(refusal));
}

#[test]
fn credentials_follow_their_file_and_survive_an_invalid_one() {
    let (server, file) = (S3Server::start(), tempfile::NamedTempFile::new().unwrap());
    let write_secret = |secret_key| {
        let lines = server.build_environment(secret_key).map(|(name, value)| name + "=" + &value);
        fs::write(&file, lines.join("\n")).unwrap();
    };
    let open_backend = |secret_key| {
        let environment = server.build_environment(secret_key);
        RemoteBackend::open_with_file(&server.get_url(), environment, Some(file.path())).unwrap()
    };
    write_secret("expired");
    let (following, overridden) = (open_backend("expired"), open_backend(SECRET_KEY));
    following.create_object("key", "data".into()).unwrap_err();
    overridden.create_object("key", "data".into()).unwrap();

    for secret_key in [SECRET_KEY, "", "a\u{7}"] {
        write_secret(secret_key);
        assert_eq!(following.read_object("key").unwrap(), "data");
    }
    fs::remove_file(&file).unwrap();
    following.read_object("key").unwrap();
    write_secret("expired");
    following.read_object("key").unwrap_err();

    // A process that replaces itself inherits the credentials of its first start.
    write_secret(SECRET_KEY);
    let (name, path) = pelham_archive::get_restart_variable().unwrap();
    let mut environment = Vec::from(server.build_environment("expired"));
    environment.push((name.into(), path.display().to_string()));
    let restarted =
        RemoteBackend::open_with_file(&server.get_url(), environment, Some(file.path()));
    restarted.unwrap().read_object("key").unwrap();
}
