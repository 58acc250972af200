//! The server's certificate, and the authorities of its callers' certificates.

use std::{
    fmt::Display,
    path::{Path, PathBuf},
    sync::Arc,
};

use pelham_config::read_private_file;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        RootCertStore, ServerConfig,
        crypto::aws_lc_rs::default_provider,
        pki_types::{
            CertificateDer, CertificateRevocationListDer, PrivateKeyDer, UnixTime, pem::PemObject,
        },
        server::{WebPkiClientVerifier, danger::ClientCertVerifier},
        sign::{CertifiedKey, SingleCertAndKey},
    },
};

use super::ServerError;

/// PEM files.
#[derive(Clone)]
pub struct TlsFiles {
    /// The certificate chain, leaf first.
    pub certificate_file: PathBuf,
    /// The private key, with mode 0600.
    pub key_file: PathBuf,
    /// The authorities of which every caller needs a certificate.
    pub client_ca_file: Option<PathBuf>,
    /// The revocation lists of those authorities.
    pub client_crl_file: Option<PathBuf>,
}

/// The last valid content of each of [`TlsFiles`].
#[derive(Clone)]
pub(super) struct TlsState {
    identity: Arc<CertifiedKey>,
    roots: Option<Arc<RootCertStore>>,
    revocation_lists: Vec<CertificateRevocationListDer<'static>>,
    /// `None` without `roots`.
    verifier: Option<Arc<dyn ClientCertVerifier>>,
}

impl TlsFiles {
    pub(super) fn iter_paths(&self) -> impl Iterator<Item = &PathBuf> {
        let required = [&self.certificate_file, &self.key_file].into_iter();
        required.chain(&self.client_ca_file).chain(&self.client_crl_file)
    }

    fn read_identity(&self) -> Result<Arc<CertifiedKey>, ServerError> {
        let chain = read_pem_objects(&self.certificate_file)?;
        let key = PrivateKeyDer::from_pem_slice(&read_private_file(&self.key_file)?)
            .map_err(|_| build_error(&self.key_file, "it holds no PEM private key"))?;
        let identity = CertifiedKey::from_der(chain, key, &default_provider());
        Ok(Arc::new(identity.map_err(|error| build_error(&self.certificate_file, error))?))
    }
}

impl TlsState {
    pub fn load(files: &TlsFiles) -> Result<Self, ServerError> {
        let identity = files.read_identity()?;
        let mut state = Self { identity, roots: None, revocation_lists: vec![], verifier: None };
        state.reload_roots(files)?;
        state.reload_revocation_lists(files)?;
        Ok(state)
    }

    /// Adopts each valid file, so that an invalid certificate delays no revocation. Returns the
    /// errors of the others.
    pub fn reload_files(&mut self, files: &TlsFiles) -> Vec<ServerError> {
        let results = [
            files.read_identity().map(|identity| self.identity = identity),
            self.reload_roots(files),
            self.reload_revocation_lists(files),
        ];
        results.into_iter().filter_map(Result::err).collect()
    }

    fn reload_roots(&mut self, files: &TlsFiles) -> Result<(), ServerError> {
        let Some(path) = &files.client_ca_file else { return Ok(()) };
        let mut roots = RootCertStore::empty();
        for certificate in read_pem_objects(path)? {
            roots.add(certificate).map_err(|error| build_error(path, error))?;
        }
        self.replace_verifier(path, Arc::new(roots), self.revocation_lists.clone())
    }

    fn reload_revocation_lists(&mut self, files: &TlsFiles) -> Result<(), ServerError> {
        let (Some(path), Some(roots)) = (&files.client_crl_file, &self.roots) else {
            return Ok(());
        };
        self.replace_verifier(path, roots.clone(), read_pem_objects(path)?)
    }

    fn replace_verifier(
        &mut self,
        changed_path: &Path,
        roots: Arc<RootCertStore>,
        revocation_lists: Vec<CertificateRevocationListDer<'static>>,
    ) -> Result<(), ServerError> {
        // A health check has no certificate, so its absence is refused for each request instead.
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), default_provider().into())
                .with_crls(revocation_lists.clone())
                .allow_unauthenticated()
                .build()
                .map_err(|error| build_error(changed_path, error))?;
        (self.roots, self.revocation_lists, self.verifier) =
            (Some(roots), revocation_lists, Some(verifier));
        Ok(())
    }

    /// The result has an empty session cache, so no session that predates a revocation is resumed.
    pub fn build_acceptor(&self) -> TlsAcceptor {
        let verifier = self.verifier.clone().unwrap_or_else(WebPkiClientVerifier::no_client_auth);
        let mut config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default versions")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(self.identity.clone())));
        config.alpn_protocols = ["h2", "http/1.1", "http/1.0"].map(Vec::from).into();
        Arc::new(config).into()
    }

    pub fn requires_certificate(&self) -> bool {
        self.verifier.is_some()
    }

    /// Returns whether a handshake would now refuse `chain`, although it is not empty.
    pub fn is_chain_refused(&self, chain: &[CertificateDer<'_>]) -> bool {
        self.verifier.as_ref().zip(chain.split_first()).is_some_and(
            |(verifier, (leaf, issuers))| {
                verifier.verify_client_cert(leaf, issuers, UnixTime::now()).is_err()
            },
        )
    }
}

/// Fails unless `path` has at least one object of the type `T`.
fn read_pem_objects<T: PemObject>(path: &Path) -> Result<Vec<T>, ServerError> {
    let objects: Vec<T> = T::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| build_error(path, error))?;
    match objects.is_empty() {
        true => Err(build_error(path, "it holds no PEM object of the expected type")),
        false => Ok(objects),
    }
}

fn build_error(path: &Path, reason: impl Display) -> ServerError {
    ServerError::InvalidTlsFile { path: path.into(), reason: reason.to_string() }
}
