//! The threads that sign with one key in a token. A call into a library cannot be cancelled, so a
//! token that hangs occupies only these threads.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
        mpsc::{self, Receiver, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use pelham_crypto::signature::{PublicKey, Signature};
use tokio::sync::oneshot;

use crate::{TokenError, TokenUri, module::Module, object::OpenKey};

/// The number of threads, each with one session. They overlap the round trips to a remote token.
const SESSION_COUNT: usize = 8;
/// The time for which a worker takes no request after the token has refused it a session.
const SESSION_RETRY_DELAY: Duration = Duration::from_secs(10);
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

struct RequestQueue {
    sender: SyncSender<Request>,
    receiver: Mutex<Receiver<Request>>,
    /// The workers that take requests. Those that have a session are among them.
    active_count: AtomicUsize,
}

/// One thread's access to a token.
trait Worker {
    fn sign_message(&mut self, message: &[u8]) -> SignResult;
    /// See [`Module::reclaim_sessions`].
    fn reclaim_sessions(&self);
}

struct TokenWorker {
    uri: TokenUri,
    public_key: PublicKey,
    open_key: Option<OpenKey>,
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
    let queue = Arc::new(RequestQueue::new());
    for _ in 0..SESSION_COUNT {
        let (uri, queue) = (uri.clone(), queue.clone());
        let run_worker = move || queue.serve_requests(&mut TokenWorker::new(uri, public_key));
        if let Err(error) = thread::Builder::new().name("pkcs11".into()).spawn(run_worker) {
            tracing::warn!(%error, "cannot start a thread for the PKCS#11 token");
        }
    }
    queue.sender.clone()
}

impl RequestQueue {
    fn new() -> Self {
        let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_REQUESTS);
        Self { sender, receiver: receiver.into(), active_count: AtomicUsize::new(0) }
    }

    /// A worker that the token grants no session leaves its request to the others, unless it is the last.
    fn serve_requests(&self, worker: &mut impl Worker) {
        let receive_request = || self.receiver.lock().recv().ok();
        let deactivate_worker = || {
            let decrement = |count| (count > 1).then_some(count - 1);
            self.active_count.fetch_update(Ordering::AcqRel, Ordering::Acquire, decrement).is_ok()
        };
        self.active_count.fetch_add(1, Ordering::AcqRel);
        while let Some(request) = receive_request() {
            if Instant::now() >= request.deadline {
                continue;
            }
            let mut result = worker.sign_message(&request.message);
            if result.as_ref().is_err_and(TokenError::is_session_limit) {
                if deactivate_worker() {
                    _ = self.sender.try_send(request);
                    thread::sleep(SESSION_RETRY_DELAY);
                    self.active_count.fetch_add(1, Ordering::AcqRel);
                    continue;
                }
                worker.reclaim_sessions();
                result = worker.sign_message(&request.message);
            }
            (request.send_result)(result);
        }
    }
}

impl TokenWorker {
    fn new(uri: TokenUri, public_key: PublicKey) -> Self {
        Self { uri, public_key, open_key: None }
    }
}

impl Worker for TokenWorker {
    fn sign_message(&mut self, message: &[u8]) -> SignResult {
        // A token may have closed an idle session, so only the failure of a new one is reported.
        if let Some(Ok(signature)) = self.open_key.as_ref().map(|key| key.sign_message(message)) {
            return Ok(signature);
        }
        self.open_key = None;
        self.open_key.insert(OpenKey::open(&self.uri, &self.public_key)?).sign_message(message)
    }

    fn reclaim_sessions(&self) {
        Module::get_shared(&self.uri).iter().for_each(|module| module.reclaim_sessions());
    }
}

#[cfg(test)]
mod tests {
    use cryptoki::{
        context::Function,
        error::{Error, RvError},
    };

    use super::*;

    struct LimitedWorker {
        has_session: bool,
    }

    impl Worker for LimitedWorker {
        fn sign_message(&mut self, _: &[u8]) -> SignResult {
            let error = Error::Pkcs11(RvError::SessionCount, Function::OpenSession);
            self.has_session.then_some(Signature([0; 64])).ok_or(error.into())
        }

        fn reclaim_sessions(&self) {}
    }

    #[test]
    fn request_fails_only_if_no_worker_has_a_session() {
        for session_count in [0, 1, 2] {
            let queue = Arc::new(RequestQueue::new());
            for index in 0..SESSION_COUNT {
                let (queue, has_session) = (queue.clone(), index < session_count);
                thread::spawn(move || queue.serve_requests(&mut LimitedWorker { has_session }));
            }
            while queue.active_count.load(Ordering::Acquire) < SESSION_COUNT {
                thread::yield_now();
            }
            for _ in 0..1000 {
                let (sender, receiver) = mpsc::channel();
                let deadline = Instant::now() + Duration::from_secs(3600);
                let send_result = Box::new(move |result| _ = sender.send(result));
                queue.sender.send(Request { message: Vec::new(), deadline, send_result }).unwrap();
                assert_eq!(receiver.recv().unwrap().is_ok(), session_count > 0);
            }
        }
    }
}
