//! The comparison of usage records with the clients' history, on planted differences.

use kvfleet_bench::{CheckReport, MergedUsage};
use kvfleet_protocol::UsageRecord;

use super::*;

#[test]
fn a_missing_repeated_or_wrong_usage_record_is_a_violation() {
    let request = modify_good_record(|record| record.cached_tokens = 1);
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
    assert!(!is_accepted(&[create_kill(0.0)], &[]));
    let failure = modify_good_record(|record| record.outcome = Some(Outcome::Failed));
    for (delay, is_exempt) in [(0.05, true), (0.2, false)] {
        let mut report = CheckReport::default();
        report.check_usage(std::slice::from_ref(&failure), &[create_kill(delay)], &[]);
        assert_eq!(report.violations.is_empty(), is_exempt);
    }
    let first_request = modify_usage(|record| {
        (record.request_id, record.outcome) = ("other".into(), "cancelled".into());
        record.cached_tokens -= 1;
    });
    assert!(!is_accepted(&[], &[usage.clone(), first_request]));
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

#[test]
fn a_regenerated_answer_keeps_the_cached_tokens_of_its_first_prefill() {
    let create_record =
        |outcome: &str, [prompt_tokens, cached_tokens, output_tokens]: [u32; 3]| UsageRecord {
            outcome: outcome.into(),
            prompt_tokens,
            cached_tokens,
            output_tokens,
            ..UsageRecord::default()
        };
    let records = [
        create_record("cancelled", [5000, 512, 1]),
        create_record("failed", [0, 0, 0]),
        create_record("completed", [5000, 4608, 100]),
    ];
    for order in [
        [0, 1, 2],
        [0, 2, 1],
        [1, 0, 2],
        [1, 2, 0],
        [2, 0, 1],
        [2, 1, 0],
    ] {
        let mut merged = MergedUsage::default();
        for index in order {
            merged.add_record(records[index].clone());
        }
        let expected = create_record("completed", [5000, 512, 100]);
        assert_eq!(
            Vec::from_iter(merged.iter_records()),
            [&expected],
            "{order:?}"
        );
    }
}
