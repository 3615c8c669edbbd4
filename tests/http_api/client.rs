//! A blocking client, and accessors for a gateway's admin port.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use kvfleet_model::{ModelConfig, generate_reference};
use kvfleet_protocol::OutputLimits;
use serde_json::Value;
use ureq::AsSendBody;
use ureq::http::HeaderMap;
use ureq::tls::TlsConfig;

use crate::common::{TestCluster, wait_until};

pub const COMPLETIONS: &str = "/v1/completions";
pub const CHAT: &str = "/v1/chat/completions";
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Client {
    agent: ureq::Agent,
    pub url: String,
    pub headers: Vec<(&'static str, String)>,
}

pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    body: Box<dyn BufRead + Send>,
}

impl Client {
    pub fn new(url: &str) -> Self {
        Self::with_tls(url, TlsConfig::default())
    }

    pub fn with_tls(url: &str, tls_config: TlsConfig) -> Self {
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .timeout_global(Some(TIMEOUT))
            .tls_config(tls_config);
        Self {
            agent: config.build().into(),
            url: url.to_owned(),
            headers: Vec::new(),
        }
    }

    pub fn send(
        &self,
        method: &str,
        path: &str,
        body: impl AsSendBody,
    ) -> Result<Reply, ureq::Error> {
        let mut request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("{}{path}", self.url));
        for (name, value) in &self.headers {
            request = request.header(*name, value);
        }
        let (head, body) = self.agent.run(request.body(body)?)?.into_parts();
        assert!(head.headers.contains_key("x-request-id"));
        let body = Box::new(BufReader::new(body.into_reader()));
        Ok(Reply {
            status: head.status.as_u16(),
            headers: head.headers,
            body,
        })
    }

    pub fn get(&self, path: &str) -> Reply {
        self.send("GET", path, "").unwrap()
    }

    /// Repeats a request after a refusal that a lack of CPU time can cause, as when other tests occupy
    /// the cores. Any other refusal fails the test.
    pub fn post(&self, path: &str, body: &Value) -> Reply {
        let body = body.to_string();
        wait_until("the request is not refused", || {
            let reply = self.send("POST", path, &body).unwrap();
            let status @ (429 | 503) = reply.status else {
                return Some(reply);
            };
            let error = reply.read_error(status, "request_refused");
            let codes = ["gateway_overload", "scheduler_overload", "unavailable"];
            assert!(codes.iter().any(|&code| error["code"] == code), "{error}");
            None
        })
    }

    /// Like [`Self::post`], for a test that expects a 503. Only a stalled gateway's 429 is repeated.
    pub fn post_past_gateway_overload(&self, path: &str, body: &Value) -> Reply {
        wait_until("the gateway is not overloaded", || {
            let reply = self.send("POST", path, body.to_string()).unwrap();
            if reply.status != 429 {
                return Some(reply);
            }
            let error = reply.read_error(429, "request_refused");
            assert_eq!(error["code"], "gateway_overload");
            None
        })
    }

    /// Connects and sends the headers of a completion request with a body of `content_length`.
    pub fn start_upload(&self, content_length: usize) -> TcpStream {
        let mut stream = self.connect();
        let head = format!(
            "POST {COMPLETIONS} HTTP/1.1\r\nhost: a\r\ncontent-length: {content_length}\r\n\r\n"
        );
        stream.write_all(head.as_bytes()).unwrap();
        stream
    }

    pub fn connect(&self) -> TcpStream {
        let stream = TcpStream::connect(self.url.trim_start_matches("http://")).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream
    }
}

impl Reply {
    pub fn get_number(&self, header: &str) -> Option<u64> {
        self.headers
            .get(header)
            .map(|value| value.to_str().unwrap().parse().unwrap())
    }

    pub fn read_json(self, expected_status: u16) -> Value {
        let value = serde_json::from_reader(self.body).unwrap();
        assert_eq!(self.status, expected_status, "{value}");
        value
    }

    pub fn read_error(self, expected_status: u16, expected_type: &str) -> Value {
        let error = self.read_json(expected_status)["error"].take();
        assert_eq!(error["type"], expected_type);
        assert_eq!(error["retryable"], expected_type != "invalid_request_error");
        assert!(error["code"].is_string() && error["message"].is_string());
        error
    }

    /// Returns the id and the data of the next event, or `None` at the end of the stream.
    pub fn read_next_event(&mut self) -> Option<(String, Value)> {
        let mut id = String::new();
        for line in (&mut self.body).lines().map_while(Result::ok) {
            match line.split_once(": ") {
                Some(("id", value)) => id = value.to_owned(),
                Some(("data", "[DONE]")) => return Some((id, "[DONE]".into())),
                Some(("data", _)) => return Some((id, parse_data_line(&line))),
                _ => {}
            }
        }
        None
    }

    /// Returns the events of a stream, without their terminators, ids and empty comments.
    pub fn read_events(self) -> Vec<String> {
        assert_eq!(self.status, 200);
        assert_eq!(self.headers["content-type"], "text/event-stream");
        read_text(self.body)
            .split_terminator("\n\n")
            .map(|event| {
                let lines = event
                    .lines()
                    .filter(|line| *line != ":" && !line.starts_with("id: "));
                Vec::from_iter(lines).join("\n")
            })
            .collect()
    }

    /// Returns the data of the next event, and keeps the stream open.
    pub fn read_next_data(&mut self) -> Value {
        let mut lines = (&mut self.body).lines().map(Result::unwrap);
        parse_data_line(&lines.find(|line| line.starts_with("data: ")).unwrap())
    }

    /// Returns the chunks of a stream that ends with `[DONE]`.
    pub fn read_chunks(self) -> Vec<Value> {
        let mut events = self.read_events();
        assert_eq!(events.pop().unwrap(), "data: [DONE]");
        events.iter().map(|event| parse_data_line(event)).collect()
    }
}

pub fn read_text(reader: impl Read) -> String {
    std::io::read_to_string(reader).unwrap()
}

pub fn parse_data_line(line: &str) -> Value {
    serde_json::from_str(line.strip_prefix("data: ").unwrap()).unwrap()
}

pub fn convert_to_ids(array: &Value) -> Vec<u32> {
    serde_json::from_value(array.clone()).unwrap()
}

pub fn collect_token_ids(chunks: &[Value]) -> Vec<u32> {
    let choices = chunks.iter().filter_map(|chunk| chunk["choices"].get(0));
    choices
        .flat_map(|choice| convert_to_ids(&choice["token_ids"]))
        .collect()
}

/// Returns the answer of `token_count` tokens with `ignore_eos`.
pub fn compute_answer(prompt: &[u32], token_count: u32) -> Vec<u32> {
    let limits = OutputLimits {
        max_tokens: token_count,
        min_tokens: 0,
        ignore_eos: true,
    };
    generate_reference(prompt, limits, &ModelConfig::default()).0
}

pub fn fetch_admin_page(cluster: &TestCluster, name: &str, path: &str) -> String {
    let url = format!(
        "{}{path}",
        cluster.get_process(name)["admin_url"].as_str().unwrap()
    );
    Client::new("")
        .agent
        .get(url)
        .call()
        .unwrap()
        .body_mut()
        .read_to_string()
        .unwrap()
}

/// Waits until the gateway's metrics have `sample`, a name with its labels and value.
pub fn wait_for_metric(cluster: &TestCluster, sample: &str) {
    let expected = format!("kvfleet_gateway_{sample}");
    wait_until(&expected, || {
        fetch_admin_page(cluster, "gateway-0", "/metrics")
            .lines()
            .any(|line| line == expected)
            .then_some(())
    });
}
