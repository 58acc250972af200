//! A standby's receipts omit the instructions, and the client checks them like any other.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use pelham_client::{Transfer, TransferResult};
use pelham_execution::testing::EUR;
use pelham_types::{AccountId, Outcome, client_protocol::ServerMessage};

use crate::fixture::{Fixture, wait_until};

#[tokio::test]
async fn client_gets_the_true_outcome_from_standbys_even_if_most_alter_it() {
    for sent_outcome in [Outcome::InsufficientFunds, Outcome::Settled] {
        let fixture = Fixture::start().await;
        *fixture.mutates_majority.lock() = true;
        let flags = Arc::new([false, false].map(AtomicBool::new));
        let [has_request, has_short_receipt] = &*flags;
        let shared_flags = Arc::clone(&flags);
        fixture.set_mutation(move |message| {
            match message {
                ServerMessage::BundleOutcomes(receipt) => {
                    receipt.outcomes[0] = sent_outcome;
                    return shared_flags[1].store(true, SeqCst);
                }
                ServerMessage::BundleRequest => shared_flags[0].store(true, SeqCst),
                ServerMessage::Outcomes(_) => {}
                _ => return,
            }
            *message = ServerMessage::Clock { time_ms: 0 };
        });
        let client = fixture.create_client(AccountId(0));
        let pending = client.submit(Transfer::new(AccountId(1), EUR, 5)).await.unwrap();
        wait_until(|| has_request.load(SeqCst) && !fixture.sink.bundles.lock().is_empty()).await;
        fixture.certify_queued_bundles();
        let TransferResult::Certified(entry) = pending.await else { panic!("no certified entry") };
        assert_eq!(
            entry.get_entry().outcome,
            Outcome::InsufficientFunds,
            "the member has no funds"
        );
        entry.to_receipt().verify(&fixture.network).unwrap();
        wait_until(|| has_short_receipt.load(SeqCst)).await;
    }
}
