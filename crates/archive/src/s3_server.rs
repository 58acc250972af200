//! An S3 server on loopback, which checks signatures and stores its objects in a directory.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{
    hash::{BuildHasher, RandomState},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use hyper::{
    HeaderMap, Method, Request, Response, body::Incoming, server::conn::http1, service::service_fn,
};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use s3s::{
    Body, HttpError,
    auth::SimpleAuth,
    service::{S3Service, S3ServiceBuilder},
};
use tokio::{net::TcpListener, runtime::Runtime, sync::RwLock};

use crate::RemoteBackend;

/// The only secret key that the server accepts.
pub const SECRET_KEY: &str = "secret";
const BUCKET: &str = "ledger";

/// A way in which the server fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServerFault {
    /// Closes each connection without an answer.
    Disconnect,
    /// Never answers.
    Hang,
    /// Answers that the bucket does not exist.
    AbsentBucket,
    /// Answers each request for a key with this suffix with a plain-text 404, like a proxy without a route.
    UnroutedObject(&'static str),
    /// Answers each request with status 200 and a short page, like a proxy in maintenance.
    MaintenancePage,
    /// Refuses every write.
    FullBucket,
    /// Delays every write by this time.
    SlowWrite(Duration),
    /// Refuses to download an object whose key has this suffix, as for an offline storage class.
    OfflineObject(&'static str),
    /// Never answers the download of a segment's object, like a path that drops large packets.
    StalledDownload,
    /// Never answers the download of an object whose key has this suffix.
    StalledObject(&'static str),
    /// Never answers a listing.
    StalledListing,
    /// Refuses each download with a probability of one half.
    FlakyDownload,
    /// Confirms every write, and keeps only half of the object.
    PartialWrite,
    /// Refuses a write without a checksum, like a bucket with Object Lock.
    RequiredChecksum,
    /// Refuses a write with this header.
    UnsupportedHeader(&'static str),
    /// Delays every request by this time.
    Latency(Duration),
}

/// A running server, which stops when it is dropped.
pub struct S3Server {
    /// The fault that applies to new requests.
    pub fault: Arc<Mutex<Option<ServerFault>>>,
    /// The headers of each write request, in order of arrival.
    pub write_headers: Arc<Mutex<Vec<HeaderMap>>>,
    endpoint: String,
    stalled_listings: Arc<RwLock<()>>,
    _runtime: Runtime,
    directory: tempfile::TempDir,
}

#[derive(Clone)]
struct Handler {
    service: S3Service,
    root: PathBuf,
    write_headers: Arc<Mutex<Vec<HeaderMap>>>,
    /// Each stalled listing holds a read lock.
    stalled_listings: Arc<RwLock<()>>,
    fault: Arc<Mutex<Option<ServerFault>>>,
}

impl S3Server {
    /// Starts a server with one empty bucket.
    pub fn start() -> Self {
        let (directory, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
        std::fs::create_dir(directory.path().join(BUCKET)).unwrap();
        let mut builder = S3ServiceBuilder::new(s3s_fs::FileSystem::new(directory.path()).unwrap());
        builder.set_auth(SimpleAuth::from_single("validator", SECRET_KEY));
        let handler = Handler {
            service: builder.build(),
            root: directory.path().into(),
            fault: Arc::default(),
            write_headers: Arc::default(),
            stalled_listings: Arc::default(),
        };
        let stalled_listings = handler.stalled_listings.clone();
        let write_headers = handler.write_headers.clone();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let (endpoint, fault) =
            (format!("http://{}", listener.local_addr().unwrap()), handler.fault.clone());
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                stream.set_nodelay(true).unwrap();
                let handler = handler.clone();
                let service = service_fn(move |request| handler.clone().handle_request(request));
                tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
            }
        });
        Self { fault, write_headers, endpoint, stalled_listings, _runtime: runtime, directory }
    }

    /// Returns whether a client is waiting because of [`ServerFault::StalledListing`].
    pub fn has_stalled_listing(&self) -> bool {
        self.stalled_listings.try_write().is_err()
    }

    /// Returns the `archive_url` of the bucket.
    pub fn get_url(&self) -> String {
        format!("s3://{BUCKET}/bank")
    }

    /// Returns a backend that signs with `secret_key`.
    pub fn connect_client(&self, secret_key: &str) -> Arc<RemoteBackend> {
        Arc::new(RemoteBackend::open(&self.get_url(), self.build_environment(secret_key)).unwrap())
    }

    /// Returns the environment variables of a client that signs with `secret_key`.
    pub fn build_environment(&self, secret_key: &str) -> [(String, String); 3] {
        let environment = [
            ("AWS_ENDPOINT_URL", &self.endpoint[..]),
            ("AWS_ACCESS_KEY_ID", "validator"),
            ("AWS_SECRET_ACCESS_KEY", secret_key),
        ];
        environment.map(|(name, value)| (name.to_owned(), value.to_owned()))
    }

    /// Returns the directory that holds the client's objects.
    pub fn get_object_directory(&self) -> PathBuf {
        self.directory.path().join(BUCKET).join("bank")
    }
}

impl Handler {
    async fn handle_request(self, request: Request<Incoming>) -> Result<Response<Body>, HttpError> {
        let (fault, is_write) = (*self.fault.lock(), request.method() == Method::PUT);
        let path = self.root.join(&request.uri().path()[1..]);
        assert!(is_write || request.method().is_safe(), "{request:?} changes the archive");
        let is_download = request.method() == Method::GET;
        let headers = request.headers().clone();
        self.write_headers.lock().extend(is_write.then(|| headers.clone()));
        let has_header = |name| headers.contains_key(name);
        match fault {
            Some(ServerFault::Disconnect) => return Err(HttpError::new("injected".into())),
            Some(ServerFault::AbsentBucket) => return refuse_request(404, "NoSuchBucket"),
            Some(ServerFault::UnroutedObject(suffix)) if request.uri().path().ends_with(suffix) => {
                let body = String::from("404 page not found");
                return Ok(Response::builder().status(404).body(body.into()).unwrap());
            }
            Some(ServerFault::MaintenancePage) => {
                let response = Response::builder().header("content-length", "11");
                return Ok(response.body(String::from("maintenance").into()).unwrap());
            }
            Some(ServerFault::Hang) => std::future::pending().await,
            Some(ServerFault::StalledDownload)
                if is_download && request.uri().path().contains(".part") =>
            {
                std::future::pending().await
            }
            Some(ServerFault::StalledObject(suffix))
                if is_download && request.uri().path().ends_with(suffix) =>
            {
                std::future::pending().await
            }
            Some(ServerFault::FlakyDownload)
                if is_download && RandomState::new().hash_one(0).is_multiple_of(2) =>
            {
                return refuse_request(403, "SlowDown");
            }
            Some(ServerFault::StalledListing)
                if request.uri().query().is_some_and(|query| query.contains("list-type")) =>
            {
                let _guard = self.stalled_listings.read().await;
                std::future::pending().await
            }
            Some(ServerFault::FullBucket) if is_write => {
                return refuse_request(403, "QuotaExceeded");
            }
            Some(ServerFault::RequiredChecksum)
                if is_write && !has_header("x-amz-checksum-sha256") =>
            {
                return refuse_request(400, "InvalidRequest");
            }
            Some(ServerFault::UnsupportedHeader(name)) if is_write && has_header(name) => {
                return refuse_request(501, "NotImplemented");
            }
            Some(ServerFault::Latency(delay)) => tokio::time::sleep(delay).await,
            Some(ServerFault::SlowWrite(delay)) if is_write => tokio::time::sleep(delay).await,
            Some(ServerFault::OfflineObject(suffix))
                if is_download && request.uri().path().ends_with(suffix) =>
            {
                return refuse_request(403, "InvalidObjectState");
            }
            _ => {}
        }
        let response = self.service.call(request.map(Body::from)).await;
        if is_write && fault == Some(ServerFault::PartialWrite) {
            let content = std::fs::read(&path).unwrap();
            std::fs::write(path, &content[..content.len() / 2]).unwrap();
        }
        response
    }
}

fn refuse_request(status: u16, code: &str) -> Result<Response<Body>, HttpError> {
    let body = format!("<Error><Code>{code}</Code></Error>");
    Ok(Response::builder().status(status).body(body.into()).unwrap())
}
