//! Names of nodes, requests and tenants.

use std::fmt;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::{Deployment, Location};

/// A node's advertised address. It survives a restart; the incarnation does not.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "(u64, u64, u16)", into = "(u64, u64, u16)")]
pub struct NodeId {
    ip_high: u64,
    ip_low: u64,
    port: u16,
}

impl NodeId {
    pub fn to_address(self) -> SocketAddr {
        let ip = Ipv6Addr::from_bits(u128::from(self.ip_high) << 64 | u128::from(self.ip_low));
        SocketAddr::new(ip.to_canonical(), self.port)
    }
}

impl From<SocketAddr> for NodeId {
    fn from(address: SocketAddr) -> Self {
        let bits = match address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped().to_bits(),
            IpAddr::V6(ip) => ip.to_bits(),
        };
        Self {
            ip_high: (bits >> 64) as u64,
            ip_low: bits as u64,
            port: address.port(),
        }
    }
}

impl From<(u64, u64, u16)> for NodeId {
    fn from((ip_high, ip_low, port): (u64, u64, u16)) -> Self {
        Self {
            ip_high,
            ip_low,
            port,
        }
    }
}

impl From<NodeId> for (u64, u64, u16) {
    fn from(id: NodeId) -> Self {
        (id.ip_high, id.ip_low, id.port)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_address().fmt(formatter)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Scheduler,
    Gateway,
    Prefill,
    Decode,
    /// An elastic worker, whose reports say which pool it is in.
    Auto,
}

impl Role {
    pub fn is_worker(self) -> bool {
        matches!(self, Self::Prefill | Self::Decode | Self::Auto)
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Scheduler => "scheduler",
            Self::Gateway => "gateway",
            Self::Prefill => "prefill",
            Self::Decode => "decode",
            Self::Auto => "auto",
        }
    }
}

/// What a node says about itself when a connection opens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    /// As the process was started. A worker's current role is in its reports.
    pub role: Role,
    pub name: String,
    /// Random for each process start.
    pub incarnation: u64,
    #[serde(default)]
    pub location: Location,
    /// The one whose requests it takes, plans or computes.
    pub deployment: Deployment,
}

/// Unique across gateways: a random start for each gateway incarnation, then a counter.
/// Its `Display` form is the `x-request-id` header.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RequestId(pub u64);

impl fmt::Display for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// Also takes the `id` of an answer, which has a prefix. That of a stored response has no request id.
impl std::str::FromStr for RequestId {
    type Err = std::num::ParseIntError;
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let digits = ["cmpl-", "chatcmpl-", "resp_", "msg_"]
            .iter()
            .find_map(|prefix| text.strip_prefix(prefix));
        u64::from_str_radix(digits.unwrap_or(text), 16).map(Self)
    }
}

/// One plan for one request. Every replan takes the next `number`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(from = "(RequestId, u32)", into = "(RequestId, u32)")]
pub struct AttemptId {
    pub request: RequestId,
    pub number: u32,
}

impl From<(RequestId, u32)> for AttemptId {
    fn from((request, number): (RequestId, u32)) -> Self {
        Self { request, number }
    }
}

impl From<AttemptId> for (RequestId, u32) {
    fn from(attempt: AttemptId) -> Self {
        (attempt.request, attempt.number)
    }
}

/// A hash of the tenant's name, for fair sharing. Isolation comes from [`crate::Namespace`].
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct TenantId(pub u64);

impl TenantId {
    pub fn from_name(name: &str) -> Self {
        Self(twox_hash::XxHash3_64::oneshot(name.as_bytes()))
    }
}
