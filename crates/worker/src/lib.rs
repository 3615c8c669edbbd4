//! Prefill queue, decode batch and fetch plans.
