//! Predictions for an engine that decodes a prompt's tail, and is preempted only between long steps.

use kvfleet_protocol::{AttemptUpdate, EngineCapabilities};

use super::*;

/// Returns one worker of each role, which prefill 1,000 tokens a second, and the size of a block.
fn create_harness() -> (Harness, u32) {
    let mut config = create_config(PolicyName::Kvfleet);
    config.requests.first_token_target = Duration::from_secs(60);
    let mut profile = config.hardware.scale_to(&config.model);
    profile.prefill_tokens_per_second = 1000.0;
    profile.engine = EngineCapabilities {
        decodes_tail: true,
        prefill_step_tokens: 2000,
        ..Default::default()
    };
    let mut harness = Harness::with_config(&config, 0, 0);
    harness.add_worker(Role::Prefill, &profile);
    harness.add_worker(Role::Decode, &profile);
    (harness, config.model.block_tokens)
}

/// Plans a prompt whose first `cached_blocks` are on the prefill worker.
fn predict_seconds(harness: &mut Harness, prompt_tokens: u32, cached_blocks: u32) -> f64 {
    let request = PlanRequest {
        first_token_budget: Duration::from_secs(60),
        deadline_after: Duration::from_secs(600),
        ..harness.create_request(prompt_tokens.into(), prompt_tokens)
    };
    if cached_blocks > 0 {
        harness.store_blocks(0, &request, 0..cached_blocks, Tier::Dram);
    }
    let plan = harness.plan(&request).unwrap();
    plan.predicted_first_token_after.as_secs_f64()
}

#[test]
fn only_a_prompt_with_a_new_block_waits_for_the_running_prefill_step() {
    let (mut harness, block_tokens) = create_harness();
    let block_seconds = f64::from(block_tokens) / 1000.0;
    assert_close(predict_seconds(&mut harness, 20_000, 0), 20.0, 0.1);
    assert_close(
        predict_seconds(&mut harness, block_tokens + 100, 1),
        0.1,
        0.05,
    );
    assert_close(
        predict_seconds(&mut harness, 2 * block_tokens, 1),
        1.0 + block_seconds,
        0.05,
    );
}

#[test]
fn the_first_decode_step_is_learned_alone_and_beside_another_start() {
    let (mut harness, block_tokens) = create_harness();
    for _ in 0..2 {
        let mut report = WorkerReport::default();
        for duration in [300, 500].map(Duration::from_millis) {
            let request = harness.create_request(0, 100);
            harness.plan(&request).unwrap();
            let PlanRequest {
                attempt,
                tenant,
                prompt_tokens,
                limits,
                ..
            } = request;
            report.updates.extend([
                AttemptUpdate::Reserved {
                    attempt,
                    tenant,
                    prompt_tokens,
                    limits,
                },
                AttemptUpdate::FirstStepMeasured { attempt, duration },
                AttemptUpdate::Ended {
                    attempt,
                    output_tokens: 1,
                    is_end_of_sequence: false,
                },
            ]);
        }
        harness.advance_time(Duration::from_secs(1));
        harness.send_report(1, Duration::ZERO, &report);
    }
    for (tail_tokens, expected) in [(100, 0.3), (101, 0.5), (200, 0.6)] {
        assert_close(
            predict_seconds(&mut harness, block_tokens + tail_tokens, 1),
            expected,
            0.03,
        );
    }
}
