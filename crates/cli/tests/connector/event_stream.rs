//! An event source that reconnects skips no transfer.

use std::io::{BufRead, BufReader};

use serde_json::Value;

use crate::{process::TestConnector, support::TestCluster};

/// Returns the id, the type and the data of the first event that has data. Like some libraries, it
/// ignores the id of any other.
fn read_event(connector: &TestConnector, last_event_id: Option<&str>) -> [String; 3] {
    let request = connector.agent.get(connector.url.clone() + "/v1/stream?cursor=latest");
    let mut request = request.header("authorization", &connector.authorization);
    if let Some(id) = last_event_id {
        request = request.header("last-event-id", id);
    }
    let mut event: [String; 3] = Default::default();
    for line in BufReader::new(request.call().unwrap().into_body().into_reader()).lines() {
        match line.unwrap().split_once(": ") {
            Some(("id", value)) => event[0] = value.into(),
            Some(("event", value)) => event[1] = value.into(),
            Some(("data", value)) => event[2] = value.into(),
            _ if event[2].is_empty() => event = Default::default(),
            _ => return event,
        }
    }
    panic!("the stream has ended without an event");
}

#[test]
fn a_stream_from_the_latest_block_resumes_before_its_first_transfer() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 1, "");
    let [start_id, event_type, _] = read_event(&connector, None);
    assert_eq!(event_type, "start");
    cluster.run_as(0, "transfer --to 1 --amount 5 --currency EUR --id MISSED").expect_exit(0);
    let [_, event_type, data] = read_event(&connector, Some(&start_id));
    let transfer: Value = serde_json::from_str(&data).unwrap();
    assert_eq!((&*event_type, &transfer["reference"]), ("", &"MISSED".into()));
}

#[test]
fn a_stream_tells_proxies_not_to_buffer_it() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 1, "");
    let request = connector.agent.get(connector.url.clone() + "/v1/stream");
    let response = request.header("authorization", &connector.authorization).call().unwrap();
    assert_eq!(response.headers()["x-accel-buffering"], "no");
}
