//! Renewals of lifetimes when the quota is full.

use kvfleet_protocol::{CacheLifetime, LifetimeUsage};

use super::*;

/// Returns the number of granted blocks while other tenants have the quota and `excess_bytes` more.
fn request_lifetime(fixture: &mut Fixture, chain: &Chain, excess_bytes: u64) -> u32 {
    for worker in [PREFILL, DECODE] {
        let usage = LifetimeUsage {
            total_bytes: fixture.profile.dram_bytes / 4 + excess_bytes,
            ..LifetimeUsage::default()
        };
        let load = WorkerLoad {
            lifetimes: Some(Box::new(usage)),
            ..WorkerLoad::default()
        };
        fixture.pool.lifetimes.handle_load(worker, &load);
    }
    fixture.admit_request(chain);
    let lifetime = fixture.last_plan.as_ref().unwrap().history.lifetime;
    lifetime.map_or(0, |lifetime| lifetime.block_count)
}

/// Returns a fixture whose requests ask for a lifetime of 29 blocks.
fn create_fixture(worker_count: u32) -> Fixture {
    let mut fixture = Fixture::new(worker_count);
    fixture.cache_hints.lifetime = Some(CacheLifetime {
        block_count: 29,
        duration: Duration::from_secs(300),
    });
    fixture
}

#[test]
fn a_renewal_needs_no_capacity_with_another_question_until_the_holder_restarts() {
    let mut fixture = create_fixture(2);
    let document = extend_chain(&[], 1, 26);
    let first_chain = extend_chain(&document, 2, 29);
    let homes = fixture.assign_homes(&first_chain);
    for (blocks, worker) in homes.clone() {
        fixture.report_extent(worker, &first_chain, blocks, true, true);
    }
    fixture.now += Duration::from_secs(10);
    assert_eq!(request_lifetime(&mut fixture, &first_chain, 0), 29);
    assert_eq!(request_lifetime(&mut fixture, &first_chain, 1), 0);
    assert_eq!(
        request_lifetime(&mut fixture, &extend_chain(&document, 3, 29), 0),
        26
    );
    for (has_lifetime, expected_count) in [(true, 29), (false, 0)] {
        // After a reconnection, a worker still reports its lifetimes. After a restart, it has none.
        for worker in [PREFILL, DECODE] {
            fixture.index.add_worker(worker);
            (fixture.pool).add_worker(worker, LocationIndex::UNNAMED, &fixture.profile);
        }
        for (blocks, worker) in homes.clone() {
            fixture.report_extent(worker, &first_chain, blocks, true, has_lifetime);
        }
        assert_eq!(
            request_lifetime(&mut fixture, &first_chain, 0),
            expected_count
        );
    }
}

#[test]
fn a_scheduler_renews_the_copies_that_another_has_granted() {
    let (mut fixture, chain) = (create_fixture(2), extend_chain(&[], 1, 29));
    fixture.report_extent(PREFILL, &chain, 0..7, true, true);
    fixture.report_copy(PREFILL, &chain, 7..29, true);
    fixture.report_copy(DECODE, &chain, 0..7, true);
    fixture.report_extent(DECODE, &chain, 7..20, true, true);
    assert_eq!(request_lifetime(&mut fixture, &chain, 0), 20);
    let plan = fixture.last_plan.unwrap();
    assert_eq!(plan.prefill[0].home_ranges[0], 0..7);
    assert_eq!(plan.decode.home_ranges[0], 7..20);
}

#[test]
fn a_burst_of_renewals_of_grants_that_never_began_stays_within_the_quota() {
    let mut fixture = create_fixture(2);
    let chains = Vec::from_iter((0..8).map(|seed| extend_chain(&[], seed, 29)));
    for chain in &chains {
        // Each request is cancelled after its admission, so its stored blocks get no lifetime.
        fixture.report_copy(PREFILL, chain, 0..29, true);
        fixture.admit_request(chain);
        fixture.now += Duration::from_secs(10);
    }
    for chain in &chains {
        assert_eq!(request_lifetime(&mut fixture, chain, 0), 0);
    }
}

#[test]
fn requests_share_the_booking_of_a_grant_that_no_report_shows_yet() {
    let (mut fixture, chain) = (create_fixture(2), extend_chain(&[], 1, 29));
    fixture.report_copy(PREFILL, &chain, 0..29, true);
    let first_attempt = fixture.prepare_request(&chain);
    // The booking outlasts its own plan, and its first expiry.
    for _ in 0..3 {
        fixture.now += Duration::from_millis(1500);
        assert_eq!(request_lifetime(&mut fixture, &chain, 0), 29);
        fixture.pool.handle_cancelled(first_attempt);
    }
}

#[test]
fn a_standby_orders_the_copies_of_a_grant() {
    let (mut active, chain) = (create_fixture(6), extend_chain(&[], 1, 29));
    let mut expected = active.admit_request(&chain);
    expected.retain(|order| matches!(order, Order::Copy(_, _, Retention::Home)));
    assert!(!expected.is_empty());
    let mut standby = create_fixture(6);
    let (request, _) = standby.create_request(&chain);
    let plan = active.last_plan.unwrap();
    (standby.pool).order_lifetime_copies(&request, &plan, &standby.workers, 2048.0);
    assert_eq!(standby.take_orders(), expected);
}
