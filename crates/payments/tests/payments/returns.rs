//! A return's id follows from its `RtrId`, and slots keep all returns within their original.

use std::time::Duration;

use pelham_client::Transfer;
use pelham_types::{
    IdElement::{EndToEndId, Uetr},
    Outcome::{Closed, Duplicate, ExcessReturn, Recorded, Settled},
};

use crate::{
    examples::{
        PACS004, PACS008, build_message, build_return, format_agent, name_original, replace_element,
    },
    fixture::{
        CREDITOR, DEBTOR, Fixture, OPENING_BALANCE, build_resolution, build_submission,
        get_location,
    },
    memory::Options,
    requests::{Credit, CreditType, EUR, Original, Query, Request, Return, Transaction},
};

const CONFLICT: &str = "RJCT AM05 ORIGINAL-ACSC";

/// Returns `amount` of `Credit::new(1)`, under the `RtrId` and the `MsgId` with `number`.
fn build_named_return(number: u32, amount: i64) -> Return {
    let original = Credit::new(1).to_original();
    Return { message_id: number, return_id: Some(number), original, creditor: DEBTOR, amount }
}

fn build_unnamed_return(number: u32, amount: i64) -> Return {
    Return { return_id: None, ..build_named_return(number, amount) }
}

/// Returns a network on which `Credit::new(1)` and `Credit::new(2)` have settled.
fn settle_originals(seed: u64) -> Fixture {
    let fixture = Fixture::with_options(Options { seed, ..Options::default() });
    fixture.register_members([Uetr; 2]);
    for number in [1, 2] {
        fixture.settle_transaction(DEBTOR, Credit::new(number));
    }
    fixture
}

/// Returns a network on which an earlier release has paid `Credit::new(1)` and then `old_return`.
fn upgrade_after_return(old_return: Return) -> Fixture {
    let fixture = Fixture::with_options(Options { has_legacy_entries: true, ..Options::default() });
    let uetr = Credit::new(1).uetr.unwrap();
    let payment = Transaction::from(Credit::new(1)).build_plain_transfer(DEBTOR, &uetr.to_string());
    fixture.access_chain(|chain| {
        chain.write_legacy_transfer(DEBTOR, 0, payment);
        let transfer = old_return.build_legacy_transfer(CREDITOR, uetr.derive_id(), 1);
        chain.write_legacy_transfer(CREDITOR, 0, transfer);
        chain.activate_current_rules();
    });
    fixture.register_members([Uetr; 2]);
    fixture
}

#[test]
fn a_return_id_pays_once_even_if_a_copy_corrects_the_original() {
    let (fixture, item) = (settle_originals(0), build_named_return(1, 60));
    let corrected = Return { original: Credit::new(2).to_original(), ..item };
    fixture.assert_answers(
        CREDITOR,
        [
            (build_submission(item), "ACSC"),
            (build_submission(Return { message_id: 2, ..item }), "ACSC"),
            (build_submission(corrected), CONFLICT),
            (build_submission(Return { amount: 10, ..item }), CONFLICT),
        ],
    );
    fixture.access_chain(|chain| chain.replace_lost_key(CREDITOR));
    fixture.assert_answers(
        CREDITOR,
        [
            (build_submission(item), "PDNG ORIGINAL-ACSC unverified"),
            (build_submission(corrected), CONFLICT),
        ],
    );
    assert_eq!(fixture.get_net_paid_amount(), 140);
}

#[test]
fn a_status_request_gets_the_only_return_with_its_return_id() {
    let fixture = Fixture::with_elements([EndToEndId, Uetr]);
    let first = Credit::new(1);
    let second = Credit {
        credit_type: CreditType::Pacs009,
        end_to_end_id: first.end_to_end_id,
        ..Credit::new(2)
    };
    let build_named_return =
        |credit: Credit| Return { original: credit.to_original(), ..build_named_return(1, 60) };
    let query = Request::Query(Query::Return { return_id: 1, creditor: DEBTOR });
    fixture.assert_answers(
        DEBTOR,
        [(build_submission(first), "ACSC"), (build_submission(second), "ACSC")],
    );
    fixture.assert_answers(CREDITOR, [(query.clone(), "PDNG")]);
    let location = fixture.settle_transaction(CREDITOR, build_named_return(first));
    fixture.assert_answers(CREDITOR, [(build_submission(build_named_return(second)), CONFLICT)]);
    assert_eq!(get_location(&fixture.execute_request(CREDITOR, &query)[0]), location);
}

#[test]
fn returns_add_up_to_their_original_and_an_excess_uses_up_its_return_id() {
    let fixture = settle_originals(0);
    fixture.assert_answers(
        CREDITOR,
        [
            (build_submission(build_named_return(1, 60)), "ACSC"),
            (build_submission(build_named_return(2, 41)), "RJCT AM09"),
            (build_submission(build_named_return(2, 40)), "RJCT AM09"),
            (build_submission(build_named_return(3, 40)), "ACSC"),
            (build_submission(build_named_return(4, 1)), "RJCT AM09"),
            (build_submission(build_named_return(1, 60)), "ACSC"),
        ],
    );
    let expected = [Settled, Recorded, ExcessReturn, Settled, Recorded, ExcessReturn];
    assert_eq!(fixture.list_outcomes(CREDITOR), expected);
    assert_eq!(fixture.get_net_paid_amount(), 100);
}

#[test]
fn a_return_that_loses_its_slot_takes_the_next() {
    for seed in 0..20 {
        let requests = Vec::from_iter((1..=6).map(|x| build_submission(build_named_return(x, 30))));
        let mut answers = settle_originals(seed).race_requests(CREDITOR, &requests);
        answers.sort();
        assert_eq!(answers, [["ACSC"; 3], ["RJCT AM09"; 3]].concat(), "seed {seed}");
    }
}

#[test]
fn a_payment_has_a_hundred_slots() {
    let (fixture, credit) = (Fixture::new(Uetr), Credit { amount: 1000, ..Credit::new(1) });
    fixture.settle_transaction(DEBTOR, credit);
    for number in 1..=100 {
        fixture.settle_transaction(CREDITOR, build_named_return(number, 1));
    }
    fixture.assert_answers(CREDITOR, [(build_submission(build_named_return(101, 1)), "RJCT AM09")]);
}

#[test]
fn a_return_without_a_return_id_is_the_only_one_of_its_payment() {
    let fixture = settle_originals(0);
    let of_second =
        |item| build_submission(Return { original: Credit::new(2).to_original(), ..item });
    fixture.assert_answers(
        CREDITOR,
        [
            (build_submission(build_unnamed_return(1, 10)), "ACSC"),
            (build_submission(build_unnamed_return(1, 10)), "ACSC"),
            (build_submission(build_unnamed_return(1, 20)), CONFLICT),
            (build_submission(build_unnamed_return(2, 10)), CONFLICT),
            (build_submission(build_named_return(3, 10)), "RJCT AM09"),
            (of_second(build_named_return(4, 10)), "ACSC"),
            (of_second(build_unnamed_return(1, 10)), CONFLICT),
        ],
    );
    assert_eq!(fixture.get_net_paid_amount(), 180);
}

#[test]
fn resolving_ten_thousand_returns_takes_one_close_each_and_no_original() {
    const RETURN_COUNT: usize = 10_000;
    let fixture = Fixture::new(Uetr);
    let original = Original { uetr: None, ..Credit::new(1).to_original() };
    let returns =
        (0..RETURN_COUNT as u32).map(|x| Return { original, ..build_named_return(x, 1) }.into());
    let expected = ["RJCT AB03"; RETURN_COUNT].join(", ");
    fixture.assert_answers(CREDITOR, [(Request::Resolve(returns.collect()), &expected)]);
    assert_eq!(fixture.list_outcomes(CREDITOR), [Closed; RETURN_COUNT]);
}

#[test]
fn an_old_return_answers_its_copy_and_counts_towards_the_original() {
    let fixture = upgrade_after_return(build_named_return(1, 60));
    fixture.assert_answers(
        CREDITOR,
        [
            (build_submission(build_named_return(1, 60)), "ACSC"),
            (build_resolution(build_named_return(1, 60)), "ACSC"),
            (build_submission(build_unnamed_return(2, 10)), CONFLICT),
            (build_submission(build_named_return(3, 41)), "RJCT AM09"),
            (build_submission(build_named_return(4, 40)), "ACSC"),
        ],
    );
    assert_eq!(fixture.get_net_paid_amount(), 0);
}

#[test]
fn an_old_return_without_a_return_id_stops_each_return_of_its_amount() {
    upgrade_after_return(build_unnamed_return(1, 30)).assert_answers(
        CREDITOR,
        [
            (build_submission(build_named_return(2, 30)), CONFLICT),
            (build_submission(build_named_return(3, 31)), "ACSC"),
        ],
    );
}

#[test]
fn an_unreadable_old_return_stops_each_return_of_its_payment() {
    const UNVERIFIED: &str = "PDNG ORIGINAL-ACSC unverified";
    for (amount, expected) in [(30, UNVERIFIED), (31, CONFLICT), (100, CONFLICT)] {
        let fixture = upgrade_after_return(build_named_return(1, 30));
        fixture.access_chain(|chain| chain.replace_lost_key(CREDITOR));
        fixture.assert_answers(
            CREDITOR,
            [
                (build_submission(build_named_return(1, amount)), expected),
                (build_submission(build_named_return(1, 30)), UNVERIFIED),
                (build_submission(build_named_return(2, amount)), expected),
            ],
        );
    }
}

#[test]
fn the_rejection_of_an_altered_old_return_survives_a_key_loss() {
    for build_request in [Request::Submit, Request::Resolve] {
        let (fixture, altered) =
            (upgrade_after_return(build_named_return(1, 40)), build_named_return(1, 20));
        fixture.assert_answers(
            CREDITOR,
            [
                (build_request(vec![altered.into()]), CONFLICT),
                (build_submission(build_named_return(1, 40)), "ACSC"),
            ],
        );
        fixture.access_chain(|chain| chain.replace_lost_key(CREDITOR));
        fixture.assert_answers(CREDITOR, [(build_submission(altered), CONFLICT)]);
        assert_eq!(fixture.list_outcomes(CREDITOR), [Settled, Duplicate]);
    }
}

#[test]
fn a_placeholder_is_no_return_id() {
    let fixture = Fixture::new(Uetr);
    fixture.assert_statuses(DEBTOR, [(PACS008.into(), "ACSC")]);
    let message = PACS004.replace("120.00", "30");
    fixture.assert_statuses(
        CREDITOR,
        [
            (message.replace("RETURN-1", "NOTPROVIDED"), "ACSC"),
            (message.replace("<RtrId>RETURN-1</RtrId>", ""), "RJCT AM05 ORIGINAL-ACSC"),
            (message, "RJCT AM09"),
        ],
    );
}

#[test]
fn a_return_cannot_be_returned() {
    let fixture = Fixture::new(Uetr);
    fixture.assert_statuses(DEBTOR, [(PACS008.into(), "ACSC")]);
    let location = fixture.settle_message(CREDITOR, PACS004);
    let message = name_original(PACS004, &format!("ClrSysRef={location}"))
        .replace("ClrSysRef", "OrgnlClrSysRef")
        .replace("InstgAgt", "Swapped")
        .replace("InstdAgt", "InstgAgt")
        .replace("Swapped", "InstdAgt");
    fixture.assert_statuses(DEBTOR, [(message, "RJCT AG09")]);
}

#[test]
fn a_return_settles_only_against_its_original() {
    let fixture = Fixture::new(Uetr);
    fixture.assert_statuses(CREDITOR, [(PACS004.into(), "RJCT AG09")]);
    let location = fixture.settle_message(DEBTOR, PACS008);
    let overdraft = build_message(1, "UETR").replace("125.50", "2000000");
    let by_location = |message: &str| {
        let element = format!("<OrgnlClrSysRef>{location}</OrgnlClrSysRef>");
        replace_element(&replace_element(message, "OrgnlEndToEndId", ""), "OrgnlUETR", &element)
    };
    let reversed = replace_element(PACS004, "InstgAgt", "").replace("BKAAZZ00", "BKABZZ00");
    fixture.assert_statuses(
        DEBTOR,
        [
            (overdraft, "RJCT AM04"),
            (PACS004.into(), "RJCT AG01"),
            (by_location(&reversed), "RJCT AG01"),
        ],
    );

    let add_to_header = |element| PACS004.replace("<NbOfTxs>", &format!("{element}<NbOfTxs>"));
    let add_element = |element| PACS004.replace("<InstgAgt>", &format!("{element}<InstgAgt>"));
    let of_overdraft = PACS004
        .replace("3f6c1b52", "00000001")
        .replace("-4471", "-1")
        .replace("EXAMPLE-0008", "M-1");
    let chain = [("IntrmyAgt1", "BKACZZ00"), ("CdtrAgt", "BKAAZZ00")]
        .map(|(role, bic)| format_agent(role, bic));
    fixture.assert_statuses(
        CREDITOR,
        [
            (build_return("R-1", "125.51"), "RJCT AM09"),
            (PACS004.replace("125.50", "125.00"), "RJCT AM09"),
            (PACS004.replace("EUR\">120", "USD\">120"), "RJCT AM09"),
            (add_element("<RtrdInstdAmt Ccy='EUR'>125.50</RtrdInstdAmt>"), "RJCT AM09"),
            (PACS004.replace("ORDER-4471", "ORDER-9"), "RJCT AG09"),
            (PACS004.replace(">pacs.008", ">pacs.009"), "RJCT AG09"),
            (PACS004.replace(">pacs.008", ">pacs.003"), "RJCT FF01"),
            (PACS004.replace("BKAAZZ00", "BKACZZ00"), "RJCT AG09"),
            (by_location(&PACS004.replace("BKAAZZ00", "BKACZZ00")), "RJCT AGNT"),
            (
                replace_element(
                    PACS004,
                    "InstdAgt",
                    &format!("<RtrChain>{}</RtrChain>", chain.concat()),
                ),
                "RJCT AG09",
            ),
            (replace_element(PACS004, "InstdAgt", ""), "RJCT FF01"),
            (of_overdraft.replace("125.50", "2000000"), "RJCT AG09"),
            (PACS004.replace("CLRG", "COVE"), "RJCT AG03"),
            (add_to_header("<Authstn><Cd>FDET</Cd></Authstn>"), "RJCT AG03"),
            (add_to_header("<GrpRtr>true</GrpRtr>"), "RJCT FF01"),
            (add_to_header("<TtlRtrdIntrBkSttlmAmt Ccy='EUR'>1</TtlRtrdIntrBkSttlmAmt>"), "AM10"),
            (add_element("<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt>"), "RJCT DT01"),
            (
                add_element(
                    "<IntrBkSttlmDt>2020-01-01</IntrBkSttlmDt><SttlmTmReq><RjctTm>12:00:00</RjctTm></SttlmTmReq>",
                ),
                "RJCT TM01",
            ),
            (add_element("<RtrdIntrBkSttlmAmt Ccy='EUR'>1</RtrdIntrBkSttlmAmt>"), "FF01"),
        ],
    );
    assert_eq!(fixture.get_net_paid_amount(), 12_550);

    let original_debtor =
        format!("<OrgnlTxRef>{}</OrgnlTxRef>", format_agent("DbtrAgt", "BKAAZZ00"));
    fixture.assert_statuses(
        CREDITOR,
        [
            (PACS004.into(), "ACSC"),
            (PACS004.into(), "ACSC"),
            (PACS004.replace("11:05", "12:00").replace("EXAMPLE-0004", "M-2"), "ACSC"),
            (by_location(PACS004), "RJCT AM05 ORIGINAL-ACSC"),
            (PACS004.replace("120.00", "1"), "RJCT AM05 ORIGINAL-ACSC"),
            (replace_element(&build_return("R-2", "2"), "RtrId", ""), "RJCT AM05 ORIGINAL-ACSC"),
            (build_return("R-2", "2"), "ACSC"),
            (by_location(&build_return("R-3", "3.51")), "RJCT AM09"),
            (by_location(&build_return("R-3", "3")), "RJCT AM09"),
            (by_location(&build_return("R-4", "3")), "ACSC"),
            (replace_element(&build_return("R-5", "0.50"), "InstdAgt", &original_debtor), "ACSC"),
            (build_return("R-6", "0.01"), "RJCT AM09"),
            (PACS004.into(), "ACSC"),
        ],
    );
    assert_eq!(fixture.get_net_paid_amount(), 0);
}

#[test]
fn a_return_without_funds_leaves_the_whole_amount_returnable() {
    let fixture = Fixture::new(Uetr);
    fixture.settle_transfer(DEBTOR, Transfer::new(CREDITOR, EUR, 12_550).with_reference("INV-1"));
    fixture.access_chain(|chain| chain.fund_member(CREDITOR, -OPENING_BALANCE - 10_000));
    let [first, second] = ["R-1", "R-2"].map(|id| {
        replace_element(&build_return(id, "125.50"), "OrgnlUETR", "<OrgnlTxId>INV-1</OrgnlTxId>")
            .replace("EXAMPLE-0008", "NOTPROVIDED")
            .replace("ORDER-4471", "NOTPROVIDED")
    });
    fixture.assert_statuses(CREDITOR, [(first.clone(), "RJCT AM04")]);
    fixture.access_chain(|chain| chain.fund_member(CREDITOR, 100_000));
    fixture.assert_statuses(CREDITOR, [(second, "ACSC"), (first, "RJCT AM04")]);
    assert_eq!(fixture.get_net_paid_amount(), 0);
}

#[test]
fn a_return_that_is_resolved_before_its_original_never_pays() {
    let fixture = Fixture::new(Uetr);
    let resolved = build_return("R-1", "10");
    assert_eq!(fixture.resolve_message(CREDITOR, &resolved), "RJCT AB03");
    fixture.assert_statuses(CREDITOR, [(build_return("R-2", "20"), "RJCT AG09")]);
    fixture.assert_statuses(DEBTOR, [(PACS008.into(), "ACSC")]);
    fixture
        .assert_statuses(CREDITOR, [(resolved, "RJCT AB03"), (build_return("R-2", "20"), "ACSC")]);
    assert_eq!(fixture.get_net_paid_amount(), 10_550);
}

#[test]
fn settled_returns_of_a_large_message_do_not_use_up_its_timeout() {
    const SETTLED_COUNT: usize = 12_000;
    const TIMEOUT: Duration = Duration::from_millis(300);
    let fixture = Fixture::new(Uetr);
    let credits = (1..=SETTLED_COUNT as u32 + 2)
        .map(|number| Credit { message_id: 1, ..Credit::new(number) });
    let returns = Vec::from_iter((1..).zip(credits.clone()).map(|(number, credit)| {
        Transaction::from(Return {
            message_id: 1,
            original: credit.to_original(),
            ..build_named_return(number, 100)
        })
    }));
    fixture.execute_request(DEBTOR, &Request::Submit(credits.map(Into::into).collect()));
    fixture.execute_request(CREDITOR, &Request::Submit(returns[..SETTLED_COUNT].into()));
    assert_eq!(fixture.get_net_paid_amount(), 200);
    let submit_until_timeout = |returns: &[Transaction]| {
        let request = Request::Submit(returns.into());
        fixture.run_session(CREDITOR, async |session| {
            tokio::time::timeout(TIMEOUT, request.execute_request(session)).await.ok();
        });
    };
    submit_until_timeout(&returns[SETTLED_COUNT + 1..]);
    assert_eq!(fixture.get_net_paid_amount(), 100, "TIMEOUT suffices for one return");
    (0..3).for_each(|_| submit_until_timeout(&returns[..=SETTLED_COUNT]));
    assert_eq!(fixture.get_net_paid_amount(), 0, "no retry reaches the last return");
    let statuses = fixture.execute_request(CREDITOR, &Request::Submit(returns));
    assert_eq!(statuses.len(), SETTLED_COUNT + 2);
    assert!(statuses.iter().all(|status| status.is_already_settled()));
}
