//! A client downloads only the parts of the configuration that it lacks, and trusts none.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use pelham_client::{ClientOptions, Cursor, ReadOptions, StreamOptions, Transfer};
use pelham_crypto::{hash_value, signature::SigningKey};
use pelham_execution::testing::EUR;
use pelham_types::{
    AccountId, Configuration, MemberIdentity, NewMember, Operation,
    client_protocol::{ClientRequest, ServerMessage},
    wire,
};

use crate::fixture::{DISHONEST_VALIDATOR, Fixture, wait_until};

const ADDED_COUNT: u16 = 10_000;

fn apply_operation(fixture: &Fixture, operation: Operation) -> Arc<Configuration> {
    let bundle = fixture.chain.lock().sign_operation(operation);
    fixture.certify_block(vec![bundle]);
    fixture.chain.lock().get_ledger().get_configuration().clone()
}

fn limit_member(fixture: &Fixture, member: u16) -> Arc<Configuration> {
    let (member, max_transfers_per_second) = (AccountId(member), Some(100));
    apply_operation(fixture, Operation::SetRateLimit { member, max_transfers_per_second })
}

/// Also returns a function that takes the length of the longest configuration from [`DISHONEST_VALIDATOR`].
async fn start_large_network() -> (Arc<Fixture>, impl Fn() -> usize) {
    let fixture = Fixture::start().await;
    let build_member = |index| NewMember {
        identity: MemberIdentity { name: format!("Bank {index}"), bic: None, clearing_id: None },
        key: SigningKey::from_bytes(&hash_value("test", &index).0).get_public_key(),
        id_element: None,
    };
    for members in Vec::from_iter((0..ADDED_COUNT).map(build_member)).chunks(2000) {
        apply_operation(&fixture, Operation::AddMembers(members.into()));
    }
    let max_bytes = Arc::new(AtomicUsize::new(0));
    let recorded_bytes = max_bytes.clone();
    fixture.set_mutation(move |message| {
        if matches!(message, ServerMessage::Configuration(_)) {
            recorded_bytes.fetch_max(wire::to_bytes(message).len(), Ordering::Relaxed);
        }
    });
    (fixture, move || max_bytes.swap(0, Ordering::Relaxed))
}

#[tokio::test]
async fn read_downloads_no_part_of_a_known_configuration_and_few_after_a_change() {
    let (fixture, take_max_bytes) = start_large_network().await;
    let client = fixture.create_client(AccountId(0));
    let fetch_configuration = async || {
        let min_height = fixture.chain.lock().get_height();
        let options = ReadOptions { validator: Some(DISHONEST_VALIDATOR), min_height };
        client.fetch_configuration(options).await.unwrap().configuration
    };
    assert!(fetch_configuration().await.members.len() > ADDED_COUNT.into());
    let whole_bytes = take_max_bytes();
    assert!(whole_bytes > 700_000, "{whole_bytes}");

    fixture.certify_block(Vec::new());
    fetch_configuration().await;
    assert!((1..2000).contains(&take_max_bytes()));

    let expected = limit_member(&fixture, 5000);
    assert_eq!(fetch_configuration().await, expected);
    assert!((2000..whole_bytes / 8).contains(&take_max_bytes()));
}

#[tokio::test]
async fn subscriber_follows_each_change_by_its_parts() {
    let (fixture, _) = start_large_network().await;
    fixture.start_certifying();
    let client = fixture.create_client(AccountId(0));
    client.transfer(Transfer::new(AccountId(1), EUR, 1)).await.unwrap();
    wait_until(|| client.get_configuration().members.len() > ADDED_COUNT.into()).await;
    let mut subscriber = fixture.connect_raw(AccountId(1)).await;
    let known = client.get_configuration();
    let (configuration_height, known_parts) = (known.height, known.get_part_hashes().into());
    subscriber
        .send_request(ClientRequest::SubscribeWithHeaders { configuration_height, known_parts })
        .await;
    let mut parts = known.get_parts().clone();
    for member in [100, 4000, 9000] {
        let expected = limit_member(&fixture, member);
        let delta = loop {
            if let ServerMessage::Configuration(delta) = subscriber.read_message().await {
                break delta;
            }
        };
        assert!(wire::to_bytes(&delta).len() < 100_000);
        parts = parts.apply_delta(&delta).unwrap();
        assert_eq!(parts.decode_configuration().as_ref(), Some(&*expected));
        wait_until(|| client.get_configuration() == expected).await;
    }
}

#[tokio::test]
async fn parts_of_another_configuration_are_refused_under_a_valid_proof() {
    let fixture = Fixture::start().await;
    let options =
        ClientOptions { read_timeout: std::time::Duration::from_secs(1), ..Default::default() };
    let client = fixture.create_client_with(AccountId(0), options);
    limit_member(&fixture, 1);
    let forged = client.fetch_configuration(ReadOptions::default()).await.unwrap();
    let min_height = limit_member(&fixture, 2).height;
    let known = forged.configuration.clone();
    fixture.set_mutation(move |message| {
        if let ServerMessage::Configuration(delta) = message {
            let mut other = forged.clone();
            Arc::make_mut(&mut other.configuration).height = min_height;
            (other.state_proof, other.proof) = (delta.state_proof.clone(), delta.proof.clone());
            **delta = other.build_delta(&[]);
        }
    });
    let validator = Some(DISHONEST_VALIDATOR);
    assert!(client.fetch_configuration(ReadOptions { validator, min_height }).await.is_err());
    assert_eq!(client.get_configuration(), known);
}

#[tokio::test]
async fn a_stream_returns_an_entry_only_with_the_configuration_of_its_height() {
    let fixture = Fixture::start().await;
    for (member, has_all_members) in [(1, false), (2, true)] {
        let client = fixture.create_client(AccountId(0));
        let expected = limit_member(&fixture, member);
        fixture.certify_block(vec![fixture.generate_bundle(AccountId(0), 1)]);
        let from = Cursor { height: fixture.chain.lock().get_height(), position: 0 };
        let options = StreamOptions { from, include_outgoing: true, ..StreamOptions::default() };
        let stream = client.stream_transfers(options);
        let mut stream = if has_all_members { stream.with_all_members() } else { stream };
        while stream.next_page().await.unwrap().is_empty() {}
        assert_eq!(client.get_configuration(), expected);
    }
}
