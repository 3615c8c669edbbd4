//! Schedulers and workers whose replies all arrive, but late.

use super::credit::grant_credit;
use super::*;

/// In place of a delay: the scheduler is disconnected.
const ABSENT: u32 = u32::MAX;

/// Submits a request every `interval` ms, and returns how many of the last 100 of 300 start. Each
/// scheduler, and every worker, replies after its delay in ms.
fn count_started_requests(interval: u32, scheduler_delays: [u32; 3], worker_delay: u32) -> usize {
    count_started_requests_with_credit(interval, scheduler_delays, worker_delay, None)
}

/// Each heartbeat comes with credit for `credit_request_count` requests.
fn count_started_requests_with_credit(
    interval: u32,
    scheduler_delays: [u32; 3],
    worker_delay: u32,
    credit_request_count: Option<u32>,
) -> usize {
    count_started_requests_with_varying_delays(
        interval,
        |_| scheduler_delays,
        worker_delay,
        credit_request_count,
    )
}

/// `get_scheduler_delays` takes the time in ms at which a message is sent.
fn count_started_requests_with_varying_delays(
    interval: u32,
    get_scheduler_delays: impl Fn(u32) -> [u32; 3],
    worker_delay: u32,
    credit_request_count: Option<u32>,
) -> usize {
    let mut harness = Harness::new();
    for rank in (0..3).filter(|&rank| get_scheduler_delays(0)[usize::from(rank)] == ABSENT) {
        let event = NetworkEvent::Disconnected(get_scheduler(rank));
        harness.manager.handle_network_event(harness.now, event);
    }
    let (mut replies, mut started_count) = (Vec::new(), 0);
    for time in 0..300 * interval + 5000 {
        if time % 100 == 0 {
            (0..3).for_each(|rank| harness.receive_heartbeat(rank, true));
            if let Some(request_count) = credit_request_count {
                (0..3).for_each(|rank| grant_credit(&mut harness, rank, request_count, &[]));
            }
        }
        if time % interval == 0 && time / interval < 300 {
            harness.submit(RequestId((time / interval).into()));
        }
        for command in std::mem::take(&mut harness.commands) {
            let NetworkCommand::Send(peer, message) = command else {
                continue;
            };
            let rank = (0..3).find(|&rank| get_scheduler(rank) == peer);
            let scheduler_delays = get_scheduler_delays(time);
            let due_at = time + rank.map_or(worker_delay, |rank| scheduler_delays[rank as usize]);
            match message {
                Message::PlanRequest(request) => {
                    replies.push((due_at, peer, rank, request.attempt))
                }
                Message::Reserve(request) => replies.push((due_at, peer, rank, request.attempt)),
                Message::Start(attempt, _) if [get_decode(0), get_decode(1)].contains(&peer) => {
                    started_count += usize::from(attempt.request.0 >= 200);
                    harness.manager.cancel(harness.now, attempt.request);
                }
                _ => {}
            }
        }
        for (_, peer, rank, attempt) in replies.extract_if(.., |reply| reply.0 <= time) {
            let workers = &harness.manager.workers;
            let usable_index = (0..2).find(|&index| workers.is_usable(get_decode(index)));
            match (rank, usable_index) {
                (Some(rank), Some(index)) => harness.receive_plan(rank, attempt, index),
                (Some(rank), None) => {
                    harness.receive_refusal(rank, attempt, RefusalReason::Unavailable)
                }
                (None, _) => harness.receive(peer, Message::ReserveReply(attempt, Ok(()))),
            }
        }
        harness.advance_milliseconds(1);
    }
    let failure = (harness.events.iter()).find(|event| matches!(event, Observed::Failed(_)));
    assert_eq!(failure, None);
    started_count
}

#[test]
fn standbys_take_over_from_a_scheduler_that_replies_after_the_cutoff() {
    for (interval, delay) in [(2, 40), (40, 40), (200, 95), (3000, 40)] {
        let started_count = count_started_requests(interval, [delay, 0, 0], 0);
        assert_eq!(started_count, 100, "every {interval} ms");
    }
}

#[test]
fn the_cutoff_grows_although_no_request_waits_for_its_plan() {
    for delays in [[32; 3], [36, 100_000, 100_000]] {
        assert_eq!(count_started_requests(100, delays, 32), 100, "{delays:?}");
    }
}

#[test]
fn admitted_requests_start_on_distant_workers() {
    assert_eq!(count_started_requests(200, [0; 3], 110), 100);
    // New requests are refused while every worker has an overdue reply, but none fails.
    assert!(count_started_requests(200, [0; 3], 300) > 50);
}

#[test]
fn credited_requests_start_with_a_scheduler_round_trip_of_80_milliseconds() {
    assert_eq!(
        count_started_requests_with_credit(250, [80; 3], 0, Some(100)),
        100
    );
}

#[test]
fn credited_requests_start_with_a_scheduler_round_trip_of_120_milliseconds() {
    assert_eq!(
        count_started_requests_with_credit(250, [120; 3], 0, Some(100)),
        100
    );
}

#[test]
fn credited_requests_start_with_a_scheduler_round_trip_under_400_milliseconds() {
    for delays in [
        [200; 3],
        [390; 3],
        [120, ABSENT, ABSENT],
        [390, ABSENT, ABSENT],
    ] {
        for interval in [20, 250, 1000] {
            let started_count = count_started_requests_with_credit(interval, delays, 0, Some(100));
            assert_eq!(started_count, 100, "{delays:?}, every {interval} ms");
        }
    }
}

/// Known issue: an admitted request waits at most 400 ms for a plan until one has arrived in time.
#[test]
#[should_panic(expected = "Failed(RetriesExhausted)")]
fn credited_requests_do_not_fail_with_a_scheduler_round_trip_of_450_milliseconds() {
    count_started_requests_with_credit(250, [450; 3], 0, Some(100));
}

/// Known issue: retries spend their time on standbys that send heartbeats but no replies.
/// Whether a request fails depends on the phase of the probes, and so on both the interval and the delay.
mod credited_requests_do_not_fail_with_a_distant_scheduler_and_silent_standbys {
    fn check_case(interval: u32, delay: u32) {
        println!("interval {interval} ms, delay {delay} ms");
        let delays = [delay, 1_000_000, 1_000_000];
        super::count_started_requests_with_credit(interval, delays, 0, Some(100));
    }

    macro_rules! define_expected_failures {
        ($($name:ident: ($interval:literal, $delay:literal),)*) => {
            const FAILING_CASES: &[(u32, u32)] = &[$(($interval, $delay)),*];
            $(
                #[test]
                #[should_panic(expected = "Failed(RetriesExhausted)")]
                fn $name() {
                    check_case($interval, $delay);
                }
            )*
        };
    }

    define_expected_failures! {
        interval_100_delay_350: (100, 350),
        interval_100_delay_370: (100, 370),
        interval_250_delay_210: (250, 210),
        interval_250_delay_360: (250, 360),
        interval_250_delay_370: (250, 370),
        interval_250_delay_390: (250, 390),
        interval_500_delay_250: (500, 250),
        interval_500_delay_350: (500, 350),
        interval_500_delay_390: (500, 390),
    }

    #[test]
    fn other_intervals_and_delays() {
        for interval in [20, 50, 100, 250, 500] {
            for delay in (250..400).step_by(10) {
                if !FAILING_CASES.contains(&(interval, delay)) {
                    check_case(interval, delay);
                }
            }
        }
    }
}

#[test]
fn silent_standbys_do_not_replace_a_scheduler_that_replies_before_the_cutoff() {
    assert_eq!(count_started_requests(50, [26, 100_000, 100_000], 0), 100);
}

#[test]
fn slower_standbys_do_not_replace_a_scheduler_that_replies_before_the_cutoff() {
    let started_count = count_started_requests(50, [26, 60, 60], 0);
    assert_eq!(
        started_count, 100,
        "requests were refused with slower standbys"
    );
}

#[test]
fn a_faster_standby_takes_over_although_a_slower_one_has_a_better_rank() {
    for interval in [2, 50, 3000] {
        for first_delay in [26, 38, 45] {
            let started_count = count_started_requests(interval, [first_delay, 60, 0], 0);
            assert_eq!(started_count, 100, "{first_delay} ms, every {interval} ms");
        }
    }
}

#[test]
fn requests_that_arrive_while_a_reply_is_in_transit_do_not_go_to_slower_standbys() {
    for interval in [13, 25, 26] {
        let started_count = count_started_requests(interval, [26, 60, 60], 0);
        assert_eq!(started_count, 100, "every {interval} ms");
    }
}

#[test]
fn the_only_scheduler_that_replies_before_the_cutoff_gets_most_requests() {
    for interval in [50, 500] {
        // A tenth of the requests try the first scheduler, and their hedges are too late.
        let started_count = count_started_requests(interval, [45, 26, 60], 0);
        assert!(started_count >= 89, "{started_count}, every {interval} ms");
    }
}

#[test]
fn distant_standbys_take_all_requests_from_a_scheduler_that_replies_after_the_cutoff() {
    let started_count = count_started_requests(50, [45, 20, 20], 0);
    assert_eq!(
        started_count, 100,
        "requests were refused with distant standbys"
    );
}

/// Every scheduler is `initial_delay` ms away for 6 s and near for 3 s. Then the first one's delay varies.
fn count_started_requests_with_jitter(initial_delay: u32) -> usize {
    let get_delays = |time| match time / 50 {
        ..120 => [initial_delay; 3],
        120..180 => [0; 3],
        index => [index * 37 % 51, 0, 0],
    };
    count_started_requests_with_varying_delays(50, get_delays, 0, None)
}

#[test]
fn near_standbys_take_over_from_a_scheduler_with_jitter() {
    assert_eq!(count_started_requests_with_jitter(0), 100);
}

#[test]
fn standbys_that_were_distant_take_over_from_a_scheduler_with_jitter() {
    let started_count = count_started_requests_with_jitter(150);
    assert_eq!(
        started_count, 100,
        "requests were refused with near standbys"
    );
}
