use std::{io::Cursor, sync::LazyLock};

use pelham_iso20022::Payment;
use pelham_types::{FaultBounds, development::DevelopmentNetwork};

use super::*;

const HEADER: &str = "id,creditor,amount,currency\n";

static CONFIGURATION: LazyLock<Configuration> = LazyLock::new(|| {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    let mut configuration = Configuration::from_genesis(
        &DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis,
    );
    configuration.members[5].clearing_id = Some("000000004".into());
    configuration
});

fn check_bytes(bytes: impl Into<Vec<u8>>) -> Result<PaymentFile, FileError> {
    let options = CheckOptions {
        configuration: &CONFIGURATION,
        signer: AccountId(0),
        decimal_mark: None,
        has_intact_ids: false,
        ignored_columns: &["note".into(), "VALUE DATE".into()],
    };
    PaymentFile::check(Cursor::new(bytes.into()), &options)
}

fn list_payments(bytes: impl Into<Vec<u8>>) -> Vec<Payment> {
    check_bytes(bytes).unwrap().rows.iter_records().map(|row| row.unwrap().payment).collect()
}

fn get_today() -> jiff::civil::Date {
    jiff::Timestamp::now().to_zoned(jiff::tz::TimeZone::UTC).date()
}

fn get_error(bytes: impl Into<Vec<u8>>) -> String {
    check_bytes(bytes).err().expect("the file is invalid").to_string()
}

#[test]
fn every_way_of_saving_gives_the_same_payments() {
    let plain = format!("{HEADER}A-1,1,1250.50,EUR\nA-2,2,4500,JPY\n");
    let expected = list_payments(plain.clone());
    let values: Vec<_> = expected.iter().map(|item| (item.creditor.0, item.amount)).collect();
    assert_eq!(values, [(1, 125_050), (2, 4500)]);
    let utf16 = format!("\u{feff}{}", plain.replace(',', "\t"));
    let variants: [Vec<u8>; _] = [
        format!("\u{feff}{}", plain.replace('\n', "\r\n")).into(),
        plain.replace('\n', "\r").into(),
        plain.trim_end().into(),
        plain.replace('\n', ",\n").into(),
        plain.replace("A-2", &format!("{HEADER}A-2")).into(),
        utf16.encode_utf16().flat_map(u16::to_le_bytes).collect(),
        "sep=;\nPayments, January\n\n Currency ;AMOUNT;Creditor;ID\neur;1.250,50;bkabzz00;A-1\n\
         ;;;\n\nJPY;4 500; 900000002 ; A-2\n"
            .into(),
        b"id,note,creditor,amount,currency\nA-1,M\xfcller,1,\"1,250.50\",EUR\nA-2,\"a\nb\",2,4500,JPY"
            .into(),
    ];
    for variant in variants {
        assert_eq!(list_payments(variant.clone()), expected, "{}", variant.escape_ascii());
    }
}

#[test]
fn the_composition_of_accents_does_not_change_an_id() {
    let text = format!("{HEADER}caf\u{e9},1,1,EUR\ncafe\u{301},1,1,EUR\n");
    assert!(get_error(text).contains("line 3: the id repeats line 2"));
}

#[test]
fn an_invalid_row_names_its_line_and_value() {
    for (row, expected) in [
        ("B,1,1.000,EUR", "line 5: amount \"1.000\" is ambiguous"),
        ("B,1,12,50,EUR", "line 5: the row has 5 fields"),
        ("B,1,1.2345,EUR", "line 5: amount \"1.2345\" has more than the 2 decimal digits"),
        ("B,1,0,EUR", "line 5: the amount is 0"),
        ("B,1,1,CHF", "line 5: currency CHF is not settled"),
        ("B,9,1,EUR", "line 5: creditor \"9\" is not a member"),
        ("B,0,1,EUR", "line 5: the creditor is member 0"),
        ("B,4,1,EUR", "line 5: creditor \"4\" may be the clearing id 000000004"),
        ("1.23457E+11,1,1,EUR", "line 5: id \"1.23457E+11\" has lost digits"),
        (",,100.00,", "line 5: id is empty"),
        ("A,1,1,EUR", "line 5: the id repeats line 3"),
        ("\"B,1,1,EUR\nC,1,1,EUR", "line 5: the row has an unclosed double quote"),
    ] {
        for line_end in ["\n", "\r\n", "\r"] {
            let text = format!("Title\n{HEADER}A,1,1,EUR\n\n{row}\n").replace('\n', line_end);
            let message = get_error(text);
            assert!(message.contains(expected), "{message:?} lacks {expected:?}");
        }
    }
}

#[test]
fn an_unquoted_decimal_comma_in_the_last_columns_is_not_truncated() {
    for text in [
        "id,creditor,currency,amount\nA,1,EUR,12,50\n",
        "id,creditor,currency,amount,\nA,1,EUR,12,50\n",
        "id,creditor,currency,amount,note\nA,1,EUR,12,50,\n",
    ] {
        assert!(get_error(text).contains("double quotes"), "{text}");
    }
}

#[test]
fn unusable_files_are_refused() {
    for (text, expected) in [
        (String::new(), "no header row"),
        ("id;creditor;sum;currency\n".into(), "has the columns amount;"),
        ("id,creditor,amount,currency,Amount\n".into(), "more than one amount"),
        (format!("{HEADER}A,1,5,EUR{}x\n", ",".repeat(1024)), "more than 1024 fields"),
        ("id,transfer_id,creditor,amount,currency\n".into(), "outcomes file"),
        ("id,debtor,creditor,amount,currency\nA,2,1,1,EUR".into(), "not the signing member"),
        (format!("{HEADER}{}", "x".repeat(2 << 20)), "line 2: the row has an unclosed"),
        (format!("{HEADER}{}", "A,1,x,EUR\n".repeat(25)), "line 21: amount"),
        (format!("{HEADER}{}", "A,1,x,EUR\n".repeat(25)), "and 5 more"),
    ] {
        let message = get_error(text);
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
}

#[test]
fn an_amount_that_a_comma_may_have_split_is_refused_at_any_row_width() {
    for text in [
        "id,creditor,currency,amount,note\nA1,1,EUR,1,250.50\n",
        "id,creditor,currency,amount,note\nA1,1,EUR,12,50\n",
        "id,creditor,currency,amount,note\nA1,1,EUR,1,250.505\n",
        "id,creditor,currency,amount,note\nA1,1,JPY,1,250.50\n",
        "id,creditor,currency,amount,payload\nA1,1,JPY,4,500\n",
        "id,creditor,currency,amount,a,b,c\nA1,1,JPY,1,25,000,rent\n",
        "id,creditor,currency,amount,a,b\nA1,1,EUR,€1,250.50,rent\n",
        "id,currency,amount,creditor,note\nA1,EUR,12,3,1\n",
        "creditor,currency,amount,id,note\n1,EUR,1,250.50,A1\n",
    ] {
        assert!(get_error(text).contains("line 2: the amount may be"), "{text}");
    }
    for text in [
        "id,creditor,currency,amount,note\nA1,1,EUR,\"1\",250.50\n",
        "id,creditor,currency,amount,note\nA1,1,EUR,1.00,250\n",
        "id,creditor,currency,amount,note\nA1,1,EUR,1,2027-01-07\n",
        "id;creditor;currency;amount;note\nA1;1;EUR;1;250.50\n",
        "id,amount,creditor,currency\nA1,1,2,EUR\n",
    ] {
        assert_eq!(list_payments(text)[0].amount, 100, "{text}");
    }
}

#[test]
fn no_payment_row_is_dropped() {
    const NOTE_HEADER: &str = "id,creditor,amount,currency,note\n";
    for (text, expected) in [
        (format!("A,1,5,EUR\n{HEADER}B,1,5,EUR\n"), "line 1: the row looks like a payment"),
        (format!("Title\nA,NOBANK00,5,EUR\n{HEADER}"), "line 2: the row looks like a payment"),
        (format!("EUR;5,50;BKABZZ00;A\n{HEADER}"), "line 1: the row looks like a payment"),
        (format!("\"Title\n{HEADER}A,1,5,EUR\"\n{HEADER}"), "line 3: the row looks like"),
        ("id,creditor,amount,currency,\"note\nA,1,5,EUR,x\"\n".into(), "line 2: the row looks"),
        (format!("{NOTE_HEADER}A,1,5,EUR,\"x\nB,1,5,EUR,y\nC,1,5,EUR,12\"\n"), "on line 3"),
        (format!("{NOTE_HEADER}A,1,5,EUR,\"x\nB,1,5,EUR,\"y\"\n"), "on line 3"),
        (format!("note,{HEADER}\"x,A,1,5,EUR\ny\",B,1,5,EUR\n"), "on line 3"),
        (format!("{HEADER}A,1,\"12\"5,EUR\n"), "field 3 has text after its closing quote"),
    ] {
        let message = get_error(text);
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
    let titles = "Payments,January,2027\nTotal,,10.00,EUR\nDebtor,0\n";
    let text =
        format!("{titles}{NOTE_HEADER}A,1,5,EUR,\"a, \"\"b\"\"\n5 EUR\" \nB,1,5,EUR,12\" pipe");
    assert_eq!(list_payments(text).len(), 2);
}

#[test]
fn a_title_with_a_future_date_stops_the_file() {
    let format_file = |date| format!("Payments\nvalue date: {date}\n{HEADER}B,1,5,EUR\n");
    let message = get_error(format_file("2099-06-30"));
    assert!(
        message.contains("line 2: ") && message.contains("future date 2099-06-30"),
        "{message}"
    );
    assert_eq!(list_payments(format_file("2020-06-30")).len(), 1);
}

#[test]
fn ids_that_a_spreadsheet_rewrote_are_refused() {
    for id in
        ["202701070000012000", "1234567890123450", "4711.0", "\"1,234,567\"", "02-Jan", "Mar-27"]
    {
        let text = format!("{HEADER}{id},1,5,EUR\n202701070000012346,1,5,EUR\n");
        assert!(get_error(text.clone()).contains("by a spreadsheet"), "{id}");
        let options = CheckOptions {
            ignored_columns: &[],
            configuration: &CONFIGURATION,
            signer: AccountId(0),
            decimal_mark: None,
            has_intact_ids: true,
        };
        assert!(PaymentFile::check(Cursor::new(text), &options).is_ok());
    }
    let ids = (2_027_010_700_000_000_u64..).take(30).map(|id| id.to_string());
    let others = ["202701070000012345", "100000000000000", "0000001234567890000", "2027.001"];
    let rows: String = ids.chain(others.map(String::from)).map(|id| id + ",1,5,EUR\n").collect();
    assert_eq!(list_payments(format!("{HEADER}{rows}")).len(), 34);
}

#[test]
fn grouped_yen_are_accepted_unless_the_file_contradicts_the_grouping() {
    let rows = "A,BKABZZ00FRA,\"4,500\",JPY\nB,1,\"12,000\",JPY\nC,1,1.50,EUR\n";
    let payments = list_payments(format!("{HEADER}{rows}"));
    let values: Vec<_> = payments.iter().map(|item| (item.creditor.0, item.amount)).collect();
    assert_eq!(values, [(1, 4500), (1, 12_000), (1, 150)]);
    for rows in ["A,1,\"500,000\",JPY\nB,1,\"1250,500\",EUR\n", "A,1,4.500,JPY\nB,1,1.50,EUR\n"] {
        assert!(get_error(format!("{HEADER}{rows}")).contains("decimal mark on line 3"), "{rows}");
    }
}

#[test]
fn ignored_columns_are_listed() {
    let file = check_bytes("id,Value Date,,creditor,amount,currency,payload,\nA,x,,1,5,EUR\n");
    assert_eq!(file.unwrap().get_ignored_columns(), ["Value Date", "column 3"]);
}

#[test]
fn the_operator_cannot_sign_a_file() {
    let signer = pelham_types::OPERATOR;
    let options = CheckOptions {
        ignored_columns: &[],
        configuration: &CONFIGURATION,
        signer,
        decimal_mark: None,
        has_intact_ids: false,
    };
    let result = PaymentFile::check(Cursor::new(format!("{HEADER}A,1,5,EUR\n")), &options);
    assert!(result.err().unwrap().to_string().contains("the debtor is the operator"));
}

#[test]
fn a_split_amount_is_refused_whatever_label_or_sign_follows_it() {
    for values in [
        "EUR,1,250.50-",
        "EUR,1,250.-",
        "EUR,1,250.50 eur",
        "EUR,1,250.50 USD",
        "EUR,1,250.50 CR",
        "EUR,1,250.50;",
        "EUR,1,250.50 euros",
        "EUR,12,50 eur",
        "JPY,4,500円",
        "JPY,4,500 yen",
        "EUR,12,50 net",
        "EUR,1, 250.50",
        "EUR,100,12 Main St",
    ] {
        let message = get_error(format!("id,creditor,currency,amount,note\nA,1,{values}\n"));
        assert!(message.contains("line 2: the amount may be"), "{values}");
    }
    for note in ["\"12 Main St\"", "07.01.2027", "1234 Main St", "10:30", "000.5.1", "0"] {
        let text = format!("id,creditor,currency,amount,note\nA,1,EUR,100,{note}\n");
        assert_eq!(list_payments(text)[0].amount, 10_000, "{note}");
    }
    assert_eq!(list_payments("id,creditor,currency,amount,debtor\nA,1,JPY,45,0\n")[0].amount, 45);
}

#[test]
fn an_invalid_payment_above_the_header_is_not_a_title() {
    for row in [",1,5,EUR", "A,1,,EUR", "A,NOBANK00,5.00,CHF"] {
        let message = get_error(format!("{row}\n{HEADER}B,1,5,EUR\n"));
        assert!(message.contains("line 1: the row looks like a payment"), "{row}");
    }
    for title in ["Total,,5,EUR", ",,5,EUR", "Sum,2,10.00", "Report,January,2027,Treasury"] {
        assert_eq!(list_payments(format!("{title}\n{HEADER}B,1,5,EUR\n")).len(), 1, "{title}");
    }
}

#[test]
fn ids_that_a_spreadsheet_rewrote_are_refused_in_any_locale() {
    for id in [
        "202.701.070.000.012.000",
        "202 701 070 000 012 000",
        "202'701'070'000'012'000",
        "-202701070000012000",
        "+202701070000012000",
        "02. Jan",
        "02-jan",
        "Jan 27",
        "2-Jan-27",
        "1/2/2027",
        "01.02.2027",
        "01/05/27",
        "06.01.27",
        "5-1-2027",
        "03. Mrz",
        "gen-27",
        "1/5/2027 10:00",
        "<NA>",
        "\"#NV\"",
        "\"#SPILL!\"",
        "Err:502",
    ] {
        assert!(get_error(format!("{HEADER}{id},1,5,EUR\n")).contains("by a spreadsheet"), "{id}");
    }
    for id in [
        "123.456.789",
        "2027-01-07",
        "2027/01/15",
        "17/345/2027",
        "JAN-0001",
        "Jan-27-rent",
        "1-2",
        "12-ABC",
        "OUT-1",
        "GEN-01",
    ] {
        assert_eq!(list_payments(format!("{HEADER}{id},1,5,EUR\n")).len(), 1, "{id}");
    }
}

#[test]
fn a_comma_before_three_zeros_is_ambiguous_in_a_file_with_semicolons() {
    let text = "id;creditor;amount;currency\nA;1;450,000;JPY\n";
    assert!(get_error(text).contains("line 2: amount \"450,000\" is ambiguous"));
    for (text, expected) in [
        (format!("{text}B;1;1.50;EUR\n"), 450_000),
        (text.replace(';', "\t"), 450_000),
        (text.replace(",000", ",500"), 450_500),
    ] {
        assert_eq!(list_payments(text)[0].amount, expected);
    }
}

#[test]
fn an_unread_column_that_may_hold_a_condition_stops_the_file() {
    let build_file = |name: &str, value: &str| {
        format!("id,creditor,amount,currency,{name},memo\nA,1,5,EUR,\nB,1,5,EUR,{value}\n")
    };
    for (name, value) in [
        ("value_date", "2027-06-30"),
        ("ExecutionDate", "46568"),
        ("Status", "7"),
        ("on hold", "x"),
        ("Fälligkeit", "morgen"),
        ("päivä", "30.06.2027"),
        ("x", "T+2"),
        ("CdtDbtInd", "CRDT"),
        ("状態", "取消"),
        ("approved_by", ""),
    ] {
        let message = get_error(build_file(name, value));
        assert!(message.contains(&format!("otherwise: {name:?};")), "{message}");
    }
    for (name, value) in [
        ("remark", "20270630"),
        ("remark", "20990318"),
        ("remark", &format!("pay on {}0207", get_today().year() + 1)),
        ("remark", "20270207T100000Z"),
        ("remark", "20270207 1000"),
        ("remark", "07-Feb 10h"),
        ("remark", "30.06.2099"),
        ("remark", "6/30/2027 10:00"),
        ("remark", "2027-06-30T10:00:00Z"),
        ("remark", "Cancelled by customer 7"),
        ("remark", "do not pay"),
        ("remark", "do not pay yet"),
        ("remark", "Don't send before 9"),
        ("remark", "30.06.28"),
        ("remark", "6/30/28"),
        ("remark", "30-06-2028"),
        ("remark", "30 June 2028"),
        ("remark", &format!("pay on 30.06.{}", get_today().year() + 1)),
        ("", "x"),
    ] {
        let message = get_error(build_file(name, value));
        assert!(message.contains(&format!("({value:?} on line 3)")), "{message}");
    }
    for (name, value) in [
        ("", ""),
        ("Value Date", "2027-06-30"),
        ("account holder", "No Limits Ltd"),
        ("mandate", "M-1"),
        ("cost center", "20271399"),
        ("description", "rent until 2026-06-30"),
        ("description", "rent June 2099"),
        ("account", "20-10-99 12345678"),
        ("invoice", "INV-20990115"),
    ] {
        assert_eq!(list_payments(build_file(name, value)).len(), 2);
    }
}

#[test]
fn the_error_for_an_ambiguous_note_names_the_date() {
    let date = get_today() + jiff::Span::new().days(30);
    for prefix in ["pay at", "Fee of €", "a note that is longer than its quotation in the error,"]
    {
        let note = format!("{prefix} {}", date.strftime("%d.%m."));
        let message = get_error(format!("remark,{HEADER}\"{note}\",A-1,1,5,EUR\n"));
        let expected = format!("a number or the upcoming date {};", date.strftime("%-d %B"));
        assert!(message.contains(&expected) && message.contains("--ignore-column"), "{message}");
        assert_eq!(list_payments(format!("note,{HEADER}\"{note}\",A-1,1,5,EUR\n")).len(), 1);
    }
}

#[test]
fn a_total_or_a_comment_is_no_payment() {
    let rows = "INV-1,BKABZZ00,100,EUR\nINV-2,BKACZZ00,250.50,EUR\n";
    for (text, expected) in [
        (format!("{rows}Total,2,350.50,EUR\n"), "line 4: the row looks like a total"),
        (format!("{rows}Total,2,999,EUR\n"), "line 4: the row looks like a total"),
        (format!("{rows}9,2,350.50,EUR\n"), "line 4: the row looks like a total"),
        (
            format!("{rows}Razem,BKABZZ00,350.50,EUR\nINV-3,1,5,EUR\n"),
            "line 4: the row looks like a total",
        ),
        (format!("H,2,350.50,EUR\n{rows}"), "line 2: the row looks like a total"),
        (format!("{rows}# INV-4,1,5,EUR\n"), "line 4: the row looks commented out"),
        (format!("{rows}//INV-4,1,5,EUR\n"), "line 4: the row looks commented out"),
        (format!("{rows}\"#INV-4\",1,5,EUR\n"), "line 4: id \"#INV-4\" looks commented out"),
    ] {
        let message = get_error(format!("{HEADER}{text}"));
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
    assert!(get_error(format!("{HEADER}A-1,1,5,EUR\nTotal 2027-01,1,5,EUR\n")).contains("total"));
    assert_eq!(list_payments(format!("{HEADER}TOTAL-1,1,5,EUR\nTOTAL-2,1,5,EUR\n")).len(), 2);
    assert!(get_error(format!("note,{HEADER}#rent,A,1,5,EUR\n")).contains("commented out"));
    for row in ["INV-3,BKABZZ00,350.50,EUR", "TOTAL-7,BKABZZ00,5,EUR", "rent,2,5,EUR"] {
        assert_eq!(list_payments(format!("{HEADER}{rows}{row}\n")).len(), 3, "{row}");
    }
}

#[test]
fn a_date_serial_is_refused_unless_the_file_has_other_numbers_of_five_digits() {
    let serial = (get_today() - jiff::civil::date(1899, 12, 30)).get_days();
    let text = format!("{HEADER}{serial},1,5,EUR\n{},1,5,EUR\n", serial + 1);
    assert!(get_error(text.clone()).contains("line 3: id"));
    assert_eq!(list_payments(text + "12345,1,5,EUR\n").len(), 3);
}

#[test]
fn a_row_that_repeats_another_with_a_respelled_id_is_refused() {
    let message = get_error(format!("{HEADER}0042,1,5,EUR\n42,1,5,EUR\n"));
    assert!(message.contains("line 3: the row repeats line 2 with another spelling"), "{message}");
    assert_eq!(list_payments(format!("{HEADER}0042,1,5,EUR\n42,1,6,EUR\n")).len(), 2);
}
