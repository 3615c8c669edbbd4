//! The role manager against workers that accept proposals as real ones do.

use std::net::SocketAddr;

use kvfleet_config::RoleControllerName;
use kvfleet_protocol::RoleSwitch;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::decode_memory::count_removable_workers;
use super::*;
use crate::planner::control::DecodeOccupancy;
use crate::topology::LocationIndex;

const SWITCH_SECONDS: u64 = 10;

struct TestFleet {
    manager: RoleManager,
    /// Each worker's status, and the second at which its switch ends.
    workers: Vec<(RoleStatus, u64)>,
    /// The workers with a lower index ignore proposals.
    first_listening_index: usize,
    /// The planner's decode demand over the real one.
    decode_overestimate: f64,
    /// The plans that other schedulers share each second, beside this one's 100 requests.
    shared_plan_count: f64,
    /// Running sequences of 100,000 tokens, spread evenly. A decode worker holds 40.
    sequence_count: usize,
    /// Consecutive workers share a zone, and half as many share a domain.
    zone_size: u32,
    is_routed_by_load: bool,
    second: u64,
    switch_count: usize,
    last_proposal: Option<RoleProposal>,
    random: Xoshiro256PlusPlus,
}

fn create_occupancy(sequence_count: usize) -> DecodeOccupancy {
    DecodeOccupancy {
        capacity_tokens: 4e6,
        available_tokens: 4e6 - 1e5 * sequence_count as f64,
        sequence_count,
        max_sequence_tokens: 100_000,
        remaining_work_seconds: 0.0,
        deadline_slack_seconds: f64::INFINITY,
        deferred_slack_seconds: f64::INFINITY,
    }
}

fn create_members(
    workers: &[(RoleStatus, u64)],
    occupancy: DecodeOccupancy,
) -> Vec<PoolMember<'_>> {
    (workers.iter().zip(0..))
        .map(|((status, _), port)| PoolMember {
            id: SocketAddr::from(([127, 0, 0, 1], port)).into(),
            location: LocationIndex::UNNAMED,
            status,
            load: 0.0,
            is_healthy: true,
            occupancy,
        })
        .collect()
}

impl TestFleet {
    fn new(controller: RoleControllerName, groups: &[(usize, Role, bool)]) -> Self {
        let mut config = Config::default();
        config.roles.controller = controller;
        let workers = groups.iter().flat_map(|&(count, role, is_elastic)| {
            vec![
                (
                    RoleStatus {
                        is_elastic,
                        ..RoleStatus::from_fixed_role(role)
                    },
                    0
                );
                count
            ]
        });
        Self {
            manager: RoleManager::new(&config, Timestamp::ZERO),
            workers: workers.collect(),
            first_listening_index: 0,
            decode_overestimate: 1.0,
            shared_plan_count: 0.0,
            sequence_count: 0,
            zone_size: u32::MAX,
            is_routed_by_load: false,
            second: 0,
            switch_count: 0,
            last_proposal: None,
            random: Xoshiro256PlusPlus::seed_from_u64(1),
        }
    }

    fn create_elastic(controller: RoleControllerName) -> Self {
        Self::new(
            controller,
            &[(40, Role::Prefill, true), (60, Role::Decode, true)],
        )
    }

    fn count_serving(&self) -> PerPool<usize> {
        let statuses = || self.workers.iter().map(|(status, _)| status);
        POOLS.map(|role| {
            statuses()
                .filter(|status| status.role == role && status.can_take_work())
                .count()
        })
    }

    /// `get_demand` takes the seconds since the call. Each pool's demand has 5% of noise.
    fn run_seconds(&mut self, seconds: u64, get_demand: impl Fn(f64) -> PerPool) {
        for elapsed in 0..seconds {
            self.second += 1;
            let demand = get_demand(elapsed as f64)
                .map(|demand| demand * self.random.random_range(0.95..1.05));
            let counts = self.count_serving();
            let admitted_share = (0..2)
                .map(|pool| counts[pool] as f64 / demand[pool])
                .fold(1.0, f64::min);
            let busy_workers = demand.map(|demand| demand * admitted_share);
            self.manager.estimator.counts.decided = 100.0;
            self.manager.estimator.counts.shared = self.shared_plan_count;
            self.manager.estimator.counts.refused = 100.0 * (1.0 - admitted_share);
            let observation = Observation {
                offered_workers: [demand[0], demand[1] * self.decode_overestimate],
                busy_workers,
                is_routed_by_load: self.is_routed_by_load,
                ..Observation::default()
            };
            let occupancy = create_occupancy(self.sequence_count / counts[1].max(1));
            let mut members = create_members(&self.workers, occupancy);
            for (member, index) in members.iter_mut().zip(0..) {
                member.location = LocationIndex {
                    zone: 2 * (index / self.zone_size),
                    domain: 2 * (2 * index / self.zone_size) + 1,
                };
            }
            let now = Timestamp::ZERO + Duration::from_secs(self.second);
            for (id, proposal) in self.manager.propose_roles(now, observation, true, &members) {
                self.apply_proposal(id.to_address().port().into(), proposal);
            }
            for (status, end_second) in &mut self.workers {
                if let Some(switch) = status.switch.take_if(|_| *end_second == self.second) {
                    status.role = switch.target;
                }
            }
        }
    }

    fn apply_proposal(&mut self, index: usize, proposal: RoleProposal) {
        let (status, end_second) = &mut self.workers[index];
        assert!(status.is_elastic && status.switch.is_none() && status.role != proposal.role);
        if index < self.first_listening_index {
            return;
        }
        status.epoch += 1;
        self.last_proposal = Some(proposal.clone());
        if status.role == Role::Auto {
            status.role = proposal.role;
        } else {
            status.switch = Some(RoleSwitch {
                target: proposal.role,
                is_empty: true,
                reason: proposal.reason,
            });
            *end_second = self.second + SWITCH_SECONDS;
            self.switch_count += 1;
        }
    }
}

#[test]
fn both_controllers_follow_a_step_of_the_mix() {
    for controller in [RoleControllerName::Forecast, RoleControllerName::Feedback] {
        let mut fleet = TestFleet::create_elastic(controller);
        fleet.run_seconds(300, |_| [20.0, 30.0]);
        assert_eq!(fleet.switch_count, 0);
        fleet.run_seconds(60, |_| [15.0, 70.0]);
        let counts = fleet.count_serving();
        assert!(
            counts[0] >= 15 && counts[1] >= 70,
            "{controller:?}: {counts:?}"
        );
        fleet.run_seconds(600, |_| [15.0, 70.0]);
        assert!(
            fleet.switch_count <= 25,
            "{controller:?}: {}",
            fleet.switch_count
        );
    }
}

#[test]
fn a_lull_of_one_pool_gives_the_other_only_the_workers_that_it_lacks() {
    let groups = [(62, Role::Prefill, true), (38, Role::Decode, true)];
    let mut fleet = TestFleet::new(RoleControllerName::Forecast, &groups);
    fleet.run_seconds(300, |_| [57.0, 34.0]);
    assert_eq!(fleet.switch_count, 0);
    // A hot prefix saves a quarter of the prefill, and has longer prompts.
    fleet.run_seconds(45, |second| [57.0 - (2.0 * second).min(14.0), 36.0]);
    assert!(fleet.switch_count <= 4, "{}", fleet.switch_count);
}

#[test]
fn forecast_stays_ahead_of_a_drift() {
    let mut fleet = TestFleet::create_elastic(RoleControllerName::Forecast);
    // A trend needs a minute of samples to be told from a step.
    fleet.run_seconds(120, |second| [36.0 + second * 0.05, 54.0 - second * 0.05]);
    for second in 120..600 {
        let prefill = 36.0 + f64::from(second) * 0.05;
        fleet.run_seconds(1, |_| [prefill, 90.0 - prefill]);
        let counts = fleet.count_serving().map(|count| count as f64);
        assert!(
            counts[0] >= prefill && counts[1] >= 90.0 - prefill,
            "{second} s: {counts:?}"
        );
    }
}

#[test]
fn bursts_and_overload_at_a_constant_mix_cause_no_switch() {
    let mut fleet = TestFleet::create_elastic(RoleControllerName::Forecast);
    fleet.run_seconds(600, |second| {
        [31.6, 48.4].map(|demand| demand * if second % 12.0 < 3.0 { 2.0 } else { 1.0 })
    });
    fleet.run_seconds(600, |_| [119.0, 181.0]);
    assert_eq!(fleet.switch_count, 0);
}

#[test]
fn a_saturated_pool_gives_no_worker_to_an_idle_one() {
    let mut fleet = TestFleet::create_elastic(RoleControllerName::Forecast);
    fleet.decode_overestimate = 5.0;
    fleet.run_seconds(120, |_| [39.0, 20.0]);
    assert_eq!(fleet.switch_count, 0);
}

#[test]
fn the_prefill_of_interrupted_answers_takes_no_decode_worker() {
    let mut fleet = TestFleet::create_elastic(RoleControllerName::Feedback);
    fleet.run_seconds(60, |_| [20.0, 30.0]);
    for _ in 0..30 {
        fleet.manager.estimator.counts.resumed = 100.0;
        fleet.run_seconds(1, |_| [42.0, 30.0]);
    }
    assert_eq!(fleet.switch_count, 0);
}

#[test]
fn new_workers_are_assigned_without_a_switch() {
    let mut fleet = TestFleet::new(RoleControllerName::Forecast, &[(10, Role::Auto, true)]);
    fleet.run_seconds(1, |_| [0.0; 2]);
    assert_eq!(fleet.count_serving(), [4, 6]);
    fleet.run_seconds(60, |_| [0.0; 2]);
    assert_eq!(fleet.switch_count, 0);
}

#[test]
fn an_empty_pool_is_refilled_by_workers_that_accept() {
    let mut fleet = TestFleet::new(RoleControllerName::Forecast, &[(3, Role::Decode, true)]);
    fleet.first_listening_index = 1;
    fleet.run_seconds(30, |_| [0.0; 2]);
    assert_eq!(fleet.count_serving(), [1, 2]);
}

#[test]
fn each_pool_keeps_a_worker() {
    let mut fleet = TestFleet::create_elastic(RoleControllerName::Forecast);
    fleet.run_seconds(35, |_| [500.0, 0.0]);
    assert_eq!(fleet.count_serving(), [98, 2]);
    fleet.run_seconds(25, |_| [500.0, 0.0]);
    assert_eq!(fleet.count_serving(), [99, 1]);
}

#[test]
fn fixed_workers_keep_their_role_and_the_best_split_is_recommended() {
    let groups = [
        (8, Role::Prefill, false),
        (10, Role::Decode, false),
        (2, Role::Decode, true),
    ];
    let mut fleet = TestFleet::new(RoleControllerName::Forecast, &groups);
    fleet.run_seconds(120, |_| [18.0, 5.5]);
    assert_eq!(fleet.count_serving(), [10, 10]);
    let summary = fleet.manager.summary;
    assert_eq!(
        [
            summary.recommended_prefill_workers,
            summary.recommended_decode_workers
        ],
        [15, 5]
    );
    assert!(
        (25..=30).contains(&(summary.needed_prefill_workers + summary.needed_decode_workers)),
        "{summary:?}"
    );
}

#[test]
fn a_lost_pool_has_a_worker_after_one_switch_time() {
    for (pool, role) in POOLS.into_iter().enumerate() {
        let mut fleet = TestFleet::create_elastic(RoleControllerName::Forecast);
        fleet.run_seconds(30, |_| [10.0, 15.0]);
        fleet.workers.retain(|(status, _)| status.role != role);
        for (status, _) in &mut fleet.workers {
            status.accepts_after = Duration::from_secs(20);
        }
        fleet.run_seconds(2, |_| [0.0; 2]);
        assert!(fleet.manager.is_refilling_pool());
        let proposal = fleet.last_proposal.as_ref().unwrap();
        assert!(proposal.is_pool_empty && proposal.migrate_after.is_zero());
        fleet.run_seconds(SWITCH_SECONDS, |_| [0.0; 2]);
        assert_eq!(fleet.count_serving()[pool], 1);
        fleet.run_seconds(4, |_| [0.0; 2]);
        assert!(fleet.count_serving()[pool] >= 8 && !fleet.manager.is_refilling_pool());
    }
}

#[test]
fn a_shortage_lets_the_sequences_of_a_donor_run_for_migrate_after() {
    for lost_count in [24, 36] {
        let mut fleet = TestFleet::create_elastic(RoleControllerName::Forecast);
        fleet.run_seconds(60, |_| [20.0, 30.0]);
        fleet.workers.drain(..lost_count);
        fleet.run_seconds(6, |_| [20.0, 30.0]);
        let proposal = fleet.last_proposal.unwrap();
        assert_eq!(
            (proposal.role, proposal.migrate_after),
            (Role::Prefill, Config::default().roles.migrate_after)
        );
    }
}

#[test]
fn sequences_migrate_early_once_refusals_outnumber_them() {
    // The leaving worker has 10 sequences, and 3 requests are refused in each of the first 6 seconds.
    for (slack_seconds, decode_demand, expected_seconds) in [
        (60.0, 1.5, vec![4, 5, 6]),
        // A deadline allows no pause.
        (5.0, 1.5, vec![]),
        // The two remaining decode workers are overloaded too.
        (60.0, 2.5, vec![]),
    ] {
        let mut fleet = TestFleet::new(RoleControllerName::Forecast, &[(3, Role::Decode, true)]);
        fleet.workers[0].0.switch = Some(RoleSwitch {
            target: Role::Prefill,
            is_empty: false,
            reason: String::new(),
        });
        let occupancy = DecodeOccupancy {
            deadline_slack_seconds: slack_seconds,
            ..create_occupancy(10)
        };
        let members = create_members(&fleet.workers, occupancy);
        let manager = &mut fleet.manager;
        manager.estimate = Some(DemandEstimate {
            busy_workers: [2.0, decode_demand],
            share_tolerance: 0.0,
            peak_workers: [2.0, decode_demand],
        });
        let seconds = (1..10).filter(|&second| {
            if second <= 6 {
                (0..3).for_each(|_| manager.early_migration.record_refusal());
            }
            let now = Timestamp::ZERO + CONTROL_INTERVAL * second;
            let view = &mut manager.proposals.start_round(now, &members);
            manager.review_decode_switches(view, None);
            !manager.proposals.finish_round(None).is_empty()
        });
        assert_eq!(Vec::from_iter(seconds), expected_seconds);
    }
}

#[test]
fn a_standby_that_plans_hedged_requests_gives_no_advice() {
    let mut fleet = TestFleet::create_elastic(RoleControllerName::Forecast);
    fleet.shared_plan_count = 1000.0;
    fleet.run_seconds(60, |_| [70.0, 10.0]);
    let summary = fleet.manager.summary;
    assert_eq!(
        summary.needed_prefill_workers + summary.needed_decode_workers,
        0
    );
    assert_eq!(fleet.switch_count, 0);
    fleet.shared_plan_count = 0.0;
    fleet.run_seconds(30, |_| [70.0, 10.0]);
    assert!(fleet.manager.summary.needed_prefill_workers >= 70);
}

#[test]
fn a_pool_that_is_left_with_one_worker_gets_a_spare_before_it_is_overloaded() {
    let groups = [(3, Role::Prefill, true), (1, Role::Decode, true)];
    let mut fleet = TestFleet::new(RoleControllerName::Forecast, &groups);
    fleet.run_seconds(60, |_| [0.6, 0.6]);
    assert_eq!((fleet.count_serving(), fleet.switch_count), ([2, 2], 1));
}

#[test]
fn the_decode_pool_keeps_the_workers_that_its_running_sequences_need() {
    let groups = [(2, Role::Prefill, true), (4, Role::Decode, true)];
    let mut fleet = TestFleet::new(RoleControllerName::Forecast, &groups);
    for (sequence_count, expected_counts) in [(124, [2, 4]), (84, [3, 3]), (0, [5, 1])] {
        fleet.sequence_count = sequence_count;
        fleet.run_seconds(60, |_| [6.0, 0.1]);
        assert_eq!(fleet.count_serving(), expected_counts);
    }
}

fn create_switch_to_prefill(is_empty: bool) -> Option<RoleSwitch> {
    Some(RoleSwitch {
        target: Role::Prefill,
        is_empty,
        reason: String::new(),
    })
}

#[test]
fn a_switch_is_cancelled_when_its_sequences_no_longer_fit_on_the_other_workers() {
    let groups = [(1, Role::Prefill, true), (2, Role::Decode, true)];
    for (sequence_count, is_healthy, expected_roles) in [
        (20, true, &[][..]),
        (21, true, &[Role::Decode]),
        (1, false, &[Role::Decode]),
    ] {
        let mut fleet = TestFleet::new(RoleControllerName::Forecast, &groups);
        fleet.workers[2].0.switch = create_switch_to_prefill(false);
        let mut members = create_members(&fleet.workers, create_occupancy(sequence_count));
        members[1].is_healthy = is_healthy;
        let proposals =
            (fleet.manager).propose_roles(Timestamp::ZERO, Observation::default(), true, &members);
        assert!(proposals.iter().all(|(id, _)| *id == members[2].id));
        let roles = Vec::from_iter(proposals.iter().map(|(_, proposal)| proposal.role));
        assert_eq!(roles, expected_roles);
    }
}

#[test]
fn a_pool_that_is_lost_during_a_switch_is_refilled_while_requests_wait() {
    for (is_prefill_elastic, refill_seconds) in [(true, 10), (false, 17)] {
        let groups = [
            (1, Role::Prefill, is_prefill_elastic),
            (1, Role::Decode, true),
        ];
        let mut fleet = TestFleet::new(RoleControllerName::Forecast, &groups);
        fleet.workers[1].0.switch = create_switch_to_prefill(true);
        fleet.workers[1].1 = 8;
        fleet.run_seconds(2, |_| [0.0; 2]);
        let mut notice_count = 0;
        for _ in 0..refill_seconds {
            notice_count += u64::from(fleet.manager.is_refilling_pool());
            fleet.run_seconds(1, |_| [0.0; 2]);
        }
        assert_eq!(fleet.count_serving(), [1, 1]);
        // Each change of the empty pool takes one observation to confirm.
        assert!(notice_count >= refill_seconds - 2, "{notice_count}");
    }
}

#[test]
fn an_empty_prefill_pool_gets_one_worker_although_its_sequences_do_not_fit_elsewhere() {
    for (worker_count, sequence_count) in [(2, 44), (4, 124), (4, 160)] {
        let groups = [(worker_count, Role::Decode, true)];
        let mut fleet = TestFleet::new(RoleControllerName::Forecast, &groups);
        fleet.sequence_count = sequence_count;
        for seconds in [SWITCH_SECONDS + 2, 60] {
            fleet.run_seconds(seconds, |_| [0.0; 2]);
            assert_eq!(fleet.count_serving(), [1, worker_count - 1]);
        }
    }
}

/// Returns the proposals of the second observation, which confirms an empty pool.
fn propose_refill(manager: &mut RoleManager, members: &[PoolMember]) -> Vec<(NodeId, Role)> {
    manager.propose_roles(Timestamp::ZERO, Observation::default(), true, members);
    // The test applies none of the first observation's proposals.
    manager.proposals = Proposals::new(Duration::ZERO);
    let now = Timestamp::ZERO + CONTROL_INTERVAL;
    let proposals = manager.propose_roles(now, Observation::default(), true, members);
    Vec::from_iter(proposals.iter().map(|(id, proposal)| (*id, proposal.role)))
}

#[test]
fn a_refill_is_not_cancelled_for_lack_of_decode_memory() {
    let mut fleet = TestFleet::new(RoleControllerName::Forecast, &[(3, Role::Decode, true)]);
    for (status, _) in &mut fleet.workers[..2] {
        status.switch = create_switch_to_prefill(false);
    }
    let members = create_members(&fleet.workers, create_occupancy(30));
    assert_eq!(
        propose_refill(&mut fleet.manager, &members),
        [
            (members[1].id, Role::Prefill),
            (members[0].id, Role::Decode)
        ]
    );
}

#[test]
fn a_refill_prefers_a_donor_whose_sequences_fit_elsewhere() {
    let mut fleet = TestFleet::new(RoleControllerName::Forecast, &[(6, Role::Decode, true)]);
    let mut members = create_members(&fleet.workers, create_occupancy(30));
    members[0].occupancy.max_sequence_tokens = 2_000_000;
    assert_eq!(
        propose_refill(&mut fleet.manager, &members),
        [(members[1].id, Role::Prefill)]
    );
}

#[test]
fn a_decode_worker_stays_while_its_largest_sequence_fits_on_no_other() {
    let fleet = TestFleet::new(RoleControllerName::Forecast, &[(6, Role::Decode, true)]);
    let mut members = create_members(&fleet.workers, create_occupancy(30));
    for (max_sequence_tokens, expected_count) in [(1_000_000, 1), (1_000_001, 0)] {
        members[0].occupancy.max_sequence_tokens = max_sequence_tokens;
        let count = count_removable_workers(&Vec::from_iter(&members), 1, 0.0);
        assert_eq!(count, expected_count);
    }
}

#[test]
fn a_refill_is_deferred_only_for_deadlines_and_for_a_bounded_time() {
    for (sequence_count, run_seconds, slack_seconds, expected_second) in [
        // The sequences fit on the other worker, and can pause for the switch.
        (20, 40.0, 15.0, 1),
        // They fit but cannot pause, and the lost workers may return within a switch time.
        (20, 300.0, 5.0, 10),
        // They cannot pause, and end within the longest deferral.
        (20, 40.0, 5.0, 40),
        // They can wait for memory.
        (30, 150.0, 200.0, 1),
        // They can after 30 s.
        (30, 100.0, 80.5, 30),
        // They cannot, and end after 40 s.
        (30, 40.0, 5.0, 40),
        // No deferral within `roles.migrate_after` saves them.
        (30, 300.0, 5.0, 10),
    ] {
        let mut fleet = TestFleet::new(RoleControllerName::Forecast, &[(2, Role::Decode, true)]);
        let refill_second = (0..100).find(|&second| {
            let get_slack_seconds =
                |delay: Duration| match f64::from(second) + delay.as_secs_f64() < run_seconds {
                    true => slack_seconds,
                    false => f64::INFINITY,
                };
            let occupancy = DecodeOccupancy {
                remaining_work_seconds: (run_seconds - f64::from(second)) * sequence_count as f64
                    / 40.0,
                deadline_slack_seconds: get_slack_seconds(Duration::ZERO),
                deferred_slack_seconds: get_slack_seconds(fleet.manager.get_max_deferral()),
                ..create_occupancy(sequence_count)
            };
            let members = create_members(&fleet.workers, occupancy);
            let now = Timestamp::ZERO + CONTROL_INTERVAL * (100 + second);
            let proposals =
                (fleet.manager).propose_roles(now, Observation::default(), true, &members);
            assert_eq!(fleet.manager.is_refilling_pool(), second > 0);
            !proposals.is_empty()
        });
        assert_eq!(
            refill_second,
            Some(expected_second),
            "run_seconds {run_seconds}"
        );
    }
}

/// Known issue: the refill of an empty prefill pool can leave running answers without decode memory.
#[test]
#[should_panic(expected = "running sequences have no memory")]
fn a_refill_leaves_decode_memory_for_every_running_sequence() {
    let mut fleet = TestFleet::new(RoleControllerName::Forecast, &[(4, Role::Decode, true)]);
    fleet.sequence_count = 124;
    fleet.run_seconds(20, |_| [0.0; 2]);
    let occupancy = create_occupancy(fleet.sequence_count / fleet.count_serving()[1]);
    assert!(
        occupancy.available_tokens >= 0.0,
        "running sequences have no memory"
    );
}

#[test]
fn a_refill_is_deferred_until_the_answers_with_near_deadlines_have_ended() {
    // The other answers run for 300 s, and their deadlines allow any pause.
    for (end_second, expected_second) in [(17, 17), (80, 10)] {
        let mut fleet = TestFleet::new(RoleControllerName::Forecast, &[(2, Role::Decode, true)]);
        let manager = &mut fleet.manager;
        let refill_second = (0..=end_second).find(|&second| {
            let now = Timestamp::ZERO + CONTROL_INTERVAL * second;
            let run_time = CONTROL_INTERVAL * (end_second - second);
            let get_slack_seconds = |delay| if run_time > delay { 5.0 } else { 900.0 };
            let occupancy = DecodeOccupancy {
                remaining_work_seconds: 225.0,
                deadline_slack_seconds: get_slack_seconds(Duration::ZERO),
                deferred_slack_seconds: get_slack_seconds(manager.get_max_deferral()),
                ..create_occupancy(30)
            };
            let members = create_members(&fleet.workers, occupancy);
            !(manager.propose_roles(now, Observation::default(), true, &members)).is_empty()
        });
        assert_eq!(refill_second, Some(expected_second));
    }
}

/// Returns the second of the refill, if the prefill worker is missing in two of every three seconds.
/// `is_idle` applies to the third. No deferral within `roles.migrate_after` saves the answers.
fn find_intermittent_refill_second(is_idle: bool) -> Option<u32> {
    let groups = [(2, Role::Decode, true), (1, Role::Prefill, true)];
    let mut fleet = TestFleet::new(RoleControllerName::Forecast, &groups);
    let occupancy = DecodeOccupancy {
        remaining_work_seconds: 225.0,
        deadline_slack_seconds: 5.0,
        deferred_slack_seconds: 5.0,
        ..create_occupancy(30)
    };
    let members = create_members(&fleet.workers, occupancy);
    (0..100).find(|&second| {
        let has_prefill = second % 3 == 0;
        let observation = Observation {
            is_idle: is_idle && has_prefill,
            ..Observation::default()
        };
        let now = Timestamp::ZERO + CONTROL_INTERVAL * (100 + second);
        let members = &members[..2 + usize::from(has_prefill)];
        let proposals = (fleet.manager).propose_roles(now, observation, true, members);
        !proposals.is_empty()
    })
}

#[test]
fn a_second_without_requests_does_not_restart_the_deferral_of_a_refill() {
    // The first refill after 10 s without a prefill worker.
    assert_eq!(find_intermittent_refill_second(true), Some(16));
}

#[test]
fn two_requests_confirm_an_unreachable_pool_whatever_the_time_between_them() {
    let groups = [(2, Role::Decode, true), (1, Role::Prefill, true)];
    for (interval_seconds, is_cut_healed) in [(3, false), (40, false), (3, true)] {
        let mut fleet = TestFleet::new(RoleControllerName::Forecast, &groups);
        let members = create_members(&fleet.workers, create_occupancy(0));
        let refill_second = (1..100).find(|&second| {
            let observation = Observation {
                is_idle: second % interval_seconds != 0,
                ..Observation::default()
            };
            // A cut that heals affects only every other request.
            let is_reached = observation.is_idle || (is_cut_healed && second % 2 == 0);
            let now = Timestamp::ZERO + CONTROL_INTERVAL * second;
            let members = &members[..2 + usize::from(is_reached)];
            !((fleet.manager).propose_roles(now, observation, true, members)).is_empty()
        });
        let expected_second = (!is_cut_healed).then_some(2 * interval_seconds);
        assert_eq!(refill_second, expected_second);
    }
}

#[test]
fn a_degraded_worker_is_the_last_resort_of_a_refill() {
    for (degraded_count, expected_index) in [(1, 1), (2, 2), (4, 0)] {
        let mut fleet = TestFleet::new(RoleControllerName::Forecast, &[(4, Role::Decode, true)]);
        let mut members = create_members(&fleet.workers, create_occupancy(0));
        for (index, member) in members.iter_mut().enumerate() {
            (member.is_healthy, member.load) = (index >= degraded_count, index as f64 / 10.0);
        }
        assert_eq!(
            propose_refill(&mut fleet.manager, &members),
            [(members[expected_index].id, Role::Prefill)]
        );
    }
}

#[test]
fn a_shortage_takes_no_degraded_worker_and_leaves_a_healthy_one() {
    let groups = [(3, Role::Decode, true), (1, Role::Prefill, true)];
    let mut fleet = TestFleet::new(RoleControllerName::Forecast, &groups);
    let mut members = create_members(&fleet.workers, create_occupancy(0));
    members[0].is_healthy = false;
    let view = (fleet.manager.proposals).start_round(Timestamp::ZERO, &members);
    assert_eq!(view.list_donors(1, false), [1]);
}

#[test]
fn a_prefill_worker_that_serves_again_restarts_the_deferral_of_a_refill() {
    assert_eq!(find_intermittent_refill_second(false), None);
}

#[test]
fn a_fleet_of_three_keeps_its_spare_through_a_short_burst() {
    let groups = [(1, Role::Prefill, true), (2, Role::Decode, true)];
    for burst_seconds in 1..15 {
        let mut fleet = TestFleet::new(RoleControllerName::Forecast, &groups);
        fleet.run_seconds(20, |_| [0.05, 0.3]);
        fleet.run_seconds(burst_seconds, |_| [1.9, 0.3]);
        fleet.run_seconds(10, |_| [0.9, 0.3]);
        assert_eq!(fleet.switch_count, 0, "burst_seconds {burst_seconds}");
    }
}

#[test]
fn a_refill_prefers_a_donor_whose_deadlines_allow_the_pause() {
    let mut fleet = TestFleet::new(RoleControllerName::Forecast, &[(3, Role::Decode, true)]);
    let mut members = create_members(&fleet.workers, create_occupancy(5));
    members[0].occupancy.deadline_slack_seconds = 5.0;
    assert_eq!(
        propose_refill(&mut fleet.manager, &members),
        [(members[1].id, Role::Prefill)]
    );
}

#[test]
fn each_zone_keeps_a_worker_of_each_role() {
    let zone = [(1, Role::Prefill, true), (3, Role::Decode, true)];
    let mut fleet = TestFleet::new(RoleControllerName::Forecast, &zone.repeat(3));
    fleet.zone_size = 4;
    fleet.run_seconds(100, |_| [50.0, 0.1]);
    assert_eq!(fleet.count_prefill_by_area(4), [3, 3, 3]);
}

impl TestFleet {
    /// Returns the prefill workers among each `area_size` consecutive workers.
    fn count_prefill_by_area(&self, area_size: usize) -> Vec<usize> {
        let count_prefill = |workers: &[(RoleStatus, u64)]| {
            workers
                .iter()
                .filter(|entry| entry.0.role == Role::Prefill)
                .count()
        };
        self.workers.chunks(area_size).map(count_prefill).collect()
    }
}

#[test]
fn every_domain_gets_the_division_of_the_fleet_and_follows_its_changes() {
    let mut fleet = TestFleet::new(
        Config::default().roles.controller,
        &[(120, Role::Auto, true)],
    );
    fleet.zone_size = 40;
    for (demand, expected) in [([40.0, 60.0], 8), ([70.0, 30.0], 14), ([20.0, 80.0], 4)] {
        fleet.run_seconds(200, |_| demand.map(|workers| workers * 1.1));
        let counts = fleet.count_prefill_by_area(20);
        assert!(
            counts.iter().all(|count| count.abs_diff(expected) <= 1),
            "{counts:?}"
        );
    }
}

#[test]
fn zones_with_opposite_surpluses_exchange_roles() {
    let groups = [
        (12, Role::Prefill, true),
        (24, Role::Decode, true),
        (4, Role::Prefill, true),
    ];
    let mut fleet = TestFleet::new(Config::default().roles.controller, &groups);
    fleet.zone_size = 20;
    fleet.run_seconds(400, |_| [12.0, 18.0]);
    assert_eq!(
        (fleet.count_prefill_by_area(20), fleet.switch_count),
        (vec![8, 8], 8)
    );
}

#[test]
fn a_version_follows_a_lasting_change_of_its_mix_but_not_the_routing_of_new_sessions() {
    let [single_version, mut fleet] = [false, true].map(|is_routed_by_load| {
        let mut fleet = TestFleet::create_elastic(RoleControllerName::Forecast);
        fleet.is_routed_by_load = is_routed_by_load;
        fleet.run_seconds(200, |_| [32.0, 48.0]);
        // The other version takes every new session for 20 s.
        fleet.run_seconds(20, |_| [4.0, 56.0]);
        fleet.run_seconds(60, |_| [32.0, 48.0]);
        fleet
    });
    assert!(single_version.switch_count > 0);
    assert_eq!(fleet.switch_count, 0);
    fleet.run_seconds(200, |_| [16.0, 64.0]);
    let counts = fleet.count_serving();
    assert!(counts[1] >= 70, "{counts:?}");
}

#[test]
fn a_version_with_a_fallback_refills_its_prefill_pool_only_after_its_answers() {
    for (has_fallback, end_second, expected_second) in
        [(false, 20, 2), (true, 20, 20), (true, 99, 61)]
    {
        let mut fleet = TestFleet::new(RoleControllerName::Forecast, &[(2, Role::Decode, true)]);
        let refill_second = (1..100).find(|&second| {
            let occupancy = create_occupancy(10 * usize::from(second < end_second));
            let observation = Observation {
                has_fallback,
                ..Observation::default()
            };
            let now = Timestamp::ZERO + CONTROL_INTERVAL * second;
            let members = create_members(&fleet.workers, occupancy);
            !((fleet.manager).propose_roles(now, observation, true, &members)).is_empty()
        });
        assert_eq!(refill_second, Some(expected_second), "{has_fallback}");
    }
}
