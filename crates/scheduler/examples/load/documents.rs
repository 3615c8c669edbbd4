//! A synthetic library of documents, stored as the `kvfleet` policy stores the `rated` workload.

use kvfleet_config::PoolConfig;
use kvfleet_protocol::{BlockKey, BlockRange, ExtentEvent, Tier};
use rand::{Rng, RngCore, SeedableRng};
use rand_distr::{Distribution, Geometric, LogNormal};
use rand_xoshiro::{SplitMix64, Xoshiro256PlusPlus};

/// The share of the documents that is in DRAM. No block is in both tiers, which would be cheaper.
pub const DRAM_SHARE: f64 = 0.11;

/// One extent of one document.
#[derive(Clone)]
pub struct Extent {
    pub document: u64,
    pub blocks: BlockRange,
    pub tier: Tier,
}

pub fn derive_key(document: u64, block_index: u32) -> BlockKey {
    let mut random = SplitMix64::seed_from_u64(document << 12 | u64::from(block_index));
    BlockKey::from_bits(u128::from(random.next_u64()) << 64 | u128::from(random.next_u64()))
}

/// Returns the blocks of the upload (117 on average) and the number of follow-ups (2.3).
pub fn derive_lengths(document: u64) -> (u32, u32) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(document);
    let blocks: f64 = LogNormal::new(89.5_f64.ln(), 0.8)
        .unwrap()
        .sample(&mut random);
    let follow_up_count = Geometric::new(0.3).unwrap().sample(&mut random);
    (blocks.clamp(4.0, 390.0) as u32, follow_up_count as u32)
}

impl Extent {
    pub fn create_stored_event(&self) -> ExtentEvent {
        let keys = self
            .blocks
            .clone()
            .map(|index| derive_key(self.document, index));
        ExtentEvent::Stored {
            tier: self.tier,
            head: derive_key(self.document, self.blocks.start).to_head_fingerprint(),
            root: derive_key(self.document, 0).to_fingerprint(),
            first_index: self.blocks.start,
            offset: 0,
            fingerprints: keys.map(BlockKey::to_fingerprint).collect(),
            is_home: true,
            has_lifetime: false,
        }
    }

    pub fn create_removed_event(&self) -> ExtentEvent {
        let head = derive_key(self.document, self.blocks.start).to_head_fingerprint();
        ExtentEvent::Truncated {
            tier: self.tier,
            head,
            block_count: 0,
        }
    }
}

/// Returns the number of documents and each worker's extents. Every stripe is on a random worker
/// of its document's domain, and with `is_scattered` so is each follow-up's block.
pub fn distribute_documents(
    block_count: u64,
    worker_count: usize,
    domain_size: usize,
    is_scattered: bool,
) -> (u64, Vec<Vec<Extent>>) {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let stripe_blocks = PoolConfig::default().get_min_stripe_blocks();
    let mut extents = vec![Vec::new(); worker_count];
    let (mut document, mut stored_count) = (0, 0);
    while stored_count < block_count {
        let is_in_dram = (stored_count as f64) < block_count as f64 * DRAM_SHARE;
        let tier = if is_in_dram { Tier::Dram } else { Tier::Ssd };
        let (length, follow_up_count) = derive_lengths(document);
        let total_length = length + follow_up_count;
        let striped_length = if is_scattered { length } else { total_length };
        let stripes = (0..striped_length).step_by(stripe_blocks as usize);
        let stripes = stripes.map(|start| start..striped_length.min(start + stripe_blocks));
        let first_worker = random.random_range(0..worker_count) / domain_size * domain_size;
        let workers = first_worker..worker_count.min(first_worker + domain_size);
        for blocks in stripes.chain((striped_length..total_length).map(|start| start..start + 1)) {
            extents[random.random_range(workers.clone())].push(Extent {
                document,
                blocks,
                tier,
            });
        }
        stored_count += u64::from(length + follow_up_count);
        document += 1;
    }
    (document, extents)
}
