//! The settings of an `s3://` archive, and writes that adapt to its provider.
//!
//! Object Lock requires a checksum header, which some providers refuse, and others refuse
//! `If-None-Match`. A write needs neither: its key has a random generation, it is sent only if the
//! key is absent, and the object is read back.

use std::sync::Arc;

use bytes::Bytes;
use object_store::{
    Certificate, ClientOptions, Error, ObjectStore, PutMode, Result, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum},
    path::Path,
};
use parking_lot::Mutex;

use crate::{backend::describe_error, credentials::FileCredentials};

/// Whether a write has a checksum, and whether it is conditional, in order of preference.
const WRITE_MODES: [(bool, bool); 4] = [(true, true), (true, false), (false, true), (false, false)];
/// A write tries another mode first only after this many writes in a row have needed it. A provider
/// also answers 400 to an expired token, or to an upload that has stalled.
const ADOPTION_WRITE_COUNT: usize = 3;

/// Indexes in [`WRITE_MODES`].
#[derive(Debug, Default)]
struct ModeSelector {
    /// The mode that a write tries first.
    first_index: usize,
    /// The mode of the last `accepted_count` writes.
    accepted_index: usize,
    accepted_count: usize,
}

impl ModeSelector {
    fn record_accepted_write(&mut self, index: usize) {
        let previous_count = if index == self.accepted_index { self.accepted_count } else { 0 };
        (self.accepted_index, self.accepted_count) = (index, previous_count + 1);
        if self.accepted_count >= ADOPTION_WRITE_COUNT {
            self.first_index = index;
        }
    }
}

#[derive(Debug)]
pub struct Bucket {
    pub store: Arc<AmazonS3>,
    checksum_store: AmazonS3,
    mode_selector: Mutex<ModeSelector>,
}

impl Bucket {
    /// Requires explicit credentials, so that no instance metadata service is ever asked for them.
    pub fn open(
        name: &str,
        environment: impl IntoIterator<Item = (String, String)>,
        environment_file: Option<&std::path::Path>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let retry = RetryConfig { max_retries: 2, ..RetryConfig::default() };
        let environment = Vec::from_iter(environment);
        let options = build_client_options(&environment)?;
        let mut builder = AmazonS3Builder::new().with_retry(retry).with_client_options(options);
        if let Some(credentials) =
            environment_file.and_then(|path| FileCredentials::open(path, &environment))
        {
            builder = builder.with_credentials(Arc::new(credentials));
        }
        for (name, value) in environment.into_iter().filter(|(name, _)| name.starts_with("AWS_")) {
            if let Ok(key) = name.to_ascii_lowercase().parse() {
                builder = builder.with_config(key, value);
            }
        }
        let keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
        if keys.iter().any(|key| builder.get_config_value(key).is_none()) {
            return Err(
                "s3:// needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, in the environment \
                        or in the file archive.env beside key_file"
                    .into(),
            );
        }
        let builder = builder.with_bucket_name(name);
        Ok(Self {
            store: Arc::new(builder.clone().build()?),
            checksum_store: builder.with_checksum_algorithm(Checksum::SHA256).build()?,
            mode_selector: Mutex::default(),
        })
    }

    /// Stores `content` at `path`, which was absent. An error has every mode's refusal.
    pub async fn create_object(&self, path: Path, content: Bytes) -> Result<()> {
        let modes = WRITE_MODES.into_iter().enumerate().cycle();
        let modes = modes.skip(self.mode_selector.lock().first_index).take(WRITE_MODES.len());
        let mut causes = Vec::new();
        for (index, (has_checksum, is_conditional)) in modes {
            let store = if has_checksum { &self.checksum_store } else { &self.store };
            let mode = if is_conditional { PutMode::Create } else { PutMode::Overwrite };
            match store.put_opts(&path, content.clone().into(), mode.into()).await {
                Ok(_) | Err(Error::AlreadyExists { .. }) => {
                    self.mode_selector.lock().record_accepted_write(index);
                    return Ok(());
                }
                Err(error) => {
                    causes.push(describe_error(&error));
                    if !is_unsupported(&error) {
                        break;
                    }
                }
            }
        }
        Err(Error::Generic { store: "S3", source: causes.join("; ").into() })
    }
}

/// Trusts no certificate for an `http://` endpoint, and only those of a bundle if one is named. So
/// neither needs the system's CA store. A later variable of `environment` overrides an earlier one,
/// and an empty one counts as unset.
fn build_client_options(environment: &[(String, String)]) -> Result<ClientOptions, String> {
    let find_variable = |names: &[&str]| {
        let mut variables =
            names.iter().filter_map(|name| environment.iter().rfind(|(key, _)| key == name));
        variables.find(|(_, value)| !value.is_empty())
    };
    // `RemoteBackend` gives each request its own timeout.
    let options = ClientOptions::new().with_timeout_disabled();
    let endpoint = find_variable(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"]);
    if endpoint.is_some_and(|(_, url)| url.starts_with("http://")) {
        return Ok(options.with_allow_http(true).with_no_system_certificates(true));
    }
    let Some((name, path)) = find_variable(&["AWS_CA_BUNDLE", "SSL_CERT_FILE"]) else {
        return Ok(options);
    };
    let pem = std::fs::read(path).map_err(|error| format!("cannot read {name} {path}: {error}"))?;
    let certificates = Certificate::from_pem_bundle(&pem).ok().filter(|list| !list.is_empty());
    let certificates =
        certificates.ok_or(format!("{name} {path} is no bundle of PEM certificates"))?;
    let options = options.with_no_system_certificates(find_variable(&["SSL_CERT_DIR"]).is_none());
    Ok(certificates.into_iter().fold(options, ClientOptions::with_root_certificate))
}

/// `object_store` exposes the status code only in its message.
fn is_unsupported(error: &Error) -> bool {
    let message = error.to_string();
    matches!(error, Error::NotImplemented { .. })
        || ["400 Bad Request", "501 Not Implemented"].iter().any(|status| message.contains(status))
}
