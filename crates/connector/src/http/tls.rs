//! The server's certificate, and the authorities of its callers' certificates.

mod client_verifier;
#[cfg(test)]
mod tests;

use std::{
    fmt::Display,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    sync::Arc,
};

use pelham_config::read_private_file;
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs::default_provider,
        pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject},
        server::{NoServerSessionStorage, WebPkiClientVerifier, danger::ClientCertVerifier},
        sign::{CertifiedKey, SingleCertAndKey},
    },
};

use self::client_verifier::{ClientVerifier, is_expired};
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
    /// `None` without [`TlsFiles::client_ca_file`].
    verifier: Option<Arc<ClientVerifier>>,
}

impl TlsFiles {
    pub(super) fn iter_paths(&self) -> impl Iterator<Item = &PathBuf> {
        let required = [&self.certificate_file, &self.key_file].into_iter();
        required.chain(&self.client_ca_file).chain(&self.client_crl_file)
    }

    fn read_identity(&self) -> Result<Arc<CertifiedKey>, ServerError> {
        let chain = read_pem_objects(&self.certificate_file)?;
        if is_expired(&chain[0], UnixTime::now()) {
            return Err(build_error(&self.certificate_file, "its certificate has expired"));
        }
        let key = PrivateKeyDer::from_pem_slice(&read_private_file(&self.key_file)?)
            .map_err(|_| build_error(&self.key_file, "it holds no PEM private key"))?;
        let identity = CertifiedKey::from_der(chain, key, &default_provider());
        Ok(Arc::new(identity.map_err(|error| build_error(&self.certificate_file, error))?))
    }
}

impl TlsState {
    pub fn load(files: &TlsFiles) -> Result<Self, ServerError> {
        let identity = files.read_identity()?;
        let mut state = Self { identity, verifier: None };
        state.reload_authorities(files)?;
        state.reload_revocation_lists(files)?;
        Ok(state)
    }

    /// Adopts each valid file, so that an invalid certificate delays no revocation. Returns the
    /// errors of the others.
    pub fn reload_files(&mut self, files: &TlsFiles) -> Vec<ServerError> {
        let results = [
            files.read_identity().map(|identity| self.identity = identity),
            self.reload_authorities(files),
            self.reload_revocation_lists(files),
        ];
        results.into_iter().filter_map(Result::err).collect()
    }

    /// An empty or deleted file is an error, but also removes all authorities.
    fn reload_authorities(&mut self, files: &TlsFiles) -> Result<(), ServerError> {
        let Some(path) = &files.client_ca_file else { return Ok(()) };
        let previous = self.verifier.get_or_insert_default();
        let (certificates, result) = match read_pem_objects(path) {
            Ok(certificates) => (certificates, Ok(())),
            Err(error) if lacks_certificates(path) => (Vec::new(), Err(error)),
            Err(error) => return Err(error),
        };
        *previous =
            previous.with_authorities(certificates).map_err(|x| build_error(path, x))?.into();
        result
    }

    fn reload_revocation_lists(&mut self, files: &TlsFiles) -> Result<(), ServerError> {
        let (Some(path), Some(verifier)) = (&files.client_crl_file, &mut self.verifier) else {
            return Ok(());
        };
        let result = verifier.with_revocation_lists(read_pem_objects(path)?);
        *verifier = result.map_err(|error| build_error(path, error))?.into();
        Ok(())
    }

    pub fn is_identity_expired(&self) -> bool {
        self.identity.cert.first().is_some_and(|leaf| is_expired(leaf, UnixTime::now()))
    }

    pub fn build_acceptor(&self) -> TlsAcceptor {
        let verifier = match &self.verifier {
            Some(verifier) => verifier.clone(),
            None => WebPkiClientVerifier::no_client_auth(),
        };
        let mut config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the default provider supports the default versions")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(self.identity.clone())));
        config.alpn_protocols = ["h2", "http/1.1", "http/1.0"].map(Vec::from).into();
        // A resumed handshake verifies no certificate, and would renew its tickets for ever.
        if self.requires_certificate() {
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
        }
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

/// Returns whether `path` is deleted, or is readable and has not even the start of a certificate.
fn lacks_certificates(path: &Path) -> bool {
    match fs::read(path) {
        Ok(content) => CertificateDer::pem_slice_iter(&content).next().is_none(),
        Err(error) => error.kind() == ErrorKind::NotFound,
    }
}

fn build_error(path: &Path, reason: impl Display) -> ServerError {
    ServerError::InvalidTlsFile { path: path.into(), reason: reason.to_string() }
}
