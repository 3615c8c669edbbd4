//! Measures the CPU time that an OpenAI-compatible front end spends on each request, in a closed
//! loop. It does not verify answers; `kvfleet bench` does. Linux only.
//!
//! `http_load run --address 127.0.0.1:8000 --pid PID --prompt text --corpus FILE`
//! `http_load mock 127.0.0.1:9001 127.0.0.1:9002` starts workers for a router under comparison.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use axum::body::Body;
use axum::routing::{get, post};
use clap::{Parser, ValueEnum};
use futures::StreamExt;
use kvfleet_transport::{ReceiveClock, enable_receive_timestamps};
use memchr::memmem;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tokio::io::{AsyncWriteExt, ReadBuf};
use tokio::net::{TcpListener, TcpStream};

const PREFIX_COUNT: u64 = 200;
const PIECE_COUNT: usize = 50_000;
const WORDS_PER_PIECE: usize = 40;
const MAX_WORD_BYTES: usize = 100;

#[derive(Parser)]
enum Command {
    Run(Load),
    /// Answer every completion at once
    Mock {
        addresses: Vec<SocketAddr>,
    },
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum PromptKind {
    Text,
    Chat,
    Ids,
}

#[derive(clap::Args)]
struct Load {
    #[arg(long)]
    address: SocketAddr,
    /// The process to measure
    #[arg(long)]
    pid: u32,
    #[arg(long, default_value = "text")]
    prompt: PromptKind,
    /// Size of the prompt's JSON
    #[arg(long, default_value_t = 240_000)]
    prompt_bytes: usize,
    /// Text to draw words from [default: words of random letters]
    #[arg(long)]
    corpus: Option<PathBuf>,
    /// Share of the prompts whose first 90% is one of 200 prefixes
    #[arg(long, default_value_t = 0.7)]
    shared: f64,
    /// Stream this many tokens instead of asking for one
    #[arg(long)]
    stream_tokens: Option<u32>,
    #[arg(long, default_value_t = 32)]
    connections: u64,
    /// Mean pause of a connection after an error status
    #[arg(long, default_value_t = 0)]
    retry_ms: u64,
    /// Send on all connections at once, every second
    #[arg(long)]
    bursts: bool,
    /// The first requests are spread over the first half of this time
    #[arg(long, default_value_t = 2.0)]
    warm_up_seconds: f64,
    #[arg(long, default_value_t = 3.0)]
    seconds: f64,
}

#[derive(Default)]
struct Samples {
    /// For each status, the times from the last byte of a request to its response's headers.
    latencies: BTreeMap<u16, Vec<Duration>>,
    event_count: usize,
}

/// Divides text that has no spaces, such as Chinese.
fn split_long_word(mut rest: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let word;
        (word, rest) = rest.split_at(rest.floor_char_boundary(MAX_WORD_BYTES));
        Some(word).filter(|word| !word.is_empty())
    })
}

/// Returns the JSON fragments that prompts consist of.
fn generate_pieces(load: &Load) -> anyhow::Result<Vec<String>> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(0);
    let corpus = load
        .corpus
        .as_ref()
        .map(std::fs::read_to_string)
        .transpose()?;
    let words: Vec<_> = corpus
        .iter()
        .flat_map(|text| text.split_inclusive(' '))
        .flat_map(split_long_word)
        .collect();
    let piece_words = WORDS_PER_PIECE.min(load.prompt_bytes / 20 + 1);
    let mut generate_word = || match (load.prompt, words.choose(&mut random)) {
        (PromptKind::Ids, _) => format!("{},", random.random_range(0..50_000)),
        (_, Some(word)) => (*word).to_owned(),
        (_, None) => (0..random.random_range(2..9))
            .map(|_| random.random_range('a'..='z'))
            .chain([' '])
            .collect(),
    };
    let pieces = (0..PIECE_COUNT).map(|_| {
        let quoted = serde_json::Value::String((0..piece_words).map(|_| generate_word()).collect())
            .to_string();
        quoted[1..quoted.len() - 1].to_owned()
    });
    Ok(pieces.collect())
}

fn build_request(load: &Load, pieces: &[String], random: &mut impl Rng) -> String {
    let (path, start, end) = match load.prompt {
        PromptKind::Text => ("completions", r#""prompt":""#, r#""}"#),
        PromptKind::Ids => ("completions", r#""prompt":["#, "0]}"),
        PromptKind::Chat => (
            "chat/completions",
            r#""messages":[{"role":"user","content":""#,
            r#""}]}"#,
        ),
    };
    let mut body = String::with_capacity(load.prompt_bytes + 1024);
    body += &match load.stream_tokens {
        Some(count) => format!(
            r#"{{"max_tokens":{count},"stream":true,"ignore_eos":true,"return_token_ids":true,"#
        ),
        None => r#"{"max_tokens":1,"#.to_owned(),
    };
    body += r#""model":"kvfleet-sim","#;
    body += start;
    let prompt_start = body.len();
    if random.random_bool(load.shared) {
        let mut prefix_random =
            Xoshiro256PlusPlus::seed_from_u64(random.random_range(0..PREFIX_COUNT));
        while body.len() - prompt_start < load.prompt_bytes * 9 / 10 {
            body += &pieces[prefix_random.random_range(0..pieces.len())];
        }
    }
    while body.len() - prompt_start < load.prompt_bytes {
        body += &pieces[random.random_range(0..pieces.len())];
    }
    body += end;
    let length = body.len();
    format!(
        "POST /v1/{path} HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\ncontent-length: {length}\r\n\r\n{body}"
    )
}

async fn run_connection(
    load: &Load,
    pieces: &[String],
    window: std::ops::Range<Instant>,
    samples: &mut Samples,
) -> anyhow::Result<()> {
    let mut random = Xoshiro256PlusPlus::from_os_rng();
    tokio::time::sleep(Duration::from_secs_f64(
        random.random_range(0.0..=load.warm_up_seconds / 2.0),
    ))
    .await;
    let mut stream = TcpStream::connect(load.address).await?;
    stream.set_nodelay(true)?;
    enable_receive_timestamps(&stream)?;
    let mut read_bytes = Box::new_uninit_slice(4096);
    let mut response = Vec::new();
    loop {
        let request = build_request(load, pieces, &mut random);
        if load.bursts {
            let remaining = window.end.saturating_duration_since(Instant::now());
            tokio::time::sleep(Duration::new(0, remaining.subsec_nanos())).await;
        }
        stream.write_all(request.as_bytes()).await?;
        drop(request);
        let sent_at = Instant::now();
        response.clear();
        let mut head = None;
        let (status, latency) = loop {
            let start = response.len();
            let mut buffer = ReadBuf::uninit(&mut read_bytes);
            let age = poll_fn(|context| {
                ReceiveClock::default().poll_read_with_age(&stream, context, &mut buffer)
            })
            .await?;
            ensure!(
                !buffer.filled().is_empty(),
                "the server closed the connection"
            );
            response.extend_from_slice(buffer.filled());
            if window.contains(&Instant::now()) {
                samples.event_count += memmem::find_iter(&response[start..], b"data: ").count();
            }
            if head.is_none() && memmem::find(&response, b"\r\n\r\n").is_some() {
                // The kernel's timestamp excludes the time that the response waited for this process.
                let latency = sent_at.elapsed().saturating_sub(age);
                head = Some((str::from_utf8(&response[9..12])?.parse()?, latency));
            }
            // A JSON body ends with a brace, and a chunked one with an empty chunk.
            if let Some(head) = head
                && (response.ends_with(b"}") || response.ends_with(b"\r\n0\r\n\r\n"))
            {
                break head;
            }
        };
        if window.contains(&Instant::now()) {
            samples.latencies.entry(status).or_default().push(latency);
        }
        if status != 200 && load.retry_ms > 0 {
            tokio::time::sleep(Duration::from_millis(
                random.random_range(0..=2 * load.retry_ms),
            ))
            .await;
        }
    }
}

fn read_cpu_time(pid: u32) -> anyhow::Result<Duration> {
    let mut nanoseconds = 0;
    for task in std::fs::read_dir(format!("/proc/{pid}/task"))? {
        let text = std::fs::read_to_string(task?.path().join("schedstat"))?;
        nanoseconds += text
            .split(' ')
            .next()
            .context("empty schedstat")?
            .parse::<u64>()?;
    }
    Ok(Duration::from_nanos(nanoseconds))
}

async fn run_load(load: Arc<Load>) -> anyhow::Result<()> {
    let pieces = Arc::new(generate_pieces(&load)?);
    let start = Instant::now() + Duration::from_secs_f64(load.warm_up_seconds);
    let end = start + Duration::from_secs_f64(load.seconds);
    let mut tasks = tokio::task::JoinSet::new();
    for _ in 0..load.connections {
        let (load, pieces) = (load.clone(), pieces.clone());
        tasks.spawn(async move {
            let mut samples = Samples::default();
            let connection = run_connection(&load, &pieces, start..end, &mut samples);
            tokio::time::timeout_at(end.into(), connection)
                .await
                .unwrap_or(Ok(()))
                .map(|()| samples)
        });
    }
    tokio::time::sleep_until(start.into()).await;
    let cpu_at_start = read_cpu_time(load.pid)?;
    tokio::time::sleep_until(end.into()).await;
    let cpu_seconds = (read_cpu_time(load.pid)? - cpu_at_start).as_secs_f64();
    let status = std::fs::read_to_string(format!("/proc/{}/status", load.pid))?;

    let mut total = Samples::default();
    for samples in tasks.join_all().await {
        let samples = samples?;
        total.event_count += samples.event_count;
        for (status, latencies) in samples.latencies {
            total.latencies.entry(status).or_default().extend(latencies);
        }
    }
    for (status, latencies) in &mut total.latencies {
        latencies.sort();
        let [p50, p99, max] =
            [0.5, 0.99, 1.0].map(|rank| latencies[((latencies.len() - 1) as f64 * rank) as usize]);
        let rate = latencies.len() as f64 / load.seconds;
        println!(
            "status {status}: {rate:.0}/s, headers after p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}"
        );
    }
    let request_count = total.latencies.values().map(Vec::len).sum::<usize>() as f64;
    print!(
        "{:.2} cores, {:.4} CPU-ms/request",
        cpu_seconds / load.seconds,
        cpu_seconds * 1e3 / request_count
    );
    if total.event_count > 0 {
        let event_count = total.event_count as f64;
        print!(
            ", {:.0} events/s, {:.2} CPU-us/event",
            event_count / load.seconds,
            cpu_seconds * 1e6 / event_count
        );
    }
    let resident = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:"))
        .context("no VmRSS")?;
    println!(", {} resident", resident.trim());
    Ok(())
}

async fn serve_mock(address: SocketAddr) -> anyhow::Result<()> {
    let answer = async |body: Body| {
        body.into_data_stream().count().await;
        r#"{"object":"text_completion","choices":[{"index":0,"text":"a","finish_reason":"length"}]}"#
    };
    let routes = axum::Router::new()
        .route("/health", get(async || ()))
        .route("/v1/completions", post(answer))
        .route("/v1/chat/completions", post(answer));
    Ok(axum::serve(TcpListener::bind(address).await?, routes).await?)
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Run(load) => run_load(Arc::new(load)).await,
        Command::Mock { addresses } => {
            futures::future::try_join_all(addresses.into_iter().map(serve_mock))
                .await
                .map(drop)
        }
    }
}
