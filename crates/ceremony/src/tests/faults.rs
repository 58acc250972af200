//! Ceremonies in which member 5 misbehaves, and the honest members name it and finish without it.

use std::fs;

use pelham_crypto::Digest;
use pelham_crypto::threshold::SecretShare;
use pelham_types::{FaultBounds, ValidatorIndex};

use super::Fixture;
use crate::attempt::Attempt;
use crate::directory::PrivateDirectory;
use crate::dkg::Dealer;
use crate::exchange::{Exchange, Slot};
use crate::files::save_json;
use crate::message::{
    Acceptance, Answer, Body, Commitment, Confirmation, Dealing, Disclosure, Seal, Signed, Verdict,
};
use crate::protocol::hash_share_context;
use crate::{CeremonyError, Misbehavior, Report};
use pelham_crypto::encryption::{Ciphertext, EncryptionKey};

const FAULTY: ValidatorIndex = ValidatorIndex(5);

type Change<B> = fn(&mut B, &Exchange, &Attempt);

pub fn open_exchange(fixture: &Fixture) -> Exchange {
    Exchange::open(&fixture.get_path("exchange"), fixture.plan_hash).unwrap()
}

fn run_honest_members(fixture: &Fixture) -> Vec<Result<Report, CeremonyError>> {
    (0..FAULTY.0).map(|index| fixture.run_member(index)).collect()
}

fn load_message<B: Body>(exchange: &Exchange, author: ValidatorIndex) -> Signed<B> {
    let Ok(Slot::Message(message)) = exchange.load_slot(author) else { panic!("no message") };
    message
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
            fixture.run_member(FAULTY.0).unwrap();
        }
    }
    replace_message(fixture, FAULTY, change_body);
}

/// Changes a published message, and the copy from which its author would publish it again.
pub fn replace_message<B: Body>(
    fixture: &Fixture,
    author: ValidatorIndex,
    change_body: impl FnOnce(&mut B, &Exchange, &Attempt),
) {
    let exchange = open_exchange(fixture);
    let directory = PrivateDirectory::open(&fixture.get_path(author)).unwrap();
    let attempt = Attempt::open(&directory, &exchange, &[]).unwrap();
    let mut body = load_message::<B>(&exchange, author).body;
    change_body(&mut body, &exchange, &attempt);
    let message = Signed::new(body, &exchange.plan, author, &attempt.keys.identity);
    save_json(&exchange.get_message_path::<B>(author), &message).unwrap();
    save_json(&directory.get_sent_path::<B>(&fixture.plan_hash), &message).unwrap();
}

fn assert_fault(fixture: &Fixture, expected: Misbehavior) {
    for _ in 0..3 {
        run_honest_members(fixture);
        fixture.run_member(FAULTY.0).ok();
    }
    for (member, result) in run_honest_members(fixture).into_iter().enumerate() {
        let Err(CeremonyError::Fault { faults, descriptions, without }) = result else {
            panic!("member {member} reports {result:?}");
        };
        assert_eq!((faults, &without[..]), ([(FAULTY, expected)].into(), "5"));
        assert!(descriptions.contains("Bank5"));
        assert!(!fixture.get_path(format!("{member}/genesis.json")).exists());
    }
    fixture.complete_without(&[0, 1, 2, 3, 4], "5");
}

fn check_fault<B: Body>(
    expected: Misbehavior,
    change_body: impl FnOnce(&mut B, &Exchange, &Attempt),
) {
    let fixture = Fixture::new();
    change_message(&fixture, change_body);
    assert_fault(&fixture, expected);
}

fn deal_wrong_share(dealing: &mut Dealing, exchange: &Exchange, _: &Attempt) {
    let key = load_message::<Commitment>(exchange, ValidatorIndex(2)).body.encryption_key;
    dealing.shares[2] =
        key.encrypt(&hash_share_context(&exchange.plan, FAULTY, ValidatorIndex(2)), &[1; 32]);
}

#[test]
fn invalid_commitments_name_their_author() {
    let changes: [Change<Commitment>; 4] = [
        |commitment, _, _| commitment.package.truncate(100),
        // The proof of knowledge in a copied package is bound to another index.
        |commitment, exchange, _| *commitment = load_message(exchange, ValidatorIndex(0)).body,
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
    fixture.run_member(FAULTY.0).unwrap();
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
    check_fault(
        Misbehavior::OmittedCommitment { author: ValidatorIndex(1) },
        |dealing: &mut Dealing, _, _| dealing.echoes[1] = Seal::ABSENT,
    );
}

#[test]
fn dealing_just_under_the_file_limit_names_the_dealer() {
    check_fault(Misbehavior::MalformedDealing, |dealing: &mut Dealing, exchange, _| {
        let file_bytes = fs::metadata(exchange.get_message_path::<Dealing>(FAULTY)).unwrap().len();
        dealing.shares[2] = Some(Ciphertext(vec![0; ((1 << 20) - file_bytes as usize) / 2 + 79]));
    });
}

#[test]
fn invalid_share_with_a_wrong_answer_names_the_dealer() {
    let dealings: [Change<Dealing>; 3] = [
        deal_wrong_share,
        |dealing, _, _| dealing.shares[2] = None,
        |dealing, _, _| dealing.shares[2] = dealing.shares[3].clone(),
    ];
    let answers: [(Misbehavior, Change<Answer>); 3] = [
        (Misbehavior::MissingAnswer { accuser: ValidatorIndex(2) }, |answer, _, _| {
            answer.disclosures.clear()
        }),
        (Misbehavior::InvalidShare { recipient: ValidatorIndex(2) }, |answer, _, _| {
            answer.disclosures[0].evaluation = vec![1; 32]
        }),
        (Misbehavior::InvalidShare { recipient: ValidatorIndex(3) }, |answer, _, _| {
            answer
                .disclosures
                .push(Disclosure { recipient: ValidatorIndex(3), evaluation: vec![1; 32] })
        }),
    ];
    for (change_dealing, (expected, change_answer)) in dealings.into_iter().zip(answers) {
        let fixture = Fixture::new();
        change_message(&fixture, change_dealing);
        change_message(&fixture, change_answer);
        assert_fault(&fixture, expected);
    }
}

#[test]
fn correct_answer_resolves_an_accusation_and_discloses_one_evaluation() {
    let check_completion = |fixture: Fixture, expected: (ValidatorIndex, ValidatorIndex)| {
        change_message(&fixture, |_: &mut Answer, _, _| ());
        fixture.complete_ceremony();
        let exchange = open_exchange(&fixture);
        let disclosures = ValidatorIndex::iter_first(6).flat_map(|dealer| {
            let disclosures = load_message::<Answer>(&exchange, dealer).body.disclosures;
            disclosures.into_iter().map(move |disclosure| (dealer, disclosure.recipient))
        });
        assert_eq!(Vec::from_iter(disclosures), [expected]);
    };
    let fixture = Fixture::new();
    change_message(&fixture, deal_wrong_share);
    check_completion(fixture, (FAULTY, ValidatorIndex(2)));

    let fixture = Fixture::new();
    change_message(&fixture, |verdict, _, _| {
        *verdict = Verdict::Accusation { dealers: vec![ValidatorIndex(1)] }
    });
    check_completion(fixture, (ValidatorIndex(1), FAULTY));
}

#[test]
fn malformed_accusations_name_their_author() {
    for dealers in
        [vec![], vec![FAULTY], vec![ValidatorIndex(99)], vec![ValidatorIndex(1), ValidatorIndex(2)]]
    {
        check_fault(Misbehavior::MalformedAccusation, |verdict, _, _| {
            *verdict = Verdict::Accusation { dealers }
        });
    }
}

#[test]
fn invalid_seed_share_after_an_accusation_names_its_author() {
    let fixture = Fixture::new();
    change_message(&fixture, deal_wrong_share);
    change_message(&fixture, |acceptance: &mut Acceptance, _, _| {
        acceptance.seed_share = SecretShare::generate(&mut rand::rng()).sign(&Digest::ZERO);
    });
    assert_fault(&fixture, Misbehavior::InvalidSeedShare);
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

/// A member never contradicts the verdict that it has published.
#[test]
fn dealing_that_changes_after_acceptance_causes_no_accusation() {
    let fixture = Fixture::new();
    change_message(&fixture, |_: &mut Verdict, _, _| ());
    run_honest_members(&fixture);
    assert!(fixture.get_path("exchange/verdict/2.json").exists());
    change_message(&fixture, deal_wrong_share);
    fs::remove_dir_all(fixture.get_path("exchange/verdict")).unwrap();
    fixture.complete_ceremony();
}

/// See `journal/replaced-dealing-ends-ceremony.md`.
#[test]
#[should_panic(expected = "the attempt has failed")]
fn known_issue_dealing_that_is_replaced_after_two_acceptances_ends_the_attempt() {
    let fixture = Fixture::new();
    change_message(&fixture, |_: &mut Dealing, _, _| ());
    while !fixture.get_path("exchange/dealing/4.json").exists() {
        run_honest_members(&fixture);
    }
    fixture.run_member(0).unwrap();
    assert!([0, 4].iter().all(|x| fixture.get_path(format!("exchange/verdict/{x}.json")).exists()));
    replace_message(&fixture, FAULTY, |dealing: &mut Dealing, _, _| dealing.echoes.clear());
    let run_without_faulty =
        |index| fixture.run_with_plan(&format!("run --directory ROOT/{index} --without 5"));
    let results = Vec::from_iter((0..30).map(|step| run_without_faulty(step % 5)));
    let is_installed = |index| fixture.get_path(format!("{index}/genesis.json")).exists();
    assert!((0..5).all(is_installed), "the attempt has failed: {:?}", &results[25..]);
}
