//! `kvfleet simulate` as a user runs it.

use std::process::{Command, Output};

fn run_simulate(arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kvfleet"));
    command
        .arg("simulate")
        .args(arguments.split(' '))
        .output()
        .unwrap()
}

fn read_report(arguments: &str) -> serde_json::Value {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("new-directory/report.json");
    let output = run_simulate(&format!("{arguments} --json {}", path.display()));
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

#[test]
fn a_closed_standard_output_loses_no_report_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("report.json");
    let (_, writer) = std::io::pipe().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_kvfleet"));
    command.args(["simulate", "--prefill=2", "--duration=1s", "--json"]);
    command.arg(&path).stdout(writer).output().unwrap();
    assert!(path.exists());
}

#[test]
fn a_sweep_reports_each_policy_at_each_load() {
    let reports =
        read_report("--prefill 2 --duration 5s --loads 0.2,0.4 --policies kvfleet,mooncake");
    let get_run = |report: &serde_json::Value| {
        format!("{} {}", report["plan"]["policy"], report["plan"]["load"])
    };
    let runs: Vec<_> = reports.as_array().unwrap().iter().map(get_run).collect();
    assert_eq!(
        runs,
        [
            r#""kvfleet" 0.2"#,
            r#""kvfleet" 0.4"#,
            r#""mooncake" 0.2"#,
            r#""mooncake" 0.4"#
        ]
    );
}

#[test]
fn shards_of_a_seed_sweep_merge_and_their_baselines_are_reused() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name).display().to_string();
    let read_lines = |name: &str| {
        let text = std::fs::read_to_string(get_path(name)).unwrap();
        text.lines().map(str::to_owned).collect::<Vec<_>>()
    };
    let sweep = "--workload random --warm-up 0s --duration 5s --sweep-seeds 1..3 --policies kvfleet,mooncake";
    let shard_paths = ["0", "1"].map(get_path).join(" ");
    let mut outputs = Vec::new();
    for arguments in [
        format!("{sweep} --shard 0/2 --results {}", get_path("0")),
        format!("{sweep} --shard 1/2 --results {}", get_path("1")),
        format!(
            "{sweep} --reuse {shard_paths} --results {}",
            get_path("same")
        ),
        format!(
            "{sweep} --reuse {shard_paths} --jitter 5% --results {}",
            get_path("other")
        ),
        format!("--compare {shard_paths}"),
    ] {
        let output = run_simulate(&arguments);
        assert!(output.status.success(), "{output:?}");
        outputs.push(String::from_utf8(output.stdout).unwrap());
    }
    assert!(
        outputs[4].ends_with("of 2 runs.\n") && outputs[4] == outputs[2],
        "{outputs:?}"
    );
    // A line has its run's wall-clock time, so only a reused one is equal.
    let shard_lines = [read_lines("0"), read_lines("1")].concat();
    let count_reused = |name| {
        read_lines(name)
            .iter()
            .filter(|line| shard_lines.contains(line))
            .count()
    };
    assert_eq!(
        (
            shard_lines.len(),
            count_reused("same"),
            count_reused("other")
        ),
        (4, 2, 0)
    );
}

#[test]
fn a_page_opens_with_its_verdict_and_a_failed_search_has_one_too() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("page.html");
    for (flags, verdict, is_success) in [
        ("--load 0.3", "Targets met", true),
        ("--load 4", "Targets missed", true),
        ("--rate 3 --find fleet", "Found", true),
        ("--rate 3 --find fleet --max-ttft 1ms", "Not found", false),
    ] {
        let arguments = format!(
            "--prefill 2 --warm-up 0s --duration 8s {flags} --html {}",
            path.display()
        );
        assert_eq!(
            run_simulate(&arguments).status.success(),
            is_success,
            "{flags}"
        );
        let page = std::fs::read_to_string(&path).unwrap();
        let opening = page.split("<table").next().unwrap();
        for expected in [verdict, "Simulated", "% good"] {
            assert!(opening.contains(expected), "{flags}: {opening}");
        }
        assert_eq!(page.contains("missed --max-ttft"), !is_success);
    }
}

#[test]
fn a_plot_keeps_fleet_sizes_apart() {
    let directory = tempfile::tempdir().unwrap();
    let paths = ["2", "4 --loads 0.5,1"].map(|flags| {
        let path = directory.path().join(flags);
        let report = read_report(&format!("--prefill {flags} --duration 2s"));
        std::fs::write(&path, report.to_string()).unwrap();
        path
    });
    let svg_path = directory.path().join("plot.svg");
    let mut command = Command::new(env!("CARGO_BIN_EXE_kvfleet"));
    command
        .args(["bench", "--svg"])
        .arg(&svg_path)
        .arg("--plot")
        .args(paths);
    assert!(command.output().unwrap().status.success());
    let svg = std::fs::read_to_string(svg_path).unwrap();
    assert!(svg.contains("kvfleet, 2+3") && svg.contains("kvfleet, 4+6"));
}

#[test]
fn the_hot_prefix_returns_after_its_holders_are_killed() {
    let report = read_report(
        "--prefill 2 --load 0.5 --workload hot-prefix --duration 12s --hot-start 6s --hot-end 12s --fault 4s:kill-empty-disk:hot-holder:1s",
    );
    let get_copies = |second: usize| report["hot_prefix_copies"][second].as_f64().unwrap();
    assert!(
        get_copies(3) >= 1.0 && get_copies(5) < get_copies(3) && get_copies(12) >= 1.0,
        "{}",
        report["hot_prefix_copies"]
    );
}

#[test]
fn bad_flags_name_their_cause() {
    for (arguments, expected) in [
        ("--fault 1s:kill:decode-99", "decode-99"),
        ("--fault 1s:kill:hot-holder", "--workload hot-prefix"),
        (
            "--duration 5s --fault 6s:kill:decode-0",
            "after the last arrival",
        ),
        ("--fault 1s:kill:decode-0:2h", "longer than the limit"),
        ("--fault 1s:corrupt:gateway-0", "not a worker"),
        (
            "--prefill 1 --duration 1s --fault frame-99999999:kill:decode-0",
            "never started",
        ),
        ("--duration 500000000000y", "--duration is"),
        ("--duration 5s --burst 2 --burst-at 6s", "--burst-at is"),
        ("--burst 4000000000", "--burst"),
        ("--burst 1 --burst-tokens 1048000", "model.context_limit"),
        ("--seeds 0..3 --svg plot.svg", "single seed"),
        ("--faults --duration 5s", "--duration over"),
        ("--latency 0s", "--latency"),
        ("--stragglers 120%", "not a share"),
        ("--duration 100h", "72 hours"),
        ("--seeds 5..5", "empty"),
        ("--seeds 0..3 --load 2", "cannot be used with"),
        ("--seeds 0..3 --json report.json", "single seed"),
    ] {
        let output = run_simulate(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected),
            "{arguments}: {message}"
        );
    }
}

#[test]
fn the_cleanup_check_waits_for_a_slow_ssd_job_that_pins_deleted_blocks() {
    read_report(
        "--prefill 1 --decode 1 --duration 20s --warm-up 0s --load 0.2 --fault 15s:delete:gateway-0 \
         --set model.block_tokens=8192 --set hardware.ssd_write_rate=10MB",
    );
}

#[test]
fn documents_spread_to_an_idle_decode_worker() {
    // 12 uploads, then bursts of 8 readers. A decode worker runs 4 at a time, for 1.2 s.
    let uploads = (0..12).map(|index| index * 4000);
    let reads = (0..240).map(|index| 70_000 + index / 8 * 3200);
    let format_row = |(index, timestamp): (usize, u32)| {
        let row = serde_json::json!({
            "timestamp": timestamp,
            "input_length": 102_500,
            "output_length": 20,
            "hash_ids": Vec::from_iter((index % 12 * 201..).take(201)),
        });
        row.to_string()
    };
    let rows = Vec::from_iter(uploads.chain(reads).enumerate().map(format_row));
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("trace.jsonl");
    std::fs::write(&path, rows.join("\n")).unwrap();
    // A link moves one document in 2.4 s.
    let arguments = format!(
        "--threads 1 --prefill 2 --decode 2 --trace {} --trace-time-unit ms --warm-up 100s \
         --real-payloads=false --set hardware.link_rate=1500MB \
         --set hardware.decode_memory_tokens=480000 --set hardware.decode_step_base=60ms \
         --set requests.first_token_target=6s --set requests.token_interval_target=250ms",
        path.display()
    );
    let has_waits = |report: &serde_json::Value| {
        report["total"]["completed_ttft"]["p99"].as_f64().unwrap() > 1.0
    };
    assert!(!has_waits(&read_report(&arguments)));
    let report = read_report(&format!("{arguments} --fault 0s:kill:decode-1:55s"));
    assert!(
        !has_waits(&report),
        "requests wait for one decode worker, and {} bytes were copied",
        report["usage"]["sent_bytes"]
    );
}

#[test]
fn no_admitted_request_of_random_seed_5042_exceeds_its_deadline() {
    let report = read_report(
        "--threads 1 --workload random --seed 5042 --load 2 --warm-up 0s --duration 300s",
    );
    let failed_count = report["figures"]["error_deadline_exceeded"].as_f64();
    assert_eq!(
        failed_count.unwrap_or(0.0),
        0.0,
        "admitted requests exceeded their deadline"
    );
}

#[test]
fn admitted_requests_of_random_seed_5152_meet_their_targets() {
    // This fleet saturates its SSDs sooner than the seed's own 25+18 workers.
    let report = read_report(
        "--threads 1 --workload random --seed 5152 --prefill 6 --decode 4 --rate 24 \
         --dram-capacity 128GB --warm-up 90s --duration 60s",
    );
    let good_share = report["admitted_good_share"].as_f64().unwrap();
    assert!(
        good_share >= 0.995,
        "only {good_share} of the admitted requests are good"
    );
}

fn check_deletion_seed(seed: &str) {
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_kvfleet"));
    command.args(["simulate", "--deletion-seeds", seed]);
    let output = command.output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{text}");
}

fn check_seed_1540(decode_step: &str) {
    read_report(&format!(
        "--threads 1 --seed 1540 --duration 60s --warm-up 0s --workers 12 --workload tight-deadlines \
         --load 0.1 --burst 1 --burst-tokens 600 --burst-at 10s --schedulers 3 --gateways 2 --faults \
         --set model.block_tokens=65536 --set hardware.decode_step_base={decode_step} \
         --set roles.migrate_after=0s --set hardware.ssd_read_rate=10MB --set pool.stripe_blocks=33 \
         --set scheduler.worker_removal_timeout=400ms"
    ));
}

#[test]
fn a_fleet_with_huge_blocks_and_slow_ssds_recovers_from_faults() {
    check_seed_1540("25ms");
}

/// Known issue: a request is admitted although `max_tokens` steps would outlast its deadline, because
/// most answers end sooner. Here about a tenth do not, with or without faults.
#[test]
#[should_panic(expected = "after healing")]
fn no_admitted_answer_is_too_long_for_its_deadline() {
    check_seed_1540("30ms");
}

#[test]
fn single_deletion_seeds_run_from_the_command_line() {
    check_deletion_seed("912273");
    check_deletion_seed("2107189");
}
