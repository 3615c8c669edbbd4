//! Fits the client connections into the process's file descriptors. Without a descriptor, a new
//! connection would wait in the listener's backlog, and get neither a 429 nor `/health`.

use rustix::process::{Resource, getrlimit};

/// The connections to workers, schedulers and the admin port get a third of the descriptors, up to
/// this many.
const MAX_CLUSTER_DESCRIPTORS: usize = 2048;
/// Health checks and the connections that get a 429 keep a quarter of the rest, up to this many.
const MAX_REFUSAL_DESCRIPTORS: usize = 1024;

/// Returns the most open client connections, those beyond `gateway.max_connections` included.
pub(super) fn count_client_descriptors() -> usize {
    let limit = (getrlimit(Resource::Nofile).current).map_or(usize::MAX, |limit| limit as usize);
    limit - (limit / 3).min(MAX_CLUSTER_DESCRIPTORS)
}

/// Returns `max_connections`, lowered so that descriptors remain for the connections beyond it.
pub(super) fn limit_max_connections(max_connections: usize) -> usize {
    let descriptor_count = count_client_descriptors();
    let max_count = descriptor_count - (descriptor_count / 4).min(MAX_REFUSAL_DESCRIPTORS);
    if max_connections > max_count {
        tracing::warn!(
            "gateway.max_connections is {max_connections}, but the file descriptor limit (RLIMIT_NOFILE) allows only {max_count} client connections"
        );
    }
    max_connections.min(max_count)
}
