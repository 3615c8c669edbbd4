//! The sending side: the most urgent flow that has bytes and a grant goes next.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{FlowDemand, FlowGrant, FlowId, FlowOpening, NodeId, Timestamp};

use super::flow_queue::FlowQueue;
use super::window::{LinkSettings, Window};
use crate::priority::Priority;

pub(crate) enum EgressAction<S> {
    /// The stream sends its bytes before `end_offset`.
    Send {
        stream: S,
        end_offset: u64,
    },
    Announce(NodeId, FlowDemand),
}

/// Byte counts are from the start of the flow.
struct Flow<S> {
    stream: S,
    reader: NodeId,
    ready_bytes: u64,
    sent_bytes: u64,
    received_bytes: u64,
    granted_bytes: u64,
    // What the reader was last told.
    announced_ready_bytes: u64,
    announced_window_bytes: u64,
    last_sent_at: Timestamp,
}

impl<S> Flow<S> {
    fn count_sendable_bytes(&self, window: &Window) -> u64 {
        let limit = (self.granted_bytes).min(self.received_bytes + window.get_flow_bytes());
        (limit.saturating_sub(self.sent_bytes))
            .next_multiple_of(window.get_unit_bytes())
            .min(self.ready_bytes - self.sent_bytes)
    }

    /// Returns whether the reader's grants would change if it knew the flow's state.
    fn needs_announcement(&self, window_bytes: u64, slice_bytes: u64) -> bool {
        let is_announced =
            self.announced_window_bytes > 0 && self.announced_ready_bytes > self.sent_bytes;
        match window_bytes {
            0 => is_announced,
            _ => {
                self.ready_bytes > self.granted_bytes
                    && (!is_announced
                        || window_bytes.abs_diff(self.announced_window_bytes) > slice_bytes
                        || (self.ready_bytes > self.announced_ready_bytes
                            && self.announced_ready_bytes < self.sent_bytes + 2 * window_bytes))
            }
        }
    }

    fn announce_demand(
        &mut self,
        now: Timestamp,
        flow: FlowId,
        window_bytes: u64,
    ) -> EgressAction<S> {
        (self.announced_ready_bytes, self.announced_window_bytes) =
            (self.ready_bytes, window_bytes);
        self.last_sent_at = now;
        let demand = FlowDemand {
            flow,
            sent_bytes: self.sent_bytes,
            ready_bytes: self.ready_bytes,
            window_bytes,
        };
        EgressAction::Announce(self.reader, demand)
    }
}

/// `S` names the stream whose bytes a flow carries.
pub(crate) struct Egress<S> {
    window: Window,
    flows: FlowQueue<Flow<S>>,
    /// When `schedule_flows` next has work.
    schedule_at: Timestamp,
    actions: VecDeque<EgressAction<S>>,
}

impl<S: Copy> Egress<S> {
    pub fn new(settings: LinkSettings) -> Self {
        Self {
            window: Window::new(settings),
            flows: FlowQueue::new(),
            schedule_at: Timestamp::MAX,
            actions: VecDeque::new(),
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.window.get_rate()
    }

    /// Returns false if a flow with that id is open, as when a reader repeats its request.
    pub fn open_flow(
        &mut self,
        now: Timestamp,
        stream: S,
        opening: FlowOpening,
        priority: Priority,
    ) -> bool {
        if self.flows.get_mut(opening.flow).is_some() {
            return false;
        }
        let flow = Flow {
            stream,
            reader: opening.reader,
            ready_bytes: 0,
            sent_bytes: 0,
            received_bytes: 0,
            granted_bytes: opening.granted_bytes,
            announced_ready_bytes: 0,
            announced_window_bytes: 0,
            last_sent_at: now,
        };
        self.flows.insert(opening.flow, priority, flow);
        true
    }

    /// The bytes in flight of a flow that `is_finished` stay in the window until they are acknowledged.
    pub fn close_flow(&mut self, id: FlowId, is_finished: bool) {
        self.flows.remove(id);
        if !is_finished {
            self.window.cancel_bytes(id, 0);
        }
        self.request_scheduling();
    }

    /// The flow has `ready_bytes` to send in all, so far.
    pub fn set_ready_bytes(&mut self, id: FlowId, ready_bytes: u64) {
        if let Some(flow) = self.flows.get_mut(id)
            && std::mem::replace(&mut flow.ready_bytes, ready_bytes) != ready_bytes
        {
            self.request_scheduling();
        }
    }

    /// Returns the flow's stream if it is open.
    pub fn handle_grant(&mut self, now: Timestamp, grant: FlowGrant) -> Option<S> {
        (self.window).deliver_bytes(now, grant.flow, grant.received_bytes);
        self.request_scheduling();
        let flow = self.flows.get_mut(grant.flow)?;
        flow.received_bytes = (grant.received_bytes).clamp(flow.received_bytes, flow.ready_bytes);
        flow.granted_bytes = grant.granted_bytes;
        if flow.received_bytes > flow.sent_bytes {
            // A driver that cannot divide a block has sent all of it.
            flow.sent_bytes = flow.received_bytes;
            let (stream, end_offset) = (flow.stream, flow.sent_bytes);
            (self.actions).push_back(EgressAction::Send { stream, end_offset });
        }
        Some(flow.stream)
    }

    /// Repeats the demand of each flow that has waited for `get_interval`. Its reader answers, so
    /// both ends know that the other is alive, and a message that a connection lost is replaced.
    pub fn run_tick(
        &mut self,
        now: Timestamp,
        lateness: Duration,
        get_interval: impl Fn(Priority) -> Duration,
    ) {
        self.window.run_tick(now, lateness);
        for (id, priority, flow) in self.flows.iter_mut() {
            if flow.sent_bytes < flow.ready_bytes
                && now - flow.last_sent_at >= get_interval(priority)
            {
                let action = flow.announce_demand(now, id, flow.announced_window_bytes);
                self.actions.push_back(action);
            }
        }
    }

    #[inline]
    pub fn poll_timeout(&self) -> Timestamp {
        self.schedule_at
    }

    #[inline]
    pub fn poll_action(&mut self, now: Timestamp) -> Option<EgressAction<S>> {
        if now >= self.schedule_at {
            self.schedule_flows(now);
        }
        self.actions.pop_front()
    }

    fn request_scheduling(&mut self) {
        if self.flows.len() > 0 {
            self.schedule_at = Timestamp::ZERO;
        }
    }

    /// Sends what the window allows. A grant that is not used at once wastes its reader's link. So a
    /// flow withdraws its demand while a more urgent one could send, and announces none while a more
    /// urgent one has just sent.
    fn schedule_flows(&mut self, now: Timestamp) {
        let window = &mut self.window;
        let slice_bytes = window.get_slice_bytes();
        let (mut is_preempted, mut is_deferred) = (false, false);
        let mut urgent_window_bytes = 0;
        let slice_time = window.compute_paced_time(slice_bytes);
        let (mut issued_bytes, mut has_backlog) = ([0; 2], false);
        for (id, priority, flow) in self.flows.iter_mut() {
            if flow.sent_bytes == flow.ready_bytes {
                continue;
            }
            let flow_window = if is_preempted {
                0
            } else {
                window.get_flow_bytes()
            };
            let can_send =
                flow.count_sendable_bytes(window) > 0 && window.count_free_bytes(now) > 0;
            if (is_preempted || !is_deferred || can_send)
                && flow.needs_announcement(flow_window, slice_bytes)
            {
                (self.actions).push_back(flow.announce_demand(now, id, flow_window));
                if is_preempted {
                    flow.granted_bytes = flow
                        .granted_bytes
                        .min(flow.sent_bytes + window.get_advance_bytes());
                }
            }
            while let sendable_bytes @ 1.. = flow.count_sendable_bytes(window)
                && let free_bytes @ 1.. = window.count_free_bytes(now)
            {
                // Where no later byte waits for an acknowledgement, one message is enough.
                let is_last = flow.sent_bytes + sendable_bytes == flow.ready_bytes;
                let byte_count = match is_last && sendable_bytes <= free_bytes {
                    true => sendable_bytes,
                    false => sendable_bytes.min(slice_bytes),
                };
                let (stream, end_offset) = (flow.stream, flow.sent_bytes + byte_count);
                window.issue_bytes(now, (id, flow.reader), flow.sent_bytes..end_offset, true);
                (flow.sent_bytes, flow.last_sent_at) = (end_offset, now);
                issued_bytes[usize::from(priority.is_background)] += byte_count;
                (self.actions).push_back(EgressAction::Send { stream, end_offset });
            }
            let unsent_bytes = flow.ready_bytes - flow.sent_bytes;
            if unsent_bytes > slice_bytes {
                urgent_window_bytes += window.get_flow_bytes();
            }
            // Flows whose own windows cannot fill the link leave the rest of it to later ones.
            if unsent_bytes > slice_bytes && urgent_window_bytes >= window.get_byte_count() {
                is_preempted |= flow.count_sendable_bytes(window) > 0;
                is_deferred |= now < flow.last_sent_at + slice_time;
            }
            has_backlog |= unsent_bytes > 0;
        }
        (self.flows).record_bytes(issued_bytes, window.get_byte_count());
        self.schedule_at = match has_backlog {
            true if is_deferred && !is_preempted => {
                window.find_next_release(now).min(now + slice_time)
            }
            true => window.find_next_release(now),
            false => Timestamp::MAX,
        };
    }
}
