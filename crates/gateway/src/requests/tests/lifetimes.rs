//! The lifetime that a response reports.

use kvfleet_protocol::CacheLifetime;

use super::*;

#[test]
fn a_grant_omits_the_copies_that_no_scheduler_may_have_ordered() {
    for (lost_scheduler_count, expected_block_count) in [(0, 8), (1, 8), (3, 5)] {
        let mut harness = Harness::new();
        harness.submit(REQUEST);
        let (attempt, mut plan) = (get_attempt(1), harness.create_plan(0));
        plan.history.lifetime = Some(CacheLifetime {
            block_count: 8,
            duration: Duration::from_secs(300),
        });
        plan.lifetime_copies.push((get_prefill(1), 5..8));
        harness.deliver_plan(0, attempt, plan);
        for worker in [get_prefill(0), get_decode(0)] {
            harness.receive(worker, Message::ReserveReply(attempt, Ok(())));
        }
        for rank in 0..lost_scheduler_count {
            harness.handle_event(NetworkEvent::Disconnected(get_scheduler(rank)));
        }
        let message = Message::PrefillFinished {
            attempt,
            computed_tokens: 100,
        };
        harness.receive(get_prefill(0), message);
        let requests = &harness.manager.requests;
        let slot = requests
            .find_attempt(attempt, Phase::Streaming)
            .or(requests.find_attempt(attempt, Phase::Prefilling));
        let granted = requests[slot.unwrap()].get_granted_lifetime().unwrap();
        assert_eq!(granted.tokens, expected_block_count * 512);
    }
}
