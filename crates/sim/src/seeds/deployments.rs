//! Second deployments and rollouts in seeded fault runs.

use std::time::Duration;

use kvfleet_bench::{ModelShare, RolloutPeriod};
use rand::Rng;

use super::FAULT_PHASE;
use crate::random::choose_value;
use crate::{FaultKind, FaultLevel, FaultTarget, FaultTrigger, Scenario, ScriptedFault};

/// Adds a rollout, a second deployment or both.
pub(super) fn add_deployments(random: &mut impl Rng, scenario: &mut Scenario) {
    let (options, topology) = (&mut scenario.workload.deployments, scenario.topology);
    // Each deployment needs both roles in every zone, and its workers are neighbors.
    if topology.prefill_workers > 1 && topology.get_domain_count() == 1 && random.random() {
        let create_model = |name: &str, version: &str, block_tokens| ModelShare {
            name: name.to_owned(),
            version: Some(version.to_owned()),
            share: 1.0,
            block_tokens,
        };
        let second_name = choose_value(random, &["first", "second"]);
        options.models = vec![
            create_model("first", "v1", None),
            create_model(
                second_name,
                "v2",
                choose_value(random, &[None, Some(256), Some(1024)]),
            ),
        ];
        scenario.fixed_shares.extend(
            choose_value(random, &[None, Some(0.0), Some(0.5)])
                .map(|share| (format!("{second_name}@v2"), share)),
        );
    }
    if options.models.is_empty() || random.random() {
        // A rollback takes as long again.
        let has_rollback = random.random_ratio(1, 3);
        let end = FAULT_PHASE / (1 + u32::from(has_rollback));
        let start = random.random_range(Duration::ZERO..end / 2);
        options.rollout = Some(RolloutPeriod {
            start,
            duration: end - start,
        });
        options.rollback = has_rollback.then(|| random.random_range((start + end) / 2..end));
        options.rollout_downtime = Some(Duration::from_millis(choose_value(
            random,
            &[10, 500, 2000],
        )));
        (options.even_rollout, scenario.kills_replaced_workers) = (true, true);
    }
    if random.random_ratio(1, 3) {
        add_late_reservations(scenario);
    }
}

/// Imitates starved cores. Old reports cause rejections, and short stalls make the next reservation
/// outlast the refusal cutoff, at which a request's version is fixed.
fn add_late_reservations(scenario: &mut Scenario) {
    scenario.network.report_delay = Duration::from_millis(300);
    let length = Duration::from_millis(20);
    let fault = ScriptedFault {
        trigger: FaultTrigger::Time(Duration::ZERO),
        kind: FaultKind::Stalls,
        level: FaultLevel::Stalls {
            length,
            period: 2 * length,
        },
        target: FaultTarget::Nodes {
            names: vec!["workers".to_owned()],
            peers: Vec::new(),
        },
        duration: FAULT_PHASE,
    };
    scenario.faults.insert(0, fault);
}
