//! Which idle fetch connections a worker keeps (journal/fetch-connections.md).
//!
//! Most fetches stay in their domain, so those connections stay open. A connection to another domain
//! is *remote*. Only a few idle ones are kept, so that a worker's sockets do not grow with the fleet.

use std::time::Duration;

/// Of the shared connections, and of each pool of dedicated ones.
const MAX_IDLE_REMOTE_CONNECTIONS: usize = 32;
const REMOTE_IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Closing resets a connection, so its last bytes need time to arrive. This also lets a burst, such
/// as the readers of a hot prefix, exceed the limits without closing what it still uses.
pub(crate) const MIN_IDLE_TIME: Duration = Duration::from_secs(1);

/// Returns the keys of the remote connections to close, given each idle one's idle time and key.
pub(crate) fn select_excess_remote<K>(connections: Vec<(Duration, K)>) -> Vec<K> {
    select_excess(
        connections,
        MAX_IDLE_REMOTE_CONNECTIONS,
        REMOTE_IDLE_TIMEOUT,
    )
}

/// Keeps the `max_count` most recently used `connections`, for at most `idle_timeout`.
pub(crate) fn select_excess<K>(
    mut connections: Vec<(Duration, K)>,
    max_count: usize,
    idle_timeout: Duration,
) -> Vec<K> {
    connections.sort_by_key(|connection| connection.0);
    let excess = (connections.into_iter().enumerate()).filter_map(|(rank, (idle_time, key))| {
        let timeout = if rank < max_count {
            idle_timeout
        } else {
            MIN_IDLE_TIME
        };
        (idle_time >= timeout).then_some(key)
    });
    excess.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_connections_are_closed_unless_they_were_just_used() {
        let select = |idle_milliseconds: [u64; 3], max_count| {
            let connections = idle_milliseconds.map(|count| (Duration::from_millis(count), count));
            select_excess(connections.into(), max_count, REMOTE_IDLE_TIMEOUT)
        };
        assert_eq!(select([5000, 2000, 9000], 1), [5000, 9000]);
        assert_eq!(select([500, 200, 9000], 1), [9000]);
        assert_eq!(select([60_000, 2000, 59_000], 3), [60_000]);
    }
}
