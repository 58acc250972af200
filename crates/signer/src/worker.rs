//! The threads that sign with one key in a token. A call into a library cannot be cancelled, so a
//! token that hangs occupies only these threads.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        mpsc::{self, Receiver, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use pelham_crypto::signature::{PublicKey, Signature};
use tokio::sync::oneshot;

use crate::{TokenError, TokenUri, object::OpenKey};

/// The number of threads, each with one session. They overlap the round trips to a remote token.
const SESSION_COUNT: usize = 8;
const MAX_QUEUED_REQUESTS: usize = 4096;
/// The longest wait for a signature, in the queue and in the token together.
const SIGNATURE_TIMEOUT: Duration = Duration::from_secs(10);

static KEYS: Mutex<BTreeMap<(String, PublicKey), Arc<TokenKey>>> = Mutex::new(BTreeMap::new());

type SignResult = Result<Signature, TokenError>;

pub(crate) struct TokenKey {
    pub public_key: PublicKey,
    uri: Result<TokenUri, TokenError>,
    /// The first request starts the threads.
    requests: OnceLock<SyncSender<Request>>,
    last_failure: Mutex<Option<TokenError>>,
}

struct Request {
    message: Vec<u8>,
    /// The time after which nobody waits for the result.
    deadline: Instant,
    send_result: Box<dyn FnOnce(SignResult) + Send>,
}

impl TokenKey {
    pub fn get_shared(uri: &str, public_key: PublicKey) -> Arc<Self> {
        let create_key = || {
            let (requests, last_failure) = Default::default();
            Arc::new(Self { public_key, uri: uri.parse(), requests, last_failure })
        };
        KEYS.lock().entry((uri.into(), public_key)).or_insert_with(create_key).clone()
    }

    pub fn get_last_failure(&self) -> Option<TokenError> {
        self.last_failure.lock().clone()
    }

    pub async fn sign_message(&self, message: &[u8]) -> SignResult {
        let (sender, receiver) = oneshot::channel();
        self.queue_request(message, move |result| _ = sender.send(result));
        let result = tokio::time::timeout(SIGNATURE_TIMEOUT, receiver).await;
        self.record_result(result.ok().and_then(Result::ok))
    }

    pub fn sign_blocking(&self, message: &[u8]) -> SignResult {
        let (sender, receiver) = mpsc::channel();
        self.queue_request(message, move |result| _ = sender.send(result));
        self.record_result(receiver.recv_timeout(SIGNATURE_TIMEOUT).ok())
    }

    /// Drops `send_result` if the queue is full, or if no thread could be started.
    fn queue_request(&self, message: &[u8], send_result: impl FnOnce(SignResult) + Send + 'static) {
        let uri = match &self.uri {
            Ok(uri) => uri,
            Err(error) => return send_result(Err(error.clone())),
        };
        let requests = self.requests.get_or_init(|| start_workers(uri, self.public_key));
        let (deadline, send_result) = (Instant::now() + SIGNATURE_TIMEOUT, Box::new(send_result));
        _ = requests.try_send(Request { message: message.into(), deadline, send_result });
    }

    /// `result` is `None` after a timeout. Logs each change between success and a kind of failure.
    fn record_result(&self, result: Option<SignResult>) -> SignResult {
        let build_timeout =
            || Err(TokenError(format!("no signature within {SIGNATURE_TIMEOUT:?}")));
        let result = result.unwrap_or_else(build_timeout).map_err(|error| match &self.uri {
            Ok(uri) => uri.explain_error(error),
            Err(_) => error,
        });
        let failure = result.clone().err();
        if std::mem::replace(&mut *self.last_failure.lock(), failure.clone()) != failure {
            match failure {
                Some(error) => tracing::warn!("{error}"),
                None => tracing::info!("the PKCS#11 token signs again"),
            }
        }
        result
    }
}

fn start_workers(uri: &TokenUri, public_key: PublicKey) -> SyncSender<Request> {
    let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_REQUESTS);
    let receiver = Arc::new(Mutex::new(receiver));
    for _ in 0..SESSION_COUNT {
        let (uri, receiver) = (uri.clone(), receiver.clone());
        let run_worker = move || serve_requests(&uri, &public_key, &receiver);
        if let Err(error) = thread::Builder::new().name("pkcs11".into()).spawn(run_worker) {
            tracing::warn!(%error, "cannot start a thread for the PKCS#11 token");
        }
    }
    sender
}

fn serve_requests(uri: &TokenUri, public_key: &PublicKey, requests: &Mutex<Receiver<Request>>) {
    let receive_request = || requests.lock().recv().ok();
    let mut open_key: Option<OpenKey> = None;
    while let Some(Request { message, deadline, send_result }) = receive_request() {
        if Instant::now() >= deadline {
            continue;
        }
        // A token may have closed an idle session, so only the failure of a new one is reported.
        let result = match open_key.as_ref().map(|key| key.sign_message(&message)) {
            Some(Ok(signature)) => Ok(signature),
            _ => {
                open_key = None;
                let key = OpenKey::open(uri, public_key);
                key.and_then(|key| open_key.insert(key).sign_message(&message))
            }
        };
        send_result(result);
    }
}
