//! Decides whether a plan prefers the zone of its gateway. See journal/recovery-policy.md.

use super::links::SharedLinks;
use crate::average::RecentSamples;
use crate::topology::AreaIndex;

/// A zone is not preferred while its gateways' share of the requests exceeds its share of the workers
/// by this factor. It would get more than its share of the documents, and leave the other caches unused.
const MAX_REQUEST_SHARE_FACTOR: f64 = 1.25;

#[derive(Default)]
pub struct GatewayZones {
    /// For each zone that has sent a request: 1 for each of its requests, and 0 for any other.
    requests: Vec<(AreaIndex, RecentSamples)>,
}

impl GatewayZones {
    /// Counts a request from a gateway in `zone`, and returns whether its plan should prefer that zone.
    pub fn record_request(&mut self, zone: AreaIndex, links: &SharedLinks) -> bool {
        let worker_share = links.get_worker_share(zone);
        if worker_share == 0.0 || worker_share == 1.0 {
            return false;
        }
        if self.requests.iter().all(|entry| entry.0 != zone) {
            self.requests.push((zone, RecentSamples::default()));
        }
        let mut request_share = None;
        for (other_zone, samples) in &mut self.requests {
            samples.add_sample(f64::from(*other_zone == zone));
            if *other_zone == zone {
                request_share = samples.get_mean();
            }
        }
        request_share <= Some(worker_share * MAX_REQUEST_SHARE_FACTOR)
    }
}
