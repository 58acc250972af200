//! Tokens and certificates change without a restart, and a revoked one loses its connections.

use std::{
    fs::{self, File},
    io::Read,
    process::{Child, Command, Stdio},
};

use pelham_cluster::Signal;
use pelham_config::{PRIVATE_MODE, write_atomically};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer, DnType,
    IsCa, KeyIdMethod, KeyPair, RevokedCertParams, date_time_ymd,
};

use crate::{
    files::read_file,
    process::TestConnector,
    support::{TestCluster, wait_until},
};

struct Fixture {
    connector: TestConnector,
    cluster: TestCluster,
}

/// A curl process on `/v1/stream`.
struct EventStream(Child);

struct Authority(CertifiedIssuer<'static, KeyPair>);

impl Fixture {
    fn start(cluster: TestCluster, arguments: &str) -> Self {
        let mut command = cluster.build_client_command(0, &format!("connector {arguments}"));
        command.stderr(File::create(cluster.get_path("log")).unwrap());
        Self { connector: TestConnector::spawn(command), cluster }
    }

    fn build_curl_command(&self, path: &str, arguments: &str) -> Command {
        let mut command = Command::new("curl");
        command.current_dir(self.cluster.get_path("")).args(["--silent", "--noproxy", "*"]);
        command.args(arguments.split_whitespace()).arg(self.connector.url.clone() + path);
        command
    }

    /// Returns 0 if there is no response.
    fn fetch_status(&self, path: &str, arguments: &str) -> u16 {
        let arguments = format!("{arguments} --output /dev/null --write-out %{{http_code}}");
        let output = self.build_curl_command(path, &arguments).output().unwrap();
        String::from_utf8(output.stdout).unwrap().parse().unwrap()
    }

    fn wait_for_status(&self, arguments: &str, expected: u16) {
        wait_until(&format!("curl {arguments} gets {expected}"), || {
            (self.fetch_status("/openapi.json", arguments) == expected).then_some(())
        });
    }

    fn open_stream(&self, arguments: &str) -> EventStream {
        let arguments = format!("{arguments} --no-buffer --fail");
        let mut command = self.build_curl_command("/v1/stream?cursor=latest", &arguments);
        let mut stream = EventStream(command.stdout(Stdio::piped()).spawn().unwrap());
        stream.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        stream
    }

    fn wait_for_log(&self, text: &str) {
        let has_text = |line: &str| line.contains("access file is invalid") && line.contains(text);
        wait_until(text, || read_file(&self.cluster, "log").lines().any(has_text).then_some(()));
    }
}

impl EventStream {
    fn is_open(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }

    fn wait_until_closed(mut self) {
        wait_until("the stream is closed", || (!self.is_open()).then_some(()));
    }
}

impl Drop for EventStream {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

impl Authority {
    fn new(cluster: &TestCluster, name: &str) -> Self {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.distinguished_name.push(DnType::CommonName, name);
        let issuer =
            CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
        write_secret(cluster, name, &issuer.pem());
        Self(issuer)
    }

    /// Writes the certificate and its key to the file `name`.
    fn issue_certificate(&self, cluster: &TestCluster, name: &str, serial_number: u64) {
        let mut parameters = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        parameters.serial_number = Some(serial_number.into());
        let key = KeyPair::generate().unwrap();
        let certificate = parameters.signed_by(&key, &self.0).unwrap();
        write_secret(cluster, name, &(certificate.pem() + &key.serialize_pem()));
    }

    fn revoke_certificate(&self, cluster: &TestCluster, serial_number: u64) {
        let list = CertificateRevocationListParams {
            this_update: date_time_ymd(2020, 1, 1),
            next_update: date_time_ymd(2200, 1, 1),
            crl_number: serial_number.into(),
            issuing_distribution_point: None,
            revoked_certs: vec![RevokedCertParams {
                serial_number: serial_number.into(),
                revocation_time: date_time_ymd(2020, 1, 1),
                reason_code: None,
                invalidity_date: None,
            }],
            key_identifier_method: KeyIdMethod::Sha256,
        };
        write_secret(cluster, "crl", &list.signed_by(&self.0).unwrap().pem().unwrap());
    }
}

fn write_secret(cluster: &TestCluster, name: &str, content: &str) {
    write_atomically(&cluster.get_path(name), content.as_bytes(), PRIVATE_MODE).unwrap();
}

#[test]
fn a_replaced_or_deleted_token_loses_its_streams() {
    let cluster = TestCluster::start();
    let [old, new, reader] = ["a", "b", "c"].map(|letter| letter.repeat(32));
    write_secret(&cluster, "main", &old);
    write_secret(&cluster, "reader", &reader);
    let mut test = Fixture::start(cluster, "--token-file main --read-token-file reader");
    let [as_old, as_new, as_reader] = [&old, &new, &reader].map(|x| format!("--oauth2-bearer {x}"));
    let mut old_streams = ["--http1.1", "--http2-prior-knowledge"]
        .map(|x| test.open_stream(&format!("{as_old} {x}")));
    let mut reader_stream = test.open_stream(&as_reader);

    write_secret(&test.cluster, "main", &format!("{old}\nshort"));
    test.wait_for_log("at least 32 printable characters");
    let metrics = test.connector.get_path("/metrics").expect_text(200);
    assert!(metrics.contains("\npelham_connector_invalid_access_files 1\n"), "{metrics}");

    write_secret(&test.cluster, "main", &format!("{old}\n{new}\n"));
    test.wait_for_status(&as_new, 200);
    assert!(old_streams.iter_mut().all(EventStream::is_open));

    write_secret(&test.cluster, "main", &new);
    test.connector.process.send_signal(Signal::HUP);
    old_streams.into_iter().for_each(EventStream::wait_until_closed);
    assert_eq!(test.fetch_status("/openapi.json", &as_old), 401);
    assert!(reader_stream.is_open());

    fs::remove_file(test.cluster.get_path("reader")).unwrap();
    reader_stream.wait_until_closed();
    assert_eq!(test.fetch_status("/openapi.json", &as_reader), 401);
    assert_eq!(test.fetch_status("/openapi.json", &as_new), 200);

    let new_stream = test.open_stream(&as_new);
    write_secret(&test.cluster, "main", "");
    new_stream.wait_until_closed();
    assert_eq!(test.fetch_status("/openapi.json", &as_new), 401);
}

#[test]
fn mutual_tls_follows_the_certificates_and_their_revocation() {
    let cluster = TestCluster::start();
    let [authority, successor] = ["ca", "next-ca"].map(|name| Authority::new(&cluster, name));
    for (name, serial_number) in [("server", 1), ("first", 2), ("second", 3)] {
        authority.issue_certificate(&cluster, name, serial_number);
    }
    successor.issue_certificate(&cluster, "stranger", 4);
    authority.revoke_certificate(&cluster, 99);
    let arguments =
        "--tls-certificate server --tls-key server --tls-client-ca ca --tls-client-crl crl";
    let test = Fixture::start(cluster, arguments);
    let anonymous = format!(
        "--cacert ca --oauth2-{}",
        test.connector.authorization.replace("Bearer", "bearer")
    );
    let [first, second, stranger] =
        ["first", "second", "stranger"].map(|name| format!("{anonymous} --cert {name}"));
    for (path, arguments, expected) in [
        ("/v1/balances", &*first, 200),
        ("/v1/balances", &*anonymous, 401),
        ("/v1/balances", &*stranger, 0),
        ("/v1/balances", "--cacert ca --cert first", 401),
        ("/healthz", "--cacert ca", 200),
    ] {
        assert_eq!(test.fetch_status(path, arguments), expected, "{path} {arguments}");
    }
    let first_streams = ["--http1.1", "--http2"].map(|x| test.open_stream(&format!("{first} {x}")));
    let mut second_stream = test.open_stream(&second);

    // An invalid certificate of the server delays no revocation.
    write_secret(&test.cluster, "server", "junk");
    authority.revoke_certificate(&test.cluster, 2);
    first_streams.into_iter().for_each(EventStream::wait_until_closed);
    test.wait_for_log("cannot use server");
    write_secret(&test.cluster, "crl", "");
    test.wait_for_log("cannot use crl");
    assert_eq!([&first, &second].map(|x| test.fetch_status("/v1/balances", x)), [0, 200]);

    successor.issue_certificate(&test.cluster, "server", 5);
    test.wait_for_status(&second.replace("--cacert ca", "--cacert next-ca"), 200);
    assert!(second_stream.is_open());

    write_secret(&test.cluster, "ca", &successor.0.pem());
    successor.revoke_certificate(&test.cluster, 99);
    second_stream.wait_until_closed();
    test.wait_for_status(&stranger, 200);
}
