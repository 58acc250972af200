//! A caller's access ends with the expiry or the revocation of any certificate in its chain.

use pelham_config::{PRIVATE_MODE, write_atomically};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer,
    CrlDistributionPoint, CrlIssuingDistributionPoint, DnType, IsCa, KeyIdMethod, KeyPair,
    RevokedCertParams, date_time_ymd,
};
use tempfile::TempDir;

use super::*;

type Certificate = CertifiedIssuer<'static, KeyPair>;

struct Fixture {
    files: TlsFiles,
    state: TlsState,
    _directory: TempDir,
}

fn issue_certificate(
    serial_number: u64,
    issuer: Option<&Certificate>,
    is_authority: bool,
    expiry_year: i32,
) -> Certificate {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(DnType::CommonName, serial_number.to_string());
    parameters.serial_number = Some(serial_number.into());
    parameters.not_after = date_time_ymd(expiry_year, 1, 1);
    parameters.use_authority_key_identifier_extension = issuer.is_some();
    if is_authority {
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    }
    let key = KeyPair::generate().unwrap();
    match issuer {
        Some(issuer) => CertifiedIssuer::signed_by(parameters, key, issuer).unwrap(),
        None => CertifiedIssuer::self_signed(parameters, key).unwrap(),
    }
}

fn issue_list(issuer: &Certificate, number: u64, uri: Option<&str>, revoked: &[u64]) -> String {
    let build_entry = |serial_number: &u64| RevokedCertParams {
        serial_number: (*serial_number).into(),
        revocation_time: date_time_ymd(2020, 1, 1),
        reason_code: None,
        invalidity_date: None,
    };
    let list = CertificateRevocationListParams {
        this_update: date_time_ymd(2020, 1, 1),
        next_update: date_time_ymd(2400, 1, 1),
        crl_number: number.into(),
        issuing_distribution_point: uri.map(|uri| CrlIssuingDistributionPoint {
            distribution_point: CrlDistributionPoint { uris: vec![uri.into()] },
            scope: None,
        }),
        revoked_certs: revoked.iter().map(build_entry).collect(),
        key_identifier_method: KeyIdMethod::Sha256,
    };
    list.signed_by(issuer).unwrap().pem().unwrap()
}

fn write_file(path: &Path, content: &str) {
    write_atomically(path, content.as_bytes(), PRIVATE_MODE).unwrap();
}

fn write_identity(path: &Path, expiry_year: i32) {
    let identity = issue_certificate(99, None, false, expiry_year);
    write_file(path, &(identity.pem() + &identity.key().serialize_pem()));
}

impl Fixture {
    fn new(authorities: &str, lists: Option<&str>) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let [identity_file, ca_file, crl_file] =
            ["server", "ca", "crl"].map(|x| directory.path().join(x));
        write_identity(&identity_file, 2400);
        write_file(&ca_file, authorities);
        write_file(&crl_file, lists.unwrap_or_default());
        let files = TlsFiles {
            certificate_file: identity_file.clone(),
            key_file: identity_file,
            client_ca_file: Some(ca_file),
            client_crl_file: lists.map(|_| crl_file),
        };
        Self { state: TlsState::load(&files).unwrap(), files, _directory: directory }
    }

    fn accepts_chain(&self, chain: &[&Certificate]) -> bool {
        !self.state.is_chain_refused(&Vec::from_iter(chain.iter().map(|x| x.der().clone())))
    }
}

#[test]
fn each_current_list_of_an_authority_counts_in_any_order() {
    let root = issue_certificate(1, None, true, 2400);
    let [first, second] = [2, 3].map(|number| issue_certificate(number, Some(&root), false, 2400));
    let build_list = |number, uri, revoked: &[u64]| issue_list(&root, number, uri, revoked);
    for (mut lists, expected) in [
        ([build_list(1, None, &[]), build_list(2, None, &[2])], [false, true]),
        // The newer list releases a hold.
        ([build_list(255, None, &[2]), build_list(256, None, &[3])], [true, false]),
        ([build_list(1, None, &[]), build_list(1, None, &[2])], [false, true]),
        (
            [build_list(2, Some("http://a"), &[]), build_list(1, Some("http://b"), &[2])],
            [false, true],
        ),
    ] {
        for _ in 0..2 {
            let test = Fixture::new(&root.pem(), Some(&lists.concat()));
            assert_eq!([&first, &second].map(|leaf| test.accepts_chain(&[leaf])), expected);
            lists.reverse();
        }
    }
}

#[test]
fn each_key_of_a_renewed_authority_has_its_own_list() {
    let roots = [(); 2].map(|()| issue_certificate(1, None, true, 2400));
    let leaves = [0, 1].map(|index| issue_certificate(2, Some(&roots[index]), false, 2400));
    let leaves = leaves.each_ref();
    let authorities = roots[0].pem() + &roots[1].pem();
    let build_list = |index: usize, revoked: &[u64]| issue_list(&roots[index], 1, None, revoked);
    for (lists, expected) in [
        (build_list(0, &[]) + &build_list(1, &[]), [true, true]),
        (build_list(0, &[]) + &build_list(1, &[2]), [true, false]),
        (build_list(0, &[2]) + &build_list(1, &[]), [false, true]),
        (build_list(0, &[]), [true, false]),
    ] {
        let test = Fixture::new(&authorities, Some(&lists));
        assert_eq!(leaves.map(|leaf| test.accepts_chain(&[leaf])), expected);
    }
}

#[test]
fn a_revoked_authority_and_its_subordinates_admit_nobody() {
    let root = issue_certificate(1, None, true, 2400);
    let middle = issue_certificate(2, Some(&root), true, 2400);
    let issuer = issue_certificate(3, Some(&middle), true, 2400);
    let [leaf, other] =
        [(4, &issuer), (5, &root)].map(|x| issue_certificate(x.0, Some(x.1), false, 2400));
    for authorities in
        [root.pem(), root.pem() + &middle.pem(), issuer.pem() + &middle.pem() + &root.pem()]
    {
        for revoked in [0, 2, 3] {
            let lists = [&root, &middle, &issuer].map(|x| issue_list(x, 1, None, &[revoked]));
            let test = Fixture::new(&authorities, Some(&lists.concat()));
            assert_eq!(test.accepts_chain(&[&leaf, &issuer, &middle]), revoked == 0);
            assert!(test.accepts_chain(&[&other]));
        }
    }
}

#[test]
fn an_authority_expires_without_a_reload() {
    for [root_year, issuer_year] in [[2300, 2400], [2400, 2300]] {
        let root = issue_certificate(1, None, true, root_year);
        let issuer = issue_certificate(2, Some(&root), true, issuer_year);
        let leaf = issue_certificate(3, Some(&issuer), false, 2400);
        let verifier = Fixture::new(&(issuer.pem() + &root.pem()), None).state.verifier.unwrap();
        for (year, expected) in [(2299, true), (2301, false), (2299, true)] {
            let time_s = date_time_ymd(year, 1, 1).unix_timestamp() as u64;
            let now = UnixTime::since_unix_epoch(std::time::Duration::from_secs(time_s));
            assert_eq!(verifier.verify_client_cert(leaf.der(), &[], now).is_ok(), expected);
        }
    }
}

#[test]
fn removing_the_last_authority_revokes_it() {
    let root = issue_certificate(1, None, true, 2400);
    let leaf = issue_certificate(2, Some(&root), false, 2400);
    let mut test = Fixture::new(&root.pem(), Some(&issue_list(&root, 1, None, &[])));
    let path = test.files.client_ca_file.clone().unwrap();
    for content in [Some(""), Some("# removed\n"), None] {
        content.map_or_else(|| fs::remove_file(&path).unwrap(), |text| write_file(&path, text));
        assert_eq!(test.state.reload_files(&test.files).len(), 1);
        assert!(test.state.requires_certificate() && !test.accepts_chain(&[&leaf]));
        assert!(TlsState::load(&test.files).is_err());
        write_file(&path, &root.pem());
        assert!(test.state.reload_files(&test.files).is_empty() && test.accepts_chain(&[&leaf]));
    }
}

#[test]
fn an_expired_server_certificate_is_an_invalid_file() {
    let mut test = Fixture::new(&issue_certificate(1, None, true, 2400).pem(), None);
    write_identity(&test.files.certificate_file, 2020);
    let errors = test.state.reload_files(&test.files);
    assert!(matches!(&errors[..], [error] if error.to_string().contains("has expired")));
    assert!(!test.state.is_identity_expired());
}

#[test]
fn no_session_is_resumed_without_its_certificate() {
    let test = Fixture::new(&issue_certificate(1, None, true, 2400).pem(), None);
    let acceptor = test.state.build_acceptor();
    let config = acceptor.config();
    assert!(!config.session_storage.can_cache() && !config.ticketer.enabled());
}
