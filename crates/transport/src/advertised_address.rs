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
    let address = lookup_host(text)
        .await
        .with_context(|| format!("cannot resolve --advertise {text}"))?
        .min_by_key(|address| {
            let has_other_scope = is_loopback(address.ip()) != is_loopback(listen_ip);
            (address.is_ipv4() != listen_ip.is_ipv4(), has_other_scope)
        })
        .with_context(|| format!("--advertise {text} has no address"))?;
    replace_loopback_ip(text, address, listen_ip, schedulers, list_interface_ips).await
}

/// `address` is what `text` resolves to.
async fn replace_loopback_ip(
    text: &str,
    mut address: SocketAddr,
    listen_ip: IpAddr,
    schedulers: &[String],
    list_interface_ips: fn() -> Result<Vec<InterfaceIp>>,
) -> Result<SocketAddr> {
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

/// The lesser of two routes is preferred.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct DefaultRoute {
    is_ipv6: bool,
    metric: u32,
}

/// Returns the best default route of `interface` in the text of /proc/net/route and ipv6_route.
fn find_default_route(routes: &str, interface: &str) -> Option<DefaultRoute> {
    let parse_route = |line: &str| {
        let (is_ipv6, name, flags, metric) = match Vec::from_iter(line.split_whitespace())[..] {
            // The literals are the destination's mask and its prefix length.
            [name, _, _, flags, _, _, metric, "00000000", _, _, _] => {
                (false, name, flags, metric.parse().ok()?)
            }
            [_, "00", _, _, _, metric, _, _, flags, name] => {
                (true, name, flags, u32::from_str_radix(metric, 16).ok()?)
            }
            _ => return None,
        };
        let is_usable = u32::from_str_radix(flags, 16).ok()? & u32::from(libc::RTF_REJECT) == 0;
        (name == interface && is_usable).then_some(DefaultRoute { is_ipv6, metric })
    };
    routes.lines().filter_map(parse_route).min()
}

struct InterfaceIp {
    ip: IpAddr,
    default_route: Option<DefaultRoute>,
}

/// Returns the addresses of this host that another machine may reach.
fn list_interface_ips() -> Result<Vec<InterfaceIp>> {
    // A kernel without IPv6 lacks the second file.
    let routes = ["/proc/net/route", "/proc/net/ipv6_route"]
        .map(|path| std::fs::read_to_string(path).unwrap_or_default())
        .concat();
    let interfaces = getifaddrs().context("cannot list the network interfaces")?;
    let addresses = interfaces.filter_map(|interface| {
        let address = interface.address?;
        let ip: IpAddr = match (address.as_sockaddr_in(), address.as_sockaddr_in6()) {
            (Some(address), _) if !address.ip().is_link_local() => address.ip().into(),
            (_, Some(address)) if !address.ip().is_unicast_link_local() => address.ip().into(),
            _ => return None,
        };
        (interface.flags.contains(InterfaceFlags::IFF_RUNNING) && !is_loopback(ip)).then(|| {
            InterfaceIp {
                ip,
                default_route: find_default_route(&routes, &interface.interface_name),
            }
        })
    });
    Ok(addresses.collect())
}

/// Returns the first address of the best default route's interface, or else the host's only
/// address. IPv4 goes first.
fn select_interface_ip(
    mut candidates: Vec<InterfaceIp>,
    listen_ip: IpAddr,
) -> Result<Option<IpAddr>> {
    let ips = Vec::from_iter(candidates.iter().map(|candidate| candidate.ip));
    candidates.retain(|candidate| candidate.ip.is_ipv4() || listen_ip.is_ipv6());
    let get_rank = |&InterfaceIp { ip, default_route }: &InterfaceIp| {
        (default_route.is_none(), default_route, ip.is_ipv6())
    };
    candidates.sort_by_key(get_rank);
    let ip = match &candidates[..] {
        [] => return Ok(None),
        [first, second, ..]
            if first.default_route.is_none() && get_rank(first) == get_rank(second) =>
        {
            bail!(
                "set --advertise to the one of this host's addresses {ips:?} that other nodes reach"
            )
        }
        [first, ..] => first.ip,
    };
    if ips.len() > 1 {
        tracing::warn!(
            "this host has the addresses {ips:?}; set --advertise if other nodes do not reach {ip}"
        );
    }
    Ok(Some(ip))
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
        let list_ips = || {
            Ok(vec![InterfaceIp {
                ip: [192, 0, 2, 1].into(),
                default_route: None,
            }])
        };
        let (resolved, schedulers) = (([127, 0, 1, 1], 7001).into(), ["localhost:7000".to_owned()]);
        let address =
            replace_loopback_ip("s0:7001", resolved, [0; 4].into(), &schedulers, list_ips);
        assert_eq!(address.await.unwrap().to_string(), "192.0.2.1:7001");
    }

    #[tokio::test]
    async fn a_host_with_a_route_has_an_interface_that_replaces_loopback() {
        // Like a host name that /etc/hosts maps to loopback, `127.1` needs the resolver.
        let schedulers = ["127.1:7000".to_owned()];
        let result = resolve_advertised_address("127.1:7001", [0; 4].into(), &schedulers).await;
        let routes = std::fs::read_to_string("/proc/net/route").unwrap();
        let has_network = routes.lines().skip(1).any(|line| !line.starts_with("lo\t"));
        match result {
            Ok(address) => assert_eq!(is_loopback(address.ip()), !has_network, "{address}"),
            Err(error) => assert!(error.to_string().contains("set --advertise to the one of")),
        }
    }

    #[test]
    fn several_addresses_need_a_default_route() {
        let select_ip = |candidates: &[(&str, bool)]| {
            let candidates = candidates
                .iter()
                .map(|&(ip, has_default_route)| InterfaceIp {
                    ip: ip.parse().unwrap(),
                    default_route: has_default_route.then(DefaultRoute::default),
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

    #[test]
    fn the_best_default_route_of_either_family_selects_the_interface() {
        let format_ipv4 = |name, metric: u32, mask: u32| {
            format!("{name}\t00000000\t090200C0\t0003\t0\t0\t{metric}\t{mask:08X}\t0\t0\t0\n")
        };
        let format_ipv6 = |name, metric: u32, flags: u32| {
            let any = "0".repeat(32);
            format!("{any} 00 {any} 00 {any} {metric:08x} 00000001 00000000 {flags:08x} {name}\n")
        };
        let addresses = [
            ("docker0", "172.17.0.1"),
            ("eth0", "2001:db8::1"),
            ("eth0", "2001:db8::2"),
            ("eth1", "2001:db8::3"),
            ("eth1", "192.0.2.3"),
        ];
        for (routes, expected) in [
            (
                [format_ipv6("eth1", 1024, 3), format_ipv6("eth0", 10, 3)],
                "2001:db8::1",
            ),
            (
                [format_ipv6("eth1", 1024, 3), format_ipv6("eth0", 10, 0x201)],
                "192.0.2.3",
            ),
            (
                [format_ipv4("docker0", 600, 0), format_ipv4("eth1", 100, 0)],
                "192.0.2.3",
            ),
            (
                [format_ipv4("eth1", 600, 0), format_ipv6("eth0", 10, 3)],
                "192.0.2.3",
            ),
            (
                [format_ipv4("eth1", 0, 0x80), format_ipv6("eth0", 10, 3)],
                "2001:db8::1",
            ),
        ] {
            let candidates = addresses.map(|(name, ip)| InterfaceIp {
                ip: ip.parse().unwrap(),
                default_route: find_default_route(&routes.concat(), name),
            });
            let ip = select_interface_ip(candidates.into(), [0u16; 8].into()).unwrap();
            assert_eq!(ip, expected.parse().ok(), "{routes:?}");
        }
    }
}
