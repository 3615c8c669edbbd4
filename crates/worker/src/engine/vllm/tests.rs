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
    VllmEngine::new(&config)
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
        deadline_after: Duration::MAX,
        is_admitted: false,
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
) {
    let input = PrefillInput {
        reservation: &create_reservation(),
        priority: Priority::new(START, Some(Duration::ZERO)),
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

/// Returns the completion that starts next, after checking that it has the whole prefix in order.
fn expect_chunk(engine: &mut VllmEngine, blocks: BlockRange) -> CompletionId {
    take_events(engine);
    let Some(Job::Start(completion)) = engine.poll_job() else {
        panic!("expected a chunk with the blocks {blocks:?}");
    };
    assert_eq!(completion.stored_blocks, create_blocks(0..blocks.start));
    assert_eq!(completion.chunk_block_count as usize, blocks.len());
    completion.id
}

fn finish_chunk(engine: &mut VllmEngine, id: CompletionId, blocks: BlockRange) {
    let prompt = &create_reservation().prompt;
    let result = JobResult::Blocks {
        id,
        owner: prompt.owner,
        chain: prompt.chain.clone(),
        first_index: blocks.start,
        blocks: create_blocks(blocks),
    };
    engine.handle_job_result(START, result);
}

#[test]
fn a_chunk_starts_only_with_every_earlier_block() {
    let (mut engine, id) = (create_engine(), SlotMap::with_key().insert(()));
    submit_prefill(&mut engine, id, 0..6, 1..6);
    assert!(take_events(&mut engine).is_empty() && engine.poll_job().is_none());
    submit_prefill(&mut engine, id, 1..6, 1..6);
    let chunk = expect_chunk(&mut engine, 1..3);
    // Block 1 arrives from another request while the chunk runs.
    submit_prefill(&mut engine, id, 2..6, 2..6);
    finish_chunk(&mut engine, chunk, 1..3);
    expect_chunk(&mut engine, 3..5);
}

#[test]
fn the_late_result_of_an_abandoned_chunk_is_ignored() {
    let (mut engine, mut ids) = (create_engine(), SlotMap::with_key());
    submit_prefill(&mut engine, ids.insert(()), 0..6, 0..6);
    let abandoned = expect_chunk(&mut engine, 0..2);
    engine.handle_job_result(START, JobResult::Unavailable("killed".to_owned()));
    assert!(matches!(engine.poll_job(), Some(Job::Cancel(id)) if id == abandoned));
    assert!(matches!(
        take_events(&mut engine)[..],
        [EngineEvent::PrefillFailed(_), EngineEvent::Unavailable(_)]
    ));
    submit_prefill(&mut engine, ids.insert(()), 4..6, 4..6);
    expect_chunk(&mut engine, 4..6);
    finish_chunk(&mut engine, abandoned, 0..2);
    assert!(take_events(&mut engine).is_empty());
}

#[test]
fn steps_are_counted_once_for_the_batch_and_a_failure_keeps_its_tokens() {
    let (mut engine, mut ids) = (create_engine(), SlotMap::<DecodeId, ()>::with_key());
    let ids = [ids.insert(()), ids.insert(())];
    for id in ids {
        let input = DecodeInput {
            reservation: &create_reservation(),
            priority: Priority::new(START, None),
            missing: &RangeSet::default(),
            is_activated: true,
        };
        engine.submit_decode(START, id, input, create_blocks);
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
    engine.handle_job_result(START, JobResult::Failed(CompletionId::Answer(ids[1])));
    assert!(
        matches!(&take_events(&mut engine)[..], [EngineEvent::DecodeFailed { tokens, .. }] if *tokens == [1, 2])
    );
    assert_eq!(engine.get_load().running_context_tokens, 0);
}
