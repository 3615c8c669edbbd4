//! DRAM and SSD tiers, pins and eviction.
