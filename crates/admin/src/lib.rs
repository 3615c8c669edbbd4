//! The health and metrics server of a node.
