//! The streams of reports to the schedulers.

use kvfleet_protocol::{
    AttemptUpdate, ExtentEvent, INITIAL_SNAPSHOT_BLOCKS, Message, NetworkCommand, NodeId, PingEcho,
    Timestamp, WorkerCounters, WorkerLoad, WorkerReport,
};
use kvfleet_store::SnapshotCursor;

use crate::task::Purpose;
use crate::{Engine, Output, Worker};

struct ReportStream {
    scheduler: NodeId,
    next_sequence_number: u64,
    /// `None` once every extent has been sent.
    snapshot: Option<SnapshotCursor>,
    /// How many blocks of the snapshot the next report may carry.
    snapshot_credit: u32,
    /// The last ping's value and arrival time.
    ping: Option<(u64, Timestamp)>,
    /// A multiple of `Settings::ticks_per_report`.
    ticks_per_report: u64,
    /// What other streams have reported, and this one has not.
    updates: Vec<AttemptUpdate>,
    events: Vec<ExtentEvent>,
}

impl ReportStream {
    /// A snapshot advances with each report, so its stream keeps the worker's own interval.
    fn is_due(&self, tick_index: u64) -> bool {
        self.snapshot.is_some() || tick_index.is_multiple_of(self.ticks_per_report)
    }
}

#[derive(Default)]
pub(crate) struct Reporter {
    streams: Vec<ReportStream>,
    updates: Vec<AttemptUpdate>,
}

impl Reporter {
    pub fn record_update(&mut self, update: AttemptUpdate) {
        self.updates.push(update);
    }

    pub fn is_connected(&self) -> bool {
        !self.streams.is_empty()
    }

    /// Without a stream, reporting still has to discard the recorded updates and events.
    pub fn is_due(&self, tick_index: u64) -> bool {
        self.streams.is_empty() || self.streams.iter().any(|stream| stream.is_due(tick_index))
    }

    pub fn remove_stream(&mut self, scheduler: NodeId) {
        self.streams.retain(|stream| stream.scheduler != scheduler);
    }
}

impl<E: Engine> Worker<E> {
    pub fn get_counters(&self) -> WorkerCounters {
        let store_counters = self.store.get_counters();
        WorkerCounters {
            evicted_dram_blocks: store_counters.evicted_dram_blocks,
            evicted_ssd_blocks: store_counters.evicted_ssd_blocks,
            ..self.counters
        }
    }

    pub fn get_load(&mut self, now: Timestamp) -> WorkerLoad {
        let (egress_backlog_bytes, served_ssd_bytes) = self.measure_serve_backlogs();
        let foreground_tasks = self
            .acquiring
            .iter()
            .map(|id| &self.tasks[id])
            .filter(|task| !task.priority.is_background);
        let task_ssd_blocks = foreground_tasks
            .map(|task| task.ssd_reads.pending.count_blocks())
            .sum();
        let mut load = WorkerLoad {
            is_draining: self.drain.is_some(),
            prefill_queue: self.list_queued_prefills(now),
            running_sequences: self.batch.sequences.len() as u32,
            running_context_tokens: self.batch.context_tokens,
            reserved_context_tokens: self.decode.reserved_tokens,
            egress_backlog_bytes,
            ingress_backlog_bytes: self.ingress.get_foreground_bytes(),
            ssd_read_backlog_bytes: self.ssd.reads.get_foreground_bytes()
                + served_ssd_bytes
                + self.settings.get_byte_count(task_ssd_blocks),
            ..WorkerLoad::default()
        };
        self.store.fill_load(now, &mut load);
        load
    }

    pub(crate) fn handle_scheduler_message(
        &mut self,
        now: Timestamp,
        scheduler: NodeId,
        message: Message,
    ) {
        let streams = &mut self.reporter.streams;
        let Some(stream) = streams
            .iter_mut()
            .find(|stream| stream.scheduler == scheduler)
        else {
            return;
        };
        match message {
            Message::Ping(value) => stream.ping = Some((value, now)),
            Message::ReportInterval(interval) => {
                let report_count = interval.div_duration_f64(self.settings.report_interval) as u32;
                stream.ticks_per_report =
                    self.settings.ticks_per_report * u64::from(report_count.max(1));
            }
            Message::SnapshotCredit(block_count) => stream.snapshot_credit = block_count,
            Message::Resync => self.start_report_stream(now, scheduler),
            Message::PoolOrder(order) => self.handle_pool_order(now, *order),
            _ => {}
        }
    }

    pub(crate) fn start_report_stream(&mut self, now: Timestamp, scheduler: NodeId) {
        let streams = &mut self.reporter.streams;
        let previous = streams
            .iter()
            .position(|stream| stream.scheduler == scheduler)
            .map(|index| streams.remove(index));
        streams.push(ReportStream {
            scheduler,
            next_sequence_number: 0,
            snapshot: Some(SnapshotCursor::default()),
            snapshot_credit: INITIAL_SNAPSHOT_BLOCKS,
            ping: previous.and_then(|stream| stream.ping),
            ticks_per_report: self.settings.ticks_per_report,
            updates: Vec::new(),
            events: Vec::new(),
        });
        self.send_reports(now, 0);
    }

    /// Reports on the streams that are due at `tick_index`. All are due at 0.
    pub(crate) fn send_reports(&mut self, now: Timestamp, tick_index: u64) {
        let (load, counters) = (self.get_load(now), self.get_counters());
        let changes = (
            std::mem::take(&mut self.reporter.updates),
            self.store.take_events(),
        );
        let copies = std::iter::repeat_n(changes, self.reporter.streams.len());
        for (index, (updates, events)) in copies.enumerate() {
            let stream = &mut self.reporter.streams[index];
            append_items(&mut stream.updates, updates);
            append_items(&mut stream.events, events);
            if !stream.is_due(tick_index) {
                continue;
            }
            let mut report = Box::new(WorkerReport {
                load: load.clone(),
                counters,
                updates: std::mem::take(&mut stream.updates),
                events: std::mem::take(&mut stream.events),
                ..WorkerReport::default()
            });
            if self.reporter.streams[index].next_sequence_number == 0 {
                report.profile = Some(self.settings.profile.clone());
                report.updates = self.replay_live_attempts();
                report.events.clear();
            }
            let stream = &mut self.reporter.streams[index];
            let credit = std::mem::take(&mut stream.snapshot_credit);
            stream.snapshot.take_if(|cursor| {
                credit > 0 && self.store.read_snapshot(cursor, credit, &mut report.events)
            });
            report.is_snapshot_complete = stream.snapshot.is_none();
            report.echo = stream.ping.map(|(value, received_at)| PingEcho {
                value,
                held_for: now - received_at,
            });
            report.sequence_number = stream.next_sequence_number;
            stream.next_sequence_number += 1;
            self.outputs.push_back(Output::Network(NetworkCommand::Send(
                stream.scheduler,
                Message::Report(report),
            )));
        }
    }

    fn replay_live_attempts(&self) -> Vec<AttemptUpdate> {
        let mut updates = Vec::new();
        for task in self.tasks.values() {
            if let Some(attempt) = task
                .get_attempt()
                .filter(|attempt| attempt.gateway.is_some())
            {
                updates.push(AttemptUpdate::Reserved {
                    attempt: attempt.id,
                    prompt_tokens: attempt.prompt_tokens,
                    limits: attempt.limits,
                });
                if matches!(&task.purpose, Purpose::Prefill(_, work) if work.is_finished) {
                    updates.push(AttemptUpdate::PrefillFinished {
                        attempt: attempt.id,
                    });
                }
            }
        }
        for sequence in &self.batch.sequences {
            updates.push(AttemptUpdate::Reserved {
                attempt: sequence.attempt,
                prompt_tokens: sequence.prompt_tokens,
                limits: sequence.limits,
            });
            updates.push(AttemptUpdate::DecodeStarted {
                attempt: sequence.attempt,
                at_step: sequence.first_step,
            });
        }
        updates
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
