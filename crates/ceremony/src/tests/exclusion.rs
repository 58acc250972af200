//! One attempt finishes without absent and hostile members, and only with consent.

use pelham_types::ValidatorIndex;
use std::fs;

use super::faults::replace_message;
use super::{Fixture, assert_error};
use crate::message::{Commitment, Dealing, Verdict};
use crate::{CeremonyError, Report};

/// Runs `members` twice in turn, so that each of them publishes its next message.
fn run_members(fixture: &Fixture, members: impl Iterator<Item = u16> + Clone, options: &str) {
    for index in members.clone().chain(members) {
        fixture.run_with_plan(&format!("run --directory ROOT/{index} {options}")).ok();
    }
}

#[test]
fn four_members_that_fail_in_different_steps_cost_no_attempt() {
    // f = 2 and k = 1 allow three exclusions. The fourth member answers its accuser correctly.
    let fixture = Fixture::with_member_count(9);
    run_members(&fixture, 0..8, "");
    replace_message(&fixture, ValidatorIndex(7), |commitment: &mut Commitment, _, _| {
        commitment.package.clear()
    });
    let skipped = fixture.run_with_plan("skip --step commitment --without 0,8").unwrap();
    assert_eq!(skipped, Report::Skipped { marked_members: vec![ValidatorIndex(8)] });
    let expected = r#"member 7 ("Bank7") signed an invalid commitment or encryption key; member 8 ("Bank8") is marked absent"#;
    assert_error(fixture.run_member(0), expected);
    assert_error(fixture.run_with_plan("run --directory ROOT/0 --without 8"), "--without 7,8");

    run_members(&fixture, 0..6, "--without 7,8");
    replace_message(&fixture, ValidatorIndex(5), |dealing: &mut Dealing, _, _| {
        dealing.shares[1] = None
    });
    fs::write(fixture.get_path("exchange/dealing/6.json"), "junk").unwrap();
    fixture.run_with_plan("skip --step dealing --without 6").unwrap();
    fixture.complete_without(&[0, 1, 2, 3, 4, 5], "6,7,8");
    assert!(fixture.get_path("exchange/answer/5.json").exists());

    let verify = "verify --genesis ROOT/0/genesis.json";
    assert!(matches!(fixture.run_with_plan(verify), Ok(Report::Waiting { .. })));
    let report = fixture.run_with_plan(&format!("{verify} --without 6,7,8")).unwrap();
    assert!(
        matches!(report, Report::Confirmed { excluded_members, .. } if excluded_members == [6, 7, 8].map(ValidatorIndex))
    );
    assert_error(
        fixture.run_with_plan("run --directory ROOT/8 --without 6,7,8"),
        "has no valid share",
    );
    assert!(!fixture.get_path("exchange/verdict/8.json").exists());
}

#[test]
fn member_that_was_absent_after_its_commitment_joins_later() {
    let fixture = Fixture::new();
    fixture.run_member(5).unwrap();
    run_members(&fixture, 0..5, "");
    fixture.run_with_plan("skip --step dealing --without 5").unwrap();
    let network = fixture.complete_without(&[0, 1, 2, 3, 4], "5");
    assert_eq!(fixture.complete_without(&[5, 0, 1, 2], "5").id, network.id);
}

/// Lets member 5 publish its skipped message of `step` in place of the absence marker, as its own
/// copy of the exchange does, and returns the result of its run.
fn run_late_member(fixture: &Fixture, step: &str, options: &str) -> Result<Report, CeremonyError> {
    fs::remove_file(fixture.get_path(format!("exchange/{step}/5.json"))).unwrap();
    fixture.run_with_plan(&format!("run --directory ROOT/5 {options}"))
}

#[test]
fn member_that_has_read_its_own_skipped_dealing_finishes_without_signing_again() {
    let fixture = Fixture::new();
    fixture.run_member(5).unwrap();
    run_members(&fixture, 0..5, "");
    fixture.run_with_plan("skip --step dealing --without 5").unwrap();
    let network = fixture.complete_without(&[0, 1, 2, 3, 4], "5");
    assert_error(run_late_member(&fixture, "dealing", ""), "5 members are excluded");
    let read_verdict = || fs::read(fixture.get_path("exchange/verdict/5.json")).unwrap();
    let verdict = read_verdict();

    // It installs nothing until all other members have confirmed.
    fs::remove_file(fixture.get_path("exchange/confirmation/4.json")).unwrap();
    assert_eq!(
        fixture.run_with_plan("run --directory ROOT/5 --without 5").unwrap(),
        Report::Waiting { step: "confirmation", missing_members: vec![ValidatorIndex(4)] }
    );
    assert!(!fixture.get_path("5/validator.key").exists());
    assert_eq!(fixture.complete_without(&[5, 4, 0, 1], "5").id, network.id);
    assert_eq!(read_verdict(), verdict);
}

#[test]
fn member_that_has_read_its_own_skipped_answer_finishes() {
    let fixture = Fixture::new();
    for index in (0..6).chain([0]) {
        fixture.run_member(index).unwrap();
    }
    // An invalid share makes member 1 accuse member 0.
    replace_message(&fixture, ValidatorIndex(0), |dealing: &mut Dealing, _, _| {
        dealing.shares[1] = None
    });
    for index in (1..6).chain(0..5) {
        fixture.run_member(index).unwrap();
    }
    let skipped = fixture.run_with_plan("skip --step answer --without 5").unwrap();
    assert_eq!(skipped, Report::Skipped { marked_members: vec![ValidatorIndex(5)] });
    let network = fixture.complete_without(&[0, 1, 2, 3, 4], "5");
    assert_error(run_late_member(&fixture, "answer", ""), "5 members are excluded");
    assert_eq!(fixture.complete_without(&[5, 0, 1, 2], "5").id, network.id);
}

#[test]
fn commitment_that_replaces_its_absence_marker_excludes_no_other_member() {
    let fixture = Fixture::new();
    run_members(&fixture, 0..5, "");
    fixture.run_with_plan("skip --step commitment --without 5").unwrap();
    run_members(&fixture, 0..1, "--without 5");
    fs::remove_file(fixture.get_path("exchange/commitment/5.json")).unwrap();
    run_members(&fixture, 1..6, "");
    assert_error(fixture.run_member(1), "dealt without member 5, which is correct if");
    fixture.complete_without(&[0, 1, 2, 3, 4], "5");
}

#[test]
fn dealer_that_read_another_accusation_is_not_reported_as_proven_faulty() {
    let fixture = Fixture::new();
    for index in (0..6).chain(0..5).chain([5]) {
        fixture.run_member(index).unwrap();
    }
    let accuse_dealer = |dealer| {
        replace_message(&fixture, ValidatorIndex(5), |verdict, _, _| {
            *verdict = Verdict::Accusation { dealers: vec![dealer] }
        });
    };
    accuse_dealer(ValidatorIndex(1));
    run_members(&fixture, 0..4, "");
    // Member 0 has answered the first version, and member 4 reads the second.
    accuse_dealer(ValidatorIndex(0));
    run_members(&fixture, 4..6, "");
    assert_error(
        fixture.run_member(4),
        "did not answer the accusation of member 5. This is no proof",
    );
}

#[test]
fn more_than_f_plus_k_exclusions_are_refused() {
    let fixture = Fixture::new();
    fixture.run_with_plan("skip --step commitment --without 3,4,5").unwrap();
    run_members(&fixture, 0..3, "--without 3,4,5");
    assert_error(
        fixture.run_with_plan("run --directory ROOT/0 --without 3,4,5"),
        "at most f + k = 2",
    );
    assert_error(
        fixture.run_with_plan("skip --step dealing --without 6"),
        "member 6, which the plan lacks",
    );
    assert!(!fixture.get_path("exchange/dealing").exists());

    let fixture = Fixture::new();
    fixture.complete_ceremony();
    fs::remove_dir_all(fixture.get_path("exchange/confirmation")).unwrap();
    let verify = "verify --genesis ROOT/0/genesis.json --without 0,1,2,3,4,5";
    assert_error(fixture.run_with_plan(verify), "at most f + k = 2");
}

#[test]
fn two_late_members_with_one_exchange_finish() {
    let fixture = Fixture::new();
    for index in [4, 5] {
        fixture.run_member(index).unwrap();
    }
    for index in 0..4 {
        fixture.run_member(index).unwrap();
    }
    run_members(&fixture, 0..4, "");
    fixture.run_with_plan("skip --step dealing --without 4,5").unwrap();
    let network = fixture.complete_without(&[0, 1, 2, 3], "4,5");
    for index in [4, 5] {
        fs::remove_file(fixture.get_path(format!("exchange/dealing/{index}.json"))).unwrap();
    }
    run_members(&fixture, 4..6, "");
    assert_eq!(fixture.complete_without(&[5, 4, 0, 1], "4,5").id, network.id);
}
