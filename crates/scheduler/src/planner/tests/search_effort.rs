//! Counts the work of single decisions in a fleet of many domains.

use std::cell::Cell;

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
