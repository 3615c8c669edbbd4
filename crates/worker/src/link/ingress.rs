//! The reading side: grants go to the most urgent flows whose holders can send.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_model::mix;
use kvfleet_protocol::{FlowDemand, FlowGrant, FlowId, FlowOpening, NodeId, Timestamp};

use super::flow_queue::FlowQueue;
use super::paths::{PathLimit, RemotePaths};
use super::window::{LinkSettings, Window};
use crate::priority::Priority;

/// A demand that comes this long after the flow's last grant is answered in any case.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(50);

/// Byte counts are from the start of the flow.
struct Flow<S> {
    stream: S,
    holder: NodeId,
    // From the holder's last demand.
    ready_bytes: u64,
    holder_window_bytes: u64,
    received_bytes: u64,
    /// The bytes before this are received or in the window.
    issued_bytes: u64,
    // What the holder was last told.
    acknowledged_bytes: u64,
    granted_bytes: u64,
    granted_at: Timestamp,
    needs_grant: bool,
}

impl<S> Flow<S> {
    fn create_grant(
        &mut self,
        now: Timestamp,
        flow: FlowId,
        granted_bytes: u64,
    ) -> (NodeId, FlowGrant) {
        (self.acknowledged_bytes, self.granted_bytes) = (self.received_bytes, granted_bytes);
        (self.granted_at, self.needs_grant) = (now, false);
        let grant = FlowGrant {
            flow,
            received_bytes: self.received_bytes,
            granted_bytes,
        };
        (self.holder, grant)
    }
}

/// Advance grants bypass the windows, so a flow on a shared `path` gets the least.
fn get_advance_bytes(window: &Window, path: Option<PathLimit>) -> u64 {
    match path {
        Some(_) => window.get_unit_bytes(),
        None => window.get_advance_bytes(),
    }
}

/// `S` names the stream whose bytes a flow carries.
///
/// A flow without announced bytes has an advance grant, which saves a round trip when its holder gets
/// some. That takes no part of the window, because the holder may wait for a prefill for seconds.
pub(crate) struct Ingress<S> {
    reader: NodeId,
    next_id: FlowId,
    window: Window,
    pub paths: RemotePaths,
    flows: FlowQueue<Flow<S>>,
    /// The priority of the most urgent flow that waits for the window.
    blocked_priority: Option<Priority>,
    /// The time of the last opening, and the advance grants of the flows that opened then.
    opening_grants: (Timestamp, u64),
    /// When `schedule_flows` next has work.
    schedule_at: Timestamp,
    grants: VecDeque<(NodeId, FlowGrant)>,
}

impl<S: Copy> Ingress<S> {
    /// `seed` makes the ids of its flows differ from other readers'.
    pub fn new(settings: LinkSettings, reader: NodeId, seed: u64) -> Self {
        Self {
            reader,
            next_id: mix(seed),
            window: Window::new(settings),
            paths: RemotePaths::default(),
            flows: FlowQueue::new(),
            blocked_priority: None,
            opening_grants: (Timestamp::ZERO, 0),
            schedule_at: Timestamp::MAX,
            grants: VecDeque::new(),
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.window.get_rate()
    }

    /// See [`LinkSettings::compute_queue_time`].
    pub fn compute_queue_time(&self) -> Duration {
        self.window.compute_queue_time()
    }

    /// See [`RemotePaths::estimate_throughput`].
    pub fn estimate_path_throughput(&self, holder: NodeId) -> Option<f64> {
        self.paths.estimate_throughput(holder, &self.window)
    }

    /// Returns the foreground bytes that holders have announced and that have not arrived, and the time
    /// that those from other domains need.
    pub fn measure_backlog(&mut self) -> (u64, Duration) {
        let (mut total_bytes, mut path_seconds) = (0_u64, 0.0);
        for (_, priority, flow) in self.flows.iter_mut() {
            if !priority.is_background && flow.holder_window_bytes > 0 {
                let byte_count = flow.ready_bytes.saturating_sub(flow.received_bytes);
                let rate = self.paths.estimate_throughput(flow.holder, &self.window);
                total_bytes = total_bytes.saturating_add(byte_count);
                path_seconds += rate.map_or(0.0, |rate| byte_count as f64 / rate);
            }
        }
        (
            total_bytes,
            Duration::from_nanos((1e9 * path_seconds) as u64),
        )
    }

    pub fn open_flow(
        &mut self,
        now: Timestamp,
        stream: S,
        holder: NodeId,
        priority: Priority,
    ) -> FlowOpening {
        // Flows that open together may all have bytes at once, so they share the free window.
        if self.opening_grants.0 != now {
            self.opening_grants = (now, 0);
        }
        let is_blocked = self.blocked_priority.is_some_and(|other| other <= priority)
            || self.opening_grants.1 >= self.window.count_free_bytes(now);
        let granted_bytes = match is_blocked {
            true => 0,
            false => {
                get_advance_bytes(&self.window, self.paths.compute_limit(holder, &self.window))
            }
        };
        self.opening_grants.1 += granted_bytes;
        let flow = Flow {
            stream,
            holder,
            ready_bytes: 0,
            holder_window_bytes: u64::MAX,
            received_bytes: 0,
            issued_bytes: 0,
            acknowledged_bytes: 0,
            granted_bytes,
            granted_at: now,
            needs_grant: false,
        };
        self.next_id = self.next_id.wrapping_add(1);
        self.flows.insert(self.next_id, priority, flow);
        FlowOpening {
            flow: self.next_id,
            reader: self.reader,
            granted_bytes,
        }
    }

    /// Acknowledges what has arrived, which frees the holder's window.
    pub fn close_flow(&mut self, id: FlowId) {
        if let Some(mut flow) = self.flows.remove(id) {
            if flow.received_bytes > flow.acknowledged_bytes {
                let grant = flow.create_grant(flow.granted_at, id, flow.received_bytes);
                self.grants.push_back(grant);
            }
            self.window.cancel_bytes(id, 0);
            self.schedule_at = Timestamp::ZERO;
        }
    }

    pub fn raise_priority(&mut self, id: FlowId, priority: Priority) {
        self.flows.raise_priority(id, priority);
    }

    /// Returns the flow's stream if it is open and the demand shows that it is alive.
    pub fn handle_demand(&mut self, now: Timestamp, demand: FlowDemand) -> Option<S> {
        let flow = self.flows.get_mut(demand.flow)?;
        // The bytes may use another connection than the repeated demands, and that one may be dead.
        let is_stalled = demand.sent_bytes > flow.received_bytes
            && (flow.ready_bytes, flow.holder_window_bytes)
                == (demand.ready_bytes, demand.window_bytes);
        (flow.ready_bytes, flow.holder_window_bytes) = (demand.ready_bytes, demand.window_bytes);
        flow.needs_grant |= now - flow.granted_at >= KEEPALIVE_INTERVAL;
        if demand.window_bytes == 0 {
            flow.issued_bytes = (demand.sent_bytes).clamp(flow.received_bytes, flow.issued_bytes);
            self.window.cancel_bytes(demand.flow, flow.issued_bytes);
            let path = self.paths.compute_limit(flow.holder, &self.window);
            flow.granted_bytes =
                (flow.granted_bytes).min(flow.issued_bytes + get_advance_bytes(&self.window, path));
        } else if let end_offset = demand.ready_bytes.min(flow.granted_bytes)
            && end_offset > flow.issued_bytes
        {
            let offsets = std::mem::replace(&mut flow.issued_bytes, end_offset)..end_offset;
            (self.window).issue_bytes(now, (demand.flow, flow.holder), offsets, false);
        }
        self.schedule_at = Timestamp::ZERO;
        (!is_stalled).then_some(flow.stream)
    }

    /// The flow has brought `received_bytes` in all, which with `is_reply_end` complete a reply.
    pub fn record_arrival(
        &mut self,
        now: Timestamp,
        id: FlowId,
        received_bytes: u64,
        is_reply_end: bool,
    ) {
        if let Some(flow) = self.flows.get_mut(id) {
            flow.received_bytes = flow.received_bytes.max(received_bytes);
            if flow.issued_bytes < received_bytes {
                let offsets =
                    std::mem::replace(&mut flow.issued_bytes, received_bytes)..received_bytes;
                (self.window).issue_bytes(now, (id, flow.holder), offsets, false);
            }
            flow.needs_grant |= is_reply_end && received_bytes > flow.acknowledged_bytes;
            if let Some(delivery) = self.window.deliver_bytes(now, id, received_bytes) {
                self.paths.record_delivery(delivery, &self.window);
            }
            self.schedule_at = Timestamp::ZERO;
        }
    }

    /// Acknowledges the parts of blocks that were too small for an acknowledgement of their own.
    pub fn run_tick(&mut self, now: Timestamp, lateness: Duration) {
        self.window.run_tick(now, lateness);
        for (.., flow) in self.flows.iter_mut() {
            if flow.received_bytes > flow.acknowledged_bytes {
                (flow.needs_grant, self.schedule_at) = (true, Timestamp::ZERO);
            }
        }
    }

    #[inline]
    pub fn poll_timeout(&self) -> Timestamp {
        self.schedule_at
    }

    #[inline]
    pub fn poll_grant(&mut self, now: Timestamp) -> Option<(NodeId, FlowGrant)> {
        if now >= self.schedule_at {
            self.schedule_flows(now);
        }
        self.grants.pop_front()
    }

    fn schedule_flows(&mut self, now: Timestamp) {
        let window = &mut self.window;
        self.paths.start_round();
        let (mut issued_bytes, mut is_path_full) = ([0; 2], false);
        self.blocked_priority = None;
        for (id, priority, flow) in self.flows.iter_mut() {
            let path = self.paths.compute_limit(flow.holder, window);
            let slice_bytes =
                (window.get_slice_bytes()).min(path.map_or(u64::MAX, |path| path.slice_bytes));
            let flow_window = window.get_flow_bytes().min(flow.holder_window_bytes);
            let limit = flow.ready_bytes.min(flow.received_bytes + flow_window);
            while flow.issued_bytes < limit && self.blocked_priority.is_none() {
                if window.count_free_bytes(now) == 0 {
                    self.blocked_priority = Some(priority);
                    break;
                }
                let flow_bytes = flow.issued_bytes - flow.received_bytes;
                if path.is_some_and(|path| !self.paths.try_issue(now, path, flow_bytes, window)) {
                    is_path_full = true;
                    break;
                }
                let offsets = flow.issued_bytes..limit.min(flow.issued_bytes + slice_bytes);
                issued_bytes[usize::from(priority.is_background)] += offsets.end - offsets.start;
                flow.issued_bytes = offsets.end;
                window.issue_bytes(now, (id, flow.holder), offsets, true);
            }
            if flow.needs_grant
                || flow.issued_bytes > flow.granted_bytes
                || flow.received_bytes - flow.acknowledged_bytes > flow_window / 3
            {
                let is_idle = flow.issued_bytes >= flow.ready_bytes || flow_window == 0;
                let advance_bytes = u64::from(is_idle && self.blocked_priority.is_none())
                    * get_advance_bytes(window, path);
                let grant = flow.create_grant(now, id, flow.issued_bytes + advance_bytes);
                self.grants.push_back(grant);
            }
        }
        (self.flows).record_bytes(issued_bytes, window.get_byte_count());
        self.schedule_at = match self.blocked_priority {
            Some(_) => window.find_next_release(now),
            None => Timestamp::MAX,
        };
        if is_path_full {
            self.schedule_at = self
                .schedule_at
                .min(self.paths.find_next_release(now, window));
        }
    }
}
