//! Dialers with a resolver whose records a test changes.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use kvfleet_config::{Config, NodeOptions};
use kvfleet_protocol::{NetworkEvent, Role};
use parking_lot::Mutex;

use crate::Endpoint;

static DNS_RECORDS: Mutex<BTreeMap<&str, SocketAddr>> = Mutex::new(BTreeMap::new());

pub(crate) async fn lookup_host(name: &str) -> io::Result<std::iter::Once<SocketAddr>> {
    let address = DNS_RECORDS.lock().get(name).copied();
    Ok(std::iter::once(address.ok_or(io::ErrorKind::NotFound)?))
}

fn set_record(name: &'static str, scheduler: &Endpoint) {
    (DNS_RECORDS.lock()).insert(name, scheduler.get_listen_address());
}

async fn bind_node(role: Role, scheduler_names: &[&str]) -> (Endpoint, NodeOptions) {
    let address = SocketAddr::from(([127, 0, 0, 1], 0));
    let options = NodeOptions {
        schedulers: scheduler_names.iter().map(ToString::to_string).collect(),
        listen: Some(address),
        admin_listen: address,
        advertise: None,
        zone: None,
        domain: None,
        name: None,
        reloader: Default::default(),
    };
    let endpoint = Endpoint::bind(&Config::default(), &options, role).await;
    (endpoint.unwrap(), options)
}

/// Waits until the worker's connections, in rank order, are to `expected`.
async fn wait_for_peers(worker: &mut Endpoint, expected: &[&Endpoint]) {
    let expected_ids = || expected.iter().map(|scheduler| scheduler.get_info().id);
    let receive_events = async {
        while (worker.list_schedulers().into_iter())
            .filter_map(|(_, peer)| peer)
            .ne(expected_ids())
        {
            worker.receive().await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(30), receive_events).await;
    assert!(result.is_ok(), "{:?}", worker.list_schedulers());
}

#[tokio::test]
async fn a_dialer_releases_a_scheduler_that_has_reused_its_stale_address() {
    let (first, _) = bind_node(Role::Scheduler, &[]).await;
    let (second, _) = bind_node(Role::Scheduler, &[]).await;
    let names = ["reused-first:1", "reused-second:1"];
    set_record(names[1], &first);
    let (mut worker, _) = bind_node(Role::Decode, &names).await;
    wait_for_peers(&mut worker, &[&first]).await;
    set_record(names[0], &first);
    set_record(names[1], &second);
    wait_for_peers(&mut worker, &[&first, &second]).await;
}

#[tokio::test]
async fn a_reload_removes_the_named_scheduler_of_two_that_have_swapped_addresses() {
    let (kept, _) = bind_node(Role::Scheduler, &[]).await;
    let (removed, _) = bind_node(Role::Scheduler, &[]).await;
    let names = ["swapped-kept:1", "swapped-removed:1"];
    set_record(names[0], &removed);
    set_record(names[1], &kept);
    let (mut worker, options) = bind_node(Role::Decode, &names).await;
    wait_for_peers(&mut worker, &[&removed, &kept]).await;
    set_record(names[0], &kept);
    let mut config = Config::default();
    config.scheduler.addresses = vec![names[0].to_owned()];
    (options
        .reloader
        .reload_config(&Config::default(), Ok(config)))
    .unwrap();
    wait_for_peers(&mut worker, &[&kept]).await;
}

#[tokio::test]
async fn dialers_restore_the_ranks_of_schedulers_that_have_swapped_addresses() {
    let (first, _) = bind_node(Role::Scheduler, &[]).await;
    let (second, _) = bind_node(Role::Scheduler, &[]).await;
    let names = ["ranked-first:1", "ranked-second:1"];
    let (mut worker, _) = bind_node(Role::Decode, &names).await;
    for schedulers in [[&second, &first], [&first, &second]] {
        set_record(names[0], schedulers[0]);
        set_record(names[1], schedulers[1]);
        wait_for_peers(&mut worker, &schedulers).await;
    }
}

#[tokio::test]
async fn a_swap_of_two_addresses_changes_the_ranks_and_closes_no_connection() {
    let (first, _) = bind_node(Role::Scheduler, &[]).await;
    let (second, _) = bind_node(Role::Scheduler, &[]).await;
    let names = ["exchanged-first:1", "exchanged-second:1"];
    set_record(names[0], &second);
    set_record(names[1], &first);
    let (mut worker, _) = bind_node(Role::Decode, &names).await;
    wait_for_peers(&mut worker, &[&second, &first]).await;
    set_record(names[0], &first);
    set_record(names[1], &second);
    let mut ranks = BTreeMap::new();
    for _ in 0..2 {
        match tokio::time::timeout(Duration::from_secs(60), worker.receive()).await {
            Ok(NetworkEvent::SchedulerRankChanged { peer, rank }) => ranks.insert(rank, peer),
            event => panic!("expected a new rank: {event:?}"),
        };
    }
    let ids = [first.get_info().id, second.get_info().id];
    assert_eq!(Vec::from_iter(ranks.into_values()), ids);
    let expected = [0, 1].map(|rank| (names[rank].to_owned(), Some(ids[rank])));
    assert_eq!(worker.list_schedulers(), expected);
    // A dialer reconnects by the name that it has taken over.
    worker.execute(kvfleet_protocol::NetworkCommand::Reset(ids[0]));
    wait_for_peers(&mut worker, &[&first, &second]).await;
    assert_eq!(worker.list_schedulers(), expected);
}

/// Known issue: dialers exchange their names only if one lookup finds both records corrected.
#[tokio::test]
#[should_panic(expected = "a working connection was closed")]
async fn a_swap_whose_records_are_corrected_at_different_times_closes_no_connection() {
    let (first, _) = bind_node(Role::Scheduler, &[]).await;
    let (second, _) = bind_node(Role::Scheduler, &[]).await;
    let names = ["staggered-first:1", "staggered-second:1"];
    set_record(names[0], &second);
    set_record(names[1], &first);
    let (mut worker, _) = bind_node(Role::Decode, &names).await;
    wait_for_peers(&mut worker, &[&second, &first]).await;
    set_record(names[0], &first);
    // Lookups come 1, 3, 7 and 15 s after a connection's start.
    let event = tokio::time::timeout(Duration::from_secs(30), worker.receive()).await;
    assert!(
        !matches!(event, Ok(NetworkEvent::Disconnected(_))),
        "a working connection was closed"
    );
    set_record(names[1], &second);
    wait_for_peers(&mut worker, &[&first, &second]).await;
}

#[tokio::test]
async fn a_rotation_of_three_addresses_closes_no_connection() {
    let names = ["rotated-first:1", "rotated-second:1", "rotated-third:1"];
    let (first, _) = bind_node(Role::Scheduler, &[]).await;
    let (second, _) = bind_node(Role::Scheduler, &[]).await;
    let (third, _) = bind_node(Role::Scheduler, &[]).await;
    let set_records = |schedulers: [&Endpoint; 3]| {
        (names.into_iter().zip(schedulers)).for_each(|(name, node)| set_record(name, node));
    };
    set_records([&second, &third, &first]);
    let (mut worker, _) = bind_node(Role::Decode, &names).await;
    wait_for_peers(&mut worker, &[&second, &third, &first]).await;
    set_records([&first, &second, &third]);
    let expected = [&first, &second, &third].map(|scheduler| Some(scheduler.get_info().id));
    while (worker.list_schedulers().into_iter())
        .map(|(_, peer)| peer)
        .ne(expected)
    {
        let event = tokio::time::timeout(Duration::from_secs(60), worker.receive()).await;
        assert!(
            !matches!(event.unwrap(), NetworkEvent::Disconnected(_)),
            "a working connection was closed"
        );
    }
}

#[tokio::test]
async fn a_periodic_lookup_keeps_the_connection_if_no_other_dialer_uses_the_new_address() {
    let (scheduler, _) = bind_node(Role::Scheduler, &[]).await;
    let (unlisted, _) = bind_node(Role::Scheduler, &[]).await;
    set_record("rotating:1", &scheduler);
    let (mut worker, _) = bind_node(Role::Decode, &["rotating:1"]).await;
    wait_for_peers(&mut worker, &[&scheduler]).await;
    set_record("rotating:1", &unlisted);
    let event = tokio::time::timeout(Duration::from_millis(1500), worker.receive()).await;
    assert!(event.is_err(), "{event:?}");
}
