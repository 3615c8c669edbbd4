//! The recent completion requests of a gateway, and the totals of their outcomes.

use std::collections::VecDeque;
use std::fmt::Write;
use std::time::{Duration, Instant};

use kvfleet_protocol::{LookupFinding, OutcomeTotals, RequestId};
use parking_lot::Mutex;
use twox_hash::XxHash3_64;

/// The most requests that one lookup returns. A caller may reuse its id for retries.
const MAX_FINDING_COUNT: usize = 10;

/// It holds nothing from the request's body.
pub(crate) struct RequestEnd {
    /// The metric labels.
    pub outcome: &'static str,
    pub reason: &'static str,
    /// The message of a refusal or a failure.
    pub message: Option<Box<str>>,
    pub admitted_after: Option<Duration>,
    pub duration: Duration,
    /// Of a completed request: prompt, cached and output tokens.
    pub token_counts: Option<[u32; 3]>,
}

struct Entry {
    id: RequestId,
    caller_ids: Box<[Box<str>]>,
    /// A hash of the id of its stored response, which is long and has a secret.
    response_id_hash: Option<u64>,
    started_at: Instant,
    end: Option<RequestEnd>,
}

#[derive(Default)]
struct State {
    entries: VecDeque<Entry>,
    /// The entries that have left the front of `entries`.
    dropped_count: usize,
    totals: OutcomeTotals,
    resumed_count: u64,
}

pub(crate) struct RequestLog {
    capacity: usize,
    state: Mutex<State>,
}

impl RequestLog {
    pub fn new(capacity: usize) -> Self {
        let state = State {
            entries: VecDeque::with_capacity(capacity),
            ..State::default()
        };
        Self {
            capacity,
            state: Mutex::new(state),
        }
    }

    /// Returns the index for [`Self::record_end`].
    pub fn record_start(&self, id: RequestId, caller_ids: &[&str]) -> usize {
        let entry = Entry {
            id,
            caller_ids: caller_ids.iter().copied().map(Box::from).collect(),
            response_id_hash: None,
            started_at: Instant::now(),
            end: None,
        };
        let mut state = self.state.lock();
        if state.entries.len() == self.capacity {
            state.entries.pop_front();
            state.dropped_count += 1;
        }
        state.entries.push_back(entry);
        state.dropped_count + state.entries.len() - 1
    }

    pub fn record_response_id(&self, index: usize, id: &str) {
        let hash = XxHash3_64::oneshot(id.as_bytes());
        let mut state = self.state.lock();
        if let Some(position) = index.checked_sub(state.dropped_count) {
            state.entries[position].response_id_hash = Some(hash);
        }
    }

    pub fn record_resumption(&self) {
        self.state.lock().resumed_count += 1;
    }

    pub(super) fn get_resumed_count(&self) -> u64 {
        self.state.lock().resumed_count
    }

    pub fn record_end(&self, index: usize, end: RequestEnd) {
        let State {
            entries,
            dropped_count,
            totals,
            ..
        } = &mut *self.state.lock();
        match end.outcome {
            "completed" => totals.completed_count += 1,
            "failed" => totals.failed_count += 1,
            "refused" => *totals.refused_counts.entry(end.reason.into()).or_default() += 1,
            _ => {}
        }
        if let Some(position) = index.checked_sub(*dropped_count) {
            entries[position].end = Some(end);
        }
    }

    pub(super) fn get_totals(&self) -> OutcomeTotals {
        self.state.lock().totals.clone()
    }

    /// Returns the latest requests whose own id, response's id or caller's id is `text`, the newest first.
    pub(super) fn find_requests(&self, text: &str) -> Vec<LookupFinding> {
        let (id, hash) = (text.parse().ok(), XxHash3_64::oneshot(text.as_bytes()));
        (self.state.lock().entries.iter().rev())
            .filter(|entry| {
                Some(entry.id) == id
                    || entry.response_id_hash == Some(hash)
                    || entry.caller_ids.iter().any(|id| **id == *text)
            })
            .take(MAX_FINDING_COUNT)
            .map(|entry| LookupFinding {
                request: entry.id,
                text: entry.describe_request(),
            })
            .collect()
    }
}

impl Entry {
    fn describe_request(&self) -> String {
        let mut text = format!("received it {} s ago", self.started_at.elapsed().as_secs());
        for (index, caller_id) in self.caller_ids.iter().enumerate() {
            let prefix = if index == 0 {
                "with the caller's id"
            } else {
                "and"
            };
            let _ = write!(text, " {prefix} {caller_id:?}");
        }
        let Some(end) = &self.end else {
            return text + ". It is in progress.";
        };
        if let Some(admitted_after) = end.admitted_after {
            let _ = write!(
                text,
                " and admitted it after {} ms",
                admitted_after.as_millis()
            );
        }
        let (reason, milliseconds) = (end.reason, end.duration.as_millis());
        let _ = match end.outcome {
            "completed" => write!(text, ". It completed after {milliseconds} ms ({reason})"),
            "failed" => write!(text, ". It failed after {milliseconds} ms ({reason})"),
            "refused" => write!(text, ". It was refused after {milliseconds} ms ({reason})"),
            "invalid" => write!(text, ". It was rejected as invalid ({reason})"),
            _ => write!(text, ". The client disconnected after {milliseconds} ms"),
        };
        if let Some([prompt, cached, output]) = end.token_counts {
            let _ = write!(
                text,
                " with {prompt} prompt tokens, {cached} of them cached, and {output} output tokens"
            );
        }
        if let Some(message) = &end.message {
            let _ = write!(text, ". The client was told: {message}");
        }
        text + "."
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_outlives_its_entry_is_counted_and_changes_no_other() {
        let log = RequestLog::new(2);
        let indices = [1, 2, 3].map(|id| log.record_start(RequestId(id), &["retry"]));
        for (index, reason) in [(indices[0], "first"), (indices[2], "third")] {
            let end = RequestEnd {
                outcome: "refused",
                reason,
                message: None,
                admitted_after: None,
                duration: Duration::ZERO,
                token_counts: None,
            };
            log.record_end(index, end);
        }
        assert_eq!(log.get_totals().get_refused_count(), 2);
        let [third, second] = log.find_requests("retry").try_into().unwrap();
        assert!(
            third.text.contains("refused after 0 ms (third)"),
            "{third:?}"
        );
        assert!(second.text.contains("in progress"), "{second:?}");
        assert_eq!(log.find_requests("cmpl-2")[0].request, RequestId(2));
        assert!(log.find_requests("1").is_empty());
    }
}
