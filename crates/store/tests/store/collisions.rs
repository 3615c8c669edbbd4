//! Keys that share the 64 bits by which an extent is named. A tenant can compute such a pair.

use kvfleet_protocol::BlockKey;

use crate::disk::Tiers;
use crate::support::*;

#[test]
fn colliding_keys_give_no_wrong_block_and_leave_other_chains_intact() {
    let [original, other] = [1, 2].map(|seed| extend_chain(&[], seed, 8));
    for (original_index, index) in [(0, 0), (0, 3), (3, 0), (3, 3), (0, 8)] {
        let mut colliding = original[..index].to_vec();
        let bits = u128::from(original[original_index].to_head_fingerprint()) | 7 << 64;
        colliding.push(BlockKey::from_bits(bits));
        let colliding = extend_chain(&colliding, 3, 12);
        let directory = tempfile::tempdir().unwrap();
        for _ in 0..3 {
            let mut tiers = Tiers::open(directory.path(), create_options(20, 1000));
            tiers.write_chain(&other);
            for chain in [&original, &colliding, &original, &colliding] {
                tiers.read_chain(chain);
                tiers.write_chain(chain);
                for chain in [&original, &colliding] {
                    let blocks = tiers.store.get_blocks(chain, 0..chain.len() as u32);
                    assert_eq!(blocks, create_blocks(&chain[..blocks.len()]));
                }
                tiers.store.take_events();
            }
            assert_eq!(tiers.read_chain(&other), other.len());
            assert_eq!(tiers.store.get_pin_count(), 0);
        }
    }
}
