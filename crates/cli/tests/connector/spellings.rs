//! The same payment through the CLI, CSV, XML and HTTP has one id and settles once.
//!
//! Each case spells one payment's id, creditor and amount independently for each interface, and
//! sends it through all four in a random order. An interface may refuse a spelling, but may not
//! give it another meaning.

use std::{cell::Cell, fs};

use pelham_types::IdElement;
use pelham_types::{TransferId, derive_transfer_id};
use proptest::{
    prelude::*,
    test_runner::{Config, TestRunner},
};
use serde_json::{Value, json};

use crate::{
    PACS008, UETR,
    files::{read_file, select_columns},
    process::TestConnector,
    support::{CommandResult, OPENING_BALANCE, TestCluster},
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Interface {
    Cli,
    Csv,
    Xml,
    Http,
}

#[derive(Clone, Debug)]
struct Spelling {
    id: String,
    creditor: &'static str,
    amount: String,
}

#[derive(Debug)]
struct Case {
    /// The spelling that every interface must accept.
    canonical: Spelling,
    currency: &'static str,
    minor_units: i64,
    attempts: Vec<(Interface, Spelling)>,
}

const INTERFACES: [Interface; 4] =
    [Interface::Cli, Interface::Csv, Interface::Xml, Interface::Http];
const CREDITORS: [&str; 6] =
    ["BKABZZ00", "bkabzz00", "BKABZZ00XXX", "BKABZZ00FRA", "900000001", "1"];
const PADDINGS: [&str; 7] = [" ", "\t", "\r", "\u{a0}", "\u{200b}", "\u{feff}", "\u{3000}"];

/// Returns the canonical spelling first.
fn list_id_spellings(uuid: TransferId, is_reference: bool) -> Vec<String> {
    let mut spellings = if is_reference {
        let reference = format!("R\u{e9}f {}", &uuid.simple().to_string()[..16]);
        let derived = derive_transfer_id(&reference).to_string();
        vec![
            reference.clone(),
            reference.replace('\u{e9}', "e\u{301}"),
            reference.replace(' ', "\u{a0}"),
            derived,
        ]
    } else {
        vec![
            uuid.to_string(),
            format!("{uuid:X}"),
            uuid.simple().to_string(),
            uuid.braced().to_string(),
            uuid.urn().to_string(),
            format!("({uuid})"),
        ]
    };
    let canonical = spellings[0].clone();
    spellings.extend(PADDINGS.map(|padding| format!("{canonical}{padding}")));
    spellings.extend([
        format!(" {canonical}"),
        format!("'{canonical}"),
        format!("\"{canonical}\""),
    ]);
    spellings
}

/// Returns the canonical spelling first. `whole` has four digits.
fn list_amount_spellings(whole: i64, fraction: &str, currency: &str) -> Vec<String> {
    let spell = |separator: &str, mark: &str| {
        let mark = if fraction.is_empty() { "" } else { mark };
        format!("{}{separator}{:03}{mark}{fraction}", whole / 1000, whole % 1000)
    };
    let plain = spell("", ".");
    let padded = if fraction.is_empty() { format!("{plain}.00") } else { format!("{plain}00") };
    let others = [format!("+{plain}"), format!("00{plain}"), format!("{plain} {currency}"), padded];
    [plain.clone(), spell("", ","), spell(",", "."), spell(".", ","), spell(" ", ",")]
        .into_iter()
        .chain(others)
        .collect()
}

fn generate_case() -> impl Strategy<Value = Case> {
    let values = (any::<[u8; 16]>(), any::<bool>(), 1001..2000_i64, prop::option::of(0..100_i64));
    values.prop_flat_map(|(bytes, is_reference, whole, cents)| {
        let uuid = uuid::Builder::from_random_bytes(bytes).into_uuid();
        let (currency, minor_units, fraction) = match cents {
            Some(cents) => ("EUR", whole * 100 + cents, format!("{cents:02}")),
            None => ("JPY", whole, String::new()),
        };
        let (ids, amounts) = (
            list_id_spellings(uuid, is_reference),
            list_amount_spellings(whole, &fraction, currency),
        );
        let canonical =
            Spelling { id: ids[0].clone(), creditor: CREDITORS[0], amount: amounts[0].clone() };
        // Most spellings of an amount are refused outside CSV, which would hide the id's mapping.
        let amount = prop_oneof![Just(amounts[0].clone()), prop::sample::select(amounts)];
        let spelling = (prop::sample::select(ids), prop::sample::select(&CREDITORS[..]), amount)
            .prop_map(|(id, creditor, amount)| Spelling { id, creditor, amount });
        let interfaces = Just([INTERFACES; 2].concat()).prop_shuffle();
        (interfaces, prop::collection::vec(spelling, 8)).prop_map(move |(interfaces, spellings)| {
            let attempts = interfaces.into_iter().zip(spellings).collect();
            Case { canonical: canonical.clone(), currency, minor_units, attempts }
        })
    })
}

fn build_message(Spelling { id, creditor, amount }: &Spelling, currency: &str) -> String {
    let replace_element = |text: &str, name: &str, replacement: &str| {
        let (start, end) = (text.find(&format!("<{name}>")).unwrap(), format!("</{name}>"));
        format!("{}{replacement}{}", &text[..start], &text[text.find(&end).unwrap() + end.len()..])
    };
    let references = match TransferId::try_parse(id.trim()) {
        Ok(_) => format!("<EndToEndId>NOTPROVIDED</EndToEndId><TxId>{id}</TxId><UETR>{id}</UETR>"),
        Err(_) => format!("<EndToEndId>NOTPROVIDED</EndToEndId><TxId>{id}</TxId>"),
    };
    assert!(PACS008.contains(UETR) && PACS008.contains("Ccy=\"EUR\">125.50"));
    let agent = match creditor.parse::<u64>() {
        Ok(_) => format!("<ClrSysMmbId><MmbId>{creditor}</MmbId></ClrSysMmbId>"),
        Err(_) => format!("<BICFI>{creditor}</BICFI>"),
    };
    replace_element(PACS008, "PmtId", &format!("<PmtId>{references}</PmtId>"))
        .replace("Ccy=\"EUR\">125.50", &format!("Ccy=\"{currency}\">{amount}"))
        .replace("<BICFI>BKABZZ00</BICFI>", &agent)
}

/// Returns the transfer id that reached the ledger, or `None` if the spelling was refused.
fn submit_payment(
    (cluster, connector): (&TestCluster, &TestConnector),
    interface: Interface,
    spelling: &Spelling,
    currency: &str,
) -> Option<String> {
    let Spelling { id, creditor, amount } = spelling;
    let get_id = |value: &Value| value["id"].as_str().unwrap().to_owned();
    let parse_output = |result: CommandResult| {
        assert!(matches!(result.exit_code, Some(0..=2)), "{result:?}");
        (result.exit_code != Some(2))
            .then(|| serde_json::from_str::<Value>(&result.stdout).unwrap())
    };
    match interface {
        Interface::Cli => {
            let mut command = cluster.build_client_command(0, "transfer --json");
            command.args([
                "--id",
                id,
                "--to",
                creditor,
                "--amount",
                amount,
                "--currency",
                currency,
            ]);
            Some(get_id(&parse_output(command.output().unwrap().into())?))
        }
        Interface::Csv => {
            let mut writer = csv::Writer::from_path(cluster.get_path("a.csv")).unwrap();
            writer.write_record(["id", "creditor", "amount", "currency"]).unwrap();
            writer.write_record([id, *creditor, amount, currency]).unwrap();
            drop(writer);
            parse_output(cluster.run_as(0, "submit a.csv --json --intact-ids"))?;
            select_columns(&read_file(cluster, "a.outcomes.csv"), "transfer_id").pop()
        }
        Interface::Xml => {
            fs::write(cluster.get_path("b.xml"), build_message(spelling, currency)).unwrap();
            let report = parse_output(cluster.run_as(0, "submit b.xml --json"))?;
            let status = &report["files"][0]["transactions"][0];
            (status["status"] == "ACSC" || status["reason"] == "AM05").then(|| get_id(status))
        }
        Interface::Http => {
            let body =
                json!({"id": id, "creditor": creditor, "amount": amount, "currency": currency});
            let response = connector.post_body("/v1/transfers", body);
            assert!([200, 400, 409].contains(&response.status), "{response:?}");
            (response.status != 400).then(|| get_id(&serde_json::from_str(&response.text).unwrap()))
        }
    }
}

#[test]
fn the_same_payment_has_one_id_and_settles_once_on_every_interface() {
    let cluster = TestCluster::start_with_element(Some(IdElement::TransactionId));
    let connector = TestConnector::start(&cluster, 0, "");
    let totals = [("EUR", 100, Cell::new(0)), ("JPY", 1, Cell::new(0))];
    // The ledger keeps a case's id, so a failure cannot be shrunk by running it again.
    let config =
        Config { cases: 24, max_shrink_iters: 0, failure_persistence: None, ..Config::default() };
    let result = TestRunner::new(config).run(&generate_case(), |case| {
        let Case { canonical, currency, minor_units, attempts } = case;
        let expected = derive_transfer_id(&canonical.id).to_string();
        let submit = |interface, spelling| submit_payment((&cluster, &connector), interface, spelling, currency);
        for (interface, spelling) in &attempts {
            let id = submit(*interface, spelling);
            prop_assert!(id.as_ref().is_none_or(|id| *id == expected), "{interface:?} {spelling:?} is {id:?}");
        }
        for interface in INTERFACES {
            prop_assert_eq!(submit(interface, &canonical), Some(expected.clone()), "{:?}", interface);
        }
        // The marker's block follows those of all attempts, and the connector's reads include it.
        let marker = json!({"id": format!("marker {expected}"), "creditor": 2, "amount": "1", "currency": "GBP"});
        connector.post_body("/v1/transfers", marker).expect_json(200);
        for (code, scale, total) in &totals {
            total.set(total.get() + if *code == currency { minor_units } else { 0 });
            for (member, change) in [(0, -total.get()), (1, total.get())] {
                let balances = connector.get_path(&format!("/v1/balances?member={member}")).expect_json(200);
                let balance = balances["balances"][code].as_str().unwrap().replace('.', "");
                prop_assert_eq!(balance, (OPENING_BALANCE * scale + change).to_string());
            }
        }
        Ok(())
    });
    result.unwrap();
}
