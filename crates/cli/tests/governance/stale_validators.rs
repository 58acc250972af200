//! Clients follow the committee, and a replaced validator does not count toward a quorum.

use std::{
    io::{BufRead, BufReader},
    process::Stdio,
    time::Duration,
};

use pelham_client::{Client, ReadOptions};
use pelham_cluster::{ChildProcess, Signal};
use pelham_tls::{Identity, stream::Listener};
use pelham_types::{
    AccountId, CertifiedConfiguration, FaultBounds, Network, TransferId, ValidatorKeys,
    client_protocol::{ClientRequest, MAX_MESSAGE_BYTES, ServerMessage},
    wire,
};
use tokio::{runtime::Runtime, time::timeout};

use crate::{
    connector::TestConnector,
    support::{TestCluster, wait_until},
};

/// Answers like the genesis validator `index` after it has lost its peers at `certified`.
async fn serve_old_state(
    network: Network,
    (index, keys): (usize, ValidatorKeys),
    certified: CertifiedConfiguration,
) {
    let identity = Identity::new(&keys.identity.to_bytes(), network.id.0);
    let members = &network.genesis.members;
    let allowed_keys = vec![members[0].client_key.0];
    let listener = Listener::bind(&members[index].service_address, &identity, allowed_keys);
    let mut listener = listener.await.unwrap();
    loop {
        let (mut reader, mut writer) = listener.accept().await.1.split(MAX_MESSAGE_BYTES);
        let certified = certified.clone();
        tokio::spawn(async move {
            while let Ok(Some(bytes)) = reader.read_message().await {
                let (id, request): (u64, _) = wire::decode_message(&bytes).unwrap();
                let height = certified.proof.header.height;
                let response = match request {
                    ClientRequest::Header { min_height, .. } if min_height <= height => {
                        ServerMessage::Header(certified.proof.clone().into())
                    }
                    ClientRequest::SignedHeader => {
                        ServerMessage::Header(certified.proof.clone().into())
                    }
                    ClientRequest::Configuration { min_height, known_parts }
                        if min_height <= height =>
                    {
                        ServerMessage::Configuration(certified.build_delta(&known_parts).into())
                    }
                    ClientRequest::Presence { keys, min_height } => ServerMessage::Presence {
                        has_entry: vec![false; keys.len()],
                        certified_height: min_height,
                    },
                    _ => continue,
                };
                writer.write_message(&wire::encode_message(&(id, response))).await.ok();
            }
        });
    }
}

/// Starts a cluster whose validator 0 is replaced, but answers from before that, as do 1 and 2.
/// Also returns two clients of member 0 whose last poll was just before the change.
fn start_stale_validators(
    runtime: &Runtime,
    is_new_epoch_revealed: bool,
) -> (TestCluster, [Client; 2]) {
    let mut test = TestCluster::start();
    let _context = runtime.enter();
    let client = test.cluster.create_client(AccountId(0)).unwrap();
    let fetch_configuration =
        || runtime.block_on(client.fetch_configuration(ReadOptions::default())).unwrap();
    let keys = [0, 1, 2].map(|index| {
        let path = test.get_path(&format!("cluster/members/{index}/validator.key"));
        (index, pelham_config::load_secret::<ValidatorKeys>(&path).unwrap())
    });
    let before = fetch_configuration();
    let (card, replaced) = test.start_candidate(0);
    let outdated_clients = [(); 2].map(|()| {
        let client = test.cluster.create_client(AccountId(0)).unwrap();
        runtime.block_on(client.fetch_recent_configuration(Duration::ZERO)).unwrap();
        client
    });
    test.apply_change(&format!("committee change --replace {card}"));
    test.wait_for_epoch(0..6, 1);
    drop(replaced);
    let after = wait_until("the configuration has the new epoch", || {
        Some(fetch_configuration()).filter(|x| x.configuration.committee.epoch.get_number() == 1)
    });
    test.kill_validators([1, 2]);
    let others = if is_new_epoch_revealed { after } else { before.clone() };
    for (keys, certified) in keys.into_iter().zip([before, others.clone(), others]) {
        runtime.spawn(serve_old_state(Network::clone(test.cluster.get_network()), keys, certified));
    }
    (test, outdated_clients)
}

/// Reads while only a replaced validator and two stale ones answer, and returns the exit code.
fn read_from_stale_validators(is_new_epoch_revealed: bool) -> Option<i32> {
    let runtime = Runtime::new().unwrap();
    let (mut test, _) = start_stale_validators(&runtime, is_new_epoch_revealed);
    let payment = "transfer --to 4 --amount 1 --currency EUR";
    let height = test.run_json("cluster/members/3", payment, 0)["height"].as_u64();

    test.signal_validators(Signal::STOP);
    let exit_code = test.run_as(0, "configuration --timeout 6").exit_code;
    test.signal_validators(Signal::CONT);
    let report = test.run_json("cluster/members/0", "configuration --timeout 60", 0);
    assert!(report["certified_height"].as_u64() >= height);
    exit_code
}

#[test]
fn a_replaced_validator_and_two_impaired_ones_do_not_establish_the_newest_height() {
    assert_eq!(read_from_stale_validators(true), Some(3));
}

#[test]
fn three_stale_validators_establish_nothing_although_none_reveals_the_new_epoch() {
    assert_eq!(read_from_stale_validators(false), Some(3));
}

#[test]
fn stale_validators_cannot_deny_an_own_id_to_a_client_with_a_recent_poll() {
    let runtime = Runtime::new().unwrap();
    let (mut test, [first, second]) = start_stale_validators(&runtime, false);
    let id = TransferId::from_u128(u128::MAX / 7);
    test.run_as(0, &format!("transfer --to 4 --amount 1 --currency EUR --id {id}")).expect_exit(0);
    assert!(wait_until("there is an answer", || runtime.block_on(first.has_entry(id)).ok()));
    test.signal_validators(Signal::STOP);
    let lookup = async { timeout(Duration::from_secs(3), second.has_entry(id)).await };
    assert!(!matches!(runtime.block_on(lookup), Ok(Ok(_))));
}

/// With n = 3, the replaced validator and one that is cut off after the handover are a quorum.
#[test]
fn a_replaced_validator_of_a_tight_committee_cannot_deny_a_settled_id() {
    let runtime = Runtime::new().unwrap();
    let mut test = TestCluster::start_with_bounds(FaultBounds::from_validator_count(3).unwrap());
    let _context = runtime.enter();
    let [observer, client] = [(); 2].map(|()| test.cluster.create_client(AccountId(0)).unwrap());
    let fetch_configuration =
        || runtime.block_on(observer.fetch_configuration(ReadOptions::default())).unwrap();
    let keys = [0, 1].map(|index| {
        let path = test.get_path(&format!("cluster/members/{index}/validator.key"));
        (index, pelham_config::load_secret::<ValidatorKeys>(&path).unwrap())
    });
    let before = fetch_configuration();
    let (card, replaced) = test.start_candidate(0);
    runtime.block_on(client.fetch_recent_configuration(Duration::ZERO)).unwrap();
    test.apply_change(&format!("committee change --replace {card}"));
    test.wait_for_epoch(0..3, 1);
    drop(replaced);
    let after = fetch_configuration();
    test.kill_validators([1]);
    let id = TransferId::from_u128(u128::MAX / 7);
    test.run_as(0, &format!("transfer --to 2 --amount 1 --currency EUR --id {id}")).expect_exit(0);
    for (keys, certified) in keys.into_iter().zip([before, after]) {
        runtime.spawn(serve_old_state(Network::clone(test.cluster.get_network()), keys, certified));
    }
    test.signal_validators(Signal::STOP);
    let answer =
        runtime.block_on(async { timeout(Duration::from_secs(5), client.has_entry(id)).await });
    assert!(!matches!(answer, Ok(Ok(_))), "{answer:?}");
    test.signal_validators(Signal::CONT);
}

#[test]
fn an_idle_client_finds_the_committee_when_half_of_its_validators_are_replaced() {
    let (mut test, runtime) = (TestCluster::start(), Runtime::new().unwrap());
    let _context = runtime.enter();
    let client = test.cluster.create_client(AccountId(0)).unwrap();
    runtime.block_on(client.fetch_recent_configuration(Duration::ZERO)).unwrap();
    for index in 1..4 {
        let (card, _replaced) = test.start_candidate(index);
        test.apply_change(&format!("committee change --replace {card}"));
        test.wait_for_epoch(0..6, index.into());
    }
    let configuration = runtime.block_on(client.fetch_recent_configuration(Duration::ZERO));
    assert_eq!(configuration.unwrap().committee.epoch.get_number(), 3);
}

#[test]
fn a_watch_follows_the_validators_to_new_addresses() {
    let mut test = TestCluster::start();
    let mut command = test.build_client_command(0, "watch --incoming --no-references --json");
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut watch = ChildProcess::spawn(command).unwrap();
    let mut notes = BufReader::new(watch.get_child().stderr.take().unwrap()).lines();
    assert!(notes.any(|line| line.unwrap().starts_with("watching")));
    let (sender, lines) = std::sync::mpsc::channel();
    let output = BufReader::new(watch.get_child().stdout.take().unwrap());
    std::thread::spawn(move || output.lines().try_for_each(|line| sender.send(line.unwrap())));
    let (card, replaced) = test.start_candidate(1);
    test.apply_change(&format!("committee change --replace {card}"));
    test.wait_for_epoch(0..6, 1);
    drop(replaced);
    assert_eq!(test.pay_one_euro(2, 0), "settled");
    lines.recv_timeout(crate::support::TIMEOUT).unwrap();

    // Only the new validator is left to serve the second payment.
    watch.send_signal(Signal::STOP);
    let payment = "transfer --to 0 --amount 1 --currency EUR";
    let height = &test.run_json("cluster/members/2", payment, 0)["height"];
    test.run_as(2, &format!("balance --validator 1 --min-height {height} --timeout 60"))
        .expect_exit(0);
    test.kill_validators([0, 2, 3, 4, 5]);
    watch.send_signal(Signal::CONT);
    lines.recv_timeout(crate::support::TIMEOUT).unwrap();
}

#[test]
fn a_read_from_a_replaced_index_does_not_wait_for_its_old_address() {
    let mut test = TestCluster::start();
    let (card, replaced) = test.start_candidate(2);
    test.apply_change(&format!("committee change --replace {card}"));
    test.wait_for_epoch(0..6, 1);
    drop(replaced);
    let old_address = &test.cluster.get_network().genesis.members[2].service_address;
    let _silent_host = std::net::TcpListener::bind(old_address).unwrap();
    test.run_as(0, "balance --validator 2").expect_exit(0);
}

/// Listens like the genesis validator `index`, refuses all keys but `allowed_keys`, and answers nothing.
fn start_silent_listener(
    runtime: &Runtime,
    test: &TestCluster,
    index: usize,
    allowed_keys: Vec<pelham_tls::PublicKey>,
) {
    let path = test.get_path(&format!("cluster/members/{index}/validator.key"));
    let keys = pelham_config::load_secret::<ValidatorKeys>(&path).unwrap();
    let network = test.cluster.get_network();
    let identity = Identity::new(&keys.identity.to_bytes(), network.id.0);
    let address = &network.genesis.members[index].service_address;
    let mut listener = runtime.block_on(Listener::bind(address, &identity, allowed_keys)).unwrap();
    runtime.spawn(async move {
        loop {
            listener.accept().await;
        }
    });
}

/// With f = 0 and k = 1, two validators are f + k + 1, although the other four are a quorum.
#[test]
fn refusals_of_a_minority_do_not_make_a_key_unusable() {
    let (runtime, mut test) = (Runtime::new().unwrap(), TestCluster::start_with_small_polls());
    test.kill_validators(0..6);
    (4..6).for_each(|index| start_silent_listener(&runtime, &test, index, Vec::new()));
    test.run_as(0, "balance --timeout 6").expect_exit(3);
}

/// Validators 0 to 2 refuse the old key. The others have not executed its replacement, and refuse the new one.
#[test]
fn different_validators_that_refuse_each_key_do_not_make_both_unusable() {
    let (runtime, mut test) = (Runtime::new().unwrap(), TestCluster::start());
    let key = test.run_as(0, "key generate").expect_exit(0).stdout;
    let height =
        &test.apply_change(&format!("member replace-key --member 0 --key {key}"))["height"];
    for index in 0..3 {
        test.run_as(1, &format!("balance --validator {index} --min-height {height} --timeout 60"))
            .expect_exit(0);
    }
    test.kill_validators(3..6);
    let old_key = test.cluster.get_network().genesis.members[0].client_key.0;
    (3..6).for_each(|index| start_silent_listener(&runtime, &test, index, vec![old_key]));
    for _ in 0..8 {
        test.run_as(0, "balance --validator 0 --timeout 60").expect_exit(0);
    }
}

#[test]
fn validators_that_lag_behind_a_rotation_do_not_make_the_new_key_unusable() {
    let (runtime, mut test) = (Runtime::new().unwrap(), TestCluster::start());
    let old_key = test.cluster.get_network().genesis.members[0].client_key.0;
    test.run_as(0, "key rotate").expect_exit(0);
    let mut connector = TestConnector::start(&test, 0, "");
    assert_eq!(test.pay_one_euro(0, 1), "settled");
    test.kill_validators(2..6);
    (2..6).for_each(|index| start_silent_listener(&runtime, &test, index, vec![old_key]));
    let exit_status = connector.process.wait_for_exit(Duration::from_secs(8));
    assert!(exit_status.is_none(), "the connector has exited: {exit_status:?}");
}
