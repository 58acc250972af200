//! A retry is told from a conflict by the entry's fingerprint, or by its payload if it has none.

use std::{sync::Arc, time::Duration};

use pelham_client::{Client, ClientOptions, SubmitError, Transfer, TransferResult};
use pelham_crypto::signature::SigningKey;
use pelham_execution::testing::{EUR, TestBundle};
use pelham_types::{
    AccountId, BlockVersion, ClientKeys, CloseReason, Digest, Genesis, Network, Operation,
    client_protocol::ServerMessage, record_ids::derive_migration_marker_id,
};

use crate::{
    encryption::apply_operation,
    fixture::{Fixture, TIMEOUT, convert_to_legacy, wait_until},
    groups::split_result,
};

const DEBTOR: AccountId = AccountId(2);

fn build_payment(payload: &'static str) -> Transfer {
    Transfer::new(AccountId(3), EUR, 1).with_reference("INVOICE-7").with_payload(payload)
}

/// Returns whether a payment with `payload` is certified, and whether its content is unverified.
async fn submit_payload(client: &Client, payload: &'static str) -> (bool, bool) {
    let result = client.transfer(build_payment(payload)).await.unwrap();
    if matches!(result, TransferResult::Unverified(_)) {
        return (false, true);
    }
    let (is_certified, entry) = split_result(result);
    assert!(!is_certified || entry.to_receipt().proves_payload(payload.as_bytes()));
    (is_certified, false)
}

/// Rotates the debtor's key. The client loads the old key only from its key file, or not at all.
fn rotate_key(fixture: &Fixture, keeps_old_key: bool) -> Client {
    let (old_key, new_key) =
        (fixture.chain.lock().keys.client_keys[2].clone(), SigningKey::from_bytes(&[7; 32]));
    let key = Some(new_key.get_public_key());
    apply_operation(fixture, Operation::ReplaceKey { member: DEBTOR, key });
    let mut keys = ClientKeys::from(if keeps_old_key { old_key } else { new_key.clone() });
    keys.rotate(new_key.clone());
    let client = Client::new(fixture.network.clone(), DEBTOR, new_key, Default::default()).unwrap();
    client.follow_rotations(move || Some(keys.clone()));
    client
}

#[tokio::test]
async fn a_conflict_reads_no_payload() {
    let fixture = Fixture::start_with_blocks().await;
    let is_payload = |message: &ServerMessage| matches!(message, ServerMessage::Payloads(_));
    fixture
        .gateway
        .set_message_filter(Arc::new(move |x| (!is_payload(x)).then_some(Duration::ZERO)));
    let client = fixture.create_client(DEBTOR);
    assert_eq!(submit_payload(&client, "first").await, (true, false));
    assert_eq!(submit_payload(&client, "other").await, (false, false));
}

/// Certifies the payment with the payload `first` as release 0.6.0 sent it.
async fn certify_legacy_payment(fixture: &Arc<Fixture>) {
    // The lease of the keys needs a certified header.
    fixture.chain.lock().block_version = BlockVersion::V3;
    fixture.certify_block(Vec::new());
    let options = ClientOptions { receipt_timeout: TIMEOUT, ..Default::default() };
    let client = fixture.create_client_with(DEBTOR, options);
    let pending = client.submit(build_payment("first")).await.unwrap();
    wait_until(|| !fixture.sink.bundles.lock().is_empty()).await;
    let sent = fixture.take_queued_bundles().remove(0);
    let legacy = TestBundle { bundle: convert_to_legacy(fixture, sent.bundle), ..sent };
    fixture.certify_block(vec![legacy]);
    fixture.chain.lock().block_version = BlockVersion::V4;
    fixture.start_certifying();
    let (is_certified, entry) = split_result(pending.await);
    assert!(is_certified && entry.get_entry().instruction.kind.is_legacy());
}

#[tokio::test]
async fn after_a_rotation_the_content_is_compared_unless_the_old_key_is_lost() {
    for (is_legacy, keeps_old_key) in [(false, true), (false, false), (true, true), (true, false)] {
        let fixture = Fixture::start().await;
        if is_legacy {
            certify_legacy_payment(&fixture).await;
        } else {
            fixture.start_certifying();
            submit_payload(&fixture.create_client(DEBTOR), "first").await;
        }
        let (client, is_lost) = (rotate_key(&fixture, keeps_old_key), !keeps_old_key);
        assert_eq!(submit_payload(&client, "other").await, (false, is_lost));
        assert_eq!(submit_payload(&client, "first").await, (!is_lost, is_lost));
        assert_eq!(submit_payload(&client, "a longer one").await, (false, false));
    }
}

#[tokio::test]
async fn an_entry_from_a_lookup_is_compared_without_a_submission() {
    let fixture = Fixture::start_with_blocks().await;
    let client = fixture.create_client(DEBTOR);
    let entry = split_result(client.transfer(build_payment("first")).await.unwrap()).1;
    for (member, payload, expected) in
        [(2, "first", true), (2, "other", false), (3, "first", false)]
    {
        let client = fixture.create_client(AccountId(member));
        let result = client.compare_entry(&build_payment(payload), entry.clone()).await;
        assert_eq!((split_result(result).0, client.get_statistics().bundle_count), (expected, 0));
    }
}

#[tokio::test]
async fn the_wait_for_the_current_rules_ends_with_the_first_block_of_version_4() {
    let fixture = Fixture::start().await;
    fixture.chain.lock().block_version = BlockVersion::V3;
    fixture.certify_block(Vec::new());
    let options = ClientOptions { read_timeout: Duration::from_secs(2), ..Default::default() };
    assert!(fixture.create_client_with(DEBTOR, options).wait_for_current_rules().await.is_err());
    fixture.chain.lock().block_version = BlockVersion::V4;
    fixture.certify_block(Vec::new());
    assert_eq!(fixture.create_client(DEBTOR).wait_for_current_rules().await, Ok(2));
}

#[tokio::test]
async fn a_network_of_an_early_release_takes_payments_only_after_the_migration() {
    let fixture = Fixture::start_with_blocks().await;
    let genesis = Genesis { excludes_old_releases: false, ..fixture.network.genesis.clone() };
    let (network, key) =
        (Network::new(genesis).unwrap(), fixture.chain.lock().keys.client_keys[2].clone());
    let client = Client::new(network.into(), DEBTOR, key, Default::default()).unwrap();
    let payment = build_payment("first");
    assert_eq!(client.transfer(payment.clone()).await.unwrap_err(), SubmitError::NotMigrated);
    assert!(matches!(client.try_submit(payment.clone()).unwrap().await, TransferResult::Unknown));
    assert!(client.explain_unknown_outcome().unwrap().contains("pelham migrate"));

    let close = Transfer::new(AccountId(3), EUR, 1).into_close(CloseReason::Resolved);
    let marker = Transfer::new_marker(derive_migration_marker_id("keys"), [0; 16]);
    for transfer in [close, marker, payment] {
        assert!(split_result(client.try_submit(transfer).unwrap().await).0);
    }
}

#[tokio::test]
async fn a_content_digest_decides_in_place_of_the_payload() {
    let fixture = Fixture::start_with_blocks().await;
    let client = fixture.create_client(DEBTOR);
    for (payload, digest, expected) in
        [("first", 1, true), ("a longer one", 1, true), ("first", 2, false)]
    {
        let transfer = build_payment(payload).with_content_digest(Digest([digest; 32]));
        assert_eq!(split_result(client.transfer(transfer).await.unwrap()).0, expected, "{payload}");
    }
}
