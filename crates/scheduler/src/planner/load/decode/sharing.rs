//! The memory of sequences with common prefixes. A step attends to every whole context, but a shared
//! block is resident once, until its last reader ends. See journal/shared-prefixes.md.

use kvfleet_model::SharedPrefix;
use kvfleet_protocol::{AttemptId, BlockKey};

use super::super::memory_forecast::{MemoryForecast, PointValues, SequenceShape};
use super::super::output_lengths::{OutputLengths, POINT_COUNT};
use super::{DecodeLoad, Sequence};

/// The part of a new prompt that is in a worker's memory for other sequences.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sharing {
    /// Those that are expected to be resident when the sequence starts.
    pub start_tokens: f64,
    /// The mean over its steps, during which the other readers end.
    pub mean_tokens: f64,
}

impl DecodeLoad {
    /// Returns the context tokens of the running and booked sequences that need no memory of their own.
    pub fn get_shared_tokens(&self) -> f64 {
        (self.prefixes.get_shared_tokens()).saturating_add(self.unexplained_shared_tokens) as f64
    }

    /// Returns the longest prefix of `chain` that running or booked sequences have.
    pub fn find_shared_prefix(&self, chain: &[BlockKey]) -> Option<SharedPrefix<AttemptId>> {
        self.prefixes.find_shared_prefix(chain)
    }

    pub(super) fn get_resident_forecast(&self) -> &MemoryForecast {
        self.resident_forecast.as_ref().unwrap_or(&self.forecast)
    }

    fn find_sequence(&self, attempt: AttemptId) -> Option<&Sequence> {
        let mut unreported = self.unreported_sequences.iter();
        (self.sequences.get(&attempt))
            .filter(|sequence| !sequence.is_cancelled)
            .or_else(|| unreported.find_map(|entry| (entry.1 == attempt).then_some(&entry.0)))
    }

    /// Returns the longest prefix of `chain` that has readers, their number, and the probability
    /// that one of them is absent at each point. That reader stands for all.
    fn forecast_readers(
        &self,
        chain: &[BlockKey],
        lengths: &OutputLengths,
    ) -> Option<(u32, u32, PointValues)> {
        let prefix = self.find_shared_prefix(chain)?;
        let shape = self.get_shape(self.find_sequence(prefix.reader)?);
        let mut absences = shape.predict_absences(lengths);
        // Readers become ready in about the order of their bookings, since they wait for the same blocks.
        absences[..MemoryForecast::find_point(shape.start_step)].fill(0.0);
        Some((prefix.token_count, prefix.reader_count, absences))
    }

    pub fn predict_sharing(
        &self,
        chain: &[BlockKey],
        start_time: f64,
        lengths: &OutputLengths,
    ) -> Sharing {
        let readers = self.forecast_readers(chain, lengths);
        readers.map_or_else(Sharing::default, |(token_count, reader_count, absences)| {
            let absence = absences[MemoryForecast::find_point(self.convert_to_step(start_time))]
                .powi(reader_count as i32);
            let start_tokens = f64::from(token_count) * f64::from(1.0 - absence);
            // With geometric lengths, the last of n readers extends the prefix's time by 1/n of a mean answer.
            let mean_tokens = start_tokens * (1.0 - 1.0 / f64::from(reader_count + 1));
            Sharing {
                start_tokens,
                mean_tokens,
            }
        })
    }

    /// Adds `shape` to the forecasts, or with a `weight` of -1 removes it. `prefixes` must not have `chain` for it.
    pub(super) fn add_to_forecasts(
        &mut self,
        shape: &SequenceShape,
        chain: &[BlockKey],
        lengths: &OutputLengths,
        weight: f32,
    ) {
        if let Some((token_count, reader_count, absences)) = self.forecast_readers(chain, lengths) {
            let resident = (self.resident_forecast).get_or_insert_with(|| self.forecast.clone());
            let shared_tokens = absences
                .map(|absence| token_count as f32 * (1.0 - absence.powi(reader_count as i32)));
            resident.add_reader(shape, &shared_tokens, lengths, weight);
        } else if let Some(resident) = &mut self.resident_forecast {
            resident.add_sequence(shape, lengths, weight);
        }
        self.forecast.add_sequence(shape, lengths, weight);
    }

    /// The same for a sequence that stays a member of `prefixes`.
    pub(super) fn update_forecasts(
        &mut self,
        attempt: AttemptId,
        shape: &SequenceShape,
        lengths: &OutputLengths,
        weight: f32,
    ) {
        let chain = self.prefixes.remove(attempt);
        self.add_to_forecasts(shape, chain.as_deref().unwrap_or(&[]), lengths, weight);
        if let Some(chain) = chain {
            self.prefixes.insert(attempt, &chain);
        }
    }

    /// Returns the forecast of the resident tokens of the sequences that satisfy `is_included`.
    pub(super) fn build_resident_forecast(
        &self,
        lengths: &OutputLengths,
        is_included: impl Fn(&&Sequence) -> bool,
    ) -> MemoryForecast {
        let mut forecast = MemoryForecast::new(self.count_unknown_tokens() as f32);
        // A scheduler that has restarted lacks the chains, and divides their reported sharing evenly.
        let iter_chainless = || self.iter_sequences().filter(|sequence| !sequence.has_chain);
        let chainless_tokens: f64 = iter_chainless()
            .map(|sequence| f64::from(sequence.booking.prompt_tokens))
            .sum();
        let shared_share = (self.unexplained_shared_tokens as f64 / chainless_tokens).min(1.0);
        for sequence in iter_chainless().filter(&is_included) {
            let shared_tokens = f64::from(sequence.booking.prompt_tokens) * shared_share;
            self.add_own_tokens(&mut forecast, sequence, shared_tokens as u32, lengths);
        }
        // The members are the leaves of a trie, in depth-first order. The stack has the open nodes: each
        // one's depth in tokens, and the probability that none of its readers so far runs.
        let mut stack = Vec::<(u32, PointValues)>::new();
        for (attempt, [previous_tokens, next_tokens]) in self.prefixes.iter_members() {
            let mut depth = previous_tokens.max(next_tokens);
            let mut absences = [1.0; POINT_COUNT];
            if let Some(sequence) = self.find_sequence(attempt).filter(&is_included) {
                self.add_own_tokens(&mut forecast, sequence, depth, lengths);
                if self.is_overdue(sequence) {
                    absences = [0.0; POINT_COUNT];
                } else if depth > 0 {
                    absences = self.get_shape(sequence).predict_absences(lengths);
                }
            }
            while depth > 0 {
                if let Some((_, others)) = stack.pop_if(|node| node.0 == depth) {
                    absences = std::array::from_fn(|point| absences[point] * others[point]);
                }
                if depth == next_tokens {
                    stack.push((depth, absences));
                    break;
                }
                let parent_depth = stack.last().map_or(0, |node| node.0).max(next_tokens);
                forecast.add_prefix((depth - parent_depth) as f32, &absences);
                depth = parent_depth;
            }
        }
        forecast
    }
}
