//! Times the fetches of the attempts that a gateway traces, and reports each to that gateway.

use std::collections::VecDeque;
use std::time::Duration;

use kvfleet_protocol::{AttemptId, Clock, FetchTrace, Message, NetworkCommand, NodeId, Timestamp};

use super::engine::ProcessEngine;
use crate::{BlockCommand, FetchId, Worker};

/// The latest traced attempts whose fetches are reported. Fetches end before an attempt's first token.
const MAX_TRACED_ATTEMPTS: usize = 256;

struct OpenFetch {
    id: FetchId,
    gateway: NodeId,
    opened_at: Timestamp,
    trace: FetchTrace,
}

#[derive(Default)]
pub(super) struct FetchTraces {
    /// The newest first, each with its gateway.
    attempts: VecDeque<(AttemptId, NodeId)>,
    fetches: Vec<OpenFetch>,
}

impl FetchTraces {
    pub fn add_attempt(&mut self, attempt: AttemptId, gateway: NodeId) {
        self.attempts.truncate(MAX_TRACED_ATTEMPTS - 1);
        self.attempts.push_front((attempt, gateway));
    }

    pub fn observe_command<E: ProcessEngine>(
        &mut self,
        now: Timestamp,
        worker: &Worker<E>,
        command: &BlockCommand<E::Payload>,
    ) {
        match command {
            _ if self.attempts.is_empty() => {}
            BlockCommand::OpenFetch {
                fetch,
                source,
                request,
            } => {
                let request_id = worker.find_fetch_request(*fetch);
                let traced =
                    (self.attempts.iter()).find(|(attempt, _)| Some(attempt.request) == request_id);
                self.fetches
                    .extend(traced.map(|&(attempt, gateway)| OpenFetch {
                        id: *fetch,
                        gateway,
                        opened_at: now,
                        trace: FetchTrace {
                            attempt,
                            source: *source,
                            block_count: request.blocks.len() as u32,
                            duration: Duration::ZERO,
                            is_abandoned: false,
                        },
                    }));
            }
            BlockCommand::CloseFetch(id) => {
                for fetch in self.fetches.iter_mut().filter(|fetch| fetch.id == *id) {
                    fetch.trace.is_abandoned = true;
                }
            }
            _ => {}
        }
    }

    /// Yields the reports of the fetches that have ended.
    pub fn take_reports<E: ProcessEngine>(
        &mut self,
        clock: Clock,
        worker: &Worker<E>,
    ) -> impl Iterator<Item = NetworkCommand> {
        let ended =
            (self.fetches).extract_if(.., |fetch| worker.find_fetch_request(fetch.id).is_none());
        ended.map(move |mut fetch| {
            fetch.trace.duration = clock.now() - fetch.opened_at;
            NetworkCommand::Send(fetch.gateway, Message::FetchTrace(fetch.trace.into()))
        })
    }
}
