//! Which of several submissions of one transfer has made its entry.

use pelham_client::{CertifiedEntry, Client, PendingTransfer, Transfer, TransferResult};
use pelham_crypto::signature::SigningKey;
use pelham_execution::testing::EUR;
use pelham_types::{AccountId, Bundle, Operation};

use crate::{
    client_submission::advance_ledger_time,
    encryption::apply_operation,
    fixture::{Fixture, wait_until},
};

async fn wait_for_entry(pending: PendingTransfer) -> CertifiedEntry {
    match pending.await {
        TransferResult::Certified(entry) => entry,
        result => panic!("{result:?}"),
    }
}

/// Returns whether this submission makes the entry of each of `transfers`.
async fn submit_transfers(client: &Client, transfers: &[Transfer]) -> Vec<bool> {
    let (mut submitted, mut verdicts) = (Vec::new(), Vec::new());
    for transfer in transfers {
        submitted.push(client.submit(transfer.clone().with_nonce()).await.unwrap());
    }
    for pending in submitted {
        verdicts.push(wait_for_entry(pending).await.is_own());
    }
    verdicts
}

fn generate_transfers(count: usize) -> Vec<Transfer> {
    (0..count).map(|_| Transfer::new(AccountId(3), EUR, 1).with_payload("invoice")).collect()
}

#[tokio::test]
async fn of_two_submissions_in_one_block_exactly_one_owns_the_entry() {
    let fixture = Fixture::start().await;
    advance_ledger_time(&fixture, 0);
    let (clients, transfers) =
        ([2; 2].map(|x| fixture.create_client(AccountId(x))), generate_transfers(1));
    let certify = async {
        wait_until(|| {
            let bundles = fixture.sink.bundles.lock();
            bundles.iter().any(|bundle| bundle.digest != bundles[0].digest)
        })
        .await;
        fixture.start_certifying();
    };
    let (first, second, ()) = tokio::join!(
        submit_transfers(&clients[0], &transfers),
        submit_transfers(&clients[1], &transfers),
        certify
    );
    assert_ne!(first, second);
}

#[tokio::test]
async fn a_bundle_with_stale_keys_does_not_own_the_entry_of_a_later_one_in_its_block() {
    let fixture = Fixture::start().await;
    advance_ledger_time(&fixture, 0);
    let (clients, transfers) =
        ([2; 2].map(|x| fixture.create_client(AccountId(x))), generate_transfers(1));
    let submit_second = async {
        wait_until(|| !fixture.sink.bundles.lock().is_empty()).await;
        let key = Some(SigningKey::from_bytes(&[7; 32]).get_public_key());
        apply_operation(&fixture, Operation::ReplaceKey { member: AccountId(3), key });
        clients[1].fetch_configuration(Default::default()).await.unwrap();
        let certify = async {
            wait_until(|| {
                let bundles = fixture.sink.bundles.lock();
                bundles.iter().any(|bundle| bundle.digest != bundles[0].digest)
            })
            .await;
            fixture.start_certifying();
        };
        tokio::join!(submit_transfers(&clients[1], &transfers), certify).0
    };
    let verdicts = tokio::join!(submit_transfers(&clients[0], &transfers), submit_second);
    assert_eq!(verdicts, (vec![false], vec![true]));
}

#[tokio::test]
async fn a_transfer_is_signed_again_if_it_is_skipped_under_a_brief_supervisor() {
    let fixture = Fixture::start().await;
    advance_ledger_time(&fixture, 0);
    let (client, transfers) = (fixture.create_client(AccountId(2)), generate_transfers(1));
    let certify = async {
        wait_until(|| !fixture.sink.bundles.lock().is_empty()).await;
        let [set, clear] = [Some(AccountId(1)), None]
            .map(|member| fixture.chain.lock().sign_operation(Operation::SetSupervisor { member }));
        fixture.certify_block([vec![set], fixture.take_queued_bundles(), vec![clear]].concat());
        fixture.start_certifying();
    };
    assert_eq!(tokio::join!(submit_transfers(&client, &transfers), certify).0, [true]);
}

#[tokio::test]
async fn of_two_submissions_in_one_bundle_only_the_first_owns_the_entry() {
    let fixture = Fixture::start_with_blocks().await;
    let transfers = generate_transfers(2);
    let repeated = [0, 1, 0, 0].map(|index| transfers[index].clone());
    let verdicts = submit_transfers(&fixture.create_client(AccountId(2)), &repeated).await;
    assert_eq!(verdicts, [true, true, false, false]);
}

#[tokio::test]
async fn only_the_first_copy_owns_the_entry_after_a_skipped_transfer_with_its_id() {
    let fixture = Fixture::start_with_blocks().await;
    let (client, transfers) = (fixture.create_client(AccountId(2)), generate_transfers(2));
    drop(client.submit(transfers[0].clone()).await.unwrap());
    let skipped = transfers[1].clone().with_nonce().with_keys([transfers[0].id]);
    let skipped = client.submit(skipped).await.unwrap();
    assert_eq!(submit_transfers(&client, &vec![transfers[1].clone(); 2]).await, [true, false]);
    assert!(!wait_for_entry(skipped).await.is_own());
}

#[tokio::test]
async fn full_and_partly_repeated_bundles_attribute_each_entry() {
    let fixture = Fixture::start_with_blocks().await;
    let (client, transfers) =
        (fixture.create_client(AccountId(2)), generate_transfers(Bundle::MAX_INSTRUCTIONS + 20));
    assert_eq!(submit_transfers(&client, &transfers[..10]).await, [true; 10]);
    let expected = Vec::from_iter((0..transfers.len()).map(|index| index >= 10));
    assert_eq!(submit_transfers(&client, &transfers).await, expected);
}

#[tokio::test]
async fn a_transfer_without_a_nonce_never_owns_its_entry() {
    let fixture = Fixture::start_with_blocks().await;
    let client = fixture.create_client(AccountId(2));
    let entry = wait_for_entry(client.submit(generate_transfers(1).remove(0)).await.unwrap()).await;
    assert!(!entry.is_own());
}
