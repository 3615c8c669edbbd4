//! Goodput and network bytes of the placements of home copies.

mod common;

use common::{create_scenario, run_scenario};
use kvfleet_config::HomePlacement;

#[test]
fn priced_homes_carry_a_load_on_slow_links_that_stripes_do_not() {
    let [priced, striped] = [HomePlacement::Priced, HomePlacement::Striped].map(|placement| {
        let mut scenario = create_scenario(8, 20, &[]);
        scenario.has_real_payloads = false;
        scenario.workload.short_run = true;
        scenario.workload.warm_up = Some(std::time::Duration::from_secs(30));
        scenario.config.hardware.link_rate.0 /= 8;
        scenario.config.pool.placement = placement;
        let report = run_scenario(&scenario);
        report.require_no_violations().unwrap();
        (
            report.total.good_share,
            report.network_bytes_per_prompt_byte.unwrap(),
        )
    });
    assert!(
        priced.0 >= 0.98 && striped.0 < 0.95,
        "{priced:?} {striped:?}"
    );
    assert!(
        priced.1 < 0.8 && priced.1 < 0.7 * striped.1,
        "{priced:?} {striped:?}"
    );
}
