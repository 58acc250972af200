//! The status page in headless Chromium, driven through the WebDriver protocol.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

mod support;

use std::{fs, process::Command};

use pelham_cluster::ChildProcess;
use serde_json::{Value, json};
use support::{TIMEOUT, TestCluster, wait_until};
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

    fn read_number(&self, selector: &str) -> Option<u64> {
        self.read_texts(selector)[0].replace([',', ' ', 'm', 's'], "").parse().ok()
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

#[test]
#[ignore = "needs chromium and chromedriver on PATH"]
fn page_follows_the_cluster_without_reloading() {
    let (mut test, browser) = (TestCluster::start(), Browser::start());
    browser.send_command("url", &json!({"url": test.cluster.get_status_url(0).unwrap()}));
    browser.wait_for_texts("#state", &["ready"]);
    browser.wait_for_texts("#title", &["Bank 0 · validator 0"]);
    browser.wait_for_texts("#peers .current b", &["1", "2", "3", "4", "5"]);
    let first_height = browser.read_number("#height").unwrap();
    for figure in ["#rate", "#latency"] {
        wait_until(&format!("{figure} is above zero"), || {
            test.run_as(0, "transfer --to 1 --amount 1 --currency EUR").expect_exit(0);
            browser.read_number(figure).filter(|value| *value > 0)
        });
    }
    assert!(browser.read_number("#height").unwrap() > first_height);
    assert_eq!(browser.send_command("se/log", &json!({"type": "browser"})), json!([]));

    test.kill_validators([2, 4]);
    browser.wait_for_texts("#peers .down b", &["2", "4"]);
    browser.wait_for_texts("#reachable", &["4 / 6"]);
    test.kill_validators([5]);
    browser.wait_for_texts("#state", &["no recent certificate"]);
    test.kill_validators([0]);
    browser.wait_for_texts("#state", &["unreachable"]);
}
