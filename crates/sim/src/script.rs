//! Faults as a user or a seed specifies them.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use clap::ValueEnum;
use humantime::{format_duration, parse_duration};

const DEFAULT_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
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
        !self.is_partition() && self != Self::Reset
    }

    pub(crate) fn is_for_workers_only(self) -> bool {
        use FaultKind::*;
        matches!(
            self,
            KillOldDisk | KillEmptyDisk | KillDamagedDisk | Corrupt | FullDisk | DamageDisk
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

/// Written `WHEN:KIND:TARGET[:DURATION]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScriptedFault {
    pub trigger: FaultTrigger,
    pub kind: FaultKind,
    pub target: FaultTarget,
    pub duration: Duration,
}

impl FromStr for ScriptedFault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_time = |text| parse_duration(text).map_err(|error| format!("{text:?}: {error}"));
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
        write!(
            formatter,
            ":{}:{target}:{}",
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
    }
}
