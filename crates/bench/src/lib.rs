//! Workloads, load generator, reports and history checker.
