//! During and after an outage, no answer rests on an old configuration or on a timeout.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
    thread,
    time::Duration,
};

use pelham_client::TransferResult;
use pelham_cluster::Signal;
use pelham_types::{AccountId, Action, CurrencyCode, Outcome, ProposedAction};
use serde_json::json;

use crate::{
    OPERATOR,
    connector::TestConnector,
    support::{CommandResult, TestCluster, wait_for_tcp_socket, wait_until},
};

const PACS008: &str = include_str!("../../../../examples/messages/pacs008.xml");
/// Longer than the wait after which release 0.3.0 used the genesis.
const OUTAGE: Duration = Duration::from_secs(3);

impl TestCluster {
    /// Sends `signal` to all running validators. After SIGSTOP, waits until they are stopped.
    pub fn signal_validators(&mut self, signal: Signal) {
        self.validators.iter_mut().flatten().for_each(|process| process.send_signal(signal));
        for process in self.validators.iter().flatten().filter(|_| signal == Signal::STOP) {
            wait_until("the validator is stopped", || {
                let stat = fs::read_to_string(format!("/proc/{}/stat", process.get_pid())).ok();
                stat.is_none_or(|x| x.contains(") T ") || x.contains(") Z ")).then_some(())
            });
        }
    }

    fn add_francs(&self) {
        self.apply_change("currency add CHF");
        self.run_as(OPERATOR, "fund --member 0 --amount 5000 --currency CHF --id F").expect_exit(0);
    }
}

#[test]
fn commands_that_start_in_an_outage_wait_for_the_certified_configuration() {
    let mut test = TestCluster::start();
    test.add_francs();
    test.create_client_directory("new", "member keygen --name New --clearing-id 000000003");
    test.apply_change("member add --member new/account.json");
    fs::write(test.get_path("a.csv"), "id,creditor,amount,currency\nA-1,3,250.00,EUR\n").unwrap();
    test.signal_validators(Signal::STOP);
    let commands = ["submit a.csv", "balance", "transfer --to 1 --amount 1 --currency CHF"];
    let processes = commands.map(|arguments| {
        let mut command = test.build_client_command(0, &format!("{arguments} --json --timeout 60"));
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    });
    processes.iter().for_each(|process| wait_for_tcp_socket(process.id()));
    thread::sleep(OUTAGE);
    test.signal_validators(Signal::CONT);
    let [file, balance, transfer] =
        processes.map(|process| CommandResult::from(process.wait_with_output().unwrap()));
    file.expect_error(2, "000000003");
    assert!(balance.expect_json(0)["balances"]["CHF"].is_string());
    transfer.expect_exit(0);
}

#[test]
fn a_settled_payment_in_an_added_currency_is_never_rejected_in_an_outage() {
    let mut test = TestCluster::start();
    test.add_francs();
    let message = PACS008.replace("EUR", "CHF");
    fs::write(test.get_path("a.xml"), &message).unwrap();
    fs::write(test.get_path("b.csv"), "id,creditor,amount,currency\nB-1,1,5,CHF\n").unwrap();
    test.run_as(0, "submit a.xml b.csv").expect_exit(0);
    test.signal_validators(Signal::STOP);
    for arguments in [
        "submit a.xml",
        "resolve --message a.xml",
        "submit b.csv",
        "submit b.csv --check",
        "transfer --to 1 --amount 5 --currency CHF --id B-1",
    ] {
        test.run_as(0, &format!("{arguments} --timeout 1")).expect_exit(3);
    }
    assert!(fs::read_to_string(test.get_path("a.pacs002.xml")).unwrap().contains(">PDNG<"));

    let [expiring, connector] =
        ["--timeout 1", "--timeout 60"].map(|x| TestConnector::start(&test, 0, x));
    let transfer = json!({"id": "B-1", "creditor": 1, "amount": "5", "currency": "CHF"});
    let report = expiring.post_body("/v1/iso20022", &message).expect_text(200);
    assert!(report.contains(">PDNG<"), "{report}");
    assert_eq!(
        expiring.post_body("/v1/transfers", &transfer).expect_json(504)["outcome"],
        "unknown"
    );
    expiring.get_path("/v1/network").expect_text(503);
    expiring.get_path("/v1/balances?member=6").expect_text(503);

    thread::scope(|scope| {
        let report = scope.spawn(|| connector.post_body("/v1/iso20022", &message).expect_text(200));
        let result =
            scope.spawn(|| connector.post_body("/v1/transfers", &transfer).expect_json(200));
        thread::sleep(Duration::from_secs(1));
        test.signal_validators(Signal::CONT);
        assert!(report.join().unwrap().contains(">ACSC<"));
        assert_eq!(result.join().unwrap()["already_settled"], true);
    });
}

#[test]
fn one_validator_serves_its_reads_and_receipts_and_other_reads_are_unknown() {
    let mut test = TestCluster::start();
    test.add_francs();
    fs::write(test.get_path("a.xml"), PACS008.replace("EUR", "CHF").replace("125.50", "1"))
        .unwrap();
    let payment = "transfer --to 1 --amount 1 --currency CHF --id A --payload a.xml";
    let height = test.run_json("cluster/members/0", payment, 0)["height"].clone();
    // A restart empties the caches, from which one validator could serve the payload.
    test.kill_validators([0]);
    test.start_validators([0]);
    let read = format!("balance --validator 0 --min-height {height} --timeout 60");
    test.run_as(0, &read).expect_exit(0);
    test.kill_validators(1..6);

    let balance = test.run_json("cluster/members/0", &format!("{read} --height {height}"), 0);
    assert_eq!(balance["balances"]["CHF"], "4999.00");
    test.run_as(0, "balance --timeout 1").expect_exit(3);
    // In both, the read of the payload times out, and each earlier read must not.
    let connector = TestConnector::start(&test, 0, "--timeout 15");
    let receipt = thread::scope(|scope| {
        let statement = "statement --validator 0 --timeout 15";
        scope.spawn(|| test.run_as(0, statement).expect_error(3, "payloads"));
        connector.get_path("/v1/transfers/A/receipt").expect_json(200)
    });
    assert!(receipt["payload_opening"].is_null(), "{receipt}");
}

#[test]
fn a_halted_ledger_disproves_no_height() {
    let mut test = TestCluster::start_with_small_polls();
    test.kill_validators(3..6);
    // A stopped validator may have the certificates of a few more blocks.
    let height = test.run_json("cluster/members/0", "balance", 0)["height"].as_u64().unwrap() + 20;
    let connector = TestConnector::start(&test, 0, "--timeout 4");
    thread::scope(|scope| {
        scope.spawn(|| test.run_as(0, &format!("block {height} --timeout 4")).expect_exit(3));
        connector.get_path(&format!("/v1/transfers?cursor={height}")).expect_text(503);
    });
}

#[test]
fn a_cursor_beyond_the_ledger_is_refused_after_an_outage() {
    let mut test = TestCluster::start();
    let connector = TestConnector::start(&test, 0, "--timeout 3");
    test.signal_validators(Signal::STOP);
    let mut command = test.build_client_command(0, "watch --from 999999999 --timeout 3");
    command.stderr(Stdio::piped());
    let mut watch = pelham_cluster::ChildProcess::spawn(command).unwrap();
    let request = connector.agent.get(connector.url.clone() + "/v1/stream?cursor=999999999");
    let stream = request.header("authorization", &connector.authorization).call().unwrap();
    let mut notes = BufReader::new(watch.get_child().stderr.take().unwrap()).lines();
    assert!(notes.any(|line| line.unwrap().starts_with("retrying")));
    test.signal_validators(Signal::CONT);

    assert_eq!(watch.wait_for_exit(crate::support::TIMEOUT).unwrap().code(), Some(2));
    let text = crate::connector::Response::from(stream).expect_text(200);
    assert!(text.contains("is beyond the ledger"), "{text}");
}

#[test]
fn an_idle_connector_marks_a_repeat_although_its_own_validator_is_silent() {
    let mut test = TestCluster::start();
    let idle = TestConnector::start(&test, 0, "");
    let build_transfer = |id| json!({"id": id, "creditor": 1, "amount": "1", "currency": "EUR"});
    idle.post_body("/v1/transfers", build_transfer("first")).expect_json(200);
    test.run_as(0, "transfer --to 1 --amount 1 --currency EUR --id A").expect_exit(0);
    test.validators[0].as_mut().unwrap().send_signal(Signal::STOP);
    thread::sleep(Duration::from_millis(1500));
    let result = idle.post_body("/v1/transfers", build_transfer("A")).expect_json(200);
    assert_eq!(result["already_settled"], true);
}

/// Otherwise its next payment would wait for the handshakes and the round trips of a poll.
#[test]
fn an_idle_connector_keeps_polling() {
    let test = TestCluster::start();
    let connector = TestConnector::start(&test, 0, "");
    connector.get_path("/v1/network").expect_text(200);
    let count_reads = || {
        let metrics = test.fetch_page(0, "/metrics").unwrap().1;
        let count = metrics.lines().find_map(|line| line.strip_prefix("pelham_reads_total "));
        count.unwrap().parse::<u64>().unwrap()
    };
    // More than the polls for signing, of which there are at most four until the timeout.
    let expected_count = count_reads() + 10;
    wait_until("the connector has polled", || (count_reads() >= expected_count).then_some(()));
}

#[test]
fn library_signs_an_action_again_after_a_rotation_that_it_has_missed() {
    let (test, runtime) = (TestCluster::start(), tokio::runtime::Runtime::new().unwrap());
    let client =
        runtime.block_on(async { test.cluster.create_client(pelham_types::OPERATOR) }).unwrap();
    let config_file = test.cluster.get_client_config_file(pelham_types::OPERATOR);
    let key_file = pelham_config::ClientConfig::load(&config_file).unwrap().key_file;
    client.follow_rotations(move || pelham_config::load_secret(&key_file).ok());
    test.run_as(OPERATOR, "key rotate").expect_exit(0);
    let funding = ProposedAction {
        reference: "funding".into(),
        expires_at_ms: u64::MAX,
        action: Action::Fund { member: AccountId(1), currency: CurrencyCode(*b"EUR"), amount: 1 },
        approvals: Vec::new(),
    };
    let result = runtime.block_on(client.submit_action(&funding));
    let TransferResult::Certified(entry) = result else { panic!("{result:?}") };
    assert_eq!(entry.get_outcome(), Outcome::Settled);
}
