//! Counts the work of single decisions in a fleet of many domains.

use std::cell::Cell;

use super::load_view::create_queue_report;
use super::*;

const DOMAIN_COUNT: u32 = 24;

thread_local! {
    /// The calls of `DecodePlacer::evaluate_worker`.
    pub static DECODE_FORECAST_COUNT: Cell<u32> = const { Cell::new(0) };
    /// The calls of `Destination::price_paths`.
    pub static PATH_PRICE_COUNT: Cell<u32> = const { Cell::new(0) };
}

fn create_harness() -> Harness {
    let config = create_config(PolicyName::Kvfleet);
    let mut harness = Harness::with_config(&config, 0, 0);
    for domain in 0..DOMAIN_COUNT {
        let [zone, domain] = [domain % 3, domain].map(|index| index.to_string().parse().unwrap());
        harness.location = Location { zone, domain };
        harness.add_workers(&config, 4, 6);
    }
    harness
}

#[test]
fn a_wide_search_dismisses_remote_decode_candidates_by_their_paths() {
    let mut harness = create_harness();
    let mut request = harness.create_request(1, 60_000);
    // A resumed request always gets a wide search.
    request.is_admitted = true;
    harness.plan(&request).unwrap();
    let counts = [DECODE_FORECAST_COUNT.take(), PATH_PRICE_COUNT.take()];
    assert!(counts[0] <= 38 && counts[1] <= 80, "{counts:?}");
}

#[test]
fn a_planner_that_is_behind_widens_no_search_for_a_queue_that_every_worker_has() {
    let decide = |queue_seconds: f64, wait: Duration| {
        let mut harness = create_harness();
        // An idle fleet refuses nothing.
        harness.plan_document(1, 600).unwrap();
        let attempt = harness.create_request(2, 1).attempt;
        let queue_tokens = queue_seconds * harness.prefill_tokens_per_second;
        let report = create_queue_report(attempt, queue_tokens as u32);
        for worker in (0..DOMAIN_COUNT * 10).filter(|worker| worker % 10 < 4) {
            harness.send_report(worker, Duration::ZERO, &report);
        }
        let request = harness.create_request(3, 10_000);
        let decision = Decision::new(harness.locate_request(&request));
        harness.now += wait;
        DECODE_FORECAST_COUNT.take();
        let task = harness.execute_task(PlannerTask::Decide(get_id(0), decision.into()));
        let is_wide = DECODE_FORECAST_COUNT.take() > 10;
        let is_placed = matches!(task, PlannerTask::Decide(_, decision) if decision.result.is_ok());
        (is_wide, is_placed)
    };
    let backlogged_wait = Duration::from_millis(2);
    assert_eq!(decide(1.2, Duration::ZERO), (true, true));
    assert_eq!(decide(1.2, backlogged_wait), (false, true));
    assert_eq!(decide(2.5, backlogged_wait), (true, false));
}
