//! Faults as a user or a seed specifies them.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use clap::ValueEnum;
use humantime::format_duration;
use kvfleet_bench::parse_share;
use kvfleet_model::duration::parse_duration;
use kvfleet_protocol::{Location, Role};

/// The duration of a fault that names none.
const DEFAULT_DURATION: Duration = Duration::from_secs(10);
/// The least share of a degradation. A slower device is a partition or a hang.
const MIN_SHARE: f64 = 0.0001;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum FaultKind {
    /// The process dies, and restarts with its disk intact.
    Kill,
    /// As `Kill`, with the disk as it was halfway through the run so far.
    KillOldDisk,
    KillEmptyDisk,
    KillDamagedDisk,
    /// As `Kill`, but its connections stay open and silent.
    PowerLoss,
    Pause,
    /// SIGTERM at the start; SIGKILL, if it is still needed, and a restart at the end.
    Drain,
    Partition,
    /// What the nodes send does not arrive.
    PartitionOutbound,
    /// What is sent to the nodes does not arrive.
    PartitionInbound,
    /// Every connection of the nodes ends, once.
    Reset,
    /// Some blocks that the nodes send have a flipped bit.
    Corrupt,
    FullDisk,
    /// Stored blocks are damaged under the running worker.
    DamageDisk,
    /// One of each worker's drives fails. At the end it works again, and the worker is killed and restarted.
    LoseDrive,
    /// The workers reach schedulers, gateways and each other, but no other worker.
    PartitionWorkers,
    /// The workers accept no connection, as with a wrong `--advertise`. Their own connections work.
    Unreachable,
    /// Each direction of each node's link has only a share of `hardware.link_rate`.
    SlowLink,
    /// A share of the packets that the nodes send is lost, and retransmitted.
    PacketLoss,
    /// Each worker's disk has only a share of its speed.
    SlowDisk,
    /// The processes pause together, again and again.
    Stalls,
    /// Each gateway deletes the blocks of the workload's first tenant, once.
    Delete,
    /// The workers hand over their blocks and leave. They restart at the end.
    Decommission,
    /// The uplinks of the named domains, or the links of the named zones, have a share of their rate.
    SlowUplink,
    /// Each worker's engine computes at a share of its speed.
    SlowEngine,
}

/// The parameter of a fault, written after `=`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FaultLevel {
    None,
    Share(f64),
    /// A pause of `length` starts each `period`.
    Stalls {
        length: Duration,
        period: Duration,
    },
}

impl FaultKind {
    pub(crate) fn is_partition(self) -> bool {
        matches!(
            self,
            Self::Partition | Self::PartitionOutbound | Self::PartitionInbound
        )
    }

    /// Returns whether the fault affects the process itself. A gateway that is only cut off from
    /// the cluster still owes its clients their outcomes.
    pub fn is_process_fault(self) -> bool {
        !self.is_partition()
            && !matches!(
                self,
                Self::Reset | Self::SlowLink | Self::SlowUplink | Self::PacketLoss | Self::Delete
            )
    }

    pub fn get_default_level(self) -> FaultLevel {
        match self {
            Self::SlowLink => FaultLevel::Share(0.02),
            Self::SlowUplink | Self::SlowEngine => FaultLevel::Share(0.25),
            Self::PacketLoss | Self::SlowDisk => FaultLevel::Share(0.05),
            Self::Stalls => FaultLevel::Stalls {
                length: Duration::from_millis(70),
                period: Duration::from_millis(500),
            },
            _ => FaultLevel::None,
        }
    }

    fn parse_level(self, text: &str) -> Result<FaultLevel, String> {
        match self.get_default_level() {
            FaultLevel::None => Err(format!("{self} takes no level, but has ={text}")),
            FaultLevel::Share(_) => match parse_share(text)? {
                share if (MIN_SHARE..1.0).contains(&share) => Ok(FaultLevel::Share(share)),
                _ => Err(format!("{self}={text} is not from 0.01% to below 100%")),
            },
            FaultLevel::Stalls { .. } => {
                let (length, period) = (text.split_once('/')).ok_or_else(|| {
                    format!("{self}={text} is not LENGTH/PERIOD, as in 70ms/500ms")
                })?;
                let (length, period) = (parse_time(length)?, parse_time(period)?);
                match (Duration::from_millis(1)..period).contains(&length) {
                    true => Ok(FaultLevel::Stalls { length, period }),
                    false => Err(format!(
                        "{self}={text} needs a length from 1ms to below its period"
                    )),
                }
            }
        }
    }

    pub fn is_for_workers_only(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            KillOldDisk
                | KillEmptyDisk
                | KillDamagedDisk
                | Corrupt
                | FullDisk
                | DamageDisk
                | LoseDrive
                | PartitionWorkers
                | Unreachable
                | SlowDisk
                | SlowEngine
                | Decommission
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FaultTrigger {
    /// From the start of the run.
    Time(Duration),
    /// After gateways have received this many messages about requests.
    Frame(u64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FaultTarget {
    /// A partition separates `names` from `peers`, or from all other nodes if there are none.
    Nodes {
        names: Vec<String>,
        peers: Vec<String>,
    },
    /// The worker that holds most of the hot prefix when the fault starts.
    HotHolder,
}

/// Returns the sorted indices of the `nodes` that `selectors` name. A selector is a node's name, a
/// range such as `decode-0..15`, a zone, a domain, or a group: `all`, `workers`, `prefill`,
/// `decode`, `gateways` or `schedulers`.
pub fn select_nodes(
    selectors: &[String],
    nodes: &[(String, Role, Location)],
) -> Result<Vec<usize>, String> {
    let mut indices = Vec::new();
    for selector in selectors {
        let find_index = |name: &str| {
            let index = nodes.iter().position(|(other, ..)| other == name);
            index.ok_or_else(|| format!("the cluster has no node {name}"))
        };
        let is_in_group = |(_, role, location): &(String, Role, Location)| match selector.as_str() {
            "all" => true,
            "workers" => role.is_worker(),
            "" => false,
            name if name == location.zone.as_str() || name == location.domain.as_str() => true,
            group => group.strip_suffix('s').unwrap_or(group) == role.as_str(),
        };
        if nodes.iter().any(is_in_group) {
            indices.extend((0..nodes.len()).filter(|&index| is_in_group(&nodes[index])));
        } else if let Some((prefix, numbers)) = selector.rsplit_once('-')
            && let Some((first, end)) = numbers.split_once("..")
            && let (Ok(first), Ok(end)) = (first.parse::<u32>(), end.parse())
            && first < end
        {
            for number in first..end {
                indices.push(find_index(&format!("{prefix}-{number}"))?);
            }
        } else {
            indices.push(find_index(selector)?);
        }
    }
    indices.sort_unstable();
    indices.dedup();
    Ok(indices)
}

fn parse_time(text: &str) -> Result<Duration, String> {
    parse_duration(text).map_err(|error| format!("{text:?}: {error}"))
}

/// Written `WHEN:KIND[=LEVEL]:TARGET[:DURATION]`.
#[derive(Clone, Debug, PartialEq)]
pub struct ScriptedFault {
    pub trigger: FaultTrigger,
    pub kind: FaultKind,
    pub level: FaultLevel,
    pub target: FaultTarget,
    pub duration: Duration,
}

impl FromStr for ScriptedFault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (when, kind, target, duration) = match text.split(':').collect::<Vec<_>>()[..] {
            [when, kind, target] => (when, kind, target, DEFAULT_DURATION),
            [when, kind, target, duration] => (when, kind, target, parse_time(duration)?),
            _ => return Err("expected WHEN:KIND:TARGET or WHEN:KIND:TARGET:DURATION".to_owned()),
        };
        let trigger = match when.strip_prefix("frame-") {
            Some(count) => FaultTrigger::Frame(
                count
                    .parse()
                    .map_err(|error| format!("{when:?}: {error}"))?,
            ),
            None => FaultTrigger::Time(parse_time(when)?),
        };
        let (kind, level) = kind
            .split_once('=')
            .map_or((kind, None), |(kind, level)| (kind, Some(level)));
        let kind = <FaultKind as ValueEnum>::from_str(kind, true).map_err(|_| {
            let kinds: Vec<_> = FaultKind::value_variants()
                .iter()
                .map(ToString::to_string)
                .collect();
            format!(
                "unknown fault kind {kind:?}; expected one of {}",
                kinds.join(", ")
            )
        })?;
        let level = level.map_or(Ok(kind.get_default_level()), |text| kind.parse_level(text))?;
        let split_names = |names: &str| names.split_terminator('+').map(str::to_owned).collect();
        let target = match target.split_once('/').unwrap_or((target, "")) {
            ("", _) => return Err("the fault names no node".to_owned()),
            (_, peers) if !peers.is_empty() && !kind.is_partition() => {
                return Err(format!("only a partition takes peers after /, not {kind}"));
            }
            ("hot-holder", "") => FaultTarget::HotHolder,
            (names, peers) => FaultTarget::Nodes {
                names: split_names(names),
                peers: split_names(peers),
            },
        };
        Ok(Self {
            trigger,
            kind,
            level,
            target,
            duration,
        })
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().ok_or(fmt::Error)?.get_name())
    }
}

impl fmt::Display for ScriptedFault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_time = |time| format_duration(time).to_string().replace(' ', "");
        match self.trigger {
            FaultTrigger::Time(time) => write!(formatter, "{}", format_time(time))?,
            FaultTrigger::Frame(count) => write!(formatter, "frame-{count}")?,
        }
        let target = match &self.target {
            FaultTarget::HotHolder => "hot-holder".to_owned(),
            FaultTarget::Nodes { names, peers } if peers.is_empty() => names.join("+"),
            FaultTarget::Nodes { names, peers } => {
                format!("{}/{}", names.join("+"), peers.join("+"))
            }
        };
        let level = match self.level {
            FaultLevel::None => String::new(),
            FaultLevel::Share(share) => format!("={share}"),
            FaultLevel::Stalls { length, period } => {
                format!("={}/{}", format_time(length), format_time(period))
            }
        };
        write!(
            formatter,
            ":{}{level}:{target}:{}",
            self.kind,
            format_time(self.duration)
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faults_print_as_they_parse() {
        for text in [
            "1m30s:kill-old-disk:hot-holder:10s",
            "frame-7:pause:gateway-0:1s500ms",
            "5s:partition-inbound:prefill-0+decode-1/scheduler-0:2s",
            "5s:slow-link=0.01:decode-0..3:1m",
            "5s:stalls=400ms/2s:workers:20s",
        ] {
            assert_eq!(text.parse::<ScriptedFault>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn errors_name_the_cause() {
        let get_error = |text: &str| text.parse::<ScriptedFault>().unwrap_err();
        assert!(get_error("5s:melt:decode-0").contains("unknown fault kind \"melt\""));
        assert!(get_error("soon:kill:decode-0").contains("\"soon\""));
        assert!(get_error("5s:kill").contains("WHEN:KIND:TARGET"));
        assert!(get_error("5s:kill:").contains("no node"));
        assert!(get_error("5s:kill:decode-0/decode-1").contains("only a partition"));
        assert!(get_error("5s:kill=5%:decode-0").contains("takes no level"));
        assert!(get_error("5s:slow-link=0:decode-0").contains("0.01%"));
        assert!(get_error("5s:stalls=70ms:decode-0").contains("LENGTH/PERIOD"));
        assert!(get_error("5s:stalls=2s/1s:decode-0").contains("below its period"));
    }

    #[test]
    fn selectors_name_nodes_ranges_and_groups() {
        let mut topology = crate::Topology::new(0, 1, 1, 2);
        (topology.locations.zones, topology.locations.domain_size) = (Some(2), Some(1));
        let nodes = topology.describe_nodes();
        let select = |text: &str| {
            let selectors: Vec<_> = text.split('+').map(str::to_owned).collect();
            select_nodes(&selectors, &nodes)
        };
        assert_eq!(select("all"), Ok(vec![0, 1, 2, 3]));
        assert_eq!(select("workers"), Ok(vec![1, 2, 3]));
        assert_eq!(select("decode+gateways+decode-1"), Ok(vec![0, 2, 3]));
        assert_eq!(select("zone-0"), Ok(vec![0, 1, 3]));
        assert_eq!(select("domain-1+domain-2"), Ok(vec![2, 3]));
        assert_eq!(select("decode-1..2"), Ok(vec![3]));
        assert!(select("decode-0..3").unwrap_err().contains("decode-2"));
    }
}
