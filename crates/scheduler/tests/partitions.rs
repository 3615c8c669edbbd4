//! Plans for a gateway that reaches only the workers of its own rack.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::extend_chain;
use common::harness::{Harness, get_node_id};
use kvfleet_protocol::{FetchSample, Plan, RefusalReason, Role};

const WORKER_COUNT: u16 = 8;
const FETCH_DELAY: Duration = Duration::from_millis(2);

/// For 10 s, each worker reports a fetch from every peer each 100 ms. A fetch fails if exactly one of
/// its ends has a port in `1..=rack_size`.
fn report_fetches(harness: &mut Harness, rack_size: u16) {
    for _ in 0..100 {
        for reader in 1..=WORKER_COUNT {
            let sources = (1..=WORKER_COUNT).filter(|&source| source != reader);
            harness.get_worker_mut(reader).fetches = Vec::from_iter(sources.map(|source| {
                let is_failed = (reader <= rack_size) != (source <= rack_size);
                let source_id = get_node_id(source);
                FetchSample::new(source_id, 40_000, FETCH_DELAY, FETCH_DELAY, is_failed)
            }));
        }
        harness.advance_time(Duration::from_millis(100));
    }
}

/// Partitions the gateway and `rack_size` workers of alternating roles from the other workers, and
/// returns the result of that gateway's next request.
fn plan_request_in_partition(rack_size: u16) -> Result<Arc<Plan>, RefusalReason> {
    let mut harness = Harness::new();
    for port in 1..=WORKER_COUNT {
        harness.start_worker(port, [Role::Decode, Role::Prefill][usize::from(port % 2)]);
    }
    report_fetches(&mut harness, WORKER_COUNT);
    report_fetches(&mut harness, rack_size);
    let mut request = harness.create_request(&extend_chain(&[], 1, 4));
    let excluded = (rack_size + 1..=WORKER_COUNT).map(get_node_id).collect();
    Arc::make_mut(&mut request).new_excluded_workers = Some(excluded);
    harness.plan_request(request)
}

#[test]
fn a_gateway_in_a_rack_with_at_least_half_of_the_workers_gets_a_plan() {
    for rack_size in [4, 6] {
        let refusal = plan_request_in_partition(rack_size).err();
        assert_eq!(refusal, None, "rack_size {rack_size}");
    }
}

#[test]
fn a_gateway_in_the_smaller_rack_gets_a_plan() {
    plan_request_in_partition(2).expect("the request was refused");
}

#[test]
fn a_cut_between_the_roles_of_one_model_does_not_affect_another() {
    let mut harness = Harness::new();
    // The default model has the last two ports, and no requests during the cut.
    for port in [WORKER_COUNT + 1, WORKER_COUNT + 2]
        .into_iter()
        .chain(1..=WORKER_COUNT)
    {
        if port == 1 {
            harness.config.model.name = "large".to_owned();
        }
        let is_prefill = port <= WORKER_COUNT / 2 || port == WORKER_COUNT + 1;
        harness.start_worker(port, [Role::Decode, Role::Prefill][usize::from(is_prefill)]);
    }
    harness.config.model = Default::default();
    report_fetches(&mut harness, WORKER_COUNT);
    let request = harness.create_request(&extend_chain(&[], 1, 4));
    harness.plan_request(request).expect("there is no cut yet");
    report_fetches(&mut harness, WORKER_COUNT / 2);
    let request = harness.create_request(&extend_chain(&[], 2, 4));
    (harness.plan_request(request)).expect("the model whose workers reach each other was refused");
}
