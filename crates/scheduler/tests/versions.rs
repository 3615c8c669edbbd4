//! The choice among the versions of a model.

mod common;

use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{
    BlockKey, Deployment, DeploymentId, FetchSample, GatewayReport, Message, PlanRequest,
    Precedence, RefusalReason, RequestVersion, Role, Tier, TrafficRules,
};

use common::harness::{GATEWAY, Harness, get_node_id};
use common::{create_stored_event, extend_chain};

const VERSIONS: [&str; 2] = ["old", "new"];
const OLD: usize = 0;
const NEW: usize = 1;
/// Those of a pair's ports.
const ROLES: [Role; 2] = [Role::Prefill, Role::Decode];

struct Fleet {
    harness: Harness,
    ids: [DeploymentId; 2],
    names: [&'static str; 2],
    /// Added to each prompt, after its last block.
    tail_tokens: u32,
}

/// Returns the port of a version's first prefill worker. The next port is a decode worker's.
fn get_first_port(version: usize) -> u16 {
    100 * (1 + version as u16)
}

/// Returns the keys for `version` of the blocks of `parts`, which are pairs of a seed and a block count.
fn create_chain(version: usize, parts: &[(u64, usize)]) -> Vec<BlockKey> {
    parts.iter().fold(Vec::new(), |chain, &(seed, count)| {
        extend_chain(&chain, 2 * seed + version as u64, count)
    })
}

impl Fleet {
    /// Each version gets its count of prefill workers, and as many decode workers.
    fn new(pair_counts: [u16; 2]) -> Self {
        Self::with_harness(Harness::new(), pair_counts, ["kvfleet-sim"; 2])
    }

    fn with_harness(mut harness: Harness, pair_counts: [u16; 2], names: [&'static str; 2]) -> Self {
        let ids = [OLD, NEW].map(|version| {
            harness.config.model.name = names[version].to_owned();
            harness.config.model.version = Some(VERSIONS[version].to_owned());
            for port in (0..pair_counts[version]).map(|pair| get_first_port(version) + 2 * pair) {
                harness.start_worker(port, Role::Prefill);
                harness.start_worker(port + 1, Role::Decode);
            }
            harness.config.model.get_deployment().get_id()
        });
        harness.advance_time(Duration::from_secs(1));
        Self {
            harness,
            ids,
            names,
            tail_tokens: 0,
        }
    }

    fn set_share(&mut self, version: usize, share: Option<f64>) {
        let mut rules = self.harness.scheduler.get_traffic_rules().clone();
        rules.set_fixed_share(
            &format!("{}@{}", self.names[version], VERSIONS[version]),
            share,
            0,
        );
        self.harness
            .receive_message(GATEWAY, Message::TrafficRules(rules.into()));
        self.harness.advance_time(Duration::from_millis(100));
    }

    /// A worker of the other version holds the blocks, as one that has been replaced does.
    fn store_blocks(&mut self, version: usize, parts: &[(u64, usize)]) {
        let chain = create_chain(version, parts);
        let event = create_stored_event(&chain, 0, 0..chain.len() as u32, Tier::Dram, true);
        self.harness
            .send_report(get_first_port(1 - version), vec![event]);
    }

    /// Returns the version of the plan, which is then cancelled. The first decode worker of `busy_version` has rejected the request.
    fn select_version(
        &mut self,
        parts: &[(u64, usize)],
        busy_version: Option<usize>,
    ) -> Option<usize> {
        let mut request = self.harness.create_request(&create_chain(OLD, parts));
        let fields = Arc::make_mut(&mut request);
        fields.deployment = self.ids[OLD];
        fields.prompt_tokens += self.tail_tokens;
        fields.other_versions.push(RequestVersion {
            deployment: self.ids[NEW],
            chain: create_chain(NEW, parts).into(),
            prompt_tokens: fields.prompt_tokens,
        });
        fields
            .busy_workers
            .extend(busy_version.map(|version| get_node_id(get_first_port(version) + 1)));
        self.harness.outputs.clear();
        let plan = self.harness.plan_request(request).ok()?;
        let version = self
            .harness
            .get_messages_to(GATEWAY)
            .find_map(|message| match message {
                Message::PlanReply(reply) => self.ids.iter().position(|&id| id == reply.deployment),
                _ => None,
            })
            .unwrap();
        for assignment in plan.prefill.iter().chain([&plan.decode]) {
            assert_eq!(
                assignment.worker.to_address().port() / 100,
                1 + version as u16
            );
        }
        self.harness
            .receive_message(GATEWAY, Message::PlanCancelled(self.harness.last_attempt));
        Some(version)
    }

    /// Stops the old version's last prefill and decode worker, until the scheduler has removed them.
    fn remove_last_pair(&mut self, pair_count: u16) {
        let port = get_first_port(OLD) + 2 * (pair_count - 1);
        self.harness.disconnect(port);
        self.harness.disconnect(port + 1);
        let timeout = self.harness.config.scheduler.worker_removal_timeout;
        self.harness.advance_time(timeout + Duration::from_secs(1));
    }

    /// Books the prefill of `block_count` blocks on the old version.
    fn load_old_version(&mut self, block_count: usize) {
        let mut request = self
            .harness
            .create_request(&create_chain(OLD, &[(99, block_count)]));
        Arc::make_mut(&mut request).deployment = self.ids[OLD];
        self.harness.plan_request(request).unwrap();
    }

    fn get_min_drain_seconds(&mut self, version: usize) -> u64 {
        self.harness.advance_time(Duration::from_secs(2));
        let messages = self.harness.get_messages_to(get_first_port(version) + 1);
        let timeouts = messages.filter_map(|message| match message {
            Message::FleetSize {
                min_drain_timeout, ..
            } => Some(min_drain_timeout.as_secs()),
            _ => None,
        });
        timeouts.last().unwrap()
    }

    /// Returns how many of 200 new sessions that start with `prefix` get the new version.
    fn count_new_sessions(&mut self, prefix: &[(u64, usize)]) -> usize {
        (1000..1200)
            .map(|seed| {
                self.select_version(&[prefix, &[(seed, 4)]].concat(), None)
                    .unwrap()
            })
            .sum()
    }
}

#[test]
fn new_sessions_follow_the_capacities_unless_a_share_is_fixed() {
    let mut fleet = Fleet::new([3, 1]);
    for (share, expected) in [
        (None, 50),
        (Some(0.05), 10),
        (Some(0.0), 0),
        (Some(1.0), 200),
        (None, 50),
    ] {
        fleet.set_share(NEW, share);
        assert_eq!(fleet.count_new_sessions(&[]), expected, "{share:?}");
    }
}

#[test]
fn a_busy_shrinking_version_gets_no_new_sessions_until_its_rollout_pauses() {
    let mut fleet = Fleet::new([2, 1]);
    fleet.remove_last_pair(2);
    assert_eq!(fleet.count_new_sessions(&[]), 100);
    fleet.load_old_version(20);
    assert_eq!(fleet.count_new_sessions(&[]), 200);
    fleet.harness.advance_time(Duration::from_secs(300));
    fleet.load_old_version(20);
    assert!(fleet.count_new_sessions(&[]) <= 100);
}

#[test]
fn a_session_leaves_a_crowded_version_only_if_that_shrinks() {
    for (is_shrinking, block_count, expected) in
        [(false, 250, OLD), (true, 20, OLD), (true, 250, NEW)]
    {
        let mut fleet = Fleet::new([1 + u16::from(is_shrinking), 1]);
        if is_shrinking {
            fleet.remove_last_pair(2);
        }
        fleet.store_blocks(OLD, &[(1, 20)]);
        fleet.load_old_version(block_count);
        assert_eq!(fleet.select_version(&[(1, 21)], None), Some(expected));
    }
}

#[test]
fn the_last_workers_of_a_replaced_version_keep_their_answers_in_a_drain() {
    let mut fleet = Fleet::new([2, 1]);
    assert_eq!(fleet.get_min_drain_seconds(OLD), 0);
    for (port, expected) in [(2, 60), (0, 3600)] {
        fleet
            .harness
            .get_worker_mut(get_first_port(OLD) + port)
            .is_draining = true;
        assert_eq!(fleet.get_min_drain_seconds(OLD), expected);
        // The rollout can be undone, and this version has one worker of each role.
        assert_eq!(fleet.get_min_drain_seconds(NEW), 60);
    }
}

#[test]
fn no_share_shortens_the_drain_of_either_version() {
    let mut fleet = Fleet::new([1, 1]);
    for share in [Some(0.05), Some(0.0), Some(1.0), None] {
        fleet.set_share(NEW, share);
        let timeouts = [OLD, NEW].map(|version| fleet.get_min_drain_seconds(version));
        assert_eq!(timeouts, [60, 60], "{share:?}");
    }
}

#[test]
fn a_drain_is_extended_from_the_first_worker_of_another_version() {
    let mut fleet = Fleet::new([1, 0]);
    assert_eq!(fleet.get_min_drain_seconds(OLD), 0);
    (fleet.harness).start_worker(get_first_port(NEW), Role::Prefill);
    assert_eq!(fleet.get_min_drain_seconds(OLD), 60);
    (fleet.harness.get_worker_mut(get_first_port(OLD) + 1)).is_draining = true;
    assert_eq!(fleet.get_min_drain_seconds(OLD), 3600);
}

#[test]
fn a_deployment_has_the_targets_of_its_youngest_worker() {
    let mut harness = Harness::new();
    harness.config.model.name = "other".to_owned();
    let start_worker = |harness: &mut Harness, port, role, target_seconds, uptime_seconds| {
        harness.config.requests.first_token_target = Duration::from_secs(target_seconds);
        (harness.uptimes).insert(port, Duration::from_secs(uptime_seconds));
        harness.start_worker(port, role);
    };
    let assert_target = |harness: &mut Harness, expected_seconds: u64| {
        harness.advance_time(Duration::from_secs(1));
        let messages = harness.get_messages_to(GATEWAY);
        let targets = messages.filter_map(|message| match message {
            Message::Deployments(states) => states.first()?.deployment.targets,
            _ => None,
        });
        let target = targets.last().unwrap().first_token;
        assert_eq!(target.as_secs(), expected_seconds);
        // Credit covers half of the planner's target.
        let messages = harness.get_messages_to(GATEWAY);
        let id = harness.config.get_deployment().get_id();
        let credits = messages.filter_map(|message| match message {
            Message::Credit(credit) if credit.deployment == id => Some(credit.prefill_tokens),
            _ => None,
        });
        let rate = common::harness::create_profile().prefill_tokens_per_second;
        let seconds = 2.0 * credits.last().unwrap() as f64 / rate;
        assert_eq!(seconds.round() as u64, expected_seconds);
    };
    start_worker(&mut harness, 100, Role::Prefill, 3, 900);
    start_worker(&mut harness, 101, Role::Decode, 3, 900);
    assert_target(&mut harness, 3);
    start_worker(&mut harness, 102, Role::Decode, 30, 0);
    assert_target(&mut harness, 30);
    // An older worker connects late.
    start_worker(&mut harness, 103, Role::Decode, 3, 900);
    assert_target(&mut harness, 30);
    harness.disconnect(102);
    harness.advance_time(harness.config.scheduler.worker_removal_timeout);
    assert_target(&mut harness, 3);
}

#[test]
fn a_system_prompt_that_one_version_has_cached_does_not_decide_the_version() {
    let mut fleet = Fleet::new([1, 1]);
    fleet.store_blocks(OLD, &[(1, 40)]);
    let count = fleet.count_new_sessions(&[(1, 40)]);
    assert!((90..=100).contains(&count), "{count}");
}

#[test]
fn a_session_moves_only_if_it_is_refused_and_only_to_the_growing_version() {
    let mut fleet = Fleet::new([1, 1]);
    fleet.store_blocks(OLD, &[(1, 20)]);
    fleet.store_blocks(NEW, &[(2, 20)]);
    for _ in 0..3 {
        assert_eq!(fleet.select_version(&[(1, 21)], None), Some(OLD));
        assert_eq!(fleet.select_version(&[(2, 21)], None), Some(NEW));
    }
    assert_eq!(fleet.select_version(&[(2, 21)], Some(NEW)), None);
    assert_eq!(fleet.select_version(&[(1, 21)], Some(OLD)), Some(NEW));
    assert_eq!(fleet.select_version(&[(1, 22)], None), Some(NEW));
    for version in [OLD, NEW] {
        assert_eq!(
            fleet.select_version(&[(3, 21)], Some(version)),
            Some(1 - version)
        );
    }
}

#[test]
fn a_session_is_found_by_the_keys_of_its_last_estimate() {
    let mut fleet = Fleet::new([1, 1]);
    let request = PlanRequest {
        deployment: fleet.ids[OLD],
        estimate_chain: Some(create_chain(OLD, &[(1, 38), (2, 2)]).into()),
        ..PlanRequest::clone(&fleet.harness.create_request(&create_chain(OLD, &[(9, 40)])))
    };
    fleet.harness.plan_request(request.into()).unwrap();
    fleet
        .harness
        .receive_message(GATEWAY, Message::PlanCancelled(fleet.harness.last_attempt));
    for _ in 0..4 {
        assert_eq!(fleet.select_version(&[(1, 38), (3, 4)], None), Some(OLD));
    }
}

#[test]
fn a_canary_takes_no_overflow_beyond_its_share() {
    let mut fleet = Fleet::new([1, 1]);
    fleet.set_share(NEW, Some(0.05));
    let versions = (0..20).filter_map(|seed| fleet.select_version(&[(seed, 4)], Some(OLD)));
    assert_eq!(Vec::from_iter(versions), [NEW]);
}

#[test]
fn a_rolled_back_version_serves_only_what_the_other_refuses() {
    let mut fleet = Fleet::new([1, 1]);
    fleet.store_blocks(NEW, &[(1, 20)]);
    fleet.set_share(NEW, Some(0.0));
    for seed in [1, 2] {
        assert_eq!(fleet.select_version(&[(seed, 21)], Some(OLD)), Some(NEW));
        assert_eq!(fleet.select_version(&[(seed, 21)], None), Some(OLD));
    }
    assert_eq!(fleet.select_version(&[(1, 22)], Some(OLD)), None);
}

#[test]
fn a_deployment_leaves_with_its_last_worker_and_another_takes_its_index() {
    let mut fleet = Fleet::new([1, 1]);
    let model = &mut fleet.harness.config.model;
    (model.version, model.bytes_per_token) = (Some("third".to_owned()), 8);
    fleet.ids[NEW] = model.get_deployment().get_id();
    let ports = [get_first_port(NEW), get_first_port(NEW) + 1];
    ports
        .into_iter()
        .for_each(|port| fleet.harness.disconnect(port));
    fleet
        .harness
        .advance_time(fleet.harness.config.scheduler.worker_removal_timeout * 2);
    let list_labels = |fleet: &Fleet| {
        Vec::from_iter(
            fleet
                .harness
                .scheduler
                .list_deployments()
                .into_iter()
                .map(|status| status.label),
        )
    };
    assert_eq!(list_labels(&fleet), ["kvfleet-sim@old"]);
    assert_eq!(fleet.count_new_sessions(&[]), 0);

    fleet.harness.start_worker(ports[0], Role::Prefill);
    fleet.harness.start_worker(ports[1], Role::Decode);
    fleet.harness.advance_time(Duration::from_secs(1));
    assert_eq!(
        list_labels(&fleet),
        ["kvfleet-sim@old", "kvfleet-sim@third"]
    );
    assert_eq!(fleet.count_new_sessions(&[]), 100);
}

#[test]
fn a_scheduler_without_saved_rules_removes_workers_that_contradict_an_earlier_binding() {
    let earlier_rules = Fleet::new([1, 1])
        .harness
        .scheduler
        .get_traffic_rules()
        .clone();
    let mut harness = Harness::new();
    harness.scheduler.set_clock_origin(Duration::from_secs(60));
    harness.config.model.version = Some(VERSIONS[NEW].to_owned());
    let right_model = harness.config.model.clone();
    harness.config.model.fingerprint = "other".to_owned();
    harness.start_worker(100, Role::Prefill);
    let count_workers = |harness: &mut Harness| {
        harness.advance_time(Duration::from_secs(1));
        let statuses = harness.scheduler.list_deployments();
        (statuses.iter()).fold((0, 0), |(prefill_count, decode_count), status| {
            (
                prefill_count + status.prefill_worker_count,
                decode_count + status.decode_worker_count,
            )
        })
    };
    assert_eq!(count_workers(&mut harness), (1, 0));

    harness.receive_message(GATEWAY, Message::TrafficRules(earlier_rules.clone().into()));
    assert_eq!(*harness.scheduler.get_traffic_rules(), earlier_rules);
    harness.config.model = right_model;
    harness.start_worker(101, Role::Decode);
    assert_eq!(count_workers(&mut harness), (0, 1));
}

#[test]
fn the_model_of_a_restarted_scheduler_rebinds_its_label() {
    assert_own_label_is_rebound(Harness::new());
}

fn assert_own_label_is_rebound(mut harness: Harness) {
    let deployment = harness.config.get_deployment();
    let (label, mut rules) = (deployment.to_string(), TrafficRules::default());
    let previous = Deployment {
        digest: 1,
        ..deployment.clone()
    };
    rules.bind_label(&label, previous.get_id(), 0);
    harness.scheduler.merge_traffic_rules(&rules);
    harness.start_worker(100, Role::Prefill);
    rules.merge_rules(harness.scheduler.get_traffic_rules());
    assert_eq!(rules.get_label_owner(&label), Some(deployment.get_id()));
}

#[test]
fn a_restarted_scheduler_finds_the_growing_version_by_the_ages_of_the_workers() {
    for (growing, shrinking) in [(OLD, NEW), (NEW, OLD)] {
        let mut harness = Harness::new();
        // One worker of the shrinking version has just restarted.
        for (version, uptimes) in [(growing, [60, 50, 40, 30]), (shrinking, [900, 900, 900, 1])] {
            let ports = get_first_port(version)..;
            (harness.uptimes).extend(ports.zip(uptimes.map(Duration::from_secs)));
        }
        let mut fleet = Fleet::with_harness(harness, [2, 2], ["kvfleet-sim"; 2]);
        for version in [OLD, NEW] {
            fleet.store_blocks(version, &[(1, 20)]);
        }
        assert_eq!(fleet.select_version(&[(1, 21)], None), Some(growing));
    }
}

#[test]
fn rules_apply_to_an_alias_of_deployments_with_different_names() {
    let mut fleet = Fleet::with_harness(Harness::new(), [3, 1], ["first", "second"]);
    for (share, expected) in [(None, 50), (Some(0.05), 10), (Some(0.0), 0)] {
        fleet.set_share(NEW, share);
        assert_eq!(fleet.count_new_sessions(&[]), expected, "{share:?}");
    }
}

#[test]
fn the_larger_version_takes_the_sessions_that_fixed_shares_leave() {
    for (pair_counts, expected) in [([3, 1], 10), ([1, 3], 190)] {
        let mut fleet = Fleet::new(pair_counts);
        for version in [OLD, NEW] {
            fleet.set_share(version, Some(0.05));
        }
        assert_eq!(fleet.count_new_sessions(&[]), expected, "{pair_counts:?}");
    }
}

#[test]
fn a_session_with_many_turns_in_one_block_keeps_its_version() {
    let mut fleet = Fleet::new([1, 1]);
    fleet.store_blocks(OLD, &[(1, 20)]);
    for _ in 0..30 {
        fleet.tail_tokens += 10;
        assert_eq!(fleet.select_version(&[(1, 20)], None), Some(OLD));
    }
}

#[test]
fn the_model_of_a_restarted_scheduler_rebinds_the_label_of_a_real_engine() {
    let mut config = kvfleet_config::Config::default();
    config.model.engine = kvfleet_model::EngineKind::Vllm;
    assert_own_label_is_rebound(Harness::with_config(config));
}

#[test]
fn a_connection_from_before_a_release_does_not_bind_the_label() {
    let mut harness = Fleet::new([1, 1]).harness;
    let (label, mut rules) = (
        "kvfleet-sim@new",
        harness.scheduler.get_traffic_rules().clone(),
    );
    assert!(rules.get_label_owner(label).is_some());
    rules.release_label(label, 0);
    harness.receive_message(GATEWAY, Message::TrafficRules(rules.into()));
    assert_eq!(
        harness.scheduler.get_traffic_rules().get_label_owner(label),
        None
    );
}

#[test]
fn the_heartbeat_of_a_scheduler_with_an_empty_disk_says_that_it_lacks_the_rules() {
    let mut harness = Harness::new();
    harness.scheduler.set_listed_count(3);
    harness.advance_time(Duration::from_secs(1));
    assert!(harness.get_last_heartbeat().lacks_rules);
    let mut rules = TrafficRules::default();
    rules.set_fixed_share("other", None, 0);
    harness.scheduler.merge_traffic_rules(&rules);
    harness.advance_time(Duration::from_secs(1));
    assert!(!harness.get_last_heartbeat().lacks_rules);
}

#[test]
#[should_panic(expected = "its own provisional binding counts as the cluster's rules")]
fn known_issue_a_scheduler_with_an_empty_disk_still_lacks_the_rules_after_a_restart() {
    let [mut first_run, mut second_run] = [(); 2].map(|()| Harness::new());
    for harness in [&mut first_run, &mut second_run] {
        harness.scheduler.set_listed_count(3);
    }
    first_run.start_worker(100, Role::Prefill);
    (second_run.scheduler).merge_traffic_rules(first_run.scheduler.get_traffic_rules());
    second_run.advance_time(Duration::from_secs(1));
    assert!(
        second_run.get_last_heartbeat().lacks_rules,
        "its own provisional binding counts as the cluster's rules"
    );
}

#[test]
fn a_scheduler_without_a_majority_takes_no_label_from_its_owner_with_a_slow_clock() {
    let mut harness = Harness::new();
    harness.scheduler.set_clock_origin(Duration::from_secs(600));
    let confirmed_rules = (Fleet::with_harness(harness, [1, 1], ["kvfleet-sim"; 2]).harness)
        .scheduler
        .get_traffic_rules()
        .clone();
    let label = "kvfleet-sim@new";
    for has_old_disk in [false, true] {
        let mut harness = Harness::new();
        harness.scheduler.set_listed_count(3);
        if has_old_disk {
            let mut rules = TrafficRules::default();
            rules.set_fixed_share("other", None, 0);
            harness.scheduler.merge_traffic_rules(&rules);
        }
        harness.config.model.version = Some(VERSIONS[NEW].to_owned());
        harness.config.model.fingerprint = "other".to_owned();
        harness.start_worker(100, Role::Prefill);
        let get_owner =
            |harness: &Harness| harness.scheduler.get_traffic_rules().get_label_owner(label);
        assert_eq!(get_owner(&harness).is_some(), has_old_disk);
        harness.receive_message(
            GATEWAY,
            Message::TrafficRules(confirmed_rules.clone().into()),
        );
        assert_eq!(get_owner(&harness), confirmed_rules.get_label_owner(label));
    }
}

#[test]
fn the_sessions_of_a_version_whose_roles_are_cut_off_from_each_other_fall_back() {
    for pair_counts in [[1, 1], [1, 4], [4, 1], [4, 4]] {
        let mut fleet = Fleet::new(pair_counts);
        fleet.store_blocks(NEW, &[(1, 20)]);
        for (is_cut, expected) in [(false, NEW), (true, OLD)] {
            for _ in 0..100 {
                for version in [OLD, NEW] {
                    let ports =
                        (0..pair_counts[version]).map(|pair| get_first_port(version) + 2 * pair);
                    let (delay, is_failed) = (Duration::from_millis(2), is_cut && version == NEW);
                    let samples = Vec::from_iter(ports.clone().map(|port| {
                        FetchSample::new(get_node_id(port), 40_000, delay, delay, is_failed)
                    }));
                    for port in ports {
                        fleet.harness.get_worker_mut(port + 1).fetches = samples.clone();
                    }
                }
                fleet.harness.advance_time(Duration::from_millis(100));
            }
            let version = fleet.select_version(&[(1, 21)], None);
            assert_eq!(version, Some(expected), "{pair_counts:?}");
        }
    }
}

#[test]
fn a_request_that_both_versions_refuse_counts_against_the_one_with_the_share() {
    for version in [OLD, NEW] {
        let mut fleet = Fleet::new([1, 1]);
        fleet.set_share(version, Some(1.0));
        assert_eq!(fleet.select_version(&[(1, 5000)], None), None);
        let harness = &mut fleet.harness;
        let deployment = harness
            .get_messages_to(GATEWAY)
            .find_map(|message| match message {
                Message::PlanReply(reply) => Some(reply.deployment),
                _ => None,
            });
        assert_eq!(deployment, Some(fleet.ids[version]));
        for refused_count in [10, 25] {
            let report = GatewayReport {
                refused_counts_by_deployment: [(fleet.ids[version], refused_count)].into(),
                ..GatewayReport::default()
            };
            harness.receive_message(GATEWAY, Message::GatewayReport(report.into()));
        }
        harness.advance_time(Duration::from_secs(2));
        for status in harness.scheduler.list_deployments() {
            let expected = status.label.ends_with(VERSIONS[version]).then_some(0.0);
            assert_eq!(
                status.recent_traffic.good_ratio, expected,
                "{}",
                status.label
            );
        }
    }
}

#[test]
fn the_verdict_names_a_version_or_model_that_lacks_a_role() {
    for (names, expected_summary, expected_problem) in [
        (
            ["a", "a"],
            "Idle, with impaired nodes",
            "a@new (no decode worker)",
        ),
        (
            ["a", "b"],
            "Some models are unavailable",
            "b@new (lacks a role)",
        ),
    ] {
        let mut harness = Fleet::with_harness(Harness::new(), [1, 1], names).harness;
        harness.get_worker_mut(get_first_port(NEW) + 1).is_draining = true;
        harness.advance_time(Duration::from_millis(100));
        harness.disconnect(get_first_port(NEW) + 1);
        harness.advance_time(Duration::from_millis(100));
        let report = GatewayReport {
            is_ready: true,
            ..GatewayReport::default()
        };
        harness.receive_message(GATEWAY, Message::GatewayReport(report.into()));
        let verdict = harness.scheduler.get_status(harness.now).verdict;
        assert!(verdict.summary.starts_with(expected_summary), "{verdict:?}");
        assert!(
            verdict.problems[0].contains(expected_problem),
            "{verdict:?}"
        );
    }
}

/// Returns whether the worker at `port` has received `expected` since the outputs were cleared.
fn has_received(fleet: &Fleet, port: u16, expected: &Message) -> bool {
    (fleet.harness.get_messages_to(port)).any(|message| message == expected)
}

/// Books admitted requests on the old version. Its workers report no spare memory, so only an empty one takes flex work.
fn fill_decode_workers(fleet: &mut Fleet) {
    for other_port in [1, 3].map(|offset| get_first_port(OLD) + offset) {
        let mut request = fleet.harness.create_request(&[]);
        let fields = Arc::make_mut(&mut request);
        (fields.deployment, fields.is_admitted) = (fleet.ids[OLD], true);
        fields.busy_workers = vec![get_node_id(other_port)];
        fleet.harness.plan_request(request).unwrap();
    }
}

/// Returns the refusal of a flex request of the old version.
fn plan_preempted_answer(fleet: &mut Fleet) -> Option<RefusalReason> {
    let mut request = fleet.harness.create_request(&create_chain(OLD, &[(7, 4)]));
    let fields = Arc::make_mut(&mut request);
    (fields.deployment, fields.precedence) = (fleet.ids[OLD], Precedence::Flex);
    fields.has_preempted_answer = true;
    fleet.harness.plan_request(request).err()
}

#[test]
fn the_last_workers_of_a_version_serve_only_a_preempted_answer_until_it_has_resumed() {
    let mut fleet = Fleet::new([2, 1]);
    fleet.store_blocks(OLD, &[(1, 20)]);
    let ports = [0, 1, 2, 3].map(|offset| get_first_port(OLD) + offset);
    let list_deferrals = |fleet: &mut Fleet, is_waiting: bool| {
        for step in 0..25 {
            if step == 12 {
                fleet.harness.outputs.clear();
            }
            if is_waiting {
                fill_decode_workers(fleet);
                assert_eq!(
                    plan_preempted_answer(fleet),
                    Some(RefusalReason::NoSpareCapacity)
                );
            }
            fleet.harness.advance_time(Duration::from_millis(100));
        }
        ports.map(|port| has_received(fleet, port, &Message::DeferDrain))
    };
    assert_eq!(list_deferrals(&mut fleet, false), [false; 4]);
    assert_eq!(list_deferrals(&mut fleet, true), [true; 4]);
    fleet.harness.get_worker_mut(ports[0]).is_leaving = true;
    assert_eq!(list_deferrals(&mut fleet, true), [false, true, true, true]);
    assert_eq!(fleet.select_version(&[(1, 21)], None), Some(OLD));
    fleet.harness.get_worker_mut(ports[2]).is_leaving = true;
    assert_eq!(list_deferrals(&mut fleet, true), [true; 4]);
    assert_eq!(fleet.select_version(&[(1, 22)], None), Some(NEW));
    assert_eq!(list_deferrals(&mut fleet, false), [false; 4]);
}

#[test]
fn a_refused_flex_request_learns_the_version_of_its_session() {
    let mut fleet = Fleet::new([1, 1]);
    fleet.store_blocks(OLD, &[(1, 20)]);
    for (seed, expected) in [(1, Some(fleet.ids[OLD])), (2, None)] {
        let mut request = (fleet.harness).create_request(&create_chain(NEW, &[(seed, 21)]));
        let fields = Arc::make_mut(&mut request);
        (fields.deployment, fields.precedence) = (fleet.ids[NEW], Precedence::Flex);
        fields.other_versions.push(RequestVersion {
            deployment: fleet.ids[OLD],
            chain: create_chain(OLD, &[(seed, 21)]).into(),
            prompt_tokens: fields.prompt_tokens,
        });
        fields.busy_workers = [OLD, NEW]
            .map(|version| get_node_id(get_first_port(version)))
            .into();
        fleet.harness.outputs.clear();
        fleet.harness.plan_request(request).unwrap_err();
        let hints = (fleet.harness.get_messages_to(GATEWAY)).find_map(|message| match message {
            Message::PlanReply(reply) => Some(reply.flex_hints),
            _ => None,
        });
        assert_eq!(hints.unwrap().session_deployment, expected);
    }
}

#[test]
fn a_restarted_scheduler_learns_from_the_workers_that_a_replacement_is_expected() {
    let mut earlier_fleet = Fleet::new([2, 0]);
    earlier_fleet.remove_last_pair(2);
    let messages = earlier_fleet.harness.get_messages_to(get_first_port(OLD));
    let role_counts = messages.filter_map(|message| match message {
        Message::FleetSize {
            expected_role_counts,
            ..
        } => Some(*expected_role_counts),
        _ => None,
    });
    for (role_counts, is_held) in [(role_counts.last().unwrap(), true), (None, false)] {
        let mut fleet = Fleet::new([1, 0]);
        fleet
            .harness
            .get_worker_mut(get_first_port(OLD))
            .expected_role_counts = role_counts;
        fleet.harness.restart_stream(get_first_port(OLD));
        fleet.harness.advance_time(Duration::from_millis(100));
        let port = get_first_port(NEW);
        fleet.harness.start_worker(port, Role::Prefill);
        assert_eq!(
            has_received(&fleet, port, &Message::AwaitOtherRole),
            is_held
        );
    }
}

#[test]
fn a_version_leaves_by_a_drain_or_a_replacement_but_not_by_an_outage() {
    type Change = fn(&mut Harness, u16);
    let cases: [(Change, bool); 5] = [
        (
            |harness, port| harness.get_worker_mut(port).is_paused = true,
            true,
        ),
        (|harness, port| harness.disconnect(port), true),
        (
            |harness, port| {
                let worker = harness.get_worker_mut(port);
                (worker.is_draining, worker.has_engine_failed) = (true, true);
            },
            true,
        ),
        (
            |harness, port| harness.get_worker_mut(port).is_draining = true,
            false,
        ),
        (
            |harness, port| harness.start_worker(port, ROLES[usize::from(port % 2)]),
            false,
        ),
    ];
    for (index, (change, expected)) in cases.into_iter().enumerate() {
        let Fleet {
            mut harness, ids, ..
        } = Fleet::new([1, 1]);
        (0..2).for_each(|offset| change(&mut harness, get_first_port(OLD) + offset));
        harness.advance_time(2 * harness.config.scheduler.worker_removal_timeout);
        let is_present = ids.map(|id| harness.scheduler.get_traffic_rules().is_present(id));
        assert_eq!(is_present, [expected, true], "case {index}");
    }
}

fn restart_scheduler(previous: &Harness) -> Harness {
    let records = previous.scheduler.list_node_records(previous.now).unwrap();
    let mut harness = Harness::new();
    harness.config.model = previous.config.model.clone();
    (harness.scheduler).merge_traffic_rules(previous.scheduler.get_traffic_rules());
    harness.scheduler.restore_nodes(harness.now, records);
    harness
}

#[test]
fn workers_with_other_names_at_the_addresses_of_a_crashed_version_do_not_replace_it() {
    let old_ports = [0, 1].map(|offset| get_first_port(OLD) + offset);
    for (timeout_count, has_restarted) in [(0, false), (2, false), (2, true)] {
        let Fleet {
            mut harness, ids, ..
        } = Fleet::new([1, 1]);
        let removal_timeout = harness.config.scheduler.worker_removal_timeout;
        old_ports
            .into_iter()
            .for_each(|port| harness.disconnect(port));
        harness.advance_time(timeout_count * removal_timeout);
        if has_restarted {
            harness = restart_scheduler(&harness);
        }
        for (port, role) in old_ports.into_iter().zip(ROLES) {
            harness.node_names.insert(port, format!("other-{port}"));
            harness.start_worker(port, role);
        }
        harness.advance_time(2 * removal_timeout);
        let case = format!("timeout_count: {timeout_count}, has_restarted: {has_restarted}");
        for (port, role) in old_ports.into_iter().zip(ROLES) {
            assert!(
                harness.scheduler.get_traffic_rules().is_present(ids[OLD]),
                "{case}"
            );
            (harness.node_names).insert(port + 10, format!("{}-{port}", role.as_str()));
            harness.start_worker(port + 10, role);
        }
        assert!(
            !harness.scheduler.get_traffic_rules().is_present(ids[OLD]),
            "{case}"
        );
    }
}

#[test]
fn a_version_with_a_lost_worker_stays_when_its_other_workers_leave() {
    let changes: [fn(&mut Harness, u16); 3] = [
        |harness, port| harness.get_worker_mut(port).is_draining = true,
        |harness, port| harness.start_worker(port, Role::Decode),
        |harness, port| {
            harness.disconnect(port);
            (harness.node_names).insert(port + 10, format!("decode-{port}"));
            harness.start_worker(port + 10, Role::Decode);
        },
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let Fleet {
            mut harness, ids, ..
        } = Fleet::new([1, 1]);
        let (port, removal_timeout) = (
            get_first_port(OLD),
            harness.config.scheduler.worker_removal_timeout,
        );
        harness.disconnect(port);
        harness.advance_time(2 * removal_timeout);
        change(&mut harness, port + 1);
        harness.advance_time(2 * removal_timeout);
        assert!(
            harness.scheduler.get_traffic_rules().is_present(ids[OLD]),
            "case {index}"
        );
        harness.start_worker(port, Role::Prefill);
        harness.advance_time(Duration::from_secs(1));
        assert!(
            !harness.scheduler.get_traffic_rules().is_present(ids[OLD]),
            "case {index}"
        );
    }
}

#[test]
fn a_crashed_version_leaves_when_its_last_lost_worker_returns_with_another() {
    let old_ports = [0, 1].map(|offset| get_first_port(OLD) + offset);
    for (has_restarted, has_new_address) in [(false, false), (false, true), (true, false)] {
        let Fleet {
            mut harness, ids, ..
        } = Fleet::new([1, 1]);
        old_ports
            .into_iter()
            .for_each(|port| harness.disconnect(port));
        harness.advance_time(2 * harness.config.scheduler.worker_removal_timeout);
        if has_restarted {
            harness = restart_scheduler(&harness);
        }
        // An added worker replaces none.
        harness.start_worker(300, Role::Decode);
        for (port, role) in old_ports.into_iter().zip([Role::Prefill, Role::Decode]) {
            assert!(harness.scheduler.get_traffic_rules().is_present(ids[OLD]));
            let new_port = port + 10 * u16::from(has_new_address);
            (harness.node_names).insert(new_port, format!("{}-{port}", role.as_str()));
            harness.start_worker(new_port, role);
        }
        assert!(
            !harness.scheduler.get_traffic_rules().is_present(ids[OLD]),
            "has_restarted: {has_restarted}, has_new_address: {has_new_address}"
        );
    }
}

/// Known issue: workers keep only the counts from before a departure that a scheduler has seen.
#[test]
#[should_panic(expected = "the new worker is not held")]
fn a_worker_that_exits_while_every_scheduler_is_down_is_expected_to_be_replaced() {
    let earlier_fleet = Fleet::new([2, 0]);
    let port = get_first_port(OLD);
    let role_counts =
        (earlier_fleet.harness.get_messages_to(port)).filter_map(|message| match message {
            Message::FleetSize {
                expected_role_counts,
                ..
            } => Some(*expected_role_counts),
            _ => None,
        });
    let mut fleet = Fleet::new([1, 0]);
    fleet.harness.get_worker_mut(port).expected_role_counts = role_counts.last().unwrap();
    fleet.harness.restart_stream(port);
    fleet.harness.advance_time(Duration::from_millis(100));
    fleet
        .harness
        .start_worker(get_first_port(NEW), Role::Prefill);
    let is_held = has_received(&fleet, get_first_port(NEW), &Message::AwaitOtherRole);
    assert!(is_held, "the new worker is not held");
}

/// Known issue: a drain that has begun takes no more work.
#[test]
#[should_panic(expected = "the answer has no workers")]
fn an_answer_that_is_preempted_during_the_last_drain_of_its_version_resumes() {
    let mut fleet = Fleet::new([1, 1]);
    fleet
        .harness
        .get_worker_mut(get_first_port(OLD))
        .is_draining = true;
    fleet.harness.advance_time(Duration::from_millis(100));
    assert_eq!(
        plan_preempted_answer(&mut fleet),
        None,
        "the answer has no workers"
    );
}

/// Known issue: workers with other names replace none, because the lost ones may return.
#[test]
#[should_panic(expected = "the crashed version keeps the vocabulary")]
fn a_crashed_version_leaves_when_its_workers_never_return() {
    let Fleet {
        mut harness, ids, ..
    } = Fleet::new([1, 1]);
    for (offset, role) in (0..).zip(ROLES) {
        harness.disconnect(get_first_port(OLD) + offset);
        harness.start_worker(300 + offset, role);
    }
    harness.advance_time(10 * harness.config.scheduler.worker_removal_timeout);
    let is_present = harness.scheduler.get_traffic_rules().is_present(ids[OLD]);
    assert!(!is_present, "the crashed version keeps the vocabulary");
}
