//! The schedulers that a node dials, in rank order. A reload can change them.

use std::sync::Arc;

use anyhow::{Result, ensure};
use kvfleet_config::Config;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use crate::dialer::{DialerContext, Target, run_dialer};

struct SchedulerDialer {
    id: u32,
    address: String,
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
                .extract_if(.., |dialer| dialer.address == address)
                .next();
            self.dialers.push(kept.unwrap_or_else(|| {
                self.last_dialer_id += 1;
                let id = self.last_dialer_id;
                let target = Target::Scheduler {
                    dialer_id: id,
                    address: address.clone(),
                };
                let _task =
                    AbortOnDropHandle::new(runtime.spawn(run_dialer(target, context.clone())));
                SchedulerDialer { id, address, _task }
            }));
        }
    }

    /// Yields each address with its dialer's id.
    pub fn iter_addresses(&self) -> impl Iterator<Item = (&str, u32)> {
        (self.dialers.iter()).map(|dialer| (dialer.address.as_str(), dialer.id))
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
            .is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
        ensure!(is_valid, "{source} entry {address:?} is not HOST:PORT");
        ensure!(
            !addresses[..index].contains(address),
            "{source} lists {address} twice"
        );
    }
    Ok(addresses.to_vec())
}
