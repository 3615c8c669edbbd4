//! Predicts the lengths of one tenant's answers, for its limit on output tokens.

/// Two buckets for each doubling of the length, up to 2^24 tokens.
const BUCKET_COUNT: usize = 48;
/// About this many of the latest answers count.
pub(super) const AVERAGED_ANSWER_COUNT: f64 = 1000.0;

/// The chance that an answer ends at a token, by its length so far. Open, cut and cancelled answers add
/// tokens but no end, so the short answers that finish first do not bias it.
pub(super) struct AnswerLengths {
    token_counts: [f64; BUCKET_COUNT],
    end_counts: [f64; BUCKET_COUNT],
}

impl Default for AnswerLengths {
    fn default() -> Self {
        Self {
            token_counts: [0.0; BUCKET_COUNT],
            end_counts: [0.0; BUCKET_COUNT],
        }
    }
}

fn find_bucket(length: f64) -> usize {
    ((length.max(1.0).log2() * 2.0) as usize).min(BUCKET_COUNT - 1)
}

/// Yields each bucket with the part of the lengths from `start` to `end` that lies in it.
fn split_lengths(start: u32, end: u32) -> impl Iterator<Item = (usize, f64)> {
    let (mut start, end) = (f64::from(start), f64::from(end));
    (find_bucket(start)..=find_bucket(end)).map(move |bucket| {
        let bucket_end = ((bucket + 1) as f64 / 2.0).exp2().min(end).max(start);
        (
            bucket,
            bucket_end - std::mem::replace(&mut start, bucket_end),
        )
    })
}

impl AnswerLengths {
    pub fn has_seen_end(&self) -> bool {
        self.end_counts.iter().any(|&count| count > 0.0)
    }

    /// An answer has grown from `start` to `end` tokens.
    pub fn record_tokens(&mut self, start: u32, end: u32) {
        split_lengths(start, end).for_each(|(bucket, count)| self.token_counts[bucket] += count);
    }

    /// `natural_length` is absent if `max_tokens` has ended the answer.
    pub fn record_answer(&mut self, natural_length: Option<u32>) {
        (self.token_counts.iter_mut().chain(&mut self.end_counts))
            .for_each(|count| *count *= 1.0 - 1.0 / AVERAGED_ANSWER_COUNT);
        if let Some(length) = natural_length {
            self.end_counts[find_bucket(f64::from(length) - 0.5)] += 1.0;
        }
    }

    /// Returns the mean length of an answer that has `start` tokens and is cut at `end`. No answer is
    /// taken to end where none has.
    pub fn predict_length(&self, start: u32, end: u32) -> u32 {
        let (mut length, mut survival) = (f64::from(start), 1.0);
        for (bucket, token_count) in split_lengths(start, end) {
            let hazard = self.end_counts[bucket] / self.token_counts[bucket];
            // The hazard is infinite if an attached answer has ended in a bucket without counted tokens.
            if hazard > 0.0 && token_count > 0.0 {
                let ended_share = -(-hazard * token_count).exp_m1();
                length += survival * ended_share / hazard;
                survival *= 1.0 - ended_share;
            } else {
                length += survival * token_count;
            }
        }
        length.round() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prediction_follows_the_lengths_that_an_answer_can_still_have() {
        let mut lengths = AnswerLengths::default();
        assert_eq!(lengths.predict_length(0, 2048), 2048);
        for length in [20, 20, 20, 600].repeat(100) {
            lengths.record_tokens(0, length);
            lengths.record_answer(Some(length));
        }
        assert_eq!(lengths.predict_length(0, 10), 10);
        let [new, long] = [0, 100].map(|start| lengths.predict_length(start, 800));
        assert!(
            (150..260).contains(&new) && (570..630).contains(&long),
            "{new} {long}"
        );
    }

    #[test]
    fn an_end_without_counted_tokens_predicts_no_less_than_the_present_length() {
        let mut lengths = AnswerLengths::default();
        lengths.record_answer(Some(70));
        assert_eq!(lengths.predict_length(10, 64), 64);
        assert_eq!(lengths.predict_length(70, 70), 70);
    }
}
