//! The comparison of usage records with the clients' history, on planted differences.

use kvfleet_bench::CheckReport;
use kvfleet_protocol::UsageRecord;

use super::*;

#[test]
fn a_missing_repeated_or_wrong_usage_record_is_a_violation() {
    let request = modify_good_record(|_| {});
    let id = RequestId(request.index).to_string();
    let usage = UsageRecord {
        answer_id: id.clone(),
        request_id: id,
        outcome: "completed".into(),
        prompt_tokens: request.prompt_tokens,
        cached_tokens: request.cached_tokens,
        output_tokens: request.output_tokens,
        ..UsageRecord::default()
    };
    let is_accepted = |faults: &[Fault], records: &[UsageRecord]| {
        let mut report = CheckReport::default();
        report.check_usage(std::slice::from_ref(&request), faults, records);
        report.violations.is_empty()
    };
    let modify_usage = |modify: fn(&mut UsageRecord)| {
        let mut record = usage.clone();
        modify(&mut record);
        record
    };
    let create_kill = |delay| Fault {
        start: request.ended_at + delay,
        end: request.ended_at + 5.0,
        gateway_index: Some(0),
        ..Fault::default()
    };
    let resumption = modify_usage(|record| record.request_id = "other".into());
    assert!(is_accepted(&[], &[usage.clone(), resumption.clone()]));
    assert!(is_accepted(&[create_kill(0.05)], &[]));
    assert!(!is_accepted(&[create_kill(0.2)], &[]));
    let other_answer = UsageRecord {
        answer_id: "other".into(),
        ..resumption
    };
    for records in [
        vec![usage.clone(), usage.clone()],
        vec![usage.clone(), other_answer],
        vec![modify_usage(|record| record.output_tokens -= 1)],
        vec![modify_usage(|record| record.cached_tokens += 1)],
        vec![modify_usage(|record| record.outcome = "cancelled".into())],
    ] {
        assert!(!is_accepted(&[], &records), "{records:?}");
    }
}
