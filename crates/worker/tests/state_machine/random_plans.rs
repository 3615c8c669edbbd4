//! Arbitrary plans and faults on small caches: no wrong token, no lost outcome and no leak.

use kvfleet_config::Config;
use kvfleet_protocol::*;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus as Random;

use crate::cluster::*;

const PREFILL_COUNT: usize = 3;
const WORKER_COUNT: usize = 5;

/// The prompts branch from a few documents.
fn draw_tokens(random: &mut Random) -> Vec<u32> {
    let mut tokens = create_tokens(random.random_range(0..3), 1024 * random.random_range(0..8));
    tokens.extend(create_tokens(
        random.random_range(3..5),
        random.random_range(1..8000),
    ));
    tokens
}

fn draw_retention(random: &mut Random) -> Retention {
    if random.random() {
        Retention::Home
    } else {
        Retention::Surplus {
            keep_for: milliseconds(100),
        }
    }
}

fn draw_step(random: &mut Random, start: u32, end: u32) -> FetchStep {
    let source_count = random.random_range(0..3);
    FetchStep {
        blocks: start..random.random_range(start..=end),
        sources: (0..source_count)
            .map(|_| to_node_id(random.random_range(0..WORKER_COUNT)))
            .collect(),
    }
}

fn draw_assignment(random: &mut Random, worker: usize, block_count: u32) -> Assignment {
    let first = draw_step(random, 0, block_count);
    let second = draw_step(random, first.blocks.end, block_count);
    Assignment {
        remote_sources: Vec::new(),
        home_ranges: vec![second.blocks.clone()],
        fetches: vec![first, second],
        retention: draw_retention(random),
        due_after: milliseconds(random.random_range(0..500)),
        ..create_assignment(worker, block_count, &[])
    }
}

fn draw_request(random: &mut Random) -> Request {
    let decode = random.random_range(PREFILL_COUNT..WORKER_COUNT);
    let mut request = Request::new(draw_tokens(random), 0, &[], decode)
        .with_max_tokens(random.random_range(1..100));
    let block_count = request.plan.decode.block_count;
    let mut workers: Vec<_> = (0..PREFILL_COUNT).collect();
    workers.shuffle(random);
    workers.truncate(random.random_range(1..=PREFILL_COUNT));
    let get_boundary = |index: usize| block_count * (index as u32 + 1) / workers.len() as u32;
    let segments = workers
        .iter()
        .enumerate()
        .map(|(index, &worker)| draw_assignment(random, worker, get_boundary(index)));
    request.plan.prefill = segments.collect();
    request.plan.decode = draw_assignment(random, decode, block_count);
    request.plan.is_admission_checked = random.random();
    request.plan.first_token_limit = milliseconds(random.random_range(100..3000));
    request
}

fn draw_order(random: &mut Random, cluster: &Cluster) -> PoolOrder {
    let chain = cluster.build_prompt(&draw_tokens(random)).chain;
    let start = random.random_range(0..=chain.len() as u32);
    let step = draw_step(random, start, chain.len() as u32);
    if random.random_bool(0.7) {
        PoolOrder::Copy {
            block_bytes: 2048,
            history: Default::default(),
            further_steps: Vec::new(),
            owner: BlockOwner::default(),
            idle_for: Default::default(),
            ready_after: Default::default(),
            chain,
            step,
            retention: draw_retention(random),
        }
    } else {
        PoolOrder::Drop {
            chain,
            blocks: step.blocks,
            includes_home: random.random(),
        }
    }
}

/// Returns the number of completed requests.
fn run_scenario(seed: u64) -> usize {
    let random = &mut Random::seed_from_u64(seed);
    let mut config = Config::default();
    config.hardware.dram_capacity = "1GB".parse().unwrap();
    config.hardware.ssd_capacity = "2GB".parse().unwrap();
    config.hardware.decode_memory_tokens = 60_000;
    config.worker.jitter = 0.1;
    config.worker.stream_interval = milliseconds(seed % 3 * 50);
    config.worker.report_interval = milliseconds(50 + seed % 2 * 50);
    let mut cluster = Cluster::new(config, PREFILL_COUNT, WORKER_COUNT - PREFILL_COUNT);
    let mut attempts = Vec::new();
    for _ in 0..150 {
        let worker = random.random_range(0..WORKER_COUNT);
        match random.random_range(0..100) {
            0..50 => attempts.push(cluster.submit_request(draw_request(random))),
            50..70 => cluster.send_message(
                SCHEDULER,
                worker,
                Message::PoolOrder(Box::new(draw_order(random, &cluster))),
            ),
            70..78 => attempts
                .pop()
                .into_iter()
                .for_each(|attempt| cluster.cancel_attempt(attempt)),
            78..82 => cluster.nodes[worker].is_paused = true,
            82..85 => cluster.nodes[worker].disk.damage(seed, 0.2),
            85..87 => cluster.nodes[worker].corrupts_blocks ^= true,
            _ => cluster
                .nodes
                .iter_mut()
                .for_each(|node| node.is_paused = false),
        }
        cluster.run_for(milliseconds(random.random_range(0..8u64).pow(2)));
    }
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.is_paused = false);
    let mut completed_count = 0;
    for attempt in attempts {
        completed_count += usize::from(cluster.wait_for_outcome(attempt).finish_reason.is_some());
        let tokens = &cluster.get_record(attempt).tokens;
        assert!(
            cluster
                .generate_expected_tokens(attempt)
                .starts_with(tokens),
            "seed {seed}"
        );
    }
    cluster.expect_idle();
    completed_count
}

#[test]
fn random_plans_and_faults_keep_answers_right_and_leak_nothing() {
    let completed_count: usize = (0..100).map(run_scenario).sum();
    assert!(
        completed_count > 1000,
        "only {completed_count} requests completed"
    );
}
