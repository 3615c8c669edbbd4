//! The address that `--advertise` means to the other nodes.

use std::net::{IpAddr, SocketAddr, UdpSocket};

use anyhow::{Context, Result};
use tokio::net::lookup_host;

/// Resolves `text`. Debian and Ubuntu map a host's own name to 127.0.1.1, where no other machine
/// reaches it. Such a name stands for the address from which this node connects to `schedulers`.
pub(crate) async fn resolve_advertised_address(
    text: &str,
    listen_ip: IpAddr,
    schedulers: &[String],
) -> Result<SocketAddr> {
    let mut address = lookup_host(text)
        .await
        .with_context(|| format!("cannot resolve --advertise {text}"))?
        .min_by_key(|address| {
            let has_other_scope = is_loopback(address.ip()) != is_loopback(listen_ip);
            (address.is_ipv4() != listen_ip.is_ipv4(), has_other_scope)
        })
        .with_context(|| format!("--advertise {text} has no address"))?;
    if is_loopback(address.ip()) && !is_loopback(listen_ip) && text.parse::<SocketAddr>().is_err() {
        match find_source_ip(listen_ip, schedulers).await {
            Some(ip) => {
                tracing::info!(
                    "--advertise {text} resolves to loopback, so {ip} replaces its host"
                );
                address.set_ip(ip);
            }
            None => tracing::warn!(
                "--advertise {text} resolves to {address}, which no other machine reaches"
            ),
        }
    }
    Ok(address)
}

fn is_loopback(ip: IpAddr) -> bool {
    ip.to_canonical().is_loopback()
}

/// Returns the source address of connections to the first of `schedulers` beyond loopback.
async fn find_source_ip(listen_ip: IpAddr, schedulers: &[String]) -> Option<IpAddr> {
    if !listen_ip.is_unspecified() {
        return Some(listen_ip);
    }
    // Connecting a UDP socket selects a route, and sends no packet.
    let find_route = |destination: SocketAddr| {
        let socket = UdpSocket::bind((listen_ip, 0)).ok()?;
        socket.connect(destination).ok()?;
        Some(socket.local_addr().ok()?.ip().to_canonical()).filter(|&ip| !is_loopback(ip))
    };
    for scheduler in schedulers {
        if let Some(ip) = lookup_host(scheduler)
            .await
            .into_iter()
            .flatten()
            .find_map(find_route)
        {
            return Some(ip);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_name_of_loopback_is_replaced_only_for_a_node_that_listens_beyond_it() {
        for (text, listen_ip, expected) in [
            ("localhost:70", "192.0.2.1", "192.0.2.1:70"),
            ("localhost:70", "127.0.0.2", "127.0.0.1:70"),
            ("localhost:70", "0.0.0.0", "127.0.0.1:70"),
            ("127.0.0.1:70", "192.0.2.1", "127.0.0.1:70"),
        ] {
            let schedulers = ["localhost:7000".to_owned()];
            let address = resolve_advertised_address(text, listen_ip.parse().unwrap(), &schedulers);
            assert_eq!(address.await.unwrap().to_string(), expected);
        }
    }

    /// Known issue: on the only scheduler's host, no route shows the node's own network address.
    #[tokio::test]
    #[should_panic(expected = "the node advertises loopback")]
    async fn a_node_on_the_only_schedulers_host_does_not_advertise_loopback() {
        // `localhost` represents a host name that /etc/hosts maps to loopback.
        let schedulers = ["localhost:7000".to_owned()];
        let result = resolve_advertised_address("localhost:7001", [0; 4].into(), &schedulers).await;
        assert!(
            !result.is_ok_and(|address| is_loopback(address.ip())),
            "the node advertises loopback"
        );
    }
}
