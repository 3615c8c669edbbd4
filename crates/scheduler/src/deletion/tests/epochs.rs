//! A scheduler fences requests only by epochs that its followers can reach.

use kvfleet_protocol::LogBounds;

use super::*;

const SCOPE: CacheScope = CacheScope {
    tenant: kvfleet_protocol::TenantId(1),
    salt: 1,
};

impl Schedulers {
    /// Returns three schedulers, of which only the first has a deletion of `SCOPE`.
    fn start_with_unaccepted_record() -> Self {
        let mut schedulers = Self::start_confirmed(3);
        let request = DeletionMessage::Request(1, DeletionRequest::Delete(SCOPE));
        schedulers.send_message(GATEWAY, 0, request);
        schedulers
    }

    /// Tells the first scheduler that the gateway has received its records.
    fn send_gateway_bounds(&mut self, is_truncated: bool) {
        let storage = &self.services[0].replica.storage;
        let end = storage.get_log().get_version().clone();
        let start = if is_truncated {
            end.clone()
        } else {
            LogVersion::default()
        };
        let state = FollowerState {
            cluster: storage.get_state().get_cluster_id(),
            bounds: LogBounds { start, end },
            ..Default::default()
        };
        self.send_message(GATEWAY, 0, DeletionMessage::State(state));
    }

    fn has_record_in_view(&self, node: usize) -> bool {
        self.services[node].get_log_view().log.get_epoch(SCOPE) != 0
    }
}

#[test]
fn an_unaccepted_record_stops_fencing_until_it_is_known_to_be_accepted() {
    for is_majority_back in [true, false] {
        let mut schedulers = Schedulers::start_with_unaccepted_record();
        schedulers.services[0].handle_tick(Timestamp::ZERO + STATUS_DELAY);
        assert!(schedulers.has_record_in_view(0));
        let now = Timestamp::ZERO + 2 * STATUS_DELAY;
        schedulers.services[0].handle_tick(now);
        assert!(!schedulers.has_record_in_view(0));
        assert!(!schedulers.services[0].lacks_deletion(to_node_id(WORKER), SCOPE));

        if is_majority_back {
            schedulers.deliver_messages(|_, _| true);
        } else {
            schedulers.send_gateway_bounds(false);
            schedulers.services[0].handle_tick(now);
        }
        assert!(schedulers.has_record_in_view(0));
    }
}

#[test]
fn schedulers_drop_the_records_that_a_follower_has_dropped() {
    for is_truncated in [false, true] {
        let mut schedulers = Schedulers::start_with_unaccepted_record();
        schedulers.run_ticks();
        schedulers.send_gateway_bounds(is_truncated);
        schedulers.run_ticks();
        assert_eq!(
            [0, 1, 2].map(|node| schedulers.has_record_in_view(node)),
            [!is_truncated; 3]
        );
    }
}
