//! The parts of an answer that an engine has formatted, on their way from the driver to the HTTP task.
//!
//! Each token has one delta, which arrives before it. The tokens alone decide what the client gets, so
//! a delta whose token was lost with its worker is replaced by that of the next attempt.

use std::ops::Range;

use kvfleet_protocol::count_delta_bytes;
use kvfleet_transport::QuotaCharge;
use parking_lot::Mutex;
use serde_json::{Map, Value};

/// A queue is charged in multiples of this, rounded down, so most answers never touch their tenant's counter.
const CHARGE_STEP_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct DeltaQueue(Mutex<QueueState>);

#[derive(Default)]
struct QueueState {
    /// The tokens that the driver has passed on.
    token_count: usize,
    /// They stay for the lease of a later attempt, and for each writer of a background response.
    deltas: Vec<String>,
    /// The number of the last attempt whose lease has got the deltas.
    leased_attempt: Option<u32>,
    /// Of `deltas`.
    byte_count: usize,
    charge: Option<QuotaCharge>,
}

impl DeltaQueue {
    pub fn new(charge: QuotaCharge) -> Self {
        Self(Mutex::new(QueueState {
            charge: Some(charge),
            ..QueueState::default()
        }))
    }

    pub fn insert_deltas(&self, first_index: u32, deltas: Vec<String>) {
        let (state, first_index) = (&mut *self.0.lock(), first_index as usize);
        if (state.token_count..=state.deltas.len()).contains(&first_index) {
            state.byte_count -= count_delta_bytes(&state.deltas[first_index..]);
            state.byte_count += count_delta_bytes(&deltas);
            state.deltas.truncate(first_index);
            state.deltas.extend(deltas);
            let amount = state.byte_count - state.byte_count % CHARGE_STEP_BYTES;
            if let Some(charge) =
                (state.charge.as_mut()).filter(|charge| charge.get_amount() != amount)
            {
                charge.resize(amount);
            }
        }
    }

    /// Returns the deltas of the first `token_count` tokens, or none if the lease of that attempt has them.
    pub fn copy_deltas_once(&self, attempt_number: u32, token_count: usize) -> Vec<String> {
        let state = &mut *self.0.lock();
        match state.leased_attempt.replace(attempt_number) == Some(attempt_number) {
            true => Vec::new(),
            false => state.deltas.iter().take(token_count).cloned().collect(),
        }
    }

    /// Returns whether every token so far has its delta.
    pub fn record_tokens(&self, token_count: usize) -> bool {
        let state = &mut *self.0.lock();
        state.token_count += token_count;
        state.token_count <= state.deltas.len()
    }

    /// Returns the fields of a choice with the recorded tokens in `range`. Their log
    /// probabilities are joined, and of any other field the last value counts.
    pub fn read_fields(&self, range: Range<usize>) -> Map<String, Value> {
        let deltas = self.0.lock().deltas[range].to_vec();
        let (mut fields, mut logprobs) = (Map::new(), Map::new());
        for delta in deltas {
            let mut delta: Map<_, _> = serde_json::from_str(&delta).unwrap_or_default();
            if let Some(Value::Object(lists)) = delta.remove("logprobs") {
                for (name, list) in lists {
                    match (logprobs.entry(name).or_insert(Value::Null), list) {
                        (Value::Array(joined), Value::Array(list)) => joined.extend(list),
                        (joined, list) => *joined = list,
                    }
                }
            }
            fields.extend(delta);
        }
        fields.insert(
            "logprobs".into(),
            Some(logprobs).filter(|map| !map.is_empty()).into(),
        );
        fields
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn next_attempt_replaces_the_deltas_of_lost_tokens() {
        let create_deltas = |texts: &[&str]| {
            let create_delta =
                |text| json!({"text": text, "logprobs": {"tokens": [text]}}).to_string();
            texts.iter().map(create_delta).collect()
        };
        let queue = DeltaQueue::default();
        queue.insert_deltas(0, create_deltas(&["a", "b", "lost"]));
        assert!(queue.record_tokens(2));
        assert_eq!(queue.read_fields(0..1)["text"], "a");
        queue.insert_deltas(2, create_deltas(&["c"]));
        assert!(queue.record_tokens(1));
        assert_eq!(
            Value::from(queue.read_fields(1..3)),
            json!({"text": "c", "logprobs": {"tokens": ["b", "c"]}})
        );
        assert!(!queue.record_tokens(1));
        queue.insert_deltas(3, create_deltas(&["late"]));
        assert!(!queue.record_tokens(0));
    }
}
