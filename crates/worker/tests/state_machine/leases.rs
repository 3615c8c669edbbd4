//! Leases, and the reports that let a gateway continue after this worker's loss.

use kvfleet_config::Config;
use kvfleet_protocol::*;

use crate::acquisition::create_reader;
use crate::cluster::*;
use crate::lifecycle::get_other_deployment;

const STREAM: StreamKey = StreamKey([1; 16]);

/// Starts an answer, and opens its lease with the deltas of `earlier_tokens` as a gateway does.
fn open_lease(cluster: &mut Cluster, earlier_tokens: usize, delta: &str) -> AttemptId {
    open_lease_of_kind(cluster, LeaseKind::Resumable, earlier_tokens, delta)
}

fn open_lease_of_kind(
    cluster: &mut Cluster,
    kind: LeaseKind,
    earlier_tokens: usize,
    delta: &str,
) -> AttemptId {
    let request = create_reader(0, &[], 1).with_max_tokens(100);
    let lease = Lease {
        terms: LeaseTerms {
            stream: STREAM,
            kind,
            request_digest: None,
        },
        fencing_token: 0,
        prompt: None,
        limits: request.limits,
        cached_tokens: 0,
        granted_lifetime: Default::default(),
        engine_failure_score: 0,
        max_deadline_error: Default::default(),
        tokens: vec![1; earlier_tokens],
        deltas: vec![delta.to_owned(); earlier_tokens],
    };
    let attempt = cluster.submit_request(request);
    cluster.run_for(milliseconds(10));
    for message in lease.split_into_messages(attempt) {
        cluster.send_message(GATEWAY, 1, message);
    }
    attempt
}

fn attach_stream(cluster: &mut Cluster, attempt: AttemptId, deployment: DeploymentId) {
    let message = LeaseMessage::Attach {
        attempt: AttemptId {
            number: attempt.number + 1,
            ..attempt
        },
        deployment,
        stream: STREAM,
        fencing_token: 1,
        can_repeat_save: true,
    };
    cluster.send_message(GATEWAY, 1, message.into());
    cluster.run_for(milliseconds(5000));
}

#[test]
fn an_attachment_for_another_deployment_leaves_the_answer_with_its_gateway() {
    for (deployment, is_attached) in [(get_other_deployment(), false), (Default::default(), true)] {
        let mut cluster = Cluster::new(Config::default(), 1, 1);
        let attempt = open_lease(&mut cluster, 0, "");
        attach_stream(&mut cluster, attempt, deployment);
        let is_finished = cluster.get_record(attempt).finish_reason.is_some();
        assert_eq!(is_finished, !is_attached);
    }
}

#[test]
fn deltas_beyond_the_size_of_a_frame_reach_the_gateway_that_attaches() {
    let (mut cluster, delta) = (Cluster::new(Config::default(), 1, 1), "a".repeat(1000));
    let token_count = MAX_FRAME_BYTES / delta.len() + 1;
    let attempt = open_lease(&mut cluster, token_count, &delta);
    attach_stream(&mut cluster, attempt, Default::default());
    let (mut deltas, mut attached_tokens) = (Vec::new(), None);
    for message in cluster.other_messages {
        let mut frame = Vec::new();
        encode_frame(&message, &mut frame).unwrap();
        assert!(frame.len() < 1 << 20);
        match message {
            Message::AnswerDeltas(part) if attached_tokens.is_none() => {
                assert_eq!(part.first_index as usize, deltas.len());
                deltas.extend(part.deltas);
            }
            Message::Lease(message) => {
                if let LeaseMessage::Attached(_, Some(attachment)) = *message {
                    attached_tokens = Some(attachment.lease.tokens.len());
                }
            }
            _ => {}
        }
    }
    assert_eq!(attached_tokens, Some(token_count));
    assert!(deltas == vec![delta; token_count]);
}

#[test]
fn the_heartbeats_of_a_prefill_have_its_progress() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let computed_tokens = cluster
        .complete_request(create_reader(0, &[], 1))
        .computed_tokens;
    let counts = Vec::from_iter(cluster.other_messages.iter().filter_map(
        |message| match message {
            Message::Tokens(batch) => Some(batch.prefills[0].started_tokens),
            _ => None,
        },
    ));
    assert!(
        counts.len() >= 2 && counts.is_sorted_by(|a, b| a < b),
        "{counts:?}"
    );
    assert!(counts.last() <= Some(&computed_tokens), "{counts:?}");
}

#[test]
fn a_gateway_of_release_0_5_0_cannot_resume_a_finished_background_answer() {
    for can_repeat_save in [false, true] {
        let mut cluster = Cluster::new(Config::default(), 1, 1);
        let kind = LeaseKind::Background {
            tenant: Default::default(),
            response_id: Default::default(),
        };
        let attempt = open_lease_of_kind(&mut cluster, kind, 0, "");
        while cluster.get_record(attempt).finish_reason.is_none() {
            cluster.run_for(milliseconds(100));
        }
        cluster.other_messages.clear();
        let query = LeaseQuery {
            request: attempt.request,
            stream: STREAM,
            condition: AttachCondition::HasPrefix(StreamPosition::default()),
            skips_prefill: false,
            skips_saving: false,
            can_repeat_save,
            request_digest: None,
        };
        let search = LeaseMessage::Find {
            round: 1,
            queries: [query].into(),
        };
        let attachment = LeaseMessage::Attach {
            attempt,
            deployment: Default::default(),
            stream: STREAM,
            fencing_token: 1,
            can_repeat_save,
        };
        for message in [search, attachment] {
            cluster.send_message(GATEWAY, 1, message.into());
        }
        cluster.run_for(milliseconds(100));
        let results = (cluster.other_messages.into_iter()).filter_map(|message| match message {
            Message::Lease(message) => match *message {
                LeaseMessage::Found { matches, .. } => Some(!matches.is_empty()),
                LeaseMessage::Attached(_, attachment) => Some(attachment.is_some()),
                _ => None,
            },
            _ => None,
        });
        assert_eq!(Vec::from_iter(results), [can_repeat_save; 2]);
    }
}

#[test]
fn a_released_prefill_reports_where_it_has_stopped() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let attempt = cluster.submit_request(create_reader(0, &[], 1));
    cluster.run_for(milliseconds(30));
    for worker in 0..2 {
        cluster.send_message(GATEWAY, worker, Message::Release(attempt));
    }
    cluster.run_for(milliseconds(1000));
    let reports = (cluster.other_messages.iter()).flat_map(|message| match message {
        Message::Tokens(batch) => &batch.prefills[..],
        _ => &[],
    });
    let final_reports = Vec::from_iter(reports.filter(|report| report.is_final));
    assert!(
        matches!(final_reports[..], [report] if report.attempt == attempt && report.started_tokens > 0),
        "{final_reports:?}"
    );
}
