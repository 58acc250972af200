//! Random payments, copies, resolutions, status requests and returns, against a simple model.
//!
//! The operations of each payment run in a random order and partly at the same time, through the
//! command line, two connectors and the library. `checks` then compares all answers with the ledger. Each run has a
//! new seed, which `MODEL_SEED` overrides.

mod checks;
mod driver;
mod plan;
mod selection;

use std::{process::Command, thread};

use pelham_golden::{RELEASE_0_1, RELEASE_0_2, Release};
use pelham_types::ValidatorIndex;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use self::{
    checks::{Answer, Observation, check_observation},
    driver::{Driver, fetch_statement_rows},
    plan::{Element, Elements, Operation, Payment, RELEASED_RETURN_NUMBER, Return},
};
use crate::support::{TestCluster, golden::GoldenCluster};

type Mutation<'a> = &'a dyn Fn(&mut Observation);

fn create_rng() -> StdRng {
    let seed =
        std::env::var("MODEL_SEED").map_or_else(|_| rand::random(), |text| text.parse().unwrap());
    eprintln!("MODEL_SEED={seed}");
    StdRng::seed_from_u64(seed)
}

/// Registers `element` for member 0, runs random operations on all `payments` at once, and checks them.
fn run_payments(
    cluster: &TestCluster,
    element: Option<Element>,
    payments: &[Payment],
    rng: &mut StdRng,
) -> Vec<Observation> {
    if let Some(element) = element {
        cluster.run_as(0, &format!("register {}", element.get_name())).expect_exit(0);
    }
    let is_migrated = rng.random();
    if is_migrated {
        cluster.run_as(0, "migrate").expect_exit(0);
    }
    let driver = &Driver::start(cluster, is_migrated);
    let answers = thread::scope(|scope| {
        let spawn_payment = |payment| {
            let steps = Payment::generate_steps(payment, rng);
            scope.spawn(move || driver.run_steps(payment, steps))
        };
        let threads = Vec::from_iter(payments.iter().map(spawn_payment));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    let rows = fetch_statement_rows(cluster);
    let observe = |(payment, answers)| {
        let observation = Observation::new(payment, answers, &rows);
        assert_eq!(check_observation(&observation), Ok(()), "{element:?}: {observation:#?}");
        observation
    };
    payments.iter().zip(answers).map(observe).collect()
}

fn run_new_network(element: Option<Element>) -> Vec<Observation> {
    let rng = &mut create_rng();
    let payments = Vec::from_iter((0..10).map(|index| Payment::generate(index, rng)));
    run_payments(&TestCluster::start(), element, &payments, rng)
}

/// Continues the transactions of `testing/golden/inputs` that `release` paid, and adds new ones.
fn run_released_network(release: Release, has_aliases: bool) {
    let (rng, mut golden) = (&mut create_rng(), GoldenCluster::from_release(release));
    golden.test.start_validators(0..6);
    let element = select_registration(rng);
    let released = [
        (1, "GOLDEN-1", 1, 1100, "6a1f0c52-3b7e-4d19-9a44-0c2e8b5d7f31", [true, false]),
        (2, "GOLDEN-1", 2, 1300, "", [false, true]),
        (3, "GOLDEN-2", 1, 12550, crate::UETR, [true, true]),
        (4, "GOLDEN-2", 1, 1700, "", [false, false]),
    ];
    let released = released.map(
        |(index, message_id, creditor, cents, uetr, [has_uetr, has_transaction_id])| {
            let generated = Payment::generate(index, rng);
            let original = Elements { has_uetr, has_transaction_id };
            let fixed = generated.fixed.intersect_with(original);
            Payment {
                type_name: "pacs.008",
                message_id: message_id.into(),
                uetr: if has_uetr { uetr.into() } else { generated.uetr },
                creditor,
                cents,
                is_released: true,
                ..generated
            }
            .fix_references(fixed, rng)
        },
    );
    let mut payments = released[..if has_aliases { 4 } else { 2 }].to_vec();
    payments.extend((5..9).map(|index| Payment::generate(index, rng)));
    run_payments(&golden.test, element, &payments, rng);
}

fn select_registration(rng: &mut StdRng) -> Option<Element> {
    let [uetr, transaction_id, end_to_end_id] = Element::ALL.map(Some);
    *[None, uetr, transaction_id, end_to_end_id].choose(rng).unwrap()
}

#[test]
fn answers_are_true_if_the_transaction_id_is_registered() {
    run_new_network(Some(Element::TransactionId));
}

#[test]
fn answers_are_true_if_the_end_to_end_id_is_registered() {
    run_new_network(Some(Element::EndToEndId));
}

#[test]
fn answers_are_true_if_the_first_messages_race_to_register() {
    run_new_network(None);
}

#[test]
fn answers_are_true_after_an_upgrade_from_0_1() {
    run_released_network(RELEASE_0_1, false);
}

#[test]
fn answers_are_true_after_an_upgrade_from_0_2() {
    run_released_network(RELEASE_0_2, true);
}

#[test]
fn answers_are_true_if_the_uetr_is_registered_and_each_planted_error_is_found() {
    let observations = run_new_network(Some(Element::Uetr));
    let settled = observations.iter().find(|item| !item.settlements.is_empty()).unwrap();
    let answer_with = |answer| {
        move |item: &mut Observation| {
            item.answers.push((Operation::Submit(Elements::ALL), Answer::clone(&answer)))
        }
    };
    let mutations: [(&str, Mutation); _] = [
        ("money moved twice", &|item| item.settlements.push("1-0".into())),
        ("a settlement is not this payment's", &|item| item.settlements[0] = "1-0".into()),
        ("a settled payment was reported as failed", &answer_with(Answer::Failed)),
        ("a payment has no final answer", &answer_with(Answer::Pending)),
        ("returns exceed the payment", &|item| {
            item.returns.push(("1-0".into(), item.payment.cents + 1, "X".into()))
        }),
        ("a return settled without an ACSC", &|item| {
            item.returns = vec![("1-0".into(), 1, "RETURN-MESSAGE-9".into())]
        }),
    ];
    for (expected, mutate) in mutations {
        let mut observation = settled.clone();
        mutate(&mut observation);
        assert_eq!(check_observation(&observation), Err(expected));
    }
}

/// Pays random payments with the real `program` of `release`, upgrades, and continues them.
fn run_released_program(release: Release, program: &str, has_returns: bool) {
    let (rng, mut golden) = (&mut create_rng(), GoldenCluster::from_release(release));
    let cluster = &mut golden.test;
    for index in 0..6 {
        let mut command = Command::new(program);
        command.args(["validator", "run"]);
        cluster.validators[usize::from(index)] =
            Some(cluster.cluster.start_child(ValidatorIndex(index), command).unwrap());
    }
    let submit_message = |member, message: String| {
        std::fs::write(cluster.get_path("a.xml"), message).unwrap();
        let submit = cluster.build_client_command(member, "submit a.xml");
        let mut command = Command::new(program);
        let output =
            command.args(submit.get_args()).current_dir(cluster.get_path("")).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    let pay_with_released_program = |index| {
        let payment = Payment { is_released: true, ..Payment::generate(index, rng) };
        let mut original = payment.fixed.add_random(rng);
        // Release 0.1.0 refused a transaction with neither.
        original.has_transaction_id |= !has_returns && !original.has_uetr;
        submit_message(0, Driver::format_payment(cluster, &payment, original, &payment.message_id));
        if !has_returns {
            return payment;
        }
        if rng.random() {
            let item = Return {
                number: RELEASED_RETURN_NUMBER,
                has_id: rng.random(),
                cents: payment.cents / 4,
            };
            submit_message(
                payment.creditor,
                Driver::format_return(cluster, &payment, item, original),
            );
        }
        payment
    };
    let payments = Vec::from_iter((10..26).map(pay_with_released_program));
    cluster.kill_validators(0..6);
    cluster.start_validators(0..6);
    run_payments(cluster, select_registration(rng), &payments, rng);
}

#[test]
#[ignore = "needs the program of release 0.1.0 in RELEASED_PROGRAM_0_1"]
fn answers_are_true_for_random_payments_of_the_program_0_1() {
    run_released_program(RELEASE_0_1, &std::env::var("RELEASED_PROGRAM_0_1").unwrap(), false);
}

#[test]
#[ignore = "needs the program of release 0.2.0 in RELEASED_PROGRAM_0_2"]
fn answers_are_true_for_random_payments_of_the_program_0_2() {
    run_released_program(RELEASE_0_2, &std::env::var("RELEASED_PROGRAM_0_2").unwrap(), true);
}
