//! The outcomes that a gateway reports to the schedulers, for their live page.

use std::time::Duration;

use kvfleet_protocol::{Message, NetworkCommand, Timestamp};

use super::{QueuedEvent, RequestManager};

const SUMMARY_INTERVAL: Duration = Duration::from_secs(1);
/// A request with a longer gap between two chunks is not good.
const MAX_GOOD_GAP: Duration = Duration::from_millis(250);

impl<C> RequestManager<C> {
    pub(super) fn record_outcome(&mut self, now: Timestamp, slot: usize, event: &QueuedEvent) {
        match event {
            QueuedEvent::Refused(_) => self.summary.refused_count += 1,
            QueuedEvent::Failed(_) => self.summary.failed_count += 1,
            QueuedEvent::Completed(..) => {
                let request = &self.requests[slot];
                let first_token_after = request.first_token_at - request.submission.arrived_at;
                let interval_count = request.output.len() as u32 - 1;
                let is_good = first_token_after <= self.config.first_token_target
                    && now - request.first_token_at
                        <= self.config.token_interval_target * interval_count
                    && Duration::from_nanos(request.max_token_gap) <= MAX_GOOD_GAP;
                let prompt_tokens = request.submission.prompt.get_token_count(self.block_tokens);
                self.summary.record_first_token(first_token_after);
                self.summary.record_completion(
                    prompt_tokens,
                    request.get_cached_tokens(self.block_tokens),
                    is_good,
                );
            }
            _ => return,
        }
        self.summary_due_at.get_or_insert(now + SUMMARY_INTERVAL);
    }

    pub(super) fn send_summary(&mut self, now: Timestamp) {
        let summary = std::mem::take(&mut self.summary);
        for link in self.schedulers.iter().filter(|link| !link.is_silent(now)) {
            let message = Message::TrafficSummary(Box::new(summary));
            self.outputs
                .push_back(NetworkCommand::Send(link.id, message).into());
        }
    }
}
