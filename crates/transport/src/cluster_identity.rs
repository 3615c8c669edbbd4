//! Decides whether a dialed node belongs to the dialer's cluster, since an address can lead to another
//! cluster's node. See `journal/cluster-identity.md`.
//!
//! Two nodes are of one cluster if they have the same deletion log, or mostly the same list of schedulers.
//! The list covers the nodes that have no log yet, and a cluster whose log was lost and created again.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use kvfleet_protocol::{ClusterId, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// The default of `--schedulers`.
const DEFAULT_ADDRESS: &str = "127.0.0.1:7000";

/// What a listener tells a dialer about its cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterIdentity {
    log: Option<ClusterId>,
    /// Of the listed addresses as they are written. A stale DNS record changes only what they resolve to.
    address_hashes: BTreeSet<u64>,
    /// A scheduler without a data directory never gets a log, so its lack of one does not show that it is new.
    #[serde(default)]
    can_save_log: bool,
}

fn hash_address(address: &str) -> u64 {
    XxHash3_64::oneshot(address.to_ascii_lowercase().as_bytes())
}

impl ClusterIdentity {
    /// `default_log` applies if this identity is from before the creation of the log.
    fn is_same_cluster(&self, default_log: Option<ClusterId>, other: &Self) -> bool {
        let logs = self.log.or(default_log).zip(other.log);
        let (hashes, other_hashes) = (&self.address_hashes, &other.address_hashes);
        // One list may extend the other during a change of schedulers. That does not explain two logs.
        let address_count = match logs {
            Some((log, other_log)) if log == other_log => return true,
            Some(_) => hashes.len().max(other_hashes.len()),
            // A cluster with one scheduler may have taken over one of several addresses.
            None if 2 * other_hashes.len() < hashes.len() => return false,
            None => hashes.len().min(other_hashes.len()),
        };
        2 * hashes.intersection(other_hashes).count() > address_count
    }
}

#[derive(Default)]
struct State {
    own: ClusterIdentity,
    /// The last accepted scheduler at each listed address. Its list differs from this node's if this
    /// node reaches it through a proxy or under another name.
    accepted: BTreeMap<u64, ClusterIdentity>,
    /// The last answer from each listed address that was judged by the majority.
    candidates: BTreeMap<u64, ClusterIdentity>,
    /// The listed address of this scheduler itself.
    own_address_hash: Option<u64>,
    /// A reload has removed the addresses of all accepted schedulers, so `own.log` may have been lost.
    are_schedulers_replaced: bool,
}

impl State {
    fn is_known_cluster(&self, peer: &ClusterIdentity) -> bool {
        (self.accepted.values().chain([&self.own]))
            .any(|known| known.is_same_cluster(self.own.log, peer))
    }

    /// Returns whether this node's list extends that of `peer` by schedulers that have answered with an empty disk.
    /// No cluster with a log then competes with that of `peer`, however short its list is.
    fn is_list_extension(&self, peer: &ClusterIdentity) -> bool {
        let (hashes, peer_hashes) = (&self.own.address_hashes, &peer.address_hashes);
        let has_no_log = |hash: &u64| {
            self.own_address_hash == Some(*hash)
                || (self.accepted.get(hash))
                    .is_some_and(|known| known.can_save_log && known.log.is_none())
        };
        self.own.log.is_none()
            && peer.log.is_some()
            && peer_hashes.is_subset(hashes)
            && hashes.difference(peer_hashes).all(has_no_log)
    }

    /// Schedulers that share neither a log nor a list are no evidence against another such scheduler.
    /// Refusing it would let the order of the answers decide which schedulers each node connects to.
    fn has_evidence(&self) -> bool {
        let Some(first) = self.accepted.values().next() else {
            return self.own.log.is_some() && !self.are_schedulers_replaced;
        };
        self.own.log.is_some()
            || (self.accepted.values()).all(|known| known.is_same_cluster(None, first))
    }

    /// A node without any evidence joins the cluster to which most of its addresses lead.
    fn accept_by_majority(&mut self, address_hash: u64, peer: &ClusterIdentity) -> bool {
        if self.has_evidence() {
            return false;
        }
        self.candidates.insert(address_hash, peer.clone());
        let mut agreeing = self.candidates.clone();
        agreeing.retain(|_, candidate| candidate.log == peer.log);
        let own_count = usize::from(self.own_address_hash.is_some());
        let has_majority = 2 * agreeing.len() + own_count > self.own.address_hashes.len();
        if has_majority {
            self.accepted.append(&mut agreeing);
        }
        has_majority
    }
}

/// A node's knowledge of its cluster.
pub(crate) struct ClusterGuard {
    /// A scheduler has the log on its disk. Other nodes learn its id from the schedulers.
    is_scheduler: bool,
    state: Mutex<State>,
}

impl ClusterGuard {
    pub fn new(is_scheduler: bool, log: Option<ClusterId>, addresses: &[String]) -> Self {
        let guard = Self {
            is_scheduler,
            state: Mutex::default(),
        };
        guard.set_log(log);
        guard.set_addresses(addresses);
        guard
    }

    /// This node is a scheduler with a data directory.
    pub fn enable_log(&self) {
        self.state.lock().own.can_save_log = true;
    }

    pub fn get_identity(&self) -> ClusterIdentity {
        self.state.lock().own.clone()
    }

    /// `None` keeps the known log.
    pub fn set_log(&self, log: Option<ClusterId>) {
        let own = &mut self.state.lock().own;
        own.log = log.or(own.log);
    }

    pub fn set_addresses(&self, addresses: &[String]) {
        let hashes = BTreeSet::from_iter(addresses.iter().map(|address| hash_address(address)));
        let state = &mut *self.state.lock();
        let had_schedulers = !state.accepted.is_empty();
        for identities in [&mut state.accepted, &mut state.candidates] {
            identities.retain(|hash, _| hashes.contains(hash));
        }
        if had_schedulers && state.accepted.is_empty() && !self.is_scheduler {
            state.are_schedulers_replaced = true;
        }
        state
            .own_address_hash
            .take_if(|hash| !hashes.contains(hash));
        state.own.address_hashes = hashes;
    }

    /// The listed `address` has led to this process.
    pub fn record_own_address(&self, address: &str) {
        self.state.lock().own_address_hash = Some(hash_address(address));
    }

    /// Checks the scheduler `id`, which has answered at the listed `address`.
    pub fn check_scheduler(
        &self,
        address: &str,
        id: NodeId,
        peer: &ClusterIdentity,
    ) -> io::Result<()> {
        let (address_hash, state) = (hash_address(address), &mut *self.state.lock());
        // A scheduler without a data directory needs no list, so it may have the default one.
        let is_without_list = peer.address_hashes.is_empty()
            || (peer.log.is_none()
                && peer.address_hashes == [hash_address(DEFAULT_ADDRESS)].into()
                && id.to_string() == address);
        if is_without_list {
            return Ok(());
        }
        if !state.is_known_cluster(peer)
            && !state.is_list_extension(peer)
            && !state.accept_by_majority(address_hash, peer)
        {
            return Err(create_refusal());
        }
        state.accepted.insert(address_hash, peer.clone());
        if !self.is_scheduler {
            state.own.log = peer.log.or(state.own.log);
        }
        Ok(())
    }

    /// A worker has the id of its cluster's log from its first handshake with a scheduler on.
    pub fn check_worker(&self, peer: &ClusterIdentity) -> io::Result<()> {
        let state = self.state.lock();
        let are_logs_absent = state.own.log.or(peer.log).is_none();
        match are_logs_absent || state.is_known_cluster(peer) {
            true => Ok(()),
            false => Err(create_refusal()),
        }
    }
}

fn create_refusal() -> io::Error {
    let message = "the peer is of another cluster: it has neither this node's deletion log nor its \
                   list of schedulers (scheduler.addresses or --schedulers)";
    io::Error::new(io::ErrorKind::PermissionDenied, message)
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    fn create_guard(is_scheduler: bool, log: Option<u64>, addresses: &str) -> ClusterGuard {
        let addresses = Vec::from_iter(addresses.split(' ').map(String::from));
        ClusterGuard::new(is_scheduler, log.map(ClusterId), &addresses)
    }

    /// Returns whether `guard` accepts, at `address`, a scheduler with `log` and `addresses`.
    fn is_accepted(guard: &ClusterGuard, address: &str, log: Option<u64>, addresses: &str) -> bool {
        let peer = create_guard(true, log, addresses);
        peer.enable_log();
        let peer = peer.get_identity();
        let id = SocketAddr::from(([127, 0, 0, 1], 1)).into();
        guard.check_scheduler(address, id, &peer).is_ok()
    }

    #[test]
    fn another_cluster_is_refused_with_or_without_a_log_on_either_side() {
        assert!(!is_accepted(
            &create_guard(false, None, "a0 a1 a2"),
            "a0",
            Some(2),
            "a0"
        ));
        for (own_log, peer_log) in [(Some(1), Some(2)), (None, Some(2)), (Some(1), None)] {
            // In the second list, the other cluster has taken over the address itself.
            for addresses in ["b0 b1 b2", "a0 b1 b2"] {
                let guard = create_guard(false, own_log, "a0 a1 a2");
                assert!(!is_accepted(&guard, "a0", peer_log, addresses));
                assert!(is_accepted(&guard, "a1", Some(1), "a0 a1 a2"));
                assert!(!is_accepted(&guard, "a0", peer_log, addresses));
                assert!(!is_accepted(&guard, "a2", peer_log, addresses));
            }
        }
    }

    #[test]
    fn a_new_cluster_with_one_scheduler_is_refused_at_one_of_three_addresses() {
        let address = "127.0.0.1:1";
        for is_scheduler in [false, true] {
            let guard = create_guard(is_scheduler, Some(1), &format!("{address} a1 a2"));
            assert!(!is_accepted(&guard, address, None, address));
            assert!(!is_accepted(&guard, address, None, "b0"));
            assert!(is_accepted(&guard, address, None, DEFAULT_ADDRESS));
        }
    }

    #[test]
    fn new_nodes_join_the_only_scheduler_once_the_added_ones_have_answered_without_a_log() {
        for is_scheduler in [false, true] {
            let guard = create_guard(is_scheduler, None, "a0 a1 a2");
            match is_scheduler {
                true => guard.record_own_address("a1"),
                false => assert!(is_accepted(&guard, "a1", None, "a0 a1 a2")),
            }
            assert!(!is_accepted(&guard, "a0", Some(1), "a0"));
            assert!(is_accepted(&guard, "a2", None, "a0 a1 a2"));
            assert!(!is_accepted(&guard, "a0", Some(2), "b0"));
            assert!(is_accepted(&guard, "a0", Some(1), "a0"));
        }
    }

    #[test]
    fn a_cluster_without_data_directories_refuses_a_single_scheduler_with_a_log() {
        let guard = create_guard(false, None, "a0 a1 a2");
        let peer = create_guard(true, None, "a0 a1 a2").get_identity();
        for address in ["a1", "a2"] {
            let id = SocketAddr::from(([127, 0, 0, 1], 1)).into();
            guard.check_scheduler(address, id, &peer).unwrap();
        }
        assert!(!is_accepted(&guard, "a0", Some(2), "a0"));
    }

    #[test]
    #[should_panic(expected = "the only scheduler is refused")]
    fn known_issue_a_new_node_joins_the_only_scheduler_while_an_added_one_is_absent() {
        let guard = create_guard(false, None, "a0 a1 a2");
        assert!(is_accepted(&guard, "a1", None, "a0 a1 a2"));
        assert!(
            is_accepted(&guard, "a0", Some(1), "a0"),
            "the only scheduler is refused"
        );
    }

    #[test]
    fn a_node_behind_proxies_accepts_a_new_log_after_a_reload_replaces_every_address() {
        let guard = create_guard(false, Some(1), "p0 p1 p2");
        assert!(is_accepted(&guard, "p0", Some(1), "a0 a1 a2"));
        guard.set_addresses(&["q0", "q1", "q2"].map(String::from));
        assert!(!is_accepted(&guard, "q0", Some(2), "b0 b1 b2"));
        assert!(is_accepted(&guard, "q1", Some(2), "b0 b1 b2"));
        assert!(!is_accepted(&guard, "q2", Some(3), "c0 c1 c2"));
    }

    #[test]
    #[should_panic(expected = "another cluster is accepted")]
    fn known_issue_a_starting_node_with_one_address_refuses_another_cluster() {
        let guard = create_guard(false, None, "a0");
        assert!(
            !is_accepted(&guard, "a0", Some(2), "b0"),
            "another cluster is accepted"
        );
    }

    #[test]
    fn an_empty_disk_a_new_log_and_a_changed_list_are_the_same_cluster() {
        let guard = create_guard(true, Some(1), "a0 a1 a2");
        assert!(is_accepted(&guard, "a1", None, "A0 A1 A2"));
        assert!(is_accepted(&guard, "a1", Some(2), "a0 a1 a2"));
        assert!(is_accepted(&guard, "a1", None, "a0 a1 a2 a3"));
        assert!(is_accepted(&guard, "a1", Some(1), "c1"));
    }

    #[test]
    fn a_node_behind_proxies_joins_the_cluster_of_most_of_its_addresses() {
        let guard = create_guard(false, None, "p0 p1 p2");
        assert!(!is_accepted(&guard, "p0", Some(2), "b0 b1 b2"));
        assert!(!is_accepted(&guard, "p1", Some(1), "a0 a1 a2"));
        assert!(is_accepted(&guard, "p2", Some(1), "a0 a1 a2"));
        assert!(!is_accepted(&guard, "p0", Some(2), "b0 b1 b2"));
        assert!(is_accepted(&guard, "p0", None, "a0 a1 a2"));
    }

    #[test]
    fn new_schedulers_that_reach_each_other_through_proxies_form_a_cluster() {
        let guard = create_guard(true, None, "a0 p1 p2");
        guard.record_own_address("a0");
        assert!(!is_accepted(&guard, "p1", None, "q0 a1 q2"));
        assert!(is_accepted(&guard, "p2", None, "r0 r1 a2"));
        assert!(is_accepted(&guard, "p1", None, "q0 a1 q2"));
    }

    #[test]
    fn schedulers_without_a_log_or_a_common_list_are_all_accepted_in_any_order() {
        for addresses in [["a0", "a1", "a2"], ["a1", "a2", "a0"], ["a2", "a0", "a1"]] {
            let guard = create_guard(false, None, "a0 a1 a2");
            let accept_all =
                || addresses.map(|address| is_accepted(&guard, address, None, address));
            assert_eq!(accept_all(), [false, true, true]);
            assert_eq!(accept_all(), [true; 3]);
            assert!(!is_accepted(&guard, "a0", Some(2), "b0"));
        }
    }

    #[test]
    fn a_common_list_or_a_log_excludes_a_later_scheduler_without_a_log() {
        let guard = create_guard(false, None, "p0 p1 p2");
        assert!(!is_accepted(&guard, "p0", None, "a0 a1 a2"));
        assert!(is_accepted(&guard, "p1", None, "a0 a1 a2"));
        assert!(!is_accepted(&guard, "p2", None, "b0"));

        let guard = create_guard(false, None, "p0 p1 p2");
        assert!(!is_accepted(&guard, "p0", None, "a0 q1 q2"));
        assert!(is_accepted(&guard, "p1", None, "r0 a1 r2"));
        guard.set_log(Some(ClusterId(1)));
        assert!(!is_accepted(&guard, "p2", None, "b0"));
    }

    #[test]
    fn a_gateway_refuses_the_worker_of_another_cluster() {
        let gateway = create_guard(false, Some(1), "a0 a1 a2");
        for (log, addresses, expected) in [
            (Some(1), "p0 p1 p2", true),
            (None, "a0 a1 a2", true),
            (Some(2), "b0 b1 b2", false),
            (None, "b0 b1 b2", false),
        ] {
            let worker = create_guard(false, log, addresses).get_identity();
            assert_eq!(gateway.check_worker(&worker).is_ok(), expected);
        }
    }
}
