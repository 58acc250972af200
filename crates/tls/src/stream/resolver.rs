//! Name resolution outside Tokio's blocking pool.
//!
//! A look-up cannot be cancelled, and takes 10 s or more if the name's DNS server is offline. A few
//! such names would occupy the pool, which also serves admission and reads.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::sleep;

/// More than 1, so that a new connection attempt does not wait for a look-up whose query was lost.
const MAX_LOOKUPS_PER_ADDRESS: usize = 8;
/// The time for which a connection attempt waits for its look-up before it uses another one's answer.
const FALLBACK_DELAY: Duration = Duration::from_millis(100);

/// Addresses come only from the genesis, committees and local settings, so they are few.
static NAMES: Mutex<BTreeMap<String, NameState>> = Mutex::new(BTreeMap::new());

#[derive(Clone)]
struct NameState {
    permits: Arc<Semaphore>,
    /// The last answer, or nothing. An outdated one is harmless, because the peer must authenticate.
    last_answer: watch::Sender<Vec<SocketAddr>>,
}

/// A name's socket addresses. A look-up that is still running may change them.
pub(super) type Addresses = watch::Receiver<Vec<SocketAddr>>;

/// Returns the socket addresses of a `host:port`.
pub(super) async fn resolve_address(address: &str) -> io::Result<Addresses> {
    match address.parse() {
        Ok(address) => Ok(watch::channel(vec![address]).1),
        Err(_) => run_lookup(address, |address| Ok(address.to_socket_addrs()?.collect())).await,
    }
}

/// Calls `resolve` on a new thread, which keeps its permit also if the caller stops waiting. Returns
/// the last answer for `address` if that call is slow or fails.
async fn run_lookup(
    address: &str,
    resolve: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Addresses> {
    let address = address.to_owned();
    let create_state = || NameState {
        permits: Arc::new(Semaphore::new(MAX_LOOKUPS_PER_ADDRESS)),
        last_answer: watch::Sender::default(),
    };
    let state = NAMES.lock().entry(address.clone()).or_insert_with(create_state).clone();
    let mut answers = state.last_answer.subscribe();
    let look_up = async {
        let permit = state.permits.acquire_owned().await.map_err(io::Error::other)?;
        let (sender, receiver) = oneshot::channel();
        thread::Builder::new().name("stream-lookup".into()).spawn(move || {
            let result =
                resolve(&address).map(|answer| drop(state.last_answer.send_replace(answer)));
            drop((sender.send(result), permit));
        })?;
        receiver.await.map_err(io::Error::other)?
    };
    let wait_for_fallback = async {
        sleep(FALLBACK_DELAY).await;
        drop(answers.wait_for(|answer| !answer.is_empty()).await);
    };
    let result = tokio::select! {
        biased;
        result = look_up => result,
        () = wait_for_fallback => Ok(()),
    };
    if answers.borrow().is_empty() {
        result?;
    }
    Ok(answers)
}

/// Calls `connect` with `addresses`. Those may be outdated, so it also calls it with a later answer
/// that has another address, while the first call is pending.
pub(super) async fn connect_addresses<T, E, F: Future<Output = Result<T, E>>>(
    mut addresses: Addresses,
    connect: impl Fn(Vec<SocketAddr>) -> F,
) -> Result<T, E> {
    let first_answer = addresses.borrow().clone();
    let connect_after_change = async {
        let has_new_address = |answer: &Vec<_>| answer.iter().any(|it| !first_answer.contains(it));
        let answer = addresses.wait_for(has_new_address).await.ok()?.clone();
        Box::pin(connect(answer)).await.ok()
    };
    tokio::select! {
        result = connect(first_answer.clone()) => result,
        Some(connection) = connect_after_change => Ok(connection),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures_util::FutureExt;
    use parking_lot::RwLock;
    use tokio::{runtime::Builder, task::spawn_blocking, time::timeout};

    use super::*;

    #[test]
    fn stalled_lookups_block_neither_the_blocking_pool_nor_another_name() {
        static OUTAGE: RwLock<()> = RwLock::new(());
        static LOOKUP_COUNT: AtomicUsize = AtomicUsize::new(0);
        let resolve_after_outage = |_: &str| {
            LOOKUP_COUNT.fetch_add(1, Ordering::SeqCst);
            drop(OUTAGE.read());
            Ok(Vec::new())
        };
        let runtime = Builder::new_current_thread().max_blocking_threads(2).enable_time().build();
        let (runtime, outage) = (runtime.unwrap(), OUTAGE.write());
        runtime.block_on(async {
            for _ in 0..100 {
                assert!(run_lookup("offline:1", resolve_after_outage).now_or_never().is_none());
            }
            let other_work = async {
                spawn_blocking(|| ()).await.unwrap();
                run_lookup("online:1", |_| Ok(Vec::new())).await.unwrap();
            };
            timeout(Duration::from_secs(30), other_work).await.expect("look-ups block other work");
        });
        drop(outage);
        let permits = NAMES.lock()["offline:1"].permits.clone();
        drop(runtime.block_on(permits.acquire_many(MAX_LOOKUPS_PER_ADDRESS as u32)));
        assert_eq!(LOOKUP_COUNT.load(Ordering::SeqCst), MAX_LOOKUPS_PER_ADDRESS);
    }

    #[tokio::test]
    async fn slow_or_failed_lookup_gives_the_last_answer_until_a_new_one_arrives() {
        let [old, new] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let fail_lookup = || run_lookup("moving:1", |_| Err(io::Error::other("no answer")));
        assert!(fail_lookup().await.is_err());
        assert_eq!(*run_lookup("moving:1", move |_| Ok(vec![old])).await.unwrap().borrow(), [old]);
        assert_eq!(*fail_lookup().await.unwrap().borrow(), [old]);

        let (sender, receiver) = std::sync::mpsc::channel();
        let slow_lookup =
            run_lookup("moving:1", move |_| receiver.recv().map_err(io::Error::other));
        assert_eq!(
            *timeout(Duration::from_secs(30), slow_lookup).await.unwrap().unwrap().borrow(),
            [old]
        );
        let mut answers = NAMES.lock()["moving:1"].last_answer.subscribe();
        sender.send(vec![new]).unwrap();
        answers.changed().await.unwrap();
        assert_eq!(*fail_lookup().await.unwrap().borrow(), [new]);
    }

    #[test]
    fn new_answer_is_tried_while_the_old_address_is_silent() {
        let [old, new] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let connect = |answer: Vec<_>| async move {
            if answer == [new] { Ok::<_, ()>(new) } else { std::future::pending().await }
        };
        let (sender, addresses) = watch::channel(vec![old]);
        let mut connection = Box::pin(connect_addresses(addresses, connect));
        assert_eq!(connection.as_mut().now_or_never(), None);
        sender.send_replace(vec![new]);
        assert_eq!(connection.now_or_never(), Some(Ok(new)));
    }
}
