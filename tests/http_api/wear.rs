//! The wear budget on real processes.

use crate::client::*;
use crate::common::wait_until;
use crate::documents::*;

#[test]
fn the_wear_budget_outlasts_a_restart_and_delays_no_deletion() {
    // That allows each of the two workers 67 blocks in the first 15 minutes.
    let cluster = start_cluster("1", "1", "hardware.ssd_drive_writes_per_day=0.03");
    let client = create_client(&cluster, "a");
    (0..10).for_each(|seed| _ = complete_document(&client, seed, None));
    drain_workers(&cluster);
    let block_count = count_fleet_disk_blocks(&cluster);
    assert!(
        (DOCUMENT_BLOCKS..=2 * 67).contains(&block_count),
        "{block_count}"
    );

    let _workers = ["prefill-0", "decode-0"].map(|name| restart_node(&cluster, name));
    wait_until("status shows the earlier writes", || {
        let output = run_command(&cluster, &["status"]).stdout;
        (String::from_utf8_lossy(&output).contains("takes 0.03 drive writes a day")).then_some(())
    });
    wait_for_health(&client);
    let metrics = fetch_admin_page(&cluster, "decode-0", "/metrics");
    assert!(metrics.contains("\nkvfleet_ssd_drive_writes_per_day 0.0"));
    delete_cache(&client, "", 200);
    assert_eq!(count_fleet_disk_blocks(&cluster), 0);
}
