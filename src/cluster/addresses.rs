//! Listen addresses that stay reserved while a node is down.

use std::fs::File;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::Context;
use socket2::{Domain, Socket, Type};

/// Holds a bound socket that does not listen for each address. The node binds the same address
/// with `SO_REUSEADDR`, and the kernel gives it to no other socket as an ephemeral port.
#[derive(Default)]
pub struct AddressReservations {
    sockets: Vec<Socket>,
    locks: Vec<File>,
}

impl AddressReservations {
    pub fn reserve_any_port(&mut self, ip: IpAddr) -> anyhow::Result<SocketAddr> {
        self.bind_socket(SocketAddr::new(ip, 0))
    }

    /// The lock file excludes another cluster that has reserved `address` but does not listen yet.
    pub fn reserve_address(&mut self, address: SocketAddr) -> anyhow::Result<SocketAddr> {
        let lock = File::options()
            .append(true)
            .create(true)
            .open(std::env::temp_dir().join(format!("kvfleet-{address}.lock")))?;
        lock.try_lock()
            .with_context(|| format!("another cluster uses {address}"))?;
        let address = self.bind_socket(address)?;
        self.locks.push(lock);
        Ok(address)
    }

    fn bind_socket(&mut self, address: SocketAddr) -> anyhow::Result<SocketAddr> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket
            .bind(&address.into())
            .with_context(|| format!("cannot bind {address}"))?;
        let bound_address = socket
            .local_addr()?
            .as_socket()
            .context("not an IP socket")?;
        self.sockets.push(socket);
        Ok(bound_address)
    }
}

/// Returns the address 127.x.y.z of the process at `process_index`. `network` is x, which keeps
/// one cluster's packet filter rules away from another cluster.
pub fn get_distinct_address(network: u8, process_index: usize) -> IpAddr {
    Ipv4Addr::new(
        127,
        network,
        (process_index / 250) as u8,
        (process_index % 250) as u8 + 1,
    )
    .into()
}
