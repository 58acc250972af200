//! The backend of a `file://` or `s3://` URL.

use std::{
    ops::Range,
    sync::{Arc, mpsc},
    time::Duration,
};

use bytes::Bytes;
use object_store::{
    Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    aws::{AmazonS3Builder, AmazonS3ConfigKey},
    local::LocalFileSystem,
    path::Path,
};
use pelham_storage::ArchiveFailure;
use tokio::runtime::{Builder, Runtime};
use url::Url;

use crate::{
    ArchiveBackend, MAX_CONCURRENT_READS,
    backend::{ArchiveResult, create_damage_error},
    directory,
    read_limiter::ReadLimiter,
};

/// The timeout of a request without data.
const BASE_TIMEOUT: Duration = Duration::from_secs(3);
/// A timeout grows by one second for this many bytes.
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;
const OBJECT_TIMEOUT: Duration = Duration::from_secs(30);

/// An `archive_url`, or its settings, that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("invalid archive_url: {0}")]
pub struct InvalidArchive(String);

/// A directory or an S3 bucket. Requests run on its own threads, and the caller blocks.
#[derive(Debug)]
pub struct RemoteBackend {
    store: Arc<dyn ObjectStore>,
    prefix: Path,
    is_directory: bool,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
    read_limiter: ReadLimiter,
}

impl RemoteBackend {
    /// Checks `url`, and sends no request. For S3, `AWS_` variables in `environment` give the
    /// credentials, the region and the endpoint.
    pub fn open(
        url: &str,
        environment: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self, InvalidArchive> {
        Self::open_url(url, environment).map_err(|cause| InvalidArchive(cause.to_string()))
    }

    /// Calls [`Self::open`] with the process's environment.
    pub fn open_from_environment(url: &str) -> Result<Self, InvalidArchive> {
        let variables = std::env::vars_os();
        Self::open(
            url,
            variables
                .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok())),
        )
    }

    fn open_url(
        url: &str,
        environment: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        const EXPECTED: &str = "expected file:///ABSOLUTE/DIRECTORY or s3://BUCKET/PREFIX";
        let is_absolute = url.starts_with("file://") || url.starts_with("s3://");
        let url = Url::parse(url).ok().filter(|url| {
            let has_credentials = !url.username().is_empty() || url.password().is_some();
            is_absolute
                && !has_credentials
                && url.port().is_none()
                && url.query().or(url.fragment()).is_none()
        });
        let url = url.ok_or(EXPECTED)?;
        let store: Arc<dyn ObjectStore> = match (url.scheme(), url.host_str()) {
            ("file", None) => Arc::new(LocalFileSystem::new().with_fsync(true)),
            ("s3", Some(bucket)) => {
                Arc::new(configure_s3(environment)?.with_bucket_name(bucket).build()?)
            }
            _ => return Err(EXPECTED.into()),
        };
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(MAX_CONCURRENT_READS + 1)
            .thread_name("archive-io")
            .enable_all()
            .build()?;
        let prefix = Path::from_url_path(url.path())?;
        let (is_directory, read_limiter) = (url.scheme() == "file", ReadLimiter::default());
        Ok(Self { store, prefix, is_directory, runtime: Some(runtime), read_limiter })
    }

    fn run_request<T: Send + 'static, Request>(
        &self,
        key: &str,
        timeout: Duration,
        create_request: impl FnOnce(Arc<dyn ObjectStore>, Path) -> Request,
    ) -> ArchiveResult<T>
    where
        Request: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let path = self.prefix.parts().chain(key.split('/').map(Into::into)).collect();
        let (request, (sender, receiver)) =
            (create_request(self.store.clone(), path), mpsc::sync_channel(1));
        let runtime = self.runtime.as_ref().expect("the runtime exists until the drop");
        let task = runtime.spawn(async move { sender.send(request.await).is_ok() });
        match receiver.recv_timeout(timeout).inspect_err(|_| task.abort()) {
            Ok(Ok(value)) => Ok(value),
            Ok(Err(Error::NotFound { .. })) => Err(create_damage_error(key, "it does not exist")),
            Ok(Err(error)) => Err(ArchiveFailure::Unavailable(error.to_string())),
            Err(_) => Err(ArchiveFailure::Unavailable(format!(
                "no answer for {key} within {} s",
                timeout.as_secs()
            ))),
        }
    }
}

impl Drop for RemoteBackend {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Requires explicit credentials, so that no instance metadata service is ever asked for them.
fn configure_s3(
    environment: impl IntoIterator<Item = (String, String)>,
) -> Result<AmazonS3Builder, &'static str> {
    let retry = RetryConfig { max_retries: 2, ..RetryConfig::default() };
    let mut builder = AmazonS3Builder::new().with_retry(retry);
    for (name, value) in environment.into_iter().filter(|(name, _)| name.starts_with("AWS_")) {
        if name.starts_with("AWS_ENDPOINT") && value.starts_with("http://") {
            builder = builder.with_allow_http(true);
        }
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    let keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey];
    match keys.iter().all(|key| builder.get_config_value(key).is_some()) {
        true => Ok(builder),
        false => {
            Err("s3:// needs the environment variables AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
        }
    }
}

impl ArchiveBackend for RemoteBackend {
    fn create_object(&self, key: &str, content: Bytes) -> ArchiveResult<()> {
        if self.is_directory {
            let create_file = |store, path| directory::create_file(store, path, content);
            return self.run_request(key, OBJECT_TIMEOUT, create_file);
        }
        // Some servers ignore the condition of a write.
        if self.has_object(key)? {
            return Ok(());
        }
        self.run_request(key, OBJECT_TIMEOUT, |store, path| async move {
            match store.put_opts(&path, content.into(), PutMode::Create.into()).await {
                Ok(_) | Err(Error::AlreadyExists { .. }) => Ok(()),
                // It is the bucket that is absent.
                Err(Error::NotFound { source, .. }) => Err(Error::Generic { store: "S3", source }),
                Err(error) => Err(error),
            }
        })
    }

    fn has_object(&self, key: &str) -> ArchiveResult<bool> {
        match self.run_request(
            key,
            BASE_TIMEOUT,
            |store, path| async move { store.head(&path).await },
        ) {
            Err(ArchiveFailure::Damaged { .. }) => Ok(false),
            result => result.map(|_| true),
        }
    }

    fn read_object(&self, key: &str) -> ArchiveResult<Bytes> {
        self.run_request(key, OBJECT_TIMEOUT, |store, path| async move {
            store.get(&path).await?.bytes().await
        })
    }

    fn read_range(&self, key: &str, range: Range<u64>) -> ArchiveResult<Bytes> {
        let timeout =
            BASE_TIMEOUT + Duration::from_secs((range.end - range.start) / MIN_BYTES_PER_SECOND);
        let read_range = |store: Arc<dyn ObjectStore>, path| async move {
            match store.get_range(&path, range.clone()).await {
                // A truncated object is damage, not an outage.
                Err(_) if store.head(&path).await?.size < range.end => Ok(Bytes::new()),
                result => result,
            }
        };
        self.read_limiter.run_read(|| self.run_request(key, timeout, read_range))
    }
}
