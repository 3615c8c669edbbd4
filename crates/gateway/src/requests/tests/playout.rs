//! The reserve of tokens that a stream with a stream interval keeps.

use super::*;

/// Returns a gateway that has received one token, and then `run_length` more each 100 ms, three times.
fn start_stream(run_length: u32) -> Harness {
    let mut config = Config::default();
    config.requests.stream_reserve = Duration::from_millis(300);
    let mut harness = Harness::with_config(&config);
    harness.submit(REQUEST);
    harness.prefill_attempt(get_attempt(1), 0);
    harness.receive_tokens(0, get_attempt(1), 0, &[0], false);
    assert_eq!(harness.events[1..], [Observed::Tokens(vec![0])]);
    for offset in (0..3).map(|index| 1 + index * run_length) {
        harness.advance_milliseconds(100);
        let tokens: Vec<_> = (offset..offset + run_length).collect();
        harness.receive_tokens(0, get_attempt(1), offset, &tokens, false);
    }
    harness
}

fn list_tokens(harness: &Harness) -> Vec<u32> {
    let runs = harness.events.iter().filter_map(|event| match event {
        Observed::Tokens(tokens) | Observed::Completed { tokens, .. } => Some(tokens),
        _ => None,
    });
    runs.flatten().copied().collect()
}

#[test]
fn the_reserve_plays_at_the_target_rate_during_a_migration() {
    let mut harness = start_stream(5);
    assert_eq!(list_tokens(&harness), Vec::from_iter(0..10));
    harness.handle_event(NetworkEvent::Disconnected(get_decode(0)));
    assert_eq!(
        harness.get_last_plan_request().1.prompt_tokens,
        PROMPT_TOKENS + 16
    );
    harness.prefill_attempt(get_attempt(2), 1);
    for expected_count in [13, 16] {
        harness.advance_milliseconds(175);
        assert_eq!(list_tokens(&harness).len(), expected_count);
    }
    harness.receive_tokens(1, get_attempt(2), 0, &[16], true);
    assert_eq!(list_tokens(&harness), Vec::from_iter(0..17));
}

#[test]
fn the_reserve_goes_out_with_the_last_token_or_before_a_failure() {
    let mut completed = start_stream(5);
    completed.receive_tokens(0, get_attempt(1), 16, &[16], true);
    assert_eq!(list_tokens(&completed), Vec::from_iter(0..17));

    let mut failed = start_stream(5);
    failed.handle_event(NetworkEvent::Disconnected(get_decode(0)));
    failed.receive_refusal(0, get_attempt(2), RefusalReason::DeadlineTooShort);
    assert_eq!(list_tokens(&failed), Vec::from_iter(0..16));
    assert!(matches!(failed.events.last(), Some(Observed::Failed(_))));
}

#[test]
fn a_stream_at_the_target_rate_keeps_no_reserve() {
    assert_eq!(list_tokens(&start_stream(2)), Vec::from_iter(0..7));
}

/// Returns a gateway that was paused, and `elapsed_milliseconds` later received a new stream's first token.
fn start_stream_after_pause(elapsed_milliseconds: u32) -> Harness {
    let mut harness = start_stream(5);
    harness.now += Duration::from_millis(70);
    harness.manager.handle_timeout(harness.now);
    harness.receive_tokens(0, get_attempt(1), 16, &[16], true);
    harness.advance_milliseconds(elapsed_milliseconds);
    harness.submit(REQUEST);
    harness.prefill_attempt(get_attempt(1), 0);
    harness.events.clear();
    harness.receive_tokens(0, get_attempt(1), 0, &[0], false);
    harness
}

#[test]
fn a_stream_starts_one_token_interval_late_only_soon_after_a_pause_of_the_gateway() {
    let mut short = start_stream_after_pause(0);
    short.advance_milliseconds(40);
    assert_eq!(short.events, []);
    short.receive_tokens(0, get_attempt(1), 1, &[1], true);
    assert_eq!(list_tokens(&short), [0, 1]);

    let mut long = start_stream_after_pause(0);
    long.advance_milliseconds(75);
    assert_eq!(long.events, [Observed::Tokens(vec![0])]);

    assert_eq!(list_tokens(&start_stream_after_pause(2000)), [0]);
}

#[test]
fn the_decode_worker_is_told_of_a_stop_string_that_ends_a_stream() {
    let mut harness = start_stream(5);
    harness.manager.complete_early(harness.now, REQUEST);
    harness.collect_outputs();
    let is_match = |message: &Message| *message == Message::StopMatched(get_attempt(1));
    assert_eq!(harness.find_recipients(is_match), [get_decode(0)]);
}

/// Returns a gateway with `config` that has received the first token of a stream of `deployment`.
fn start_stream_of(config: &Config, deployment: Deployment) -> Harness {
    let mut harness = Harness::with_config(config);
    let state = DeploymentState {
        deployment,
        is_ready: true,
        has_workers: true,
        share: 1.0,
        max_context_tokens: 0,
        decode_memories: Vec::new(),
        lacks_prefix_sharing: false,
    };
    harness.receive(get_scheduler(0), Message::Deployments([state].into()));
    harness.submit(REQUEST);
    harness.prefill_attempt(get_attempt(1), 0);
    harness.receive_tokens(0, get_attempt(1), 0, &[0], false);
    harness
}

/// Returns a config whose own model is not that of the harness's requests.
fn create_other_config(token_interval_milliseconds: u64) -> Config {
    let mut config = Config::default();
    config.model.name = "other".to_owned();
    config.requests.token_interval_target = Duration::from_millis(token_interval_milliseconds);
    config
}

#[test]
fn the_progress_timeout_follows_the_settings_of_the_deployment() {
    for (token_interval, stream_interval, expected_milliseconds) in
        [(300, 100, 6100), (50, 2000, 3000)]
    {
        let mut worker_config = Config::default();
        worker_config.requests.token_interval_target = Duration::from_millis(token_interval);
        worker_config.worker.stream_interval = Duration::from_millis(stream_interval);
        let mut harness = start_stream_of(&create_other_config(50), worker_config.get_deployment());
        harness.advance_milliseconds(expected_milliseconds - 1);
        assert_eq!(harness.manager.get_counters().migration_count, 0);
        harness.advance_milliseconds(2);
        assert_eq!(harness.manager.get_counters().migration_count, 1);
    }
}

#[test]
fn a_fast_model_keeps_its_reserve_at_the_gateway_of_a_slow_one() {
    let mut worker_config = Config::default();
    worker_config.requests.token_interval_target = Duration::from_millis(40);
    let mut harness = start_stream_of(&create_other_config(3000), worker_config.get_deployment());
    harness.advance_milliseconds(100);
    harness.receive_tokens(0, get_attempt(1), 1, &[1, 2, 3, 4, 5], false);
    assert_eq!(list_tokens(&harness), [0, 1, 2, 3]);
}
