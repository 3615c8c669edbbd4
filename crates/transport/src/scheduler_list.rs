//! The schedulers that a node dials, in rank order. A reload can change them.

use std::net::Ipv6Addr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use kvfleet_config::Config;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::dialer::{DialerContext, Target, run_dialer};

struct SchedulerDialer {
    id: u32,
    address: watch::Sender<String>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
pub(crate) struct SchedulerList {
    dialers: Vec<SchedulerDialer>,
    last_dialer_id: u32,
}

impl SchedulerList {
    /// An address that stays in the list keeps its dialer, and so its connection.
    pub fn set_addresses(
        &mut self,
        addresses: Vec<String>,
        context: &Arc<DialerContext>,
        runtime: &Handle,
    ) {
        let mut old_dialers = std::mem::take(&mut self.dialers);
        for address in addresses {
            let kept = old_dialers
                .extract_if(.., |dialer| *dialer.address.borrow() == address)
                .next();
            self.dialers.push(kept.unwrap_or_else(|| {
                self.last_dialer_id += 1;
                let id = self.last_dialer_id;
                let address = watch::Sender::new(address);
                let target = Target::Scheduler {
                    dialer_id: id,
                    address: address.subscribe(),
                };
                let _task =
                    AbortOnDropHandle::new(runtime.spawn(run_dialer(target, context.clone())));
                SchedulerDialer { id, address, _task }
            }));
        }
    }

    /// Gives the address and rank of each of `dialers` to the next one, and those of the last to the first.
    /// Returns false if any has another address by now, or has left the list.
    pub fn swap_dialers(&mut self, dialers: &[(u32, String)]) -> bool {
        let indices = dialers.iter().map(|(id, address)| {
            (self.dialers.iter())
                .position(|dialer| dialer.id == *id && *dialer.address.borrow() == *address)
        });
        let Some(indices) = Option::<Vec<_>>::from_iter(indices) else {
            return false;
        };
        for pair in indices.windows(2) {
            self.dialers.swap(pair[0], pair[1]);
        }
        for (index, (_, address)) in indices.into_iter().zip(dialers) {
            self.dialers[index].address.send_replace(address.clone());
        }
        true
    }

    /// Yields each address with its dialer's id.
    pub fn iter_addresses(&self) -> impl Iterator<Item = (String, u32)> {
        (self.dialers.iter()).map(|dialer| (dialer.address.borrow().clone(), dialer.id))
    }

    /// Returns `None` if the dialer's address has left the list.
    pub fn find_rank(&self, dialer_id: u32) -> Option<u32> {
        let index = self
            .dialers
            .iter()
            .position(|dialer| dialer.id == dialer_id)?;
        Some(index as u32)
    }
}

/// Returns `scheduler.addresses` if it is set, and otherwise `flag_addresses`.
pub(crate) fn select_scheduler_addresses(
    config: &Config,
    flag_addresses: &[String],
) -> Result<Vec<String>> {
    let (source, addresses) = match config.scheduler.addresses.as_slice() {
        [] => ("--schedulers", flag_addresses),
        addresses => ("scheduler.addresses", addresses),
    };
    for (index, address) in addresses.iter().enumerate() {
        let is_valid = (address.rsplit_once(':'))
            .is_some_and(|(host, port)| is_valid_host(host) && port.parse::<u16>().is_ok());
        ensure!(is_valid, "{source} entry {address:?} is not HOST:PORT");
        ensure!(
            !addresses[..index].contains(address),
            "{source} lists {address} twice"
        );
    }
    Ok(addresses.to_vec())
}

/// A dialer cannot tell a malformed host from a name whose DNS record does not exist yet.
fn is_valid_host(host: &str) -> bool {
    let is_name = |text: &str| {
        !text.is_empty()
            && (text.chars())
                .all(|character| character.is_alphanumeric() || ".-_".contains(character))
    };
    let unbracketed = (host
        .strip_prefix('[')
        .and_then(|rest| rest.strip_suffix(']')))
    .unwrap_or(host);
    let (address, zone) = unbracketed.split_once('%').unwrap_or((unbracketed, "0"));
    is_name(host) || address.parse::<Ipv6Addr>().is_ok() && is_name(zone)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_accepted(address: &str) -> bool {
        let mut config = Config::default();
        config.scheduler.addresses = vec![address.into()];
        select_scheduler_addresses(&config, &[]).is_ok()
    }

    #[test]
    fn an_address_with_a_malformed_host_is_rejected() {
        for host in ["s0", "s_0.a-b.", "10.0.0.1", "[::1]", "::1", "[fe80::1%2]"] {
            assert!(is_accepted(&format!("{host}:7000")), "{host}");
        }
        for host in [
            "",
            " s0",
            "s0:7000,s1",
            "s0:7000",
            "http://s0",
            "[s0]",
            "[::1",
        ] {
            assert!(!is_accepted(&format!("{host}:7000")), "{host}");
        }
    }
}
