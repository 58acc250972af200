//! What validator processes hold of a payload, and what its readers get.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{cell::RefCell, collections::HashSet, fs, thread, time::Duration};

use futures_util::future::join_all;
use pelham_client::{Client, PayloadResult, ReadOptions, StreamOptions, Transfer, TransferResult};
use pelham_crypto::{envelope::Envelope, hash_bytes};
use pelham_tls::{
    Identity,
    stream::{self, MessageReader, MessageWriter},
};
use pelham_types::{
    AccountId, Bundle, CurrencyCode, Instruction, OPERATOR, Outcome, Receipt, ValidatorIndex,
    client_protocol::{ClientRequest, Cursor, MAX_MESSAGE_BYTES, ServerMessage},
    wire,
};
use rand::Rng;

use crate::support::{TIMEOUT, TestCluster, wait_until};
use tokio::runtime::Runtime;

const EUR: CurrencyCode = CurrencyCode(*b"EUR");
const DEBTOR: AccountId = AccountId(0);
const CREDITOR: AccountId = AccountId(1);
const THIRD_PARTY: AccountId = AccountId(2);

/// Connects to validator 2 with the key of `member`.
async fn connect_to_validator(
    test: &TestCluster,
    member: AccountId,
) -> (MessageReader, MessageWriter) {
    let (network, credentials) =
        (test.cluster.get_network(), test.cluster.load_credentials(member).unwrap());
    let identity = Identity::new(&credentials.get_signing_key().to_bytes(), network.id.0);
    let validator = &network.genesis.members[2];
    let connection =
        stream::connect(&validator.service_address, &identity, &validator.validator_key.0);
    connection.await.unwrap().split(MAX_MESSAGE_BYTES)
}

/// Settles `transfer` without encryption, as release 0.1.0 sent it.
async fn settle_plaintext(test: &TestCluster, Transfer { id, payload, .. }: &Transfer) {
    let (network, credentials) =
        (test.cluster.get_network(), test.cluster.load_credentials(DEBTOR).unwrap());
    let instructions = vec![Instruction::new(*id, CREDITOR, EUR, 1, payload)];
    let key = credentials.get_signing_key();
    let bundle = Bundle::sign(network, DEBTOR, key, u64::MAX, instructions, payload);
    let request = ClientRequest::Submit { bundle, payloads: payload.clone() };
    let (mut reader, mut writer) = connect_to_validator(test, DEBTOR).await;
    writer.write_message(&wire::encode_message(&(1u64, request))).await.unwrap();
    let response = tokio::time::timeout(TIMEOUT, reader.read_message()).await;
    let (_, response): (u64, _) =
        wire::decode_message(&response.unwrap().unwrap().unwrap()).unwrap();
    assert!(matches!(response, ServerMessage::Outcomes { .. }), "{response:?}");
}

/// Returns what validator 2 reconstructs from the chunks of the payload at `cursor`.
async fn fetch_stored_payload(test: &TestCluster, cursor: Cursor) -> Vec<u8> {
    let (mut reader, mut writer) = connect_to_validator(test, CREDITOR).await;
    let request = wire::encode_message(&(1u64, ClientRequest::Payloads { cursors: vec![cursor] }));
    for _ in 0..40 {
        writer.queue_message(&request).await.unwrap();
        writer.flush().await.unwrap();
        let response = reader.read_message().await.unwrap().unwrap();
        if let (1u64, ServerMessage::Payloads(mut payloads)) =
            wire::decode_message(&response).unwrap()
        {
            return payloads.remove(0).into_result().unwrap().to_vec();
        }
    }
    panic!("validator 2 did not serve the payload at {cursor:?}")
}

/// Returns whether `bytes` has 16 bytes of `payload`, as they are or as a data chunk holds them.
fn contains_part(bytes: &[u8], payload: &[u8]) -> bool {
    // Each of the two data chunks has every other pair of bytes, from an unknown offset.
    let get_chunk_part = |offset| payload[offset..].chunks(2).step_by(2).take(8).flatten().copied();
    let parts = [payload[..16].to_vec(), get_chunk_part(0).collect(), get_chunk_part(1).collect()];
    parts.iter().any(|part| contains_bytes(bytes, part))
}

fn contains_bytes(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window[0] == part[0] && window == part)
}

#[test]
fn all_disks_and_chunks_reveal_only_a_payload_that_was_sent_unencrypted() {
    let (mut test, runtime) = (TestCluster::start(), Runtime::new().unwrap());
    let send_payload = async |is_plaintext| {
        let mut payload = vec![0; 2048];
        rand::rng().fill(&mut payload[..]);
        let debtor = test.cluster.create_client(DEBTOR).unwrap();
        let transfer = Transfer::new(CREDITOR, EUR, 1).with_payload(payload.clone());
        if is_plaintext {
            settle_plaintext(&test, &transfer).await;
        }
        let Ok(TransferResult::Certified(entry)) = debtor.transfer(transfer).await else {
            panic!()
        };
        let creditor = test.cluster.create_client(CREDITOR).unwrap();
        let received = creditor.get_payload(&entry, ReadOptions::default()).await;
        assert_eq!(received, Ok(PayloadResult::Available(payload.clone().into())));
        (is_plaintext, payload, fetch_stored_payload(&test, entry.get_cursor()).await)
    };
    let cases = [false, true].map(|is_plaintext| runtime.block_on(send_payload(is_plaintext)));
    test.kill_validators(0..6);
    let files = (0..6).flat_map(|index| {
        fs::read_dir(test.cluster.get_data_directory(ValidatorIndex(index))).unwrap()
    });
    let disks = Vec::from_iter(files.map(|file| fs::read(file.unwrap().path()).unwrap())).concat();
    for (is_revealed, payload, stored_payload) in cases {
        assert_eq!(contains_part(&stored_payload, &payload), is_revealed);
        assert!(contains_part(&disks, &stored_payload[100..]));
        assert_eq!(contains_part(&disks, &payload), is_revealed);
        assert_eq!(contains_bytes(&disks, &hash_bytes(&payload).0), is_revealed);
    }
}

#[test]
fn only_a_partys_receipt_proves_the_payload() {
    let test = TestCluster::start();
    fs::write(test.get_path("sent"), "pay Alice").unwrap();
    fs::write(test.get_path("other"), "pay Carol").unwrap();
    let transfer = "transfer --to 1 --amount 1 --currency EUR --id first --json --payload";
    let result = test.run_as(DEBTOR.0, &format!("{transfer} sent --receipt 0.json")).expect_json(0);
    assert_eq!(result["payload_length"], 9);
    let result = test.run_as(DEBTOR.0, &format!("{transfer} other")).expect_json(1);
    assert_eq!(result["outcome"], "conflict");
    for member in [CREDITOR, THIRD_PARTY] {
        let lookup = format!("lookup first --debtor 0 --receipt {member}.json");
        test.run_as(member.0, &lookup).expect_exit(0);
    }
    for member in [DEBTOR, CREDITOR, THIRD_PARTY] {
        let verify = format!("verify {member}.json --genesis cluster/genesis.json");
        test.run_command(&verify).expect_exit(0);
        test.run_command(&format!("{verify} --payload other")).expect_exit(1);
        let expected_exit_code = i32::from(member == THIRD_PARTY);
        test.run_command(&format!("{verify} --payload sent")).expect_exit(expected_exit_code);
    }
}

#[test]
fn running_clients_follow_a_rotation_and_still_recognize_retries() {
    const TRANSFER_COUNT: usize = 600;
    let (test, runtime) = (TestCluster::start(), Runtime::new().unwrap());
    let _context = runtime.enter();
    let build_transfer =
        |index: usize| Transfer::new(CREDITOR, EUR, 1).with_payload(format!("{index:2048}"));
    let transfers = Vec::from_iter((0..=TRANSFER_COUNT).map(build_transfer));
    let verified_proofs = RefCell::new(HashSet::new());
    let certify_transfers = |client: &Client, transfers: &[Transfer]| {
        let results =
            runtime.block_on(join_all(transfers.iter().map(|x| client.transfer(x.clone()))));
        Vec::from_iter(results.into_iter().map(|result| match result {
            Ok(TransferResult::Certified(entry)) => {
                let receipt = entry.to_receipt();
                // Validators may prove one header by the certificates of different heights.
                if verified_proofs.borrow_mut().insert(wire::to_bytes(&receipt.proof)) {
                    receipt.verify(client.get_network()).unwrap();
                }
                let Receipt { entry, position, merkle_path, proof, payload_opening, .. } = receipt;
                (entry, position, merkle_path, proof.header, payload_opening.unwrap())
            }
            result => panic!("{result:?}"),
        }))
    };
    let debtor = test.cluster.create_client(DEBTOR).unwrap();
    let originals = certify_transfers(&debtor, &transfers[..TRANSFER_COUNT]);
    test.run_as(CREDITOR.0, "key rotate").expect_exit(0);
    wait_until("the debtor knows the new key", || {
        (debtor.get_configuration().height > 0).then_some(())
    });
    assert_eq!(certify_transfers(&debtor, &transfers[..TRANSFER_COUNT]), originals);

    let creditor = test.cluster.create_client(CREDITOR).unwrap();
    runtime.block_on(creditor.fetch_configuration(ReadOptions::default())).unwrap();
    test.run_as(DEBTOR.0, "key rotate").expect_exit(0);
    let debtor = test.cluster.create_client(DEBTOR).unwrap();
    assert_eq!(certify_transfers(&debtor, &transfers)[..TRANSFER_COUNT], originals);
    let conflict = debtor.transfer(transfers[0].clone().with_id(transfers[1].id));
    assert!(matches!(runtime.block_on(conflict), Ok(TransferResult::Conflict(_))));

    // The last payload names a key that the creditor's client does not know yet.
    let options = StreamOptions { include_payloads: true, ..Default::default() };
    let (mut stream, mut remaining) = (creditor.stream_transfers(options), transfers);
    while !remaining.is_empty() {
        let page = runtime.block_on(stream.next_page()).unwrap();
        for item in page.into_iter().filter(|item| item.entry.get_entry().debtor == DEBTOR) {
            let index =
                remaining.iter().position(|x| x.id == item.entry.get_entry().instruction.id);
            let expected = remaining.swap_remove(index.unwrap()).payload;
            assert_eq!(item.payload, Some(PayloadResult::Available(expected)));
        }
    }
}

#[test]
fn a_payload_needs_a_key_that_was_current_when_it_was_sent() {
    let test = TestCluster::start();
    fs::write(test.get_path("sent"), "pay Alice").unwrap();
    let send_payload = |id: &str| {
        let options = "--to 1 --amount 1 --currency EUR --payload sent";
        test.run_as(DEBTOR.0, &format!("transfer --id {id} {options}"))
    };
    let read_payload = |member: AccountId, id: &str| {
        let result = test.run_as(member.0, &format!("lookup {id} --debtor 0 --payload {id}"));
        if result.exit_code == Some(0) {
            assert_eq!(fs::read(test.get_path(id)).unwrap(), b"pay Alice");
        }
        result
    };
    send_payload("before").expect_exit(0);
    read_payload(THIRD_PARTY, "before").expect_error(2, "may read the payload");
    test.run_as(OPERATOR.0, "supervisor set --member 2").expect_exit(0);
    send_payload("before").expect_exit(0);
    send_payload("during").expect_exit(0);
    test.run_as(THIRD_PARTY.0, "key rotate").expect_exit(0);
    read_payload(THIRD_PARTY, "during").expect_exit(0);
    read_payload(THIRD_PARTY, "before").expect_error(3, "no key in the key file");
    read_payload(AccountId(3), "during").expect_error(2, "may read the payload");
    test.run_as(OPERATOR.0, "supervisor clear").expect_exit(0);
    read_payload(THIRD_PARTY, "during").expect_error(2, "may read the payload");

    fs::remove_file(test.get_path("cluster/members/0/client.key")).unwrap();
    let key = test.run_as(DEBTOR.0, "key generate").expect_exit(0).stdout;
    test.run_as(OPERATOR.0, &format!("member replace-key --member 0 --key {key}")).expect_exit(0);
    read_payload(DEBTOR, "during").expect_error(3, "no key in the key file");
    read_payload(CREDITOR, "during").expect_exit(0);
    // Only the retry's values can be compared, and a conflict would invite a second payment.
    let retry = send_payload("during").expect_exit(3);
    assert!(retry.stdout.starts_with("unverified"), "{retry:?}");
    assert!(retry.stdout.contains("the original is settled"), "{retry:?}");
}

#[test]
fn no_payload_settles_between_a_revocation_and_the_new_key() {
    let test = TestCluster::start();
    fs::write(test.get_path("sent"), "pay Alice").unwrap();
    fs::write(test.get_path("rows.csv"), "id,creditor,amount,currency\nROW-1,1,2,EUR\n").unwrap();
    // The `TxId` gives the payment a guard, which a refusal must leave unused too.
    let message = include_str!("../../../../examples/messages/pacs008.xml");
    fs::write(test.get_path("message.xml"), message.replace("<UETR>", "<TxId>TX-1</TxId><UETR>"))
        .unwrap();
    let send_payload = |id: &str| {
        let options = "--to 1 --amount 1 --currency EUR --payload sent --json";
        test.run_as(DEBTOR.0, &format!("transfer --id {id} {options}"))
    };
    let get_balance =
        || test.run_as(DEBTOR.0, "balance --all --json").expect_json(0)["members"].take();
    send_payload("before").expect_exit(0);
    let balance = get_balance();
    assert_eq!(balance[0]["balances"]["EUR"], "999999.00");

    test.run_as(OPERATOR.0, "member revoke-key --member 1").expect_exit(0);
    assert_eq!(send_payload("before").expect_json(0)["already_settled"], true);
    assert_eq!(send_payload("during").expect_json(1)["outcome"], "no_creditor_key");
    test.run_as(DEBTOR.0, "submit rows.csv message.xml").expect_exit(1);
    for (name, expected) in
        [("rows.outcomes.csv", "no_creditor_key"), ("message.pacs002.xml", "AC06")]
    {
        let report = fs::read_to_string(test.get_path(name)).unwrap();
        assert!(report.contains(expected), "{report}");
    }
    assert_eq!(get_balance(), balance);
    test.run_as(OPERATOR.0, "defund --member 1 --amount 1 --currency EUR --id D-1").expect_exit(0);

    let key = test.run_as(CREDITOR.0, "key generate").expect_exit(0).stdout;
    test.run_as(OPERATOR.0, &format!("member replace-key --member 1 --key {key}")).expect_exit(0);
    send_payload("during").expect_exit(0);
    test.run_as(DEBTOR.0, "submit rows.csv message.xml").expect_exit(0);
    test.run_as(CREDITOR.0, "lookup during --debtor 0 --payload received").expect_exit(0);
    assert_eq!(fs::read(test.get_path("received")).unwrap(), b"pay Alice");
}

#[test]
fn rotations_of_the_creditor_fail_no_payment() {
    let (test, runtime) = (TestCluster::start(), Runtime::new().unwrap());
    let _context = runtime.enter();
    let debtor = test.cluster.create_client(DEBTOR).unwrap();
    let mut pending = Vec::new();
    thread::scope(|scope| {
        let rotate_key = |_| drop(test.run_as(CREDITOR.0, "key rotate").expect_exit(0));
        let rotations = scope.spawn(move || (0..3).for_each(rotate_key));
        while !rotations.is_finished() {
            let transfer = Transfer::new(CREDITOR, EUR, 1).with_payload("pay Alice");
            pending.push(runtime.block_on(debtor.submit(transfer)).unwrap());
            thread::sleep(Duration::from_millis(10));
        }
    });
    let certified = runtime.block_on(debtor.fetch_configuration(ReadOptions::default())).unwrap();
    let keys = certified.configuration.get_keys(CREDITOR).unwrap().get_records();
    let mut checked_heights = HashSet::new();
    for result in runtime.block_on(join_all(pending)) {
        let TransferResult::Certified(entry) = result else { panic!("{result:?}") };
        assert_eq!(entry.get_outcome(), Outcome::Settled);
        let cursor = entry.get_cursor();
        if checked_heights.insert(cursor.height) {
            let stored_payload = runtime.block_on(fetch_stored_payload(&test, cursor));
            let key_index = Envelope::parse(&stored_payload, 9).unwrap().key_indexes.creditor;
            let revoked_height = keys[usize::from(key_index)].revoked_height;
            assert!(revoked_height.is_none_or(|height| height >= cursor.height), "{cursor:?}");
        }
    }
}

#[test]
fn validators_cannot_read_the_reference_of_funding() {
    let (mut test, runtime) = (TestCluster::start(), Runtime::new().unwrap());
    let format_funding = |command: &str, id: &str| {
        format!("{command} --member 1 --amount 1 --currency EUR --id {id}")
    };
    let run_json = |member: AccountId, arguments: &str| {
        test.run_as(member.0, &format!("{arguments} --json")).expect_json(0)
    };
    let mut height = 0;
    for command in ["fund", "defund"] {
        let reference = format!("confidential-{command}");
        let result = run_json(OPERATOR, &format_funding(command, &reference));
        height = result["height"].as_u64().unwrap();
        let cursor = Cursor { height, position: result["position"].as_u64().unwrap() as u32 };
        let stored = runtime.block_on(fetch_stored_payload(&test, cursor));
        assert!(!String::from_utf8_lossy(&stored).contains(&reference));
    }
    let statement = run_json(CREDITOR, &format!("statement --to-height {height}"));
    let rows = statement["rows"].as_array().unwrap().iter();
    let references = Vec::from_iter(rows.filter_map(|row| row["reference"].as_str()));
    assert_eq!(references, ["confidential-fund", "confidential-defund"]);

    run_json(OPERATOR, &format!("{} --proposal a.json", format_funding("fund", "proposed")));
    assert_eq!(run_json(OPERATOR, "approve a.json")["payload_length"], 0);
    assert_eq!(run_json(OPERATOR, &format_funding("fund", "proposed"))["already_settled"], true);

    run_json(OPERATOR, "member revoke-key --member 1");
    let repeat = run_json(OPERATOR, &format_funding("fund", "confidential-fund"));
    assert_eq!(repeat["already_settled"], true);
    let withdrawal = format_funding("defund", "without-key");
    assert_eq!(run_json(OPERATOR, &withdrawal)["payload_length"], 0);
    assert_eq!(run_json(OPERATOR, &withdrawal)["already_settled"], true);

    test.kill_validators(0..6);
    let funding = format!("{} --timeout 1 --json", format_funding("fund", "outage"));
    assert_eq!(test.run_as(OPERATOR.0, &funding).expect_json(3)["outcome"], "unknown");
}
