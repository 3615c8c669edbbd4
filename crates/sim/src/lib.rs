//! Virtual time, network and faults around the node state machines.
