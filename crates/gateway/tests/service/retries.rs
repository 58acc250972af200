//! A retry never holds up a new payment, and a payment never holds up a freeze.

use std::{
    iter,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use pelham_client::{Client, ClientOptions, PendingTransfer, Transfer, TransferResult};
use pelham_execution::testing::EUR;
use pelham_types::{
    AccountId, Bundle, Control, Instruction, TransferId,
    client_protocol::{ClientRequest, ServerMessage},
};
use tokio::{sync::oneshot, task::JoinSet, time::timeout};

use crate::{
    client_submission::advance_ledger_time,
    fixture::{Fixture, TIMEOUT, wait_until},
    groups::start_funded,
};

/// Its own gateway is the dishonest one.
const DEBTOR: AccountId = AccountId(0);

fn build_payment() -> Transfer {
    Transfer::new(AccountId(3), EUR, 1).with_payload("invoice")
}

async fn start_fixture() -> Arc<Fixture> {
    let fixture = start_funded(DEBTOR).await;
    advance_ledger_time(&fixture, 0);
    fixture
}

async fn assert_settled(pending: PendingTransfer) {
    let result = timeout(TIMEOUT, pending).await.expect("the transfer has no result");
    let is_settled =
        matches!(&result, TransferResult::Certified(x) if x.get_outcome().get_name() == "settled");
    assert!(is_settled, "{result:?}");
}

/// Makes the gateway drop the entries of `id` until the returned flag is set.
fn withhold_entry(fixture: &Fixture, id: TransferId) -> Arc<AtomicBool> {
    let is_released = Arc::new(AtomicBool::new(false));
    let flag = Arc::clone(&is_released);
    fixture.gateway.set_message_filter(Arc::new(move |message| {
        let ServerMessage::Outcomes(block) = message else { return Some(Duration::ZERO) };
        let has_id = block.ranges.iter().flat_map(|x| &x.entries).any(|x| x.instruction.id == id);
        (!has_id || flag.load(SeqCst)).then_some(Duration::ZERO)
    }));
    is_released
}

/// Keeps 100 requests for a full bundle's receipts waiting for the debtor's budget, until the tasks are dropped.
async fn exhaust_retry_budget(fixture: &Fixture) -> JoinSet<()> {
    let bundle = fixture.generate_bundle(DEBTOR, Bundle::MAX_INSTRUCTIONS);
    let ids = Vec::from_iter(bundle.bundle.instructions.iter().map(|x| x.id));
    fixture.certify_block(vec![bundle]);
    let (mut raw, mut tasks) = (fixture.connect_raw(DEBTOR).await, JoinSet::new());
    let (sender, exhaustion) = oneshot::channel();
    tasks.spawn(async move {
        let request = ClientRequest::Receipts { ids, may_have_new_ids: false };
        for _ in 0..100 {
            raw.send_request(request.clone()).await;
        }
        // The burst pays for fewer.
        for _ in 0..20 {
            raw.exchange_request(request.clone()).await;
        }
        sender.send(()).unwrap();
        loop {
            raw.exchange_request(request.clone()).await;
        }
    });
    exhaustion.await.unwrap();
    tasks
}

/// Settles `payment` through a client of its own.
async fn settle_original(fixture: &Arc<Fixture>, payment: &Transfer) {
    let client = fixture.create_client(DEBTOR);
    let pending = client.try_submit(payment.clone()).unwrap();
    wait_until(|| !fixture.sink.bundles.lock().is_empty()).await;
    fixture.certify_queued_bundles();
    assert_settled(pending).await;
}

/// The client has not started, so all of `transfers` share its first bundle.
fn submit_together(client: &Client, transfers: &[Transfer]) -> Vec<PendingTransfer> {
    transfers.iter().map(|transfer| client.try_submit(transfer.clone()).unwrap()).collect()
}

#[tokio::test]
async fn retries_beyond_their_budget_hold_neither_their_bundle_nor_the_window() {
    let (fixture, retry) = (start_fixture().await, build_payment());
    settle_original(&fixture, &retry).await;
    let is_released = withhold_entry(&fixture, retry.id);
    let flood = exhaust_retry_budget(&fixture).await;
    fixture.start_certifying();
    let client = fixture.create_client(DEBTOR);
    let mut pending = submit_together(&client, &[retry.clone(), build_payment()]);
    assert_settled(pending.pop().unwrap()).await;
    // More than the initial window.
    for _ in 0..2500 {
        pending.push(timeout(TIMEOUT, client.submit(retry.clone())).await.unwrap().unwrap());
    }
    assert_settled(client.submit(build_payment()).await.unwrap()).await;
    drop(flood);
    is_released.store(true, SeqCst);
    for retry in pending {
        assert_settled(retry).await;
    }
}

#[tokio::test]
async fn payment_that_shares_a_bundle_with_a_pending_retry_gets_its_own_receipt() {
    let (fixture, retry) = (start_fixture().await, build_payment());
    let is_released = withhold_entry(&fixture, retry.id);
    let clients = [(); 2].map(|()| fixture.create_client(DEBTOR));
    let original = clients[0].try_submit(retry.clone()).unwrap();
    wait_until(|| !fixture.sink.bundles.lock().is_empty()).await;
    let mut pending = submit_together(&clients[1], &[retry, build_payment()]);
    wait_until(|| fixture.sink.bundles.lock().iter().any(|x| x.bundle.instructions.len() == 2))
        .await;
    fixture.start_certifying();
    assert_settled(pending.pop().unwrap()).await;
    is_released.store(true, SeqCst);
    assert_settled(original).await;
    assert_settled(pending.pop().unwrap()).await;
}

#[tokio::test]
async fn retry_of_a_pending_payment_enters_no_batch() {
    let (fixture, retry, later) = (start_fixture().await, build_payment(), build_payment());
    let client = fixture.create_client(DEBTOR);
    let pending = submit_together(&client, &[retry.clone(), retry.clone(), later.clone()]);
    wait_until(|| !fixture.sink.bundles.lock().is_empty()).await;
    let first = fixture.sink.bundles.lock()[0].bundle.clone();
    assert_eq!(Vec::from_iter(first.instructions.iter().map(|x| x.id)), [retry.id, later.id]);
    drop(client);
    fixture.start_certifying();
    for payment in pending {
        assert_settled(payment).await;
    }
}

#[tokio::test]
async fn frequent_retries_are_found_before_their_bundles_are_uploaded() {
    const MAX_BUNDLE_COUNT: usize = 200;
    let fixture = start_fixture().await;
    fixture.start_certifying();
    let (client, retry) =
        (fixture.create_client(DEBTOR), build_payment().with_payload([0; 60_000].to_vec()));
    assert_settled(client.try_submit(retry.clone()).unwrap()).await;
    let count_uploads = || fixture.gateway.get_metrics().repeated_bundle_count;
    for _ in 0..MAX_BUNDLE_COUNT {
        let upload_count = count_uploads();
        for payment in submit_together(&client, &[retry.clone(), build_payment()]) {
            assert_settled(payment).await;
        }
        if count_uploads() == upload_count {
            return;
        }
    }
    panic!("each of {MAX_BUNDLE_COUNT} retries was uploaded");
}

#[tokio::test]
async fn payments_settle_although_a_gateway_claims_that_their_ids_are_used() {
    for claimed_count in [0, 1, 3] {
        let (fixture, payments) = (start_fixture().await, [(); 3].map(|()| build_payment()));
        let ids = Vec::from_iter(payments[..claimed_count].iter().map(|payment| payment.id));
        fixture.set_mutation(move |message| {
            if matches!(message, ServerMessage::Received) {
                *message = ServerMessage::UsedIds(ids.clone());
            }
        });
        let client = fixture.create_client(DEBTOR);
        let pending = submit_together(&client, &payments);
        // The dishonest gateway's copies are lost.
        wait_until(|| !fixture.sink.bundles.lock().is_empty()).await;
        fixture.take_queued_bundles();
        fixture.start_certifying();
        for payment in pending {
            assert_settled(payment).await;
        }
    }
}

#[tokio::test]
async fn payment_that_a_check_of_ids_falsely_calls_a_retry_passes_the_real_ones() {
    let fixture = start_fixture().await;
    let [answered, withheld] = [(); 2].map(|()| build_payment());
    let payment = build_payment().with_payload(vec![0; 60_000]);
    settle_original(&fixture, &withheld).await;
    withhold_entry(&fixture, withheld.id);
    *fixture.mutates_majority.lock() = true;
    fixture.start_certifying();
    // Each withheld retry has its own bundle, and together they occupy every gateway.
    let options = ClientOptions { max_bundle_transfers: 1, ..Default::default() };
    let client = fixture.create_client_with(DEBTOR, options);
    // These make the client check the ids of the next 23 large bundles.
    for _ in 0..14 {
        assert_settled(client.try_submit(answered.clone()).unwrap()).await;
    }
    let _flood = exhaust_retry_budget(&fixture).await;
    let bundle_count = client.get_statistics().bundle_count;
    let _pending = submit_together(&client, &vec![withheld; 20]);
    wait_until(|| client.get_statistics().bundle_count >= bundle_count + 20).await;
    let (has_lied, id) = (AtomicBool::new(false), payment.id);
    fixture.set_mutation(move |message| {
        if matches!(message, ServerMessage::PartlyExecuted) && !has_lied.swap(true, SeqCst) {
            *message = ServerMessage::UsedIds(vec![id]);
        }
    });
    assert_settled(client.try_submit(payment).unwrap()).await;
}

#[tokio::test]
async fn freeze_passes_payments_that_fill_the_window_or_the_memory() {
    for max_pending_bytes in [0, 256 << 20] {
        let fixture = start_fixture().await;
        let options = ClientOptions { max_pending_bytes, ..Default::default() };
        let client = fixture.create_client_with(DEBTOR, options);
        let payment = || Transfer::new(AccountId(3), EUR, 1);
        let _pending = Vec::from_iter(iter::from_fn(|| client.try_submit(payment()).ok()));
        let freeze =
            Instruction::new_control(TransferId::now_v7(), Control::Freeze { is_frozen: true });
        let _pending = client.try_submit(Transfer::from_instruction(freeze)).unwrap();
        let is_freeze =
            |bundle: &Bundle| matches!(bundle.instructions[..], [x] if x.id == freeze.id);
        wait_until(|| fixture.sink.bundles.lock().iter().any(|x| is_freeze(&x.bundle))).await;
    }
}
