//! What a request's choices have done so far. Its record reads that at any outcome, also a disconnection.

use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{RequestId, ServiceTier, Timestamp};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::driver::{OpenRequest, SharedProgress};
use crate::models::ServedModel;
use crate::monitoring::SpanParent;

/// A choice's index is added to this bit of the request's id, which the gateway's counter never reaches.
const CHOICE_INDEX_SHIFT: u32 = 56;
/// The same for the number of its earlier submissions.
const SUBMISSION_COUNT_SHIFT: u32 = CHOICE_INDEX_SHIFT - u8::BITS;

#[derive(Default)]
struct State {
    model: Option<(Arc<ServedModel>, ServiceTier)>,
    choices: SmallVec<[SharedProgress; 1]>,
    /// By choice index.
    submission_counts: SmallVec<[u8; 16]>,
}

#[derive(Default)]
pub(super) struct RequestMeter {
    /// Present if the request is traced.
    pub span_parent: Option<Box<SpanParent>>,
    state: Mutex<State>,
}

pub(super) struct MeterReading {
    pub model: Option<(Arc<ServedModel>, ServiceTier)>,
    /// Present if every choice is admitted.
    pub admitted_after: Option<Duration>,
    pub first_token_at: Option<Timestamp>,
    /// `None` unless a choice has a token.
    pub cached_tokens: Option<u32>,
    pub output_tokens: u32,
}

impl RequestMeter {
    pub fn new(span_parent: Option<SpanParent>) -> Arc<Self> {
        Arc::new(Self {
            span_parent: span_parent.map(Box::new),
            ..Self::default()
        })
    }

    pub fn set_model(&self, model: &Arc<ServedModel>, tier: ServiceTier) {
        self.state.lock().model = Some((model.clone(), tier));
    }

    pub fn is_flex(&self) -> bool {
        (self.state.lock().model.as_ref()).is_some_and(|(_, tier)| tier.is_flex())
    }

    /// Returns the id of one submission of a choice of the request `id`. Each has its own, because
    /// attempts are numbered within it, and a late token of a replaced choice must reach no other.
    pub fn allocate_choice_id(&self, id: RequestId, choice_index: u32) -> RequestId {
        let (counts, index) = (
            &mut self.state.lock().submission_counts,
            choice_index as usize,
        );
        counts.resize(counts.len().max(index + 1), 0);
        let offset = (u64::from(choice_index) << CHOICE_INDEX_SHIFT)
            + (u64::from(counts[index]) << SUBMISSION_COUNT_SHIFT);
        counts[index] = counts[index].wrapping_add(1);
        RequestId(id.0.wrapping_add(offset))
    }

    /// A first choice replaces those of an attachment that has failed.
    pub fn add_choice(&self, choice_index: u32, request: &OpenRequest) {
        let choices = &mut self.state.lock().choices;
        choices.truncate(choice_index as usize);
        choices.push(request.progress.clone());
    }

    pub fn get_reading(&self) -> MeterReading {
        self.state.lock().create_reading()
    }

    pub fn take_reading(&self) -> MeterReading {
        std::mem::take(&mut *self.state.lock()).create_reading()
    }
}

impl State {
    fn create_reading(&self) -> MeterReading {
        let choices =
            SmallVec::<[_; 1]>::from_iter(self.choices.iter().map(|progress| progress.lock()));
        MeterReading {
            model: self.model.clone(),
            admitted_after: (choices.iter().map(|choice| choice.admitted_after))
                .max_by_key(|after| after.unwrap_or(Duration::MAX))
                .flatten(),
            first_token_at: choices
                .iter()
                .filter_map(|choice| choice.first_token_at)
                .min(),
            cached_tokens: choices
                .iter()
                .filter_map(|choice| choice.find_cached_tokens())
                .min()
                .filter(|_| choices.iter().any(|choice| choice.cached_tokens.is_some())),
            output_tokens: choices.iter().map(|choice| choice.token_count).sum(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_choice_without_a_token_counts_with_its_prefill_once_another_has_one() {
        let state = State {
            choices: (0..2).map(|_| SharedProgress::default()).collect(),
            ..State::default()
        };
        state.choices[0].lock().prefill_cached_tokens = Some(512);
        assert_eq!(state.create_reading().cached_tokens, None);
        state.choices[1].lock().cached_tokens = Some(2560);
        assert_eq!(state.create_reading().cached_tokens, Some(512));
    }
}
