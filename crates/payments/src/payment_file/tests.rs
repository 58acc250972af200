use std::{io::Cursor, sync::LazyLock};

use pelham_iso20022::Payment;
use pelham_types::{
    Configuration, FaultBounds, derive_transfer_id, development::DevelopmentNetwork,
};

use super::*;

const HEADER: &str = "id,creditor,amount,currency\n";
const UUID: &str = "f75270bc-95b9-5d43-9db8-398fb8267a24";

static CONFIGURATION: LazyLock<Configuration> = LazyLock::new(|| {
    let bounds = FaultBounds::from_validator_count(13).unwrap();
    let mut configuration = Configuration::from_genesis(
        &DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis,
    );
    configuration.members[5].clearing_id = Some("000000004".into());
    configuration.members[2].bic = Some("BKABZZ00LON".into());
    configuration.members[7].bic = Some("BKACZZ00".into());
    configuration
});

/// Ignores the columns `note`, `a`, `b` and `c`, and sends `Name` and `Empfänger` as the payload.
fn check_bytes(bytes: impl Into<Vec<u8>>, has_intact_ids: bool) -> Result<Vec<CheckedRow>, String> {
    let mut columns = DeclaredColumns::default();
    let ignored = ["note", "a", "b", "c"].map(String::from);
    columns.declare_columns(&ignored, &["Name", "Empf\u{e4}nger"].map(String::from)).unwrap();
    let defaults = CheckOptions::new((&*CONFIGURATION).into(), AccountId(0));
    let options = CheckOptions { has_intact_ids, declared_columns: &columns, ..defaults };
    let file =
        PaymentFile::check(Cursor::new(bytes.into()), &options).map_err(|x| x.to_string())?;
    Ok(file.rows.iter_records().map(Result::unwrap).collect())
}

/// Accepts any id, like [`get_error`].
fn list_payments(bytes: impl Into<Vec<u8>>) -> Vec<Payment> {
    check_bytes(bytes, true).unwrap().iter().map(|row| row.payment).collect()
}

fn get_error(bytes: impl Into<Vec<u8>>) -> String {
    check_bytes(bytes, true).unwrap_err()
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
        ("B,13,1,EUR", "line 5: creditor \"13\" is not a member"),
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
fn no_payment_row_is_dropped() {
    const NOTE_HEADER: &str = "id,creditor,amount,currency,note\n";
    for (text, expected) in [
        (format!("A,1,5,EUR\n{HEADER}B,1,5,EUR\n"), "line 1: the row looks like a payment"),
        (format!("Title\nA,NOBANK00,5,EUR\n{HEADER}"), "line 2: the row looks like a payment"),
        (format!("EUR;5,50;BKABZZ00;A\n{HEADER}"), "line 1: the row looks like a payment"),
        (format!("\"Title\n{HEADER}A,1,5,EUR\"\n{HEADER}"), "line 3: the row looks like"),
        ("id,creditor,amount,currency,\"note\nA,1,5,EUR,x\"\n".into(), "EUR,x\"] are not"),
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
fn grouped_yen_are_accepted_unless_the_file_contradicts_the_grouping() {
    let rows = "A,BKABZZ00FRA,\"4,500\",JPY\nB,1,\"12,000\",JPY\nC,1,1.50,EUR\n";
    let payments = list_payments(format!("{HEADER}{rows}"));
    let values: Vec<_> = payments.iter().map(|item| (item.creditor.0, item.amount)).collect();
    assert_eq!(values, [(1, 4500), (1, 12_000), (1, 150)]);
    for rows in [
        "A,1,12.500.000,EUR\nB,1,1.50,EUR\n",
        "A,1,\"500,000\",JPY\nB,1,\"1250,500\",EUR\n",
        "A,1,4.500,JPY\nB,1,1.50,EUR\n",
    ] {
        assert!(get_error(format!("{HEADER}{rows}")).contains("decimal mark on line 3"), "{rows}");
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
fn the_operator_cannot_sign_a_file() {
    let options = CheckOptions::new((&*CONFIGURATION).into(), pelham_types::OPERATOR);
    let result = PaymentFile::check(Cursor::new(format!("{HEADER}A-1,1,5,EUR\n")), &options);
    assert!(result.err().unwrap().to_string().contains("the debtor is the operator"));
}

#[test]
fn any_id_but_a_uuid_or_a_text_id_needs_intact_ids() {
    let check_id = |id: &str, has_intact_ids| {
        let rows = check_bytes(format!("{HEADER}\"{id}\",1,5,EUR\n"), has_intact_ids)?;
        Ok::<_, String>(rows[0].payment.id)
    };
    for id in ["INV-2027-001", "R-1", "RENT-A", "Q1_2027/7", "JAN-2027", UUID, &UUID.to_uppercase()]
    {
        assert_eq!(check_id(id, false), Ok(derive_transfer_id(id)));
    }
    let rewritten = "42|0042|43100|46388.5|4711.0|1,234|202701070000012000|2017-12-31|01/05/27|1-1|\
                     Jan-27|02-JAN|03. Mrz|TRUE|-CHF 1.00|#NV|Err:502|<NA>|inv-1|INV1|INV-|INV--1";
    for id in rewritten.split('|').chain([UUID.replace('-', "").as_str()]) {
        let message = check_id(id, false).unwrap_err();
        assert!(message.contains(&format!("line 2: id {id:?} is ambiguous")), "{message}");
        assert!(message.contains("--intact-ids") && message.contains("Do not edit the id"));
        assert_eq!(check_id(id, true), Ok(derive_transfer_id(id)));
    }
}

/// The expected keys are the ids of guards that release 0.6.0 wrote.
#[test]
fn a_text_id_in_any_letter_case_has_the_released_key() {
    for (id, expected) in [
        ("inv-1", &["9bcf0ff3-b65b-84e0-a496-88f603bf2ba3"][..]),
        ("INV-1", &["9bcf0ff3-b65b-84e0-a496-88f603bf2ba3"]),
        ("INV-2", &["96702284-8f17-868e-a915-040faab036f5"]),
        (UUID, &[]),
    ] {
        let rows = check_bytes(format!("{HEADER}{id},1,5,EUR\n"), true).unwrap();
        let keys = Vec::from_iter(rows[0].to_transfer().keys.iter().map(TransferId::to_string));
        assert_eq!(keys, expected, "{id}");
    }
}

#[test]
fn every_further_column_must_be_declared_and_no_note_is_read() {
    for note in ["", "rent", "wait for CFO", "pay on Mar-10 10:00", "loan of 10 March 2012"] {
        let build_file =
            |names| format!("{note}\nid,creditor,amount,currency,{names}\nA-1,1,5,EUR,{note}\n");
        let message = get_error(build_file("Remark,IBAN"));
        assert!(message.contains(r#"["Remark", "IBAN"] are not declared"#), "{message}");
        assert_eq!(check_bytes(build_file(" NOTE ,note"), false).unwrap()[0].payload, b"");
    }
    assert!(get_error(format!(",{HEADER}0,A,1,5,EUR\n")).contains("--ignore-column \"column 1\""));
    assert_eq!(list_payments(format!(",{HEADER},A,1,5,EUR\n")).len(), 1);
    assert!(get_error([b"Empf\xe4nger,", HEADER.as_bytes()].concat()).contains("not UTF-8"));
    assert!(get_error(format!("name,NAME,{HEADER}")).contains("more than one name"));
}

#[test]
fn a_declaration_overrides_an_earlier_one_and_is_unambiguous() {
    let mut columns = DeclaredColumns::default();
    let mut declare_columns = |ignored: &str, payload: &str| {
        columns.declare_columns(&[ignored.into()], &[payload.into()]).map_err(|x| x.to_string())
    };
    assert!(declare_columns("iban", "IBAN").unwrap_err().contains("both as ignored"));
    assert!(declare_columns("Deadline", "iban").unwrap_err().contains("standard column"));
    declare_columns("column 1", "iban").and(declare_columns("IBAN", "name")).unwrap();
    let defaults = CheckOptions::new((&*CONFIGURATION).into(), AccountId(0));
    let input = Cursor::new(format!(",Name,iban,{HEADER}0,Bob,DE89,A-1,1,5,EUR\n"));
    let file = PaymentFile::check(input, &CheckOptions { declared_columns: &columns, ..defaults });
    assert_eq!(file.unwrap().list_declared_columns(), [&["column 1", "iban"][..], &["Name"]]);
}

#[test]
fn the_payload_has_the_declared_columns_in_a_fixed_format() {
    let expected = "{\"empf\u{e4}nger\":\"\",\"name\":\"Zo\u{eb} \\\"Z\\\"\\nLtd\"}";
    for (names, values, expected) in [
        ("Name,Empf\u{e4}nger", "\"Zo\u{eb} \"\"Z\"\"\nLtd\",", expected),
        ("EMPFA\u{308}NGER,note, name", ",x,\" Zoe\u{308} \"\"Z\"\"\r\nLtd\"", expected),
        ("payload,name", "rent,007", r#"{"name":"007","payload":"rent"}"#),
        ("payload,note", "rent,007", "rent"),
    ] {
        let rows = check_bytes(format!("{names},{HEADER}{values},A-1,1,5,EUR\n"), false).unwrap();
        assert_eq!(String::from_utf8_lossy(&rows[0].payload), expected);
    }
    let name = "x".repeat(pelham_types::MAX_PAYLOAD_BYTES);
    assert!(get_error(format!("name,{HEADER}{name},A,1,5,EUR\n")).contains("the limit is 65536"));
}

/// Each column is last in turn, with each of its values. The first row establishes a decimal point.
#[test]
fn no_prefix_of_a_file_has_a_payment_that_the_file_lacks() {
    let text_id = format!("{}-2", UUID.to_uppercase());
    let amounts =
        "98765.40 1250 12,500.00 12.500,00 12.500.000 1.25050E+03 1'250.50 12.50EUR".split(' ');
    let columns = [
        ("id", vec!["ORDER-A418", "\"ORDER-A418\"", UUID, &text_id]),
        ("creditor", vec!["12", "index:12", "BKABZZ00LON"]),
        ("amount", amounts.collect()),
        ("currency", vec!["EUR"]),
        ("deadline", vec!["2027-01-04T17:00:00+05:30", "2027-01-04T17:00:00Z"]),
        ("payload", vec!["rent", "\"a\"\"b\nc\""]),
        ("name", vec!["Bob"]),
        ("note", vec!["x"]),
    ];
    let mut file_count = 0;
    for ((last_name, last_values), delimiter) in columns.iter().flat_map(|x| [(x, ";"), (x, ",")]) {
        let others = || columns.iter().filter(|column| column.0 != *last_name);
        let names = String::from_iter(others().map(|column| format!("{}{delimiter}", column.0)));
        let values =
            String::from_iter(others().map(|column| format!("{}{delimiter}", column.1[0])));
        let first_row = format!("{values}{}", last_values[0]).replace("A418", "FIRST");
        for (value, has_intact_ids) in last_values.iter().flat_map(|x| [(x, false), (x, true)]) {
            let text = format!("{names}{last_name}\r\n{first_row}\r\n{values}{value}\r\n");
            let Ok(expected) = check_bytes(&*text, has_intact_ids) else { continue };
            for prefix in (0..text.len()).map(|length| &text[..length]) {
                let rows = check_bytes(prefix, has_intact_ids).unwrap_or_default();
                assert!(expected.starts_with(&rows), "{prefix:?} gives {rows:?}");
            }
            file_count += 1;
        }
    }
    // Two amounts have a delimiter, and `12.500.000` contradicts the first row.
    assert_eq!(file_count, 80);
}

#[test]
fn a_tombstone_makes_a_last_row_ambiguous_only_if_it_names_another_bank() {
    for (identifier, is_accepted) in
        [("BKADZZ00", true), ("BKADZZ00123", true), ("BKADZZ00-OTHER", false)]
    {
        let tombstone = pelham_types::DirectoryEntry {
            identifier: identifier.into(),
            name: String::new(),
            member: AccountId(2),
            first_date: u32::MAX,
            last_date: Some(0),
            payment_limits: Vec::new(),
        };
        let mut configuration = CONFIGURATION.clone();
        configuration.directory =
            borsh::from_slice(&borsh::to_vec(&vec![tombstone]).unwrap()).unwrap();
        let options = CheckOptions::new((&configuration).into(), AccountId(0));
        let file = Cursor::new(b"id,amount,currency,creditor\nA-1,5,EUR,BKADZZ00".to_vec());
        assert_eq!(PaymentFile::check(file, &options).is_ok(), is_accepted, "{identifier}");
    }
}

#[test]
fn a_last_row_without_a_line_end_is_refused_only_if_it_may_be_truncated() {
    let amount_header = "id,creditor,currency,amount\n";
    for (text, is_accepted) in [
        (format!("{HEADER}A-1,1,5,EUR"), true),
        (format!("{amount_header}A-1,1,EUR,1250.50"), true),
        (format!("{amount_header}A-1,1,EUR,1250.5"), false),
        (format!("{amount_header}A-1,1,EUR,5 €"), true),
        (format!("{amount_header}A-1,1,JPY,\"45\""), true),
        (format!("{amount_header}A-1,1,JPY,45"), false),
        (format!("{amount_header}A-1,1,EUR,12.50"), false),
        (format!("{amount_header}A-0,1,EUR,1.00\nA-1,1,EUR,12.50"), true),
        (format!("creditor,amount,currency,id\n1,5,EUR,{UUID}"), true),
        ("creditor,amount,currency,id\n1,5,EUR,A-1".into(), false),
        ("id,amount,currency,creditor\nA-1,5,EUR,BKADZZ00".into(), true),
        ("id,amount,currency,creditor\nA-1,5,EUR,1".into(), false),
        ("id,creditor,currency,amount,note\nA-1,1,EUR,5,ren".into(), true),
        ("id,creditor,amount,currency,note\nA-1,1,5,EUR".into(), true),
        ("id,creditor,amount,currency,deadline\nA-1,1,5,EUR".into(), false),
        ("id,creditor,amount,currency,deadline\nA-1,1,5,EUR,2027-01-04T17:00+01:00".into(), true),
        (format!("{HEADER}A-1,1,5,E"), false),
    ] {
        match check_bytes(&*text, false) {
            Ok(_) => assert!(is_accepted, "{text}"),
            Err(message) => assert!(!is_accepted && message.contains("truncated"), "{message}"),
        }
    }
}

#[test]
fn a_total_or_a_comment_is_no_payment_with_any_ids() {
    let rows = "INV-1,BKABZZ00,100,EUR\nINV-2,BKACZZ00,250.50,EUR\n";
    for (text, expected) in [
        (format!("{rows}Total,2,350.50,EUR\n"), "line 4: the row looks like a total"),
        (format!("{rows}GRAND-TOTAL,2,999,EUR\n"), "line 4: the row looks like a total"),
        (format!("{rows}RUN-9,2,350.50,EUR\n"), "line 4: the row looks like a total"),
        (format!("{rows}Razem,BKABZZ00,350.50,EUR\n"), "line 4: the row looks like a total"),
        (
            format!("{rows}Razem,BKABZZ00,350.50,EUR\nINV-3,1,5,EUR\n"),
            "line 4: the row looks like a total",
        ),
        (format!("{rows}9,2,350.50,EUR\n"), "line 4: the row looks like a total"),
        (format!("H,2,350.50,EUR\n{rows}"), "line 2: the row looks like a total"),
        ("A-1,1,5,EUR\nTOTAL-2027-01,1,5,EUR\n".into(), "line 3: the row looks like a total"),
        (format!("{rows}INV-3,BKABZZ00,350.50,EUR\n"), "line 4: the amount is the sum"),
        (format!("INV-0,BKABZZ00,350.50,EUR\n{rows}"), "line 2: the amount is the sum"),
        (format!("{rows},,350.50,\n"), "line 4: id is empty"),
        (format!("{rows}# INV-4,1,5,EUR\n"), "line 4: the row looks commented out"),
        (format!("{rows}// INV-4,1,5,EUR\n"), "line 4: the row looks commented out"),
    ] {
        for has_intact_ids in [false, true] {
            let message = check_bytes(format!("{HEADER}{text}"), has_intact_ids).unwrap_err();
            assert!(message.contains(expected), "{message:?} lacks {expected:?}");
        }
    }
    assert_eq!(list_payments(format!("{HEADER}TOTAL-1,1,5,EUR\nTOTAL-2,1,5,EUR\n")).len(), 2);
    let message = check_bytes(format!("{HEADER}{rows}//INV-4,1,5,EUR\n"), false).unwrap_err();
    assert!(message.contains("line 4: the row looks commented out"), "{message}");
    assert!(get_error(format!("note,{HEADER}#rent,A,1,5,EUR\n")).contains("commented out"));
    for row in ["INV-3,BKABZZ00,350.50,USD", "TOTAL-7,BKABZZ00,5,EUR", "rent,2,5,EUR"] {
        assert_eq!(list_payments(format!("{HEADER}{rows}{row}\n")).len(), 3, "{row}");
    }
}

#[test]
fn a_total_of_several_currencies_or_a_subtotal_is_no_payment() {
    let mixed = "INV-1,BKABZZ00,1250.50,EUR\nINV-2,BKABZZ00,400,JPY\nINV-3,BKABZZ00,100,EUR\n";
    let section = "INV-1,BKABZZ00,100.10,EUR\nINV-2,BKABZZ00,250.25,EUR\n";
    let (single, other) = ("A-1,BKADZZ00,7,EUR\nA-2,BKADZZ00,7,EUR\n", "B-1,BKAEZZ00,9,EUR\n");
    for (text, expected) in [
        (format!("{mixed}TOTAL-20270110,3,1750.50,EUR\n"), "line 5: the row looks like a total"),
        (format!("RUN-1,3,1750.50,EUR\n{mixed}"), "line 2: the row looks like a total"),
        (format!("{mixed}INV-4,BKABZZ00,1750.50,EUR\n"), "line 5: the amount is the sum"),
        (format!("{section}S-1,BKABZZ00,350.35,EUR\n{other}"), "line 4: the amount is the sum"),
        (format!("{single}{section}S-1,BKABZZ00,350.35,EUR\n"), "line 6: the amount is the sum"),
        (format!("{single}{other}SUBTOTAL-2,BKAEZZ00,9,EUR\n"), "line 5: the row looks like a"),
    ] {
        let text = format!("{HEADER}{text}");
        let message = get_error(&*text);
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
        let defaults = CheckOptions::new((&*CONFIGURATION).into(), AccountId(0));
        let options = CheckOptions { may_have_totals: false, ..defaults };
        let is_accepted = PaymentFile::check(Cursor::new(text), &options).is_ok();
        assert_eq!(is_accepted, expected.ends_with("the sum"), "{expected}");
    }
    let equal_rows = String::from_iter((0..50).map(|index| format!("A-{index},1,5,EUR\n")));
    assert_eq!(list_payments(format!("{HEADER}{equal_rows}")).len(), 50);
}

#[test]
fn a_comma_in_an_earlier_column_does_not_shift_its_digits_into_the_amount() {
    let build_file = |values| format!("id,creditor,currency,note,amount,a,b\nA,1,EUR,{values}\n");
    for values in [
        "1,250.50,980.00",
        "12,50,980.00,rent",
        "1,250,000.50,980",
        "$1,250.50,980",
        "USD 1,250.50,980",
        "-1,250,980",
    ] {
        assert!(get_error(build_file(values)).contains("line 2: the note may be"), "{values}");
    }
    for values in
        ["\"1,250.50\",980", "1250.50,980,4711", "rent,980,4711", "INV-12,980,4711", "1,980,x"]
    {
        assert_eq!(list_payments(build_file(values))[0].amount, 98_000, "{values}");
    }
}

#[test]
fn ids_that_differ_only_in_notation_share_a_key() {
    let list_keys = |id: &str| {
        let rows = check_bytes(format!("{HEADER}\"{id}\",1,5,EUR\n"), true).unwrap();
        rows[0].to_transfer().keys
    };
    let classes: [&[&str]; _] = [
        &["42", "0042", "+0042", "42.00", "42,0"],
        &["01.10", "1,1"],
        &["1234567", "1 234 567", "1.234.567", "1,234,567.00", "1’234’567"],
        &["1250", "1.250", "1,250"],
        &["true", "TRUE"],
        &["inv7", "INV7"],
        &["420"],
        &["-42"],
        &["INV07"],
    ];
    let ids = classes.iter().enumerate().flat_map(|(index, x)| x.iter().map(move |id| (index, id)));
    for (index, id) in ids.clone() {
        for (other_index, other_id) in ids.clone() {
            let is_shared = list_keys(id).iter().any(|key| list_keys(other_id).contains(key));
            assert_eq!(is_shared, index == other_index, "{id} and {other_id}");
        }
    }
}

/// With `has_intact_ids`, nothing relates a date to the serial number that a spreadsheet saves for it.
#[test]
fn an_intact_id_that_was_rewritten_as_a_date_has_another_key() {
    let rows = check_bytes(format!("{HEADER}JAN-2027,1,5,EUR\nJan-27,1,5,EUR\n"), true).unwrap();
    assert_ne!(rows[0].to_transfer().keys, rows[1].to_transfer().keys);
}

/// The whole file is refused for its unquoted comma, but its prefix is a valid row with a trailing delimiter.
#[test]
fn known_issue_a_file_that_ends_at_the_comma_of_an_unquoted_amount_pays_a_part() {
    let prefix = "id,creditor,currency,amount\nA-1,1,EUR,1,";
    assert!(get_error(format!("{prefix}250.50\n")).contains("double quotes"));
    assert_eq!(list_payments(prefix)[0].amount, 100);
}
