//! The streams of reports to the schedulers.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_config::WorkerConfig;
use kvfleet_protocol::{
    AttemptUpdate, ExtentEvent, FetchSample, INITIAL_SNAPSHOT_BLOCKS, Message, NetworkCommand,
    NodeId, PathDelivery, Payload, PingEcho, RoleAuthority, RoleStatus, Timestamp, WorkerCounters,
    WorkerLoad, WorkerProfile, WorkerReport,
};
use kvfleet_store::{SnapshotCursor, Store};

/// A tick index at which every stream is due.
pub(crate) const ALL_STREAMS: u64 = 0;

/// A scheduler's count of workers is passed on to the others for this long.
const FLEET_SIZE_LIFETIME: Duration = Duration::from_secs(3);

/// Half of what a control connection queues. A stream with more events restarts instead of sending them,
/// because the scheduler paces a snapshot.
const MAX_EVENT_BYTES: usize = 8 << 20;

/// Returns an upper bound of the encoded size of `events`.
fn estimate_event_bytes(events: &[ExtentEvent]) -> usize {
    let sizes = events.iter().map(|event| match event {
        ExtentEvent::Stored { fingerprints, .. } => 128 + size_of_val(&fingerprints[..]),
        ExtentEvent::Truncated { .. } => 64,
    });
    sizes.sum()
}

struct ReportStream {
    scheduler: NodeId,
    next_sequence_number: u64,
    /// `None` once every extent has been sent.
    snapshot: Option<SnapshotCursor>,
    /// How many blocks of the snapshot the next report may carry.
    snapshot_credit: u32,
    /// The last ping's value and arrival time.
    ping: Option<(u64, Timestamp)>,
    /// The scheduler's last count of active workers, and its arrival time.
    fleet_size: Option<(u32, Timestamp)>,
    /// A multiple of `Reporter::ticks_per_report`.
    ticks_per_report: u64,
    /// What other streams have reported, and this one has not.
    updates: Vec<AttemptUpdate>,
    events: Vec<ExtentEvent>,
    fetches: Vec<FetchSample>,
    path_deliveries: Vec<PathDelivery<Timestamp>>,
}

impl ReportStream {
    fn new(scheduler: NodeId, ping: Option<(u64, Timestamp)>, ticks_per_report: u64) -> Self {
        Self {
            scheduler,
            next_sequence_number: 0,
            snapshot: Some(SnapshotCursor::default()),
            snapshot_credit: INITIAL_SNAPSHOT_BLOCKS,
            ping,
            fleet_size: None,
            ticks_per_report,
            updates: Vec::new(),
            events: Vec::new(),
            fetches: Vec::new(),
            path_deliveries: Vec::new(),
        }
    }

    /// A snapshot advances with each report, so its stream keeps the worker's own interval.
    fn is_due(&self, tick_index: u64) -> bool {
        self.snapshot.is_some() || tick_index.is_multiple_of(self.ticks_per_report)
    }
}

/// What every report of one round has in common.
pub(crate) struct ReportContents {
    pub load: WorkerLoad,
    pub counters: WorkerCounters,
    pub role: RoleStatus,
    /// Since the previous round.
    pub updates: Vec<AttemptUpdate>,
    pub fetches: Vec<FetchSample>,
    pub path_deliveries: Vec<PathDelivery<Timestamp>>,
}

pub(crate) struct Reporter {
    started_at: Timestamp,
    profile: WorkerProfile,
    report_interval: Duration,
    ticks_per_report: u64,
    /// See [`WorkerReport::expected_role_counts`].
    expected_role_counts: Option<[u32; 2]>,
    streams: Vec<ReportStream>,
    commands: VecDeque<NetworkCommand>,
}

impl Reporter {
    pub fn new(now: Timestamp, config: &WorkerConfig, profile: WorkerProfile) -> Self {
        Self {
            started_at: now,
            profile,
            report_interval: config.report_interval,
            ticks_per_report: config.get_ticks_per_report().into(),
            expected_role_counts: None,
            streams: Vec::new(),
            commands: VecDeque::new(),
        }
    }

    pub fn is_connected(&self) -> bool {
        !self.streams.is_empty()
    }

    pub fn has_stream(&self, scheduler: NodeId) -> bool {
        self.streams
            .iter()
            .any(|stream| stream.scheduler == scheduler)
    }

    /// Without a stream, reporting still has to discard the recorded updates and events.
    pub fn is_due(&self, tick_index: u64) -> bool {
        tick_index.is_multiple_of(self.ticks_per_report)
            && (self.streams.is_empty()
                || self.streams.iter().any(|stream| stream.is_due(tick_index)))
    }

    /// Replaces the scheduler's stream, if it has one.
    pub fn start_stream(&mut self, scheduler: NodeId) {
        let previous = (self.streams.iter())
            .position(|stream| stream.scheduler == scheduler)
            .map(|index| self.streams.remove(index));
        let ping = previous.and_then(|stream| stream.ping);
        (self.streams).push(ReportStream::new(scheduler, ping, self.ticks_per_report));
    }

    pub fn remove_stream(&mut self, scheduler: NodeId) {
        self.streams.retain(|stream| stream.scheduler != scheduler);
    }

    /// Ignores a message that does not adjust a stream.
    pub fn handle_message(&mut self, now: Timestamp, scheduler: NodeId, message: Message) {
        let Some(stream) = (self.streams.iter_mut()).find(|stream| stream.scheduler == scheduler)
        else {
            return;
        };
        match message {
            Message::Ping(value) => stream.ping = Some((value, now)),
            Message::FleetSize {
                worker_count,
                authority,
                expected_role_counts,
                ..
            } => {
                // The first ping of a stream can precede the scheduler's use of the reported counts.
                let is_first = stream.fleet_size.replace((worker_count, now)).is_none();
                if !is_first && authority != RoleAuthority::Unready {
                    self.expected_role_counts = expected_role_counts;
                }
            }
            Message::ReportInterval(interval) => {
                let report_count = interval.div_duration_f64(self.report_interval) as u32;
                stream.ticks_per_report = self.ticks_per_report * u64::from(report_count.max(1));
            }
            Message::SnapshotCredit(block_count) => stream.snapshot_credit = block_count,
            _ => {}
        }
    }

    /// Reports on the streams that are due at `tick_index`. A stream's first report has the updates
    /// of `replay_attempts`.
    pub fn send_reports<P: Payload>(
        &mut self,
        now: Timestamp,
        tick_index: u64,
        contents: ReportContents,
        store: &mut Store<P>,
        replay_attempts: impl Fn() -> Vec<AttemptUpdate>,
    ) {
        let changes = (contents.updates, store.take_events());
        let copies = std::iter::repeat_n(changes, self.streams.len());
        for (index, (updates, events)) in copies.enumerate() {
            let peer_worker_count = self.find_peer_worker_count(now, index);
            let stream = &mut self.streams[index];
            append_items(&mut stream.updates, updates);
            append_items(&mut stream.events, events);
            stream.fetches.extend_from_slice(&contents.fetches);
            (stream.path_deliveries).extend_from_slice(&contents.path_deliveries);
            if !stream.is_due(tick_index) {
                continue;
            }
            if estimate_event_bytes(&stream.events) > MAX_EVENT_BYTES {
                *stream = ReportStream::new(stream.scheduler, stream.ping, self.ticks_per_report);
            }
            let mut report = Box::new(WorkerReport {
                load: contents.load.clone(),
                counters: contents.counters,
                peer_worker_count,
                updates: std::mem::take(&mut stream.updates),
                events: std::mem::take(&mut stream.events),
                fetches: std::mem::take(&mut stream.fetches),
                path_deliveries: (stream.path_deliveries.drain(..))
                    .map(|delivery| delivery.to_reported(now))
                    .collect(),
                ..WorkerReport::default()
            });
            if stream.next_sequence_number == 0 || contents.role.is_elastic {
                report.role = Some(Box::new(contents.role.clone()));
            }
            if stream.next_sequence_number == 0 {
                report.profile = Some(self.profile.clone());
                report.uptime = now - self.started_at;
                report.expected_role_counts = self.expected_role_counts;
                report.updates = replay_attempts();
                report.events.clear();
            }
            let credit = std::mem::take(&mut stream.snapshot_credit);
            (stream.snapshot).take_if(|cursor| {
                credit > 0 && store.read_snapshot(cursor, credit, &mut report.events)
            });
            report.is_snapshot_complete = stream.snapshot.is_none();
            report.echo = stream.ping.map(|(value, received_at)| PingEcho {
                value,
                held_for: now - received_at,
            });
            report.sequence_number = stream.next_sequence_number;
            stream.next_sequence_number += 1;
            (self.commands).push_back(NetworkCommand::Send(
                stream.scheduler,
                Message::Report(report),
            ));
        }
    }

    fn find_peer_worker_count(&self, now: Timestamp, stream_index: usize) -> u32 {
        (self.streams.iter().enumerate())
            .filter_map(|(index, stream)| stream.fleet_size.filter(|_| index != stream_index))
            .filter(|&(_, received_at)| now - received_at < FLEET_SIZE_LIFETIME)
            .fold(0, |largest, (worker_count, _)| largest.max(worker_count))
    }

    #[inline]
    pub fn poll_command(&mut self) -> Option<NetworkCommand> {
        self.commands.pop_front()
    }
}

/// Like `Vec::append`, without a copy if `items` is empty.
fn append_items<T>(items: &mut Vec<T>, mut new_items: Vec<T>) {
    if items.is_empty() {
        *items = new_items;
    } else {
        items.append(&mut new_items);
    }
}
