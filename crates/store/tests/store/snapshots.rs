//! The order of a snapshot.

use kvfleet_protocol::{ExtentEvent, Retention};
use kvfleet_store::{RecoveredDisk, SnapshotCursor, Store};

use crate::support::*;

#[test]
fn a_snapshot_starts_with_the_most_recent_extent_and_omits_none_that_is_used_meanwhile() {
    let mut store = Store::new(create_options(100, 0), RecoveredDisk::default());
    let chains = Vec::from_iter((0..4).map(|seed| extend_chain(&[], seed, 5)));
    for (index, seconds) in [0, 1, 2, 3, 1].into_iter().zip(1..) {
        insert_chain(
            &mut store,
            convert_seconds(seconds),
            &chains[index],
            Retention::Home,
        );
    }
    store.take_events();
    let (mut cursor, mut events) = (SnapshotCursor::default(), Vec::new());
    assert!(!store.read_snapshot(&mut cursor, 10, &mut events));
    insert_chain(&mut store, convert_seconds(9), &chains[0], Retention::Home);
    assert_eq!(store.take_events(), []);
    assert!(store.read_snapshot(&mut cursor, 10, &mut events));
    let indices = events.iter().map(|event| {
        chains.iter().position(|chain| {
            matches!(event, ExtentEvent::Stored { head, .. } if *head == chain[0].to_head_fingerprint())
        })
    });
    assert_eq!(Vec::from_iter(indices), [1, 3, 2, 0].map(Some));
}
