//! A bank that is split over connectors pays and books each payment once, although connectors die.

use std::{sync::Mutex, thread};

use serde_json::{Value, json};
use ureq::Agent;

use crate::{
    process::{Response, TestConnector},
    support::{TestCluster, wait_until},
};

/// Enough for the creditor to be busy in a block, so that each partition gets only its own entries.
const BATCH_LENGTH: usize = 300;
const BATCH_COUNT: usize = 24;
const PAYMENT_COUNT: usize = BATCH_COUNT * BATCH_LENGTH;
/// The batches in flight on each connector.
const SENDERS_PER_CONNECTOR: usize = 2;

/// One caller of a bank. It uses its first connector until that fails, and then the other.
struct Caller {
    agent: Agent,
    /// The URL and the authorization of each connector that has not failed.
    connectors: Vec<(String, String)>,
}

impl Caller {
    fn new(connectors: &[TestConnector; 2], first_index: usize) -> Self {
        let ordered = [first_index, 1 - first_index].map(|index| &connectors[index]);
        let addresses = ordered.map(|x| (x.url.clone(), x.authorization.clone()));
        Self { agent: connectors[0].agent.clone(), connectors: addresses.into() }
    }

    /// Repeats the request until a connector answers it with 200.
    fn send_request(&mut self, path: &str, body: Option<&Value>) -> Value {
        wait_until("a connector answers", || {
            let (url, authorization) = &self.connectors[0];
            let response = match body {
                Some(body) => (self.agent.post(format!("{url}{path}")))
                    .header("authorization", authorization)
                    .send(body.to_string()),
                None => (self.agent.get(format!("{url}{path}")))
                    .header("authorization", authorization)
                    .call(),
            };
            let result = response.and_then(|response| {
                let (head, mut body) = response.into_parts();
                let (status, headers) = (head.status.as_u16(), head.headers);
                Ok(Response { status, headers, text: body.read_to_string()? })
            });
            let Ok(response) = result else {
                self.connectors.remove(0);
                return None;
            };
            (response.status != 429).then(|| response.expect_json(200))
        })
    }

    fn has_failed_over(&self) -> bool {
        self.connectors.len() == 1
    }
}

fn pay_batch(caller: &mut Caller, batch_index: usize) {
    let build_transfer = |number: usize| {
        let id = format!("00000000-0000-4000-8000-{number:012x}");
        json!({"id": id, "creditor": 1, "amount": "0.01", "currency": "EUR", "payload_base64": "YWJj"})
    };
    let numbers = batch_index * BATCH_LENGTH..(batch_index + 1) * BATCH_LENGTH;
    let body = json!({"transfers": Vec::from_iter(numbers.map(build_transfer))});
    let response = caller.send_request("/v1/batches", Some(&body));
    let results = response["results"].as_array().unwrap();
    let settled_count = results.iter().filter(|result| result["outcome"] == "settled").count();
    assert_eq!(settled_count, BATCH_LENGTH, "{response}");
}

/// Books the payments of partition `index` of 2, and saves the cursor with each of them.
fn book_partition(caller: &mut Caller, index: usize, booked_numbers: &Mutex<Vec<usize>>) {
    let (mut cursor, mut booked_count) = ("1".to_owned(), 0);
    wait_until("the partition is booked", || {
        let query = format!("direction=incoming&payloads=true&partition={index}/2&cursor={cursor}");
        let page = caller.send_request(&format!("/v1/transfers?{query}"), None);
        let items = page["transfers"].as_array()?;
        // The cursors are mostly inside a block, because the rest of a long page is discarded.
        for item in items.iter().take(BATCH_LENGTH - 1) {
            if item["debtor"] == 0 {
                assert_eq!(item["payload_base64"], "YWJj");
                let number = usize::from_str_radix(&item["id"].as_str()?[24..], 16).unwrap();
                booked_numbers.lock().unwrap().push(number);
                booked_count += 1;
            }
            cursor = item["next_cursor"].as_str()?.into();
        }
        (booked_count >= PAYMENT_COUNT / 2).then_some(())
    });
}

fn read_balance(cluster: &TestCluster) -> i64 {
    let connector = TestConnector::start(cluster, 1, "");
    let height = connector.get_path("/v1/status").expect_json(200)["height"].clone();
    let path = format!("/v1/balances?member=1&min_height={height}");
    let balances = connector.get_path(&path).expect_json(200);
    balances["balances"]["EUR"].as_str().unwrap().replace('.', "").parse().unwrap()
}

#[test]
fn killing_a_connector_of_each_party_under_load_misses_and_repeats_no_payment() {
    let cluster = TestCluster::start();
    let opening_balance = read_balance(&cluster);
    let [debtors, creditors] =
        [0, 1].map(|member| [(); 2].map(|()| TestConnector::start(&cluster, member, "")));
    let create_sender = |index| Caller::new(&debtors, index % 2);
    let mut senders = Vec::from_iter((0..2 * SENDERS_PER_CONNECTOR).map(create_sender));
    let mut readers = [0, 1].map(|index| Caller::new(&creditors, index));
    let ([killed_debtor, _debtor], [killed_creditor, _creditor]) = (debtors, creditors);
    let booked_numbers = &Mutex::new(Vec::new());
    let (victims, sender_count) =
        (&Mutex::new(vec![killed_debtor, killed_creditor]), senders.len());
    thread::scope(|scope| {
        for (sender_index, sender) in senders.iter_mut().enumerate() {
            scope.spawn(move || {
                for batch_index in (sender_index..BATCH_COUNT).step_by(sender_count) {
                    // The other sender of the connector has a batch in flight, at any stage.
                    if sender_index == 0 && batch_index == BATCH_COUNT / 2 {
                        wait_until("both partitions have started", || {
                            let numbers = booked_numbers.lock().unwrap();
                            [0, 1].iter().all(|x| numbers.iter().any(|y| y % 2 == *x)).then_some(())
                        });
                        victims.lock().unwrap().clear();
                    }
                    pay_batch(sender, batch_index);
                }
            });
        }
        for (index, reader) in readers.iter_mut().enumerate() {
            scope.spawn(move || book_partition(reader, index, booked_numbers));
        }
    });
    assert!(senders[0].has_failed_over() && readers[0].has_failed_over());
    // A caller that has lost its own record sends everything again.
    (0..BATCH_COUNT).for_each(|batch_index| pay_batch(&mut senders[0], batch_index));
    let mut numbers = booked_numbers.lock().unwrap();
    numbers.sort_unstable();
    assert!(numbers.iter().copied().eq(0..PAYMENT_COUNT), "a payment was missed or repeated");
    assert_eq!(read_balance(&cluster) - opening_balance, PAYMENT_COUNT as i64);
}
