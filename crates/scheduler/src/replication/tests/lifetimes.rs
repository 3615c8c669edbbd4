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

#[test]
fn a_renewal_needs_no_capacity_with_another_question_until_the_holder_restarts() {
    let mut fixture = Fixture::new(2);
    fixture.cache_hints.lifetime = Some(CacheLifetime {
        block_count: 29,
        duration: Duration::from_secs(300),
    });
    let document = extend_chain(&[], 1, 26);
    let first_chain = extend_chain(&document, 2, 29);
    for (blocks, worker) in fixture.assign_homes(&first_chain) {
        fixture.report_copy(worker, &first_chain, blocks, true);
    }
    assert_eq!(request_lifetime(&mut fixture, &first_chain, 0), 29);
    assert_eq!(request_lifetime(&mut fixture, &first_chain, 1), 0);
    assert_eq!(
        request_lifetime(&mut fixture, &extend_chain(&document, 3, 29), 0),
        26
    );
    for worker in [PREFILL, DECODE] {
        (fixture.pool).add_worker(worker, LocationIndex::UNNAMED, &fixture.profile);
    }
    assert_eq!(request_lifetime(&mut fixture, &first_chain, 0), 0);
}
