//! The cost of a plan: its own latency, plus the latency that its use of each resource adds to
//! other requests. All costs are in seconds. See journal/cost-model.md.

use kvfleet_model::compute_context_factor;
use kvfleet_protocol::{BlockRange, Role};

use crate::WorkerIndex;
use crate::average::RecentSamples;
use crate::health::SLOW_FACTOR;
use crate::planner::context::PlanContext;
use crate::planner::links::{LinkIndex, iter_path};
use crate::planner::load::{Calendar, WorkerView};
use crate::prices::{BlockPrice, DevicePrices, PriceForecast, price_latency};
use crate::topology::LocationIndex;

/// The price of a second of an idle link, SSD or decode worker.
const IDLE_PRICE: f64 = 0.2;
/// The utilization at which a resource's price has risen by 1.
const UNIT_PRICE_UTILIZATION: f64 = 0.5;
/// The prefill price treats a pool with less idle time than this share as having this much.
const MIN_IDLE_SHARE: f64 = 0.02;
/// A pool's mean link utilization counts this many times as much as a link's own. A plan can avoid
/// one busy link, but every handoff suffers from a busy pool.
const LINK_SCARCITY_WEIGHT: f64 = 2.0;
/// An SSD's price as a share of a link's. Reads have other sources more often than handoffs do.
const SSD_PRICE_SHARE: f64 = 0.4;
/// A long transfer is booked at once, so without this limit one sample could dominate a pool's mean.
const MAX_SAMPLED_UTILIZATION: f64 = 2.0;

/// Returns the price of a second of a resource.
pub fn price_utilization(utilization: f64) -> f64 {
    IDLE_PRICE + (utilization / UNIT_PRICE_UTILIZATION).powi(3)
}

/// Returns the cost of `blocks`, which are numbered among those that one plan moves through `link`.
/// A second of it costs as much as a second of the link of each worker that shares it.
pub fn price_shared_link(context: &PlanContext, link: LinkIndex, blocks: BlockRange) -> f64 {
    if blocks.is_empty() {
        return 0.0;
    }
    let link = &context.links[link];
    let utilization = (link.calendar).predict_utilization(
        context.now,
        context.count_bytes(blocks.start.midpoint(blocks.end)),
    );
    link.calendar
        .convert_to_seconds(context.count_bytes(blocks.len() as u32))
        * link.worker_count
        * price_utilization(utilization)
}

/// Returns the cost of `block_count` blocks on the shared links from `source` to `reader`.
pub fn price_path(
    context: &PlanContext,
    [source, reader]: [LocationIndex; 2],
    block_count: u32,
) -> f64 {
    (iter_path(source, reader).map(|link| price_shared_link(context, link, 0..block_count))).sum()
}

/// The devices of a worker that move blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Device {
    Ingress,
    Egress,
    Ssd,
}

impl Device {
    const ALL: [Self; 3] = [Self::Ingress, Self::Egress, Self::Ssd];

    fn get_calendar(self, view: &WorkerView) -> &Calendar {
        match self {
            Self::Ingress => &view.ingress,
            Self::Egress => &view.egress,
            Self::Ssd => &view.ssd,
        }
    }

    /// Returns the price of a second of one device, for its own `utilization`.
    fn price_second(self, utilization: f64) -> f64 {
        match self {
            // One long read exceeds a utilization of 1, and its wait is already priced as latency.
            Self::Ssd => SSD_PRICE_SHARE * price_utilization(utilization.min(1.0)),
            _ => price_utilization(utilization),
        }
    }

    /// Returns what the mean `utilization` of such devices in a pool adds to the price of each.
    fn price_scarcity(self, utilization: f64) -> f64 {
        match self {
            Self::Ssd => 0.0,
            _ => LINK_SCARCITY_WEIGHT * (price_utilization(utilization) - IDLE_PRICE),
        }
    }
}

/// One value for each of `Device::ALL`, of the prefill and of the decode workers.
type PerDevice<T> = [[T; Device::ALL.len()]; 2];

/// Returns the cost of pinning `block_count` more blocks on `worker`. It is negligible until the
/// worker would reject the reservation.
pub fn price_pins(context: &PlanContext, worker: WorkerIndex, block_count: u32) -> f64 {
    let pinned_share = (context.fleet[worker].pins).predict_share(context.now, block_count);
    pinned_share.powi(8) * context.first_token_target
}

/// Samples of one kind of device in one pool.
#[derive(Clone, Copy, Debug, Default)]
struct DeviceSamples {
    utilizations: RecentSamples,
    block_times: RecentSamples,
}

impl DeviceSamples {
    fn get_slow_seconds(&self) -> f64 {
        self.block_times.get_mean().unwrap_or(f64::INFINITY) * SLOW_FACTOR
    }
}

/// What recent plans show of the traffic.
#[derive(Debug, Default)]
pub struct PlanHistory {
    latencies: RecentSamples,
    prefill_waits: RecentSamples,
    devices: PerDevice<DeviceSamples>,
    /// The cost of computing a prompt's first block.
    compute_costs: RecentSamples,
    prompt_lengths: RecentSamples,
    /// Those of [`PriceForecast`], for the last plan.
    block_bytes: f64,
    block_tokens: u32,
    path_to_prefill_cost: f64,
    path_to_decode_cost: f64,
    prompt_tokens: f64,
    prefill_context_tokens: u32,
}

impl PlanHistory {
    /// `workers` are the plan's last prefill worker and its decode worker.
    pub fn record_plan(
        &mut self,
        context: &PlanContext,
        prices: &Prices,
        latency_seconds: f64,
        wait_seconds: f64,
        workers: [WorkerIndex; 2],
    ) {
        let fleet = context.fleet;
        let [prefill, decode] = workers.map(|worker| context.get_location(worker));
        // Later requests compute little, so one prefill worker keeps them in the decode worker's domain.
        let lacks_prefill = fleet
            .prefill_ranking
            .iter_area(decode.domain)
            .next()
            .is_none();
        self.path_to_prefill_cost = price_path(context, [decode, prefill], lacks_prefill.into());
        self.path_to_decode_cost = price_path(context, [prefill, decode], 1);
        (self.block_bytes, self.block_tokens) = (context.block_bytes, context.block_tokens);
        self.prompt_tokens = context.request.prompt_tokens.into();
        self.prompt_lengths.add_sample(self.prompt_tokens);
        self.prefill_context_tokens = fleet.get_prefill_context_tokens();
        self.latencies.add_sample(latency_seconds);
        self.prefill_waits.add_sample(wait_seconds);
        let block_seconds = f64::from(context.block_tokens) * fleet.count_workers(Role::Prefill)
            / fleet.totals.prefill_tokens_per_second;
        self.compute_costs
            .add_sample(block_seconds * prices.compute);
        for (role, samples) in [Role::Prefill, Role::Decode]
            .into_iter()
            .zip(&mut self.devices)
        {
            let Some(worker) = context.iter_sampled(role).next() else {
                continue;
            };
            for (device, samples) in Device::ALL.into_iter().zip(samples) {
                let calendar = device.get_calendar(&fleet[worker]);
                samples
                    .block_times
                    .add_sample(calendar.convert_to_seconds(context.block_bytes));
                // A slow device is busy with few bytes, which says nothing of the others.
                if calendar.convert_to_seconds(context.block_bytes) <= samples.get_slow_seconds() {
                    let utilization = calendar.predict_utilization(context.now, 0.0);
                    samples
                        .utilizations
                        .add_sample(utilization.min(MAX_SAMPLED_UTILIZATION));
                }
            }
        }
    }

    /// Returns the time for one block beyond which a link of a worker of `role` counts as slow.
    pub fn get_slow_link_seconds(&self, role: Role, device: Device) -> f64 {
        self.devices[usize::from(role != Role::Prefill)][device as usize].get_slow_seconds()
    }

    /// Returns the latency of a typical slow request.
    fn get_typical_seconds(&self) -> Option<f64> {
        (self.latencies.get_mean()).map(|_| self.latencies.get_size_biased_mean())
    }

    /// Returns the prices that later requests can expect. `None` before the first plan.
    pub fn forecast_prices(&self) -> Option<PriceForecast> {
        let forecast_pool = |samples: &[DeviceSamples; 3]| {
            let [ingress, egress, ssd] = Device::ALL.map(|device| {
                let samples = &samples[device as usize];
                let [utilization, seconds] = [samples.utilizations, samples.block_times]
                    .map(|samples| samples.get_mean().unwrap_or(0.0));
                BlockPrice {
                    cost: seconds
                        * (device.price_second(utilization) + device.price_scarcity(utilization)),
                    // Plans avoid the queues of busier devices.
                    seconds: seconds / (1.0 - utilization.min(UNIT_PRICE_UTILIZATION)),
                }
            });
            DevicePrices {
                ingress,
                egress,
                ssd,
            }
        };
        // The mean block of a prompt is in its middle.
        let [compute_cost, own_compute_cost] = [
            self.prompt_lengths.get_size_biased_mean(),
            self.prompt_tokens,
        ]
        .map(|tokens| {
            let factor = compute_context_factor(tokens / 2.0, self.prefill_context_tokens);
            Some(self.compute_costs.get_mean()? * factor)
        });
        Some(PriceForecast {
            block_bytes: self.block_bytes,
            block_tokens: self.block_tokens,
            prefill: forecast_pool(&self.devices[0]),
            decode: forecast_pool(&self.devices[1]),
            path_to_prefill_cost: self.path_to_prefill_cost,
            path_to_decode_cost: self.path_to_decode_cost,
            compute_cost: compute_cost?,
            own_compute_cost: own_compute_cost?,
            typical_seconds: self.get_typical_seconds()?,
        })
    }
}

/// The prices that are the same on every worker, for one decision.
#[derive(Clone, Copy, Debug)]
pub struct Prices {
    now: f64,
    block_bytes: f64,
    /// The latency of a typical slow request. Beyond it, a second costs more than twice as much.
    typical_seconds: f64,
    /// A later first token misses the request's budget.
    pub latest_time: f64,
    /// The price of a second of prefill.
    pub compute: f64,
    /// From the start of decode to the first token.
    decode_seconds: f64,
    scarcities: PerDevice<f64>,
}

impl Prices {
    /// `wait_seconds` is the length of the shortest prefill queue.
    pub fn new(
        context: &PlanContext,
        history: &PlanHistory,
        wait_seconds: f64,
        latest_time: f64,
        decode_seconds: f64,
    ) -> Self {
        let (now, fleet) = (context.now, context.fleet);
        let typical_seconds = (history.get_typical_seconds()).unwrap_or(context.first_token_target);
        // Extra work delays every arrival until the queues are empty, which takes their length
        // over the pool's idle share.
        let utilization =
            fleet.prefill_usage.predict_rate(now, 0.0) / fleet.count_workers(Role::Prefill);
        let wait_seconds = wait_seconds.max(history.prefill_waits.get_mean().unwrap_or(0.0));
        let busy_seconds = wait_seconds / (1.0 - utilization).max(MIN_IDLE_SHARE);
        Self {
            now,
            block_bytes: context.block_bytes,
            typical_seconds,
            latest_time,
            // The floor keeps an idle pool from computing again what it could fetch nearly as soon.
            compute: price_utilization(utilization).max(1.0) + busy_seconds / typical_seconds,
            decode_seconds,
            scarcities: history.devices.each_ref().map(|samples| {
                Device::ALL.map(|device| {
                    let utilization = samples[device as usize].utilizations.get_mean();
                    device.price_scarcity(utilization.unwrap_or(0.0))
                })
            }),
        }
    }

    fn count_bytes(&self, block_count: u32) -> f64 {
        f64::from(block_count) * self.block_bytes
    }

    /// Returns the cost of moving `block_count` blocks through a worker's `device`.
    pub fn price_transfer(&self, view: &WorkerView, device: Device, block_count: u32) -> f64 {
        self.price_blocks(view, device, 0..block_count)
    }

    /// Returns the same for `blocks`, which are numbered among those that one plan moves there.
    pub fn price_blocks(&self, view: &WorkerView, device: Device, blocks: BlockRange) -> f64 {
        if blocks.is_empty() {
            return 0.0;
        }
        let calendar = device.get_calendar(view);
        // The price at the middle of the transfer stands for its mean.
        let utilization = calendar.predict_utilization(
            self.now,
            self.count_bytes(blocks.start.midpoint(blocks.end)),
        );
        let scarcity =
            self.scarcities[usize::from(view.state.role != Role::Prefill)][device as usize];
        calendar.convert_to_seconds(self.count_bytes(blocks.len() as u32))
            * (device.price_second(utilization) + scarcity)
    }

    /// Returns the cost of sending `block_count` blocks between two idle prefill workers like `view`.
    pub fn price_idle_forwarding(&self, view: &WorkerView, block_count: u32) -> f64 {
        let [ingress, egress, _] = self.scarcities[0];
        view.egress
            .convert_to_seconds(self.count_bytes(block_count))
            * (2.0 * IDLE_PRICE + ingress + egress)
    }

    /// Returns the cost of the latency if the decode worker has the blocks at `time`.
    pub fn price_handoff(&self, time: f64) -> f64 {
        self.price_first_token(time + self.decode_seconds)
    }

    /// Returns whether blocks that reach the decode worker at `time` miss the budget.
    pub fn is_too_late(&self, time: f64) -> bool {
        time + self.decode_seconds > self.latest_time
    }

    /// Returns the cost of a first token at `time`. A time that misses the budget costs more than any
    /// that meets it.
    pub fn price_first_token(&self, time: f64) -> f64 {
        let cost = price_latency(time - self.now, self.typical_seconds);
        match time > self.latest_time {
            true => cost * 1e6,
            false => cost,
        }
    }

    /// Returns the cost of delaying a request that is predicted to take `latency_seconds`.
    pub fn price_delay(&self, latency_seconds: f64, delay_seconds: f64) -> f64 {
        delay_seconds * (1.0 + (latency_seconds + delay_seconds / 2.0) / self.typical_seconds)
    }
}
