//! Prefill timing, order and admission.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use kvfleet_config::Config;
use kvfleet_protocol::*;

use crate::assert_milliseconds;
use crate::cluster::*;

fn create_split_request(token_count: u32, segment_count: usize) -> Request {
    let block_count = token_count / 512;
    let mut request = Request::new(
        create_tokens(1, token_count),
        segment_count - 1,
        &[],
        segment_count,
    );
    let get_boundary = |index: usize| block_count * index as u32 / segment_count as u32;
    let create_segment = |index| match index {
        0 => create_assignment(0, get_boundary(1), &[]),
        _ => create_assignment(
            index,
            get_boundary(index + 1),
            &[(0..get_boundary(index), &[index - 1])],
        ),
    };
    request.plan.prefill = (0..segment_count).map(create_segment).collect();
    request
}

#[test]
fn handoff_streams_while_prefill_runs() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let record = cluster.complete_request(Request::new(create_tokens(1, 60_000), 0, &[], 1));
    // 375 ms of compute and one decode step, but not the 43 ms of the transfer.
    assert_milliseconds(record.run_times[0], 387..390);
    assert_eq!(record.computed_tokens, 60_000);
    assert_eq!(cluster.get_counters(0).sent_bytes, 117 * 2048);
    cluster.expect_idle();
}

#[test]
fn request_computes_at_least_one_token() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    for (token_count, expected) in [(1024, 1024), (1024, 1), (1030, 6), (3, 3)] {
        let record =
            cluster.complete_request(Request::new(create_tokens(1, token_count), 0, &[], 1));
        assert_eq!(record.computed_tokens, expected);
    }
}

#[test]
fn short_request_overtakes_an_upload_unless_the_order_is_fifo() {
    for (due_after, expected) in [(milliseconds(2000), 12..30), (milliseconds(0), 900..930)] {
        let mut cluster = Cluster::new(Config::default(), 1, 2);
        let mut upload = Request::new(create_tokens(1, 160_000), 0, &[], 1);
        upload.plan.prefill[0].due_after = due_after;
        let upload = cluster.submit_request(upload);
        cluster.run_for(milliseconds(100));
        let mut question = Request::new(create_tokens(2, 500), 0, &[], 2);
        question.plan.prefill[0].due_after = due_after / 10;
        assert_milliseconds(cluster.complete_request(question).run_times[0], expected);
        cluster.expect_answer(upload);
    }
}

#[test]
fn split_segments_compute_at_once_and_pay_the_overhead() {
    let mut cluster = Cluster::new(Config::default(), 4, 1);
    let record = cluster.complete_request(create_split_request(163_840, 4));
    // A segment takes 282 ms. The last three finish in turn, each after a transfer of 29 ms.
    assert_milliseconds(record.run_times[0], 282 + 3 * 24 + 12..282 + 3 * 29 + 20);
    assert_eq!(record.computed_tokens, 163_840);
    assert_eq!(cluster.get_counters(3).prefill_charged_tokens, 20 * 2253);
    cluster.expect_idle();
}

#[test]
fn computed_block_is_unfinished_until_earlier_blocks_are_held() {
    let mut cluster = Cluster::new(Config::default(), 2, 2);
    let mut blocker = Request::new(create_tokens(2, 80_000), 0, &[], 3);
    blocker.plan.prefill[0].due_after = milliseconds(0);
    cluster.submit_request(blocker);
    cluster.run_for(milliseconds(1));
    let attempt = cluster.submit_request(create_split_request(20_480, 2));
    cluster.run_for(milliseconds(400));
    assert_eq!(cluster.get_counters(1).prefill_tokens, 10_240);
    assert_eq!(
        cluster.nodes[1].worker.get_state().store.dram.block_count,
        0
    );
    cluster.expect_answer(attempt);
}

#[test]
fn million_token_prompt_takes_under_two_seconds_on_eight_workers() {
    let mut cluster = Cluster::new(Config::default(), 8, 1);
    assert_milliseconds(
        cluster
            .complete_request(create_split_request(1_000_000, 8))
            .run_times[0],
        860..1600,
    );
    assert_eq!(cluster.sum_prefill_tokens(), 1_000_000);
}

#[test]
fn idle_worker_accepts_work_longer_than_the_target() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    cluster.complete_request(Request::new(create_tokens(1, 400_000), 0, &[], 1));
}

#[test]
fn late_work_is_rejected_before_any_prefill() {
    for (is_checked, due_after, expected) in [
        (true, 2000, Some(RejectionReason::WouldBeLate)),
        (true, 100, Some(RejectionReason::WouldBeLate)),
        (false, 2000, None),
    ] {
        let mut cluster = Cluster::new(Config::default(), 1, 1);
        let accepted = cluster.submit_request(Request::new(create_tokens(1, 250_000), 0, &[], 1));
        let mut request = Request::new(create_tokens(2, 100_000), 0, &[], 1);
        request.plan.is_admission_checked = is_checked;
        request.plan.prefill[0].due_after = milliseconds(due_after);
        let attempt = cluster.submit_request(request);
        cluster.expect_answer(accepted);
        let record = cluster.wait_for_outcome(attempt);
        assert_eq!(
            (record.rejection, record.has_prefill_started),
            (expected, expected.is_none())
        );
        cluster.expect_idle();
    }
}

#[test]
fn work_that_cannot_meet_its_limits_stops_at_once() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let mut late_first_token = Request::new(create_tokens(1, 160_000), 0, &[], 1);
    late_first_token.plan.first_token_limit = milliseconds(900);
    let mut late_last_token =
        Request::new(create_tokens(2, 160_000), 0, &[], 1).with_max_tokens(100);
    late_last_token.deadline_after = milliseconds(2000);
    for request in [late_first_token, late_last_token] {
        let attempt = cluster.submit_request(request);
        assert_eq!(
            cluster.wait_for_outcome(attempt).abort,
            Some(AbortReason::TooLate)
        );
        cluster.expect_idle();
    }
    assert_eq!(cluster.sum_prefill_tokens(), 0);
}

#[test]
fn late_timers_lose_no_compute_and_a_pause_gains_none() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    cluster.timer_lateness = milliseconds(1);
    let record = cluster.complete_request(Request::new(create_tokens(1, 160_000), 0, &[], 1));
    assert_milliseconds(record.run_times[0], 1012..1018);

    let attempt = cluster.submit_request(Request::new(create_tokens(2, 160_000), 0, &[], 1));
    cluster.run_for(milliseconds(100));
    cluster.nodes[0].is_paused = true;
    cluster.run_for(milliseconds(300));
    cluster.nodes[0].is_paused = false;
    assert_milliseconds(cluster.expect_answer(attempt).run_times[0], 1275..1315);
}

#[test]
fn inconsistent_plan_is_rejected() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let changes: [fn(&mut Request); 5] = [
        |request| {
            let version = Some("v2".to_owned());
            request.deployment = kvfleet_protocol::Deployment {
                version,
                ..Default::default()
            }
            .get_id()
            .into();
        },
        |request| request.plan.prefill[0].block_count = 1,
        |request| request.plan.decode.block_count = 9,
        |request| request.plan.decode.fetches[0].blocks = 0..9,
        |request| request.limits.max_tokens = 0,
    ];
    for change in changes {
        let mut request = Request::new(create_tokens(1, 2048), 0, &[], 1);
        change(&mut request);
        let attempt = cluster.submit_request(request);
        assert_eq!(
            cluster.wait_for_outcome(attempt).rejection,
            Some(RejectionReason::InvalidPlan)
        );
    }
    cluster.expect_idle();
}

#[test]
fn recomputation_after_a_failed_fetch_makes_no_accepted_work_late() {
    let mut cluster = Cluster::new(Config::default(), 2, 1);
    cluster.nodes[1].is_paused = true;
    let stale: Vec<_> = (0..8)
        .map(|document| {
            let mut request =
                Request::new(create_tokens(document, 160_000), 0, &[(0..312, &[1])], 2);
            request.plan.prefill[0].due_after = milliseconds(100);
            cluster.submit_request(request)
        })
        .collect();
    cluster.run_for(milliseconds(200));
    assert_milliseconds(
        cluster
            .complete_request(Request::new(create_tokens(9, 60_000), 0, &[], 2))
            .run_times[0],
        0..2000,
    );
    let outcomes: Vec<_> = stale
        .iter()
        .map(|&attempt| cluster.wait_for_outcome(attempt).abort)
        .collect();
    assert!(outcomes.contains(&None), "{outcomes:?}");
    cluster.expect_idle();
}

#[test]
fn task_that_starves_in_the_queue_is_aborted() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let mut blocker = Request::new(create_tokens(1, 800_000), 0, &[], 1);
    blocker.plan.prefill[0].due_after = milliseconds(0);
    cluster.submit_request(blocker);
    cluster.run_for(milliseconds(1));
    let mut request = Request::new(create_tokens(2, 700), 0, &[], 1);
    request.plan.predicted_first_token_after = milliseconds(5000);
    let attempt = cluster.submit_request(request);
    assert_eq!(
        cluster.wait_for_outcome(attempt).abort,
        Some(AbortReason::TooLate)
    );
    assert_milliseconds(
        cluster.now - cluster.get_record(attempt).submitted_at,
        2000..2060,
    );
}

/// Deferral lowers a task's priority, and inheritance raises it. If both ran on every update, two
/// tasks that wait for each other's blocks would never let `handle_timeout` return.
#[test]
fn tasks_that_wait_for_each_other_do_not_livelock() {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || sender.send(run_mutually_waiting_tasks()));
    // Virtual time stops in a livelock, so only a real timeout can detect one.
    let computed_tokens = receiver
        .recv_timeout(Duration::from_secs(30))
        .expect("the scenario neither livelocks nor panics");
    // Each task computed one half of the shared blocks, so each waited for the other. The second
    // started with nothing to compute, which adds the minimum of one token.
    assert_eq!(computed_tokens, [240 * 512, 241 * 512 + 1, 140_000]);
}

/// Returns the computed tokens of two requests that share 480 blocks, and of an unrelated one that
/// is on time with the compute of either but late with that of both.
fn run_mutually_waiting_tasks() -> [u32; 3] {
    let mut cluster = Cluster::new(Config::default(), 2, 2);
    cluster.nodes[1].is_paused = true;
    cluster.nodes[3].is_paused = true;
    let create_request = |block_count: u32, steps: &[(BlockRange, &[usize])], decode| {
        let mut request = Request::new(create_tokens(1, block_count * 512), 0, steps, decode);
        request.plan.prefill[0].due_after = milliseconds(100);
        request
    };
    // This reservation never starts. Blocks 0..240 are left to it until it expires after 1 s.
    cluster.submit_request(create_request(240, &[(0..240, &[1])], 3));
    cluster.run_for(milliseconds(800));
    let requests = [
        // Claims blocks 240..480.
        create_request(480, &[], 2),
        // Its fetch times out in the tick of that expiry, so it is updated first and claims 0..240.
        create_request(481, &[(480..481, &[1])], 2),
        Request::new(create_tokens(2, 140_000), 0, &[], 2),
    ];
    let attempts = requests.map(|request| cluster.submit_request(request));
    let computed_tokens = attempts.map(|attempt| cluster.expect_answer(attempt).computed_tokens);
    cluster.expect_idle();
    computed_tokens
}

#[test]
fn abandoned_task_keeps_an_inherited_priority_only_while_it_is_awaited_locally() {
    let mut cluster = Cluster::new(Config::default(), 1, 2);
    let upload = cluster.submit_request(Request::new(create_tokens(1, 160_000), 0, &[], 1));
    cluster.run_for(milliseconds(50));
    // The paused decode worker still awaits every block of the upload.
    cluster.nodes[1].is_paused = true;
    cluster.cancel_attempt(upload);
    let submit_urgent = |cluster: &mut Cluster, document, token_count, due_milliseconds| {
        let mut request = Request::new(create_tokens(document, token_count), 0, &[], 2);
        request.plan.prefill[0].due_after = milliseconds(due_milliseconds);
        cluster.submit_request(request)
    };
    let prefix = submit_urgent(&mut cluster, 1, 32 * 512, 20);
    let question = submit_urgent(&mut cluster, 2, 500, 50);
    assert_milliseconds(cluster.expect_answer(prefix).run_times[0], 50..120);
    assert_milliseconds(cluster.expect_answer(question).run_times[0], 50..150);
}

#[test]
fn inherited_priority_does_not_undo_a_deferral() {
    let mut cluster = Cluster::new(Config::default(), 2, 1);
    cluster.nodes[1].is_paused = true;
    let mut submit = |document, block_count: u32, sources: &[usize], due_milliseconds| {
        let tokens = create_tokens(document, block_count * 512);
        let mut request = Request::new(tokens, 0, &[(0..block_count, sources)], 2);
        request.plan.prefill[0].due_after = milliseconds(due_milliseconds);
        cluster.submit_request(request)
    };
    // The fetch fails after 200 ms, which leaves 1 s of compute that admission has not seen.
    let readers = [submit(1, 312, &[1], 200), submit(1, 312, &[1], 100)];
    let accepted = submit(2, 450, &[], 2000);
    assert_milliseconds(cluster.expect_answer(accepted).run_times[0], 1440..2000);
    for reader in readers {
        cluster.expect_answer(reader);
    }
}

#[test]
fn admission_counts_the_compute_that_would_inherit_the_priority() {
    let mut cluster = Cluster::new(Config::default(), 1, 1);
    let mut submit = |document, token_count, due_milliseconds| {
        let mut request = Request::new(create_tokens(document, token_count), 0, &[], 1);
        request.plan.prefill[0].due_after = milliseconds(due_milliseconds);
        cluster.submit_request(request)
    };
    submit(1, 240_000, 1900);
    submit(2, 160_000, 4000);
    let [short, long] = [30_000, 160_000].map(|token_count| submit(2, token_count, 500));
    assert_eq!(
        cluster.wait_for_outcome(long).rejection,
        Some(RejectionReason::WouldBeLate)
    );
    assert_milliseconds(cluster.expect_answer(short).run_times[0], 190..260);
}
