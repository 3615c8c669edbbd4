//! The links that workers share: each domain's uplink and each zone's link, in both directions.
//! See journal/shared-links.md.

mod rate;

use std::ops::{Index, IndexMut};

use kvfleet_protocol::{Distance, PathDelivery};

use super::load::Calendar;
use crate::health::{FetchEnd, SLOW_FACTOR, SharedLinkEstimate};
use crate::status::{LinkUsage, USAGE_WINDOW};
use crate::topology::{AreaIndex, LocationIndex};
use rate::{RateEstimator, Traffic};

use crate::average::DecayingRate;

/// Until it is measured, an uplink is taken to be oversubscribed by this factor, and a zone's link by its square.
const PRIOR_OVERSUBSCRIPTION: f64 = 8.0;
/// Plans use this share of a rate. The link has no priorities, so each transfer delays all others on it.
const PLANNED_RATE_SHARE: f64 = 0.85;
/// Plans see a cut link as so slow that one block on it misses every budget.
const CUT_SECONDS_PER_BYTE: f64 = 0.5;

/// One direction of an area's link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LinkIndex(u32);

impl LinkIndex {
    pub fn leaving(area: AreaIndex) -> Self {
        Self(2 * area)
    }

    pub fn entering(area: AreaIndex) -> Self {
        Self(2 * area + 1)
    }
}

/// Returns the shared links from `source` to `reader`: none, two uplinks, or those and two zone links.
pub fn iter_path(
    source: LocationIndex,
    reader: LocationIndex,
) -> impl ExactSizeIterator<Item = LinkIndex> + Clone {
    let link_count = match source.get_distance(reader) {
        Distance::SameDomain => 0,
        Distance::SameZone => 2,
        Distance::OtherZone => 4,
    };
    let links = [
        LinkIndex::leaving(source.domain),
        LinkIndex::entering(reader.domain),
        LinkIndex::leaving(source.zone),
        LinkIndex::entering(reader.zone),
    ];
    links.into_iter().take(link_count)
}

#[derive(Clone, Debug)]
pub struct SharedLink {
    pub calendar: Calendar,
    /// The workers in its area, and the sum of their nominal link rates.
    pub worker_count: f64,
    worker_rate_sum: f64,
    prior_rate: f64,
    is_cut: bool,
    estimator: Box<RateEstimator>,
    delivered_bytes: DecayingRate,
}

impl SharedLink {
    /// Returns the estimate in bytes per second.
    pub fn get_rate(&self) -> f64 {
        self.estimator.rate.unwrap_or(self.prior_rate)
    }

    fn update_byte_time(&mut self) {
        self.calendar.seconds_per_byte = match self.is_cut {
            true => CUT_SECONDS_PER_BYTE,
            false => 1.0 / (PLANNED_RATE_SHARE * self.get_rate()),
        };
    }

    fn advance_time(&mut self, now: f64) {
        self.estimator.advance_time(now, self.prior_rate);
        self.update_byte_time();
    }
}

pub struct SharedLinks {
    /// Utilizations are averages over this time.
    window_seconds: f64,
    links: Vec<SharedLink>,
    /// The domains that have a worker.
    domain_count: u32,
    worker_count: f64,
}

impl Index<LinkIndex> for SharedLinks {
    type Output = SharedLink;

    fn index(&self, link: LinkIndex) -> &SharedLink {
        &self.links[link.0 as usize]
    }
}

impl IndexMut<LinkIndex> for SharedLinks {
    fn index_mut(&mut self, link: LinkIndex) -> &mut SharedLink {
        &mut self.links[link.0 as usize]
    }
}

impl SharedLinks {
    pub fn new(window_seconds: f64) -> Self {
        Self {
            window_seconds,
            links: Vec::new(),
            domain_count: 0,
            worker_count: 0.0,
        }
    }

    /// Returns whether no transfer crosses a shared link.
    pub fn is_flat(&self) -> bool {
        self.domain_count <= 1
    }

    /// Returns the share of all workers that are in `area`.
    pub fn get_worker_share(&self, area: AreaIndex) -> f64 {
        let link = self.links.get(LinkIndex::leaving(area).0 as usize);
        link.map_or(0.0, |link| link.worker_count / self.worker_count.max(1.0))
    }

    /// `link_rate` is the worker's nominal one, in bytes per second.
    pub fn add_worker(&mut self, location: LocationIndex, link_rate: f64) {
        // A domain's index exceeds that of its zone.
        while self.links.len() <= LinkIndex::entering(location.domain).0 as usize {
            self.links.push(SharedLink {
                calendar: Calendar::new(1.0 / link_rate, self.window_seconds),
                worker_count: 0.0,
                worker_rate_sum: 0.0,
                prior_rate: link_rate,
                is_cut: false,
                estimator: Box::default(),
                delivered_bytes: DecayingRate::new(USAGE_WINDOW.as_secs_f64()),
            });
        }
        self.domain_count +=
            u32::from(self[LinkIndex::leaving(location.domain)].worker_count == 0.0);
        self.add_to_totals(location, link_rate, 1.0);
    }

    /// Takes the arguments of [`Self::add_worker`].
    pub fn remove_worker(&mut self, location: LocationIndex, link_rate: f64) {
        self.add_to_totals(location, link_rate, -1.0);
        self.domain_count -=
            u32::from(self[LinkIndex::leaving(location.domain)].worker_count == 0.0);
    }

    /// `sign` is 1 or -1.
    fn add_to_totals(&mut self, location: LocationIndex, link_rate: f64, sign: f64) {
        self.worker_count += sign;
        for (area, level) in location.get_areas().into_iter().zip(1..) {
            for index in [LinkIndex::leaving(area), LinkIndex::entering(area)] {
                let link = &mut self[index];
                link.worker_count += sign;
                link.worker_rate_sum += sign * link_rate;
                // No link is assumed to be slower than that of one worker.
                let ratio = link
                    .worker_count
                    .clamp(1.0, PRIOR_OVERSUBSCRIPTION.powi(level));
                link.prior_rate = (link.worker_rate_sum / ratio).max(1.0);
                link.update_byte_time();
            }
        }
    }

    pub fn set_cut(&mut self, area: AreaIndex, is_cut: bool) {
        for index in [LinkIndex::leaving(area), LinkIndex::entering(area)] {
            if let Some(link) = self.links.get_mut(index.0 as usize) {
                (link.is_cut, link.calendar) = (is_cut, Calendar::new(0.0, self.window_seconds));
                link.update_byte_time();
            }
        }
    }

    pub fn is_path_cut(&self, source: LocationIndex, reader: LocationIndex) -> bool {
        iter_path(source, reader).any(|link| self[link].is_cut)
    }

    /// `delivery` is from a report that was written at `report_time`.
    pub fn record_delivery(
        &mut self,
        now: f64,
        report_time: f64,
        [source, reader]: [LocationIndex; 2],
        delivery: &PathDelivery,
    ) {
        let end = report_time - delivery.end.as_secs_f64();
        let times = end - delivery.duration.as_secs_f64()..end;
        if times.is_empty() {
            return;
        }
        let limited_bytes = delivery.limited_byte_count.min(delivery.byte_count) as f64;
        // The bottleneck is one of the last two links, and limits its other deliveries too.
        let path = iter_path(source, reader);
        let inner_count = path.len().saturating_sub(2);
        let shares = path
            .clone()
            .skip(inner_count)
            .map(|link| self[link].estimator.limited_share);
        let max_share = shares.fold(0.0, f64::max);
        for (position, index) in path.enumerate() {
            let link = &mut self[index];
            let is_explained =
                position < inner_count || 2.0 * link.estimator.limited_share < max_share;
            let traffic = Traffic {
                byte_count: delivery.byte_count as f64,
                limited_bytes,
                explained_bytes: f64::from(is_explained) * limited_bytes,
            };
            link.advance_time(now);
            link.estimator.record_traffic(times.clone(), traffic);
            link.delivered_bytes.add_amount(now, traffic.byte_count);
        }
    }

    /// Returns `None` for a link that no worker can use.
    pub fn get_usage(&self, now: f64, index: LinkIndex) -> Option<LinkUsage> {
        let link = self.links.get(index.0 as usize)?;
        (link.worker_count > 0.0 && !self.is_flat()).then(|| LinkUsage {
            bytes_per_second: link.get_rate() as u64,
            is_cut: link.is_cut,
            is_measured: link.estimator.rate.is_some(),
            utilization: (link.delivered_bytes.predict_rate(now, 0.0) / link.get_rate()) as f32,
        })
    }

    /// Returns the usable links whose estimates are far below their priors.
    pub fn iter_slow_links(&self) -> impl Iterator<Item = SharedLinkEstimate> {
        (self.links.iter().zip(0..))
            .filter(|(link, _)| {
                link.worker_count > 0.0
                    && !link.is_cut
                    && link.get_rate() * SLOW_FACTOR < link.prior_rate
            })
            .map(|(link, index)| SharedLinkEstimate {
                area: index / 2,
                end: match LinkIndex(index) == LinkIndex::leaving(index / 2) {
                    true => FetchEnd::Source,
                    false => FetchEnd::Reader,
                },
                bytes_per_second: link.get_rate(),
            })
    }

    pub fn handle_tick(&mut self, now: f64) {
        for link in &mut self.links {
            link.advance_time(now);
            link.calendar.remove_finished(now);
        }
    }
}
