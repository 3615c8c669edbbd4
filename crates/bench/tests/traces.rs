//! Traces in each supported form give the right arrivals, or a message that names the cause.

use std::time::Duration;

use clap::Parser;
use kvfleet_bench::{FleetSize, ScheduledRequest, Workload, WorkloadOptions};
use kvfleet_config::Config;

const MOONCAKE_ROWS: [&str; 2] = [
    r#"{"timestamp": 1000, "input_length": 1100, "output_length": 5, "hash_ids": [0, 1, 2]}"#,
    r#"{"timestamp": 5000, "input_length": 1024, "output_length": 9, "hash_ids": [0, 1]}"#,
];

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    options: WorkloadOptions,
}

fn create_workload(text: &str, flags: &str) -> Result<Workload, String> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("trace");
    std::fs::write(&path, text).unwrap();
    let arguments = ["", "--trace", path.to_str().unwrap()];
    let options =
        Command::parse_from(arguments.into_iter().chain(flags.split_whitespace())).options;
    let fleet = FleetSize::from_prefill_share(20, 0.4);
    Workload::new(&options, &Config::default(), fleet).map_err(|error| format!("{error:#}"))
}

fn read_trace(text: &str, flags: &str) -> Vec<ScheduledRequest> {
    create_workload(text, flags).unwrap().collect()
}

fn get_error(text: &str, flags: &str) -> String {
    create_workload(text, flags)
        .err()
        .expect("the trace is invalid")
}

/// Returns the milliseconds, the prompt tokens, the reusable tokens and `max_tokens` of each arrival.
fn summarize_trace(text: &str, flags: &str) -> Vec<[u32; 4]> {
    let summarize = |arrival: ScheduledRequest| {
        let milliseconds = (arrival.at.as_secs_f64() * 1e3).round() as u32;
        [
            milliseconds,
            arrival.prompt.get_token_count(),
            arrival.reusable_tokens,
            arrival.limits.max_tokens,
        ]
    };
    read_trace(text, flags).into_iter().map(summarize).collect()
}

fn format_row(
    timestamp: f64,
    input_length: u32,
    hash_ids: impl IntoIterator<Item = u32>,
) -> String {
    let hash_ids: Vec<_> = hash_ids.into_iter().collect();
    format!(
        r#"{{"timestamp": {timestamp}, "input_length": {input_length}, "output_length": 7, "hash_ids": {hash_ids:?}}}"#
    ) + "\n"
}

#[test]
fn a_trace_gives_the_same_arrivals_however_it_was_saved() {
    let [first, second] = MOONCAKE_ROWS;
    let arrivals = read_trace(&format!("{first}\n{second}\n"), "--speed 4");
    assert_eq!(
        (arrivals[0].at, arrivals[1].at),
        (Duration::ZERO, Duration::from_secs(1))
    );
    assert_eq!(
        (arrivals[1].limits.max_tokens, arrivals[1].limits.ignore_eos),
        (9, true)
    );
    assert_eq!(arrivals[1].reference_cached_tokens, 1023);
    for text in [
        format!("\u{feff}{first}\r\n\r\n{second}"),
        format!("\n {second} \n{first}\n\n"),
        format!("{first}\n{}", second.replace("[0, 1]", r#"["0", 1.0]"#)),
        format!(
            "{first}\n{}",
            second.replace("1024", "\"1024\"").replace('9', "9.0")
        ),
    ] {
        assert_eq!(read_trace(&text, "--speed 4"), arrivals);
    }
}

#[test]
fn errors_name_the_file_the_line_and_the_cause() {
    let [first, second] = MOONCAKE_ROWS;
    for (old, new, cause) in [
        ("[0, 1]", "[0, 1, 2, 3, 4]", "hash_ids has 5 entries"),
        ("9", "-9", "output_length is -9"),
        ("5000", "-1", "timestamp is -1"),
        ("5000", "\"noon\"", "timestamp is \"noon\""),
        ("5000", "\"2024-05-10 00:00:00\"", "another form"),
        ("5000", "1e15", "over a year"),
        ("1024", "2000000", "context limit"),
        ("input_length", "length", "missing field `input_length`"),
        ("}", "", "EOF"),
    ] {
        let message = get_error(&format!("{first}\n\n{}", second.replace(old, new)), "");
        assert!(
            message.contains("trace, line 3: ") && message.contains(cause),
            "{message}"
        );
    }
    assert!(get_error("\n", "").contains("has no requests"));
    assert!(
        get_error("time,tokens\n1,2\n", "")
            .contains("line 1: expected a JSON object, or a CSV header")
    );
    assert!(get_error(&MOONCAKE_ROWS.join("\r"), "").contains("CR alone"));
    let header = "timestamp,input_length,output_length";
    assert!(
        get_error(&format!("{header}\n0,1,200,5\n"), "").contains("line 2: the row has 4 cells")
    );
    assert!(
        get_error(&format!("{header}\n0,1.200,5\n"), "").contains("line 2: input_length is 1.2")
    );
}

#[test]
fn the_block_size_is_inferred_with_and_without_an_id_for_the_partial_block() {
    for block_tokens in [1, 16, 64, 100, 512, 2048] {
        for count_ids in [u32::div_ceil, |tokens, size| tokens / size] {
            let create_row = |timestamp, tokens, shared_tokens| {
                let ids = (0..count_ids(tokens, block_tokens)).map(|index| {
                    index
                        + if (index + 1) * block_tokens > shared_tokens {
                            tokens
                        } else {
                            0
                        }
                });
                format_row(timestamp, tokens, ids)
            };
            let text = create_row(0.0, 60_001, 60_001) + &create_row(2e4, 90_050, 51_200);
            let expected = [[0, 60_001, 0, 7], [20_000, 90_050, 51_200, 7]];
            assert_eq!(summarize_trace(&text, ""), expected, "{block_tokens}");
        }
    }
    let text = format_row(0.0, 1000, 0..10);
    assert!(get_error(&text, "").contains("fits 100 to 111 tokens"));
    assert_eq!(
        read_trace(&text, "--trace-block-tokens 100")[0]
            .prompt
            .segments
            .len(),
        10
    );
    assert!(get_error(&text, "--trace-block-tokens 16").contains("line 1: hash_ids has 10"));
}

#[test]
fn bailian_counts_seconds_and_its_ids_share_only_after_equal_ids() {
    let rows = [
        format_row(0.0, 1024, 0..64),
        format_row(0.25, 1030, (0..40).chain(100..125)),
        format_row(3.0, 1024, [999].into_iter().chain(1..64)),
    ];
    let text = rows
        .concat()
        .replace('{', r#"{"chat_id": 1, "parent_chat_id": -1, "#);
    assert_eq!(
        summarize_trace(&text, ""),
        [[0, 1024, 0, 7], [250, 1030, 512, 7], [3000, 1024, 0, 7]]
    );
}

#[test]
fn azure_and_burstgpt_csv_are_read() {
    for text in [
        "TIMESTAMP,ContextTokens,GeneratedTokens\n2023-11-16 23:59:59.6800000,900,44\n2023-11-17 00:00:01.6800000,900,9\n",
        "TIMESTAMP;ContextTokens;GeneratedTokens\r\n2024-05-10 02:00:00+02:00;900;44\r\n;;\r\n2024-05-10T00:00:02Z;900;9",
        "timestamp,input_length,output_length\r0,900,44\r2000,900,9\r",
        "Timestamp,Model,Request tokens,Response tokens,Total tokens,Log Type\n5,A,900,44,944,API log\n6,A,0,0,0,API log\n7,A,900,9,909,API log\n",
    ] {
        assert_eq!(
            summarize_trace(text, ""),
            [[0, 900, 0, 44], [2000, 900, 0, 9]],
            "{text}"
        );
        assert_eq!(read_trace(text, "")[1].reference_cached_tokens, 0);
    }
}

#[test]
fn rows_without_ids_share_nothing_and_empty_requests_are_counted() {
    let text = r#"{"timestamp": 0, "input_length": 2000, "output_length": 3}
        {"timestamp": 10, "input_length": 0, "output_length": 3, "hash_ids": []}
        {"timestamp": 20, "input_length": 2000, "output_length": 0, "hash_ids": null}"#;
    assert_eq!(
        summarize_trace(text, ""),
        [[0, 2000, 0, 3], [20, 2000, 0, 1]]
    );
    let notes = create_workload(text, "")
        .unwrap()
        .get_plan()
        .notes
        .join("\n");
    for expected in ["read as ms", "no prefix: 2", "one token: 1", "skipped: 1"] {
        assert!(notes.contains(expected), "{notes}");
    }
}

#[test]
fn a_time_unit_is_inferred_or_asked_for() {
    let create_text = |start: f64, gap: f64| -> String {
        (0..101)
            .map(|index| format_row(start + gap * f64::from(index), 10, [0]))
            .collect()
    };
    let get_span = |text: &str, flags| summarize_trace(text, flags)[100][0];
    for gap in [0.25, 2.0] {
        let text = create_text(0.0, gap);
        assert!(get_error(&text, "").contains("--trace-time-unit s"));
        assert_eq!(f64::from(get_span(&text, "--trace-time-unit s")), gap * 1e5);
        assert_eq!(
            f64::from(get_span(&text, "--trace-time-unit ms")),
            gap * 1e2
        );
    }
    assert_eq!(get_span(&create_text(0.0, 250.5), ""), 25_050);
    assert_eq!(get_span(&create_text(0.0, 0.0), ""), 0);
    for scale in [1.0, 1e3, 1e6, 1e9] {
        assert_eq!(
            get_span(&create_text(1.7e9 * scale, 0.5 * scale), ""),
            50_000
        );
    }
}

#[test]
fn repeated_passes_follow_each_other_and_share_no_block() {
    let expected =
        [0, 8000, 16_000].map(|start| [[start, 1100, 0, 5], [start + 4000, 1024, 1023, 9]]);
    let text = MOONCAKE_ROWS.join("\n");
    assert_eq!(summarize_trace(&text, "--repeat 3"), expected.concat());
    assert_eq!(
        read_trace(&text, "--repeat 3")[2].reference_cached_tokens,
        0
    );
}
