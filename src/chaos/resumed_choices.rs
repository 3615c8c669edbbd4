//! Clients that leave streams with `n` above 1 before a fault, resume them during it, and check each choice (P1).
//!
//! A resumption stops, attaches and regenerates choices within one request, so a late message of one attempt
//! can reach another. That logic is in the HTTP layer, which the simulator does not run.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use http::Request;
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use kvfleet_bench::{LoadJob, Report, ViolationKind, Violations};
use kvfleet_model::generate_reference;
use kvfleet_protocol::OutputLimits;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::Deserialize;
use tokio::time::{Instant, sleep, sleep_until, timeout};

const CHOICE_COUNT: usize = 16;
/// No block is cached, so every attempt has a prefill of about 150 ms, during which a late token can arrive.
const PROMPT_TOKENS: usize = 27_000;
const LIMITS: OutputLimits = OutputLimits {
    max_tokens: 30,
    min_tokens: 0,
    ignore_eos: true,
};
const MAX_CONNECTION_COUNT: usize = 4;
/// For one connection. It bounds the wait for a gateway that is paused or cut off.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
/// A stream starts this long before a fault, so that its client has left by then.
const LEAD_TIME: Duration = Duration::from_millis(600);
/// The time from a stream's first chunk until its client leaves.
const STAY_TIME: Duration = Duration::from_millis(150);
/// From the fault's start to the resumption. They are below `requests.worker_timeout`, so the fault is not detected yet.
const RESUMPTION_DELAYS: Range<Duration> = Duration::from_millis(100)..Duration::from_millis(180);

#[derive(Deserialize)]
struct Chunk {
    /// An error event has none.
    #[serde(default)]
    choices: Vec<ChoiceDelta>,
}

#[derive(Deserialize)]
struct ChoiceDelta {
    index: usize,
    token_ids: Vec<u32>,
}

/// What the connections of one request have received.
#[derive(Default)]
struct Answer {
    choices: [Vec<u32>; CHOICE_COUNT],
    last_event_id: String,
    is_complete: bool,
}

impl Answer {
    fn add_event(&mut self, event: &str) -> anyhow::Result<()> {
        for line in event.lines() {
            match line.split_once(": ") {
                Some(("id", id)) => self.last_event_id = id.to_owned(),
                Some(("data", "[DONE]")) => self.is_complete = true,
                Some(("data", data)) => {
                    for delta in serde_json::from_str::<Chunk>(data)?.choices {
                        let tokens = self.choices.get_mut(delta.index);
                        (tokens.context("a choice's index is not below `n`")?)
                            .extend(delta.token_ids);
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Returns the first violation, with its choice index and its token index.
    fn find_violation(&self, expected: &[u32]) -> Option<(ViolationKind, usize, usize)> {
        self.choices.iter().enumerate().find_map(|(index, tokens)| {
            match (0..tokens.len()).find(|&at| tokens.get(at) != expected.get(at)) {
                Some(token_index) => Some((ViolationKind::WrongToken, index, token_index)),
                None => (self.is_complete && tokens.len() < expected.len()).then_some((
                    ViolationKind::LostToken,
                    index,
                    tokens.len(),
                )),
            }
        })
    }
}

#[derive(Default)]
pub struct ResumptionResults {
    violations: Violations,
    /// The answers that completed on a later connection than that of their first chunk.
    completed_count: u64,
}

impl ResumptionResults {
    pub fn add_to_report(self, report: &mut Report) {
        report.check.violations.extend(self.violations);
        let name = "completed_resumed_streams".to_owned();
        report.figures.insert(name, self.completed_count as f64);
    }
}

/// Runs `client_count` clients, each with one request at a time, over the faults that start at `fault_times`.
pub async fn run_resuming_clients(
    job: &LoadJob,
    mut fault_times: Vec<Duration>,
    client_count: u16,
) -> anyhow::Result<ResumptionResults> {
    ensure!(
        client_count == 0 || (job.client.gateway_urls.iter()).all(|url| url.starts_with("http://")),
        "--resuming-clients needs gateways without TLS"
    );
    let origin = Instant::from(job.get_origin()?);
    let results = RefCell::default();
    fault_times.sort_unstable();
    let run_client = async |index: u16| {
        let seed = job.plan.seed.rotate_left(u16::BITS) ^ u64::from(index);
        let mut client = ResumingClient {
            job,
            http: (Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0)).build_http(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
        };
        for fault_at in fault_times.iter().map(|&time| origin + time) {
            if Instant::now() + LEAD_TIME < fault_at {
                sleep_until(fault_at - LEAD_TIME).await;
                client.check_answer(fault_at, &results).await?;
            }
        }
        anyhow::Ok(())
    };
    futures::future::try_join_all((0..client_count).map(run_client)).await?;
    Ok(results.into_inner())
}

struct ResumingClient<'a> {
    job: &'a LoadJob,
    http: Client<HttpConnector, Full<Bytes>>,
    random: Xoshiro256PlusPlus,
}

impl ResumingClient<'_> {
    async fn check_answer(
        &mut self,
        fault_at: Instant,
        results: &RefCell<ResumptionResults>,
    ) -> anyhow::Result<()> {
        let model = &self.job.config.model;
        let prompt = vec![self.random.random_range(0..model.vocab_size); PROMPT_TOKENS];
        let body = serde_json::json!({
            "prompt": prompt,
            "n": CHOICE_COUNT,
            "max_tokens": LIMITS.max_tokens,
            "ignore_eos": LIMITS.ignore_eos,
            "stream": true,
            "return_token_ids": true,
            "prompt_cache_options": {"mode": "explicit"},
        });
        let (body, mut answer) = (Bytes::from(body.to_string()), Answer::default());
        let mut is_resumed = false;
        for _ in 0..MAX_CONNECTION_COUNT {
            is_resumed = !answer.last_event_id.is_empty();
            let reading = self.read_stream(body.clone(), &mut answer);
            timeout(CONNECTION_TIMEOUT, reading)
                .await
                .unwrap_or(Ok(()))?;
            if answer.is_complete {
                break;
            }
            let delay = self.random.random_range(RESUMPTION_DELAYS);
            sleep_until(fault_at.max(Instant::now()) + delay).await;
        }
        let mut results = results.borrow_mut();
        results.completed_count += u64::from(is_resumed && answer.is_complete);
        let (expected, _) = generate_reference(&prompt, LIMITS, model);
        if let Some((kind, choice_index, token_index)) = answer.find_violation(&expected) {
            let seconds = self.job.get_origin()?.elapsed().as_secs_f64();
            results.violations.add_violation(kind, || {
                format!("resumed stream at {seconds:.3} s: choice {choice_index}, output token {token_index}")
            });
        }
        Ok(())
    }

    /// Reads one connection, or only its first chunk if it is no resumption. A refusal, an error event and a
    /// broken connection are no errors.
    async fn read_stream(&mut self, body: Bytes, answer: &mut Answer) -> anyhow::Result<()> {
        let options = &self.job.client;
        let url = &options.gateway_urls[self.random.random_range(0..options.gateway_urls.len())];
        let mut request = Request::post(format!("{url}/v1/completions"))
            .header("last-event-id", &answer.last_event_id);
        if let Some(key) = &options.api_key {
            request = request.header("x-api-key", key);
        }
        let Ok(response) = self.http.request(request.body(body.into())?).await else {
            return Ok(());
        };
        ensure!(
            response.status() != http::StatusCode::BAD_REQUEST,
            "a gateway rejected a valid request of --resuming-clients"
        );
        let is_first = answer.last_event_id.is_empty();
        let (mut body, mut buffer) = (response.into_body(), Vec::new());
        while let Some(Ok(frame)) = body.frame().await {
            buffer.extend(frame.into_data().unwrap_or_default());
            while let Some(length) = buffer.windows(2).position(|pair| pair == b"\n\n") {
                answer.add_event(str::from_utf8(&buffer[..length])?)?;
                buffer.drain(..length + 2);
                // The later chunks count as lost. The gateway cannot check a choice against tokens that its client lacks.
                if is_first {
                    sleep(STAY_TIME).await;
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_choice_that_lacks_its_first_or_last_token_is_a_violation() {
        let find_violation = |tokens: &str, last_event: &str| {
            let mut answer = Answer::default();
            answer.choices[1..].fill(vec![7, 8]);
            let event = format!(r#"data: {{"choices": [{{"index": 0, "token_ids": {tokens}}}]}}"#);
            answer.add_event(&event).unwrap();
            answer.add_event(last_event).unwrap();
            answer.find_violation(&[7, 8])
        };
        let (done, error) = ("data: [DONE]", r#"data: {"error": {}}"#);
        assert_eq!(find_violation("[7, 8]", done), None);
        assert_eq!(find_violation("[7]", error), None);
        for (tokens, last_event, kind, token_index) in [
            ("[7]", done, ViolationKind::LostToken, 1),
            ("[8]", error, ViolationKind::WrongToken, 0),
            ("[7, 8, 8]", done, ViolationKind::WrongToken, 2),
        ] {
            let expected = Some((kind, 0, token_index));
            assert_eq!(find_violation(tokens, last_event), expected);
        }
    }
}
