//! The returns of earlier releases count against new ones, and no copy of one pays.

use pelham_config::{load_secret, save_secret};
use pelham_golden::{RELEASE_0_2, RELEASE_0_6};
use pelham_types::ClientKeys;

use crate::repeated_requests::{
    assert_released_balances, get_released_location, register_elements, request_status,
    start_payments, submit_altered_request,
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
    // 200 of 1,000 EUR are returned.
    let name = "first-partial-return";
    assert_eq!(send_return(1, name, "A", ("100.00", "800.01")), "RJCT AM09");
    assert!(send_return(1, name, "B", ("100.00", "800.00")).starts_with("ACSC"));
    assert_eq!(send_return(1, name, "C", ("100.00", "0.01")), "RJCT AM09");
    // A lost key hides the `RtrId` of the old return, so any other may be its corrected copy.
    let location = get_released_location(&golden.test, "lost-key-return");
    let status = send_return(4, "lost-key-return", "A", ("9.00", "1000.00"));
    assert_eq!(status, format!("RJCT AM05 ORIGINAL-ACSC {location}"));
    // The old return of this payment was resolved, and has returned nothing.
    assert!(send_return(1, "resolved-return", "D", (">7.00", ">1007.00")).starts_with("ACSC"));
}

#[test]
fn an_old_return_is_not_paid_again_under_another_original() {
    for release in [RELEASE_0_2, RELEASE_0_6] {
        let golden = start_payments(release);
        let (test, name) = (&golden.test, "return-after-rotation");
        register_elements(test);
        let location = get_released_location(test, name);
        let other_original = [("E2E-12", "E2E-8"), ("TX-12", "TX-8"), ("0012<", "0008<")];
        let status = submit_altered_request(test, 1, name, &other_original);
        assert_eq!(status, format!("RJCT AM05 ORIGINAL-ACSC {location}"));
        // Both returns with the id `RETURN-1` keep their answers too.
        for name in [name, "first-partial-return", "reused-return-id"] {
            let expected = format!("ACSC {}", get_released_location(test, name));
            assert_eq!(submit_altered_request(test, 1, name, &[]), expected);
        }
        let query = "<OrgnlGrpInf><OrgnlMsgId>return-after-rotation</OrgnlMsgId>\
            <OrgnlMsgNmId>pacs.004.001.10</OrgnlMsgNmId></OrgnlGrpInf><OrgnlInstrId>RETURN-12</OrgnlInstrId>\
            <InstdAgt><FinInstnId><BICFI>GLDAZZ00</BICFI></FinInstnId></InstdAgt>";
        assert_eq!(request_status(test, 1, query), format!("ACSC {location}"));
        assert_released_balances(test);
    }
}

#[test]
fn an_unreadable_old_return_is_not_paid_again_under_another_original() {
    let golden = start_payments(RELEASE_0_6);
    let key_file = golden.test.get_path("cluster/members/1/client.key");
    let keys: ClientKeys = load_secret(&key_file).unwrap();
    save_secret(&key_file, &ClientKeys::from(keys.get_current().clone())).unwrap();
    // The other original and its return follow the key's rotation, and the creation time follows both.
    let send_copy = |amount| {
        let replacements = [
            ("E2E-1<", "E2E-12<"),
            ("TX-1<", "TX-12<"),
            ("0001<", "0012<"),
            ("<CreDtTm>2", "<CreDtTm>3"),
            ("100.00", amount),
        ];
        submit_altered_request(&golden.test, 1, "first-partial-return", &replacements)
    };
    assert_eq!(send_copy("100.00"), "RJCT AG01");
    assert_released_balances(&golden.test);
    assert!(send_copy("99.00").starts_with("ACSC"));
}
