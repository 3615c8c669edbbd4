//! The settings that differ from node to node, which come from the command line.

use std::net::{AddrParseError, SocketAddr};

use kvfleet_protocol::{Location, LocationName};

use crate::Reloader;

#[derive(Clone, Debug, clap::Args)]
pub struct NodeOptions {
    /// Name in logs and status [default: the role and the advertised address]
    #[arg(long)]
    pub name: Option<String>,
    /// Zone of this node. One narrow link joins a zone to the others [default: one unnamed zone]
    #[arg(long, value_name = "NAME")]
    pub zone: Option<LocationName>,
    /// Domain of this node within its zone: a rack or pod with a non-blocking network and one
    /// uplink [default: one unnamed domain in each zone]
    #[arg(long, value_name = "NAME")]
    pub domain: Option<LocationName>,
    /// Address for connections between nodes. Outgoing connections bind its IP address too,
    /// unless that is unspecified [default: 127.0.0.1 with port 7000 for a scheduler, any free
    /// port otherwise]
    #[arg(long, value_name = "IP:PORT", value_parser = parse_listen_address)]
    pub listen: Option<SocketAddr>,
    /// Address at which other nodes reach this one [default: the listen address]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// Address for /health, /metrics and /state
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:0")]
    pub admin_listen: SocketAddr,
    /// Scheduler addresses in rank order, unless the configuration has scheduler.addresses
    #[arg(
        long,
        value_name = "HOST:PORT,...",
        value_delimiter = ',',
        default_value = "127.0.0.1:7000"
    )]
    pub schedulers: Vec<String>,
    /// The parts of the node add themselves to it.
    #[arg(skip)]
    pub reloader: Reloader,
}

impl NodeOptions {
    pub fn get_location(&self) -> Location {
        Location {
            zone: self.zone.clone().unwrap_or_default(),
            domain: self.domain.clone().unwrap_or_default(),
        }
    }
}

/// Takes an IPv4 address in brackets too, so that one template, `[$POD_IP]:7000`, fits both versions.
fn parse_listen_address(text: &str) -> Result<SocketAddr, AddrParseError> {
    match text
        .strip_prefix('[')
        .and_then(|rest| rest.split_once("]:"))
    {
        Some((host, port)) if !host.contains(':') => format!("{host}:{port}").parse(),
        _ => text.parse(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_ip_version_may_be_in_brackets() {
        for (text, expected) in [
            ("[127.0.0.1]:70", "127.0.0.1:70"),
            ("127.0.0.1:70", "127.0.0.1:70"),
            ("[::1]:70", "[::1]:70"),
        ] {
            assert_eq!(parse_listen_address(text).unwrap().to_string(), expected);
        }
        assert!(parse_listen_address("[localhost]:70").is_err());
    }
}
