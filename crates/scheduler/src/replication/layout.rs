//! Chooses which workers keep a request's new blocks. See journal/priced-homes.md.
//!
//! The request's prefill and decode workers have every block already, and a later request that
//! returns to them fetches only what they did not keep. So a layout is priced by what it costs now
//! to store, plus what it will cost the expected later requests to read.

use kvfleet_config::{HomePlacement, PoolConfig};
use kvfleet_protocol::Tier;

use super::storage::StorageLoss;
use super::stripe::{Stripe, StripeState};
use crate::average::RecentSamples;
use crate::prices::{PriceForecast, price_latency};

/// Each participant keeps a multiple of this fraction of the new blocks.
const SHARE_STEPS: u32 = 8;
/// Reads beyond this many from DRAM for each new block are of popular prefixes, which surplus copies serve.
const MAX_DRAM_READS: f64 = 3.0;
/// Traffic can begin to reuse blocks at any time.
const MIN_READS: f64 = 0.25;
/// SSD reads begin only once DRAM is full, long after the blocks were placed. So at least this share
/// of the reads is expected from SSD.
const MIN_SSD_SHARE: f64 = 0.5;

/// Block counts, in the order of the chain. Workers read and evict in that order and in reverse, so
/// what the other participant lacks is read first, and a second copy is evicted first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Layout {
    pub striped: u32,
    pub decode_only: u32,
    pub prefill_only: u32,
    pub duplicated: u32,
}

impl Layout {
    /// Returns the layout of `block_count` blocks with the fewest second copies in which the
    /// participants keep `prefill_blocks` and `decode_blocks`.
    fn new(block_count: u32, prefill_blocks: u32, decode_blocks: u32) -> Self {
        let duplicated = (prefill_blocks + decode_blocks).saturating_sub(block_count);
        Self {
            striped: block_count.saturating_sub(prefill_blocks + decode_blocks),
            decode_only: decode_blocks - duplicated,
            prefill_only: prefill_blocks - duplicated,
            duplicated,
        }
    }

    fn is_allowed(&self, placement: HomePlacement) -> bool {
        let is_divided = self.striped + self.duplicated == 0;
        match placement {
            HomePlacement::Priced => true,
            HomePlacement::Striped => self.decode_only + self.prefill_only + self.duplicated == 0,
            HomePlacement::Whole => is_divided && self.decode_only.min(self.prefill_only) == 0,
            HomePlacement::Divided => is_divided,
        }
    }
}

/// The expected later reads of a new block.
#[derive(Clone, Copy, Debug)]
struct Reads {
    dram: f64,
    ssd: f64,
}

pub(super) struct LayoutSelector {
    config: PoolConfig,
    /// The blocks of each request that had no home, a home in DRAM, and one on SSD.
    new_blocks: RecentSamples,
    dram_blocks: RecentSamples,
    ssd_blocks: RecentSamples,
    /// The cost of storing a block on a worker that a hash selects.
    stripe_storage_costs: RecentSamples,
}

impl LayoutSelector {
    pub fn new(config: &PoolConfig) -> Self {
        Self {
            config: config.clone(),
            new_blocks: RecentSamples::default(),
            dram_blocks: RecentSamples::default(),
            ssd_blocks: RecentSamples::default(),
            stripe_storage_costs: RecentSamples::default(),
        }
    }

    /// Learns from the homes of one request, and from the `loss` of a worker drawn by hash.
    pub fn record_request(
        &mut self,
        prices: &PriceForecast,
        stripes: &[Stripe],
        loss: StorageLoss,
    ) {
        for (samples, state) in [
            (&mut self.new_blocks, StripeState::New),
            (&mut self.dram_blocks, StripeState::Stored(Tier::Dram)),
            (&mut self.ssd_blocks, StripeState::Stored(Tier::Ssd)),
        ] {
            let stripes = stripes.iter().filter(|stripe| stripe.state == state);
            samples.add_sample(stripes.map(|stripe| stripe.blocks.len() as f64).sum());
        }
        (self.stripe_storage_costs).add_sample(price_storage(prices, self.predict_reads(), loss));
    }

    /// Returns the cheapest layout for `block_count` new blocks of a chain of `chain_blocks`.
    /// `predict_losses` gives the loss on the prefill and on the decode worker if each kept that many
    /// blocks, or `None` for one that takes no homes.
    pub fn select_layout(
        &self,
        prices: &PriceForecast,
        block_count: u32,
        chain_blocks: u32,
        predict_losses: impl Fn(u32) -> [Option<StorageLoss>; 2],
    ) -> Layout {
        let (reads, step_count) = (self.predict_reads(), SHARE_STEPS.min(block_count));
        let mut steps = [(0, [0.0; 2]); SHARE_STEPS as usize + 1];
        for step in 1..=step_count {
            let kept_blocks = block_count * step / step_count;
            let costs = predict_losses(kept_blocks).map(|loss| {
                loss.map_or(f64::INFINITY, |loss| {
                    f64::from(kept_blocks) * price_storage(prices, reads, loss)
                })
            });
            steps[step as usize] = (kept_blocks, costs);
        }
        let steps = &steps[..=step_count as usize];
        let stripe_cost = self.stripe_storage_costs.get_mean().unwrap_or(0.0)
            + prices.decode.egress.cost
            + prices
                .prefill
                .ingress
                .cost
                .midpoint(prices.decode.ingress.cost);
        let mut best = (f64::INFINITY, Layout::new(block_count, 0, 0));
        for &(prefill_blocks, [prefill_cost, _]) in steps {
            for &(decode_blocks, [_, decode_cost]) in steps {
                let layout = Layout::new(block_count, prefill_blocks, decode_blocks);
                let cost = prefill_cost
                    + decode_cost
                    + f64::from(layout.striped) * stripe_cost
                    + price_devices(prices, reads, layout)
                    + self.price_delays(
                        prices,
                        reads,
                        layout,
                        f64::from(chain_blocks) / f64::from(block_count),
                    );
                if cost < best.0 && layout.is_allowed(self.config.placement) {
                    best = (cost, layout);
                }
            }
        }
        best.1
    }

    fn predict_reads(&self) -> Reads {
        let [new_blocks, dram_blocks, ssd_blocks] =
            [self.new_blocks, self.dram_blocks, self.ssd_blocks]
                .map(|samples| samples.get_mean().unwrap_or(0.0));
        let new_blocks = new_blocks.max(1.0);
        let measured_ssd = ssd_blocks / new_blocks;
        let total = (measured_ssd + (dram_blocks / new_blocks).min(MAX_DRAM_READS)).max(MIN_READS);
        let ssd = measured_ssd.max(total * MIN_SSD_SHARE);
        Reads {
            dram: total - ssd,
            ssd,
        }
    }

    /// Returns the new blocks' part of the cost of the later requests' latency, if the whole chain,
    /// which is `scale` times as long, has the same layout.
    fn price_delays(
        &self,
        prices: &PriceForecast,
        reads: Reads,
        layout: Layout,
        scale: f64,
    ) -> f64 {
        let (prefill, decode) = (&prices.prefill, &prices.decode);
        let [striped, decode_only, prefill_only, duplicated] = [
            layout.striped,
            layout.decode_only,
            layout.prefill_only,
            layout.duplicated,
        ]
        .map(|block_count| f64::from(block_count) * scale);
        let link_seconds = f64::max(
            (striped + decode_only) * prefill.ingress.seconds,
            (striped + prefill_only) * decode.ingress.seconds.max(prefill.egress.seconds),
        );
        let stripe_blocks = striped.min(self.config.get_stripe_blocks(prices.block_tokens).into());
        let ssd_seconds = f64::max(
            (prefill_only + duplicated).max(stripe_blocks) * prefill.ssd.seconds,
            (decode_only + duplicated).max(stripe_blocks) * decode.ssd.seconds,
        );
        let price = |seconds| price_latency(seconds, prices.typical_seconds);
        (reads.dram * price(link_seconds) + reads.ssd * price(link_seconds.max(ssd_seconds)))
            / scale
    }
}

/// Returns the cost of computing again the hits that storing one block loses.
fn price_storage(prices: &PriceForecast, reads: Reads, loss: StorageLoss) -> f64 {
    let own_hits = (loss.overflow_probability * reads.ssd).min(reads.dram + reads.ssd);
    let displaced_hits = loss.displaced_hits.min(reads.dram + reads.ssd - own_hits);
    own_hits * prices.own_compute_cost + displaced_hits * prices.compute_cost
}

/// Returns the cost of the link and SSD time of the later reads.
fn price_devices(prices: &PriceForecast, reads: Reads, layout: Layout) -> f64 {
    let (prefill, decode) = (&prices.prefill, &prices.decode);
    let price_part = |block_count: u32, link_cost: f64, ssd_cost: f64| {
        f64::from(block_count) * ((reads.dram + reads.ssd) * link_cost + reads.ssd * ssd_cost)
    };
    let to_prefill = decode.egress.cost + prefill.ingress.cost + prices.path_to_prefill_cost;
    let to_decode = prefill.egress.cost + decode.ingress.cost;
    price_part(
        layout.striped,
        to_prefill + to_decode,
        prefill.ssd.cost.midpoint(decode.ssd.cost),
    ) + price_part(layout.decode_only, to_prefill, decode.ssd.cost)
        + price_part(
            layout.prefill_only,
            to_decode + prices.path_to_decode_cost,
            prefill.ssd.cost,
        )
        + price_part(layout.duplicated, 0.0, prefill.ssd.cost + decode.ssd.cost)
}
