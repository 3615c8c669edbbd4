//! Seeded fault runs: one seed chooses a small cluster, its traffic and a schedule of faults.

mod deployments;

use std::num::{NonZeroU16, NonZeroU64};
use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use clap::ValueEnum;
use kvfleet_bench::{WorkloadName, WorkloadOptions};
use kvfleet_config::{BlockOrder, Config, PolicyName, RoleControllerName};
use kvfleet_model::mix;
use kvfleet_protocol::Role;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::random::choose_value;
use crate::topology::ROLES;
use crate::{FaultKind, FaultLevel, FaultTarget, FaultTrigger, Scenario, ScriptedFault, Topology};

/// Each seed from this one on has a rollout or a second deployment.
pub const FIRST_DEPLOYMENT_SEED: u64 = 1_000_000;
/// These seeds have flex requests, tenant weights and priorities.
pub const FLEX_SEEDS: Range<u64> = 500_000..600_000;
/// Every fault of a seeded scenario starts in this time.
const FAULT_PHASE: Duration = Duration::from_secs(12);
/// The share of pauses, stalls and losses that hit all workers, gateways or schedulers at once.
const CORRELATED_SHARE: f64 = 0.4;
/// The share of the seeds whose cluster has zones or domains.
const LOCATED_SHARE: f64 = 0.25;
/// The share of the seeds whose workers have several drives.
const MULTI_DRIVE_SHARE: f64 = 0.15;
/// The faults of nodes for each fault of a domain, and for each fault of a zone.
const FAULTS_PER_AREA_FAULT: usize = 10;
/// The share of the seeds in which some engines are slow for a time.
const SLOW_ENGINE_SHARE: f64 = 0.15;
/// The share of the seeds with rate limits.
const RATE_LIMIT_SHARE: f64 = 0.1;
/// The share of the seeds with a large burst of readers of one document.
const PARALLEL_QUESTIONS_SHARE: f64 = 0.05;
/// The longest fault of a seeded scenario.
const MAX_FAULT_DURATION: Duration = Duration::from_secs(4);
/// The report allows 10 s for recovery, and scores the arrivals after that.
const HEALED_PHASE: Duration = Duration::from_secs(16);

/// Returns the scenario of `seed`.
pub fn generate_scenario(seed: u64) -> Scenario {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let prefill_workers = choose_value(random, &[1, 2, 2, 3, 3, 4, 8]);
    let mut topology = Topology {
        schedulers: choose_value(random, &[1, 2, 3, 3]),
        gateways: choose_value(random, &[1, 2, 2, 3]),
        prefill_workers,
        decode_workers: prefill_workers + random.random_range(0..=2),
        elastic_workers: 0,
        locations: Default::default(),
    };
    // A generator of its own leaves the other choices of each seed as they are.
    let role_random = &mut Xoshiro256PlusPlus::seed_from_u64(!seed);
    let worker_count = topology.get_workers().len() as u32;
    topology.elastic_workers = choose_value(
        role_random,
        &[0, 0, 0, worker_count / 2, worker_count, worker_count],
    );
    let workload = generate_workload(random, seed);
    let mut scenario = Scenario::new(generate_config(random), workload, topology);
    scenario.network.latency = Duration::from_micros(choose_value(random, &[50, 200, 1000]));
    scenario.network.latency_jitter = Duration::from_micros(choose_value(random, &[0, 500, 4000]));
    scenario.network.report_delay = Duration::from_millis(choose_value(random, &[0, 0, 50, 300]));
    scenario.straggler_share = choose_value(random, &[0.0, 0.0, 0.25]);
    scenario.straggler_speed = 0.7;
    scenario.has_real_payloads = true;
    scenario.max_job_delay = Duration::from_millis(choose_value(random, &[0, 1, 20]));
    scenario.estimate_share = choose_value(random, &[0.0, 0.1]);
    scenario.disconnect_share = choose_value(random, &[0.0, 0.1]);
    scenario.has_stream_leases = !seed.is_multiple_of(2);
    scenario.has_cache_policies = seed.is_multiple_of(10);
    scenario.has_cache_hints = seed % 10 == 5 || seed.is_multiple_of(20);
    if seed.is_multiple_of(20) {
        let Config { hardware, pool, .. } = &mut scenario.config;
        pool.eviction = BlockOrder::Learned;
        // A short run divides this by 10, so it has several such days.
        hardware.ssd_wear_period = Duration::from_secs(100);
        hardware.ssd_drive_writes_per_day = Some(0.5);
    }
    let fault_count = choose_value(random, &[2, 5, 10, 20]);
    scenario.faults = generate_faults(random, topology, Duration::ZERO..FAULT_PHASE, fault_count);
    if topology.elastic_workers > 0 {
        add_role_switches(role_random, &mut scenario);
    }
    add_locations(
        &mut Xoshiro256PlusPlus::seed_from_u64(mix(!seed)),
        &mut scenario,
    );
    add_drives(
        &mut Xoshiro256PlusPlus::seed_from_u64(mix(mix(seed))),
        &mut scenario,
    );
    add_retries(
        &mut Xoshiro256PlusPlus::seed_from_u64(mix(seed.rotate_left(32))),
        &mut scenario.workload,
    );
    add_slow_engines(
        &mut Xoshiro256PlusPlus::seed_from_u64(mix(mix(!seed) ^ seed)),
        &mut scenario,
    );
    add_rate_limits(
        &mut Xoshiro256PlusPlus::seed_from_u64(mix(mix(seed) ^ 60)),
        &mut scenario,
    );
    add_parallel_questions(
        &mut Xoshiro256PlusPlus::seed_from_u64(mix(mix(seed) ^ 0x7368_6172)),
        &mut scenario,
    );
    if FLEX_SEEDS.contains(&seed) {
        add_flex_requests(
            &mut Xoshiro256PlusPlus::seed_from_u64(mix(mix(seed) ^ 48)),
            &mut scenario,
        );
    }
    if seed >= FIRST_DEPLOYMENT_SEED || FLEX_SEEDS.contains(&seed) && seed % 8 == 7 {
        deployments::add_deployments(
            &mut Xoshiro256PlusPlus::seed_from_u64(mix(mix(seed) ^ 3)),
            &mut scenario,
        );
    }
    scenario
}

/// Adds twice as many flex requests as there are others, half of them with the same tenant's prefixes.
fn add_flex_requests(random: &mut impl Rng, scenario: &mut Scenario) {
    // The baselines have no tiers, so to them this would only be overload.
    scenario.config.policy.name = PolicyName::Kvfleet;
    scenario
        .config
        .tenants
        .entry("batch".into())
        .or_default()
        .weight = NonZeroU16::new(choose_value(random, &[1, 3]));
    let workload = &mut scenario.workload;
    let tenants = [
        "chat:0.7",
        "chat:0.3:5",
        "chat:1:flex",
        "batch:0.5:flex",
        "batch:0.5:5:flex",
    ];
    workload.tenants = Vec::from(tenants.map(|text| text.parse().expect("the entries are valid")));
    workload.load *= 3.0;
    workload
        .load_steps
        .iter_mut()
        .for_each(|step| step.load *= 3.0);
    scenario.config.requests.flex_timeout = Duration::from_secs(choose_value(random, &[0, 120]));
    // With less memory, flex sequences fill it and are preempted.
    scenario.config.hardware.decode_memory_tokens = choose_value(random, &[2_000_000, 4_000_000]);
}

/// Gives a share of the seeds a burst whose readers fit the decode memory only by sharing their document.
fn add_parallel_questions(random: &mut impl Rng, scenario: &mut Scenario) {
    if random.random_bool(PARALLEL_QUESTIONS_SHARE) {
        let workload = &mut scenario.workload;
        workload.burst = 70 * scenario.topology.decode_workers.min(3);
        workload.burst_output_tokens = choose_value(random, &[None, Some(50)]);
    }
}

/// Makes the clients of a share of the seeds retry, with or without headers.
fn add_retries(random: &mut impl Rng, workload: &mut WorkloadOptions) {
    match random.random_range(0..12) {
        0 => workload.retries = 2,
        1 => workload.retries = 40,
        2 => (workload.retries, workload.retry_interval) = (40, Some(Duration::from_millis(100))),
        _ => {}
    }
}

/// Gives the first tenant limits that it can reach during the faults. They end before the healed phase.
fn add_rate_limits(random: &mut impl Rng, scenario: &mut Scenario) {
    if !random.random_bool(RATE_LIMIT_SHARE) {
        return;
    }
    let request_count =
        u64::from(scenario.topology.prefill_workers) * choose_value(random, &[10, 25, 60]);
    let mut draw_limit =
        |amounts: &[u64]| NonZeroU64::new(request_count * choose_value(random, amounts));
    let config = scenario.config.tenants.entry("default".into()).or_default();
    config.requests_per_minute = draw_limit(&[1]);
    config.uncached_tokens_per_minute = draw_limit(&[0, 0, 0, 20_000]);
    config.cached_tokens_per_minute = draw_limit(&[0, 0, 0, 20_000]);
    config.output_tokens_per_minute = draw_limit(&[0, 0, 0, 200]);
    scenario.rate_limits_end = Some(FAULT_PHASE + MAX_FAULT_DURATION);
}

fn add_slow_engines(random: &mut impl Rng, scenario: &mut Scenario) {
    if !random.random_bool(SLOW_ENGINE_SHARE) {
        return;
    }
    let topology = scenario.topology;
    let count = choose_value(random, &[1, 3, topology.get_workers().len()]);
    let nodes = topology.get_workers().choose_multiple(random, count);
    let target = FaultTarget::Nodes {
        names: Vec::from_iter(nodes.into_iter().map(|node| topology.get_name(node))),
        peers: Vec::new(),
    };
    let time = Duration::ZERO..FAULT_PHASE;
    (scenario.faults).push(generate_timing(random, time, FaultKind::SlowEngine, target));
    scenario.faults.sort_by_key(|fault| fault.trigger);
}

/// Divides the SSD space of a share of the clusters among several drives, and makes some fail.
fn add_drives(random: &mut impl Rng, scenario: &mut Scenario) {
    if !random.random_bool(MULTI_DRIVE_SHARE) {
        return;
    }
    let (hardware, topology) = (&mut scenario.config.hardware, scenario.topology);
    hardware.ssd_count = choose_value(random, &[2, 3, 8]);
    hardware.ssd_capacity.0 /= hardware.ssd_count as u64;
    for _ in 0..choose_value(random, &[1, 3, 6]) {
        let target = FaultTarget::Nodes {
            names: vec![topology.get_name(random.random_range(topology.get_workers()))],
            peers: Vec::new(),
        };
        scenario.faults.push(generate_timing(
            random,
            Duration::ZERO..FAULT_PHASE,
            FaultKind::LoseDrive,
            target,
        ));
    }
    scenario.faults.sort_by_key(|fault| fault.trigger);
}

/// Divides a share of the clusters into zones and domains, and adds faults of those.
fn add_locations(random: &mut impl Rng, scenario: &mut Scenario) {
    if !random.random_bool(LOCATED_SHARE) {
        return;
    }
    let Scenario {
        topology, network, ..
    } = scenario;
    // Every zone has both roles, because a zone's link is too slow for all of its handoffs.
    topology.locations.zones =
        Some(choose_value(random, &[1, 2, 3, 3]).min(topology.prefill_workers));
    topology.locations.domain_size = choose_value(random, &[None, Some(2), Some(4)]);
    network.oversubscription = choose_value(random, &[1.0, 4.0, 8.0]);
    network.zone_link_share = choose_value(random, &[0.01, 0.05, 0.25]);
    if scenario.config.policy.name != PolicyName::Kvfleet {
        // A baseline ignores locations, so narrow links would keep it overloaded after the faults.
        (network.oversubscription, network.zone_link_share) = (1.0, 1.0);
    }
    add_area_faults(random, scenario, Duration::ZERO..FAULT_PHASE);
    scenario.faults.sort_by_key(|fault| fault.trigger);
}

/// Makes switches quick enough to overlap with the faults, and adds a partition with a scheduler, a
/// gateway and some workers on one side.
fn add_role_switches(random: &mut impl Rng, scenario: &mut Scenario) {
    let (config, topology) = (&mut scenario.config, scenario.topology);
    config.hardware.role_switch_time =
        Duration::from_millis(choose_value(random, &[100, 1000, 2000]));
    config.worker.min_role_time = Duration::from_secs(choose_value(random, &[0, 2]));
    config.roles.migrate_after = Duration::from_secs(choose_value(random, &[0, 0, 1, 60]));
    config.roles.controller = choose_value(
        random,
        &[RoleControllerName::Forecast, RoleControllerName::Feedback],
    );
    if topology.schedulers == 1 {
        return;
    }
    let worker_count = random.random_range(1..topology.get_workers().len());
    let mut nodes = topology.get_workers().choose_multiple(random, worker_count);
    nodes.extend(
        [Role::Scheduler, Role::Gateway].map(|role| random.random_range(topology.get_nodes(role))),
    );
    let start = Duration::from_millis(random.random_range(0..FAULT_PHASE.as_millis() as u64));
    scenario.faults.push(ScriptedFault {
        trigger: FaultTrigger::Time(start),
        kind: FaultKind::Partition,
        level: FaultLevel::None,
        target: FaultTarget::Nodes {
            names: nodes
                .into_iter()
                .map(|node| topology.get_name(node))
                .collect(),
            peers: Vec::new(),
        },
        duration: MAX_FAULT_DURATION,
    });
    scenario.faults.sort_by_key(|fault| fault.trigger);
}

/// Adds about one fault for every two seconds to `scenario`, which keeps its own cluster and
/// workload. The faults, and its restarts, end early enough for the run to show a healed phase.
pub fn add_random_faults(scenario: &mut Scenario) -> anyhow::Result<()> {
    let scored_time = scenario.create_workload()?.1.get_plan().scored_time.clone();
    let fault_free_time = MAX_FAULT_DURATION + HEALED_PHASE;
    let fault_time = scored_time.start..scored_time.end.saturating_sub(fault_free_time);
    ensure!(
        !fault_time.is_empty(),
        "--faults needs a --duration over {fault_free_time:?}"
    );
    scenario.restarts_end = fault_time.end;
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(scenario.workload.seed);
    let fault_count = (fault_time.end - fault_time.start).as_secs().div_ceil(2) as usize;
    let faults = generate_faults(random, scenario.topology, fault_time.clone(), fault_count);
    scenario.faults.extend(faults);
    add_area_faults(random, scenario, fault_time);
    Ok(())
}

fn generate_config(random: &mut impl Rng) -> Config {
    let mut config = Config::default();
    let policy_index = random.random_range(0..2 * PolicyName::value_variants().len());
    config.policy.name = *PolicyName::value_variants()
        .get(policy_index)
        .unwrap_or(&PolicyName::Kvfleet);
    config.model.bytes_per_token = 1;
    config.model.mean_output_tokens = choose_value(random, &[40, 100, 400]);
    // A short run divides these by 10. The smallest DRAM then holds two of the longest prompts.
    config.hardware.dram_capacity = ByteSize::gb(choose_value(random, &[160, 250, 500]));
    config.hardware.ssd_capacity = ByteSize::gb(choose_value(random, &[0, 100, 400, 4000]));
    config.worker.stream_interval = Duration::from_millis(choose_value(random, &[0, 30, 100]));
    config.worker.jitter = choose_value(random, &[0.0, 0.1]);
    config
}

fn generate_workload(random: &mut impl Rng, seed: u64) -> WorkloadOptions {
    use WorkloadName::*;
    let duration = FAULT_PHASE + MAX_FAULT_DURATION + HEALED_PHASE;
    WorkloadOptions {
        workload: choose_value(
            random,
            &[Rated, Rated, HotPrefix, SharedDocuments, TightDeadlines],
        ),
        load: choose_value(random, &[0.4, 0.8, 0.8, 2.0]),
        load_steps: vec![kvfleet_bench::LoadStep {
            at: FAULT_PHASE,
            load: 0.4,
        }],
        duration: Some(duration),
        warm_up: Some(Duration::ZERO),
        short_run: true,
        seed,
        hot_start: Some(Duration::from_secs(3)),
        hot_end: Some(FAULT_PHASE),
        burst: choose_value(random, &[0, 0, 5, 20]),
        burst_at: Some(random.random_range(Duration::ZERO..FAULT_PHASE)),
        ..WorkloadOptions::default()
    }
}

fn generate_level(random: &mut impl Rng, kind: FaultKind) -> FaultLevel {
    match kind.get_default_level() {
        FaultLevel::None => FaultLevel::None,
        FaultLevel::Share(_) => FaultLevel::Share(choose_value(random, &[0.002, 0.01, 0.05, 0.25])),
        FaultLevel::Stalls { .. } => {
            let length = Duration::from_millis(choose_value(random, &[20, 70, 150, 400]));
            let period = length * choose_value(random, &[2, 5, 7]);
            FaultLevel::Stalls { length, period }
        }
    }
}

/// Returns a fault with a random start in `time`, and a random duration and level.
fn generate_timing(
    random: &mut impl Rng,
    time: Range<Duration>,
    kind: FaultKind,
    target: FaultTarget,
) -> ScriptedFault {
    let start = random.random_range(time);
    // The square gives both brief faults, which race with timeouts, and long ones.
    let duration = MAX_FAULT_DURATION.mul_f64(random.random::<f64>().powi(2));
    let round_down = |time: Duration| Duration::from_millis(time.as_millis() as u64);
    ScriptedFault {
        trigger: FaultTrigger::Time(round_down(start)),
        kind,
        level: generate_level(random, kind),
        target,
        duration: round_down(duration),
    }
}

/// Adds faults of whole domains and zones, in proportion to the faults that `scenario` has.
fn add_area_faults(random: &mut impl Rng, scenario: &mut Scenario, time: Range<Duration>) {
    use FaultKind::*;
    let topology = scenario.topology;
    // A single zone is the whole cluster.
    let level_count = usize::from(topology.get_domain_count() > 1)
        + usize::from(topology.locations.get_zone_count() > 1);
    for _ in 0..level_count * scenario.faults.len().div_ceil(FAULTS_PER_AREA_FAULT) {
        let kind = choose_value(
            random,
            &[
                PowerLoss,
                PowerLoss,
                Partition,
                Partition,
                PartitionOutbound,
                PartitionInbound,
                SlowUplink,
            ],
        );
        let areas = topology.locate_node(random.random_range(topology.get_workers()));
        let target = FaultTarget::Nodes {
            names: vec![choose_value(random, &areas[..level_count]).to_string()],
            peers: Vec::new(),
        };
        scenario
            .faults
            .push(generate_timing(random, time.clone(), kind, target));
    }
}

fn generate_faults(
    random: &mut impl Rng,
    topology: Topology,
    time: Range<Duration>,
    fault_count: usize,
) -> Vec<ScriptedFault> {
    let mut node_kinds = FaultKind::value_variants().to_vec();
    node_kinds.retain(|&kind| {
        !matches!(
            kind,
            FaultKind::SlowUplink | FaultKind::LoseDrive | FaultKind::SlowEngine
        )
    });
    let mut generate_fault = || {
        let kind = choose_value(random, &node_kinds);
        let role = if kind == FaultKind::Delete {
            Role::Gateway
        } else if kind.is_for_workers_only() {
            choose_value(random, &[Role::Prefill, Role::Decode])
        } else {
            choose_value(random, &ROLES)
        };
        let node_count = choose_value(random, &[1, 1, 1, 2, 3]);
        let is_correlated = matches!(
            kind,
            FaultKind::Pause | FaultKind::Stalls | FaultKind::PacketLoss
        ) && random.random_bool(CORRELATED_SHARE);
        let nodes = match is_correlated {
            true if role.is_worker() => topology.get_workers().collect(),
            true => topology.get_nodes(role).collect(),
            false => topology.get_nodes(role).choose_multiple(random, node_count),
        };
        let peer_count = if kind.is_partition() {
            choose_value(random, &[0, 0, 1, 3])
        } else {
            0
        };
        let peers = (0..topology.get_node_count()).filter(|node| !nodes.contains(node));
        let peers = peers.choose_multiple(random, peer_count);
        let get_names = |nodes: Vec<_>| {
            nodes
                .into_iter()
                .map(|node| topology.get_name(node))
                .collect()
        };
        let target = FaultTarget::Nodes {
            names: get_names(nodes),
            peers: get_names(peers),
        };
        generate_timing(random, time.clone(), kind, target)
    };
    let mut faults: Vec<_> = (0..fault_count).map(|_| generate_fault()).collect();
    faults.sort_by_key(|fault| fault.trigger);
    faults
}
