//! Decides whether a caller's certificate chain is valid at a given time.
//!
//! `webpki` builds and verifies the path. It checks neither the validity nor the revocation of a trust
//! anchor, and consults only an issuer's first revocation list. So it gets only the authorities that are
//! valid, and every current list is consulted here.

use std::{
    collections::{HashMap, HashSet},
    ops::RangeInclusive,
    sync::Arc,
};

use parking_lot::Mutex;
use tokio_rustls::rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
    client::danger::HandshakeSignatureValid,
    crypto::{
        WebPkiSupportedAlgorithms, aws_lc_rs::default_provider, verify_tls12_signature,
        verify_tls13_signature,
    },
    pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime},
    server::{
        WebPkiClientVerifier,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
};
use x509_parser::{
    extensions::{ParsedExtension, X509Extension},
    num_bigint::BigUint,
    parse_x509_certificate, parse_x509_crl,
};

/// Bounds the cache, whose keys depend on the certificates that callers present.
const MAX_PATH_VERIFIER_COUNT: usize = 8;

/// The authorities and their revocation lists. The default refuses every certificate.
#[derive(Debug)]
pub(super) struct ClientVerifier {
    authorities: Vec<Certificate>,
    subjects: Vec<DistinguishedName>,
    /// Without those that another one supersedes.
    revocation_lists: Vec<RevocationList>,
    algorithms: WebPkiSupportedAlgorithms,
    path_verifiers: Mutex<HashMap<PathInputs, Option<Arc<dyn ClientCertVerifier>>>>,
}

/// The indexes of the valid authorities, and those of all revocation lists in the order in which `webpki` gets them.
type PathInputs = (Vec<usize>, Vec<usize>);

/// An authority's name and, if it is stated, the identifier of its key.
#[derive(Clone, Debug, PartialEq)]
struct Identity {
    name: Vec<u8>,
    key_id: Option<Vec<u8>>,
}

#[derive(Clone, Debug)]
struct Certificate {
    der: CertificateDer<'static>,
    subject: Identity,
    issuer: Identity,
    serial_number: BigUint,
    validity_s: RangeInclusive<i64>,
}

#[derive(Clone, Debug)]
struct RevocationList {
    der: CertificateRevocationListDer<'static>,
    issuer: Identity,
    /// The encoded issuing distribution point, which selects the certificates that the list covers.
    scope: Option<Vec<u8>>,
    number: Option<BigUint>,
    issued_at_s: i64,
    serial_numbers: HashSet<BigUint>,
}

pub(super) fn is_expired(certificate: &CertificateDer<'_>, now: UnixTime) -> bool {
    Certificate::parse(certificate).is_ok_and(|x| *x.validity_s.end() < now.as_secs() as i64)
}

impl Default for ClientVerifier {
    fn default() -> Self {
        Self {
            authorities: Vec::new(),
            subjects: Vec::new(),
            revocation_lists: Vec::new(),
            algorithms: default_provider().signature_verification_algorithms,
            path_verifiers: Mutex::default(),
        }
    }
}

impl ClientVerifier {
    pub fn with_authorities(&self, certificates: Vec<CertificateDer<'_>>) -> Result<Self, String> {
        let authorities = certificates.iter().map(Certificate::parse).collect::<Result<_, _>>()?;
        Self::new(authorities, self.revocation_lists.clone())
    }

    pub fn with_revocation_lists(
        &self,
        lists: Vec<CertificateRevocationListDer<'static>>,
    ) -> Result<Self, String> {
        let lists: Vec<_> =
            lists.into_iter().map(RevocationList::parse).collect::<Result<_, _>>()?;
        let current = lists.iter().filter(|list| !lists.iter().any(|x| x.supersedes_list(list)));
        Self::new(self.authorities.clone(), current.cloned().collect())
    }

    fn new(
        authorities: Vec<Certificate>,
        revocation_lists: Vec<RevocationList>,
    ) -> Result<Self, String> {
        let mut verifier = Self { authorities, revocation_lists, ..Self::default() };
        let inputs = (Vec::from_iter(0..verifier.authorities.len()), verifier.order_lists(&[]));
        let path_verifier = verifier.build_path_verifier(&inputs)?;
        verifier.subjects =
            path_verifier.iter().flat_map(|x| x.root_hint_subjects()).cloned().collect();
        verifier.path_verifiers.get_mut().insert(inputs, path_verifier);
        Ok(verifier)
    }

    fn build_path_verifier(
        &self,
        (authority_indexes, list_indexes): &PathInputs,
    ) -> Result<Option<Arc<dyn ClientCertVerifier>>, String> {
        let mut roots = RootCertStore::empty();
        for &index in authority_indexes {
            roots.add(self.authorities[index].der.clone()).map_err(|error| error.to_string())?;
        }
        if roots.is_empty() {
            return Ok(None);
        }
        WebPkiClientVerifier::builder_with_provider(roots.into(), default_provider().into())
            .with_crls(list_indexes.iter().map(|&index| self.revocation_lists[index].der.clone()))
            .build()
            .map(Some)
            .map_err(|error| error.to_string())
    }

    /// An authority is valid at `now_s` if it is neither expired nor revoked, and if its issuer is valid
    /// or is not among the authorities.
    fn list_valid_authorities(&self, now_s: i64) -> Vec<usize> {
        let mut indexes = Vec::from_iter((0..self.authorities.len()).filter(|&index| {
            let authority = &self.authorities[index];
            authority.validity_s.contains(&now_s) && !self.is_revoked(authority)
        }));
        while let Some(position) = indexes.iter().position(|&index| {
            let is_issuer =
                |x: &Certificate| x.subject.matches_identity(&self.authorities[index].issuer);
            self.authorities.iter().any(is_issuer)
                && !indexes.iter().any(|&other| is_issuer(&self.authorities[other]))
        }) {
            indexes.remove(position);
        }
        indexes
    }

    /// The operator supplies the lists, so they revoke without a check of their signatures.
    fn is_revoked(&self, certificate: &Certificate) -> bool {
        self.revocation_lists.iter().any(|list| {
            list.issuer.matches_identity(&certificate.issuer)
                && list.serial_numbers.contains(&certificate.serial_number)
        })
    }

    /// `webpki` selects a list by its issuer's name alone, so the lists of another key of one of `issuers` come last.
    fn order_lists(&self, issuers: &[&Identity]) -> Vec<usize> {
        let mut indexes = Vec::from_iter(0..self.revocation_lists.len());
        indexes.sort_by_key(|&index| {
            let signer = &self.revocation_lists[index].issuer;
            issuers.iter().any(|issuer| issuer.name == signer.name)
                && !issuers.iter().any(|issuer| issuer.matches_identity(signer))
        });
        indexes
    }

    fn get_path_verifier(
        &self,
        issuers: &[&Identity],
        now: UnixTime,
    ) -> Result<Arc<dyn ClientCertVerifier>, Error> {
        let inputs = (self.list_valid_authorities(now.as_secs() as i64), self.order_lists(issuers));
        let mut cache = self.path_verifiers.lock();
        if !cache.contains_key(&inputs) {
            let verifier = self.build_path_verifier(&inputs).map_err(Error::General)?;
            if cache.len() == MAX_PATH_VERIFIER_COUNT {
                cache.clear();
            }
            cache.insert(inputs.clone(), verifier);
        }
        cache[&inputs].clone().ok_or(CertificateError::UnknownIssuer.into())
    }
}

impl ClientCertVerifier for ClientVerifier {
    /// A health check has no certificate, so its absence is refused for each request instead.
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.subjects
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let certificate = Certificate::parse(leaf).map_err(|_| CertificateError::BadEncoding)?;
        if self.is_revoked(&certificate) {
            return Err(CertificateError::Revoked.into());
        }
        let intermediates = intermediates.iter().filter_map(|der| Certificate::parse(der).ok());
        let usable = Vec::from_iter(intermediates.filter(|x| !self.is_revoked(x)));
        let issuers = Vec::from_iter(usable.iter().chain([&certificate]).map(|x| &x.issuer));
        let verifier = self.get_path_verifier(&issuers, now)?;
        verifier.verify_client_cert(leaf, &Vec::from_iter(usable.into_iter().map(|x| x.der)), now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

impl Identity {
    fn from_issuer(name: &[u8], extensions: &[X509Extension<'_>]) -> Self {
        let key_id = extensions.iter().find_map(|extension| match extension.parsed_extension() {
            ParsedExtension::AuthorityKeyIdentifier(value) => value.key_identifier.as_ref(),
            _ => None,
        });
        Self { name: name.into(), key_id: key_id.map(|id| id.0.into()) }
    }

    fn matches_identity(&self, other: &Self) -> bool {
        let key_ids = self.key_id.as_ref().zip(other.key_id.as_ref());
        self.name == other.name && key_ids.is_none_or(|(own, other)| own == other)
    }
}

impl Certificate {
    fn parse(der: &CertificateDer<'_>) -> Result<Self, String> {
        let (_, parsed) = parse_x509_certificate(der).map_err(|error| error.to_string())?;
        let key_id = parsed.iter_extensions().find_map(|x| match x.parsed_extension() {
            ParsedExtension::SubjectKeyIdentifier(id) => Some(id.0.into()),
            _ => None,
        });
        let validity = parsed.validity();
        Ok(Self {
            der: der.clone().into_owned(),
            subject: Identity { name: parsed.subject().as_raw().into(), key_id },
            issuer: Identity::from_issuer(parsed.issuer().as_raw(), parsed.extensions()),
            serial_number: parsed.serial.clone(),
            validity_s: validity.not_before.timestamp()..=validity.not_after.timestamp(),
        })
    }
}

impl RevocationList {
    fn parse(der: CertificateRevocationListDer<'static>) -> Result<Self, String> {
        let (_, parsed) = parse_x509_crl(&der).map_err(|error| error.to_string())?;
        let scope = parsed.extensions().iter().find(|extension| {
            extension.oid == x509_parser::oid_registry::OID_X509_EXT_ISSUER_DISTRIBUTION_POINT
        });
        Ok(Self {
            issuer: Identity::from_issuer(parsed.issuer().as_raw(), parsed.extensions()),
            scope: scope.map(|extension| extension.value.into()),
            number: parsed.crl_number().cloned(),
            issued_at_s: parsed.last_update().timestamp(),
            serial_numbers: parsed
                .iter_revoked_certificates()
                .map(|x| x.serial().clone())
                .collect(),
            der: der.clone(),
        })
    }

    /// If the numbers and the times disagree about the order, both lists stay current.
    fn supersedes_list(&self, other: &Self) -> bool {
        (&self.issuer, &self.scope) == (&other.issuer, &other.scope)
            && self.number >= other.number
            && self.issued_at_s >= other.issued_at_s
            && (&self.number, self.issued_at_s) != (&other.number, other.issued_at_s)
    }
}
