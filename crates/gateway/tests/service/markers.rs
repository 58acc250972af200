//! Which of several submissions of one transfer has made its entry.

use pelham_client::{
    CertifiedEntry, Client, Guard, Lookup, MarkerSet, PendingTransfer, Transfer, TransferResult,
};
use pelham_crypto::signature::SigningKey;
use pelham_execution::testing::EUR;
use pelham_types::{AccountId, Bundle, Operation, TransferId, client_protocol::ServerMessage};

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
        let markers = MarkerSet::default();
        submitted.push((client.submit_marked(transfer.clone(), &markers).await.unwrap(), markers));
    }
    for (pending, markers) in submitted {
        verdicts.push(client.is_own_entry(&wait_for_entry(pending).await, &markers).await.unwrap());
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
async fn a_transfer_is_signed_again_if_only_its_marker_executes_under_a_brief_supervisor() {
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

fn add_guard(transfer: Transfer, id: TransferId) -> Transfer {
    Transfer { guards: vec![Guard { id, payload: "record".into() }], ..transfer }
}

/// Like [`submit_transfers`], after `skipped`, whose guard has the id of the bundle's first transfer.
async fn submit_after_skipped_transfer(skipped: Transfer, transfers: &[Transfer]) -> Vec<bool> {
    let fixture = Fixture::start().await;
    advance_ledger_time(&fixture, 0);
    fixture.start_certifying();
    let (client, holder) = (fixture.create_client(AccountId(2)), generate_transfers(1).remove(0));
    drop(client.submit(holder.clone()).await.unwrap());
    let skipped = client.submit(add_guard(skipped, holder.id)).await.unwrap();
    let verdicts = submit_transfers(&client, transfers).await;
    assert!(!matches!(skipped.await, TransferResult::Unknown));
    verdicts
}

#[tokio::test]
async fn only_the_first_copy_owns_the_entry_after_a_skipped_transfer_with_its_id() {
    let copies = vec![generate_transfers(1).remove(0); 2];
    let skipped = copies[0].clone().with_payload("another invoice");
    assert_eq!(submit_after_skipped_transfer(skipped, &copies).await, [true, false]);
}

#[tokio::test]
async fn a_guard_does_not_block_an_equal_instruction_without_that_guard() {
    let transfers = generate_transfers(1);
    assert_eq!(submit_after_skipped_transfer(transfers[0].clone(), &transfers).await, [true]);
}

/// The gateway proves the first guard's conflict at once, so the client signs the rest again.
#[tokio::test]
async fn a_blocked_transfer_is_not_signed_again_with_an_equal_instruction() {
    let fixture = Fixture::start().await;
    advance_ledger_time(&fixture, 0);
    fixture.start_certifying();
    let (client, holders) = (fixture.create_client(AccountId(2)), generate_transfers(2));
    assert_eq!(submit_transfers(&client, &holders[..1]).await, [true]);
    drop(client.submit(holders[1].clone()).await.unwrap());
    let (transfer, mut submitted) = (generate_transfers(1).remove(0), Vec::new());
    for holder in &holders {
        submitted.push(client.submit(add_guard(transfer.clone(), holder.id)).await.unwrap());
    }
    for (pending, holder) in submitted.into_iter().zip(holders) {
        let result = pending.await;
        let TransferResult::Conflict(entry) = result else { panic!("{result:?}") };
        assert_eq!(entry.get_entry().instruction.id, holder.id);
    }
    let lookup = client.lookup_transfer(AccountId(2), transfer.id, Default::default()).await;
    assert!(matches!(lookup, Ok(Lookup::Absent { .. })), "{lookup:?}");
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

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_omits_the_marker_cannot_make_a_payment_look_like_a_repeat() {
    let fixture = Fixture::start_with_blocks().await;
    let store = fixture.validator.lock().store.clone();
    fixture.set_mutation(move |message| match message {
        ServerMessage::Outcomes(entries) => {
            let block = store.get_block(entries.proof.header.height).unwrap().unwrap();
            entries.ranges = vec![block.prove_range(1..2)];
        }
        ServerMessage::Lookup { receipt, .. } => *receipt = None,
        ServerMessage::Presence { has_entry, .. } => has_entry.fill(false),
        _ => {}
    });
    let client = fixture.create_client(AccountId(0));
    assert_eq!(submit_transfers(&client, &generate_transfers(1)).await, [true]);
}

/// After a key rotation, a transfer that is signed again conflicts with its own first guard.
#[tokio::test]
async fn a_submission_owns_the_entry_of_its_guard() {
    let fixture = Fixture::start().await;
    advance_ledger_time(&fixture, 0);
    fixture.start_certifying();
    let (client, markers) = (fixture.create_client(AccountId(2)), MarkerSet::default());
    let guard = Guard { id: TransferId::now_v7(), payload: "record".into() };
    let transfer = Transfer { guards: vec![guard.clone()], ..generate_transfers(1).remove(0) };
    wait_for_entry(client.submit_marked(transfer, &markers).await.unwrap()).await;
    let lookup = client.lookup_transfer(AccountId(2), guard.id, Default::default()).await;
    let Ok(Lookup::Found(entry)) = lookup else { panic!("{lookup:?}") };
    assert!(client.is_own_entry(&entry, &markers).await.unwrap());
    assert!(!client.is_own_entry(&entry, &MarkerSet::default()).await.unwrap());
}
