//! The prices that the planner and the placement of homes share. All costs are in seconds.

/// Returns the cost of a time to first token of `seconds`. It is convex, so that spare capacity goes
/// to the slowest requests: beyond `typical_seconds`, a second costs more than twice as much.
pub fn price_latency(seconds: f64, typical_seconds: f64) -> f64 {
    seconds + seconds * seconds / (2.0 * typical_seconds)
}

/// One block's passage through a device.
#[derive(Clone, Copy, Debug, Default)]
pub struct BlockPrice {
    /// The latency that it adds to other requests.
    pub cost: f64,
    /// Its own time, with queueing.
    pub seconds: f64,
}

/// The devices of an average worker of one role.
#[derive(Clone, Copy, Debug, Default)]
pub struct DevicePrices {
    pub ingress: BlockPrice,
    pub egress: BlockPrice,
    pub ssd: BlockPrice,
}

/// The prices that a later request can expect: the means of recent ones.
#[derive(Clone, Copy, Debug)]
pub struct PriceForecast {
    /// The size of the blocks that the prices are for.
    pub block_bytes: f64,
    pub block_tokens: u32,
    pub prefill: DevicePrices,
    pub decode: DevicePrices,
    /// The cost of one block on the shared links, if a later request of this session needs it from the
    /// decode worker's domain on a prefill worker, or from the prefill worker in that domain.
    pub path_to_prefill_cost: f64,
    pub path_to_decode_cost: f64,
    /// The cost of computing the mean block of recent prompts, and that of this request's prompt.
    pub compute_cost: f64,
    pub own_compute_cost: f64,
    /// The latency of a typical slow request.
    pub typical_seconds: f64,
}
