//! Resolves a scheduler's name within a timeout, which the system's resolver does not offer.

use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use tokio::sync::watch;

struct Resolution {
    is_running: bool,
    has_timed_out: bool,
    /// The last addresses that were found, or the reason why there never were any.
    addresses: Result<Vec<SocketAddr>, String>,
}

pub(super) struct Resolver {
    pub name: String,
    state: watch::Sender<Resolution>,
}

impl Resolver {
    pub fn new(name: String) -> Self {
        let state = watch::Sender::new(Resolution {
            is_running: false,
            has_timed_out: false,
            addresses: Err("name resolution timed out".to_owned()),
        });
        Self { name, state }
    }

    /// Callers share one resolution. After `timeout` they get the previous result, and it continues
    /// for later callers, so a slow name server costs only time.
    pub async fn resolve_name(&self, timeout: Duration) -> Result<Vec<SocketAddr>, String> {
        if let Ok(address) = self.name.parse() {
            return Ok(vec![address]);
        }
        if (self.state).send_if_modified(|state| !std::mem::replace(&mut state.is_running, true)) {
            let (name, state) = (self.name.clone(), self.state.clone());
            tokio::task::spawn_blocking(move || {
                let addresses = name.to_socket_addrs().map(Vec::from_iter);
                state.send_modify(|state| {
                    state.is_running = false;
                    if addresses.is_ok() || state.addresses.is_err() {
                        state.addresses = addresses.map_err(|error| error.to_string());
                    }
                });
            });
        }
        self.wait_for_addresses(timeout).await
    }

    pub fn has_timed_out(&self) -> bool {
        self.state.borrow().has_timed_out
    }

    /// Like [`Self::resolve_name`], but starts no resolution.
    pub async fn wait_for_addresses(&self, timeout: Duration) -> Result<Vec<SocketAddr>, String> {
        let mut state = self.state.subscribe();
        if (tokio::time::timeout(timeout, state.wait_for(|state| !state.is_running)).await).is_err()
        {
            self.state.send_modify(|state| state.has_timed_out = true);
        }
        self.state.borrow().addresses.clone()
    }
}
