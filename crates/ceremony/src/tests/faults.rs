//! Ceremonies in which member 5 misbehaves, and the honest members name it.

use std::fs;

use pelham_crypto::Digest;
use pelham_crypto::threshold::SecretShare;
use pelham_types::FaultBounds;

use super::Fixture;
use crate::attempt::Attempt;
use crate::directory::PrivateDirectory;
use crate::dkg::Dealer;
use crate::encryption::{DecryptionKey, EncryptionKey};
use crate::exchange::Exchange;
use crate::files::save_json;
use crate::message::{Body, Commitment, Confirmation, Dealing, Signed, Verdict};
use crate::protocol::hash_share_context;
use crate::{CeremonyError, Misbehavior, Report};

const FAULTY: u16 = 5;

fn open_exchange(fixture: &Fixture) -> Exchange {
    Exchange::open(&fixture.get_path("exchange"), fixture.plan_hash).unwrap()
}

fn run_honest_members(fixture: &Fixture) -> Vec<Result<Report, CeremonyError>> {
    (0..FAULTY).map(|index| fixture.run_member(index)).collect()
}

fn load_message<B: Body>(exchange: &Exchange, author: u16) -> Signed<B> {
    exchange.load_message(author).unwrap().unwrap()
}

/// Runs the ceremony until the faulty member has published its `B`, and replaces that message
/// before an honest member has accepted it.
fn change_message<B: Body>(
    fixture: &Fixture,
    change_body: impl FnOnce(&mut B, &Exchange, &Attempt),
) {
    let exchange = open_exchange(fixture);
    for _ in 0..4 {
        if !exchange.get_message_path::<B>(FAULTY).exists() {
            run_honest_members(fixture);
            fixture.run_member(FAULTY).unwrap();
        }
    }
    let directory = PrivateDirectory::open(&fixture.get_path(FAULTY)).unwrap();
    let attempt = Attempt::open(&directory, &exchange).unwrap();
    let mut body = load_message::<B>(&exchange, FAULTY).body;
    change_body(&mut body, &exchange, &attempt);
    let message = Signed::new(body, &exchange.plan, FAULTY, &attempt.keys.identity);
    save_json(&exchange.get_message_path::<B>(FAULTY), &message).unwrap();
}

fn assert_fault(fixture: &Fixture, expected: Misbehavior) {
    for _ in 0..3 {
        run_honest_members(fixture);
    }
    for (member, result) in run_honest_members(fixture).into_iter().enumerate() {
        let Err(CeremonyError::Fault { index, name, misbehavior }) = result else {
            panic!("member {member} reports {result:?}");
        };
        assert_eq!((index, &name[..], misbehavior), (FAULTY, "Bank5", expected));
        assert!(!fixture.get_path(format!("{member}/genesis.json")).exists());
    }
}

fn check_fault<B: Body>(
    expected: Misbehavior,
    change_body: impl FnOnce(&mut B, &Exchange, &Attempt),
) -> Fixture {
    let fixture = Fixture::new();
    change_message(&fixture, change_body);
    assert_fault(&fixture, expected);
    fixture
}

fn deal_wrong_share(dealing: &mut Dealing, exchange: &Exchange, _: &Attempt) {
    let key = load_message::<Commitment>(exchange, 2).body.encryption_key;
    dealing.shares[2] = key.encrypt(&hash_share_context(&exchange.plan, FAULTY, 2), &[1; 32]);
}

#[test]
fn invalid_commitments_name_their_author() {
    let changes: [fn(&mut Commitment, &Exchange, &Attempt); 4] = [
        |commitment, _, _| commitment.package.truncate(100),
        // The proof of knowledge in a copied package is bound to another index.
        |commitment, exchange, _| *commitment = load_message(exchange, 0).body,
        |commitment, exchange, _| {
            let bounds = FaultBounds { quorum: 5, ..exchange.plan.bounds };
            commitment.package = Dealer::new(FAULTY, bounds, &[1; 32]).encode_package();
        },
        |commitment, _, _| commitment.encryption_key = EncryptionKey([0; 32]),
    ];
    for change in changes {
        check_fault(Misbehavior::InvalidCommitment, change);
    }
}

#[test]
fn two_commitments_name_their_author() {
    let fixture = Fixture::new();
    run_honest_members(&fixture);
    fixture.run_member(FAULTY).unwrap();
    fixture.run_member(0).unwrap();
    change_message(&fixture, |commitment: &mut Commitment, exchange, _| {
        commitment.package = Dealer::new(FAULTY, exchange.plan.bounds, &[1; 32]).encode_package();
    });
    assert_fault(&fixture, Misbehavior::ConflictingCommitments);
}

#[test]
fn forged_or_missing_echo_names_the_dealer() {
    let expected = Misbehavior::MalformedDealing;
    check_fault(expected, |dealing: &mut Dealing, _, _| {
        dealing.echoes[1].body_digest = Digest::ZERO
    });
    check_fault(expected, |dealing: &mut Dealing, _, _| dealing.echoes.clear());
}

#[test]
fn invalid_share_names_the_dealer_and_a_new_plan_succeeds() {
    let expected = Misbehavior::InvalidShare { recipient: 2 };
    check_fault(expected, |dealing: &mut Dealing, _, _| dealing.shares[2] = None);
    check_fault(expected, |dealing: &mut Dealing, _, _| {
        dealing.shares[2] = dealing.shares[3].clone()
    });
    let mut fixture = check_fault(expected, deal_wrong_share);
    fixture.replace_plan();
    fixture.complete_ceremony();
}

#[test]
fn unfounded_complaints_name_their_author() {
    // The dealer in the complaint, the author of the attached dealing, and a false key.
    for (dealer, author, key) in
        [(1, 1, None), (1, 1, Some([1; 32])), (1, 2, None), (5, 5, None), (99, 1, None)]
    {
        check_fault(Misbehavior::FalseComplaint, |verdict: &mut Verdict, exchange, attempt| {
            let decryption_key =
                key.map_or(attempt.participant.derive_decryption_key(), DecryptionKey);
            let dealing = Box::new(load_message(exchange, author));
            *verdict = Verdict::Complaint { dealer, dealing, decryption_key };
        });
    }
}

#[test]
fn invalid_seed_share_names_its_author() {
    check_fault(Misbehavior::InvalidSeedShare, |verdict: &mut Verdict, _, _| {
        let seed_share = SecretShare::generate(&mut rand::rng()).sign(&Digest::ZERO);
        *verdict = Verdict::Acceptance { seed_share };
    });
}

#[test]
fn other_genesis_names_its_confirmer() {
    check_fault(Misbehavior::WrongConfirmation, |confirmation: &mut Confirmation, _, _| {
        confirmation.network_id = Digest::ZERO;
    });
}

/// A complaint after an acceptance would disclose a share of a network that may start.
#[test]
fn dealing_that_changes_after_acceptance_causes_no_complaint() {
    let fixture = Fixture::new();
    change_message(&fixture, |_: &mut Verdict, _, _| ());
    run_honest_members(&fixture);
    assert!(fixture.get_path("exchange/verdict/2.json").exists());
    change_message(&fixture, deal_wrong_share);
    fs::remove_dir_all(fixture.get_path("exchange/verdict")).unwrap();
    fixture.complete_ceremony();
}
