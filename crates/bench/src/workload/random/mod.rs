//! The `random` workload: a seed draws the requests, their arrival process and the fleet.
//!
//! Results on one seed must compare across versions, so a test pins a digest of what this module
//! draws. See `journal/random-workloads.md`.

mod application;
mod arrivals;
mod requests;

use std::convert::Infallible;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytesize::ByteSize;
use kvfleet_config::Config;
use kvfleet_model::mix;
use quick_cache::sync::Cache;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::reference_cache::ReferenceTiers;
use super::schedule::ArrivalClock;
use super::{FleetSize, LoadStep, ScheduledRequest, TenantShare};
use crate::{Ceiling, Demand, RequestRecord};
use application::{Application, MAX_OUTPUT_LIMIT, MAX_PROMPT_TOKENS};
use arrivals::ArrivalProcess;
use requests::RandomRequests;

/// The least `model.context_limit` that holds every request.
pub(super) const MIN_CONTEXT_LIMIT: u32 = MAX_PROMPT_TOKENS + MAX_OUTPUT_LIMIT;
/// A seed is drawn again if its ceiling is higher, in requests/s.
const MAX_CEILING: f64 = 3000.0;
/// The shortest run, in seconds. Its warm-up outlasts the longest answer, and fills the DRAM of a
/// fleet whose prefill workers are busy.
const MIN_RUN_SECONDS: f64 = 450.0;
/// The longest run, in seconds.
const MAX_RUN_SECONDS: f64 = 3600.0;
/// The CPU time, in seconds, that the simulator may spend on a run longer than the shortest.
const SIMULATION_SECONDS: f64 = 30.0;

/// Drawing a seed generates its requests several times.
static DRAWN_WORKLOADS: LazyLock<Cache<u64, Arc<RandomWorkload>>> =
    LazyLock::new(|| Cache::new(4096));

fn sample_log_uniform(random: &mut impl Rng, low: f64, high: f64) -> f64 {
    random.random_range(low.ln()..high.ln()).exp()
}

/// What determines the sequence of requests.
struct RequestMix {
    content_seed: u64,
    applications: Vec<Application>,
    tenants: Vec<TenantShare>,
}

pub(super) struct RandomWorkload {
    mix: Arc<RequestMix>,
    arrival_process: ArrivalProcess,
    mean_output_tokens: u32,
    /// Multiplies `hardware.link_rate`.
    link_factor: f64,
    pub fleet: FleetSize,
    /// Near the ceiling of `fleet` with the default configuration, in requests/s. It converts
    /// think times and the scored time into numbers of requests.
    nominal_rate: f64,
    /// The last third of a run, which follows the warm-up.
    pub scored_duration: Duration,
}

impl RandomWorkload {
    pub fn from_seed(seed: u64) -> Arc<Self> {
        let Ok(workload) = DRAWN_WORKLOADS.get_or_insert_with(&seed, || {
            let mut random = Xoshiro256PlusPlus::seed_from_u64(mix(seed));
            loop {
                if let Some(workload) = Self::draw(&mut random) {
                    return Ok::<_, Infallible>(Arc::new(workload));
                }
            }
        });
        workload
    }

    /// Returns `None` if the ceiling exceeds `MAX_CEILING`.
    fn draw(random: &mut impl Rng) -> Option<Self> {
        let mean_output_tokens = sample_log_uniform(random, 10.0, 1500.0) as u32;
        let application_count = [1, 1, 2, 2, 3, 4][random.random_range(0..6_u32) as usize];
        let mix = RequestMix {
            content_seed: random.random(),
            applications: (0..application_count)
                .map(|_| Application::draw(random, mean_output_tokens))
                .collect(),
            tenants: draw_tenants(random),
        };
        let worker_count = sample_log_uniform(random, 5.0, 201.0) as u32;
        // Operators keep the default split, choose one without knowing the mix, or tune it.
        let fixed_share = match random.random_range(0..6_u32) {
            0..2 => Some(0.4),
            2 => Some(random.random_range(0.2..0.8)),
            _ => None,
        };
        let mut workload = Self {
            mix: Arc::new(mix),
            arrival_process: ArrivalProcess::draw(random),
            mean_output_tokens,
            link_factor: sample_log_uniform(random, 0.25, 4.0),
            fleet: FleetSize::from_prefill_share(worker_count, fixed_share.unwrap_or(0.4)),
            nominal_rate: 30.0,
            scored_duration: Duration::from_secs(150),
        };
        let mut config = Config::default();
        workload.adjust_config(&mut config);
        // The rate, the mix and the ideal split depend on each other, but weakly.
        for _ in 0..2 {
            let demand = workload.measure_demand(&config, workload.fleet);
            let ceiling = demand.compute_whole_prompt_ceiling(&config.hardware, workload.fleet);
            let prefill_share = fixed_share.unwrap_or(ceiling.ideal_prefill_share.clamp(0.1, 0.9));
            workload.fleet = FleetSize::from_prefill_share(worker_count, prefill_share);
            let ceiling = demand.compute_whole_prompt_ceiling(&config.hardware, workload.fleet);
            workload.nominal_rate = ceiling.requests_per_second;
            if workload.nominal_rate > MAX_CEILING {
                return None;
            }
            workload.scored_duration = workload.choose_scored_duration(&demand);
        }
        let ceiling = workload.compute_ceiling(&config, workload.fleet);
        (ceiling.requests_per_second <= MAX_CEILING).then_some(workload)
    }

    fn choose_scored_duration(&self, demand: &Demand) -> Duration {
        // Measured CPU seconds of the simulator for a worker's second, a request and a token.
        let (prompt_tokens, output_tokens) = demand.get_mean_tokens();
        let request_cost = 60e-6 + prompt_tokens * 1e-9 + output_tokens * 50e-9;
        let worker_cost = 300e-6 * f64::from(self.fleet.get_worker_count());
        let run_seconds = SIMULATION_SECONDS / (worker_cost + self.nominal_rate * request_cost);
        Duration::from_secs(run_seconds.clamp(MIN_RUN_SECONDS, MAX_RUN_SECONDS) as u64 / 30 * 10)
    }

    pub fn get_warm_up(&self) -> Duration {
        self.scored_duration * 2
    }

    pub fn get_tenants(&self) -> &[TenantShare] {
        &self.mix.tenants
    }

    pub fn adjust_config(&self, config: &mut Config) {
        config.model.mean_output_tokens = self.mean_output_tokens;
        let link_rate = &mut config.hardware.link_rate;
        *link_rate = ByteSize((link_rate.as_u64() as f64 * self.link_factor).ceil() as u64);
    }

    /// Returns the work of the requests that load 1 scores by default.
    fn measure_demand(&self, config: &Config, fleet: FleetSize) -> Demand {
        let scored_count = (self.nominal_rate * self.scored_duration.as_secs_f64()).ceil() as usize;
        let mut reference_tiers = ReferenceTiers::new(config, fleet);
        let mut demand = Demand::default();
        let requests = RandomRequests::new(self.mix.clone(), self.nominal_rate);
        for (index, mut arrival) in requests.take(scored_count * 3).enumerate() {
            reference_tiers.record_hits(arrival.tenant_index, &mut arrival);
            if index >= scored_count * 2 {
                demand.add_record(&RequestRecord::new(&arrival), &config.model);
            }
        }
        demand
    }

    /// `config` has been through [`Self::adjust_config`].
    pub fn compute_ceiling(&self, config: &Config, fleet: FleetSize) -> Ceiling {
        (self.measure_demand(config, fleet)).compute_whole_prompt_ceiling(&config.hardware, fleet)
    }

    pub fn create_arrivals(
        &self,
        load: f64,
        load_steps: &[LoadStep],
        rate_at_full_load: f64,
    ) -> impl Iterator<Item = ScheduledRequest> + use<> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(!self.mix.content_seed);
        let process = self.arrival_process;
        let cycle = process.create_cycle(self.scored_duration.as_secs_f64(), &mut random);
        let mut clock = ArrivalClock::new(load, load_steps, rate_at_full_load, cycle);
        RandomRequests::new(self.mix.clone(), self.nominal_rate).map_while(move |arrival| {
            let at = clock.advance_time(process.sample_gap(&mut random), |rest| rest)?;
            Some(ScheduledRequest { at, ..arrival })
        })
    }

    /// Returns lines on the arrivals, the cluster and each application.
    pub fn describe_draws(&self) -> Vec<String> {
        let applications = self.mix.applications.iter();
        let total_weight: f64 = applications
            .clone()
            .map(|application| application.weight)
            .sum();
        let summary = format!(
            "arrivals: {}; tenants: {}; links: {:.2} times the profile's; natural outputs: mean {}",
            self.arrival_process,
            self.mix.tenants.len(),
            self.link_factor,
            self.mean_output_tokens
        );
        let lines = applications.map(|application| {
            format!(
                "{:.0}%: {application}",
                application.weight / total_weight * 100.0
            )
        });
        let legend = "share of the requests: median lengths in tokens".to_owned();
        [summary, legend].into_iter().chain(lines).collect()
    }
}

/// Returns 1 to 100 tenants with Zipf shares.
fn draw_tenants(random: &mut impl Rng) -> Vec<TenantShare> {
    let count = match random.random_bool(0.3) {
        true => 1,
        false => sample_log_uniform(random, 2.0, 101.0) as u32,
    };
    let exponent = random.random_range(0.0..1.5);
    let create_tenant = |index: u32| TenantShare {
        name: format!("tenant-{index}"),
        share: f64::from(index + 1).powf(-exponent),
        priority: 0,
        service_tier: Default::default(),
    };
    (0..count).map(create_tenant).collect()
}
