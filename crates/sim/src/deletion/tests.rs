//! A partition that lasts while a document is deleted and requested again.

use kvfleet_gateway::requests::DeletionOutcome;

use super::requests::Requests;
use super::*;
use crate::network::Partition;

fn run_for_seconds(cluster: &mut Cluster, seconds: u64) {
    let end = cluster.now + Duration::from_secs(seconds);
    cluster.dispatch_ready_inputs();
    cluster.run_events(end);
    cluster.now = end;
}

/// Cuts one scheduler, one gateway and the workers off from the majority, and deletes through the
/// other gateway. Fails if a later request through the first gateway hits a deleted block.
fn check_hits_after_202(reaches_workers: bool) -> anyhow::Result<()> {
    let topology = Topology {
        schedulers: 3,
        gateways: 2,
        prefill_workers: 1,
        decode_workers: 1,
        elastic_workers: 0,
        locations: Default::default(),
    };
    let mut cluster = create_cluster(Scenario::new(
        Config::default(),
        WorkloadOptions::default(),
        topology,
    ))?;
    let (mut requests, mut random) = (Requests::default(), Xoshiro256PlusPlus::seed_from_u64(0));
    let (scope, deleting_gateway, cut_off_gateway) = (CacheScope::new("a", None), 3, 4);
    let nodes = 0..topology.get_node_count();
    nodes.clone().for_each(|node| cluster.restart_node(node));
    run_for_seconds(&mut cluster, 3);
    requests.submit_request(&mut cluster, cut_off_gateway, scope, &mut random);
    run_for_seconds(&mut cluster, 15);
    ensure!(requests.check_responses(&mut cluster)? == 1);

    let mut separate_nodes = |left: &[usize], right: &[usize]| {
        let [left, right] = [left, right]
            .map(|side| Vec::from_iter(nodes.clone().map(|node| side.contains(&node))));
        for (senders, receivers) in [(left.clone(), right.clone()), (right, left)] {
            cluster.faults.partitions.push(Partition {
                fault_index: 0,
                senders,
                receivers,
            });
        }
    };
    separate_nodes(&[1, 2], &[0, 4, 5, 6]);
    separate_nodes(
        &[deleting_gateway],
        if reaches_workers { &[0] } else { &[0, 5, 6] },
    );
    cluster.dispatch_input(deleting_gateway, Input::Delete(scope));
    run_for_seconds(&mut cluster, 15);
    ensure!(matches!(
        cluster.deletions[0].1,
        Some(DeletionOutcome::Accepted(_))
    ));
    requests.record_deletion(cluster.now, 0);
    for _ in 0..20 {
        requests.submit_request(&mut cluster, cut_off_gateway, scope, &mut random);
        run_for_seconds(&mut cluster, 15);
        ensure!(requests.check_responses(&mut cluster)? == 1);
    }
    Ok(())
}

#[test]
fn workers_that_reach_the_deleting_gateway_serve_no_deleted_block() {
    check_hits_after_202(true).unwrap();
}

/// A known issue: see README.md. Nodes that reach no node with the deletion cannot tell that there is one.
#[test]
#[should_panic(expected = "tokens of a deleted request")]
fn nodes_that_are_cut_off_together_serve_no_deleted_block() {
    check_hits_after_202(false).unwrap();
}

#[test]
fn a_restarted_gateway_hits_after_a_restore_of_all_other_nodes() {
    let topology = Topology {
        schedulers: 1,
        gateways: 1,
        prefill_workers: 1,
        decode_workers: 1,
        elastic_workers: 0,
        locations: Default::default(),
    };
    let scenario = Scenario::new(Config::default(), WorkloadOptions::default(), topology);
    let (mut cluster, gateway) = (create_cluster(scenario).unwrap(), 1);
    let mut run = DeletionRun {
        checker: Checker::new(&cluster),
        faults: Faults::new(&mut cluster, 0, WEIGHTED_ACTIONS),
        cluster,
        random: Xoshiro256PlusPlus::seed_from_u64(0),
    };
    run.recover().unwrap();
    let cluster = &mut run.cluster;
    let backups = [0, 2, 3].map(|node| {
        let host = cluster.get_node(node);
        (node, host.drives.clone(), host.saved_log.clone())
    });
    cluster.dispatch_input(gateway, Input::Delete(CacheScope::new("a", None)));
    run_for_seconds(cluster, 3);
    for (node, disk, saved_log) in backups {
        cluster.stop_node(node);
        let host = cluster.get_node_mut(node);
        (host.drives, host.saved_log) = (disk, saved_log);
        cluster.restart_node(node);
    }
    run_for_seconds(cluster, 10);
    cluster.restart_node(gateway);
    run.checker.is_log_lost = true;
    run.check_caching().unwrap();
}
