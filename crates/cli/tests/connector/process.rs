//! A `pelham connector` process, and requests to it.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};

use pelham_cluster::ChildProcess;
use serde_json::Value;
use ureq::{Agent, Body, http};

use crate::support::{TIMEOUT, TestCluster, wait_until};

/// Killed with SIGKILL when it is dropped.
pub struct TestConnector {
    pub process: ChildProcess,
    pub url: String,
    pub authorization: String,
    pub agent: Agent,
}

#[derive(Debug)]
pub struct Response {
    pub status: u16,
    pub headers: http::HeaderMap,
    pub text: String,
}

impl TestConnector {
    /// Starts `member`'s connector with further `arguments`.
    pub fn start(cluster: &TestCluster, member: u16, arguments: &str) -> Self {
        let mut command = cluster.build_client_command(member, &format!("connector {arguments}"));
        command.env("PELHAM_LOG", "info,pelham_connector::request=off");
        Self::spawn(command)
    }

    /// Runs a `pelham connector` command on a free port, and waits until it listens.
    pub fn spawn(mut command: Command) -> Self {
        let (reader, writer) = std::io::pipe().unwrap();
        command.args(["--json", "--listen", "127.0.0.1:0"]).stdout(Stdio::from(writer));
        let directory = command.get_current_dir().unwrap().to_owned();
        let process = ChildProcess::spawn(command).unwrap();
        let line = BufReader::new(reader).lines().next().unwrap().unwrap();
        let listening: Value = serde_json::from_str(&line).unwrap();
        let token_file = directory.join(listening["token_file"].as_str().unwrap());
        let config = Agent::config_builder().proxy(None).http_status_as_error(false);
        Self {
            process,
            url: listening["url"].as_str().unwrap().into(),
            authorization: format!("Bearer {}", fs::read_to_string(token_file).unwrap().trim()),
            agent: config.timeout_global(Some(TIMEOUT)).build().into(),
        }
    }

    pub fn get_path(&self, path: &str) -> Response {
        let request = self.agent.get(self.url.clone() + path);
        request.header("authorization", &self.authorization).call().unwrap().into()
    }

    /// Repeats the request while another one is stalled, which a busy machine can cause at any time.
    pub fn post_body(&self, path: &str, body: impl ToString) -> Response {
        let body = body.to_string();
        let is_stalled = |response: &Response| {
            response.status == 429 && response.text.contains("transfers that wait for the network")
        };
        wait_until("no submission is stalled", || {
            Some(self.post_once(path, &body)).filter(|response| !is_stalled(response))
        })
    }

    pub fn post_once(&self, path: &str, body: impl ToString) -> Response {
        let request = self.agent.post(self.url.clone() + path);
        request.header("authorization", &self.authorization).send(body.to_string()).unwrap().into()
    }

    /// Returns the items of `GET /v1/transfers?QUERY`, from the first block to the id `last_id`.
    pub fn list_transfers(&self, query: &str, last_id: &Value) -> Vec<Value> {
        let (mut items, mut cursor) = (Vec::<Value>::new(), "1".to_owned());
        wait_until("the stream has the last transfer", || {
            let page =
                self.get_path(&format!("/v1/transfers?{query}&cursor={cursor}")).expect_json(200);
            items.extend_from_slice(page["transfers"].as_array().unwrap());
            cursor = page["next_cursor"].as_str().unwrap().into();
            items.iter().any(|item| item["id"] == *last_id).then_some(())
        });
        items
    }

    /// Returns a curl command for `path`, with the token.
    pub fn build_curl_command(&self, path: &str) -> Command {
        let mut command = Command::new("curl");
        command.args([
            "--silent",
            "--show-error",
            "--fail-with-body",
            "--noproxy",
            "*",
            "--header",
        ]);
        command.arg(format!("Authorization: {}", self.authorization)).arg(self.url.clone() + path);
        command
    }
}

impl Response {
    #[track_caller]
    pub fn expect_text(self, expected_status: u16) -> String {
        assert_eq!(self.status, expected_status, "{self:#?}");
        self.text
    }

    #[track_caller]
    pub fn expect_json(self, expected_status: u16) -> Value {
        serde_json::from_str(&self.expect_text(expected_status)).unwrap()
    }
}

impl From<http::Response<Body>> for Response {
    fn from(response: http::Response<Body>) -> Self {
        let (head, mut body) = response.into_parts();
        let text = body.read_to_string().unwrap();
        Self { status: head.status.as_u16(), headers: head.headers, text }
    }
}
