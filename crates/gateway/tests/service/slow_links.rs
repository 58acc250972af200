//! Large reads and uploads over a slow link, and beside replicas that trickle.
//!
//! The tests run on tokio's paused clock, which stands still while any task computes or the process
//! waits for a core. On the wall clock a busy machine delays a first byte beyond the hedge delay,
//! and the client then correctly requests a copy.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use pelham_client::{
    CertifiedEntry, Client, ClientOptions, ReadError, ReadOptions, StreamOptions, Transfer,
    TransferResult,
};
use pelham_execution::testing::EUR;
use pelham_types::{
    AccountId, Network, Partition, ValidatorIndex,
    client_protocol::{OBSERVER, PayloadResult, ServerMessage},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpListener, TcpStream},
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::fixture::{Fixture, TIMEOUT, wait_until};

const MEMBER: AccountId = AccountId(2);
const PAYLOAD_BYTES: usize = 2048;
/// The resolution of tokio's timers.
const CLOCK_STEP: Duration = Duration::from_millis(1);

/// The downlink or uplink of some connections, which they share equally.
struct Link {
    bytes_per_second: f64,
    is_uplink: bool,
    /// The connections that the link closes before it forwards one.
    remaining_refusal_count: Mutex<usize>,
    /// The time from which the link is free, and the bytes that it has carried.
    state: Mutex<(Instant, usize)>,
}

impl Link {
    fn new(bytes_per_second: f64) -> Arc<Self> {
        Self::with_start_delay(bytes_per_second, Duration::ZERO)
    }

    fn with_start_delay(bytes_per_second: f64, start_delay: Duration) -> Arc<Self> {
        Arc::new(Self {
            bytes_per_second,
            is_uplink: false,
            remaining_refusal_count: Mutex::new(0),
            state: Mutex::new((Instant::now() + start_delay, 0)),
        })
    }

    fn get_byte_count(&self) -> usize {
        self.state.lock().1
    }

    async fn forward_connection(self: Arc<Self>, mut client: TcpStream, address: String) {
        if let count @ 1.. = &mut *self.remaining_refusal_count.lock() {
            *count -= 1;
            return;
        }
        let mut server = TcpStream::connect(address).await.unwrap();
        // Nagle's algorithm would hold bytes back on the kernel's clock.
        [&client, &server].iter().for_each(|stream| stream.set_nodelay(true).unwrap());
        if self.is_uplink {
            std::mem::swap(&mut client, &mut server);
        }
        let ((mut requests, mut client), (mut responses, mut server)) =
            (client.split(), server.split());
        let forward_responses = async {
            // Like packets, the turns of a slow link are short.
            let mut buffer = vec![0; (self.bytes_per_second as usize / 50).clamp(1448, 8192)];
            while let Ok(length @ 1..) = responses.read(&mut buffer).await {
                let sent_at = {
                    let (free_at, byte_count) = &mut *self.state.lock();
                    let duration = Duration::from_secs_f64(length as f64 / self.bytes_per_second);
                    *byte_count += length;
                    *free_at = Instant::now().max(*free_at) + duration;
                    *free_at
                };
                sleep_until(sent_at).await;
                client.write_all(&buffer[..length]).await.ok();
            }
        };
        tokio::select! {
            _ = copy(&mut requests, &mut server) => {}
            () = forward_responses => {}
        }
    }
}

/// Starts a fixture, and a task that makes the paused clock suit real sockets.
///
/// An idle runtime jumps to its next timer although a socket is readable, so a timer is always due
/// within [`CLOCK_STEP`]. Each step takes at least as long on the wall clock, which paces TCP.
async fn start_fixture() -> Arc<Fixture> {
    tokio::spawn(async {
        loop {
            sleep(CLOCK_STEP).await;
            std::thread::sleep(CLOCK_STEP);
        }
    });
    Fixture::start().await
}

/// Returns the address of a proxy that forwards connections to `address` over `link`.
async fn start_proxy(link: Arc<Link>, address: String) -> String {
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = proxy.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((client, _)) = proxy.accept().await {
            tokio::spawn(link.clone().forward_connection(client, address.clone()));
        }
    });
    proxy_address
}

/// Returns a client that reaches each validator over its element of `links`.
async fn create_remote_client(fixture: &Fixture, links: [&Arc<Link>; 6]) -> Client {
    let options = ClientOptions { read_timeout: TIMEOUT, ..Default::default() };
    create_remote_client_with(fixture, links, options).await
}

async fn create_remote_client_with(
    fixture: &Fixture,
    links: [&Arc<Link>; 6],
    options: ClientOptions,
) -> Client {
    let mut genesis = fixture.network.genesis.clone();
    for (member, link) in genesis.members.iter_mut().zip(links.map(Arc::clone)) {
        member.service_address = start_proxy(link, member.service_address.clone()).await;
    }
    let key = fixture.chain.lock().keys.client_keys[usize::from(MEMBER)].clone();
    Client::new(Arc::new(Network::new(genesis).unwrap()), MEMBER, key, options).unwrap()
}

/// Certifies `bundle_count` bundles of 512 KiB, and returns their entries.
async fn certify_backlog(fixture: &Fixture, bundle_count: usize) -> Vec<CertifiedEntry> {
    let generate_bundle = |_| fixture.chain.lock().generate_bundle(MEMBER, 256, PAYLOAD_BYTES);
    fixture.certify_block((0..bundle_count).map(generate_bundle).collect());
    fixture.create_client(MEMBER).get_block(1, ReadOptions::default()).await.unwrap().entries
}

async fn check_payloads(client: &Client, entries: &[CertifiedEntry]) {
    let payloads = client.get_payloads(entries, ReadOptions::default()).await.unwrap();
    assert_eq!(payloads.len(), entries.len());
    for (payload, entry) in payloads.iter().zip(entries) {
        let PayloadResult::Available(bytes) = payload else { panic!("{payload:?}") };
        assert!(entry.get_entry().instruction.matches_payload(bytes));
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_crosses_a_slow_link_with_few_copies() {
    let (fixture, link) = (start_fixture().await, Link::new(500_000.0));
    let entries = certify_backlog(&fixture, 6).await;
    check_payloads(&create_remote_client(&fixture, [&link; 6]).await, &entries).await;
    let factor = link.get_byte_count() as f64 / (entries.len() * PAYLOAD_BYTES) as f64;
    assert!(factor < 3.0, "each payload was downloaded {factor} times");
}

/// Waiting for a trickling replica's smallest response would exceed the read timeout.
#[tokio::test(start_paused = true)]
async fn replicas_that_trickle_do_not_hold_up_a_backlog() {
    let fixture = start_fixture().await;
    let entries = certify_backlog(&fixture, 6).await;
    let (fast, [first, second]) = (Link::new(1e9), [(); 2].map(|()| Link::new(500.0)));
    let links = [&first, &fast, &fast, &fast, &second, &fast];
    check_payloads(&create_remote_client(&fixture, links).await, &entries).await;
    assert!(first.get_byte_count() + second.get_byte_count() > 0);
}

#[tokio::test(start_paused = true)]
async fn read_that_is_cancelled_again_and_again_completes() {
    let (fixture, link) = (start_fixture().await, Link::new(1_000_000.0));
    let entries = certify_backlog(&fixture, 8).await;
    let client = create_remote_client(&fixture, [&link; 6]).await;
    for _ in 0..20 {
        if timeout(Duration::from_secs(3), check_payloads(&client, &entries)).await.is_ok() {
            return;
        }
    }
    panic!("20 attempts have downloaded {} bytes", link.get_byte_count());
}

#[tokio::test(start_paused = true)]
async fn small_read_overtakes_a_backlog_of_the_same_client() {
    let (fixture, link) = (start_fixture().await, Link::new(1_000_000.0));
    let entries = certify_backlog(&fixture, 16).await;
    let client = create_remote_client(&fixture, [&link; 6]).await;
    let (backlog, small) = entries.split_at(entries.len() - 30);
    tokio::select! {
        biased;
        () = check_payloads(&client, backlog) => panic!("the backlog has arrived first"),
        () = check_payloads(&client, small) => {}
    }
    assert!(link.get_byte_count() < backlog.len() * PAYLOAD_BYTES * 3 / 4);
}

/// Returns the number of times that each payload was downloaded. Each read is small enough to bypass
/// the window, and all of them take 4 s.
async fn read_small_parts_over_slow_link() -> f64 {
    let (fixture, link) = (start_fixture().await, Link::new(250_000.0));
    let entries = certify_backlog(&fixture, 2).await;
    let (client, mut reads) = (create_remote_client(&fixture, [&link; 6]).await, JoinSet::new());
    for part in entries.chunks(8) {
        let (client, part) = (client.clone(), part.to_vec());
        reads.spawn(async move { check_payloads(&client, &part).await });
        sleep(Duration::from_millis(50)).await;
    }
    reads.join_all().await;
    link.get_byte_count() as f64 / (entries.len() * PAYLOAD_BYTES) as f64
}

#[tokio::test(start_paused = true)]
async fn many_small_reads_cross_a_slow_link_with_few_copies() {
    let factor = read_small_parts_over_slow_link().await;
    assert!(factor < 3.0, "each payload was downloaded {factor} times");
}

/// See `journal/bug-downlink-stays-saturated.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "copies exceed a quarter of the load")]
async fn known_issue_hedges_fill_a_slow_link_until_the_window_has_shrunk() {
    assert!(read_small_parts_over_slow_link().await < 1.25, "copies exceed a quarter of the load");
}

#[tokio::test(start_paused = true)]
async fn stream_gets_only_its_own_validators_pushes_while_it_is_behind() {
    let (fixture, link) = (start_fixture().await, Link::new(500_000.0));
    let push_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&push_count);
    fixture.gateway.set_message_filter(Arc::new(move |message| {
        let is_push = matches!(message, ServerMessage::PushedPayloads(_));
        counter.fetch_add(is_push.into(), Ordering::SeqCst);
        Some(Duration::ZERO)
    }));
    fixture.certify_block(Vec::new());
    let creditor = create_remote_client(&fixture, [&link; 6]).await;
    // One gateway serves the connections to all 6 validators, and keeps only 4 whole subscriptions.
    let partition = Partition::new(0, 2).unwrap();
    let options = StreamOptions { include_payloads: true, ..Default::default() };
    let mut stream = creditor.stream_transfers(options).with_partition(partition);
    tokio::spawn(async move {
        loop {
            stream.next_page().await.unwrap();
        }
    });
    let debtor = fixture.create_client(AccountId(3));
    let count_pushes_of_next_payload = async || {
        let earlier_count = push_count.load(Ordering::SeqCst);
        let build_transfer = || Transfer::new(MEMBER, EUR, 1).with_payload("invoice");
        let transfer = std::iter::repeat_with(build_transfer).find(|x| partition.contains_id(x.id));
        drop(debtor.try_submit(transfer.unwrap()).unwrap());
        wait_until(|| !fixture.sink.bundles.lock().is_empty()).await;
        fixture.seal_queued_bundles();
        sleep(Duration::from_millis(200)).await;
        push_count.load(Ordering::SeqCst) - earlier_count
    };
    let wait_for_pushes = async |expected| {
        let wait = async { while count_pushes_of_next_payload().await != expected {} };
        let result = timeout(TIMEOUT, wait).await;
        assert!(result.is_ok(), "no payload had {expected} pushes");
    };
    wait_for_pushes(6).await;
    // No gateway pushes these. The partition has about 4 MiB of them.
    let generate_bundle = |_| {
        let mut chain = fixture.chain.lock();
        let mut bundle = chain.generate_bundle(AccountId(4), 256, PAYLOAD_BYTES);
        bundle.bundle.instructions.iter_mut().for_each(|x| x.creditor = MEMBER);
        chain.sign_bundle(AccountId(4), bundle.bundle.instructions, bundle.payloads)
    };
    fixture.certify_block((0..16).map(generate_bundle).collect());
    wait_for_pushes(1).await;
    wait_for_pushes(6).await;
}

/// Reads `payload_count` payloads. Returns the number of times that each was downloaded.
async fn read_over_slow_link(link: &Arc<Link>, payload_count: usize, payload_bytes: usize) -> f64 {
    let fixture = start_fixture().await;
    let bundle = fixture.chain.lock().generate_bundle(MEMBER, payload_count, payload_bytes);
    fixture.certify_block(vec![bundle]);
    let block = fixture.create_client(MEMBER).get_block(1, ReadOptions::default()).await.unwrap();
    let client = create_remote_client_with(&fixture, [link; 6], ClientOptions::default()).await;
    check_payloads(&client, &block.entries).await;
    link.get_byte_count() as f64 / (payload_count * payload_bytes) as f64
}

/// One payload takes 4 s alone, and all of them take three times the read timeout.
#[tokio::test(start_paused = true)]
async fn large_payloads_cross_a_link_of_128_kilobits_with_few_copies() {
    let factor = read_over_slow_link(&Link::new(16_000.0), 8, 65_536).await;
    assert!(factor < 6.0, "each payload was downloaded {factor} times");
}

/// A small read is hedged without a window, and its six copies take longer than the read timeout.
#[tokio::test(start_paused = true)]
async fn a_small_read_crosses_a_link_that_its_copies_fill() {
    read_over_slow_link(&Link::new(7000.0), 1, 32_000).await;
}

/// The entries of the block of [`start_with_large_page`].
const PAGE_ENTRY_COUNT: usize = 4096;
const SHORT_READ_TIMEOUT: Duration = Duration::from_secs(4);

async fn start_with_large_page() -> Arc<Fixture> {
    let fixture = start_fixture().await;
    let generate_bundle = |_| fixture.generate_bundle(MEMBER, 256);
    fixture.certify_block((0..PAGE_ENTRY_COUNT / 256).map(generate_bundle).collect());
    fixture
}

async fn count_first_page_entries(client: &Client, read: ReadOptions) -> Result<usize, ReadError> {
    let options = StreamOptions { include_outgoing: true, read, ..Default::default() };
    Ok(client.stream_transfers(options).next_page().await?.len())
}

/// Runs `read` over `link`, and returns the downloaded bytes.
async fn measure_page_download(
    fixture: &Fixture,
    (link, read_timeout): (Arc<Link>, Duration),
    read: impl AsyncFn(&Client) -> Result<usize, ReadError>,
) -> usize {
    let options = ClientOptions { read_timeout, ..Default::default() };
    let client = create_remote_client_with(fixture, [&link; 6], options).await;
    assert!(read(&client).await.unwrap() >= PAGE_ENTRY_COUNT);
    link.get_byte_count()
}

/// Returns the bytes of an ordinary `read`, divided by those of a pinned one.
async fn count_page_copies(
    create_link: impl Fn() -> (Arc<Link>, Duration),
    read: impl AsyncFn(&Client, ReadOptions) -> Result<usize, ReadError>,
) -> f64 {
    let fixture = start_with_large_page().await;
    let pinned = ReadOptions { validator: Some(ValidatorIndex(0)), ..Default::default() };
    let hedged = ReadOptions::default();
    let (pinned_bytes, hedged_bytes) = tokio::join!(
        measure_page_download(&fixture, create_link(), async |client| read(client, pinned).await),
        measure_page_download(&fixture, create_link(), async |client| read(client, hedged).await),
    );
    hedged_bytes as f64 / pinned_bytes as f64
}

async fn count_block_entries(client: &Client, read: ReadOptions) -> Result<usize, ReadError> {
    Ok(client.get_block(1, read).await?.entries.len())
}

/// One copy of the page takes longer than the read timeout.
fn create_slow_link() -> (Arc<Link>, Duration) {
    (Link::new(70_000.0), SHORT_READ_TIMEOUT)
}

#[tokio::test(start_paused = true)]
async fn stream_page_that_exceeds_the_read_timeout_arrives_with_few_copies() {
    let factor = count_page_copies(create_slow_link, count_first_page_entries).await;
    assert!(factor < 1.8, "the page was downloaded {factor} times");
}

#[tokio::test(start_paused = true)]
async fn block_page_that_exceeds_the_read_timeout_arrives_with_few_copies() {
    let factor = count_page_copies(create_slow_link, count_block_entries).await;
    assert!(factor < 1.8, "the page was downloaded {factor} times");
}

/// A client does not authenticate its observer, so a validator's listener can stand in for one.
#[tokio::test(start_paused = true)]
async fn page_from_the_observer_that_exceeds_the_read_timeout_arrives() {
    let fixture = start_with_large_page().await;
    let create_client = async || {
        let (link, read_timeout) = create_slow_link();
        let address = fixture.network.genesis.members[0].service_address.clone();
        let observer_address = Some(start_proxy(link, address).await);
        let options = ClientOptions { read_timeout, observer_address, ..Default::default() };
        fixture.create_client_with(MEMBER, options)
    };
    let read = ReadOptions { validator: Some(OBSERVER), ..Default::default() };
    let clients = (create_client().await, create_client().await);
    let counts = tokio::join!(
        count_first_page_entries(&clients.0, read),
        count_block_entries(&clients.1, read)
    );
    assert!(counts.0.unwrap() >= PAGE_ENTRY_COUNT && counts.1.unwrap() >= PAGE_ENTRY_COUNT);
}

/// Every validator is silent for long enough that unlimited hedges would reach all six.
#[tokio::test(start_paused = true)]
async fn a_link_that_starts_late_carries_at_most_f_plus_k_plus_one_copies_of_a_page() {
    let create_link = || (Link::with_start_delay(300_000.0, Duration::from_secs(6)), TIMEOUT);
    let factors = tokio::join!(
        count_page_copies(create_link, count_first_page_entries),
        count_page_copies(create_link, count_block_entries),
    );
    assert!(factors.0 < 3.5 && factors.1 < 3.5, "the pages were downloaded {factors:?} times");
}

/// More than f + k validators are silent, so the hedges must resume after their pause.
#[tokio::test(start_paused = true)]
async fn a_page_arrives_from_the_only_validator_that_is_not_silent() {
    let fixture = start_with_large_page().await;
    let (fast, silent) = (Link::new(1e9), Link::with_start_delay(1e9, Duration::from_secs(3600)));
    let read_from = async |index: usize| {
        let mut links = [&silent; 6];
        links[index] = &fast;
        let client = create_remote_client_with(&fixture, links, ClientOptions::default()).await;
        let read = ReadOptions::default();
        let results = tokio::join!(
            count_first_page_entries(&client, read),
            count_block_entries(&client, read)
        );
        assert!(matches!(results, (Ok(_), Ok(_))), "validator {index}: {results:?}");
    };
    tokio::join!(read_from(0), read_from(1), read_from(3), read_from(4), read_from(5));
}

/// Certificates are verified on a blocking thread. The only one is occupied from the response on,
/// until the read timeout has passed.
#[test]
fn a_page_that_has_arrived_is_verified_although_the_read_timeout_passes() {
    const READ_TIMEOUT: Duration = Duration::from_secs(1);
    for is_stream in [true, false] {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().start_paused(true).max_blocking_threads(1).build();
        runtime.unwrap().block_on(async {
            let fixture = start_with_large_page().await;
            let (sender, mut blocked_threads) = tokio::sync::mpsc::unbounded_channel();
            let is_blocked = AtomicBool::new(false);
            fixture.set_mutation(move |message| {
                if message.get_page_end().is_some() && !is_blocked.swap(true, Ordering::Relaxed) {
                    let (release, released) = std::sync::mpsc::channel::<()>();
                    tokio::task::spawn_blocking(move || released.recv());
                    sender.send(release).unwrap();
                }
            });
            let options = ClientOptions { read_timeout: READ_TIMEOUT, ..Default::default() };
            let client = fixture.create_client_with(AccountId(0), options);
            let read = async {
                let mut stream =
                    client.stream_transfers(StreamOptions::default()).with_all_members();
                match is_stream {
                    true => stream.next_page().await.map(|page| page.len()),
                    false => count_block_entries(&client, ReadOptions::default()).await,
                }
            };
            let pass_timeout = async {
                let release = blocked_threads.recv().await;
                // A blocking task stops the automatic advance of the clock.
                for _ in 0..2 * READ_TIMEOUT.as_millis() {
                    tokio::time::advance(CLOCK_STEP).await;
                }
                drop(release);
            };
            let (result, ()) = tokio::join!(read, pass_timeout);
            assert!(result.unwrap() >= PAGE_ENTRY_COUNT);
        });
    }
}

/// The own validator and each other one in turn trickle. Their copies would take over two minutes.
#[tokio::test(start_paused = true)]
async fn validators_that_trickle_do_not_hold_up_a_page() {
    let fixture = start_with_large_page().await;
    for other_index in [0, 1, 3, 4, 5] {
        let (fast, [own, other]) = (Link::new(1e9), [(); 2].map(|()| Link::new(3000.0)));
        let mut links = [&fast; 6];
        (links[usize::from(MEMBER)], links[other_index]) = (&own, &other);
        let client = create_remote_client(&fixture, links).await;
        count_first_page_entries(&client, ReadOptions::default()).await.unwrap();
        client.get_block(1, ReadOptions::default()).await.unwrap();
        assert!(own.get_byte_count().max(other.get_byte_count()) < 100_000);
    }
}

/// If the exploration interval doubled after each refusal, the own validator's copy would end first.
#[tokio::test(start_paused = true)]
async fn one_trickling_validator_does_not_slow_the_retries_at_other_validators() {
    let fixture = start_with_large_page().await;
    let (fast, own) = (Link::new(1e9), Link::new(3000.0));
    *fast.remaining_refusal_count.lock() = 10;
    let mut links = [&fast; 6];
    links[usize::from(MEMBER)] = &own;
    let client = create_remote_client(&fixture, links).await;
    count_first_page_entries(&client, ReadOptions::default()).await.unwrap();
    let byte_count = own.get_byte_count();
    assert!(byte_count < 150_000, "the stream waited for {byte_count} trickled bytes");
}

/// Only the own validator serves the first page, in 7 s. The others then become reachable.
#[tokio::test(start_paused = true)]
async fn a_slow_source_does_not_delay_the_next_page_of_a_backlog() {
    let fixture = start_with_large_page().await;
    let (fast, own) = (Link::new(1e9), Link::new(70_000.0));
    *fast.remaining_refusal_count.lock() = usize::MAX;
    let mut links = [&fast; 6];
    links[usize::from(MEMBER)] = &own;
    let client = create_remote_client(&fixture, links).await;
    let mut stream =
        client.stream_transfers(StreamOptions { include_outgoing: true, ..Default::default() });
    stream.next_page().await.unwrap();
    let first_page_bytes = own.get_byte_count();
    // Each other validator may still have one request for the first page.
    *fast.remaining_refusal_count.lock() = 5;
    let generate_bundle = |_| fixture.generate_bundle(MEMBER, 256);
    fixture.certify_block((0..2 * PAGE_ENTRY_COUNT / 256).map(generate_bundle).collect());
    stream.next_page().await.unwrap();
    let byte_count = own.get_byte_count() - first_page_bytes;
    assert!(byte_count < first_page_bytes * 3 / 2, "{byte_count} bytes arrived without a hedge");
}

#[tokio::test(start_paused = true)]
async fn page_that_every_validator_trickles_times_out() {
    let (fixture, links) = (start_with_large_page().await, [(); 6].map(|()| Link::new(10_000.0)));
    let options = ClientOptions { read_timeout: Duration::from_millis(500), ..Default::default() };
    let client = create_remote_client_with(&fixture, links.each_ref(), options).await;
    let read = ReadOptions::default();
    let results = tokio::join!(count_first_page_entries(&client, read), client.get_block(1, read));
    assert!(matches!(results, (Err(ReadError::Timeout { .. }), Err(ReadError::Timeout { .. }))));
}

/// The upload takes 8 s alone. Standbys ask for the bundle meanwhile, and a copy would share the link.
#[tokio::test(start_paused = true)]
async fn bundle_is_not_copied_while_it_crosses_a_slow_uplink() {
    const TRANSFER_COUNT: usize = 100;
    let fixture = start_fixture().await;
    fixture.start_certifying();
    let state = Mutex::new((Instant::now(), 0));
    let link = Arc::new(Link {
        bytes_per_second: 28_000.0,
        is_uplink: true,
        remaining_refusal_count: Mutex::new(0),
        state,
    });
    let (client, mut submitted) = (create_remote_client(&fixture, [&link; 6]).await, Vec::new());
    for _ in 0..TRANSFER_COUNT {
        let transfer = Transfer::new(AccountId(3), EUR, 1).with_payload(vec![0; PAYLOAD_BYTES]);
        submitted.push(client.submit(transfer).await.unwrap());
    }
    for pending in submitted {
        let result = pending.await;
        let factor = link.get_byte_count() as f64 / (TRANSFER_COUNT * PAYLOAD_BYTES) as f64;
        assert!(factor < 1.6, "copies of an unfinished upload multiplied its bytes by {factor}");
        assert!(matches!(result, TransferResult::Certified(_)), "{result:?}");
    }
}
