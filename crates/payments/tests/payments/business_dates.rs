//! A payment is routed by the ledger's business date, and can be named by that date and by a bank that has moved.

use pelham_iso20022::Routing;
use pelham_payments::{find_business_date, message::PreparedMessage};
use pelham_types::{AccountId, Cutover, DirectoryEntry, IdElement::Uetr, OPERATOR, Operation};

use crate::{
    examples::{PACS004, PACS008, PACS028, format_agent},
    fixture::{CREDITOR, DEBTOR, Fixture, summarize_report},
    memory::START_TIME_MS,
    moved_creditors::move_bank,
};

const DAY_MS: u64 = 86_400_000;
/// 2026-01-01, on which the ledger starts.
const DATE: u32 = (START_TIME_MS / DAY_MS) as u32;
const SUCCESSOR: AccountId = AccountId(2);

/// Makes `member` settle for SAVEZZ00 before `move_date`, and [`SUCCESSOR`] from then on.
fn move_participant(fixture: &Fixture, member: AccountId, move_date: u32) {
    let build_entry = |member, first_date, last_date| DirectoryEntry {
        identifier: "SAVEZZ00".into(),
        name: String::new(),
        member,
        first_date,
        last_date,
        payment_limits: Vec::new(),
    };
    let added =
        vec![build_entry(member, 0, Some(move_date - 1)), build_entry(SUCCESSOR, move_date, None)];
    let operation = Operation::ChangeDirectory { added, removed: vec!["SAVEZZ00".into()] };
    fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
}

fn set_cutover(fixture: &Fixture, first_date: u32, offset_ms: i32) {
    let operation = Operation::SetCutover(Cutover { first_date, offset_ms });
    fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
}

#[test]
fn a_message_waits_for_the_ledger_to_reach_the_date_by_which_it_is_routed() {
    let fixture = Fixture::new(Uetr);
    move_participant(&fixture, CREDITOR, DATE + 1);
    let configuration = fixture.access_chain(|chain| chain.get_configuration());
    let submit = |text: String, time_ms| {
        let message =
            PreparedMessage::new(Routing::new(&configuration, time_ms), DEBTOR, &text.into());
        summarize_report(
            &fixture.run_session(DEBTOR, async |x| message.settle_transactions(x).await),
        )
    };
    let text = PACS008.replace("BKABZZ00", "SAVEZZ00");
    assert_eq!(submit(text.clone(), START_TIME_MS + DAY_MS), "PDNG");
    assert_eq!(fixture.get_net_paid_amount(), 0);
    assert_eq!(submit(text, START_TIME_MS), "ACSC");
    let direct = crate::examples::build_message(1, "UETR");
    assert_eq!(submit(direct, START_TIME_MS + DAY_MS), "ACSC");
}

#[test]
fn a_return_and_a_status_request_reach_the_payment_of_a_bank_that_has_moved() {
    let fixture = Fixture::new(Uetr);
    move_participant(&fixture, DEBTOR, DATE + 1);
    fixture.settle_message(DEBTOR, &PACS008.replace("BKAAZZ00", "SAVEZZ00"));
    move_participant(&fixture, DEBTOR, DATE);
    let agents = format_agent("DbtrAgt", "SAVEZZ00") + &format_agent("CdtrAgt", "BKABZZ00");
    let query = PACS028.replace("</TxInf>", &format!("<OrgnlTxRef>{agents}</OrgnlTxRef></TxInf>"));
    let text = PACS004.replace("BKAAZZ00", "SAVEZZ00");
    fixture.assert_statuses(CREDITOR, [(query, "ACSC"), (text.clone(), "ACSC"), (text, "ACSC")]);
    assert_eq!(fixture.get_net_paid_amount(), 550);
}

#[test]
fn a_return_reaches_the_paying_member_however_the_directory_has_changed() {
    let build_entry = |identifier: &str, member, first_date, last_date| DirectoryEntry {
        identifier: identifier.into(),
        name: String::new(),
        member,
        first_date,
        last_date,
        payment_limits: Vec::new(),
    };
    let ended = build_entry("SAVEZZ00", DEBTOR, 0, Some(DATE - 1));
    for (bank, added) in [
        // The bank has left, or moved to the returning member.
        ("SAVEZZ00", vec![ended.clone()]),
        ("SAVEZZ00", vec![ended, build_entry("SAVEZZ00", CREDITOR, DATE, None)]),
        // The bank's identifier is now a member's own.
        ("BKACZZ00", vec![build_entry("BKACZZ00", DEBTOR, 0, None)]),
    ] {
        let fixture = Fixture::new(Uetr);
        fixture.settle_message(DEBTOR, PACS008);
        let operation = Operation::ChangeDirectory { added, removed: Vec::new() };
        fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
        let text = PACS004.replace("BKAAZZ00", bank);
        fixture.assert_statuses(CREDITOR, [(text.clone(), "ACSC"), (text, "ACSC")]);
        assert_eq!(fixture.get_net_paid_amount(), 550, "{bank}");
    }
}

#[test]
fn a_return_to_a_branch_of_another_member_selects_no_payment_of_its_head_office() {
    let fixture = Fixture::new(Uetr);
    fixture.settle_message(DEBTOR, PACS008);
    let paid_amount = fixture.get_net_paid_amount();
    let entry = DirectoryEntry {
        identifier: "BKAAZZ00LON".into(),
        name: String::new(),
        member: SUCCESSOR,
        first_date: DATE,
        last_date: None,
        payment_limits: Vec::new(),
    };
    let operation = Operation::ChangeDirectory { added: vec![entry], removed: Vec::new() };
    fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
    let text = PACS004.replace("BKAAZZ00", "BKAAZZ00LON");
    fixture.assert_statuses(CREDITOR, [(text, "RJCT AG09")]);
    assert_eq!(fixture.get_net_paid_amount(), paid_amount);
}

#[test]
fn the_reported_business_date_names_its_payment() {
    let fixture = Fixture::new(Uetr);
    set_cutover(&fixture, DATE, -(DAY_MS as i32) + 3_600_000);
    fixture.run_session(DEBTOR, async |_| {
        tokio::time::sleep(std::time::Duration::from_secs(3601)).await
    });
    let text = PACS008.replace("<ChrgBr>", "<IntrBkSttlmDt>2026-01-01</IntrBkSttlmDt><ChrgBr>");
    let status = fixture.submit_message(DEBTOR, &text).statuses.unwrap().remove(0);
    assert_eq!(status.business_date, Some(DATE + 1));
    let build_query = |date| {
        let element =
            format!("<OrgnlTxRef><IntrBkSttlmDt>{date}</IntrBkSttlmDt></OrgnlTxRef></TxInf>");
        PACS028.replace("</TxInf>", &element)
    };
    fixture.assert_statuses(
        DEBTOR,
        [(build_query("2026-01-02"), "ACSC"), (build_query("2026-01-03"), "PDNG")],
    );
}

#[test]
fn no_block_before_the_first_business_day_gets_a_date() {
    let fixture = Fixture::new(Uetr);
    fixture.settle_message(DEBTOR, PACS008);
    set_cutover(&fixture, DATE, 0);
    let header = fixture.access_chain(|chain| chain.get_header());
    set_cutover(&fixture, DATE, 1000);
    assert_eq!(fixture.submit_message(DEBTOR, PACS008).statuses.unwrap()[0].business_date, None);
    let configuration = fixture.access_chain(|chain| chain.get_configuration());
    let find_date = |height| find_business_date(&configuration, height, header.time_ms);
    assert_eq!([header.height, header.height + 1].map(find_date), [None, Some(DATE)]);
}

#[test]
#[should_panic(expected = "a block before the first day has a date")]
fn known_issue_a_cutover_of_rule_version_4_gives_earlier_blocks_a_date() {
    let fixture = Fixture::new(Uetr);
    let header = fixture.access_chain(|chain| chain.get_header());
    set_cutover(&fixture, DATE, 0);
    let mut configuration = fixture.access_chain(|chain| (*chain.get_configuration()).clone());
    // Rule version 4 does not set it.
    configuration.first_day_height = None;
    let date = find_business_date(&configuration, header.height, header.time_ms);
    assert_eq!(date, None, "a block before the first day has a date");
}

/// See `journal/bug-rejected-return-settles-after-a-move.md`.
#[test]
fn known_issue_a_return_that_names_only_the_bank_is_rejected_after_an_undated_move() {
    for (member, expected) in [(DEBTOR, "ACSC"), (SUCCESSOR, "RJCT AG09")] {
        let fixture = Fixture::new(Uetr);
        move_bank(&fixture, Some(DEBTOR));
        fixture.settle_message(DEBTOR, &PACS008.replace("BKAAZZ00", "CREDZZ00"));
        move_bank(&fixture, Some(member));
        fixture.assert_statuses(CREDITOR, [(PACS004.replace("BKAAZZ00", "CREDZZ00"), expected)]);
    }
}

#[test]
fn known_issue_a_status_request_that_names_only_a_departed_bank_is_refused() {
    let agents = format_agent("DbtrAgt", "CREDZZ00") + &format_agent("CdtrAgt", "BKABZZ00");
    let query = PACS028.replace("</TxInf>", &format!("<OrgnlTxRef>{agents}</OrgnlTxRef></TxInf>"));
    for (member, expected) in [(Some(DEBTOR), "ACSC"), (None, "FF01")] {
        let fixture = Fixture::new(Uetr);
        move_bank(&fixture, Some(DEBTOR));
        fixture.settle_message(DEBTOR, &PACS008.replace("BKAAZZ00", "CREDZZ00"));
        move_bank(&fixture, member);
        fixture.assert_statuses(CREDITOR, [(query.clone(), expected)]);
    }
}
