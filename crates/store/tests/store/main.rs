//! Tests of the store through its public interface.

mod behavior;
mod block_classes;
mod collisions;
mod disk;
mod drives;
mod flex;
mod interleavings;
mod known_issues;
mod learned_order;
mod lifetimes;
mod model;
mod operations;
mod purge;
mod recovery_fuzz;
mod released_values;
mod shares;
mod small_volume;
mod snapshots;
mod support;
mod torn_writes;
mod truncation;
mod value_sizes;
mod wear;
