//! The connector's timeouts and limits hold, whatever its callers and the network do.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::{SocketAddr, TcpStream},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::{Value, json};

use crate::{
    PACS008,
    process::TestConnector,
    support::{TIMEOUT, TestCluster, wait_until},
};

const LARGE_PAGE_PATH: &str = "/v1/transfers?payloads=true&direction=outgoing";
/// The HTTP/2 setting of a window of 4 MiB for each stream.
const LARGE_INITIAL_WINDOW: [u8; 6] = [0, 4, 0, 64, 0, 0];

fn build_batch(transfer_count: usize, payload_bytes: usize) -> Value {
    let payload = BASE64_STANDARD.encode(vec![7; payload_bytes]);
    let build_transfer = |index| json!({"id": format!("T-{index}"), "creditor": 1, "amount": "1", "currency": "EUR", "payload_base64": payload});
    json!({"transfers": (0..transfer_count).map(build_transfer).collect::<Vec<_>>()})
}

/// Sends a request's head with further `headers`, and leaves the connection open.
fn send_head(connector: &TestConnector, method_and_path: &str, headers: &str) -> TcpStream {
    let mut socket = TcpStream::connect(connector.url.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let authorization = &connector.authorization;
    write!(socket, "{method_and_path} HTTP/1.1\r\nhost: test\r\nauthorization: {authorization}\r\n{headers}\r\n").unwrap();
    socket
}

fn connect_with_buffer(connector: &TestConnector, receive_buffer_bytes: usize) -> TcpStream {
    let address: SocketAddr = connector.url.trim_start_matches("http://").parse().unwrap();
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket.set_recv_buffer_size(receive_buffer_bytes).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.connect(&address.into()).unwrap();
    socket.into()
}

fn read_status(socket: &TcpStream) -> u16 {
    let line = BufReader::new(socket).lines().next().unwrap().unwrap();
    line.split(' ').nth(1).unwrap().parse().unwrap()
}

#[test]
fn stalled_stream_consumers_do_not_block_reads_and_are_evicted() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    connector.post_body("/v1/batches", build_batch(40, 65_536)).expect_json(200);
    let open_stream = || send_head(&connector, "GET /v1/stream?payloads=true", "");
    let consumers: Vec<_> = (0..64).map(|_| open_stream()).collect();
    assert!(consumers.iter().all(|socket| read_status(socket) == 200));
    connector.get_path("/v1/blocks/1").expect_json(200);
    connector.get_path("/v1/transfers").expect_json(200);
    wait_until("a consumer is evicted", || (read_status(&open_stream()) == 200).then_some(()));
}

/// An HTTP/2 client that answers pings, but grants no window for any response.
struct BlockedClient {
    socket: TcpStream,
    next_stream_id: u32,
    reset_count: usize,
}

impl BlockedClient {
    const HEADERS: u8 = 1;
    const RST_STREAM: u8 = 3;
    const SETTINGS: u8 = 4;
    const PING: u8 = 6;
    const WINDOW_UPDATE: u8 = 8;

    fn connect(connector: &TestConnector) -> Self {
        let mut socket = TcpStream::connect(connector.url.trim_start_matches("http://")).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").unwrap();
        let mut client = Self { socket, next_stream_id: 1, reset_count: 0 };
        let zero_initial_window = [0, 4, 0, 0, 0, 0];
        client.write_frame(Self::SETTINGS, 0, 0, &zero_initial_window);
        client
    }

    fn build_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
        let length = (payload.len() as u32).to_be_bytes();
        [&length[1..], &[kind, flags], &stream_id.to_be_bytes(), payload].concat()
    }

    fn write_frame(&mut self, kind: u8, flags: u8, stream_id: u32, payload: &[u8]) {
        self.socket.write_all(&Self::build_frame(kind, flags, stream_id, payload)).unwrap();
    }

    fn send_request(&mut self, connector: &TestConnector, path: &str) {
        let fields = [(":method", "GET"), (":scheme", "http"), (":path", path)];
        let mut block = Vec::new();
        for (name, value) in
            fields.into_iter().chain([("authorization", &*connector.authorization)])
        {
            let lengths = [name, value].map(|text| text.len() as u8);
            block.extend(
                [&[0, lengths[0]], name.as_bytes(), &[lengths[1]], value.as_bytes()].concat(),
            );
        }
        let end_of_stream_and_headers = 5;
        self.write_frame(Self::HEADERS, end_of_stream_and_headers, self.next_stream_id, &block);
        self.next_stream_id += 2;
    }

    /// Reads until `frame_count` frames of `expected_kind` have arrived.
    fn wait_for_frames(&mut self, expected_kind: u8, mut frame_count: usize) {
        let deadline = Instant::now() + TIMEOUT;
        while frame_count > 0 {
            assert!(Instant::now() < deadline, "{frame_count} of type {expected_kind} are missing");
            let mut head = [0; 9];
            self.socket.read_exact(&mut head).unwrap();
            let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            self.socket.read_exact(&mut payload).unwrap();
            self.reset_count += usize::from(head[3] == Self::RST_STREAM);
            match (head[3], head[4]) {
                (Self::SETTINGS, 0) => self.write_frame(Self::SETTINGS, 1, 0, &[]),
                (Self::PING, 0) => self.write_frame(Self::PING, 1, 0, &payload),
                (kind, _) => frame_count -= usize::from(kind == expected_kind),
            }
        }
    }
}

fn read_gauge(connector: &TestConnector, name: &str) -> usize {
    let metrics = connector.get_path("/metrics").expect_text(200);
    let mut values = metrics.lines().filter_map(|line| line.split_once(name));
    values.find_map(|(_, value)| value.trim().parse().ok()).unwrap()
}

#[test]
fn unread_http2_responses_hold_their_permits_until_their_streams_are_reset() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let mut client = BlockedClient::connect(&connector);
    for path in ["/v1/blocks/1", "/v1/transfers", "/v1/statement"] {
        connector.get_path(path).expect_json(200);
    }
    let paths = ["/v1/blocks/1", "/v1/transfers", "/v1/statement"].into_iter().cycle().take(64);
    paths.chain(["/v1/stream"]).for_each(|path| client.send_request(&connector, path));
    client.wait_for_frames(BlockedClient::HEADERS, 65);
    connector.get_path("/v1/blocks/1").expect_json(429);
    client.wait_for_frames(BlockedClient::RST_STREAM, 65);
    connector.get_path("/v1/blocks/1").expect_json(200);
    assert_eq!(read_gauge(&connector, "open_streams"), 0);
    client.send_request(&connector, "/v1/network");
    client.wait_for_frames(BlockedClient::HEADERS, 1);
}

#[test]
fn cancelled_http2_requests_leave_their_connection_open() {
    let cluster = TestCluster::create();
    let connector = TestConnector::start(&cluster, 0, "");
    let mut client = BlockedClient::connect(&connector);
    // One write lets the connector read all resets before it accepts a request.
    let get_root = [0x82, 0x86, 0x84];
    let cancel_code = [0, 0, 0, 8];
    let build_frames = |stream_id| {
        let headers = BlockedClient::build_frame(BlockedClient::HEADERS, 5, stream_id, &get_root);
        [headers, BlockedClient::build_frame(BlockedClient::RST_STREAM, 0, stream_id, &cancel_code)]
    };
    client
        .socket
        .write_all(&Vec::from_iter((1..1000).step_by(2).flat_map(build_frames)).concat())
        .unwrap();
    client.next_stream_id = 1001;
    client.send_request(&connector, "/metrics");
    client.wait_for_frames(BlockedClient::HEADERS, 1);
}

/// A response that moved into a large send buffer would hold memory and no permit.
#[test]
fn http2_responses_beyond_the_send_buffer_hold_their_permits() {
    let cluster = TestCluster::start();
    let connector = start_with_large_page(&cluster, 2);
    let mut client = BlockedClient::connect(&connector);
    client.write_frame(BlockedClient::SETTINGS, 0, 0, &LARGE_INITIAL_WINDOW);
    client.write_frame(BlockedClient::WINDOW_UPDATE, 0, 0, &(1u32 << 30).to_be_bytes());
    let is_refused = (0..200).any(|_| {
        client.send_request(&connector, LARGE_PAGE_PATH);
        // A tenth of each response keeps the write timeout from elapsing.
        client.socket.read_exact(&mut [0; 16 << 10]).unwrap();
        connector.get_path(LARGE_PAGE_PATH).status == 429
    });
    assert!(is_refused, "200 unread responses left a permit free");
}

/// Returns a connector whose [`LARGE_PAGE_PATH`] has `payload_count` payloads of 64 KiB.
fn start_with_large_page(cluster: &TestCluster, payload_count: usize) -> TestConnector {
    let connector = TestConnector::start(cluster, 0, "--timeout 60");
    connector.post_body("/v1/batches", build_batch(payload_count, 65_536)).expect_json(200);
    wait_until("one page has all payloads", || {
        let size_bytes = connector.get_path(LARGE_PAGE_PATH).expect_text(200).len();
        (size_bytes > payload_count * 87_000).then_some(())
    });
    connector
}

/// The send buffer takes over 15 s to drain by a third.
#[test]
fn a_consumer_that_reads_slowly_without_a_pause_gets_a_large_page() {
    let cluster = TestCluster::start();
    let connector = start_with_large_page(&cluster, 12);
    let (mut socket, mut response) = (connect_with_buffer(&connector, 4096), Vec::new());
    let headers = format!("connection: close\r\nauthorization: {}", connector.authorization);
    write!(socket, "GET {LARGE_PAGE_PATH} HTTP/1.1\r\nhost: test\r\n{headers}\r\n\r\n").unwrap();
    for _ in 0..60 {
        (&socket).take(2000).read_to_end(&mut response).unwrap();
        thread::sleep(Duration::from_millis(250));
    }
    socket.read_to_end(&mut response).unwrap();
    assert!(response.len() > 12 * 87_000, "the response ends after {} bytes", response.len());
}

/// The consumer's kernel reopens its window only after about 100 KB have been read.
#[test]
fn known_issue_the_event_stream_of_a_slow_consumer_is_closed() {
    let cluster = TestCluster::start();
    let connector = start_with_large_page(&cluster, 12);
    let socket = send_head(&connector, "GET /v1/stream?payloads=true&direction=outgoing", "");
    assert_eq!((read_status(&socket), read_gauge(&connector, "open_streams")), (200, 1));
    wait_until("the stream is closed", || {
        let has_failed = (&socket).read_exact(&mut [0; 50]).is_err();
        (has_failed || read_gauge(&connector, "open_streams") == 0).then_some(())
    });
}

/// On a slow link, a ping arrives only after all that the send buffer holds.
#[test]
fn http2_connection_outlasts_a_ping_that_is_answered_late() {
    let cluster = TestCluster::create();
    let connector = TestConnector::start(&cluster, 0, "");
    let mut client = BlockedClient::connect(&connector);
    client.write_frame(BlockedClient::SETTINGS, 0, 0, &LARGE_INITIAL_WINDOW);
    for pause_s in [0, 22] {
        thread::sleep(Duration::from_secs(pause_s));
        client.send_request(&connector, "/v1/none");
        client.wait_for_frames(BlockedClient::HEADERS, 1);
    }
}

#[test]
#[ignore = "needs root"]
fn stream_is_closed_once_its_packets_are_dropped_by_root() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let socket = send_head(&connector, "GET /v1/stream?wait_ms=1000", "");
    let mut client = BlockedClient::connect(&connector);
    client.write_frame(BlockedClient::SETTINGS, 0, 0, &LARGE_INITIAL_WINDOW);
    client.send_request(&connector, "/v1/stream?wait_ms=1000");
    client.wait_for_frames(BlockedClient::HEADERS, 1);
    assert_eq!((read_status(&socket), read_gauge(&connector, "open_streams")), (200, 2));
    for socket in [&socket, &client.socket] {
        let drop_every_packet = socket2::SockFilter::new(0x06, 0, 0, 0);
        socket2::SockRef::from(socket).attach_filter(&[drop_every_packet]).unwrap();
    }
    wait_until("the streams are closed", || {
        (read_gauge(&connector, "open_streams") == 0).then_some(())
    });
}

#[test]
fn response_that_fits_in_the_socket_buffer_outlasts_a_closed_window() {
    let cluster = TestCluster::create();
    let connector = TestConnector::start(&cluster, 0, "");
    let (mut socket, mut response) = (connect_with_buffer(&connector, 2048), String::new());
    let headers = format!("connection: close\r\nauthorization: {}", connector.authorization);
    write!(socket, "GET /openapi.json HTTP/1.1\r\nhost: test\r\n{headers}\r\n\r\n").unwrap();
    thread::sleep(Duration::from_secs(15));
    socket.read_to_string(&mut response).unwrap();
    assert!(response.ends_with(&connector.get_path("/openapi.json").expect_text(200)));
}

#[test]
fn http2_streams_that_share_a_slow_connection_are_not_reset() {
    let cluster = TestCluster::create();
    let connector = TestConnector::start(&cluster, 0, "");
    let mut client = BlockedClient::connect(&connector);
    client.write_frame(BlockedClient::SETTINGS, 0, 0, &LARGE_INITIAL_WINDOW);
    (0..100).for_each(|_| client.send_request(&connector, "/openapi.json"));
    client.wait_for_frames(BlockedClient::HEADERS, 100);
    for _ in 0..30 {
        client.write_frame(BlockedClient::WINDOW_UPDATE, 0, 0, &16_384u32.to_be_bytes());
        thread::sleep(Duration::from_millis(500));
        client.write_frame(BlockedClient::PING, 0, 0, &[0; 8]);
        client.wait_for_frames(BlockedClient::PING, 1);
    }
    client.send_request(&connector, "/v1/none");
    client.wait_for_frames(BlockedClient::HEADERS, 1);
    assert_eq!(client.reset_count, 0);
}

#[test]
fn callers_leave_the_connector_descriptors_for_its_validators() {
    let cluster = TestCluster::start();
    let command = cluster.build_client_command(0, "connector --timeout 30");
    let mut limited = std::process::Command::new("sh");
    limited.args(["-c", r#"ulimit -n 200 && exec "$@""#, "sh"]).arg(command.get_program());
    limited.args(command.get_args()).current_dir(command.get_current_dir().unwrap());
    limited.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let mut connector = TestConnector::spawn(limited);
    let socket = send_head(&connector, "GET /v1/network", "");
    assert_eq!(read_status(&socket), 200);
    let idle_sockets =
        Vec::from_iter((0..250).map(|_| send_head(&connector, "GET /openapi.json", "")));
    assert!(idle_sockets[..80].iter().all(|socket| read_status(socket) == 200));
    // A connector without a limit accepts the rest within milliseconds.
    thread::sleep(Duration::from_secs(1));
    let descriptors = std::fs::read_dir(format!("/proc/{}/fd", connector.process.get_pid()));
    assert!(descriptors.unwrap().count() < 180);
    assert!(connector.process.get_exit_status().is_none());
}

#[test]
fn stalled_uploads_do_not_block_submissions() {
    let cluster = TestCluster::create();
    let connector = TestConnector::start(&cluster, 0, "--timeout 1");
    let headers = "transfer-encoding: chunked\r\nexpect: 100-continue\r\n";
    let uploads: Vec<_> =
        (0..40).map(|_| send_head(&connector, "POST /v1/batches", headers)).collect();
    assert!(uploads.iter().all(|socket| read_status(socket) == 100));
    connector.post_body("/v1/batches", build_batch(1, 0)).expect_json(200);
}

#[test]
fn an_overload_refuses_new_batches_unread_and_ends_admitted_ones_at_the_timeout() {
    let mut cluster = TestCluster::start_with_small_polls();
    let connector = TestConnector::start(&cluster, 0, "--timeout 6");
    let build_transfer = |id| json!({"id": id, "creditor": 1, "amount": "1", "currency": "EUR"});
    connector.post_body("/v1/transfers", build_transfer("timely")).expect_json(200);
    cluster.kill_validators(3..6);
    let build_body =
        |index: usize| build_batch(10_000, 512).to_string().replace("T-", &format!("{index:04}-"));
    let headers = format!("content-length: {}\r\nconnection: close\r\n", build_body(0).len());
    let open_upload = |headers: &str| {
        let headers = format!("{headers}expect: 100-continue\r\n");
        let socket = send_head(&connector, "POST /v1/batches", &headers);
        (read_status(&socket) == 100).then_some(socket)
    };
    // Returns the time of the response, if the batch was admitted.
    let finish_upload = |mut socket: TcpStream, started_at: Instant| {
        let (sent_at, mut response) = (Instant::now(), String::new());
        socket.read_to_string(&mut response).unwrap();
        if response.starts_with("HTTP/1.1 429") {
            return None;
        }
        assert!(started_at.elapsed() >= Duration::from_secs(6), "it ended before the timeout");
        assert!(sent_at.elapsed() < Duration::from_secs(12), "it took two timeouts or more");
        assert_eq!(response.matches(r#""outcome":"unknown""#).count(), 10_000, "{response:.300}");
        Some(Instant::now())
    };
    thread::scope(|scope| {
        let (mut tasks, mut refused_since) = (Vec::new(), None);
        // A batch is refused beside a single payment only while an admitted batch waits for the window.
        let stalled_at = wait_until("an admitted batch has waited for 2 s", || {
            let Some(mut socket) = open_upload(&headers) else {
                let since = *refused_since.get_or_insert_with(Instant::now);
                let is_waiting = open_upload("content-length: 100\r\n").is_some();
                return (is_waiting && since.elapsed() >= Duration::from_secs(2))
                    .then(Instant::now);
            };
            let (body, started_at) = (build_body(tasks.len()), Instant::now());
            socket.write_all(body.as_bytes()).unwrap();
            tasks.push(scope.spawn(move || finish_upload(socket, started_at)));
            refused_since = None;
            None
        });
        // The refusal does not wait for the body.
        let mut refusal = [0; 1024];
        let length =
            send_head(&connector, "POST /v1/batches", &headers).read(&mut refusal).unwrap();
        let refusal = String::from_utf8_lossy(&refusal[..length]);
        assert!(
            refusal.starts_with("HTTP/1.1 429") && refusal.contains("retry-after: "),
            "{refusal}"
        );
        let ended_at = tasks.into_iter().filter_map(|task| task.join().unwrap()).max().unwrap();
        assert!(ended_at > stalled_at, "no admitted batch was waiting");
        // Of one timeout 4 s remain, and 10 s of two.
        let stall_time = ended_at - stalled_at;
        assert!(stall_time < Duration::from_secs(9), "the batch was stalled for {stall_time:?}");
    });
}

#[test]
fn a_stalled_message_makes_new_submissions_fail_with_429() {
    let cluster = TestCluster::create();
    let connector = TestConnector::start(&cluster, 0, "--timeout 600");
    let mut socket = send_head(
        &connector,
        "POST /v1/iso20022",
        &format!("content-length: {}\r\n", PACS008.len()),
    );
    socket.write_all(PACS008.as_bytes()).unwrap();
    // An empty batch waits for nothing, so it cannot cause the refusal itself.
    wait_until("a submission is refused", || {
        (connector.post_once("/v1/batches", build_batch(0, 0)).status == 429).then_some(())
    });
}

#[test]
fn a_pacs002_is_refused_only_for_other_pending_answers() {
    let cluster = TestCluster::create();
    let connector = TestConnector::start(&cluster, 0, "--timeout 600 --max-pending-transfers 1");
    let send_message = |message: &str| {
        let headers = format!("content-length: {}\r\nconnection: close\r\n", message.len());
        let mut socket = send_head(&connector, "POST /v1/iso20022", &headers);
        socket.write_all(message.as_bytes()).unwrap();
        socket
    };
    let _stalled = send_message(PACS008);
    wait_until("a submission is refused", || {
        (connector.post_once("/v1/batches", build_batch(0, 0)).status == 429).then_some(())
    });
    for payment in [PACS008.to_owned(), format!("{PACS008}<!--FIToFIPmtStsRpt-->")] {
        let refusal = connector.post_once("/v1/iso20022", payment).expect_text(429);
        assert!(refusal.contains("transfers that wait for the network"), "{refusal}");
    }
    let answer =
        include_str!("../../../../examples/messages/pacs002.xml").replace("BKAAZZ00", "BKABZZ00");
    let (sender, responses) = mpsc::channel();
    for sender in [sender.clone(), sender] {
        let mut socket = send_message(&answer);
        thread::spawn(move || {
            let mut response = String::new();
            socket.read_to_string(&mut response).map(|_| sender.send(response))
        });
    }
    // The other answer is admitted, and waits for the ledger.
    let response = responses.recv_timeout(TIMEOUT).unwrap();
    assert!(
        response.starts_with("HTTP/1.1 429") && response.contains("retry-after: "),
        "{response}"
    );
    assert!(response.contains("too many pending answers"), "{response}");
}

#[test]
fn a_height_beyond_the_ledger_is_a_usage_error() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    thread::scope(|scope| {
        for path in [
            "transfers?cursor=999999999",
            "transfers?cursor=1-999",
            "stream?cursor=999999999-1",
            "blocks/999999999",
            "balances?height=999999999",
            "transfers/A?min_height=999999999",
        ] {
            let connector = &connector;
            scope.spawn(move || {
                let text = connector.get_path(&format!("/v1/{path}")).expect_text(400);
                assert!(text.contains("is beyond the"), "{text}");
            });
        }
        for arguments in ["block 999999999", "balance --height 999999999", "watch --from 1:999"] {
            cluster.run_as(0, arguments).expect_error(2, "is beyond the");
        }
    });
}

#[test]
fn the_openapi_document_lists_every_refusal() {
    let cluster = TestCluster::create();
    let document = TestConnector::start(&cluster, 0, "").get_path("/openapi.json").expect_json(200);
    for (path, item) in document["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            let mut expected = vec!["401"];
            expected.extend(
                (!["/v1/status", "/v1/network", "/metrics"].contains(&&**path)).then_some("400"),
            );
            expected.extend(
                operation.get("requestBody").into_iter().flat_map(|_| ["408", "413", "429"]),
            );
            for status in expected {
                let schema =
                    &operation["responses"][status]["content"]["application/json"]["schema"];
                assert_eq!(
                    schema["$ref"], "#/components/schemas/Error",
                    "{method} {path} {status}"
                );
            }
        }
    }
}
