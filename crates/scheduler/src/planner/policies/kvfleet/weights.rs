//! The weights by which tenants share an overloaded fleet. See journal/flex-tier.md.
//!
//! Shedding divides resources, but a tenant that is refused more often misses the cache more often, and so gets
//! fewer tokens from each share. So while any tenant has a configured weight, the weights are corrected until the
//! admitted prompt tokens follow the configured ones.

use std::num::NonZeroU16;

use kvfleet_protocol::TenantId;
use rustc_hash::FxHashMap;

/// Bounds a correction and its inverse, so that costly tokens cannot take much more than a tenant's share.
const MAX_CORRECTION: f64 = 2.0;
/// The change of a correction in one averaging window of the demand, for each relative error of the token rate.
/// A further share buys uncached prompts first, so the token rate moves by only a fraction of that.
const CORRECTION_GAIN: f64 = 6.0;

#[derive(Debug, Default)]
struct TenantWeight {
    configured: Option<NonZeroU16>,
    /// The logarithm of the factor.
    correction: f64,
    /// Decaying sums.
    admitted_tokens: f64,
    refusal_count: f64,
}

impl TenantWeight {
    fn get_configured(&self) -> f64 {
        self.configured.map_or(1, NonZeroU16::get).into()
    }

    fn is_limited(&self) -> bool {
        self.refusal_count >= 1.0
    }
}

/// Empty while no tenant with demand has a configured weight.
#[derive(Debug, Default)]
pub struct TenantWeights(FxHashMap<TenantId, TenantWeight>);

impl TenantWeights {
    pub fn set_configured(&mut self, tenant: TenantId, weight: Option<NonZeroU16>) {
        if weight.is_some() || !self.0.is_empty() {
            self.0.entry(tenant).or_default().configured = weight;
        }
    }

    pub fn get_weight(&self, tenant: TenantId) -> f64 {
        (self.0.get(&tenant)).map_or(1.0, |weight| {
            weight.get_configured() * weight.correction.exp()
        })
    }

    pub fn record_outcome(&mut self, tenant: TenantId, prompt_tokens: u32, is_admitted: bool) {
        match self.0.get_mut(&tenant) {
            Some(weight) if is_admitted => weight.admitted_tokens += f64::from(prompt_tokens),
            Some(weight) => weight.refusal_count += 1.0,
            None => {}
        }
    }

    /// `retained` is the share of an average that remains since the last call.
    pub fn correct_weights(&mut self, retained: f64, has_demand: impl Fn(TenantId) -> bool) {
        self.0.retain(|&tenant, _| has_demand(tenant));
        if self.0.values().all(|weight| weight.configured.is_none()) {
            return self.0.clear();
        }
        let limited = || self.0.values().filter(|weight| weight.is_limited());
        let tokens_per_weight = limited().map(|weight| weight.admitted_tokens).sum::<f64>()
            / limited().map(TenantWeight::get_configured).sum::<f64>();
        for weight in self.0.values_mut() {
            let error =
                1.0 - weight.admitted_tokens / (tokens_per_weight * weight.get_configured());
            // A tenant that gets all that it asks for has no deficit.
            let step = match error.is_finite() && (weight.is_limited() || error < 0.0) {
                true => error.max(-1.0),
                false => -weight.correction,
            };
            weight.correction = (weight.correction + CORRECTION_GAIN * (1.0 - retained) * step)
                .clamp(-MAX_CORRECTION.ln(), MAX_CORRECTION.ln());
            // The rate must follow about as fast as the correction moves it, or the loop oscillates.
            weight.admitted_tokens *= retained.powf(CORRECTION_GAIN / 2.0);
            weight.refusal_count *= retained;
        }
    }
}
