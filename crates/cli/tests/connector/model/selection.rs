//! Random ways to name an original, before it exists, after it has settled, and after a key loss.
//!
//! Payments come in pairs that share references. Each return has one intended payment, and its own
//! `RtrId` and amount. Its copies omit references, or state a wrong location or message type.

use std::thread;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::Value;

use super::{
    checks::format_location,
    create_rng,
    driver::{fetch_statement_rows, format_amount, format_cents, format_document, format_member},
};
use crate::{
    UETR, list_texts, lost_keys::replace_lost_key, messages::summarize_report,
    process::TestConnector, support::TestCluster,
};

const PAIR_COUNT: u64 = 16;
const RETURN_COUNT: u64 = 4;
const EXPIRED: &str = "RJCT AB03";

#[derive(Debug)]
struct Payment {
    type_name: &'static str,
    message_id: String,
    /// `EndToEndId`, `TxId` and `UETR`, each with its element name.
    references: [(&'static str, String); 3],
    /// `PmtId/ClrSysRef`, which has the form of a location without an entry.
    clearing_reference: String,
    cents: u64,
    location: Option<String>,
    returns: Vec<Return>,
}

#[derive(Debug)]
struct Return {
    cents: u64,
    attempts: Vec<Attempt>,
}

#[derive(Debug)]
struct Attempt {
    /// The XML elements that name the original.
    elements: String,
    is_resolution: bool,
    status: String,
}

struct Context<'a> {
    cluster: &'a TestCluster,
    debtor: &'a TestConnector,
    creditor: TestConnector,
    /// The location of a payment outside all pairs, which has a return from before the key loss.
    foreign_location: String,
}

fn generate_pair(index: u64, rng: &mut StdRng) -> Vec<Payment> {
    let type_name = *["pacs.008", "pacs.009"].choose(rng).unwrap();
    let suffixes = [[0, rng.random_range(0..3) / 2], [0, 0].map(|_| rng.random_range(0..3))];
    let generate_payment = |(number, [end_to_end_suffix, transaction_suffix]): (u64, [u8; 2])| {
        let build_return = |x| Return { cents: 100 + number * RETURN_COUNT + x, attempts: vec![] };
        Payment {
            type_name,
            message_id: format!("M-{index}-{}", rng.random_bool(0.1)),
            references: [
                ("EndToEndId", format!("REF-{index}-{end_to_end_suffix}")),
                ("TxId", format!("REF-{index}-{transaction_suffix}")),
                ("UETR", format!("{number:08}{}", &UETR[8..])),
            ],
            clearing_reference: format!("1-{}", 90_000 + number),
            cents: 10_000 + rng.random_range(0..4),
            location: None,
            returns: (0..RETURN_COUNT).map(build_return).collect(),
        }
    };
    (2 * index..).zip(suffixes).map(generate_payment).collect()
}

fn format_element(name: &str, text: &str) -> String {
    format!("<{name}>{text}</{name}>")
}

impl Payment {
    fn format_references(&self, prefix: &str) -> [String; 3] {
        self.references.each_ref().map(|(name, x)| format_element(&format!("{prefix}{name}"), x))
    }

    /// Returns elements that name this payment. Only a `UETR` can contradict `foreign_location` after
    /// a key loss, so that location never appears without it.
    fn generate_elements(&self, foreign_location: &str, rng: &mut StdRng) -> String {
        let mask = *[1, 1, 1, 2, 2, 3, 4, 5, 6, 7].choose(rng).unwrap();
        let references = self.format_references("Orgnl").into_iter().enumerate();
        let mut text = String::from_iter(references.filter(|x| mask >> x.0 & 1 == 1).map(|x| x.1));
        if rng.random_bool(0.6) {
            let name = *[self.type_name, self.type_name, "pacs.008"].choose(rng).unwrap();
            let group = format_element("OrgnlMsgId", &self.message_id)
                + &format_element("OrgnlMsgNmId", name);
            text += &format_element("OrgnlGrpInf", &group);
        }
        if rng.random_bool(0.3) {
            text += &format_element("OrgnlTxRef", &format_amount("IntrBkSttlmAmt", self.cents));
        }
        let location = match rng.random_range(0..8) {
            0 => self.location.as_deref(),
            1 => Some(&*self.clearing_reference),
            2 => Some("1-80000"),
            3..6 if mask & 4 != 0 => Some(foreign_location),
            _ => None,
        };
        text + &location.map_or_else(String::new, |x| format_element("OrgnlClrSysRef", x))
    }

    fn format_complete_elements(&self) -> String {
        self.format_references("Orgnl").concat()
            + &format_element("OrgnlClrSysRef", self.location.as_ref().unwrap())
    }
}

impl Context<'_> {
    /// Sets the location of `payment`, unless it is rejected as a duplicate.
    fn submit_payment(&self, payment: &mut Payment) {
        let references = payment.format_references("").concat()
            + &format_element("ClrSysRef", &payment.clearing_reference);
        let parts = [
            format_element("PmtId", &references),
            format_amount("IntrBkSttlmAmt", payment.cents),
            format_member(self.cluster, "DbtrAgt", 0),
            format_member(self.cluster, "CdtrAgt", 1),
        ];
        let body = if payment.type_name == "pacs.008" { "FIToFICstmrCdtTrf" } else { "FICdtTrf" };
        let (name, content) = (
            format!("{}.001.08", payment.type_name),
            format_element("CdtTrfTxInf", &parts.concat()),
        );
        let message = format_document(&name, body, &payment.message_id, &content);
        let report = self.debtor.post_until_admitted("/v1/iso20022", message).text;
        match &*summarize_report(&report) {
            "ACSC" => payment.location = list_texts(&report, "ClrSysRef").pop(),
            status => assert!(status.starts_with("RJCT AM05"), "{report}"),
        }
    }

    fn submit_return(&self, item: &mut Return, elements: String, is_resolution: bool) {
        let id = format!("R-{}", item.cents);
        let parts = [
            format_element("RtrId", &id),
            elements.clone(),
            format_amount("RtrdIntrBkSttlmAmt", item.cents),
            format_member(self.cluster, "InstdAgt", 0),
        ];
        let content = format_element("TxInf", &parts.concat());
        let message = format_document("pacs.004.001.10", "PmtRtr", &id, &content);
        let path = if is_resolution { "/v1/iso20022/resolve" } else { "/v1/iso20022" };
        let status = summarize_report(&self.creditor.post_until_admitted(path, message).text);
        item.attempts.push(Attempt { elements, is_resolution, status });
    }

    fn check_status_request(&self, payment: &Payment, elements: &str) {
        let content = format_element("TxInf", &elements.replace("OrgnlClrSysRef", "ClrSysRef"));
        let message = format_document("pacs.028.001.04", "FIToFIPmtStsReq", "QUERY", &content);
        let report = self.debtor.post_until_admitted("/v1/iso20022", message).text;
        let answer = (&*summarize_report(&report), list_texts(&report, "ClrSysRef").pop());
        assert!(
            answer.0 == "PDNG" || answer == ("ACSC", payment.location.clone()),
            "a pacs.028 got another payment's status: {elements} {answer:?} {payment:#?}"
        );
    }

    /// Sends a random copy of each return, and sometimes repeats the bytes of an earlier copy.
    fn run_round(&self, payment: &mut Payment, rng: &mut StdRng) {
        for index in 0..payment.returns.len() {
            let elements = payment.generate_elements(&self.foreign_location, rng);
            self.check_status_request(payment, &elements);
            let item = &mut payment.returns[index];
            self.submit_return(item, elements, rng.random_bool(0.3));
            if rng.random() {
                let elements = item.attempts.choose(rng).unwrap().elements.clone();
                self.submit_return(item, elements, rng.random_bool(0.3));
            }
        }
    }

    /// Submits each payment of `pair` that has not settled, and removes a rejected one.
    fn settle_pair(&self, pair: &mut Vec<Payment>) {
        pair.iter_mut().filter(|x| x.location.is_none()).for_each(|x| self.submit_payment(x));
        pair.retain(|payment| payment.location.is_some());
    }

    fn run_before_key_loss(&self, pair: &mut Vec<Payment>, rng: &mut StdRng) {
        pair.iter_mut().for_each(|payment| self.run_round(payment, rng));
        if rng.random_bool(0.6) {
            self.settle_pair(pair);
            if rng.random() {
                pair.iter_mut().for_each(|payment| self.run_round(payment, rng));
            }
        }
    }

    /// Ends with a corrected copy of each return.
    fn run_after_key_loss(&self, pair: &mut Vec<Payment>, rng: &mut StdRng) {
        self.settle_pair(pair);
        for (index, payment) in pair.iter_mut().enumerate() {
            self.run_round(payment, rng);
            let elements = payment.format_complete_elements();
            let location = format_element("OrgnlClrSysRef", payment.location.as_ref().unwrap());
            let references = payment.format_references("Orgnl");
            for item in &mut payment.returns {
                self.submit_return(item, elements.clone(), false);
                // After a conflict with the first payment, only the id of the second confirms its location.
                // See `known_issue_a_uetr_selects_no_unreadable_payment_that_took_two_attempts`.
                for reference in &references[..2] {
                    if index == 1 && item.attempts.last().unwrap().status == "PDNG" {
                        self.submit_return(item, format!("{reference}{location}"), false);
                    }
                }
            }
        }
    }

    fn run_pairs(
        &self,
        pairs: &mut [(Vec<Payment>, StdRng)],
        run_pair: fn(&Self, &mut Vec<Payment>, &mut StdRng),
    ) {
        thread::scope(|scope| {
            for (pair, rng) in pairs {
                scope.spawn(move || run_pair(self, pair, rng));
            }
        });
    }
}

/// Returns the first violation by the return `item` of `payment`. `rows` is the debtor's statement.
fn check_return(payment: &Payment, item: &Return, rows: &[Value]) -> Result<(), &'static str> {
    let require = |condition: bool, violation| condition.then_some(()).ok_or(violation);
    let original = rows.iter().find(|row| Some(format_location(row)) == payment.location).unwrap();
    let credits = Vec::from_iter(
        rows.iter().filter(|x| x["type"] == "credit" && x["amount"] == format_cents(item.cents)),
    );
    let has_status = |status| item.attempts.iter().any(|attempt| attempt.status == status);
    require(credits.len() <= 1, "a return paid twice")?;
    require(
        credits.iter().all(|row| row["original_id"] == original["transfer_id"]),
        "a return settled against another payment",
    )?;
    require(has_status("ACSC") != credits.is_empty(), "ACSC disagrees with the statement")?;
    require(!has_status(EXPIRED) || credits.is_empty(), "a return with AB03 paid")?;
    require(
        !has_status(EXPIRED) || item.attempts.iter().any(|attempt| attempt.is_resolution),
        "a return got AB03 without a resolution",
    )?;
    for (index, attempt) in item.attempts.iter().enumerate() {
        let had_outcome = (item.attempts[..index].iter())
            .any(|x| x.elements == attempt.elements && ["ACSC", EXPIRED].contains(&&*x.status));
        let is_refused = ["RJCT AG09", "RJCT CH21"].contains(&&*attempt.status);
        require(!(had_outcome && is_refused), "an outcome changed to AG09 or CH21")?;
    }
    let last_status = &item.attempts.last().unwrap().status;
    require(
        ["ACSC", EXPIRED, "RJCT AM05"].iter().any(|prefix| last_status.starts_with(prefix)),
        "the corrected copy selected no original",
    )
}

/// `elements` are the registered elements of pacs.008 and pacs.009.
fn run_model(elements: [&str; 2]) {
    let (rng, cluster) = (&mut create_rng(), &TestCluster::start());
    for (element, name) in elements.into_iter().zip(["pacs.008", "pacs.009"]) {
        cluster.run_as(0, &format!("register {element} --message-type {name}")).expect_exit(0);
    }
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(cluster, member, ""));
    let mut context = Context { cluster, debtor: &debtor, creditor, foreign_location: "".into() };
    let mut foreign = generate_pair(PAIR_COUNT, rng).remove(0);
    context.submit_payment(&mut foreign);
    let foreign_elements = foreign.format_complete_elements();
    context.submit_return(&mut foreign.returns[0], foreign_elements, false);
    context.foreign_location = foreign.location.unwrap();

    let mut pairs =
        Vec::from_iter((0..PAIR_COUNT).map(|x| (generate_pair(x, rng), StdRng::from_rng(rng))));
    context.run_pairs(&mut pairs, Context::run_before_key_loss);
    context.creditor = replace_lost_key(cluster, 1);
    context.run_pairs(&mut pairs, Context::run_after_key_loss);

    let (rows, mut violations) = (fetch_statement_rows(cluster), Vec::new());
    for payment in pairs.iter().flat_map(|(pair, _)| pair) {
        for item in &payment.returns {
            if let Err(violation) = check_return(payment, item, &rows) {
                violations.push(format!("{violation}: {:?} {item:#?}", payment.references));
            }
        }
    }
    assert!(violations.is_empty(), "{}", violations.join("\n"));
}

#[test]
fn returns_select_their_original_if_the_uetr_is_registered() {
    run_model(["UETR"; 2]);
}

#[test]
fn returns_select_their_original_if_the_transaction_id_is_registered() {
    run_model(["TxId"; 2]);
}

#[test]
fn returns_select_their_original_if_the_end_to_end_id_is_registered() {
    run_model(["EndToEndId"; 2]);
}

#[test]
fn returns_select_their_original_if_the_message_types_have_different_elements() {
    run_model(["TxId", "UETR"]);
    run_model(["EndToEndId", "UETR"]);
}
