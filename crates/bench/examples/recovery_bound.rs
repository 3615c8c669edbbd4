//! Prints what an ideal fleet serves in each 5 s around a fault or a change of the load.
//!
//! That fleet has one prefill queue and one decode memory for each part that the fault separates, and
//! an unlimited cache. Decisions, failure detection, restarts, splits, links and SSD reads take no time.
//! It does not know future arrivals. See journal/full-size-recovery.md.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};

use clap::{Parser, ValueEnum};
use kvfleet_bench::{FleetSize, PromptContent, RunPlan, Workload, WorkloadOptions};
use kvfleet_config::Config;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rand_xoshiro::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;

const INTERVAL_SECONDS: f64 = 5.0;
const FIRST_TOKEN_TARGET_SECONDS: f64 = 2.0;
/// A request with fewer uncached tokens is a follow-up that hits, and overtakes the queue.
const MAX_OVERTAKING_TOKENS: u32 = 2048;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum FaultKind {
    /// The workers of the zone are killed, and restart on their disks
    KillZone,
    /// All workers are killed, and restart on their disks
    KillAll,
    /// The zone keeps its workers and a third of the arrivals, but reaches no other zone
    CutZone,
}

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    workload: WorkloadOptions,
    #[arg(long, default_value_t = 400)]
    prefill: u32,
    #[arg(long, requires_all = ["fault_start", "fault_end"])]
    fault: Option<FaultKind>,
    /// In seconds
    #[arg(long, default_value_t = f64::INFINITY)]
    fault_start: f64,
    /// In seconds
    #[arg(long, default_value_t = f64::INFINITY)]
    fault_end: f64,
    /// The zone's share of the workers
    #[arg(long, default_value_t = 1.0 / 3.0)]
    zone_share: f64,
    /// A kill loses the content that was first computed this recently, which only DRAM has
    #[arg(long, default_value_t = 1.0)]
    unwritten_seconds: f64,
    /// A full queue drops its longest request, which serves the most requests. Otherwise it refuses
    /// the newest, whatever its length.
    #[arg(long)]
    drop_longest: bool,
}

/// One copy of a segment in each part of the fleet: the other zones, and the zone.
#[derive(Clone, Copy, Default)]
struct CachedSegment {
    token_counts: [u32; 2],
    created_at: [f64; 2],
}

struct Request {
    prompt: PromptContent,
    arrived_at: f64,
    gateway_part: usize,
    /// The index of the part that decodes it.
    part: usize,
    /// It has left its queue and the decode memory, but not `Part::running`.
    is_dropped: bool,
    is_good: bool,
}

#[derive(Default)]
struct Part {
    share: f64,
    /// The remaining tokens, by the request's index.
    queue: BTreeMap<usize, u32>,
    queued_tokens: f64,
    /// The uncached tokens and the index of each request that was queued.
    longest: BinaryHeap<(u32, usize)>,
    step_count: f64,
    /// The last step and the index of each running request.
    running: BinaryHeap<Reverse<(u64, usize)>>,
    resident_tokens: f64,
}

struct Fleet {
    args: Args,
    plan: RunPlan,
    now: f64,
    parts: [Part; 2],
    cache: FxHashMap<u64, CachedSegment>,
    requests: Vec<Request>,
    interrupted: VecDeque<usize>,
    resumption_times: Vec<f64>,
    random: Xoshiro256PlusPlus,
}

impl Fleet {
    fn get_active_fault(&self) -> Option<FaultKind> {
        let fault_time = self.args.fault_start..self.args.fault_end;
        self.args.fault.filter(|_| fault_time.contains(&self.now))
    }

    fn get_reachable_parts(&self, gateway_part: usize) -> &'static [usize] {
        match self.get_active_fault() {
            None => &[0, 1],
            Some(FaultKind::KillAll) => &[],
            Some(FaultKind::CutZone) if gateway_part == 1 => &[1],
            Some(_) => &[0],
        }
    }

    fn get_prefill_rate(&self, part: usize) -> f64 {
        f64::from(self.plan.fleet.prefill_workers)
            * self.parts[part].share
            * self.plan.hardware.prefill_tokens_per_second
    }

    fn get_memory_share(&self, part: usize) -> f64 {
        let worker_count = f64::from(self.plan.fleet.decode_workers) * self.parts[part].share;
        self.parts[part].resident_tokens
            / (worker_count * self.plan.hardware.decode_memory_tokens as f64)
    }

    fn get_queue_seconds(&self, part: usize) -> f64 {
        self.parts[part].queued_tokens / self.get_prefill_rate(part)
    }

    fn advance_time(&mut self, now: f64) {
        let elapsed = now - std::mem::replace(&mut self.now, now);
        for index in 0..self.parts.len() {
            let hardware = &self.plan.hardware;
            let batch_tokens = self.get_memory_share(index) * hardware.decode_memory_tokens as f64;
            let step_seconds = hardware.decode_step_base.as_secs_f64()
                + batch_tokens * hardware.decode_step_nanoseconds_per_token * 1e-9;
            let mut token_count = (elapsed * self.get_prefill_rate(index)).round() as u32;
            let part = &mut self.parts[index];
            while token_count > 0
                && let Some(mut entry) = part.queue.first_entry()
            {
                let computed_tokens = token_count.min(*entry.get());
                token_count -= computed_tokens;
                part.queued_tokens -= f64::from(computed_tokens);
                *entry.get_mut() -= computed_tokens;
                if *entry.get() == 0 {
                    entry.remove();
                }
            }
            part.step_count += elapsed / step_seconds;
            while let Some(&Reverse((last_step, request))) = part.running.peek()
                && (last_step as f64) < part.step_count
            {
                part.running.pop();
                if !self.requests[request].is_dropped {
                    part.resident_tokens -=
                        f64::from(self.requests[request].prompt.get_token_count());
                }
            }
        }
    }

    fn count_uncached_tokens(&self, prompt: &PromptContent, parts: &[usize]) -> u32 {
        let cached_tokens = prompt.segments.iter().map(|segment| {
            let cached = self.cache.get(&segment.content_id).copied();
            let counts = (parts.iter()).map(|&part| cached.unwrap_or_default().token_counts[part]);
            counts.max().unwrap_or(0).min(segment.token_count)
        });
        let block_tokens = self.plan.model.block_tokens;
        prompt.get_token_count() - cached_tokens.sum::<u32>() / block_tokens * block_tokens
    }

    /// Starts the request if a decode memory has room, and its wait for prefill is short enough.
    fn start_request(&mut self, index: usize, max_queue_seconds: f64) -> bool {
        let parts = self.get_reachable_parts(self.requests[index].gateway_part);
        let select_least = |get_load: &dyn Fn(usize) -> f64| {
            (parts.iter().copied()).min_by(|&a, &b| get_load(a).total_cmp(&get_load(b)))
        };
        let (Some(prefill), Some(decode)) = (
            select_least(&|part| self.get_queue_seconds(part)),
            select_least(&|part| self.get_memory_share(part)),
        ) else {
            return false;
        };
        let token_count = self.count_uncached_tokens(&self.requests[index].prompt, parts);
        if self.get_memory_share(decode) >= 1.0
            || token_count > MAX_OVERTAKING_TOKENS
                && self.get_queue_seconds(prefill) > max_queue_seconds
        {
            return false;
        }
        let request = &mut self.requests[index];
        request.part = decode;
        for segment in &request.prompt.segments {
            let cached = self.cache.entry(segment.content_id).or_default();
            let home = (parts.iter().copied()).find(|&part| cached.token_counts[part] > 0);
            if home.is_none() {
                cached.created_at[decode] = self.now;
            }
            let count = &mut cached.token_counts[home.unwrap_or(decode)];
            *count = segment.token_count.max(*count);
        }
        let part = &mut self.parts[prefill];
        *part.queue.entry(index).or_default() += token_count;
        part.queued_tokens += f64::from(token_count);
        if max_queue_seconds.is_infinite() {
            part.longest.push((token_count, index));
        }
        let output_tokens =
            self.random.sample::<f64, _>(Exp1) * f64::from(self.plan.model.mean_output_tokens);
        let part = &mut self.parts[decode];
        part.resident_tokens += f64::from(request.prompt.get_token_count());
        (part.running).push(Reverse(((part.step_count + output_tokens) as u64, index)));
        self.drop_longest_requests(prefill, parts);
        true
    }

    fn drop_longest_requests(&mut self, part: usize, reachable_parts: &[usize]) {
        while self.get_queue_seconds(part) > FIRST_TOKEN_TARGET_SECONDS
            && let Some((_, index)) = self.parts[part].longest.pop()
        {
            let Some(token_count) = self.parts[part].queue.remove(&index) else {
                continue;
            };
            self.parts[part].queued_tokens -= f64::from(token_count);
            let request = &mut self.requests[index];
            (request.is_dropped, request.is_good) = (true, false);
            self.parts[request.part].resident_tokens -= f64::from(request.prompt.get_token_count());
            let segment = request
                .prompt
                .segments
                .last()
                .expect("prompts have content");
            let cached = self.cache.entry(segment.content_id).or_default();
            (reachable_parts.iter()).for_each(|&part| cached.token_counts[part] = 0);
        }
    }

    fn start_fault(&mut self) {
        for index in 0..self.parts.len() {
            let mut running = std::mem::take(&mut self.parts[index].running).into_vec();
            running.retain(|&Reverse((_, request_index))| {
                let request = &self.requests[request_index];
                let is_reachable =
                    (self.get_reachable_parts(request.gateway_part)).contains(&index);
                if !is_reachable && !request.is_dropped {
                    self.parts[index].resident_tokens -=
                        f64::from(request.prompt.get_token_count());
                    self.interrupted.push_back(request_index);
                }
                is_reachable
            });
            self.parts[index].running = running.into();
            if !(0..2).any(|gateway| self.get_reachable_parts(gateway).contains(&index)) {
                for cached in self.cache.values_mut() {
                    if cached.created_at[index] > self.now - self.args.unwritten_seconds {
                        cached.token_counts[index] = 0;
                    }
                }
            }
        }
    }

    /// Interrupted answers get the prefill time and the decode memory that new requests leave idle.
    fn resume_answers(&mut self) {
        while let Some(&index) = self.interrupted.front()
            && (self
                .get_reachable_parts(self.requests[index].gateway_part)
                .iter())
            .any(|&part| self.get_memory_share(part) < 0.99)
            && self.start_request(index, 0.01)
        {
            self.interrupted.pop_front();
            self.resumption_times.push(self.now - self.args.fault_start);
        }
    }

    fn add_request(&mut self, now: f64, prompt: PromptContent) {
        let is_first_in_fault = self.now < self.args.fault_start && self.args.fault_start <= now;
        self.advance_time(now);
        if is_first_in_fault {
            self.start_fault();
        }
        let index = self.requests.len();
        self.requests.push(Request {
            prompt,
            arrived_at: now,
            gateway_part: usize::from(index.is_multiple_of(3)),
            part: 0,
            is_dropped: false,
            is_good: true,
        });
        let max_queue_seconds = match self.args.drop_longest {
            true => f64::INFINITY,
            false => FIRST_TOKEN_TARGET_SECONDS,
        };
        self.requests[index].is_good &= self.start_request(index, max_queue_seconds);
        self.resume_answers();
    }

    fn print_results(&self) {
        let get_interval = |request: &Request| (request.arrived_at / INTERVAL_SECONDS).floor();
        println!("second  good requests  good input tokens");
        for requests in (self.requests).chunk_by(|a, b| get_interval(a) == get_interval(b)) {
            let compute_percent = |get_weight: fn(&Request) -> f64| {
                let good = requests.iter().filter(|request| request.is_good);
                100.0 * good.map(get_weight).sum::<f64>()
                    / requests.iter().map(get_weight).sum::<f64>()
            };
            println!(
                "{:6}  {:12.1}%  {:16.1}%",
                get_interval(&requests[0]) * INTERVAL_SECONDS,
                compute_percent(|_| 1.0),
                compute_percent(|request| request.prompt.get_token_count().into()),
            );
        }
        let count = self.resumption_times.len() + self.interrupted.len();
        for percent in [50, 90, 100].into_iter().filter(|_| count > 0) {
            let seconds = self.resumption_times.get((count - 1) * percent / 100);
            let seconds = seconds.copied().unwrap_or(f64::INFINITY);
            println!("{percent}% of {count} interrupted answers have resumed after {seconds:.1} s");
        }
    }
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    anyhow::ensure!(
        0.0 < args.zone_share && args.zone_share < 1.0,
        "--zone-share is {}, but must be between 0 and 1",
        args.zone_share
    );
    let mut config = Config::default();
    args.workload.adjust_config(&mut config);
    let fleet_size = FleetSize {
        prefill_workers: args.prefill,
        decode_workers: args.prefill * 3 / 2,
        is_elastic: false,
    };
    let workload = Workload::new(&args.workload, &config, fleet_size)?;
    let mut fleet = Fleet {
        parts: [1.0 - args.zone_share, args.zone_share].map(|share| Part {
            share,
            ..Part::default()
        }),
        random: Xoshiro256PlusPlus::seed_from_u64(args.workload.seed),
        args,
        plan: workload.get_plan().clone(),
        now: 0.0,
        cache: FxHashMap::default(),
        requests: Vec::new(),
        interrupted: VecDeque::new(),
        resumption_times: Vec::new(),
    };
    for arrival in workload {
        fleet.add_request(arrival.at.as_secs_f64(), arrival.prompt);
    }
    fleet.print_results();
    Ok(())
}
