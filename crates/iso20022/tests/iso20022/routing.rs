//! A bank's identifier leads to the member that the directory shows, on the open business date.

#![allow(clippy::unwrap_used, reason = "a failed setup fails the test")]

use pelham_iso20022::{Message, Reason, Routing, Transaction};
use pelham_types::{
    AccountId, AccountStatus, Configuration, Cutover, FaultBounds, development::DevelopmentNetwork,
};
use serde_json::json;

const HOUR_MS: u64 = 3_600_000;
/// 2027-01-04.
const DATE: u32 = 20_822;
const SIGNER: AccountId = AccountId(0);

/// Returns a network in which member 3 is removed. `entries` are sorted identifiers with their members.
fn build_configuration(entries: &[(&str, u16)]) -> Configuration {
    let bounds = FaultBounds::from_validator_count(4).unwrap();
    let network = DevelopmentNetwork::generate(bounds, &mut rand::rng());
    let mut configuration = Configuration::from_genesis(&network.genesis);
    configuration.members[3].status = AccountStatus::Removed;
    let entries = entries.iter().map(|(identifier, member)| {
        json!({"identifier": identifier, "name": "", "member": member, "first_date": 0,
               "last_date": null, "payment_limits": []})
    });
    configuration.directory = serde_json::from_value(entries.collect()).unwrap();
    configuration
}

fn parse_transaction(creditor_bic: &str, element: &str) -> Transaction {
    let text = format!(
        "<FICdtTrf><GrpHdr><MsgId>M</MsgId></GrpHdr><CdtTrfTxInf><PmtId><TxId>T</TxId></PmtId>\
         <IntrBkSttlmAmt Ccy='EUR'>5</IntrBkSttlmAmt>{element}\
         <Dbtr><FinInstnId><BICFI>BKAAZZ00</BICFI></FinInstnId></Dbtr>\
         <Cdtr><FinInstnId><BICFI>{creditor_bic}</BICFI></FinInstnId></Cdtr></CdtTrfTxInf></FICdtTrf>"
    );
    Message::parse(text.as_bytes()).unwrap().transactions.remove(0)
}

#[test]
fn an_entry_precedes_a_removed_account_and_a_members_bic_that_only_covers_it() {
    let configuration =
        build_configuration(&[("BKABZZ00", 2), ("BKABZZ00LON", 2), ("BKADZZ00", 1)]);
    let routing = Routing::new(&configuration, 0);
    for (bic, member, is_indirect) in [
        ("BKABZZ00LON", 2, true),
        ("bkabzz00lon", 2, true),
        ("BKABZZ00NYC", 1, false),
        ("BKABZZ00XXX", 1, false),
        ("BKABZZ00", 1, false),
        ("BKADZZ00", 1, true),
        ("BKADZZ00LON", 1, true),
    ] {
        let (actual, entry) = routing.parse_bank(bic).unwrap();
        assert_eq!((actual, entry.is_some()), (AccountId(member), is_indirect), "{bic}");
        assert_eq!(routing.find_participant(bic), entry, "{bic}");
        let payment = parse_transaction(bic, "").resolve_payment(routing, SIGNER).unwrap();
        assert_eq!(payment.creditor, actual, "{bic}");
    }
    assert_eq!(routing.parse_bank("index:3").unwrap().0, AccountId(3));
}

#[test]
fn a_number_is_refused_if_another_bank_has_it_after_leading_zeros() {
    let entries =
        [("002", 1), ("02", 2), ("021000021", 1), ("0777", 1), ("21000021", 2), ("777", 1)];
    let configuration = build_configuration(&entries);
    let routing = Routing::new(&configuration, 0);
    assert_eq!(routing.parse_bank("021000021").unwrap().0, AccountId(1));
    for (name, other) in [("21000021", "021000021"), ("777", "0777"), ("2", "002"), ("02", "002")] {
        let error = routing.parse_bank(name).unwrap_err();
        assert!(error.contains(&format!(" {other} ")), "{error}");
    }
}

#[test]
fn a_stated_date_starts_with_its_business_day() {
    let midnight_ms = u64::from(DATE) * 24 * HOUR_MS;
    let date = "<IntrBkSttlmDt>2027-01-04</IntrBkSttlmDt>";
    let timed = format!("{date}<SttlmTmReq><FrTm>01:00:00Z</FrTm></SttlmTmReq>");
    for (offset_hours, element, start_ms) in [
        (None, date, midnight_ms),
        (Some(-7), date, midnight_ms - 7 * HOUR_MS),
        (Some(2), date, midnight_ms),
        (Some(-7), &timed, midnight_ms + HOUR_MS),
    ] {
        let mut configuration = build_configuration(&[]);
        let build_cutover = |hours| Cutover { first_date: 0, offset_ms: hours * HOUR_MS as i32 };
        configuration.cutovers.extend(offset_hours.map(build_cutover));
        let mut transaction = parse_transaction("BKABZZ00", element);
        transaction.apply_cutovers(&configuration);
        let payment = transaction.resolve_payment(&configuration, SIGNER).unwrap();
        let check =
            |now_ms| transaction.check_conditions(&payment, SIGNER, now_ms).map_err(|x| x.reason);
        assert_eq!((check(start_ms - 1), check(start_ms)), (Err(Reason::InvalidDate), Ok(None)));
        assert_eq!(transaction.get_start_ms(), start_ms);
    }
}
