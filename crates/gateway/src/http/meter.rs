//! What a request's choices have done so far. Its record reads that at any outcome, also a disconnection.

use std::sync::Arc;
use std::time::Duration;

use kvfleet_protocol::{ServiceTier, Timestamp};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::driver::{OpenRequest, SharedProgress};
use crate::models::ServedModel;
use crate::monitoring::SpanParent;

#[derive(Default)]
struct State {
    model: Option<(Arc<ServedModel>, ServiceTier)>,
    choices: SmallVec<[SharedProgress; 1]>,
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

    /// A first choice replaces those of an attachment that has failed.
    pub fn add_choice(&self, choice_index: u32, request: &OpenRequest) {
        let choices = &mut self.state.lock().choices;
        choices.truncate(choice_index as usize);
        choices.push(request.progress.clone());
    }

    pub fn take_reading(&self) -> MeterReading {
        let State { model, choices } = std::mem::take(&mut *self.state.lock());
        let choices = SmallVec::<[_; 1]>::from_iter(choices.iter().map(|progress| progress.lock()));
        MeterReading {
            model,
            admitted_after: (choices.iter().map(|choice| choice.admitted_after))
                .max_by_key(|after| after.unwrap_or(Duration::MAX))
                .flatten(),
            first_token_at: choices
                .iter()
                .filter_map(|choice| choice.first_token_at)
                .min(),
            cached_tokens: choices
                .iter()
                .filter_map(|choice| choice.cached_tokens)
                .min(),
            output_tokens: choices.iter().map(|choice| choice.token_count).sum(),
        }
    }
}
