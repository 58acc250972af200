//! What a gateway receives of a payload, and what the client library makes of it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use pelham_client::{
    CertifiedEntry, Client, ClientOptions, Lookup, PayloadResult, ReadError, ReadOptions,
    StreamOptions, Transfer, TransferContent, TransferResult, get_key_retirement_time,
};
use pelham_crypto::{
    envelope::hash_envelopes,
    hash_bytes,
    signature::{PublicKey, SigningKey},
};
use pelham_execution::testing::{EUR, TestBundle};
use pelham_types::{
    AccountId, Action, Bundle, Instruction, MAX_PAYLOAD_BYTES, Network, OPERATOR, Operation,
    ProposedAction, TransferId, client_protocol::ServerMessage, wire,
};
use tokio::time::sleep;

use crate::{
    client_submission::advance_ledger_time,
    fixture::{Fixture, HONEST_VALIDATOR, wait_until},
};

const DEBTOR: AccountId = AccountId(2);
const CREDITOR: AccountId = AccountId(3);
const PAYLOAD: &str = "from Alice Example to Bob Example";

async fn certify_transfer(client: &Client, transfer: Transfer) -> CertifiedEntry {
    match client.transfer(transfer).await {
        Ok(TransferResult::Certified(entry)) => entry,
        result => panic!("{result:?}"),
    }
}

async fn read_content(client: &Client, entry: &CertifiedEntry) -> TransferContent {
    let entries = std::slice::from_ref(entry);
    client.get_contents(entries, ReadOptions::default()).await.unwrap().remove(0)
}

/// Certifies `transfer` without encryption, as release 0.1.0 sent it.
fn certify_plaintext(fixture: &Fixture, transfer: &Transfer) {
    let instruction = Instruction::new(transfer.id, CREDITOR, EUR, 1, &transfer.payload);
    let payloads = transfer.payload.to_vec();
    let bundle = fixture.chain.lock().sign_bundle(DEBTOR, vec![instruction], payloads);
    fixture.certify_block(vec![bundle]);
}

/// All traffic between validators is derived from what the gateway receives. The unencrypted
/// transfer is the control.
#[tokio::test]
async fn a_gateway_receives_neither_the_plaintext_nor_its_hash() {
    for is_plaintext in [false, true] {
        let fixture = Fixture::start().await;
        fixture.start_certifying();
        let transfer =
            Transfer::new(CREDITOR, EUR, 1).with_reference("INVOICE-7").with_payload(PAYLOAD);
        if is_plaintext {
            certify_plaintext(&fixture, &transfer);
        }
        let entry = certify_transfer(&fixture.create_client(DEBTOR), transfer).await;
        let chain = fixture.chain.lock();
        let batches = &chain.get_block(entry.get_cursor().height).batches;
        let bundle = batches.iter().flat_map(|(_, bundles)| bundles).next().unwrap();
        let chunks = Vec::from_iter(
            fixture
                .network
                .bounds
                .iter_members()
                .map(|x| (x.0, bundle.chunks.get_validator_chunk(x))),
        );
        let (root, length) = (bundle.bundle.chunk_root, bundle.bundle.get_payload_length());
        let payloads = fixture.network.erasure_code.reconstruct(&root, length, &chunks).unwrap();
        let received = wire::to_bytes(&(&bundle.bundle, payloads));
        let contains_bytes = |part: &[u8]| received.windows(part.len()).any(|bytes| bytes == part);
        assert_eq!(contains_bytes(b"Alice"), is_plaintext);
        assert_eq!(contains_bytes(&hash_bytes(PAYLOAD.as_bytes()).0), is_plaintext);
        assert!(!contains_bytes(b"INVOICE"));
    }
}

#[tokio::test]
async fn both_parties_read_the_payload_and_the_reference() {
    let fixture = Fixture::start_with_blocks().await;
    let [debtor, creditor] = [DEBTOR, CREDITOR].map(|member| fixture.create_client(member));
    for (length, reference_length) in [(0, 1), (0, 141), (1, 142), (MAX_PAYLOAD_BYTES, 140)] {
        let reference = "R".repeat(reference_length);
        let transfer = Transfer::new(CREDITOR, EUR, 1).with_reference(&reference);
        let entry = certify_transfer(&debtor, transfer.with_payload(vec![7; length])).await;
        assert!(entry.to_receipt().proves_payload(&vec![7; length]));
        let expected = TransferContent {
            payload: PayloadResult::Available(vec![7; length].into()),
            reference: (reference_length <= 140).then_some(reference),
        };
        for client in [&debtor, &creditor] {
            assert_eq!(read_content(client, &entry).await, expected);
        }
    }
}

#[tokio::test]
async fn a_payload_without_a_member_as_its_creditor_is_encrypted_to_the_debtor() {
    let fixture = Fixture::start_with_blocks().await;
    let client = fixture.create_client(DEBTOR);
    for creditor in [OPERATOR, AccountId(999), DEBTOR] {
        let transfer = Transfer::new(creditor, EUR, 0).with_payload(PAYLOAD);
        let entry = certify_transfer(&client, transfer).await;
        assert_ne!(entry.get_entry().instruction.payload_hash, hash_bytes(PAYLOAD.as_bytes()));
        assert_eq!(read_content(&client, &entry).await.payload.into_result().unwrap(), PAYLOAD);
    }
}

#[tokio::test]
async fn only_the_plaintext_tells_a_retry_from_a_conflict() {
    let fixture = Fixture::start_with_blocks().await;
    let client = &fixture.create_client(DEBTOR);
    for first_index in 0..3 {
        let transfer = Transfer::new(CREDITOR, EUR, 1).with_payload(PAYLOAD);
        let referenced = transfer.with_reference(&format!("R{first_index}"));
        let unreferenced = Transfer { reference: None, ..referenced.clone() };
        let variants = [&referenced, &unreferenced];
        if first_index == 2 {
            certify_plaintext(&fixture, &referenced);
        }
        let original =
            certify_transfer(client, variants[first_index % 2].clone()).await.to_receipt();
        for transfer in variants {
            assert_eq!(certify_transfer(client, transfer.clone()).await.to_receipt(), original);
            let result = client.transfer(transfer.clone().with_payload(PAYLOAD.to_uppercase()));
            assert!(matches!(result.await, Ok(TransferResult::Conflict(_))));
        }
    }
}

/// Returns a client of member 0 that can authenticate only the dishonest validator.
fn create_isolated_client(fixture: &Fixture) -> Client {
    let mut genesis = fixture.network.genesis.clone();
    let address = genesis.members[0].service_address.clone();
    genesis.members.iter_mut().for_each(|member| member.service_address.clone_from(&address));
    let (network, key) =
        (Network::new(genesis).unwrap(), fixture.chain.lock().keys.client_keys[0].clone());
    let options = ClientOptions { receipt_timeout: Duration::from_secs(3), ..Default::default() };
    Client::new(Arc::new(network), AccountId(0), key, options).unwrap()
}

/// One gateway could replay an old header and configuration.
#[tokio::test]
async fn a_client_encrypts_no_payload_without_a_poll_of_the_configuration() {
    let fixture = Fixture::start().await;
    advance_ledger_time(&fixture, 0);
    let client = create_isolated_client(&fixture);
    let is_sent = |id| {
        let bundles = fixture.sink.bundles.lock();
        bundles.iter().flat_map(|it| &it.bundle.instructions).any(|it| it.id == id)
    };
    client.wait_until_connected().await;
    let transfer = Transfer::new(CREDITOR, EUR, 1).with_payload(PAYLOAD);
    assert!(matches!(client.transfer(transfer.clone()).await, Ok(TransferResult::Unknown)));
    let control = Transfer::new(CREDITOR, EUR, 1);
    let _pending = client.submit(control.clone()).await.unwrap();
    wait_until(|| is_sent(control.id)).await;
    assert!(!is_sent(transfer.id));
}

/// Certifies a transfer whose envelope has `header`, a wrong commitment and no encryption.
fn certify_false_envelope(fixture: &Fixture, header: &[u8]) {
    let envelope = [&[5; 32], header, PAYLOAD.as_bytes()].concat();
    let instruction = Instruction {
        payload_hash: hash_envelopes(&[&envelope])[0],
        ..Instruction::new(TransferId::now_v7(), CREDITOR, EUR, 1, PAYLOAD.as_bytes())
    };
    let key = fixture.chain.lock().keys.client_keys[usize::from(DEBTOR)].clone();
    let recipients = fixture.network.genesis_configuration.get_recipients();
    let lengths = (vec![32 + header.len() as u8], Some(recipients));
    let (network, instructions) = (&fixture.network, vec![instruction]);
    let bundle = Bundle::sign_encrypted(
        network,
        DEBTOR,
        &key,
        (0, u64::MAX),
        instructions,
        lengths,
        &envelope,
    );
    let chunks = network.erasure_code.encode(&envelope);
    fixture.certify_block(vec![TestBundle { bundle, chunks, payloads: envelope }]);
}

/// Validators cannot decrypt, so they check an envelope only against its hash.
#[tokio::test]
#[should_panic(expected = "the creditor cannot read the payload")]
async fn known_issue_a_dishonest_debtors_transfer_has_an_unreadable_payload() {
    let fixture = Fixture::start().await;
    certify_false_envelope(&fixture, &[1, 0, 0, 0, 0, 0]);
    let creditor = fixture.create_client(CREDITOR);
    let block = creditor.get_block(1, ReadOptions::default()).await.unwrap();
    let payload = read_content(&creditor, &block.entries[0]).await.payload;
    assert!(payload.into_result().is_ok(), "the creditor cannot read the payload");
}

#[tokio::test]
async fn a_retired_key_gets_no_payload_although_no_gateway_announces_its_revocation() {
    let fixture = Fixture::start().await;
    advance_ledger_time(&fixture, 0);
    *fixture.mutates_majority.lock() = true;
    // The one validator whose messages cannot be altered is silent.
    let silent_host = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut genesis = fixture.network.genesis.clone();
    genesis.members[usize::from(HONEST_VALIDATOR)].service_address =
        silent_host.local_addr().unwrap().to_string();
    let (network, key) =
        (Network::new(genesis).unwrap(), fixture.chain.lock().keys.client_keys[0].clone());
    let debtor = Client::new(network.into(), AccountId(0), key, Default::default()).unwrap();
    debtor.wait_until_connected().await;
    debtor.fetch_recent_configuration(Duration::ZERO).await.unwrap();
    fixture.set_mutation(|message| {
        if matches!(message, ServerMessage::Configuration(_)) {
            *message = ServerMessage::BundleRequest;
        }
    });
    let key = Some(SigningKey::from_bytes(&[7; 32]).get_public_key());
    apply_operation(&fixture, Operation::ReplaceKey { member: CREDITOR, key });
    let revoked_height = fixture.chain.lock().get_height();
    sleep(get_key_retirement_time(&debtor.get_network().genesis)).await;
    let _pending = debtor.submit(Transfer::new(CREDITOR, EUR, 1).with_payload(PAYLOAD)).await;
    // A client that ignored the lease would send its bundle meanwhile.
    sleep(Duration::from_secs(1)).await;
    fixture.set_mutation(|_| {});
    wait_until(|| !fixture.sink.bundles.lock().is_empty()).await;
    let recipients = fixture.sink.bundles.lock()[0].bundle.recipients.unwrap();
    assert_eq!(recipients.configuration_height, revoked_height);
}

#[tokio::test]
async fn a_payload_waits_until_the_supervisor_has_a_key_or_is_cleared() {
    const SUPERVISOR: AccountId = AccountId(1);
    for is_cleared in [false, true] {
        let fixture = Fixture::start().await;
        advance_ledger_time(&fixture, 0);
        apply_operation(&fixture, Operation::SetSupervisor { member: Some(SUPERVISOR) });
        apply_operation(&fixture, Operation::ReplaceKey { member: SUPERVISOR, key: None });
        fixture.start_certifying();
        let debtor = fixture.create_client(DEBTOR);
        let transfer = Transfer::new(CREDITOR, EUR, 1).with_payload(PAYLOAD);
        let pending = debtor.submit(transfer.clone()).await.unwrap();
        wait_until(|| list_bundles(&fixture).iter().any(|x| x.bundle.debtor == DEBTOR)).await;
        certify_transfer(&debtor, Transfer::new(CREDITOR, EUR, 1)).await;
        let lookup = debtor.lookup_transfer(DEBTOR, transfer.id, ReadOptions::default()).await;
        assert!(matches!(lookup, Ok(Lookup::Absent { .. })), "{lookup:?}");
        assert!(debtor.explain_unknown_outcome().unwrap().contains("supervisor"));

        let new_key = SigningKey::from_bytes(&[7; 32]);
        let operation = match is_cleared {
            true => Operation::SetSupervisor { member: None },
            false => {
                Operation::ReplaceKey { member: SUPERVISOR, key: Some(new_key.get_public_key()) }
            }
        };
        apply_operation(&fixture, operation);
        let TransferResult::Certified(entry) = pending.await else { panic!("it has not settled") };
        let reader = fixture.create_client(if is_cleared { CREDITOR } else { SUPERVISOR });
        if !is_cleared {
            reader.follow_rotations(move || Some(new_key.clone().into()));
        }
        assert_eq!(read_content(&reader, &entry).await.payload.into_result().unwrap(), PAYLOAD);
    }
}

#[tokio::test]
async fn a_stream_reports_each_envelope_of_a_dishonest_debtor_and_continues() {
    let fixture = Fixture::start().await;
    advance_ledger_time(&fixture, 0);
    // The version, the debtor's and the creditor's key indexes, and the supervisor's flag.
    let headers: [&[u8]; 7] = [
        &[1, 0, 0, 0, 0, 0],
        &[1, 9, 0, 0, 0, 0],
        &[1, 0, 0, 9, 0, 0],
        &[1, 0, 0, 255, 255, 0],
        &[1, 0, 0, 0, 0, 1],
        &[7, 0, 0, 0, 0, 0],
        &[],
    ];
    for header in headers {
        certify_false_envelope(&fixture, header);
    }
    fixture.start_certifying();
    let honest = Transfer::new(CREDITOR, EUR, 1).with_payload(PAYLOAD);
    certify_transfer(&fixture.create_client(DEBTOR), honest).await;

    let options = StreamOptions { include_payloads: true, ..StreamOptions::default() };
    let (mut stream, mut payloads) =
        (fixture.create_client(CREDITOR).stream_transfers(options), Vec::new());
    while payloads.len() <= headers.len() {
        payloads
            .extend(stream.next_page().await.unwrap().into_iter().flat_map(|item| item.payload));
    }
    let mut expected = vec![PayloadResult::BadEncoding; headers.len()];
    expected[3] = PayloadResult::MissingKey;
    expected.push(PayloadResult::Available(PAYLOAD.into()));
    assert_eq!(payloads, expected);
}

/// Gives the creditor `key`, and submits a payload through a gateway that withholds that change once.
async fn pay_through_withholding_gateway(key: Option<PublicKey>) -> (Arc<Fixture>, TransferResult) {
    let fixture = Fixture::start().await;
    advance_ledger_time(&fixture, 0);
    apply_operation(&fixture, Operation::ReplaceKey { member: CREDITOR, key });
    let revoked_height = fixture.chain.lock().get_height();
    fixture.start_certifying();
    let is_first = AtomicBool::new(true);
    fixture.set_mutation(move |message| {
        if matches!(message, ServerMessage::Configuration(_))
            && is_first.swap(false, Ordering::Relaxed)
        {
            *message = ServerMessage::BundleRequest;
        }
    });
    let debtor = fixture.create_client(AccountId(0));
    let transfer = Transfer::new(CREDITOR, EUR, 1).with_payload(PAYLOAD);
    let result = debtor.transfer(transfer).await.unwrap();
    // The fixture certifies every bundle that the gateway receives.
    let recipients = list_bundles(&fixture).into_iter().filter_map(|x| x.bundle.recipients);
    let lowest_height = recipients.map(|recipients| recipients.configuration_height).min();
    assert_eq!(lowest_height, Some(revoked_height));
    (fixture, result)
}

#[tokio::test]
async fn a_gateway_that_withholds_a_revocation_gets_no_payload_for_the_revoked_key() {
    let (_, result) = pay_through_withholding_gateway(None).await;
    assert!(matches!(result, TransferResult::NoCreditorKey), "{result:?}");

    let key = SigningKey::from_bytes(&[7; 32]).get_public_key();
    let (fixture, result) = pay_through_withholding_gateway(Some(key)).await;
    let TransferResult::Certified(entry) = result else { panic!("{result:?}") };
    // The fixture still serves the revoked key, as a Byzantine validator would.
    let thief = fixture.create_client(CREDITOR);
    let result = thief.get_payload(&entry, ReadOptions::default()).await;
    assert_eq!(result, Err(ReadError::KeyRefused));
}

pub fn apply_operation(fixture: &Fixture, operation: Operation) {
    let bundle = fixture.chain.lock().sign_operation(operation);
    fixture.certify_block(vec![bundle]);
}

/// Gateways refuse the copies of an action that has revoked its own key.
#[tokio::test]
async fn an_action_is_found_although_no_gateway_answers_its_bundle() {
    let fixture = Fixture::start_with_blocks().await;
    let is_answer = |message: &ServerMessage| matches!(message, ServerMessage::Outcomes(_));
    fixture
        .gateway
        .set_message_filter(Arc::new(move |x| (!is_answer(x)).then_some(Duration::ZERO)));
    let operation =
        Operation::build_rotation(&fixture.network.id, DEBTOR, &SigningKey::from_bytes(&[7; 32]));
    let action = ProposedAction {
        reference: "rotation".into(),
        expires_at_ms: u64::MAX,
        action: Action::Change(operation),
        approvals: Vec::new(),
    };
    let result = fixture.create_client(DEBTOR).submit_action(&action).await;
    assert!(matches!(result, TransferResult::Certified(_)), "{result:?}");
}

/// Submits `transfers`, and applies `operation` after they are signed and before they execute.
async fn overtake_transfers<const COUNT: usize>(
    fixture: &Arc<Fixture>,
    client: &Client,
    transfers: [Transfer; COUNT],
    operation: Operation,
) -> Vec<TransferResult> {
    let results = transfers.map(|transfer| client.try_submit(transfer).unwrap());
    wait_until(|| !fixture.sink.bundles.lock().is_empty()).await;
    apply_operation(fixture, operation);
    fixture.start_certifying();
    let mut received = Vec::new();
    for result in results {
        received.push(result.await);
    }
    received
}

#[tokio::test]
async fn a_payment_in_flight_is_encrypted_again_when_a_readers_key_is_replaced() {
    const SUPERVISOR: AccountId = AccountId(1);
    for member in [CREDITOR, SUPERVISOR] {
        let fixture = Fixture::start().await;
        advance_ledger_time(&fixture, 0);
        apply_operation(&fixture, Operation::SetSupervisor { member: Some(SUPERVISOR) });
        let (debtor, new_key) = (fixture.create_client(DEBTOR), SigningKey::from_bytes(&[7; 32]));
        let transfer = Transfer::new(CREDITOR, EUR, 1).with_payload(PAYLOAD);
        let operation = Operation::ReplaceKey { member, key: Some(new_key.get_public_key()) };
        let results = overtake_transfers(&fixture, &debtor, [transfer], operation).await;
        let [TransferResult::Certified(entry)] = &results[..] else { panic!("{results:?}") };
        // The fixture still serves the revoked key, as a Byzantine validator would.
        let thief = fixture.create_client(member);
        let result = thief.get_payload(entry, ReadOptions::default()).await;
        assert_eq!(result, Err(ReadError::KeyRefused));
        assert_eq!(read_content(&debtor, entry).await.payload.into_result().unwrap(), PAYLOAD);
    }
}

#[tokio::test]
async fn a_revocation_refuses_only_the_payloads_for_that_creditor_and_leaves_their_ids_usable() {
    use TransferResult::{Certified, NoCreditorKey};
    let fixture = Fixture::start().await;
    advance_ledger_time(&fixture, 0);
    let debtor = fixture.create_client(DEBTOR);
    let [refused, closed, other] = [CREDITOR, CREDITOR, AccountId(1)]
        .map(|id| Transfer::new(id, EUR, 1).with_payload(PAYLOAD));
    let transfers = [refused.clone(), other, Transfer::new(CREDITOR, EUR, 1)];
    let revocation = Operation::ReplaceKey { member: CREDITOR, key: None };
    let results = overtake_transfers(&fixture, &debtor, transfers, revocation).await;
    assert!(matches!(results[..], [NoCreditorKey, Certified(_), Certified(_)]), "{results:?}");
    assert!(matches!(debtor.expire_transfer(closed).await, Ok(Certified(_))));

    // No copy of the refused transfer executes, even once the creditor has a key.
    let key = Some(SigningKey::from_bytes(&[7; 32]).get_public_key());
    apply_operation(&fixture, Operation::ReplaceKey { member: CREDITOR, key });
    fixture.certify_block(list_bundles(&fixture));
    let lookup = debtor.lookup_transfer(DEBTOR, refused.id, ReadOptions::default()).await;
    assert!(matches!(lookup, Ok(Lookup::Absent { .. })), "{lookup:?}");
    certify_transfer(&debtor, refused).await;
}

#[tokio::test]
async fn a_payload_is_missing_its_key_only_if_the_reloaded_keys_are_current_and_lack_it() {
    let fixture = Fixture::start_with_blocks().await;
    let (debtor, creditor) = (fixture.create_client(DEBTOR), fixture.create_client(CREDITOR));
    let [lost_key, new_key] = [7, 8].map(|byte| SigningKey::from_bytes(&[byte; 32]));
    let mut entries = Vec::new();
    for key in [&lost_key, &new_key] {
        let key = Some(key.get_public_key());
        apply_operation(&fixture, Operation::ReplaceKey { member: CREDITOR, key });
        let transfer = Transfer::new(CREDITOR, EUR, 1).with_payload(PAYLOAD);
        entries.push(certify_transfer(&debtor, transfer).await);
    }
    // The first read of the file fails.
    let is_readable = AtomicBool::new(false);
    creditor.follow_rotations(move || {
        is_readable.swap(true, Ordering::Relaxed).then(|| new_key.clone().into())
    });
    let payloads = creditor.get_payloads(&entries, ReadOptions::default()).await.unwrap();
    assert_eq!(payloads, [PayloadResult::MissingKey, PayloadResult::Available(PAYLOAD.into())]);
}

/// Returns the bundles of all blocks.
fn list_bundles(fixture: &Fixture) -> Vec<TestBundle> {
    let chain = fixture.chain.lock();
    let batches = (1..=chain.get_height()).flat_map(|height| &chain.get_block(height).batches);
    batches.flat_map(|(_, bundles)| bundles).cloned().collect()
}
