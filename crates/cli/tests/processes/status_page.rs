//! The status page in headless Chromium, driven through the WebDriver protocol.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{fs, process::Command};

use pelham_cluster::{ChildProcess, Signal};
use pelham_types::{OPERATOR, ValidatorIndex};
use serde_json::{Value, json};

use crate::support::{TIMEOUT, TestCluster, wait_until};
use tempfile::TempDir;

struct Browser {
    session_url: String,
    _driver: ChildProcess,
    _directory: TempDir,
}

impl Browser {
    fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let output_path = directory.path().join("output");
        let mut command = Command::new("chromedriver");
        command.arg("--port=0").env("TMPDIR", directory.path());
        command.stdout(fs::File::create(&output_path).unwrap());
        let driver = ChildProcess::spawn(command).expect("chromedriver must be on PATH");
        let port = wait_until("chromedriver listens", || {
            let output = fs::read_to_string(&output_path).ok()?;
            Some(output.split_once("successfully on port ")?.1.split_once('.')?.0.to_owned())
        });
        let mut arguments = vec![
            "--headless",
            "--disable-gpu",
            "--disable-background-networking",
            "--disable-component-update",
            "--no-proxy-server",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--remote-debugging-pipe",
        ];
        if rustix::process::geteuid().is_root() {
            arguments.push("--no-sandbox");
        }
        let options = json!({"goog:chromeOptions": {"args": arguments}});
        let sessions_url = format!("http://127.0.0.1:{port}/session");
        let session = post_json(&sessions_url, &json!({"capabilities": {"alwaysMatch": options}}));
        let session_url = format!("{sessions_url}/{}", session["sessionId"].as_str().unwrap());
        Self { session_url, _driver: driver, _directory: directory }
    }

    fn send_command(&self, name: &str, parameters: &Value) -> Value {
        post_json(&format!("{}/{name}", self.session_url), parameters)
    }

    /// Returns the rendered text of each element that matches `selector`.
    fn read_texts(&self, selector: &str) -> Vec<String> {
        let script = "return [...document.querySelectorAll(arguments[0])].map(e => e.innerText)";
        let texts =
            self.send_command("execute/sync", &json!({"script": script, "args": [selector]}));
        serde_json::from_value(texts).unwrap()
    }

    fn evaluate_expression(&self, expression: &str) -> Value {
        self.send_command(
            "execute/sync",
            &json!({"script": format!("return {expression}"), "args": []}),
        )
    }

    fn read_number(&self, selector: &str) -> Option<f64> {
        self.read_texts(selector)[0].replace([',', ' ', 'm', 's', '/'], "").parse().ok()
    }

    #[track_caller]
    fn wait_for_texts(&self, selector: &str, expected: &[&str]) {
        let description = format!("{selector} shows {expected:?}");
        wait_until(&description, || (self.read_texts(selector) == expected).then_some(()));
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        ureq::delete(&self.session_url).config().proxy(None).build().call().ok();
    }
}

fn post_json(url: &str, body: &Value) -> Value {
    let request = ureq::post(url).config().proxy(None).timeout_global(Some(TIMEOUT));
    let mut response = request.http_status_as_error(false).build().send(body.to_string()).unwrap();
    let text = response.body_mut().read_to_string().unwrap();
    assert!(response.status().is_success(), "{text}");
    serde_json::from_str::<Value>(&text).unwrap()["value"].take()
}

fn open_page(test: &TestCluster, index: u16) -> Browser {
    let browser = Browser::start();
    browser.send_command(
        "url",
        &json!({"url": test.cluster.get_status_url(ValidatorIndex(index)).unwrap()}),
    );
    browser.wait_for_texts("#state", &["ready"]);
    browser
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn page_shows_whether_payments_settle_the_margin_and_whom_to_call() {
    let mut test = TestCluster::start();
    let browser = open_page(&test, 0);
    browser.wait_for_texts("#title", &["Bank 0 · validator 0"]);
    browser.wait_for_texts("#summary.ok #headline", &["Payments are settling"]);
    browser.wait_for_texts("#margin", &["6 of 6 validators vote, and 4 must. 2 more can fail."]);
    browser.wait_for_texts("#disks", &["Payloads survive the loss of 2 more disks."]);
    browser
        .wait_for_texts("#peers b", &["Bank 0", "Bank 1", "Bank 2", "Bank 3", "Bank 4", "Bank 5"]);

    for index in [2, 4] {
        test.validators[index].as_mut().unwrap().send_signal(Signal::STOP);
    }
    let warning = "Payments are settling, but one more failure stops them";
    browser.wait_for_texts("#summary.warning #headline", &[warning]);
    browser.wait_for_texts("#problems b", &["Bank 2", "Bank 4"]);
    browser.wait_for_texts("#disks", &["One more lost disk can lose payloads."]);

    test.kill_validators([5]);
    browser.wait_for_texts("#summary.error #headline", &["Payments are not settling"]);
    test.spawn_validator(5, &["--recover"]);
    let states = ["voting", "voting", "unreachable", "voting", "unreachable", "up, but not voting"];
    browser.wait_for_texts("#peers .state", &states);
    let margin =
        "3 of 6 validators vote, and 4 must. Payments resume when 1 more validator can vote.";
    browser.wait_for_texts("#margin", &[margin]);

    // On a phone, the first screen has the summary and every bank to call.
    let phone = json!({"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": true});
    let command = json!({"cmd": "Emulation.setDeviceMetricsOverride", "params": phone});
    browser.send_command("goog/cdp/execute", &command);
    assert_eq!(browser.evaluate_expression("document.documentElement.scrollWidth"), 360);
    let bottom = "document.getElementById('attention').getBoundingClientRect().bottom";
    assert!((1.0..=740.0).contains(&browser.evaluate_expression(bottom).as_f64().unwrap()));
    assert_eq!(browser.send_command("se/log", &json!({"type": "browser"})), json!([]));
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn page_shows_no_stale_replayed_or_rejected_transfers_as_throughput() {
    let mut test = TestCluster::start();
    let browser = open_page(&test, 0);
    let first_height = browser.read_number("#height").unwrap();
    for figure in ["#rate", "#latency", "#rate-chart .maximum"] {
        wait_until(&format!("{figure} is above zero"), || {
            test.run_as(0, "transfer --to 1 --amount 1 --currency EUR").expect_exit(0);
            browser.read_number(figure).filter(|value| *value > 0.0)
        });
    }
    assert!(browser.read_number("#height").unwrap() > first_height);
    browser.wait_for_texts("#rate", &["0"]);

    // Nothing settles from here on, so the page may show no other rate, not even once.
    browser.evaluate_expression(
        "(window.rates = new Set()) && new MutationObserver(() => rates.add(rate.textContent))
            .observe(rate, {childList: true})",
    );
    wait_until("rejections are shown", || {
        test.run_as(0, "transfer --to 1 --amount 2000000 --currency EUR").expect_exit(1);
        browser.read_number("#rejected-rate").filter(|value| *value > 0.0)
    });
    for _ in 0..2 {
        test.kill_validators([0]);
        browser.wait_for_texts("#headline", &["This validator does not answer"]);
        assert_eq!(browser.evaluate_expression("rate.checkVisibility()"), false);
        // Without its ledger files, the validator executes every settled transfer again.
        fs::remove_file(
            test.cluster.get_data_directory(ValidatorIndex(0)).join("store.ids.manifest"),
        )
        .ok();
        test.start_validators([0]);
        browser.wait_for_texts("#state", &["ready"]);
        browser.wait_for_texts("#rate", &["0"]);
    }
    assert_eq!(browser.evaluate_expression("[...rates].sort()"), json!(["0", "–"]));
}

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn page_names_its_own_validator_above_a_vacant_index() {
    let test = TestCluster::start();
    test.run_as(OPERATOR.0, "committee change --remove 2 --byzantine-count 0").expect_exit(0);
    let browser = open_page(&test, 3);
    browser.wait_for_texts("#peers b", &["Bank 0", "Bank 1", "Bank 3", "Bank 4", "Bank 5"]);
    assert_eq!(browser.read_texts("#title"), ["Bank 3 · validator 3"]);
}
