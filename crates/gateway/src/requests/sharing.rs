//! Keeps the schedulers' bookings current: confirms them, shares them with the standbys and cancels
//! them.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{Message, NetworkCommand, NodeId, Plan, Timestamp};

use super::RequestManager;

/// The least time between two batches of shared plans. A packet for each plan would cost the gateway
/// and each standby more than booking it. See `journal/gateway-cpu-and-memory.md`.
const SHARE_INTERVAL: Duration = Duration::from_millis(20);

impl<C> RequestManager<C> {
    /// Confirms the booking and shares it with the standbys. A silent standby is skipped: it
    /// would only read a backlog of old plans, and the workers' reports restore its state.
    pub(super) fn announce_plan(&mut self, now: Timestamp, slot: usize, plan: &Arc<Plan>) {
        let Some(placement) = &mut self.requests[slot].placement else {
            return;
        };
        for link in self.schedulers.iter_mut() {
            if placement.booking_schedulers.contains(&link.id) {
                let message = Message::PlanAdmitted(placement.plan_request.attempt);
                let command = NetworkCommand::Send(link.id, message);
                self.outputs.push_back(command.into());
            } else if !link.is_silent(now) {
                placement.booking_schedulers.push(link.id);
                let message = Message::PlanShared(placement.plan_request.clone(), plan.clone());
                link.unsent_plans.push(message);
                self.has_unsent_plans = true;
            }
        }
        self.share_due_plans(now);
    }

    pub(super) fn share_due_plans(&mut self, now: Timestamp) {
        if now >= self.next_share_at && take(&mut self.has_unsent_plans) {
            self.next_share_at = now + SHARE_INTERVAL;
            for link in self.schedulers.iter_mut() {
                for message in link.unsent_plans.drain(..) {
                    let command = NetworkCommand::Send(link.id, message);
                    self.outputs.push_back(command.into());
                }
            }
        }
    }

    pub(super) fn cancel_bookings(&mut self, slot: usize) {
        let request = &mut self.requests[slot];
        let attempt = request.attempt;
        if let Some(placement) = &mut request.placement {
            for scheduler in take(&mut placement.booking_schedulers) {
                self.send_to_scheduler(scheduler, Message::PlanCancelled(attempt));
            }
        }
    }

    /// Unsent plans go first, so that a scheduler knows them when it plans or cancels.
    pub(super) fn send_to_scheduler(&mut self, scheduler: NodeId, message: Message) {
        let link = self.schedulers.get_mut(scheduler);
        let plans = link.map(|link| take(&mut link.unsent_plans));
        for message in plans.into_iter().flatten().chain([message]) {
            self.push_command(NetworkCommand::Send(scheduler, message));
        }
    }
}
