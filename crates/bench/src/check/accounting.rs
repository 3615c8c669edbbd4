//! Compares the gateways' usage records with what the clients saw.

use kvfleet_protocol::UsageRecord;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{CheckReport, Fault, ViolationKind};
use crate::{MergedUsage, RequestRecord};

/// The record of an unfinished request that ends this long before its gateway is killed must have been written.
const MAX_WRITE_SECONDS: f64 = 0.1;

/// Completed requests, their tokens, and their cached tokens. A client that continues an answer by token ids
/// moves tokens from the output to the prompt, so only their sum can be compared.
#[derive(Debug, Default, PartialEq)]
struct Totals([u64; 3]);

impl Totals {
    fn add_request(&mut self, token_count: u32, cached_tokens: u32) {
        (self.0.iter_mut().zip([1, token_count, cached_tokens]))
            .for_each(|(sum, count)| *sum += u64::from(count));
    }
}

impl CheckReport {
    /// `faults` may have cost their gateway the records of its open requests.
    pub fn check_usage(
        &mut self,
        requests: &[RequestRecord],
        faults: &[Fault],
        records: &[UsageRecord],
    ) {
        let mut report_violation = |text: String| {
            self.violations
                .add_violation(ViolationKind::WrongUsage, || text)
        };
        let (mut records_by_id, mut merged) = (FxHashMap::default(), MergedUsage::default());
        for record in records {
            merged.add_record(record.clone());
            if records_by_id
                .insert(record.request_id.clone(), record)
                .is_some()
            {
                report_violation(format!("request {} has two records", record.request_id));
            }
        }
        let mut seen = Totals::default();
        // The answers that a client has seen complete, each with that client's prompt, and those that it has left.
        let (mut completed_answers, mut abandoned_answers) =
            (FxHashMap::default(), FxHashSet::default());
        let mut unanswered_count = 0;
        for request in requests {
            for (index, attempt) in request.attempts.iter().enumerate() {
                let next = request.attempts.get(index + 1);
                let is_completed = next.is_none() && request.is_completed();
                let Some(id) = attempt.request_id else {
                    unanswered_count += 1;
                    continue;
                };
                let Some(record) = records_by_id.get(&id.to_string()) else {
                    let ended_at = next.map_or(request.ended_at, |next| next.started_at);
                    // An answer ends only after its record is written.
                    if is_completed
                        || !(faults.iter()).any(|fault| {
                            fault.exempts_attempt(attempt, ended_at + MAX_WRITE_SECONDS)
                        })
                    {
                        report_violation(format!(
                            "request {id} to gateway {} at {:.3} s has no record",
                            attempt.gateway_index, attempt.started_at
                        ));
                    }
                    continue;
                };
                if (record.outcome == "refused") != attempt.is_refused
                    || (is_completed && !record.is_completed())
                {
                    report_violation(format!("request {id} is recorded as {}", record.outcome));
                }
                if is_completed {
                    seen.add_request(
                        request.prompt_tokens + request.output_tokens,
                        request.cached_tokens,
                    );
                    completed_answers.insert(&record.answer_id, request.prompt_tokens);
                } else if attempt.is_interrupted || next.is_none() {
                    abandoned_answers.insert(&record.answer_id);
                }
            }
        }
        let (mut recorded, mut unseen_count) = (Totals::default(), 0);
        for record in merged.iter_records().filter(|record| record.is_completed()) {
            match completed_answers.get(&record.answer_id) {
                Some(&prompt_tokens) => recorded.add_request(
                    record.prompt_tokens + record.output_tokens,
                    record.cached_tokens.min(prompt_tokens),
                ),
                None => {
                    unseen_count += 1;
                    unanswered_count -= i64::from(!abandoned_answers.contains(&record.answer_id));
                }
            }
        }
        if recorded != seen {
            report_violation(format!(
                "requests, tokens and cached tokens are recorded as {:?}, but clients saw {:?}",
                recorded.0, seen.0
            ));
        }
        if unanswered_count < 0 {
            report_violation(format!(
                "{} completed records belong to no client",
                -unanswered_count
            ));
        }
        let [request_count, token_count, _] = seen.0;
        self.accounting_note = format!(
            "ok, {request_count} completed requests with {token_count} tokens; {unseen_count} \
             completed after their client had left"
        );
    }
}
