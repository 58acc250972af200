//! A session ends with its connection.

use pelham_tls::stream::ListenerLimits;
use pelham_types::{AccountId, client_protocol::ClientRequest};

use crate::fixture::{Fixture, wait_until};

#[tokio::test]
async fn evicted_session_ends_while_it_waits_for_the_members_read_quota() {
    let (fixture, member) = (Fixture::start().await, AccountId(2));
    let mut evicted = fixture.connect_raw(member).await;
    // Each read waits 2 s for its height, and 256 wait at a time: over three minutes in all.
    for _ in 0..25_000 {
        let request =
            ClientRequest::Configuration { min_height: u64::MAX, known_parts: Vec::new() };
        let message = pelham_types::wire::encode_message(&(0u64, request));
        evicted.writer.queue_message(&message).await.unwrap();
    }
    tokio::spawn(async move {
        evicted.writer.flush().await.ok();
        while let Ok(Some(_)) = evicted.reader.read_message().await {}
    });
    wait_until(|| fixture.gateway.get_metrics().read_count >= 256).await;
    let (max_count, mut clients) = (ListenerLimits::default().max_connections_per_key, Vec::new());
    for _ in 0..max_count {
        let mut client = fixture.connect_raw(member).await;
        client
            .exchange_request(ClientRequest::SubscribeWithHeaders {
                configuration_height: 0,
                known_parts: Vec::new(),
            })
            .await;
        clients.push(client);
    }
    assert_eq!(fixture.gateway.get_metrics().connection_count, max_count as u64);
}
