//! The client library against a cluster of validator processes: retries, forgeries and crashes.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use pelham_client::{
    CertifiedEntry, Client, Cursor, Lookup, PayloadResult, ReadOptions, StreamOptions,
    StreamedTransfer, Transfer, TransferResult,
};
use pelham_cluster::Signal;
use pelham_tls::{Identity, stream};
use pelham_types::{
    AccountId, Bundle, CurrencyCode, Instruction, Network, Outcome, Receipt, ValidatorIndex,
    client_protocol::{ClientRequest, MAX_MESSAGE_BYTES, Refusal, ServerMessage},
    wire,
};
use rand::Rng;

use crate::support::{OPENING_BALANCE, TestCluster, wait_until};
use tokio::runtime::Runtime;

const EUR: CurrencyCode = CurrencyCode(*b"EUR");
const OPENING_MINOR_UNITS: i64 = OPENING_BALANCE * 100;

fn create_client(test: &TestCluster, runtime: &Runtime, member: AccountId) -> Client {
    let _context = runtime.enter();
    test.cluster.create_client(member).unwrap()
}

fn generate_transfer(creditor: AccountId, amount: i64) -> Transfer {
    let mut payload = vec![0; 2048];
    rand::rng().fill(&mut payload[..]);
    Transfer::new(creditor, EUR, amount).with_payload(payload)
}

#[track_caller]
fn expect_certified(result: TransferResult) -> CertifiedEntry {
    let TransferResult::Certified(entry) = result else { panic!("{result:?}") };
    entry
}

async fn certify_transfer(client: &Client, transfer: &Transfer) -> CertifiedEntry {
    expect_certified(client.transfer(transfer.clone()).await.unwrap())
}

async fn get_euro_balances(client: &Client) -> Vec<i64> {
    let state = client.get_balances(None, ReadOptions::default()).await.unwrap();
    state.balances.iter().map(|balances| balances[0] - OPENING_MINOR_UNITS).collect()
}

/// Submits bursts of 10 transfers until `is_stopped`, and returns them all with their entries.
async fn run_load(
    client: Client,
    is_stopped: Arc<AtomicBool>,
    certified_count: Arc<AtomicUsize>,
) -> Vec<(Transfer, CertifiedEntry)> {
    let mut tasks = Vec::new();
    while !is_stopped.load(Ordering::Relaxed) && tasks.len() < 2000 {
        for _ in 0..10 {
            let transfer = generate_transfer(AccountId(client.get_member().0 + 1), 1);
            let pending = client.submit(transfer.clone()).await.unwrap();
            let certified_count = Arc::clone(&certified_count);
            tasks.push(tokio::spawn(async move {
                let entry = expect_certified(pending.await);
                certified_count.fetch_add(1, Ordering::Relaxed);
                (transfer, entry)
            }));
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let mut results = Vec::new();
    for task in tasks {
        results.push(task.await.unwrap());
    }
    results
}

#[test]
fn receipts_and_payloads_survive_killing_every_validator_under_load() {
    let (mut test, runtime) = (TestCluster::start(), Runtime::new().unwrap());
    let (is_stopped, certified_count) =
        (Arc::<AtomicBool>::default(), Arc::<AtomicUsize>::default());
    let loads = [0, 2].map(|debtor| {
        let client = create_client(&test, &runtime, AccountId(debtor));
        runtime.spawn(run_load(client, is_stopped.clone(), certified_count.clone()))
    });
    wait_until("300 receipts", || (certified_count.load(Ordering::Relaxed) >= 300).then_some(()));
    test.kill_validators(0..6);
    is_stopped.store(true, Ordering::Relaxed);
    test.start_validators(0..6);

    let mut expected_balances = vec![0; 6];
    for (creditor, load) in [1, 3].into_iter().zip(loads) {
        // The transfers that were in flight during the crash get their results too.
        let (transfers, entries): (Vec<_>, Vec<_>) =
            runtime.block_on(load).unwrap().into_iter().unzip();
        expected_balances[usize::from(creditor) - 1] -= entries.len() as i64;
        expected_balances[usize::from(creditor)] += entries.len() as i64;
        let min_height = entries.iter().map(|entry| entry.get_cursor().height).max().unwrap();
        let client = create_client(&test, &runtime, AccountId(creditor));
        for validator in 0..6 {
            let options = ReadOptions { validator: Some(ValidatorIndex(validator)), min_height };
            runtime.block_on(check_validator(&client, options, &transfers, &entries));
        }
    }
    let client = create_client(&test, &runtime, AccountId(5));
    assert_eq!(runtime.block_on(get_euro_balances(&client)), expected_balances);
}

/// Checks that one validator has every entry at its original cursor, and its payload.
async fn check_validator(
    client: &Client,
    options: ReadOptions,
    transfers: &[Transfer],
    entries: &[CertifiedEntry],
) {
    for original in entries {
        let entry = original.get_entry();
        let lookup = client.lookup_transfer(entry.debtor, entry.instruction.id, options).await;
        let Ok(Lookup::Found(found)) = lookup else { panic!("{options:?}: {lookup:?}") };
        assert_eq!((found.get_cursor(), found.get_entry()), (original.get_cursor(), entry));
        assert_eq!(found.get_header(), original.get_header());
    }
    let payloads = client.get_payloads(entries, options).await.unwrap();
    let expected =
        transfers.iter().map(|transfer| PayloadResult::Available(transfer.payload.clone()));
    assert!(expected.eq(payloads), "{options:?}");
}

#[test]
fn retry_gets_the_original_receipt_and_a_change_gets_a_conflict() {
    let (mut test, runtime) = (TestCluster::start(), Runtime::new().unwrap());
    let cases = [
        (generate_transfer(AccountId(1), 500), Outcome::Settled),
        (generate_transfer(AccountId(1), OPENING_MINOR_UNITS + 1), Outcome::InsufficientFunds),
        (
            Transfer { expires_at_ms: Some(1), ..generate_transfer(AccountId(1), 5) },
            Outcome::Expired,
        ),
        (generate_transfer(AccountId(6), 5), Outcome::UnknownCreditor),
    ];
    let client = create_client(&test, &runtime, AccountId(0));
    let originals = cases.map(|(transfer, outcome)| {
        let entry = runtime.block_on(certify_transfer(&client, &transfer));
        assert_eq!(entry.get_outcome(), outcome);
        // Neither funds nor a later expiry time may change a rejection.
        (Transfer { expires_at_ms: None, ..transfer }, entry)
    });
    let payer = create_client(&test, &runtime, AccountId(2));
    runtime.block_on(certify_transfer(&payer, &generate_transfer(AccountId(0), 1000)));

    runtime.block_on(check_retries(&client, &originals));
    test.kill_validators(0..6);
    test.start_validators(0..6);
    let client = create_client(&test, &runtime, AccountId(0));
    runtime.block_on(check_retries(&client, &originals));
    assert_eq!(runtime.block_on(get_euro_balances(&client)), [500 - 2, 500 + 2, -1000, 0, 0, 0]);
}

/// Retries each transfer alone, changed, and in one bundle with a new transfer of 1 minor unit.
async fn check_retries(client: &Client, originals: &[(Transfer, CertifiedEntry)]) {
    let assert_original = |entry: CertifiedEntry, original: &CertifiedEntry| {
        assert_eq!(
            (entry.get_cursor(), entry.get_entry()),
            (original.get_cursor(), original.get_entry())
        );
        entry.to_receipt().verify(client.get_network()).unwrap();
    };
    for (transfer, original) in originals {
        assert_original(certify_transfer(client, transfer).await, original);
        for changed in
            [Transfer { amount: 7, ..transfer.clone() }, transfer.clone().with_payload("x")]
        {
            let result = client.transfer(changed).await.unwrap();
            let TransferResult::Conflict(entry) = result else { panic!("{result:?}") };
            assert_original(entry, original);
        }
    }
    let retries: Vec<_> = originals.iter().map(|item| client.try_submit(item.0.clone())).collect();
    let fresh = certify_transfer(client, &generate_transfer(AccountId(1), 1)).await;
    assert_eq!(fresh.get_outcome(), Outcome::Settled);
    for (retry, (_, original)) in retries.into_iter().zip(originals) {
        assert_original(expect_certified(retry.unwrap().await), original);
    }
}

#[test]
fn tampered_receipts_and_forged_bundles_fail() {
    let (test, runtime) = (TestCluster::start(), Runtime::new().unwrap());
    let network = test.cluster.get_network();
    let mut other_genesis = network.genesis.clone();
    other_genesis.name = "the same members in another network".into();
    let other_network = Network::new(other_genesis).unwrap();

    let client = create_client(&test, &runtime, AccountId(0));
    let receipt = runtime
        .block_on(certify_transfer(&client, &generate_transfer(AccountId(1), 5)))
        .to_receipt();
    assert_eq!(receipt.verify(network), Ok(()));
    assert!(receipt.verify(&other_network).is_err());
    let alterations: [fn(&mut Receipt); 7] = [
        |receipt| receipt.entry.instruction.amount += 1,
        |receipt| receipt.entry.instruction.creditor.0 += 1,
        |receipt| receipt.entry.debtor.0 += 1,
        |receipt| receipt.entry.outcome = Outcome::InsufficientFunds,
        |receipt| receipt.position += 1,
        |receipt| receipt.proof.header.height += 1,
        |receipt| receipt.proof.certificate.0[20] ^= 1,
    ];
    for alter in alterations {
        let mut tampered = receipt.clone();
        alter(&mut tampered);
        assert_ne!(tampered.verify(network), Ok(()), "{tampered:?}");
    }

    let [own_key, other_key] = [0, 1].map(|member| {
        test.cluster.load_credentials(AccountId(member)).unwrap().get_signing_key().clone()
    });
    let transfer = Transfer::new(AccountId(2), EUR, 5);
    let sign_bundle = |network: &Network, debtor, key| {
        Bundle::sign(
            network,
            debtor,
            key,
            u64::MAX,
            vec![Instruction::new(
                transfer.id,
                transfer.creditor,
                transfer.currency,
                transfer.amount,
                &[],
            )],
            &[],
        )
    };
    let identity = Identity::new(&own_key.to_bytes(), network.id.0);
    for bundle in [
        sign_bundle(network, AccountId(0), &other_key),
        sign_bundle(network, AccountId(1), &own_key),
        sign_bundle(&other_network, AccountId(0), &own_key),
    ] {
        let response = runtime.block_on(submit_raw_bundle(network, &identity, bundle));
        assert!(matches!(response, ServerMessage::Refused(Refusal::Invalid(_))), "{response:?}");
    }
    for debtor in [0, 1] {
        let lookup = client.lookup_transfer(AccountId(debtor), transfer.id, ReadOptions::default());
        assert!(matches!(runtime.block_on(lookup), Ok(Lookup::Absent { .. })));
    }
    let response =
        submit_raw_bundle(network, &identity, sign_bundle(network, AccountId(0), &own_key));
    assert!(matches!(runtime.block_on(response), ServerMessage::Outcomes(_)));
}

/// Submits `bundle` to validator 0, and returns the first response other than `Sealed`.
async fn submit_raw_bundle(
    network: &Network,
    identity: &Identity,
    bundle: Bundle,
) -> ServerMessage {
    let validator = &network.genesis.members[0];
    let connection =
        stream::connect(&validator.service_address, identity, &validator.validator_key.0);
    let (mut reader, mut writer) = connection.await.unwrap().split(MAX_MESSAGE_BYTES);
    let request = ClientRequest::Submit { bundle, payloads: Default::default() };
    writer.write_message(&wire::encode_message(&(1u64, request))).await.unwrap();
    let response = tokio::time::timeout(crate::support::TIMEOUT, reader.read_message()).await;
    let response = response.expect("the bundle got no final answer").unwrap().unwrap();
    wire::decode_message::<(u64, _)>(&response).unwrap().1
}

#[test]
fn transfers_and_a_resumed_stream_continue_while_the_own_validator_is_paused() {
    let (mut test, runtime) = (TestCluster::start(), Runtime::new().unwrap());
    let [debtor, creditor] = [1, 0].map(|member| create_client(&test, &runtime, AccountId(member)));
    let send_transfers = async || {
        let transfers: Vec<_> =
            (1..=20).map(|amount| generate_transfer(AccountId(0), amount)).collect();
        let pending: Vec<_> = transfers.iter().map(|x| debtor.try_submit(x.clone())).collect();
        let mut sent = Vec::new();
        for (transfer, pending) in transfers.into_iter().zip(pending) {
            let cursor = expect_certified(pending.unwrap().await).get_cursor();
            sent.push((cursor, Some(PayloadResult::Available(transfer.payload))));
        }
        sent.sort_by_key(|item| item.0);
        sent
    };
    let read_transfers = async |from: Cursor, count: usize| {
        let options = StreamOptions { from, include_payloads: true, ..Default::default() };
        let (mut stream, mut received) = (creditor.stream_transfers(options), Vec::new());
        while received.len() < count {
            let page = stream.next_page().await.unwrap().into_iter();
            let page = page.filter(|transfer| transfer.entry.get_entry().debtor == AccountId(1));
            received.extend(
                page.map(|StreamedTransfer { entry, payload, .. }| (entry.get_cursor(), payload)),
            );
        }
        received
    };
    let mut sent = runtime.block_on(send_transfers());
    assert_eq!(runtime.block_on(read_transfers(Cursor::default(), 20)), sent);

    // One validator at a time may be silenced: first the debtor's own, then the creditor's.
    for own_validator in [1, 0] {
        let process = test.validators[own_validator].as_mut().unwrap();
        process.send_signal(Signal::STOP);
        sent.extend(runtime.block_on(send_transfers()));
        let resumed = read_transfers(sent[6].0.get_next(), sent.len() - 7);
        assert_eq!(runtime.block_on(resumed), sent[7..]);
        process.send_signal(Signal::CONT);
    }
}
