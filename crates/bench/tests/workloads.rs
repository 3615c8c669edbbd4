//! The workloads match their definitions.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use bytesize::ByteSize;
use clap::Parser;
use kvfleet_bench::{
    Ceiling, Corpus, Demand, FleetSize, RequestClass, RequestRecord, ScheduledRequest, Workload,
    WorkloadOptions,
};
use kvfleet_config::Config;
use kvfleet_model::build_prompt;
use kvfleet_protocol::{Namespace, Prompt};

const FLEET: FleetSize = FleetSize {
    prefill_workers: 40,
    decode_workers: 60,
    is_elastic: false,
};

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    options: WorkloadOptions,
}

fn create_workload(arguments: &str, mut config: Config) -> anyhow::Result<Workload> {
    let options =
        Command::try_parse_from([""].into_iter().chain(arguments.split_whitespace()))?.options;
    options.adjust_config(&mut config);
    Workload::new(&options, &config, FLEET)
}

fn create_arrivals_with(arguments: &str, config: Config) -> anyhow::Result<Vec<ScheduledRequest>> {
    Ok(create_workload(arguments, config)?.collect())
}

fn create_arrivals(arguments: &str) -> Vec<ScheduledRequest> {
    create_arrivals_with(arguments, Config::default()).unwrap()
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!(
        (actual / expected - 1.0).abs() <= tolerance,
        "expected {expected}, but got {actual}"
    );
}

fn compute_share(
    arrivals: &[ScheduledRequest],
    is_counted: impl Fn(&ScheduledRequest) -> bool,
) -> f64 {
    arrivals
        .iter()
        .filter(|arrival| is_counted(arrival))
        .count() as f64
        / arrivals.len() as f64
}

fn get_time_slice(arrivals: &[ScheduledRequest], start: u64, end: u64) -> &[ScheduledRequest] {
    let find_index =
        |seconds| arrivals.partition_point(|arrival| arrival.at < Duration::from_secs(seconds));
    &arrivals[find_index(start)..find_index(end)]
}

#[test]
fn rated_has_its_rate_mix_lengths_and_think_times() {
    let arrivals = create_arrivals("--short-run --warm-up 0s --duration 1000s");
    assert!(arrivals.is_sorted_by_key(|arrival| arrival.at));
    assert_near(arrivals.len() as f64, 300_000.0, 0.01);
    for slice in [get_time_slice(&arrivals, 0, 10), &arrivals] {
        assert_near(
            compute_share(slice, |arrival| arrival.class == RequestClass::FollowUp),
            0.7,
            0.03,
        );
    }
    let (mut lengths, mut think_times, mut sessions) = (Vec::new(), Vec::new(), HashMap::new());
    for arrival in &arrivals {
        let segment = arrival.prompt.segments[0];
        match sessions.insert(segment.content_id, (arrival.at, segment.token_count)) {
            None => lengths.push(f64::from(segment.token_count)),
            Some((previous_at, previous_tokens)) => {
                assert_eq!(segment.token_count, previous_tokens + 500);
                assert_eq!(arrival.reusable_tokens, previous_tokens / 512 * 512);
                if arrival.at.as_secs() >= 500 {
                    think_times.push((arrival.at - previous_at).as_secs_f64());
                }
            }
        }
    }
    assert_near(
        lengths.iter().sum::<f64>() / lengths.len() as f64,
        60_000.0,
        0.01,
    );
    assert!(
        lengths
            .iter()
            .all(|length| (2000.0..=200_000.0).contains(length))
    );
    think_times.sort_by(f64::total_cmp);
    for (quantile, sigma_count) in [(0.1587, -1.0), (0.5, 0.0), (0.8413, 1.0), (0.9772, 2.0)] {
        let think_time = think_times[(quantile * think_times.len() as f64) as usize];
        assert_near(think_time, 12.0 * f64::exp(sigma_count), 0.03);
    }
}

#[test]
fn seed_determines_the_arrivals() {
    assert_eq!(
        create_arrivals("--duration 5s"),
        create_arrivals("--duration 5s")
    );
    assert_ne!(
        create_arrivals("--duration 5s")[0].prompt,
        create_arrivals("--duration 5s --seed 2")[0].prompt
    );
}

#[test]
fn hot_prefix_is_seeded_once_and_takes_a_quarter_of_its_window() {
    let arrivals = create_arrivals("--workload hot-prefix --duration 80s");
    let is_hot = |arrival: &ScheduledRequest| arrival.class == RequestClass::HotPrefix;
    assert_near(
        compute_share(get_time_slice(&arrivals, 20, 60), is_hot),
        0.25,
        0.05,
    );
    assert!(
        !get_time_slice(&arrivals, 0, 20)
            .iter()
            .chain(get_time_slice(&arrivals, 60, 80))
            .any(is_hot)
    );
    let seeds: Vec<_> = arrivals
        .iter()
        .filter(|arrival| arrival.class == RequestClass::HotPrefixSeed)
        .collect();
    assert_eq!(
        (seeds.len(), seeds[0].at, seeds[0].prompt.get_token_count()),
        (1, Duration::from_secs(15), 80_000)
    );
    for arrival in arrivals.iter().filter(|arrival| is_hot(arrival)) {
        assert_eq!(arrival.prompt.segments[0], seeds[0].prompt.segments[0]);
        assert_eq!(arrival.reference_cached_tokens, 80_000 / 512 * 512);
    }
}

#[test]
fn variants_set_their_rates_limits_and_deadlines() {
    let arrivals = create_arrivals("--workload decode-bound --duration 100s");
    assert_near(arrivals.len() as f64, 10_000.0, 0.03);
    assert_eq!(
        (arrivals[0].limits.max_tokens, arrivals[0].timeout),
        (6144, Duration::from_millis(317_200))
    );
    let arrival = &create_arrivals("--workload tight-deadlines --duration 1s")[0];
    assert_eq!(
        (arrival.limits.max_tokens, arrival.timeout),
        (1000, Duration::from_secs(30))
    );
    let arrivals = create_arrivals("--workload shared-documents");
    assert_near(
        compute_share(&arrivals, |arrival| {
            arrival.class == RequestClass::SharedDocument
        }),
        0.15,
        0.05,
    );
}

#[test]
fn load_steps_tenants_and_bursts_shape_the_traffic() {
    let arrivals = create_arrivals("--load 0.5 --load-steps 40s:0,20s:3 --tenants a:1,b:9:5");
    for (start, end, expected_count) in [(0, 20, 3000.0), (20, 40, 18_000.0)] {
        assert_near(
            get_time_slice(&arrivals, start, end).len() as f64,
            expected_count,
            0.05,
        );
    }
    assert!(get_time_slice(&arrivals, 40, 60).is_empty());
    assert_near(
        compute_share(&arrivals, |arrival| arrival.tenant_index == 1),
        0.9,
        0.01,
    );
    let readers = create_arrivals("--load 0 --burst 100 --burst-at 2s");
    assert_eq!(get_time_slice(&readers, 2, 3).len(), 100);
    assert_eq!(
        (readers[0].reusable_tokens, readers[99].reusable_tokens),
        (0, 79_872)
    );
    let single = create_arrivals("--load 0 --burst 1 --burst-tokens 1000000");
    assert_eq!(
        (single.len(), single[0].prompt.get_token_count()),
        (1, 1_000_000)
    );
}

/// Returns each prompt's hit blocks in an LRU cache with one entry for each block.
fn replay_lru(prompts: &[Prompt], capacity_blocks: usize) -> Vec<u32> {
    let (mut last_accesses, mut accesses, mut time) = (HashMap::new(), VecDeque::new(), 0u64);
    let hits = prompts.iter().map(|prompt| {
        let hit_count = prompt
            .chain
            .iter()
            .take_while(|key| last_accesses.contains_key(*key))
            .count();
        for &key in prompt.chain.iter().rev() {
            time += 1;
            last_accesses.insert(key, time);
            accesses.push_back((key, time));
        }
        while last_accesses.len() > capacity_blocks {
            let (key, time) = accesses.pop_front().unwrap();
            if last_accesses[&key] == time {
                last_accesses.remove(&key);
            }
        }
        hit_count as u32
    });
    hits.collect()
}

#[test]
fn reference_hits_equal_a_block_lru_on_real_and_synthetic_keys() {
    let mut config = Config::default();
    // 150 blocks on each of the 100 workers.
    (config.hardware.dram_capacity, config.hardware.ssd_capacity) =
        (ByteSize(150 * 512 * 35_840 + 9000), ByteSize(0));
    let arguments =
        "--workload shared-documents --rate 10 --duration 150s --burst 3 --burst-tokens 1000";
    let arrivals = create_arrivals_with(arguments, config).unwrap();
    let corpus = Corpus::new(50_000);
    let build_real = |arrival: &ScheduledRequest| {
        build_prompt(
            Namespace::default(),
            &corpus.create_tokens(&arrival.prompt),
            512,
        )
    };
    let build_synthetic = |arrival: &ScheduledRequest| {
        arrival
            .prompt
            .build_synthetic_prompt(Namespace::default(), 512)
    };
    let reference_hits: Vec<_> = arrivals
        .iter()
        .map(|arrival| arrival.reference_cached_tokens / 512)
        .collect();
    let unlimited_hits: Vec<_> = arrivals
        .iter()
        .map(|arrival| arrival.reusable_tokens / 512)
        .collect();
    assert_ne!(reference_hits, unlimited_hits, "the cache must evict");
    for prompts in [
        arrivals.iter().map(build_real).collect::<Vec<_>>(),
        arrivals.iter().map(build_synthetic).collect(),
    ] {
        assert_eq!(replay_lru(&prompts, 15_000), reference_hits);
        assert_eq!(replay_lru(&prompts, usize::MAX), unlimited_hits);
        for (prompt, arrival) in prompts.iter().zip(&arrivals) {
            assert_eq!(
                prompt.get_token_count(512),
                arrival.prompt.get_token_count()
            );
        }
    }
}

fn compute_ceiling(arrivals: &[ScheduledRequest], config: &Config) -> Ceiling {
    let mut demand = Demand::default();
    for arrival in arrivals {
        demand.add_record(&RequestRecord::new(arrival), &config.model);
    }
    demand.compute_ceiling(&config.hardware, FLEET)
}

#[test]
fn bursty_doubles_its_rate_for_3_s_in_every_12() {
    let arrivals = create_arrivals("--workload bursty --duration 240s");
    assert_near(arrivals.len() as f64, 72_000.0, 0.02);
    let burst_share = compute_share(&arrivals, |arrival| arrival.at.as_secs() % 12 >= 9);
    assert_near(burst_share, 0.4, 0.02);
}

#[test]
fn shifting_mix_moves_the_ideal_split_at_a_constant_total_demand() {
    let arrivals = create_arrivals("--workload shifting-mix --load 0.9 --duration 40m");
    // At 70%, the SSDs cannot write all new blocks, which would add recomputation to the demand.
    let mut config = Config::default();
    config.hardware.rate_limiters = false;
    for (second, prefill_share) in [(510, 0.7), (1410, 0.2), (1800, 0.4), (2310, 0.7)] {
        let slice = get_time_slice(&arrivals, second - 45, second + 45);
        let ceiling = compute_ceiling(slice, &config);
        assert_near(ceiling.ideal_prefill_share, prefill_share, 0.05);
        assert_near(ceiling.fleet_requests_per_second, 348.0, 0.04);
    }
}

#[test]
fn parallel_questions_come_in_groups_of_4_to_20() {
    let arrivals = create_arrivals("--workload parallel-questions --duration 1000s");
    assert_near(arrivals.len() as f64, 100_000.0, 0.03);
    let groups =
        arrivals.chunk_by(|first, second| first.prompt.segments[0] == second.prompt.segments[0]);
    let counts = Vec::from_iter(groups.map(|group| {
        assert_eq!(group[0].at, group[group.len() - 1].at);
        assert_ne!(group[0].prompt, group[1].prompt);
        group.len()
    }));
    assert_eq!(
        (counts.iter().min(), counts.iter().max()),
        (Some(&4), Some(&20))
    );
}

#[test]
fn the_decode_ceiling_counts_a_shared_prefix_once_up_to_the_token_interval_target() {
    // A step of 4 million tokens takes 28 ms. Without the hot prefix's 31% of the context, it has
    // 5.8 million and takes 35.1 ms. A step of 50 ms has 9.5 million.
    for (flags, expected_gain) in [
        (
            "--workload hot-prefix --hot-start 1000s --hot-end 1100s",
            1.15,
        ),
        ("--workload parallel-questions", 1.33),
        ("--workload rated", 1.0),
    ] {
        let [shared, unshared] = [true, false].map(|is_shared| {
            let mut config = Config::default();
            config.hardware.decode_prefix_sharing = is_shared;
            let workload = create_workload(&format!("{flags} --warm-up 1000s"), config.clone());
            let demand = workload.unwrap().measure_demand();
            (demand.compute_ceiling(&config.hardware, FLEET)).decode_requests_per_second
        });
        assert_near(shared / unshared, expected_gain, 0.01);
    }
}

#[test]
fn an_output_step_triples_the_decode_work() {
    for workload in ["rated", "shifting-mix --mix-period 1000h"] {
        let flags = format!("--workload {workload} --duration 300s --output-steps 100s:3,200s:1");
        // Early in a run, more follow-ups would share the memory of their parents.
        let mut config = Config::default();
        config.hardware.decode_prefix_sharing = false;
        let arrivals = create_arrivals_with(&flags, config).unwrap();
        let limits = [0, 100, 200].map(|start| {
            let slice = get_time_slice(&arrivals, start, start + 100);
            compute_ceiling(slice, &Config::default()).decode_requests_per_second
        });
        assert_near(limits[0] / limits[1], 3.0, 0.04);
        assert_near(limits[0], limits[2], 0.03);
    }
}

#[test]
fn slow_links_attention_and_slow_ssds_lower_the_ceiling() {
    let mut config = Config::default();
    config.hardware.link_rate = ByteSize::gb(5);
    let arrivals = create_arrivals_with("--duration 60s", config.clone()).unwrap();
    // 40 links carry 5.6 million tokens/s, and a prompt has 18,500 uncached ones.
    assert_near(
        compute_ceiling(&arrivals, &config).requests_per_second,
        301.0,
        0.03,
    );

    let mut config = Config::default();
    config.hardware.dram_capacity = ByteSize::mb(20);
    let arrivals = create_arrivals_with("--duration 60s", config.clone()).unwrap();
    assert_near(
        compute_ceiling(&arrivals, &config).requests_per_second,
        345.0,
        0.03,
    );
    // An upload's mean token is its 47,000th, and a follow-up's its 61,000th.
    let mut attention_config = config.clone();
    attention_config.hardware.prefill_context_tokens = 47_000;
    assert_near(
        compute_ceiling(&arrivals, &attention_config).requests_per_second,
        172.0,
        0.03,
    );
    // 6.4 million tokens/s are computed and 2.8 million are read.
    config.hardware.ssd_read_rate = ByteSize::gb(1);
    assert_near(
        compute_ceiling(&arrivals, &config).requests_per_second,
        151.0,
        0.03,
    );
}

/// Returns the sorted seconds from the previous request about the same document to each request of
/// `class`, and checks that every request extends that one.
fn list_gaps(arrivals: &[ScheduledRequest], class: RequestClass) -> Vec<f64> {
    let (mut gaps, mut documents) = (Vec::new(), HashMap::new());
    for arrival in arrivals {
        let Some(previous) = documents.insert(arrival.prompt.segments[0].content_id, arrival)
        else {
            assert_eq!(
                (arrival.class, arrival.reusable_tokens),
                (RequestClass::Upload, 0)
            );
            continue;
        };
        let previous_tokens = previous.prompt.get_token_count();
        assert_eq!(
            (
                arrival.prompt.get_token_count(),
                arrival.reusable_tokens,
                arrival.tenant_index
            ),
            (
                previous_tokens + 500,
                previous_tokens / 512 * 512,
                previous.tenant_index
            )
        );
        if arrival.class == class {
            gaps.push((arrival.at - previous.at).as_secs_f64());
        }
    }
    gaps.sort_by(f64::total_cmp);
    gaps
}

#[test]
fn returning_has_its_rate_mix_and_gaps() {
    let arrivals = create_arrivals(
        "--workload returning --short-run --rate 20 --duration 4h --tenants a:1,b:3",
    );
    assert!(arrivals.is_sorted_by_key(|arrival| arrival.at));
    let steady = get_time_slice(&arrivals, 3000, 15_000);
    assert_near(steady.len() as f64, 240_000.0, 0.02);
    assert_near(
        compute_share(steady, |arrival| arrival.tenant_index == 1),
        0.75,
        0.02,
    );
    for (class, share, median, sigma) in [
        (RequestClass::FollowUp, 0.595, 14.0, 0.59_f64.hypot(0.84)),
        (RequestClass::Return, 0.105, 360.0, 0.8),
    ] {
        assert_near(
            compute_share(steady, |arrival| arrival.class == class),
            share,
            0.03,
        );
        let gaps = list_gaps(&arrivals, class);
        assert_near(gaps[gaps.len() / 2], median, 0.04);
        assert_near(gaps[gaps.len() * 841 / 1000], median * sigma.exp(), 0.04);
    }
}

#[test]
fn a_returning_session_with_more_requests_is_more_likely_to_continue() {
    let arrivals =
        create_arrivals("--workload returning --rate 50 --load-steps 2h:0 --duration 24h");
    // The sessions that reach each number of requests.
    let (mut session_counts, mut request_counts) = ([0.0; 8], HashMap::new());
    for arrival in &arrivals {
        let count = request_counts
            .entry(arrival.prompt.segments[0].content_id)
            .or_insert(0);
        *count = if arrival.class == RequestClass::FollowUp {
            *count + 1
        } else {
            1
        };
        session_counts[(*count).min(7)] += 1.0;
    }
    // The mean of Beta(2.35 + follow-ups, 2.6).
    assert_near(session_counts[2] / session_counts[1], 0.475, 0.02);
    assert_near(session_counts[6] / session_counts[5], 0.71, 0.02);
}

#[test]
fn daily_requests_and_returns_follow_the_curve() {
    let arrivals = create_arrivals("--workload daily --short-run --rate 60");
    assert_near(arrivals.last().unwrap().at.as_secs_f64(), 17_280.0, 0.001);
    for (hour, factor) in [(24, 0.2), (30, 0.6), (36, 1.0), (42, 0.6)] {
        let slice = get_time_slice(&arrivals, hour * 360 - 180, hour * 360 + 180);
        assert_near(slice.len() as f64, 60.0 * 360.0 * factor, 0.08);
    }
    let count_returns = |hour: u64| {
        let slice = get_time_slice(&arrivals, hour * 360 - 180, hour * 360 + 180);
        slice
            .iter()
            .filter(|arrival| arrival.class == RequestClass::Return)
            .count()
    };
    assert!(count_returns(36) > 3 * count_returns(24));
}

#[test]
fn daily_scores_the_last_whole_peak_hour() {
    for (arguments, expected_seconds) in [
        ("", 127_800..131_400),
        ("--short-run", 12_780..13_140),
        ("--duration 48h", 214_200..217_800),
        ("--warm-up 12h --duration 1h", 43_200..46_800),
    ] {
        let workload = create_workload(&format!("--workload daily {arguments}"), Config::default());
        let time = workload.unwrap().get_plan().get_scored_arrival_time();
        assert_eq!(time.start.as_secs()..time.end.as_secs(), expected_seconds);
    }
}

#[test]
fn a_shorter_day_shrinks_the_ssds_and_their_wear_period_but_not_dram() {
    let create_plan = |arguments| {
        create_workload(arguments, Config::default()).map(|workload| workload.get_plan().clone())
    };
    let usual = create_plan("--workload daily --short-run").unwrap();
    let short = create_plan("--workload daily --short-run --day 48m").unwrap();
    assert_eq!(short.scored_time.end.as_secs(), 2 * 2880);
    assert_eq!(short.peak_hour.unwrap().start.as_secs(), 4320 - 60);
    assert_eq!(short.hardware.ssd_wear_period.as_secs(), 2880);
    assert_eq!(
        short.hardware.ssd_capacity.0,
        usual.hardware.ssd_capacity.0 / 3
    );
    assert_eq!(short.hardware.dram_capacity, usual.hardware.dram_capacity);
    assert!(create_plan("--workload rated --day 48m").is_err());
}

#[test]
fn a_hot_prefix_replaces_a_quarter_of_the_returning_requests() {
    let arrivals = create_arrivals(
        "--workload returning --short-run --rate 200 --hot-start 800s --hot-end 1000s",
    );
    let is_hot = |arrival: &&ScheduledRequest| arrival.class == RequestClass::HotPrefix;
    let hot_slice = get_time_slice(&arrivals, 800, 1000);
    let hot_count = arrivals.iter().filter(is_hot).count();
    assert_eq!(hot_slice.iter().filter(is_hot).count(), hot_count);
    assert_near(hot_slice.len() as f64, 200.0 * 200.0, 0.04);
    assert_near(hot_count as f64 / hot_slice.len() as f64, 0.25, 0.04);
}
