//! Tests of the store through its public interface.

mod behavior;
mod disk;
mod interleavings;
mod model;
mod operations;
mod recovery_fuzz;
mod support;
