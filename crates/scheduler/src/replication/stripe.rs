//! The unit in which a chain is divided among its homes.

use kvfleet_protocol::{BlockRange, Tier};

use crate::WorkerIndex;

/// Consecutive blocks with one home.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Stripe {
    pub blocks: BlockRange,
    pub worker: WorkerIndex,
    pub state: StripeState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum StripeState {
    /// The index lists the home copy, in this tier.
    Stored(Tier),
    /// An earlier request ordered it, and no report shows it yet.
    Ordered,
    New,
    /// A second home for the last blocks of the new stripe before it.
    Duplicate,
}
