use std::time::Duration;

use kvfleet_model::build_prompt;
use kvfleet_protocol::{Assignment, AttemptId, OutputLimits, Plan, RequestId, Retention};
use slotmap::SlotMap;

use super::*;
use crate::{Priority, RangeSet};

const BLOCK_TOKENS: u32 = 4;
const BLOCK_COUNT: u32 = 6;
const START: Timestamp = Timestamp::ZERO;

fn create_engine() -> VllmEngine {
    let mut config = Config::default();
    config.model.block_tokens = BLOCK_TOKENS;
    config.worker.prefill_chunk_tokens = 2 * BLOCK_TOKENS;
    VllmEngine::new(&config, 8)
}

fn create_reservation() -> Arc<Reservation> {
    let assignment = Assignment {
        worker: "127.0.0.1:1"
            .parse::<std::net::SocketAddr>()
            .unwrap()
            .into(),
        block_count: BLOCK_COUNT,
        fetches: Vec::new(),
        retention: Retention::Home,
        remote_sources: Vec::new(),
        home_ranges: Vec::new(),
        ready_after: Duration::ZERO,
        due_after: Duration::ZERO,
    };
    let tokens = [0; (BLOCK_COUNT * BLOCK_TOKENS) as usize];
    Arc::new(Reservation {
        attempt: AttemptId {
            request: RequestId(1),
            number: 0,
        },
        tenant: Default::default(),
        prompt: build_prompt(Default::default(), &tokens, BLOCK_TOKENS).into(),
        plan: Arc::new(Plan {
            prefill: vec![assignment.clone()],
            decode: assignment,
            cached_blocks: 0,
            in_flight_blocks: None,
            history: Default::default(),
            lifetime_copies: Vec::new(),
            service_tier: Default::default(),
            is_admission_checked: true,
            preempted_tenant: None,
            predicted_first_token_after: Duration::ZERO,
            first_token_limit: Duration::MAX,
        }),
        limits: OutputLimits {
            max_tokens: 9,
            min_tokens: 0,
            ignore_eos: false,
        },
        has_stop_condition: false,
        deadline_after: Duration::MAX,
        is_admitted: false,
        deployment: Default::default(),
    })
}

/// Each block's checksum field holds its index.
fn create_blocks(blocks: BlockRange) -> Vec<Block> {
    let create_block = |index: u32| Block::from_plaintext(Default::default(), index.into());
    blocks.map(create_block).collect()
}

fn submit_prefill(
    engine: &mut VllmEngine,
    id: PrefillId,
    missing: BlockRange,
    assigned: BlockRange,
    due_seconds: u64,
) {
    let input = PrefillInput {
        link_bytes_per_second: u64::MAX,
        reservation: &create_reservation(),
        priority: Priority::new(START, Some(Duration::from_secs(due_seconds))),
        missing: &missing.into(),
        assigned: &assigned.into(),
        tail_tokens: 0,
        is_detached: false,
    };
    engine.submit_prefill(START, id, input, create_blocks);
}

fn take_events(engine: &mut VllmEngine) -> Vec<EngineEvent<Block>> {
    std::iter::from_fn(|| engine.poll_event(START)).collect()
}

fn poll_job(engine: &mut VllmEngine) -> Option<Job> {
    take_events(engine);
    engine.poll_job()
}

/// Returns the completion that starts next, after checking that it has the whole prefix in order.
fn expect_completion(engine: &mut VllmEngine, blocks: BlockRange) -> CompletionId {
    let Some(Job::Start(completion)) = poll_job(engine) else {
        panic!("expected a completion with the blocks {blocks:?}");
    };
    assert_eq!(completion.stored_blocks, create_blocks(0..blocks.start));
    assert_eq!(completion.prefill_block_count as usize, blocks.len());
    completion.id
}

fn return_blocks(engine: &mut VllmEngine, id: CompletionId, blocks: BlockRange) {
    let prompt = &create_reservation().prompt;
    for (index, block) in blocks.clone().zip(create_blocks(blocks)) {
        let result = JobResult::Block {
            id,
            owner: prompt.owner,
            is_flex: false,
            log_position: None,
            chain: prompt.chain.clone(),
            index,
            block,
        };
        engine.handle_job_result(START, result);
    }
}

#[test]
fn a_prompt_is_sent_once_and_the_next_before_its_last_step() {
    let (mut engine, mut ids) = (create_engine(), SlotMap::with_key());
    let id = ids.insert(());
    submit_prefill(&mut engine, id, 0..6, 1..6, 1);
    assert!(poll_job(&mut engine).is_none());
    submit_prefill(&mut engine, id, 1..6, 1..6, 1);
    submit_prefill(&mut engine, ids.insert(()), 0..6, 0..6, 2);
    let first = expect_completion(&mut engine, 1..6);
    return_blocks(&mut engine, first, 1..3);
    assert!(poll_job(&mut engine).is_none());
    return_blocks(&mut engine, first, 3..5);
    let second = expect_completion(&mut engine, 0..6);
    return_blocks(&mut engine, first, 5..6);
    return_blocks(&mut engine, second, 0..6);
    assert!(poll_job(&mut engine).is_none());
    assert_eq!(
        engine.get_load().charged_prefill.tokens,
        u64::from(11 * BLOCK_TOKENS)
    );
}

#[test]
fn an_urgent_request_preempts_a_long_one_whose_late_blocks_are_ignored() {
    let (mut engine, mut ids) = (create_engine(), SlotMap::with_key());
    let id = ids.insert(());
    submit_prefill(&mut engine, id, 0..6, 0..6, 2);
    let preempted = expect_completion(&mut engine, 0..6);
    // Block 0 arrives from another request while the engine computes it.
    submit_prefill(&mut engine, id, 1..6, 1..6, 2);
    return_blocks(&mut engine, preempted, 0..2);
    submit_prefill(&mut engine, ids.insert(()), 5..6, 5..6, 1);
    assert!(
        take_events(&mut engine).iter().any(|event| matches!(event,
        EngineEvent::ChunkFinished { id: other, blocks, .. } if *other == id && blocks.is_empty()))
    );
    assert!(matches!(poll_job(&mut engine), Some(Job::Cancel(id)) if id == preempted));
    let urgent = expect_completion(&mut engine, 5..6);
    return_blocks(&mut engine, preempted, 2..4);
    assert!(take_events(&mut engine).is_empty() && engine.poll_job().is_none());
    return_blocks(&mut engine, urgent, 5..6);
    expect_completion(&mut engine, 2..6);
}

fn submit_decode(engine: &mut VllmEngine, id: DecodeId) {
    let input = DecodeInput {
        reservation: &create_reservation(),
        priority: Priority::new(START, None),
        missing: &RangeSet::default(),
        is_activated: true,
    };
    engine.submit_decode(START, id, input, create_blocks);
}

#[test]
fn a_first_step_is_not_measured_if_it_includes_a_wait_for_a_slot() {
    let (mut engine, mut ids) = (create_engine(), SlotMap::<DecodeId, ()>::with_key());
    let ids: [_; 9] = std::array::from_fn(|_| ids.insert(()));
    ids.iter().for_each(|&id| submit_decode(&mut engine, id));
    let elapsed = Duration::from_millis(250);
    for (id, expected) in [(ids[7], Some(elapsed)), (ids[8], None)] {
        let result = JobResult::Tokens {
            id,
            tokens: vec![1],
            finish_reason: Some(FinishReason::Length),
        };
        engine.handle_job_result(START + elapsed, result);
        let measured = take_events(&mut engine)
            .into_iter()
            .find_map(|event| match event {
                EngineEvent::FirstStepMeasured { duration, .. } => Some(duration),
                _ => None,
            });
        assert_eq!(measured, expected);
    }
}

#[test]
fn a_reader_starts_while_an_earlier_one_of_its_prefix_has_no_token() {
    let (mut engine, mut ids) = (create_engine(), SlotMap::<DecodeId, ()>::with_key());
    for _ in 0..3 {
        let id = ids.insert(());
        submit_decode(&mut engine, id);
        let Some(Job::Start(completion)) = engine.poll_job() else {
            panic!("the sequence {id:?} has not started");
        };
        assert_eq!(completion.id, CompletionId::Answer(id));
    }
}

#[test]
fn steps_are_counted_once_for_the_batch_and_a_failure_keeps_its_tokens() {
    let (mut engine, mut ids) = (create_engine(), SlotMap::<DecodeId, ()>::with_key());
    let ids = [ids.insert(()), ids.insert(())];
    for id in ids {
        submit_decode(&mut engine, id);
    }
    for step in 0..3 {
        for id in ids {
            let result = JobResult::Tokens {
                id,
                tokens: vec![step],
                finish_reason: None,
            };
            engine.handle_job_result(START + Duration::from_secs(step.into()), result);
        }
    }
    let load = engine.get_load();
    assert_eq!(
        (
            load.decode_steps,
            load.busy_time.as_secs(),
            load.output_tokens
        ),
        (2, 2, 6)
    );
    // Its first token is still queued, so the later ones must not be sent.
    assert!(engine.cancel_decode(ids[0]).is_empty());
    take_events(&mut engine);
    engine.handle_job_result(START, JobResult::Failed(CompletionId::Answer(ids[1]), None));
    assert!(
        matches!(&take_events(&mut engine)[..], [EngineEvent::DecodeFailed { tokens, .. }] if *tokens == [1, 2])
    );
    assert_eq!(engine.get_load().running_context_tokens, 0);
}
