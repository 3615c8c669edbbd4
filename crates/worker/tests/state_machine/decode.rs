//! Decode timing, streaming and memory.

use kvfleet_config::Config;
use kvfleet_protocol::*;

use crate::assert_milliseconds;
use crate::cluster::*;

fn create_cluster_with_memory(decode_memory_tokens: u64) -> Cluster {
    let mut config = Config::default();
    config.hardware.decode_memory_tokens = decode_memory_tokens;
    Cluster::new(config, 1, 1)
}

fn get_peak_context_tokens(cluster: &Cluster) -> u64 {
    cluster.nodes[1]
        .reports
        .iter()
        .map(|report| report.load.running_context_tokens)
        .max()
        .unwrap()
}

#[test]
fn long_and_natural_answers_match_the_reference() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let attempts: Vec<_> = (0..20)
        .map(|index| {
            let mut request = Request::new(create_tokens(index, 500 + index * 300), 0, &[], 1)
                .with_max_tokens(2500);
            request.limits.ignore_eos = index == 0;
            cluster.submit_request(request)
        })
        .collect();
    for attempt in attempts {
        cluster.expect_answer(attempt);
    }
    cluster.expect_idle();
}

#[test]
fn large_blocks_use_parallel_streams_and_short_generation_jobs() {
    let mut config = Config::default();
    config.model.bytes_per_token = 4096;
    let mut cluster = Cluster::new(config, 1, 1);
    let attempt = cluster
        .submit_request(Request::new(create_tokens(1, 16_800), 0, &[], 1).with_max_tokens(200));
    cluster.run_for(milliseconds(5));
    assert_eq!(cluster.nodes[1].worker.get_state().transfer_count, 4);
    cluster.expect_answer(attempt);
}

#[test]
fn step_time_grows_with_the_batch_context() {
    let mut config = Config::default();
    config.worker.stream_interval = milliseconds(0);
    let mut cluster = Cluster::new(config, 1, 1);
    let record = cluster
        .complete_request(Request::new(create_tokens(1, 250_000), 0, &[], 1).with_max_tokens(101));
    assert_eq!(record.run_times.len(), 101);
    assert_milliseconds(record.run_times[100] - record.run_times[0], 1300..1301);
}

#[test]
fn stream_interval_delays_neither_the_first_nor_the_last_token() {
    let mut config = Config::default();
    config.worker.stream_interval = milliseconds(100);
    let mut cluster = Cluster::new(config, 1, 1);
    cluster.submit_request(Request::new(create_tokens(1, 10), 0, &[], 1).with_max_tokens(500));
    cluster.run_for(milliseconds(125));
    let record = cluster
        .complete_request(Request::new(create_tokens(2, 10), 0, &[], 1).with_max_tokens(100));
    assert_milliseconds(record.run_times[0], 12..25);
    assert_milliseconds(
        *record.run_times.last().unwrap() - record.run_times[0],
        1188..1189,
    );
    assert!(
        (13..=14).contains(&record.run_times.len()),
        "{:?}",
        record.run_times
    );
}

#[test]
fn ready_sequence_waits_for_memory_and_excess_is_rejected() {
    let mut cluster = create_cluster_with_memory(100_000);
    let running = cluster
        .submit_request(Request::new(create_tokens(1, 90_000), 0, &[], 1).with_max_tokens(100));
    cluster.run_for(milliseconds(600));
    let waiting = cluster.submit_request(Request::new(create_tokens(2, 30_000), 0, &[], 1));
    let excess = cluster.submit_request(Request::new(create_tokens(3, 30_000), 0, &[], 1));
    assert_eq!(
        cluster.wait_for_outcome(excess).rejection,
        Some(RejectionReason::OutOfMemory)
    );
    cluster.expect_answer(running);
    assert!(cluster.get_record(waiting).tokens.is_empty());
    cluster.expect_answer(waiting);
    assert!(get_peak_context_tokens(&cluster) <= 100_000);
}

#[test]
fn readers_of_one_document_share_its_memory_but_not_its_step_time() {
    let mut cluster = create_cluster_with_memory(100_000);
    let attempts = [1, 2, 3].map(|question| {
        let mut tokens = create_tokens(1, 90_000);
        tokens.extend(create_tokens(10 + question, 1000));
        cluster.submit_request(Request::new(tokens, 0, &[], 1).with_max_tokens(300))
    });
    cluster.run_for(milliseconds(2500));
    let load = &cluster.nodes[1].reports.last().unwrap().load;
    assert_eq!(
        (load.running_sequences, load.shared_context_tokens),
        (3, 2 * 175 * 512)
    );
    for attempt in attempts {
        cluster.expect_answer(attempt);
    }
    let counters = cluster.nodes[1].reports.last().unwrap().counters;
    assert!(counters.decode_context_token_steps > 3 * 290 * 91_000);
    cluster.expect_idle();
}

#[test]
fn outputs_that_outgrow_memory_abort_the_smallest_sequence() {
    let mut cluster = create_cluster_with_memory(10_000);
    let large = cluster
        .submit_request(Request::new(create_tokens(1, 6000), 0, &[], 1).with_max_tokens(1000));
    let small = cluster
        .submit_request(Request::new(create_tokens(2, 3000), 0, &[], 1).with_max_tokens(1000));
    cluster.expect_answer(large);
    let record = cluster.get_record(small);
    assert_eq!(record.abort, Some(AbortReason::OutOfMemory));
    assert!(
        record.tokens.len() > 400
            && cluster
                .generate_expected_tokens(small)
                .starts_with(&record.tokens)
    );
    assert!(get_peak_context_tokens(&cluster) <= 10_000);
    cluster.expect_idle();
}

#[test]
fn sequence_past_its_deadline_is_aborted() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let mut request = Request::new(create_tokens(1, 10), 0, &[], 1).with_max_tokens(1000);
    request.plan.is_admission_checked = false;
    request.deadline_after = milliseconds(2000);
    let attempt = cluster.submit_request(request);
    assert_eq!(
        cluster.wait_for_outcome(attempt).abort,
        Some(AbortReason::Expired)
    );
    assert_milliseconds(
        cluster.now - cluster.get_record(attempt).submitted_at,
        2000..2051,
    );
    cluster.expect_idle();
}

#[test]
fn steps_without_a_timer_take_the_same_time() {
    let [stepwise, coalesced] = [0, 100].map(|stream_interval| {
        let mut config = Config::default();
        config.worker.jitter = 0.1;
        config.worker.stream_interval = milliseconds(stream_interval);
        let mut cluster = Cluster::new(config, 1, 1);
        let create_request = |document| {
            Request::new(create_tokens(document, 20_000), 0, &[], 1)
                .with_max_tokens(1100 - document * 150)
        };
        let attempts: Vec<_> = (0..6)
            .map(|document| cluster.submit_request(create_request(document)))
            .collect();
        let get_end_times = |attempt| {
            let times = &cluster.expect_answer(attempt).run_times;
            (times[0], times[times.len() - 1])
        };
        attempts.into_iter().map(get_end_times).collect::<Vec<_>>()
    });
    assert_eq!(stepwise, coalesced);
}

#[test]
fn prompt_plus_its_answer_hits_every_full_block() {
    // The last token of the second answer completes a block.
    for (prompt_tokens, answer_tokens) in [(1000, 2100), (1000, 24), (512, 510), (1, 1024)] {
        let mut cluster = Cluster::new(Config::default(), 1, 2);
        let mut tokens = create_tokens(1, prompt_tokens);
        let request = Request::new(tokens.clone(), 0, &[], 1).with_max_tokens(answer_tokens);
        tokens.extend(&cluster.complete_request(request).tokens);
        tokens.push(7);
        let (block_count, tail_tokens) = (tokens.len() as u32 / 512, tokens.len() as u32 % 512);
        let follow_up = Request::new(tokens, 0, &[(0..block_count, &[1])], 2);
        assert_eq!(
            cluster.complete_request(follow_up).computed_tokens,
            tail_tokens
        );
        cluster.expect_idle();
    }
}

fn submit_for_tenant(
    cluster: &mut Cluster,
    tenant: u64,
    document: u32,
    token_count: u32,
) -> AttemptId {
    let mut request =
        Request::new(create_tokens(document, token_count), 0, &[], 1).with_max_tokens(1000);
    request.tenant = TenantId(tenant);
    cluster.submit_request(request)
}

#[test]
fn overflow_costs_only_the_tenant_that_holds_the_most_memory() {
    let mut cluster = create_cluster_with_memory(10_000);
    let [large, medium, small] = [(1, 4500), (1, 3000), (2, 1000)].map(|(tenant, token_count)| {
        submit_for_tenant(&mut cluster, tenant, token_count / 100, token_count)
    });
    cluster.expect_answer(small);
    cluster.expect_answer(large);
    assert_eq!(
        cluster.get_record(medium).abort,
        Some(AbortReason::OutOfMemory)
    );
}

#[test]
fn plan_that_preempts_a_tenant_aborts_its_largest_sequences_until_it_fits() {
    let mut cluster = create_cluster_with_memory(100_000);
    let running =
        [(1, 30_000), (1, 20_000), (1, 5000), (2, 35_000)].map(|(tenant, token_count)| {
            submit_for_tenant(&mut cluster, tenant, token_count / 100, token_count)
        });
    cluster.run_for(milliseconds(1000));
    let mut request = Request::new(create_tokens(1, 45_000), 0, &[], 1);
    (request.plan.preempted_tenant, request.tenant) = (Some(TenantId(1)), TenantId(3));
    assert_milliseconds(cluster.complete_request(request).run_times[0], 290..320);
    let aborted = running.map(|attempt| cluster.wait_for_outcome(attempt).abort.is_some());
    assert_eq!(aborted, [true, true, false, false]);
}
