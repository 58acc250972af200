//! A client's window grows beyond its initial size only by gateways' grants or by receipts.

use pelham_client::{Client, Transfer};
use pelham_execution::testing::EUR;
use pelham_types::AccountId;

use crate::fixture::{Fixture, wait_until};

const DEBTOR: AccountId = AccountId(2);

fn fill_window(client: &Client) -> usize {
    let submit = || client.try_submit(Transfer::new(AccountId(3), EUR, 1)).ok();
    std::iter::from_fn(submit).count()
}

#[tokio::test]
async fn window_grows_once_the_first_bundles_are_in_batches() {
    let fixture = Fixture::start().await;
    fixture.certify_block(Vec::new());
    let client = fixture.create_client(DEBTOR);
    let initial_count = fill_window(&client);
    assert!((2048..2500).contains(&initial_count), "{initial_count}");
    wait_until(|| fixture.gateway.get_metrics().accepted_transfer_count >= 1024).await;
    assert!(client.check_capacity().is_err());
    fixture.seal_queued_bundles();
    wait_until(|| client.check_capacity().is_ok()).await;
}
