//! An observer follows, verifies and serves the ledger with the key of any account.

use std::{
    fs,
    io::Write,
    process::Stdio,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use pelham_client::{Client, ClientOptions, LedgerSource, ReadOptions, StreamOptions, Transfer};
use pelham_cluster::{ChildProcess, Signal};
use pelham_config::{ClientConfig, load_secret};
use pelham_tls::{
    Identity, PublicKey,
    stream::{Listener, connect},
};
use pelham_types::{
    AccountId, ClientKeys, CurrencyCode, Height, Network, Role, TransferId, ValidatorIndex,
    ValidatorKeys,
    client_protocol::{MAX_MESSAGE_BYTES, OBSERVER, ServerMessage},
    get_latest_rule_version,
    peer_protocol::{PeerRequest, PeerResponse},
    wire,
};
use serde_json::Value;

use crate::{
    KEY_REFUSED,
    committee::find_free_addresses,
    connector::TestConnector,
    rule_version::upgrade_validator,
    support::{TIMEOUT, TestCluster, wait_until},
};

/// An observer with the key in `auditor/`, whose client.toml also reads from it.
struct TestObserver {
    process: ChildProcess,
    arguments: String,
    listen_address: String,
    status_address: String,
}

impl TestObserver {
    /// Adds the account of an auditor, which can neither pay nor be paid, and starts its observer.
    fn start(test: &TestCluster, options: &str) -> Self {
        test.create_client_directory("auditor", "member keygen --name Auditor");
        test.apply_change("member add --member auditor/account.json");
        test.apply_change("member suspend --member 6");
        let [listen_address, status_address, _] = find_free_addresses();
        let arguments = format!(
            "observer --config auditor/client.toml --directory observer --listen {listen_address} \
             --status-address {status_address} {options}"
        );
        let process = spawn_observer(test, &arguments);
        let observer = Self { process, arguments, listen_address, status_address };
        observer.configure_client(test, "auditor");
        observer
    }

    fn configure_client(&self, test: &TestCluster, directory: &str) {
        let path = test.get_path(directory).join("client.toml");
        let observer_address = Some(self.listen_address.clone());
        ClientConfig { observer_address, ..ClientConfig::load(&path).unwrap() }
            .save(&path)
            .unwrap();
    }

    fn stop(&mut self, signal: Signal) -> Option<i32> {
        self.process.send_signal(signal);
        self.wait_for_exit()
    }

    fn wait_for_exit(&mut self) -> Option<i32> {
        self.process.wait_for_exit(TIMEOUT).unwrap().code()
    }

    fn restart(&mut self, test: &TestCluster) {
        self.process = spawn_observer(test, &self.arguments);
    }

    fn fetch_page(&self, path: &str) -> Option<String> {
        let request = ureq::get(format!("http://{}{path}", self.status_address)).config();
        let response = request.proxy(None).http_status_as_error(false).build().call();
        response.ok()?.body_mut().read_to_string().ok()
    }

    #[track_caller]
    fn wait_for_status(&self, description: &str, predicate: impl Fn(&Value) -> bool) -> Value {
        wait_until(description, || {
            serde_json::from_str(&self.fetch_page("/status")?).ok().filter(&predicate)
        })
    }

    /// Pays, and waits until the observer is ready with that height. Returns the height.
    #[track_caller]
    fn expect_next_payment(&self, test: &TestCluster, id: &str) -> Height {
        let command = format!("transfer --to 1 --amount 1 --currency EUR --id {id}");
        let height = test.run_json("cluster/members/0", &command, 0)["height"].as_u64().unwrap();
        self.wait_for_status("the observer has the payment", |status| {
            status["is_ready"] == true && status["certified_height"].as_u64() >= Some(height)
        });
        height
    }
}

fn spawn_observer(test: &TestCluster, arguments: &str) -> ChildProcess {
    let log = fs::File::options().create(true).append(true).open(test.get_path("observer.log"));
    let mut command = test.build_scratch_command(arguments);
    command.stdin(Stdio::null()).stderr(log.unwrap());
    ChildProcess::spawn(command).unwrap()
}

fn read_log(test: &TestCluster) -> String {
    fs::read_to_string(test.get_path("observer.log")).unwrap()
}

fn audit_observer(test: &TestCluster, options: &str) -> Value {
    let command = "audit --directory observer --genesis auditor/genesis.json --observer --json";
    test.run_command(&format!("{command} {options}")).expect_json(0)["verified"].take()
}

/// Settles `count` transfers from each of three members, and returns their debtors and ids.
async fn settle_transfers(test: &TestCluster, count: usize) -> Vec<(AccountId, TransferId)> {
    let (mut keys, mut pending) = (Vec::new(), Vec::new());
    for debtor in [0, 1, 2].map(AccountId) {
        let client = test.cluster.create_client(debtor).unwrap();
        for _ in 0..count {
            let transfer = Transfer::new(AccountId(debtor.0 + 1), CurrencyCode(*b"EUR"), 1);
            keys.push((debtor, transfer.id));
            pending.push(client.submit(transfer.with_payload("invoice")).await.unwrap());
        }
    }
    for result in pending {
        assert!(result.await.get_entry().is_some());
    }
    keys
}

/// Returns the debtors and ids of the members' first `count` transfers, as member 5 reads them.
async fn read_all_transfers(
    test: &TestCluster,
    observer: &TestObserver,
    validator: Option<ValidatorIndex>,
    count: usize,
) -> Vec<(AccountId, TransferId)> {
    let credentials = test.cluster.load_credentials(AccountId(5)).unwrap();
    let observer_address = Some(observer.listen_address.clone());
    let options = ClientOptions { observer_address, ..ClientOptions::default() };
    let client = Client::new(credentials.network, AccountId(5), credentials.key, options).unwrap();
    let read = ReadOptions { validator, min_height: 0 };
    let stream = client.stream_transfers(StreamOptions { read, ..StreamOptions::default() });
    let (mut stream, mut keys) = (stream.with_all_members(), Vec::new());
    while keys.len() < count {
        let page = stream.next_page().await.unwrap();
        let entries = page.iter().map(|transfer| transfer.entry.get_entry());
        let payments = entries.filter(|x| x.get_role() == Role::Payment && x.debtor.0 < 6);
        keys.extend(payments.map(|entry| (entry.debtor, entry.instruction.id)));
    }
    keys.sort();
    keys
}

#[test]
fn observer_serves_the_whole_ledger_after_a_kill_and_without_validators() {
    let (mut test, runtime) = (TestCluster::start(), tokio::runtime::Runtime::new().unwrap());
    let mut expected = runtime.block_on(settle_transfers(&test, 300));
    let mut observer = TestObserver::start(&test, "");
    observer.wait_for_status("the backfill has ended", |status| status["is_ready"] == true);
    assert!(read_log(&test).contains("loaded the snapshot"), "{}", read_log(&test));
    expected.extend(runtime.block_on(settle_transfers(&test, 300)));
    observer.stop(Signal::KILL);
    expected.extend(runtime.block_on(settle_transfers(&test, 300)));
    observer.restart(&test);
    let height = observer.expect_next_payment(&test, "LAST");
    let last_id = test.run_json("cluster/members/0", "lookup LAST", 0)["id"].take();
    expected.push((AccountId(0), serde_json::from_value(last_id.clone()).unwrap()));
    expected.sort();
    // The payload comes from the validators.
    observer.configure_client(&test, "cluster/members/1");
    let statement = test.run_as(1, "statement --observer").expect_exit(0).stdout;
    assert!(statement.contains("LAST"), "{statement}");
    let connector = TestConnector::start(&test, 1, "");
    let page = connector.get_path(&format!("/v1/transfers?direction=all&cursor={height}"));
    assert_eq!(page.expect_json(200)["transfers"][0]["id"], last_id);
    let mut foreign = connector.list_transfers("direction=all", &last_id);
    foreign.retain(|transfer| transfer["debtor"] == 2 && transfer["creditor"] == 3);
    assert_eq!(foreign.len(), 900);
    connector.get_path("/v1/transfers?direction=all&payloads=true").expect_json(400);
    drop(connector);
    let metrics = observer.fetch_page("/metrics").unwrap();
    assert!(metrics.contains("\npelham_observer_ready 1\n"), "{metrics}");

    test.kill_validators(0..6);
    assert_eq!(observer.stop(Signal::TERM), Some(0));
    observer.restart(&test);
    for validator in [Some(OBSERVER), None] {
        observer.wait_for_status("the store is open", |x| {
            x["certified_height"].as_u64() >= Some(height)
        });
        let read = read_all_transfers(&test, &observer, validator, expected.len());
        assert_eq!(runtime.block_on(read), expected);
    }
    let watch = format!("watch --all --observer --from {height} --count 1");
    assert_eq!(test.run_json("auditor", &watch, 0)["id"], last_id);
    assert_eq!(test.run_json("auditor", "lookup LAST --debtor 0 --observer", 0)["height"], height);
    assert_eq!(
        test.run_json("auditor", &format!("block {height} --observer"), 0)["height"],
        height
    );
    let status = observer.wait_for_status("the poll has failed", |status| {
        status["unready_reason"].as_str().is_some_and(|x| x.contains("cannot poll the validators"))
    });
    assert_eq!(status["staleness_ms"], Value::Null);
    let report = audit_observer(&test, "");
    assert!(report["settled_count"].as_u64() >= Some(expected.len() as u64), "{report}");
    assert_eq!((&report["chunk_count"], &report["unrepaired_batch_count"]), (&0.into(), &0.into()));
}

#[test]
fn silent_validators_stop_no_observer_and_a_silent_observer_stops_no_client() {
    let (mut test, runtime) = (TestCluster::start(), tokio::runtime::Runtime::new().unwrap());
    let mut observer = TestObserver::start(&test, "");
    let mut expected = runtime.block_on(settle_transfers(&test, 10));
    expected.sort();
    for indexes in [[1, 2], [3, 4], [5, 0]] {
        let send_signal = |test: &mut TestCluster, signal| {
            for index in indexes {
                test.validators[index].as_mut().unwrap().send_signal(signal);
            }
        };
        send_signal(&mut test, Signal::STOP);
        observer.expect_next_payment(&test, &format!("PAUSED-{}", indexes[0]));
        send_signal(&mut test, Signal::CONT);
    }
    observer.process.send_signal(Signal::STOP);
    let read = runtime.block_on(read_all_transfers(&test, &observer, None, expected.len()));
    assert!(expected.iter().all(|key| read.contains(key)));
    test.run_command("block 1 --observer --timeout 1 --config auditor/client.toml")
        .expect_error(3, "the observer: no answer");
    test.run_as(0, "block 1 --observer").expect_error(2, "observer_address is not set");
}

#[test]
fn observer_follows_committee_changes_and_its_own_key_until_that_is_revoked() {
    let test = TestCluster::start();
    let mut observer = TestObserver::start(&test, "");
    observer.expect_next_payment(&test, "BEFORE");
    test.rotate_all_validator_keys();
    test.run_json("auditor", "key rotate", 0);
    observer.expect_next_payment(&test, "AFTER");
    assert!(observer.fetch_page("/status").unwrap().contains("\"epoch\":6"));
    // No key of the genesis is left for an empty directory.
    observer.stop(Signal::KILL);
    fs::remove_dir_all(test.get_path("observer")).unwrap();
    observer.restart(&test);
    observer.expect_next_payment(&test, "EMPTY");
    audit_observer(&test, "");

    observer.configure_client(&test, "cluster/members/2");
    test.run_as(2, "block 1 --observer").expect_exit(0);
    test.apply_change("member revoke-key --member 2");
    observer.expect_next_payment(&test, "REVOKED");
    assert_ne!(test.run_as(2, "block 1 --observer --timeout 2").exit_code, Some(0));
    test.apply_change("member revoke-key --member 6");
    assert_eq!(observer.wait_for_exit(), Some(2));
    assert!(read_log(&test).contains(KEY_REFUSED), "{}", read_log(&test));
}

#[test]
fn observer_stops_at_rules_that_it_does_not_know() {
    let mut test = TestCluster::start();
    let mut observer = TestObserver::start(&test, "");
    observer.expect_next_payment(&test, "BEFORE");
    (0..6).for_each(|index| upgrade_validator(&mut test, index));
    test.apply_change(&format!("rules activate --rule-version {}", get_latest_rule_version() + 1));
    assert_eq!(observer.wait_for_exit(), Some(2));
    assert!(read_log(&test).contains("upgrade required"), "{}", read_log(&test));
}

#[test]
fn observer_moves_its_history_to_an_archive() {
    let (test, runtime) = (TestCluster::start(), tokio::runtime::Runtime::new().unwrap());
    fs::create_dir(test.get_path("archive")).unwrap();
    let archive = format!("--archive-url file://{}", test.get_path("archive").display());
    let observer = TestObserver::start(&test, &format!("{archive} --max-hot-bytes 1048576"));
    observer.expect_next_payment(&test, "FIRST");
    observer.wait_for_status("the first segments have moved", |status| {
        runtime.block_on(settle_transfers(&test, 2000));
        status["storage"]["archived_bytes"].as_u64() > Some(1 << 20)
    });
    let transfer_count = audit_observer(&test, &archive)["settled_count"].as_u64().unwrap();
    assert!(transfer_count > 6000);
    test.run_json("auditor", "lookup FIRST --debtor 0 --observer", 0);
}

#[test]
fn member_key_gets_no_chunk_and_no_directory_of_a_validator() {
    let (mut test, runtime) = (TestCluster::start(), tokio::runtime::Runtime::new().unwrap());
    let credentials = test.cluster.load_credentials(AccountId(1)).unwrap();
    runtime.block_on(async {
        let source =
            LedgerSource::new(credentials.network, credentials.key, ClientOptions::default());
        let source = source.unwrap();
        let send_request = |request| source.send_request(ValidatorIndex(0), request, |_| ());
        assert!(matches!(send_request(PeerRequest::Headers(1..2)).await, PeerResponse::Headers(_)));
        // A peer gets an empty list for each of these.
        for request in [PeerRequest::Chunks(Vec::new()), PeerRequest::Slices(Vec::new())] {
            assert_eq!(send_request(request).await, PeerResponse::Unavailable);
        }
    });
    test.kill_validators([1]);
    let directory = test.cluster.get_data_directory(ValidatorIndex(1));
    test.run_as(1, &format!("observer --directory {}", directory.display()))
        .expect_error(2, "no observer has written");
    test.start_validators([1]);
}

/// Takes the place of validator 5, and relays its clients' requests to validator 0. It changes an amount
/// in each block, and hides every height after its first. `forged_count` counts the changed responses.
async fn run_lying_validator(
    network: Arc<Network>,
    [own_identity, member_identity]: [Identity; 2],
    auditor_key: PublicKey,
    forged_count: Arc<AtomicUsize>,
) {
    let address = &network.genesis.members[5].service_address;
    let mut listener = Listener::bind(address, &own_identity, vec![auditor_key]).await.unwrap();
    let (peer, first_header) = (&network.genesis.members[0], Arc::new(OnceLock::new()));
    loop {
        let (mut requests, mut responses) = listener.accept().await.1.split(MAX_MESSAGE_BYTES);
        let upstream = connect(&peer.service_address, &member_identity, &peer.validator_key.0);
        let (mut reader, mut writer) = upstream.await.unwrap().split(MAX_MESSAGE_BYTES);
        tokio::spawn(async move {
            while let Ok(Some(bytes)) = requests.read_message().await {
                writer.write_message(&bytes).await.ok();
            }
        });
        let (first_header, forged_count) = (first_header.clone(), forged_count.clone());
        tokio::spawn(async move {
            while let Ok(Some(bytes)) = reader.read_message().await {
                let mut message: (u64, ServerMessage) = wire::decode_message(&bytes).unwrap();
                match &mut message.1 {
                    ServerMessage::Header(x) => *x = first_header.get_or_init(|| x.clone()).clone(),
                    ServerMessage::Ledger(response) => {
                        forged_count.fetch_add(forge_amount(response).is_some().into(), Relaxed);
                    }
                    _ => {}
                }
                responses.write_message(&wire::encode_message(&message)).await.ok();
            }
        });
    }
}

fn forge_amount(response: &mut PeerResponse) -> Option<()> {
    let PeerResponse::Bodies(bodies) = response else { return None };
    let mut batches = bodies.iter_mut().flat_map(|(_, batches)| batches);
    let batch = batches.find(|batch| !batch.bundles.is_empty())?;
    Arc::make_mut(batch).bundles[0].instructions[0].amount += 1;
    Some(())
}

#[test]
fn lying_validator_is_named_and_changes_nothing() {
    let (mut test, runtime) = (TestCluster::start(), tokio::runtime::Runtime::new().unwrap());
    let mut observer = TestObserver::start(&test, "");
    observer.expect_next_payment(&test, "BEFORE");
    observer.stop(Signal::KILL);
    test.kill_validators([5]);
    let network = test.cluster.get_network().clone();
    let own_keys: ValidatorKeys =
        load_secret(&test.get_path("cluster/members/5/validator.key")).unwrap();
    let auditor_keys: ClientKeys = load_secret(&test.get_path("auditor/client.key")).unwrap();
    let member = test.cluster.load_credentials(AccountId(5)).unwrap();
    let identities = [&own_keys.identity, member.get_signing_key()]
        .map(|key| Identity::new(&key.to_bytes(), network.id.0));
    let (auditor_key, forged_count) =
        (auditor_keys.get_current().get_public_key().0, Arc::default());
    runtime.spawn(run_lying_validator(network, identities, auditor_key, Arc::clone(&forged_count)));
    // Each catch-up tries the validators in a new random order.
    let mut attempt_count = 0;
    wait_until("the observer has received a forged block", || {
        attempt_count += 1;
        for _ in 0..10 {
            runtime.block_on(settle_transfers(&test, 1));
        }
        observer.restart(&test);
        observer.expect_next_payment(&test, &format!("ATTEMPT-{attempt_count}"));
        let status = observer.wait_for_status("the observer answers", |_| true);
        observer.stop(Signal::KILL);
        (status["faulty_validators"] == serde_json::json!([5])).then_some(())
    });
    assert!(forged_count.load(Relaxed) > 0);
    observer.restart(&test);
    observer.expect_next_payment(&test, "AFTER");
    assert_eq!(observer.stop(Signal::TERM), Some(0));
    audit_observer(&test, "");
}

#[test]
fn observer_restores_a_damaged_or_missing_file() {
    let (test, runtime) = (TestCluster::start(), tokio::runtime::Runtime::new().unwrap());
    let mut observer = TestObserver::start(&test, "");
    let command = "audit --directory observer --genesis auditor/genesis.json --observer";
    for (index, name) in ["store.history.records", "log.format"].into_iter().enumerate() {
        observer.expect_next_payment(&test, &format!("BEFORE-{index}"));
        runtime.block_on(settle_transfers(&test, 100));
        observer.expect_next_payment(&test, &format!("AFTER-{index}"));
        assert_eq!(observer.stop(Signal::TERM), Some(0));
        let path = test.get_path("observer").join(name);
        match index {
            0 => {
                fs::File::options().write(true).open(path).unwrap().write_all(&[0xFF; 64]).unwrap()
            }
            _ => fs::remove_file(path).unwrap(),
        }
        test.run_command(command).expect_exit(1);
        observer.restart(&test);
        wait_until("the audit passes", || {
            (test.run_command(command).exit_code == Some(0)).then_some(())
        });
    }
    test.run_json("auditor", "lookup BEFORE-0 --debtor 0 --observer", 0);
}
