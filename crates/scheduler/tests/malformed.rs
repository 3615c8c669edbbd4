//! Messages that decode, but whose values no correct peer sends.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::harness::{GATEWAY, Harness, create_profile, get_node_id};
use common::{create_stored_event, extend_chain};
use kvfleet_protocol::{
    AttemptId, AttemptUpdate, BlockKey, ExtentEvent, Message, NetworkCommand, OutputLimits,
    PingEcho, Plan, PlanRequest, QueuedPrefill, RequestId, Role, Tier, TrafficSummary,
    WorkerProfile, WorkerReport,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const WORKER_COUNT: u16 = 6;

fn start_workers(harness: &mut Harness) {
    for port in 0..WORKER_COUNT {
        harness.start_worker(port, [Role::Prefill, Role::Decode][usize::from(port % 2)]);
    }
    harness.advance_time(Duration::from_millis(300));
}

fn is_reset(harness: &Harness, port: u16) -> bool {
    let is_match = |command: &NetworkCommand| matches!(command, NetworkCommand::Reset(peer) if *peer == get_node_id(port));
    harness.outputs.iter().any(is_match)
}

#[test]
fn a_chain_that_exceeds_its_prompt_resets_the_gateway_and_books_nothing() {
    let mut harness = Harness::new();
    start_workers(&mut harness);
    let mut request = harness.create_request(&extend_chain(&[], 1, 10));
    Arc::make_mut(&mut request).prompt_tokens = 100;
    harness.receive_message(GATEWAY, Message::PlanRequest(request));
    assert!(is_reset(&harness, GATEWAY));
    assert_eq!(harness.scheduler.get_overview().booking_count, 0);
}

#[test]
fn a_request_of_an_unknown_deployment_is_refused_and_books_nothing() {
    let mut harness = Harness::new();
    start_workers(&mut harness);
    let mut request = harness.create_request(&extend_chain(&[], 1, 10));
    harness.config.model.version = Some("v2".to_owned());
    Arc::make_mut(&mut request).deployment = harness.config.model.get_deployment().get_id();
    assert_eq!(
        harness.plan_request(request),
        Err(kvfleet_protocol::RefusalReason::Unavailable)
    );
    assert_eq!(harness.scheduler.get_overview().booking_count, 0);
}

#[test]
fn a_profile_with_a_nan_speed_resets_the_worker_and_leaves_plans_finite() {
    let mut harness = Harness::new();
    start_workers(&mut harness);
    let report = WorkerReport {
        profile: Some(WorkerProfile {
            prefill_tokens_per_second: f64::NAN,
            ..create_profile()
        }),
        ..WorkerReport::default()
    };
    harness.receive_message(0, Message::Report(Box::new(report)));
    assert!(is_reset(&harness, 0));
    let plan = harness.plan(&extend_chain(&[], 1, 10)).unwrap();
    assert!(!plan.predicted_first_token_after.is_zero());
}

/// Replaces some values by extreme ones.
struct Corrupter(Xoshiro256PlusPlus);

impl Corrupter {
    fn replace<T: Copy>(&mut self, value: &mut T, extremes: &[T]) {
        if self.0.random_bool(0.1) {
            *value = *extremes.choose(&mut self.0).unwrap();
        }
    }

    fn corrupt_u32s<'a>(&mut self, values: impl IntoIterator<Item = &'a mut u32>) {
        for value in values {
            self.replace(value, &[0, 1, 5, 1 << 20, 1 << 31, u32::MAX - 1, u32::MAX]);
        }
    }

    fn corrupt_u64s<'a>(&mut self, values: impl IntoIterator<Item = &'a mut u64>) {
        for value in values {
            self.replace(value, &[0, 1, 1 << 32, 1 << 63, u64::MAX]);
        }
    }

    fn corrupt_durations<'a>(&mut self, values: impl IntoIterator<Item = &'a mut Duration>) {
        for value in values {
            let extremes = [Duration::ZERO, Duration::from_secs(1 << 29), Duration::MAX];
            self.replace(value, &extremes);
        }
    }

    fn corrupt_limits(&mut self, limits: &mut OutputLimits) {
        self.corrupt_u32s([&mut limits.max_tokens, &mut limits.min_tokens]);
        self.replace(&mut limits.ignore_eos, &[true]);
    }

    fn corrupt_request(&mut self, request: &mut PlanRequest) {
        self.corrupt_u32s([&mut request.prompt_tokens]);
        self.corrupt_limits(&mut request.limits);
        self.corrupt_durations([&mut request.first_token_budget, &mut request.deadline_after]);
        self.replace(&mut request.priority, &[i64::MIN, i64::MAX]);
        self.replace(&mut request.is_admitted, &[true]);
        let first_key = request.chain.first().copied();
        for key in Arc::make_mut(&mut request.chain).iter_mut().step_by(12) {
            self.replace(key, first_key.as_slice());
        }
    }

    fn corrupt_plan(&mut self, plan: &mut Plan) {
        self.corrupt_durations([&mut plan.predicted_first_token_after]);
        for assignment in plan.prefill.iter_mut().chain([&mut plan.decode]) {
            self.replace(&mut assignment.worker, &[0, 1, 77].map(get_node_id));
            self.corrupt_u32s([&mut assignment.block_count]);
            self.corrupt_durations([&mut assignment.due_after]);
            for step in &mut assignment.fetches {
                self.corrupt_u32s([&mut step.blocks.start, &mut step.blocks.end]);
            }
        }
    }

    fn create_profile(&mut self) -> WorkerProfile {
        let mut profile = create_profile();
        self.corrupt_u64s([
            &mut profile.dram_bytes,
            &mut profile.ssd_bytes,
            &mut profile.decode_memory_tokens,
        ]);
        self.corrupt_durations([&mut profile.decode_step_base]);
        let numbers = [
            &mut profile.prefill_tokens_per_second,
            &mut profile.decode_step_seconds_per_token,
        ];
        let numbers = (numbers.into_iter())
            .chain(&mut profile.link_bytes_per_second)
            .chain(&mut profile.ssd_read_bytes_per_second);
        for number in numbers {
            let extremes = [f64::NAN, f64::INFINITY, -1.0, 0.0, 1e-10, 1.0, 1e9, 1e18];
            self.replace(number, &extremes);
        }
        profile
    }

    fn create_event(&mut self, chain: &[BlockKey]) -> ExtentEvent {
        let start = self.0.random_range(0..3) * 4;
        let blocks = start + self.0.random_range(0..2) * 4..chain.len() as u32;
        let mut event = create_stored_event(chain, start, blocks, Tier::Dram, self.0.random());
        if let ExtentEvent::Stored {
            tier,
            head,
            root,
            first_index,
            offset,
            fingerprints,
            ..
        } = &mut event
        {
            self.replace(tier, &[Tier::Ssd]);
            self.corrupt_u64s([&mut *head]);
            self.corrupt_u32s([root, first_index, &mut *offset]);
            self.corrupt_u32s(fingerprints.iter_mut().step_by(16));
            if self.0.random_bool(0.2) {
                return ExtentEvent::Truncated {
                    tier: *tier,
                    head: *head,
                    block_count: *offset,
                };
            }
        }
        event
    }

    fn create_report(&mut self, chain: &[BlockKey], last_request: u64) -> WorkerReport {
        let mut report = WorkerReport::default();
        let (load, counters) = (&mut report.load, &mut report.counters);
        let mut echo = PingEcho {
            value: u64::MAX,
            held_for: Duration::ZERO,
        };
        let (mut at_step, mut due_after, mut tokens) = (1, Duration::ZERO, [1000; 3]);
        self.corrupt_u64s([
            &mut at_step,
            &mut echo.value,
            &mut load.running_context_tokens,
            &mut load.reserved_context_tokens,
            &mut load.egress_backlog_bytes,
            &mut load.ingress_backlog_bytes,
            &mut load.ssd_read_backlog_bytes,
            &mut load.dram_dirty_bytes,
            &mut load.ssd_usable_bytes,
            &mut counters.prefill_charged_tokens,
            &mut counters.decode_steps,
            &mut counters.decode_context_token_steps,
            &mut counters.ssd_hit_blocks,
            &mut counters.remote_ssd_hit_blocks,
        ]);
        self.corrupt_durations([&mut counters.busy_time, &mut echo.held_for, &mut due_after]);
        self.corrupt_u32s(&mut tokens);
        let mut limits = OutputLimits {
            max_tokens: 2000,
            min_tokens: 0,
            ignore_eos: false,
        };
        self.corrupt_limits(&mut limits);
        let attempts = [(); 5].map(|()| AttemptId {
            request: RequestId(last_request.saturating_sub(self.0.random_range(0..3))),
            number: 0,
        });
        load.prefill_queue.push(QueuedPrefill {
            attempt: attempts[0],
            remaining_tokens: tokens[0],
            due_after,
        });
        report.updates = vec![
            AttemptUpdate::Reserved {
                tenant: Default::default(),
                attempt: attempts[1],
                prompt_tokens: tokens[1],
                limits,
            },
            AttemptUpdate::DecodeStarted {
                attempt: attempts[2],
                at_step,
            },
            AttemptUpdate::PrefillFinished {
                attempt: attempts[3],
            },
            AttemptUpdate::Ended {
                attempt: attempts[4],
                output_tokens: tokens[2],
                is_end_of_sequence: self.0.random(),
            },
        ];
        report.echo = Some(echo);
        report.events = vec![self.create_event(chain)];
        report
    }
}

#[test]
fn extreme_values_cause_no_panic_and_plans_resume_once_the_workers_restart() {
    for seed in 0..150 {
        let mut corrupter = Corrupter(Xoshiro256PlusPlus::seed_from_u64(seed));
        let mut harness = Harness::new();
        start_workers(&mut harness);
        let prefix = extend_chain(&[], 0, 16);
        for step in 0..200 {
            let chain = extend_chain(&prefix, step % 3, [0, 30, 200][step as usize % 3]);
            let port = corrupter.0.random_range(0..WORKER_COUNT);
            let mut report = corrupter.create_report(&chain, harness.last_attempt.request.0);
            let worker = harness.get_worker_mut(port);
            if corrupter.0.random_bool(0.1) {
                worker.sequence_number = 0;
                report.profile = Some(corrupter.create_profile());
            }
            report.sequence_number = worker.sequence_number;
            worker.sequence_number += 1;
            harness.receive_message(port, Message::Report(Box::new(report)));

            let mut request = harness.create_request(&chain);
            corrupter.corrupt_request(Arc::make_mut(&mut request));
            harness.receive_message(GATEWAY, Message::PlanRequest(request));
            harness.receive_message(GATEWAY, Message::PlanAdmitted(harness.last_attempt));
            if let Ok(mut plan) = harness.plan(&chain) {
                corrupter.corrupt_plan(Arc::make_mut(&mut plan));
                let mut request = harness.create_request(&chain);
                corrupter.corrupt_request(Arc::make_mut(&mut request));
                harness.receive_message(GATEWAY, Message::PlanShared(request, plan));
            }
            let mut summary = Box::<TrafficSummary>::default();
            corrupter.corrupt_u64s([&mut summary.good_count, &mut summary.prompt_tokens]);
            harness.receive_message(GATEWAY, Message::TrafficSummary(summary));
            harness.outputs.clear();
            harness.advance_time(Duration::from_millis(10));
        }
        start_workers(&mut harness);
        assert_eq!(harness.plan(&prefix).err(), None, "seed {seed}");
    }
}
