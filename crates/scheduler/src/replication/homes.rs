//! Finds the home of every block of a chain, and chooses one where there is none.

use std::time::Duration;

use kvfleet_config::PoolConfig;
use kvfleet_protocol::{BlockKey, BlockRange, PlanRequest, Tier, Timestamp, strip_transient_keys};
use smallvec::SmallVec;

use super::layout::Layout;
use super::placement::Placement;
use super::stripe::{Stripe, StripeState};
use crate::WorkerIndex;
use crate::index::ChainLookup;
use crate::table::ShardedTable;

/// After a request's first token, the time for its homes to fetch and report their stripes.
pub(super) const REPORT_TIMEOUT: Duration = Duration::from_millis(1500);

pub(super) type Stripes = SmallVec<[Stripe; 8]>;

#[derive(Default)]
struct OrderedStripe {
    /// One byte of each block's key, in place of the whole chain. A false match delays one block's
    /// home until the chain's next request.
    tags: SmallVec<[u8; 24]>,
    worker: WorkerIndex,
    expires_at: Timestamp,
}

pub(super) struct HomeDirectory {
    config: PoolConfig,
    /// By the hash of the stripe's first key.
    orders: ShardedTable<OrderedStripe, 10>,
}

fn get_tag(key: &BlockKey) -> u8 {
    key.to_fingerprint() as u8
}

impl HomeDirectory {
    pub fn new(config: &PoolConfig) -> Self {
        Self {
            config: config.clone(),
            orders: ShardedTable::default(),
        }
    }

    pub fn get_stripe_blocks(&self, block_tokens: u32) -> u32 {
        self.config.get_stripe_blocks(block_tokens)
    }

    pub fn record_order(
        &mut self,
        now: Timestamp,
        first_token_after: Duration,
        chain: &[BlockKey],
        stripe: &Stripe,
    ) {
        let keys = &chain[stripe.blocks.start as usize..stripe.blocks.end as usize];
        let order = OrderedStripe {
            tags: keys.iter().map(get_tag).collect(),
            worker: stripe.worker,
            expires_at: now + first_token_after + REPORT_TIMEOUT,
        };
        let key = keys[0].to_head_fingerprint();
        self.orders.remove(key, |_| true);
        self.orders
            .insert_expiring(key, order, |other| other.expires_at <= now);
    }

    /// Covers the request's chain with stripes.
    ///
    /// New blocks join the home of the block before them up to the next multiple of
    /// `stripe_blocks`, so that a growing conversation stays in few extents. They do not if the
    /// request `is_branch`: a popular prefix would collect every continuation on one worker.
    ///
    /// `select_layout` lays out the other new blocks, given their number, and names the request's
    /// prefill and decode worker. Stripes stay in the domain of the decode worker, which sends them.
    pub fn assign_stripes(
        &self,
        now: Timestamp,
        request: &PlanRequest,
        lookup: &ChainLookup,
        (is_branch, stripe_blocks): (bool, u32),
        placement: &Placement,
        select_layout: impl Fn(u32) -> (Layout, [WorkerIndex; 2]),
    ) -> Stripes {
        let mut stripes = Stripes::new();
        // The sources of a resumed request's earlier orders may have failed.
        let order_time = if request.is_admitted {
            Timestamp::MAX
        } else {
            now
        };
        let chain = &request.chain;
        self.visit_striped_ranges(
            order_time,
            (chain, stripe_blocks),
            lookup,
            placement,
            |range| match range {
                ChainRange::Assigned(stripe) => {
                    let end = stripe.blocks.end;
                    stripes.push(stripe);
                    end
                }
                ChainRange::Unassigned(blocks) => {
                    let mut start = blocks.start;
                    let get_stripe_end = |start: u32| (start + 1).next_multiple_of(stripe_blocks);
                    let previous_home = stripes.last().map(|stripe| stripe.worker);
                    let mut push_stripe = |blocks: BlockRange, worker, state| {
                        stripes.extend((!blocks.is_empty()).then_some(Stripe {
                            blocks,
                            worker,
                            state,
                        }));
                    };
                    if let Some(worker) = previous_home
                        && !is_branch
                        && start % stripe_blocks != 0
                        && placement.accepts_copies(worker)
                    {
                        start = get_stripe_end(start).min(blocks.end);
                        push_stripe(blocks.start..start, worker, StripeState::New);
                    }
                    if start == blocks.end {
                        return start;
                    }
                    let (layout, [prefill, decode]) = select_layout(blocks.end - start);
                    let striped_end = start + layout.striped;
                    while start < striped_end {
                        let key = chain[start as usize].to_head_fingerprint();
                        let end = get_stripe_end(start).min(striped_end);
                        if let Some(worker) =
                            placement.select_worker(key, placement.get_domain(decode), |_| true)
                        {
                            push_stripe(start..end, worker, StripeState::New);
                        }
                        start = end;
                    }
                    let prefill_start = start + layout.decode_only;
                    push_stripe(start..prefill_start, decode, StripeState::New);
                    push_stripe(prefill_start..blocks.end, prefill, StripeState::New);
                    push_stripe(
                        blocks.end - layout.duplicated..blocks.end,
                        decode,
                        StripeState::Duplicate,
                    );
                    blocks.end
                }
            },
        );
        stripes
    }

    /// Visits the chain's ranges in order. `visit` returns the end of the part that it handled,
    /// which must not be empty. Transient blocks get no home, and are not visited.
    pub fn visit_ranges(
        &self,
        now: Timestamp,
        chain: &[BlockKey],
        lookup: &ChainLookup,
        placement: &Placement,
        visit: impl FnMut(ChainRange) -> u32,
    ) {
        let stripe_blocks = self.config.get_min_stripe_blocks();
        self.visit_striped_ranges(now, (chain, stripe_blocks), lookup, placement, visit);
    }

    /// With a lower `stripe_blocks` than the chain's, it can miss the order for a stripe that is partly stored.
    fn visit_striped_ranges(
        &self,
        now: Timestamp,
        (chain, stripe_blocks): (&[BlockKey], u32),
        lookup: &ChainLookup,
        placement: &Placement,
        mut visit: impl FnMut(ChainRange) -> u32,
    ) {
        let chain = strip_transient_keys(chain);
        let indexed_end = (lookup.get_holdings().last()).map_or(0, |holding| holding.blocks.end);
        let stripe_keys = chain.iter().step_by(stripe_blocks as usize);
        for key in stripe_keys.skip((indexed_end / stripe_blocks) as usize) {
            self.orders.prefetch(key.to_head_fingerprint());
        }
        let holdings = lookup.get_holdings().iter();
        let mut homes = holdings.filter(|holding| holding.is_home).peekable();
        let mut position = 0;
        while (position as usize) < chain.len() {
            let started =
                std::iter::from_fn(|| homes.next_if(|home| home.blocks.start <= position));
            let stored = started
                .filter(|home| home.blocks.end > position)
                .max_by_key(|home| (home.blocks.end, home.tier == Tier::Dram))
                .map(|home| Stripe {
                    blocks: position..home.blocks.end,
                    worker: home.worker,
                    state: StripeState::Stored(home.tier),
                });
            let stored_end = stored.as_ref().map_or(position, |stripe| stripe.blocks.end);
            // An order for a stripe that the index shows whole adds nothing.
            let stripe_end = (position + 1)
                .next_multiple_of(stripe_blocks)
                .min(chain.len() as u32);
            let ordered = (stored_end < stripe_end)
                .then(|| self.find_order(now, chain, position))
                .flatten()
                .filter(|stripe| {
                    stripe.blocks.end > stored_end && placement.accepts_copies(stripe.worker)
                });
            position = visit(match ordered.or(stored) {
                Some(stripe) => ChainRange::Assigned(stripe),
                None => {
                    let end = homes
                        .peek()
                        .map_or(chain.len() as u32, |home| home.blocks.start);
                    ChainRange::Unassigned(position..end)
                }
            });
        }
    }

    /// Returns the part of `chain` from `start` that an unexpired order covers.
    fn find_order(&self, now: Timestamp, chain: &[BlockKey], start: u32) -> Option<Stripe> {
        let keys = &chain[start as usize..];
        let order = self.orders.find(keys[0].to_head_fingerprint(), |_| true)?;
        let shared =
            std::iter::zip(keys, &order.tags).take_while(|&(key, &tag)| get_tag(key) == tag);
        (now < order.expires_at).then(|| Stripe {
            blocks: start..start + shared.count() as u32,
            worker: order.worker,
            state: StripeState::Ordered,
        })
    }
}

pub(super) enum ChainRange {
    Assigned(Stripe),
    Unassigned(BlockRange),
}
