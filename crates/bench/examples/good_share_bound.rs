//! Prints an upper bound on any policy's good share, for seeds of the `random` workload.
//!
//! The bound treats the prefill workers as one server. It charges only the tokens that an unlimited
//! cache misses, counts a partly computed request in part, and may drop a request after its admission.
//! Splits, links, SSDs and decode cost nothing.

use std::collections::BTreeMap;

use clap::Parser;
use kvfleet_bench::{RequestRecord, Workload, WorkloadName, WorkloadOptions};
use kvfleet_config::Config;

#[derive(Parser)]
struct Args {
    first_seed: u64,
    /// The first seed that is left out
    end_seed: u64,
    #[arg(long, default_value_t = 0.9)]
    load: f64,
}

/// The admitted requests that have tokens left to compute.
#[derive(Default)]
struct Backlog {
    /// The remaining tokens, by each request's uncached tokens and index.
    requests: BTreeMap<(u32, u64), u64>,
    token_count: u64,
}

impl Backlog {
    /// Removes tokens until at most `max_tokens` remain. Returns the number of requests that they amount to.
    fn shrink_to(&mut self, max_tokens: u64, is_longest_first: bool) -> f64 {
        let mut request_count = 0.0;
        while self.token_count > max_tokens
            && let Some(mut entry) = match is_longest_first {
                true => self.requests.last_entry(),
                false => self.requests.first_entry(),
            }
        {
            let removed_tokens = (self.token_count - max_tokens).min(*entry.get());
            request_count += removed_tokens as f64 / f64::from(entry.key().0);
            self.token_count -= removed_tokens;
            *entry.get_mut() -= removed_tokens;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
        request_count
    }
}

/// A token of a shorter request is worth more, so it is optimal to compute the shortest request first
/// and to drop the longest when the backlog would outlast every budget.
fn compute_bound(workload: Workload) -> f64 {
    let plan = workload.get_plan().clone();
    let convert_to_tokens = |seconds: f64| {
        (seconds * f64::from(plan.fleet.prefill_workers) * plan.hardware.prefill_tokens_per_second)
            as u64
    };
    let (mut backlog, mut offered_count, mut dropped_count) = (Backlog::default(), 0.0, 0.0);
    // Times are in tokens of the whole pool.
    let (mut previous_time, mut due_time) = (0, 0);
    for arrival in workload.filter(|arrival| arrival.at >= plan.scored_time.start) {
        let record = RequestRecord::new(&arrival);
        let time = convert_to_tokens(record.scheduled_at);
        backlog.shrink_to(
            backlog.token_count.saturating_sub(time - previous_time),
            false,
        );
        previous_time = time;
        let uncached_tokens = record.prompt_tokens - record.reusable_tokens;
        backlog
            .requests
            .insert((uncached_tokens, record.index), uncached_tokens.into());
        backlog.token_count += u64::from(uncached_tokens);
        due_time = due_time.max(time + convert_to_tokens(record.get_first_token_budget(&plan)));
        dropped_count += backlog.shrink_to(due_time - time, true);
        offered_count += 1.0;
    }
    1.0 - dropped_count / offered_count
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    anyhow::ensure!(
        args.first_seed < args.end_seed,
        "END_SEED must exceed FIRST_SEED"
    );
    let mut sum = 0.0;
    for seed in args.first_seed..args.end_seed {
        let options = WorkloadOptions {
            workload: WorkloadName::Random,
            seed,
            load: args.load,
            ..WorkloadOptions::default()
        };
        let mut config = Config::default();
        options.adjust_config(&mut config);
        let fleet = options.get_drawn_fleet().expect("`random` draws a fleet");
        let percent = 100.0 * compute_bound(Workload::new(&options, &config, fleet)?);
        println!("{seed} {percent:.2}%");
        sum += percent;
    }
    println!(
        "mean {:.2}%",
        sum / (args.end_seed - args.first_seed) as f64
    );
    Ok(())
}
