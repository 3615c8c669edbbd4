//! Tests of plans in two zones of two domains.

use kvfleet_protocol::{Distance, PathDelivery, PoolOrder};

use super::*;

const DOMAIN_SIZE: u32 = 10;

/// Domain `d` has the workers from `d * DOMAIN_SIZE`, of which the first 4 run prefill.
fn create_harness() -> Harness {
    let config = create_config(PolicyName::Kvfleet);
    let mut harness = Harness::with_config(&config, 0, 0);
    for domain in 0..4 {
        let [zone, domain] = [domain / 2, domain].map(|index| index.to_string().parse().unwrap());
        harness.location = Location { zone, domain };
        harness.add_workers(&config, 4, DOMAIN_SIZE - 4);
    }
    harness
}

fn get_domain(id: NodeId) -> u32 {
    get_index(id) / DOMAIN_SIZE
}

fn list_domains(plan: &Plan) -> BTreeSet<u32> {
    (plan.prefill.iter().chain([&plan.decode]))
        .map(|assignment| get_domain(assignment.worker))
        .collect()
}

impl Harness {
    fn fill_decode_workers(&mut self, domain: u32) {
        for offset in 4..DOMAIN_SIZE {
            self.report_decode_tokens(domain * DOMAIN_SIZE + offset, 3_990_000);
        }
    }

    /// Returns a follow-up whose blocks are on a decode worker of `domain`.
    fn create_follow_up(&mut self, document: u64, domain: u32) -> PlanRequest {
        let request = self.create_request(document, 96 * 512 + 100);
        self.store_blocks(domain * DOMAIN_SIZE + 5, &request, 0..96, Tier::Dram);
        request
    }

    /// Reports for 3 s that the path from `source` to `reader` limits them to `share` of a worker's link.
    fn report_path_rate(&mut self, [source, reader]: [WorkerIndex; 2], share: f64) {
        let duration = Duration::from_millis(100);
        let byte_count = (share
            * self.planner.fleet.get_nominal_link_rate(reader)
            * duration.as_secs_f64()) as u64;
        let delivery = PathDelivery {
            source: get_id(source),
            byte_count,
            limited_byte_count: byte_count,
            duration,
            end: Duration::ZERO,
        };
        let report = WorkerReport {
            path_deliveries: vec![delivery],
            ..WorkerReport::default()
        };
        for _ in 0..30 {
            self.advance_time(duration);
            self.send_report(reader, Duration::ZERO, &report);
        }
    }
}

#[test]
fn an_upload_and_its_homes_stay_in_one_domain() {
    let (mut harness, mut used_domains) = (create_harness(), BTreeSet::new());
    let mut order_count = 0;
    for document in 0..40 {
        let plan = harness.plan_document(document, 60_000).unwrap();
        let domain = get_domain(plan.decode.worker);
        assert_eq!(list_domains(&plan), [domain].into());
        while let Some((worker, PoolOrder::Copy { .. })) = harness.pool.poll_order() {
            assert_eq!(worker / DOMAIN_SIZE, domain);
            order_count += 1;
        }
        used_domains.insert(domain);
        harness.advance_time(Duration::from_millis(50));
    }
    assert!(used_domains.len() == 4 && order_count > 0);
}

#[test]
fn a_follow_up_goes_to_its_blocks_and_spills_to_the_nearest_domain_with_room() {
    let mut harness = create_harness();
    let request = harness.create_follow_up(1, 2);
    let plan = harness.plan(&request).unwrap();
    assert_eq!(list_domains(&plan), [2].into());
    assert_eq!(plan.decode.remote_sources, []);

    harness.fill_decode_workers(2);
    let request = harness.create_follow_up(2, 2);
    let plan = harness.plan(&request).unwrap();
    assert_eq!(
        (get_domain(plan.decode.worker), plan.cached_blocks),
        (3, 96)
    );
    let crossings = (plan.prefill.iter().chain([&plan.decode])).flat_map(|assignment| {
        (assignment.fetches.iter()).filter_map(|step| {
            let source = assignment
                .remote_sources
                .iter()
                .find(|source| source.worker == step.sources[0])?;
            assert_eq!(source.distance, Distance::SameZone);
            Some(step.blocks.len())
        })
    });
    assert_eq!(crossings.sum::<usize>(), 96);
}

#[test]
fn a_follow_up_that_spills_over_a_slow_uplink_is_computed_again() {
    let mut harness = create_harness();
    harness.report_path_rate([20, 30], 0.05);
    harness.fill_decode_workers(2);
    let request = harness.create_follow_up(1, 2);
    let plan = harness.plan(&request).unwrap();
    assert_eq!(plan.cached_blocks, 0);
    assert!(!list_domains(&plan).contains(&2));
}

#[test]
fn no_plan_crosses_a_cut_link_until_it_recovers() {
    let mut harness = create_harness();
    let area = harness.workers[20].location.domain;
    harness.execute_task(PlannerTask::SetAreaCut(area, true));
    let request = harness.create_follow_up(1, 2);
    assert_eq!(list_domains(&harness.plan(&request).unwrap()), [2].into());
    harness.fill_decode_workers(2);
    for (document, is_cut, expected_blocks) in [(2, true, 0), (3, false, 96)] {
        harness.execute_task(PlannerTask::SetAreaCut(area, is_cut));
        let request = harness.create_follow_up(document, 2);
        assert_eq!(
            harness.plan(&request).unwrap().cached_blocks,
            expected_blocks
        );
    }
}

#[test]
fn a_pool_client_puts_in_the_nearest_area_that_has_workers() {
    let harness = create_harness();
    for (zone, domain, expected) in [
        ("1", "2", 2..3),
        ("1", "other", 2..4),
        ("other", "2", 0..4),
        ("", "", 0..4),
    ] {
        let [zone, domain] = [zone, domain].map(|name| name.parse().unwrap());
        let areas = harness
            .workers
            .topology
            .find_areas(&Location { zone, domain });
        let keys =
            (0..100).map(|index| BlockKey::from_bits(u128::from(mix(index)) * (1 << 64 | 1)));
        let domains = keys.map(|key| harness.pool.select_home(key, &areas).unwrap() / DOMAIN_SIZE);
        assert_eq!(BTreeSet::from_iter(domains), expected.collect());
    }
}
