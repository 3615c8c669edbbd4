//! The address that `--advertise` means to the other nodes.

use std::net::{IpAddr, SocketAddr, UdpSocket};

use anyhow::{Context, Result, bail};
use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;
use tokio::net::lookup_host;

/// Resolves `text`. Debian and Ubuntu map a host's own name to 127.0.1.1, where no other machine
/// reaches it. Such a name stands for the address from which this node connects to `schedulers`
/// or, if they are all on this host, for the host's network address.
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
        let mut network_ip = find_source_ip(listen_ip, schedulers).await;
        if network_ip.is_none() && !text.starts_with("localhost:") {
            network_ip = select_interface_ip(list_interface_ips()?, listen_ip)
                .with_context(|| format!("--advertise {text} resolves to loopback"))?;
        }
        match network_ip {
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

struct InterfaceIp {
    ip: IpAddr,
    has_default_route: bool,
}

/// Returns the addresses of this host that another machine may reach.
fn list_interface_ips() -> Result<Vec<InterfaceIp>> {
    // Only Linux has this file. A line starts with the interface and the destination.
    let routes = std::fs::read_to_string("/proc/net/route").unwrap_or_default();
    let interfaces = getifaddrs().context("cannot list the network interfaces")?;
    let addresses = interfaces.filter_map(|interface| {
        let address = interface.address?;
        let ip: IpAddr = match (address.as_sockaddr_in(), address.as_sockaddr_in6()) {
            (Some(address), _) if !address.ip().is_link_local() => address.ip().into(),
            (_, Some(address)) if !address.ip().is_unicast_link_local() => address.ip().into(),
            _ => return None,
        };
        let default_route = format!("\n{}\t00000000\t", interface.interface_name);
        (interface.flags.contains(InterfaceFlags::IFF_RUNNING) && !is_loopback(ip)).then(|| {
            InterfaceIp {
                ip,
                has_default_route: routes.contains(&default_route),
            }
        })
    });
    Ok(addresses.collect())
}

/// Returns the host's only address, or else the first of the default route's interface. IPv4 goes first.
fn select_interface_ip(
    mut candidates: Vec<InterfaceIp>,
    listen_ip: IpAddr,
) -> Result<Option<IpAddr>> {
    if listen_ip.is_ipv4() || candidates.iter().any(|candidate| candidate.ip.is_ipv4()) {
        candidates.retain(|candidate| candidate.ip.is_ipv4());
    }
    let ips = Vec::from_iter(candidates.iter().map(|candidate| candidate.ip));
    if ips.len() <= 1 {
        return Ok(ips.first().copied());
    }
    let Some(InterfaceIp { ip, .. }) = candidates
        .iter()
        .find(|candidate| candidate.has_default_route)
    else {
        bail!("set --advertise to the one of this host's addresses {ips:?} that other nodes reach");
    };
    tracing::warn!(
        "this host has the addresses {ips:?}; set --advertise if other nodes do not reach {ip}"
    );
    Ok(Some(*ip))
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

    #[tokio::test]
    async fn a_node_on_the_only_schedulers_host_does_not_advertise_loopback() {
        // Like a host name that /etc/hosts maps to loopback, `127.1` needs the resolver.
        let schedulers = ["127.1:7000".to_owned()];
        let result = resolve_advertised_address("127.1:7001", [0; 4].into(), &schedulers).await;
        let has_network =
            (list_interface_ips().unwrap().iter()).any(|address| address.ip.is_ipv4());
        assert_eq!(
            result.is_ok_and(|address| is_loopback(address.ip())),
            !has_network
        );
    }

    #[test]
    fn several_addresses_need_a_default_route() {
        let select_ip = |candidates: &[(&str, bool)]| {
            let candidates = candidates
                .iter()
                .map(|&(ip, has_default_route)| InterfaceIp {
                    ip: ip.parse().unwrap(),
                    has_default_route,
                });
            select_interface_ip(candidates.collect(), [0; 4].into())
        };
        for candidates in [
            [("2001:db8::1", true), ("192.0.2.2", false)],
            [("192.0.2.1", false), ("192.0.2.2", true)],
        ] {
            assert_eq!(select_ip(&candidates).unwrap(), Some([192, 0, 2, 2].into()));
        }
        let error = select_ip(&[("192.0.2.1", false), ("192.0.2.2", false)]).unwrap_err();
        assert!(error.to_string().contains("[192.0.2.1, 192.0.2.2]"));
    }
}
