//! Limits the rate of the handshakes from one address that do not authenticate.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

/// The time between two handshakes from an address that has used its burst.
const HANDSHAKE_INTERVAL: Duration = Duration::from_millis(4);
/// The handshakes that an idle address may start at once.
const BURST_COUNT: u32 = 1024;
/// A handshake that would wait longer for its start is refused. In a longer queue, dialers with a
/// short timeout would all leave before their start, and their next attempts would keep it full.
const MAX_DELAY: Duration = HANDSHAKE_INTERVAL;

#[derive(Default)]
pub(crate) struct HandshakeRateLimiter {
    /// When each address has its whole burst again.
    refilled_at: HashMap<IpAddr, Instant>,
    /// These have no limit, with which a client could exclude the nodes of its own host.
    node_ips: HashSet<IpAddr>,
}

impl HandshakeRateLimiter {
    /// Returns the delay before a handshake from `ip` may start, or `None` if it is refused.
    pub fn reserve_handshake(&mut self, now: Instant, ip: IpAddr) -> Option<Duration> {
        if self.node_ips.contains(&ip) {
            return Some(Duration::ZERO);
        }
        if self.refilled_at.len() == self.refilled_at.capacity() {
            self.refilled_at.retain(|_, refilled_at| *refilled_at > now);
            // Amortizes the scan.
            self.refilled_at.reserve(self.refilled_at.len());
        }
        let refilled_at = self.refilled_at.entry(ip).or_insert(now);
        let refill_time = refilled_at.saturating_duration_since(now) + HANDSHAKE_INTERVAL;
        let delay = refill_time.saturating_sub(HANDSHAKE_INTERVAL * BURST_COUNT);
        (delay <= MAX_DELAY).then(|| {
            *refilled_at = now + refill_time;
            delay
        })
    }

    /// Reverts one reservation. Call it when a pool client has authenticated from `ip`. An exemption
    /// would also remove the limit for peers without a key that share the client's address.
    pub fn release_reservation(&mut self, ip: IpAddr) {
        if let Some(refilled_at) = self.refilled_at.get_mut(&ip) {
            *refilled_at = (refilled_at.checked_sub(HANDSHAKE_INTERVAL)).unwrap_or(*refilled_at);
        }
    }

    /// Call it when a node has authenticated from `ip`.
    pub fn exempt_address(&mut self, ip: IpAddr) {
        self.node_ips.insert(ip);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_delayed_and_then_refused_unless_its_address_has_a_node() {
        let (mut limiter, start) = (HandshakeRateLimiter::default(), Instant::now());
        let [flooding_ip, other_ip] = [1, 2].map(|host| IpAddr::from([192, 0, 2, host]));
        let mut list_delays = |seconds, ip| {
            let now = start + Duration::from_secs(seconds);
            Vec::from_iter((0..10_000).filter_map(|_| limiter.reserve_handshake(now, ip)))
        };
        let delays = list_delays(0, flooding_ip);
        assert_eq!(delays.partition_point(Duration::is_zero), 1024);
        assert_eq!((delays.len(), delays.last()), (1025, Some(&MAX_DELAY)));
        assert_eq!(list_delays(1, flooding_ip).len(), 250);
        assert_eq!(list_delays(1, other_ip), delays);
        assert_eq!(list_delays(7, flooding_ip), delays);
        limiter.exempt_address(flooding_ip);
        assert_eq!(
            limiter.reserve_handshake(start, flooding_ip),
            Some(Duration::ZERO)
        );
    }

    #[test]
    fn authenticated_handshakes_neither_use_nor_raise_the_rate_of_their_address() {
        let (mut limiter, now) = (HandshakeRateLimiter::default(), Instant::now());
        let ip = IpAddr::from([192, 0, 2, 1]);
        for _ in 0..10_000 {
            assert_eq!(limiter.reserve_handshake(now, ip), Some(Duration::ZERO));
            limiter.release_reservation(ip);
        }
        let delays = (0..10_000).filter_map(|_| limiter.reserve_handshake(now, ip));
        assert_eq!(delays.count(), 1025);
    }

    /// Known issue: a handshake has no tenant yet, so only its address identifies it.
    #[test]
    #[should_panic(expected = "a valid client is refused")]
    fn failed_handshakes_do_not_exclude_a_pool_client_at_their_address() {
        let (mut limiter, now) = (HandshakeRateLimiter::default(), Instant::now());
        let ip = IpAddr::from([192, 0, 2, 1]);
        limiter.reserve_handshake(now, ip).unwrap();
        limiter.release_reservation(ip);
        (0..10_000).for_each(|_| _ = limiter.reserve_handshake(now, ip));
        let delay = limiter.reserve_handshake(now, ip);
        assert!(delay.is_some(), "a valid client is refused");
    }

    /// Known issue: no limit covers the sum of all addresses.
    #[test]
    #[should_panic(expected = "handshakes start at once")]
    fn failed_handshakes_from_many_addresses_have_a_common_limit() {
        let (mut limiter, now) = (HandshakeRateLimiter::default(), Instant::now());
        let ips = (1..=200).flat_map(|host| [IpAddr::from([192, 0, 2, host]); 1000]);
        let delays = ips.filter_map(|ip| limiter.reserve_handshake(now, ip));
        let started_count = delays.filter(Duration::is_zero).count();
        assert!(
            started_count <= 100_000,
            "{started_count} handshakes start at once"
        );
    }

    #[test]
    fn dialers_with_a_short_timeout_get_the_whole_rate_during_a_flood() {
        let (mut limiter, start) = (HandshakeRateLimiter::default(), Instant::now());
        let ip = IpAddr::from([192, 0, 2, 1]);
        while limiter.reserve_handshake(start, ip).is_some() {}
        let started_count = (1..=1000)
            .map(|milliseconds| start + Duration::from_millis(milliseconds))
            .filter_map(|now| limiter.reserve_handshake(now, ip))
            .filter(|&delay| delay < Duration::from_millis(10))
            .count();
        assert_eq!(started_count, 250);
    }
}
