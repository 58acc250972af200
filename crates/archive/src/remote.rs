//! The backend of a `file://` or `s3://` URL.

use std::{
    io,
    ops::Range,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures_util::future::join_all;
use object_store::{Error, ObjectStore, ObjectStoreExt, local::LocalFileSystem, path::Path};
use pelham_storage::ArchiveFailure;
use tokio::{
    runtime::{Builder, Runtime},
    time::timeout,
};
use url::Url;

use crate::{
    ArchiveBackend, MAX_CONCURRENT_READS,
    backend::{ArchiveResult, ObjectRange, create_damage_error, describe_error},
    bucket::Bucket,
    directory,
    environment::read_environment,
    object::PROBE_NAME,
    object_timeout::ObjectTimeout,
    read_limiter::{self, ReadLimiter},
};

/// The timeout of a request without data.
const BASE_TIMEOUT: Duration = Duration::from_secs(3);
/// A timeout grows by one second for this many bytes.
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;

/// An `archive_url`, or its settings, that cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("invalid archive_url: {0}")]
pub struct InvalidArchive(String);

/// A directory or an S3 bucket. Requests run on its own threads, and the caller blocks.
#[derive(Debug)]
pub struct RemoteBackend {
    store: Arc<dyn ObjectStore>,
    prefix: Path,
    /// `None` for a directory.
    bucket: Option<Arc<Bucket>>,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
    read_limiter: ReadLimiter,
    upload_timeout: ObjectTimeout,
    download_timeout: ObjectTimeout,
    listing_timeout: ObjectTimeout,
}

impl RemoteBackend {
    /// Checks `url`, and sends no request. For S3, `AWS_` variables in `environment` give the
    /// credentials, the region and the endpoint.
    pub fn open(
        url: &str,
        environment: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self, InvalidArchive> {
        Self::open_with_file(url, environment, None)
    }

    /// Like [`Self::open`]. If `environment_file` has the same credentials as `environment`, each
    /// request uses the last valid ones in that file.
    pub fn open_with_file(
        url: &str,
        environment: impl IntoIterator<Item = (String, String)>,
        environment_file: Option<&std::path::Path>,
    ) -> Result<Self, InvalidArchive> {
        Self::open_url(url, environment, environment_file)
            .map_err(|cause| InvalidArchive(describe_error(&*cause)))
    }

    /// Calls [`Self::open_with_file`] with the process's environment, or else with `environment_file`.
    pub fn open_from_environment(
        url: &str,
        environment_file: Option<&std::path::Path>,
    ) -> Result<Self, InvalidArchive> {
        let environment_file = environment_file.filter(|_| url.starts_with("s3://"));
        let environment = read_environment(environment_file).map_err(InvalidArchive)?;
        Self::open_with_file(url, environment, environment_file)
    }

    fn open_url(
        url: &str,
        environment: impl IntoIterator<Item = (String, String)>,
        environment_file: Option<&std::path::Path>,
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
        let bucket = match (url.scheme(), url.host_str()) {
            ("file", None) => None,
            ("s3", Some(name)) => {
                Some(Arc::new(Bucket::open(name, environment, environment_file)?))
            }
            _ => return Err(EXPECTED.into()),
        };
        let store: Arc<dyn ObjectStore> = match &bucket {
            Some(bucket) => bucket.store.clone(),
            None => Arc::new(LocalFileSystem::new().with_fsync(true)),
        };
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(MAX_CONCURRENT_READS + 1)
            .thread_name("archive-io")
            .enable_all()
            .build()?;
        let prefix = Path::from_url_path(url.path())?;
        let (read_limiter, upload_timeout, download_timeout, listing_timeout) = Default::default();
        let runtime = Some(runtime);
        Ok(Self {
            store,
            prefix,
            bucket,
            runtime,
            read_limiter,
            upload_timeout,
            download_timeout,
            listing_timeout,
        })
    }

    fn build_path(&self, key: &str) -> Path {
        self.prefix.parts().chain(key.split('/').map(Into::into)).collect()
    }

    /// Returns a path beside `key` that no object has.
    fn build_control_path(&self, key: &str) -> Path {
        self.build_path(&format!("{key}.{PROBE_NAME}"))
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
        let path = self.build_path(key);
        let (request, (sender, receiver)) =
            (create_request(self.store.clone(), path), mpsc::sync_channel(1));
        let runtime = self.runtime.as_ref().expect("the runtime exists until the drop");
        let task = runtime.spawn(async move { sender.send(request.await).is_ok() });
        match receiver.recv_timeout(timeout).inspect_err(|_| task.abort()) {
            Ok(Ok(value)) => Ok(value),
            Ok(Err(error)) if is_absent_object(&error) => {
                Err(create_damage_error(key, "it does not exist"))
            }
            Ok(Err(error)) => Err(ArchiveFailure::Unavailable(describe_error(&error))),
            Err(_) => Err(ArchiveFailure::TimedOut(format!(
                "no answer for {key} within {} s",
                timeout.as_secs()
            ))),
        }
    }
}

/// Returns whether the file system or the bucket itself has stated that an object does not exist. Any
/// other 404, as of a proxy or for an absent bucket, is no evidence about the object.
fn is_absent_object(error: &Error) -> bool {
    matches!(error, Error::NotFound { source, .. }
        if source.is::<io::Error>() || source.to_string().contains("NoSuchKey"))
}

/// The answer to a HEAD request has no body, so a GET request fetches the reason for a refusal or a 404.
/// A success counts only if `control_path`, which no object has, gets none.
async fn check_object(
    store: Arc<dyn ObjectStore>,
    path: Path,
    control_path: Path,
) -> Result<(), Error> {
    let (result, control) = tokio::join!(store.head(&path), store.head(&control_path));
    if control.is_ok() {
        let source = "it confirms an object that does not exist, like a proxy's error page".into();
        return Err(Error::Generic { store: "S3", source });
    }
    match result {
        Err(error) if is_absent_object(&error) => Err(error),
        Err(
            Error::PermissionDenied { .. } | Error::Unauthenticated { .. } | Error::NotFound { .. },
        ) => store.get(&path).await.map(drop),
        result => result.map(drop),
    }
}

async fn read_range(
    store: Arc<dyn ObjectStore>,
    path: Path,
    range: Range<u64>,
) -> Result<Bytes, Error> {
    let error = match store.get_range(&path, range.clone()).await {
        Ok(bytes) => return Ok(bytes),
        Err(error) => error,
    };
    let is_range_refused = matches!(error, Error::Generic { store: "LocalFileSystem", .. })
        || error.to_string().contains("416 Range Not Satisfiable");
    match store.head(&path).await {
        // A truncated object is damage, not an outage. A proxy's error page is short too.
        Ok(metadata) if is_range_refused && metadata.size <= range.start => Ok(Bytes::new()),
        Err(absence) if is_absent_object(&absence) => Err(absence),
        _ => Err(error),
    }
}

impl Drop for RemoteBackend {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl ArchiveBackend for RemoteBackend {
    fn create_object(&self, key: &str, content: Bytes) -> ArchiveResult<()> {
        let bucket = self.bucket.clone();
        if bucket.is_some() && self.has_object(key)? {
            return Ok(());
        }
        let (timeout, started_at) = (self.upload_timeout.get_timeout(), Instant::now());
        let length_bytes = content.len();
        let result = self.run_request(key, timeout, |store, path| async move {
            match bucket {
                Some(bucket) => bucket.create_object(path, content).await,
                None => directory::create_file(store, path, content).await,
            }
        });
        let length_bytes = result.is_ok().then_some(length_bytes);
        self.upload_timeout.record_request(timeout, started_at.elapsed(), length_bytes);
        result
    }

    fn has_object(&self, key: &str) -> ArchiveResult<bool> {
        let control_path = self.build_control_path(key);
        match self
            .run_request(key, BASE_TIMEOUT, |store, path| check_object(store, path, control_path))
        {
            Err(ArchiveFailure::Damaged { .. }) => Ok(false),
            result => result.map(|()| true),
        }
    }

    fn list_names(&self, directory: &str) -> ArchiveResult<Vec<String>> {
        let (timeout, started_at) = (self.listing_timeout.get_timeout(), Instant::now());
        let result = self.run_request(directory, timeout, |store, path| async move {
            store.list_with_delimiter(Some(&path)).await
        });
        self.listing_timeout.record_request(timeout, started_at.elapsed(), None);
        let listing = result?;
        let paths = listing.objects.iter().map(|x| &x.location).chain(&listing.common_prefixes);
        Ok(paths.filter_map(Path::filename).map(String::from).collect())
    }

    fn read_object(&self, key: &str) -> ArchiveResult<Bytes> {
        let (timeout, started_at) = (self.download_timeout.get_timeout(), Instant::now());
        let result = self.run_request(key, timeout, |store, path| async move {
            store.get(&path).await?.bytes().await
        });
        let length_bytes = result.as_ref().ok().map(Bytes::len);
        self.download_timeout.record_request(timeout, started_at.elapsed(), length_bytes);
        result
    }

    fn probe_range(&self, (key, range): &ObjectRange) -> ArchiveResult<Bytes> {
        self.run_request(key, BASE_TIMEOUT, |store, path| read_range(store, path, range.clone()))
    }

    fn read_ranges(
        &self,
        needed: &ObjectRange,
        optional: &[ObjectRange],
    ) -> ArchiveResult<Vec<Bytes>> {
        let total_bytes: u64 = optional.iter().chain([needed]).map(|(_, x)| x.end - x.start).sum();
        let transfer_time = Duration::from_secs(total_bytes / MIN_BYTES_PER_SECOND);
        let read_optional = |(key, range): &ObjectRange| {
            let (store, path, range) = (self.store.clone(), self.build_path(key), range.clone());
            async move {
                let read = timeout(BASE_TIMEOUT / 3 + transfer_time, store.get_range(&path, range));
                read.await.ok().and_then(Result::ok).unwrap_or_default()
            }
        };
        let (optional, range) = (join_all(optional.iter().map(read_optional)), needed.1.clone());
        // Its absence shows that the archive answers reads.
        let control_path = self.build_control_path(&needed.0);
        // The inner error is specific to the object, so it must not make the limiter refuse others.
        let read_ranges = |store: Arc<dyn ObjectStore>, path| async move {
            let read_needed = read_range(store.clone(), path, range);
            match tokio::try_join!(read_needed, async { Ok(optional.await) }) {
                Ok((first, others)) => Ok(Ok([first].into_iter().chain(others).collect())),
                Err(error) if is_absent_object(&error) => Err(error),
                Err(error) => match store.get(&control_path).await {
                    Err(absence) if is_absent_object(&absence) => {
                        Ok(Err(ArchiveFailure::Unavailable(describe_error(&error))))
                    }
                    _ => Err(error),
                },
            }
        };
        let read = || self.run_request(&needed.0, BASE_TIMEOUT + transfer_time, read_ranges);
        self.read_limiter.run_read(total_bytes, read)?
    }

    fn wait_for_retry(&self) {
        std::thread::sleep(read_limiter::RETRY_DELAY);
    }
}
