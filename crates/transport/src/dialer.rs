//! Outgoing control connections, and reconnection.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use kvfleet_protocol::{NodeId, NodeInfo, RedialSchedule, Role};
#[cfg(not(test))]
use tokio::net::lookup_host;
use tokio::sync::{Mutex, Notify, oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::cluster_identity::ClusterGuard;
use crate::control::{ControlContext, ControlEvent, Origin, spawn_control_task};
use crate::handshake::{Connector, HandshakeRequest, HandshakeResponse, is_mismatch};
#[cfg(test)]
use crate::stale_dns_tests::lookup_host;

/// The timer's resolution makes the actual spacing 1 to 2 ms.
const MIN_DIAL_INTERVAL: Duration = Duration::from_millis(1);
/// The time from a connection to the next lookup of its scheduler's name. It doubles each time,
/// because only a record that was stale at the connection can have led to the wrong scheduler.
const INITIAL_RESOLUTION_INTERVAL: Duration = Duration::from_secs(1);

/// Spaces out an endpoint's attempts. A burst of TLS handshakes with every worker would delay the
/// admission decisions of the same thread. Holds the time of the latest attempt.
#[derive(Default)]
pub(crate) struct DialPacer(Mutex<Option<Instant>>);

impl DialPacer {
    /// Returns the start time of an attempt, in FIFO order. Cancel safe.
    async fn wait_for_slot(&self) -> Instant {
        let mut last_start_time = self.0.lock().await;
        if let Some(time) = last_start_time.filter(|time| time.elapsed() < MIN_DIAL_INTERVAL) {
            sleep_until(time + MIN_DIAL_INTERVAL).await;
        }
        *last_start_time.insert(Instant::now())
    }
}

/// The process that a dialer is connected to.
struct PeerClaim {
    peer: NodeInfo,
    address: SocketAddr,
    target: Target,
    /// Signals that `address` may be from a stale DNS record.
    resolution_request: Notify,
}

/// Keeps two dialers from connecting to one scheduler process, which would close the older
/// connection each time. A dialer holds an `Arc`, so its claim also ends when its task is aborted.
#[derive(Default)]
pub(crate) struct SchedulerClaims {
    connected: parking_lot::Mutex<Vec<Weak<PeerClaim>>>,
    /// Each dialer whose last claim has failed holds a clone.
    duplicate_marker: Arc<()>,
}

impl SchedulerClaims {
    pub fn count_duplicates(&self) -> usize {
        Arc::strong_count(&self.duplicate_marker) - 1
    }

    /// Has every connected dialer resolve its name again.
    pub fn request_resolution(&self) {
        for claim in self.connected.lock().iter().filter_map(Weak::upgrade) {
            claim.resolution_request.notify_one();
        }
    }

    fn find_claim(&self, addresses: &[SocketAddr]) -> Option<Arc<PeerClaim>> {
        (self.connected.lock().iter().filter_map(Weak::upgrade))
            .find(|claim| addresses.contains(&claim.address))
    }

    fn claim_scheduler(
        &self,
        claim: &Arc<PeerClaim>,
        marker: &mut Option<Arc<()>>,
    ) -> io::Result<()> {
        let peer = &claim.peer;
        let mut connected = self.connected.lock();
        connected.retain(|claim| claim.strong_count() > 0);
        let earlier_claim =
            (connected.iter().filter_map(Weak::upgrade)).find(|claim| claim.peer == *peer);
        let is_duplicate = earlier_claim.is_some();
        *marker = is_duplicate.then(|| {
            marker
                .take()
                .unwrap_or_else(|| self.duplicate_marker.clone())
        });
        if let Some(earlier_claim) = earlier_claim {
            earlier_claim.resolution_request.notify_one();
            let message = format!(
                "{} is already connected at another listed address",
                peer.name
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        connected.push(Arc::downgrade(claim));
        Ok(())
    }
}

#[derive(Clone)]
pub(crate) enum Target {
    Node(NodeId),
    /// `address` is resolved again for each attempt. Dialers may exchange theirs.
    Scheduler {
        dialer_id: u32,
        address: watch::Receiver<String>,
    },
}

pub(crate) struct DialerContext {
    pub connector: Connector,
    pub handshake: HandshakeRequest,
    pub cluster: Arc<ClusterGuard>,
    pub pacer: DialPacer,
    pub scheduler_claims: SchedulerClaims,
    pub control: Arc<ControlContext>,
}

/// Keeps one connection to `target` open until the task is aborted.
pub(crate) async fn run_dialer(target: Target, shared: Arc<DialerContext>) {
    let mut schedule = RedialSchedule::default();
    let (mut logged_error_kind, mut duplicate_marker) = (None, None);
    for attempt_index in 0.. {
        let start_time = match target {
            Target::Node(_) => shared.pacer.wait_for_slot().await,
            // Schedulers are few, and must not wait behind the workers.
            Target::Scheduler { .. } => Instant::now(),
        };
        match Box::pin(open_connection(
            &target,
            attempt_index,
            &shared,
            &mut duplicate_marker,
        ))
        .await
        {
            Ok((end, claim)) => {
                logged_error_kind = None;
                tokio::select! {
                    _ = end => {}
                    () = Box::pin(close_stale_connection(&target, &claim, &shared)) => {}
                }
                schedule.record_connection(start_time.elapsed());
            }
            Err(error) => {
                // Nodes start in any order, so the first failures to connect are normal.
                let is_notable = is_mismatch(&error) || schedule.is_at_max_interval();
                if is_notable && logged_error_kind.replace(error.kind()) != Some(error.kind()) {
                    match &target {
                        Target::Scheduler { address, .. } => {
                            let address = address.borrow().clone();
                            tracing::warn!(%address, %error, "cannot connect to a scheduler");
                        }
                        Target::Node(address) => {
                            tracing::warn!(%address, %error, "cannot connect to a node");
                        }
                    }
                }
            }
        }
        sleep_until(start_time + schedule.take_interval(rand::random())).await;
    }
}

/// Closes the connection if the target's name now has only other addresses. Without a request, one of
/// them must be another dialer's, because a resolver may return changing subsets. A failed lookup keeps
/// the connection. Dialers that have each other's schedulers exchange their names instead, because
/// closing their connections could leave the node none. Never returns, because the claim must last until
/// the connection ends.
async fn close_stale_connection(target: &Target, claim: &PeerClaim, shared: &DialerContext) {
    let Target::Scheduler { dialer_id, address } = target else {
        return std::future::pending().await;
    };
    let mut interval = INITIAL_RESOLUTION_INTERVAL;
    loop {
        let is_requested = tokio::select! {
            () = claim.resolution_request.notified() => true,
            () = sleep(interval) => {
                interval *= 2;
                false
            }
        };
        let name = address.borrow().clone();
        let Some(addresses) = find_other_addresses(&name, claim.address).await else {
            continue;
        };
        let claims = &shared.scheduler_claims;
        if !is_requested && claims.find_claim(&addresses).is_none() {
            continue;
        }
        tracing::info!(address = %name, previous = %claim.address, "a scheduler's name has a new address");
        let first = (*dialer_id, name.clone());
        let event = match find_dialer_cycle(claims, first, claim.address, addresses).await {
            Some(dialers) => ControlEvent::SchedulersSwapped(dialers),
            // Another dialer of the cycle has found it during these lookups.
            None if *address.borrow() != name => {
                claim.resolution_request.notify_one();
                continue;
            }
            None => ControlEvent::SchedulerMoved {
                peer: claim.peer.id,
                dialer_id: *dialer_id,
            },
        };
        let _ = shared.control.events.send(event).await;
    }
}

/// Returns the addresses of `name`, unless the lookup fails or they include `connected_address`.
async fn find_other_addresses(
    name: &str,
    connected_address: SocketAddr,
) -> Option<Vec<SocketAddr>> {
    let addresses = Vec::from_iter(lookup_host(name).await.ok()?);
    (!addresses.contains(&connected_address)).then_some(addresses)
}

/// Returns `first` and the dialer whose connection its name has moved to, and so on, if the last one's name
/// has moved to `first_address`. `addresses` are those of the name of `first`.
async fn find_dialer_cycle(
    claims: &SchedulerClaims,
    first: (u32, String),
    first_address: SocketAddr,
    mut addresses: Vec<SocketAddr>,
) -> Option<Box<[(u32, String)]>> {
    let mut dialers = vec![first];
    while !addresses.contains(&first_address) {
        // The claim is dropped before the lookup, because it must end with its connection.
        let (target, connected_address) =
            (claims.find_claim(&addresses)).map(|claim| (claim.target.clone(), claim.address))?;
        let Target::Scheduler { dialer_id, address } = target else {
            return None;
        };
        if dialers.iter().any(|(id, _)| *id == dialer_id) {
            return None;
        }
        let name = address.borrow().clone();
        addresses = find_other_addresses(&name, connected_address).await?;
        dialers.push((dialer_id, name));
    }
    Some(dialers.into())
}

/// Returns the connection's end, and the claim on its peer.
async fn open_connection(
    target: &Target,
    attempt_index: usize,
    shared: &DialerContext,
    duplicate_marker: &mut Option<Arc<()>>,
) -> io::Result<(oneshot::Receiver<()>, Arc<PeerClaim>)> {
    let (address, origin) = match target {
        Target::Node(node) => (node.to_address(), Origin::Dialed),
        Target::Scheduler { dialer_id, address } => {
            // Sorted, so that attempts visit every address even if the resolver rotates them.
            let address = address.borrow().clone();
            let mut addresses: Vec<SocketAddr> = lookup_host(&address).await?.collect();
            addresses.sort_unstable();
            let index = attempt_index.checked_rem(addresses.len());
            let index = index.ok_or_else(|| io::Error::other("the host name has no address"))?;
            (
                addresses[index],
                Origin::Scheduler {
                    dialer_id: *dialer_id,
                },
            )
        }
    };
    let handshake = async {
        let mut connection = shared.connector.connect(address, &shared.handshake).await?;
        let response = connection.read_handshake_response().await?;
        io::Result::Ok((connection, response))
    };
    let (mut connection, response) = timeout(RedialSchedule::ATTEMPT_TIMEOUT, handshake).await??;
    check_identity(target, &response.node)?;
    // The listener uses the connection only after the confirmation below, so one check covers both sides.
    check_cluster(target, &response, shared)?;
    let peer = response.node;
    let claim = Arc::new(PeerClaim {
        peer: peer.clone(),
        address,
        target: target.clone(),
        resolution_request: Notify::new(),
    });
    if let Target::Scheduler { .. } = target {
        (shared.scheduler_claims).claim_scheduler(&claim, duplicate_marker)?;
    }
    connection.queue_frame(&())?;
    Ok((
        spawn_control_task(&shared.control, connection, peer, origin)?,
        claim,
    ))
}

fn check_identity(target: &Target, peer: &NodeInfo) -> io::Result<()> {
    let message = match target {
        Target::Node(node) if *node != peer.id => {
            format!("the peer advertises {}, not {node}", peer.id)
        }
        Target::Scheduler { .. } if peer.role != Role::Scheduler => {
            format!("the peer's role is {}, not scheduler", peer.role.as_str())
        }
        _ => return Ok(()),
    };
    Err(io::Error::new(io::ErrorKind::InvalidData, message))
}

fn check_cluster(
    target: &Target,
    response: &HandshakeResponse,
    shared: &DialerContext,
) -> io::Result<()> {
    let Some(identity) = &response.cluster else {
        return Ok(());
    };
    let Target::Scheduler { address, .. } = target else {
        return shared.cluster.check_worker(identity);
    };
    let address = address.borrow();
    match &shared.handshake {
        HandshakeRequest::Control { node, .. } if *node == response.node => {
            shared.cluster.record_own_address(&address);
            Ok(())
        }
        _ => (shared.cluster).check_scheduler(&address, response.node.id, identity),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn simultaneous_attempts_start_an_interval_apart() {
        let pacer = Arc::new(DialPacer::default());
        let mut tasks = tokio::task::JoinSet::new();
        for pacer in std::iter::repeat_n(pacer, 50) {
            tasks.spawn(async move { pacer.wait_for_slot().await });
        }
        let mut start_times = tasks.join_all().await;
        start_times.sort_unstable();
        for pair in start_times.windows(2) {
            assert!(pair[1] - pair[0] >= MIN_DIAL_INTERVAL, "{pair:?}");
        }
    }
}
