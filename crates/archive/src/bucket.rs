//! The settings of an `s3://` archive, and writes that adapt to its provider.
//!
//! Object Lock requires a checksum header, which some providers refuse, and others refuse
//! `If-None-Match`. A write needs neither: its key has a random generation, it is sent only if the
//! key is absent, and the object is read back.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use bytes::Bytes;
use object_store::{
    ClientOptions, Error, ObjectStore, PutMode, Result, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum},
    path::Path,
};

/// Whether a write has a checksum, and whether it is conditional, in order of preference.
const WRITE_MODES: [(bool, bool); 4] = [(true, true), (true, false), (false, true), (false, false)];

#[derive(Debug)]
pub struct Bucket {
    pub store: Arc<AmazonS3>,
    checksum_store: AmazonS3,
    /// The index in [`WRITE_MODES`] of the last accepted write.
    mode_index: AtomicUsize,
}

impl Bucket {
    /// Requires explicit credentials, so that no instance metadata service is ever asked for them.
    pub fn open(
        name: &str,
        environment: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let retry = RetryConfig { max_retries: 2, ..RetryConfig::default() };
        // `RemoteBackend` gives each request its own timeout.
        let options = ClientOptions::new().with_timeout_disabled();
        let mut builder = AmazonS3Builder::new().with_retry(retry).with_client_options(options);
        for (name, value) in environment.into_iter().filter(|(name, _)| name.starts_with("AWS_")) {
            if name.starts_with("AWS_ENDPOINT") && value.starts_with("http://") {
                builder = builder.with_allow_http(true);
            }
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
            mode_index: AtomicUsize::new(0),
        })
    }

    /// Stores `content` at `path`, which was absent. An error has every mode's refusal.
    pub async fn create_object(&self, path: Path, content: Bytes) -> Result<()> {
        let modes = WRITE_MODES.into_iter().enumerate().cycle();
        let modes = modes.skip(self.mode_index.load(Ordering::Relaxed)).take(WRITE_MODES.len());
        let mut causes = Vec::new();
        for (index, (has_checksum, is_conditional)) in modes {
            let store = if has_checksum { &self.checksum_store } else { &self.store };
            let mode = if is_conditional { PutMode::Create } else { PutMode::Overwrite };
            match store.put_opts(&path, content.clone().into(), mode.into()).await {
                Ok(_) | Err(Error::AlreadyExists { .. }) => {
                    self.mode_index.store(index, Ordering::Relaxed);
                    return Ok(());
                }
                Err(error) => {
                    causes.push(error.to_string());
                    if !is_unsupported(&error) {
                        break;
                    }
                }
            }
        }
        Err(Error::Generic { store: "S3", source: causes.join("; ").into() })
    }
}

/// `object_store` exposes the status code only in its message.
fn is_unsupported(error: &Error) -> bool {
    let message = error.to_string();
    matches!(error, Error::NotImplemented { .. })
        || ["400 Bad Request", "501 Not Implemented"].iter().any(|status| message.contains(status))
}
