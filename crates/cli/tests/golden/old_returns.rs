//! The returns of earlier releases count against new ones, and no copy of one pays.

use pelham_golden::{RELEASE_0_2, RELEASE_0_6};

use crate::repeated_requests::{
    assert_released_balances, get_released_location, register_elements, start_payments,
    submit_altered_request,
};

#[test]
fn altered_copy_of_an_old_return_pays_nothing() {
    for release in [RELEASE_0_2, RELEASE_0_6] {
        let golden = start_payments(release);
        let test = &golden.test;
        register_elements(test);
        test.run_as(0, "migrate").expect_exit(0);
        let uetr = "<OrgnlUETR>00000000-0000-4000-8000-000000000001</OrgnlUETR>";
        let location = get_released_location(test, "uetr-and-tx");
        let reference = format!("<OrgnlClrSysRef>{location}</OrgnlClrSysRef>");
        let first = "first-partial-return";
        for (name, replacement, expected) in [
            (first, ("<MsgId>", "<MsgId>2-"), "ACSC"),
            (first, ("100.00", "50.00"), "RJCT AM05 ORIGINAL-ACSC"),
            (first, (uetr, &reference), "RJCT AM05 ORIGINAL-ACSC"),
            ("partial-return-without-id", ("<MsgId>", "<MsgId>2-"), "RJCT AM05 ORIGINAL-ACSC"),
        ] {
            let status = submit_altered_request(test, 1, name, &[replacement]);
            let expected = format!("{expected} {}", get_released_location(test, name));
            assert_eq!(status, expected, "{replacement:?}");
        }
        // Only the migration's close, or an old record, has the id of this `OrgnlTxId`.
        let status = submit_altered_request(test, 1, first, &[(uetr, "")]);
        assert!(status.starts_with("RJCT"), "{status}");
        let added_id = [("<MsgId>", "<MsgId>3-"), ("<TxInf>", "<TxInf><RtrId>ADDED-1</RtrId>")];
        let status = submit_altered_request(test, 1, "partial-return-without-id", &added_id);
        assert!(status.starts_with("RJCT AM05"), "{status}");
        assert_released_balances(test);
    }
}

#[test]
fn copy_that_selects_its_original_through_the_migration_pays_nothing() {
    let golden = start_payments(RELEASE_0_2);
    let (test, name) = (&golden.test, "first-partial-return");
    test.run_as(0, "register TxId").expect_exit(0);
    test.run_as(0, "migrate").expect_exit(0);
    // The original was paid under this `UETR`, so the id of its `TxId` has no slots.
    let without_uetr = ("<OrgnlUETR>00000000-0000-4000-8000-000000000001</OrgnlUETR>", "");
    let expected = format!("RJCT AM05 ORIGINAL-ACSC {}", get_released_location(test, name));
    assert_eq!(submit_altered_request(test, 1, name, &[without_uetr]), expected);
    assert_released_balances(test);
    let status = submit_altered_request(test, 1, name, &[without_uetr, ("RETURN-1", "RETURN-4")]);
    assert!(status.starts_with("ACSC"), "{status}");
}

#[test]
fn new_returns_get_only_what_the_old_ones_have_left() {
    let golden = start_payments(RELEASE_0_6);
    let send_return = |member, name, return_id: &str, amounts| {
        let id = format!("<RtrId>{return_id}-");
        submit_altered_request(&golden.test, member, name, &[("<RtrId>", &id), amounts])
    };
    // 200 of 1,000 EUR are returned. A lost key hides the return of 9 of 1,009 EUR, but not its amount.
    for (member, name, old_amount, excess, remainder) in [
        (1, "first-partial-return", "100.00", "800.01", "800.00"),
        (4, "lost-key-return", "9.00", "1000.01", "1000.00"),
    ] {
        assert_eq!(send_return(member, name, "A", (old_amount, excess)), "RJCT AM09");
        assert!(send_return(member, name, "B", (old_amount, remainder)).starts_with("ACSC"));
        assert_eq!(send_return(member, name, "C", (old_amount, "0.01")), "RJCT AM09");
    }
    // The old return of this payment was resolved, and has returned nothing.
    assert!(send_return(1, "resolved-return", "D", (">7.00", ">1007.00")).starts_with("ACSC"));
}
