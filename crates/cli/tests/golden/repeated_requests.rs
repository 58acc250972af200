//! No request that an earlier release answered moves money again. `testing/golden/README.md` describes
//! the ledgers.

use std::{fs, thread};

use pelham_config::{load_secret, save_secret};
use pelham_golden::{
    RELEASE_0_1, RELEASE_0_2, RELEASE_0_3, RELEASE_0_4, RELEASE_0_5, RELEASE_0_6, RELEASE_0_7,
    Release,
};
use pelham_types::ClientKeys;
use serde_json::Value;

use crate::{
    connector_process::TestConnector,
    support::{TestCluster, golden::GoldenCluster},
};

/// The registrations of the ledgers since 0.3.0, as a member and the arguments of `pelham register`.
pub const REGISTRATIONS: [(u16, &str); 6] = [
    (0, "UETR"),
    (2, "TxId"),
    (3, "EndToEndId"),
    (4, "UETR"),
    (5, "UETR --message-type pacs.008"),
    (5, "TxId --message-type pacs.009"),
];

const DUPLICATE: &str = "RJCT AM05 ORIGINAL-ACSC LOCATION";
const MISSING_ELEMENT: &str = "RJCT CH21 ORIGINAL-ACSC LOCATION";
/// The messages that releases before 0.3.0 paid under another element than the registered one.
const UNREGISTERED_ANSWERS: [(&str, &str); 5] = [
    ("without-uetr.xml", MISSING_ELEMENT),
    ("only-end-to-end.xml", MISSING_ELEMENT),
    ("tx-and-uetr.xml", DUPLICATE),
    ("end-to-end-and-tx.xml", DUPLICATE),
    ("end-to-end-and-uetr.xml", DUPLICATE),
];
/// The requests whose content, or whose `RtrId` and `MsgId`, can no longer be read.
const LOST_KEY_ANSWERS: [(&str, &str); 4] = [
    ("lost-key.xml", "PDNG ORIGINAL-ACSC LOCATION"),
    ("lost-key-rows.csv", "UNVERIFIED"),
    ("lost-key-return.xml", "PDNG ORIGINAL-ACSC LOCATION"),
    ("lost-key-return-without-id.xml", "PDNG ORIGINAL-ACSC LOCATION"),
];

/// Extracts the ledger of `release`, and moves the retired key of member 4 to `client.backup`.
pub fn extract_payments(release: Release) -> GoldenCluster {
    let golden = GoldenCluster::from_extractor(|path| release.extract_payments_into(path));
    let key_file = golden.test.get_path("cluster/members/4/client.key");
    let keys: ClientKeys = load_secret(&key_file).unwrap();
    save_secret(&key_file.with_extension("backup"), &keys).unwrap();
    save_secret(&key_file, &ClientKeys::from(keys.get_current().clone())).unwrap();
    golden
}

/// Like [`extract_payments`], and starts the validators.
pub fn start_payments(release: Release) -> GoldenCluster {
    let mut golden = extract_payments(release);
    golden.test.start_validators(0..6);
    golden
}

/// Returns the location in the release's answer to the message `name`.
pub fn get_released_location(test: &TestCluster, name: &str) -> String {
    let summary =
        summarize_report(&read_text(test, &format!("cluster/answers/{name}.pacs002.xml")));
    summary.rsplit(' ').next().unwrap().to_owned()
}

/// Submits the message `name` with `replacements` as `altered.xml`, and summarizes its report.
pub fn submit_altered_request(
    test: &TestCluster,
    member: u16,
    name: &str,
    replacements: &[(&str, &str)],
) -> String {
    let mut message = read_text(test, &format!("cluster/requests/{name}.xml"));
    for (old_text, new_text) in replacements {
        assert!(message.contains(old_text), "{name} lacks {old_text}");
        message = message.replace(old_text, new_text);
    }
    submit_message(test, member, &message)
}

/// Submits a pacs.028 whose transaction has `elements`, and summarizes its report.
pub fn request_status(test: &TestCluster, member: u16, elements: &str) -> String {
    let message = format!(
        "<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.028.001.04\"><FIToFIPmtStsReq>\
         <GrpHdr><MsgId>STATUS-1</MsgId></GrpHdr><TxInf>{elements}</TxInf></FIToFIPmtStsReq></Document>"
    );
    submit_message(test, member, &message)
}

fn submit_message(test: &TestCluster, member: u16, message: &str) -> String {
    fs::write(test.get_path("altered.xml"), message).unwrap();
    let result = test.run_as(member, "submit altered.xml");
    let is_unverified = result.exit_code == Some(3) && result.stdout.contains("its key is lost");
    assert!(matches!(result.exit_code, Some(0 | 1)) || is_unverified, "{result:#?}");
    summarize_report(&read_text(test, "altered.pacs002.xml"))
}

pub fn register_elements(test: &TestCluster) {
    for (member, arguments) in REGISTRATIONS {
        test.run_as(member, &format!("register {arguments}")).expect_exit(0);
    }
}

fn read_text(test: &TestCluster, name: &str) -> String {
    fs::read_to_string(test.get_path(name)).unwrap()
}

/// Asserts that each balance is the one that the release left.
#[track_caller]
pub fn assert_released_balances(test: &TestCluster) {
    for member in 0..6 {
        let released = read_text(test, &format!("cluster/balances/{member}.json"));
        let released: Value = serde_json::from_str(&released).unwrap();
        let actual = test.run_as(member, "balance --json").expect_json(0);
        assert_eq!(actual["balances"], released["balances"], "member {member}");
    }
}

/// Returns the status, the reason codes and the location of each transaction in the pacs.002 `xml`.
pub fn summarize_report(xml: &str) -> String {
    let document = roxmltree::Document::parse(xml).unwrap();
    let names = ["TxSts", "Cd", "Prtry", "ClrSysRef"];
    let is_selected = |node: &roxmltree::Node| {
        // The `AddtlInf` beside an `ORIGINAL-*` code is that payment's location.
        let is_original = || node.parent().unwrap().descendants().any(|x| x.has_tag_name("Prtry"));
        names.contains(&node.tag_name().name()) || (node.has_tag_name("AddtlInf") && is_original())
    };
    Vec::from_iter(document.descendants().filter(is_selected).filter_map(|x| x.text())).join(" ")
}

/// Returns the id, the outcome and the location of each row in the outcomes file `csv`.
fn summarize_rows(csv: &str) -> String {
    let mut rows = csv.lines().map(|line| Vec::from_iter(line.split(',')));
    let header = rows.next().unwrap();
    let indexes = ["transfer_id", "outcome", "height", "position"]
        .map(|name| header.iter().position(|column| *column == name).unwrap());
    Vec::from_iter(rows.flat_map(|row| indexes.map(|index| row[index]))).join(" ")
}

/// Returns the id, the outcome and the location of each result in the batch response `json`.
fn summarize_batch(json: &str) -> String {
    let response: Value = serde_json::from_str(json).unwrap();
    let summarize_result = |result: &Value| {
        ["id", "outcome", "height", "position"].map(|name| result["transfer"][name].to_string())
    };
    Vec::from_iter(response["results"].as_array().unwrap().iter().flat_map(summarize_result))
        .join(" ")
}

/// Sends `member`'s request `file_name` again. Returns the release's answer and today's, or `None`
/// for a message that the release could not parse, and so never answered.
fn repeat_request(test: &TestCluster, member: u16, file_name: &str) -> Option<[String; 2]> {
    let (stem, extension) = file_name.split_once('.').unwrap();
    let path = format!("cluster/requests/{file_name}");
    let (suffix, summarize_answer): (_, fn(&str) -> String) = match extension {
        "xml" => ("pacs002.xml", summarize_report),
        "csv" => ("outcomes.csv", summarize_rows),
        _ => ("json", summarize_batch),
    };
    let released = summarize_answer(&read_text(test, &format!("cluster/answers/{stem}.{suffix}")));
    if released.contains("FF01") {
        return None;
    }
    let answer = if extension == "json" {
        let connector = TestConnector::start(test, member, "");
        connector.post_body("/v1/batches", read_text(test, &path)).expect_text(200)
    } else {
        let result = test.run_as(member, &format!("submit {path} --intact-ids"));
        let is_unverified = result.exit_code == Some(3) && stem.starts_with("lost-key");
        assert!(
            matches!(result.exit_code, Some(0 | 1)) || is_unverified,
            "{file_name}: {result:#?}"
        );
        read_text(test, &format!("cluster/requests/{stem}.{suffix}"))
    };
    Some([released, summarize_answer(&answer)])
}

/// Sends every request again, and asserts that no balance changes. Each answer must be the released
/// one, except for `changed_answers`: file names with the new answer, in which `LOCATION` stands for
/// the released location, and `UNVERIFIED` for the released rows with that outcome.
fn assert_repeats_pay_nothing(test: &TestCluster, changed_answers: &[(&str, &str)]) {
    let requests = read_text(test, "cluster/requests.txt");
    let repeat_requests_of = |member: u16| {
        let prefix = format!("{member} ");
        let file_names = requests.lines().filter_map(|line| line.strip_prefix(&prefix));
        Vec::from_iter(file_names.filter_map(|file_name| {
            let [released, actual] = repeat_request(test, member, file_name)?;
            let location = released.rsplit(' ').next().unwrap();
            let changed = changed_answers.iter().find(|item| item.0 == file_name);
            let expected = changed.map_or(released.clone(), |item| {
                let rows = released.replace("settled", "unverified");
                item.1.replace("LOCATION", location).replace("UNVERIFIED", &rows)
            });
            (actual != expected).then(|| format!("{file_name}: {actual}; expected {expected}"))
        }))
    };
    let mismatches = thread::scope(|scope| {
        let threads = [0, 1, 2, 3, 4, 5].map(|x| scope.spawn(move || repeat_requests_of(x)));
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    assert_released_balances(test);
    assert!(mismatches.is_empty(), "{mismatches:#?}");
}

fn check_release(release: Release, needs_registration: bool, lost_key_answers: &[(&str, &str)]) {
    let mut golden = extract_payments(release);
    golden.interrupt_upgrades();
    let test = &mut golden.test;
    // The second kill follows the first blocks of the new rules.
    test.start_validators(0..6);
    test.kill_validators(0..6);
    test.start_validators(0..6);
    let mut changed_answers = lost_key_answers.to_vec();
    if needs_registration {
        register_elements(test);
        changed_answers.extend(UNREGISTERED_ANSWERS);
    }
    assert_repeats_pay_nothing(test, &changed_answers);
    test.kill_validators(0..6);
    test.run_command("audit --config cluster/members/0/validator.toml").expect_exit(0);
}

#[test]
fn no_request_of_release_0_1_pays_again() {
    // Its payloads are not encrypted.
    check_release(RELEASE_0_1, true, &[]);
}

#[test]
fn no_request_of_release_0_2_pays_again() {
    check_release(RELEASE_0_2, true, &LOST_KEY_ANSWERS);
}

#[test]
fn no_request_of_release_0_3_pays_again() {
    check_release(RELEASE_0_3, false, &LOST_KEY_ANSWERS);
}

#[test]
fn no_request_of_release_0_4_pays_again() {
    check_release(RELEASE_0_4, false, &LOST_KEY_ANSWERS);
}

#[test]
fn no_request_of_release_0_5_pays_again() {
    check_release(RELEASE_0_5, false, &LOST_KEY_ANSWERS);
}

#[test]
fn no_request_of_release_0_6_pays_again() {
    check_release(RELEASE_0_6, false, &LOST_KEY_ANSWERS);
}

#[test]
fn no_request_of_release_0_7_pays_again() {
    check_release(RELEASE_0_7, false, &LOST_KEY_ANSWERS);
}
