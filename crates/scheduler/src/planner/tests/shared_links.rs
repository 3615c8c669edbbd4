//! Tests of plans in two zones of two domains.

use kvfleet_protocol::{Distance, PathDelivery, PoolOrder, Precedence, TenantId};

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
fn a_follow_up_goes_to_its_blocks_and_spills_to_the_nearest_domain_with_capacity() {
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

#[test]
fn a_reader_gets_a_near_holder_that_the_sample_of_a_hot_prefix_lacks() {
    for attempt_count in 1..10 {
        let mut harness = create_harness();
        // The request's id selects the sample.
        let requests = (0..attempt_count).map(|_| harness.create_request(1, 96 * 512 + 100));
        let request = Vec::from_iter(requests).pop().unwrap();
        for worker in 0..=3 * DOMAIN_SIZE {
            harness.store_blocks(worker, &request, 0..96, Tier::Dram);
        }
        (0..3).for_each(|domain| harness.fill_decode_workers(domain));
        let plan = harness.plan(&request).unwrap();
        assert_eq!(get_domain(plan.decode.worker), 3);
        let domains = (plan.decode.fetches.iter()).map(|step| get_domain(step.sources[0]));
        assert_eq!(BTreeSet::from_iter(domains), [3].into());
    }
}

/// Returns a fleet whose handoffs all cross one uplink, which carries 25 prompts of 5,120 tokens a second.
fn create_single_role_harness() -> Harness {
    let config = create_config(PolicyName::Kvfleet);
    let mut harness = Harness::with_config(&config, 0, 0);
    for (domain, prefill_count, decode_count) in [("prefill", 8, 0), ("decode", 0, 12)] {
        harness.location.domain = domain.parse().unwrap();
        harness.add_workers(&config, prefill_count, decode_count);
    }
    harness.report_path_rate([0, 8], 0.115);
    harness
}

/// Offers four times the uplink's rate for 20 s, of which `modify_request` makes all but every 20th
/// request different. Returns the admitted counts of the unchanged and of the changed ones in the last 10 s.
fn count_admissions(modify_request: impl Fn(&mut PlanRequest)) -> [u32; 2] {
    let (mut harness, mut counts) = (create_single_role_harness(), [0; 2]);
    for document in 0..2000 {
        let (mut request, is_changed) = (harness.create_request(document, 5120), document % 20 > 0);
        if is_changed {
            modify_request(&mut request);
        }
        let is_admitted = harness.plan(&request).is_ok();
        counts[usize::from(is_changed)] += u32::from(is_admitted && document >= 1000);
        harness.advance_time(Duration::from_millis(10));
    }
    counts
}

#[test]
fn a_saturated_uplink_sheds_the_larger_tenant_and_the_worse_priority() {
    for counts in [
        count_admissions(|request| request.tenant = TenantId(7)),
        count_admissions(|request| request.priority = 1),
    ] {
        assert!(
            counts[0] >= 48 && (150..250).contains(&counts[1]),
            "{counts:?}"
        );
    }
}

/// Known issue: see journal/bugs/retries-displace-first-attempts-on-shared-links.md.
#[test]
#[should_panic(expected = "retries have displaced first attempts")]
fn a_saturated_uplink_sheds_retries_before_first_attempts() {
    let counts = count_admissions(|request| request.precedence = Precedence::Retry);
    assert!(
        counts[0] >= 48 && (150..250).contains(&counts[1]),
        "retries have displaced first attempts: {counts:?}"
    );
}

#[test]
fn a_backlog_of_resumed_requests_leaves_new_ones_capacity_on_an_uplink() {
    let counts = count_admissions(|request| {
        (request.is_admitted, request.deadline_after) = (true, Duration::from_secs(600));
    });
    assert!(counts[0] >= 25 && counts[1] >= 150, "{counts:?}");
}

#[test]
fn credited_requests_book_an_uplink_for_at_most_the_first_token_target() {
    let counts =
        count_admissions(|request| (request.is_admitted, request.is_credited) = (true, true));
    assert!((200..300).contains(&counts[1]), "{counts:?}");
}

#[test]
fn simultaneous_readers_of_a_new_prefix_bring_it_to_the_other_zone_once() {
    let (mut harness, mut readers, mut crossing_count) = (create_harness(), BTreeSet::new(), 0);
    for _ in 0..1000 {
        let plan = harness.plan_document(1, 156 * 512 + 100).unwrap();
        for assignment in plan.prefill.iter().chain([&plan.decode]) {
            let is_remote = |id| get_domain(id) / 2 != get_domain(assignment.worker) / 2;
            let first_step = assignment.fetches.first();
            if readers.insert(assignment.worker)
                && first_step.is_some_and(|step| is_remote(step.sources[0]))
            {
                crossing_count += 1;
            }
        }
    }
    assert_eq!(crossing_count, 1);
}

#[test]
fn a_reported_backlog_from_other_domains_delays_only_the_handoffs_from_those() {
    for (has_local_prefill, seconds) in [(false, 0), (false, 3), (true, 3)] {
        let (mut harness, holder) = match has_local_prefill {
            true => (create_harness(), 25),
            false => (create_single_role_harness(), 8),
        };
        let request = harness.create_request(1, 100 * 512);
        harness.store_blocks(holder, &request, 0..96, Tier::Dram);
        let mut report = WorkerReport::default();
        report.load.path_backlog = Duration::from_secs(seconds);
        harness.send_report(holder, Duration::ZERO, &report);
        let plan = harness.plan(&request).unwrap();
        assert_eq!(
            get_index(plan.decode.worker) == holder,
            has_local_prefill || seconds == 0
        );
    }
}

#[test]
fn a_decode_worker_knows_the_path_from_its_handoff_source_without_a_step() {
    let mut harness = create_single_role_harness();
    let request = harness.create_request(1, 96 * 512 + 100);
    harness.store_blocks(8, &request, 0..96, Tier::Dram);
    let plan = harness.plan(&request).unwrap();
    let sources = Vec::from_iter(
        plan.decode
            .remote_sources
            .iter()
            .map(|source| source.worker),
    );
    assert_eq!(
        (plan.decode.fetches.len(), sources),
        (0, vec![plan.prefill.last().unwrap().worker])
    );
}

#[test]
fn only_the_first_reader_of_a_hot_prefix_on_a_decode_worker_has_fetch_steps() {
    let (mut harness, mut readers) = (create_harness(), BTreeSet::new());
    for index in 0..1000 {
        let decode = &harness.plan_document(1, 156 * 512 + 100).unwrap().decode;
        let is_first = readers.insert(decode.worker);
        let domains = BTreeSet::from_iter(readers.iter().copied().map(get_domain));
        assert!(
            is_first || domains.len() == 1 || decode.fetches.is_empty(),
            "plan {index}: {decode:?}"
        );
    }
    assert!(readers.len() > 12, "{readers:?}");
}

/// Plans 40 requests on a nearly idle fleet, from gateways in the zones of `gateway_domains` in turn.
/// Returns how many of the last 20 decode in their gateway's zone.
fn count_local_streams(
    gateway_domains: &[u32],
    create_request: impl Fn(&mut Harness, u64) -> PlanRequest,
) -> usize {
    let mut harness = create_harness();
    let are_local = (0..40)
        .zip(gateway_domains.iter().cycle())
        .map(|(document, domain)| {
            harness.advance_time(Duration::from_millis(100));
            let zone = harness.workers[domain * DOMAIN_SIZE].location.zone;
            harness.gateway_zone = Some(zone);
            let request = create_request(&mut harness, document);
            let decode = get_index(harness.plan(&request).unwrap().decode.worker);
            harness.workers[decode].location.zone == zone
        });
    let are_local = Vec::from_iter(are_local);
    are_local[20..].iter().filter(|&&is_local| is_local).count()
}

#[test]
fn a_new_document_goes_to_its_gateways_zone_unless_that_zone_sends_most_requests() {
    let create_upload = |harness: &mut Harness, document| harness.create_request(document, 20_000);
    assert_eq!(count_local_streams(&[0, 2], create_upload), 20);
    assert_eq!(count_local_streams(&[2, 0], create_upload), 20);
    let local_count = count_local_streams(&[0], create_upload);
    assert!((5..=15).contains(&local_count), "{local_count}");
}

#[test]
fn a_follow_up_stays_with_its_blocks_whatever_its_gateways_zone() {
    let create_follow_up = |harness: &mut Harness, document| harness.create_follow_up(document, 3);
    assert_eq!(count_local_streams(&[0, 2], create_follow_up), 10);
}
