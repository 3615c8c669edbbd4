//! Where a node is in the network.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{NodeId, Timestamp};

/// The limit of a Kubernetes label value, which is the usual source of these names.
const MAX_LOCATION_NAME_BYTES: usize = 63;

/// A zone is joined to the other zones by one link. It consists of domains, each of which has a
/// non-blocking network and one uplink.
///
/// The empty name is a zone or domain like any other, so nodes without names share one domain.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    pub zone: LocationName,
    /// Equal names in different zones denote different domains.
    pub domain: LocationName,
}

/// The narrowest kind of link between two nodes. Nearer distances compare as less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Distance {
    SameDomain,
    SameZone,
    OtherZone,
}

impl Distance {
    pub fn new(is_same_zone: bool, is_same_domain: bool) -> Self {
        match (is_same_zone, is_same_domain) {
            (false, _) => Self::OtherZone,
            (true, false) => Self::SameZone,
            (true, true) => Self::SameDomain,
        }
    }
}

impl Location {
    pub fn get_distance(&self, other: &Self) -> Distance {
        Distance::new(self.zone == other.zone, self.domain == other.domain)
    }
}

/// A source outside its reader's domain. Other workers share the links between the two, so the reader
/// keeps only a few milliseconds of their rate in flight, and reports its [`PathDelivery`]s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoteSource {
    pub worker: NodeId,
    pub distance: Distance,
    /// The scheduler's estimate for the slowest of those links.
    pub bytes_per_second: u64,
}

/// Bytes that arrived from a [`RemoteSource`] without a pause. It is frequent, so its keys are short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathDelivery<Time = Duration> {
    #[serde(rename = "s")]
    pub source: NodeId,
    #[serde(rename = "b")]
    pub byte_count: u64,
    /// Of `byte_count`, those that arrived while both workers could have moved more.
    #[serde(rename = "l")]
    pub limited_byte_count: u64,
    #[serde(rename = "d")]
    pub duration: Duration,
    /// When the last byte arrived. In a report, this is the time from then until it was written.
    #[serde(rename = "e")]
    pub end: Time,
}

impl PathDelivery<Timestamp> {
    /// Returns the delivery for a report that is written at `now`.
    pub fn to_reported(self, now: Timestamp) -> PathDelivery {
        PathDelivery {
            source: self.source,
            byte_count: self.byte_count,
            limited_byte_count: self.limited_byte_count,
            duration: self.duration,
            end: now - self.end,
        }
    }
}

/// The name of a zone or domain. Parsing and deserializing both validate it.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct LocationName(String);

impl LocationName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for LocationName {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        let is_allowed =
            |character: char| character.is_ascii_alphanumeric() || "-_.".contains(character);
        if let Some(character) = name.chars().find(|&character| !is_allowed(character)) {
            return Err(format!(
                "a zone or domain name consists of ASCII letters, digits, '-', '_' and '.', \
                 but this one has {character:?}"
            ));
        }
        if name.len() > MAX_LOCATION_NAME_BYTES {
            return Err(format!(
                "a zone or domain name has at most {MAX_LOCATION_NAME_BYTES} characters, \
                 but this one has {}",
                name.len()
            ));
        }
        Ok(Self(name))
    }
}

impl FromStr for LocationName {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        name.to_owned().try_into()
    }
}

impl fmt::Display for LocationName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_location(zone: &str, domain: &str) -> Location {
        Location {
            zone: zone.parse().unwrap(),
            domain: domain.parse().unwrap(),
        }
    }

    #[test]
    fn a_domain_name_is_relative_to_its_zone() {
        let location = create_location("us-east-1a", "rack_1.b");
        for (zone, domain, expected) in [
            ("us-east-1a", "rack_1.b", Distance::SameDomain),
            ("us-east-1a", "", Distance::SameZone),
            ("us-east-1b", "rack_1.b", Distance::OtherZone),
        ] {
            let other = create_location(zone, domain);
            assert_eq!(location.get_distance(&other), expected);
        }
    }

    #[test]
    fn an_invalid_name_is_rejected_in_flags_and_in_messages() {
        for (name, expected) in [("a/b".to_owned(), "'/'"), ("a".repeat(64), "has 64")] {
            let error = name.parse::<LocationName>().unwrap_err();
            assert!(error.contains(expected), "{error}");
            let bytes = rmp_serde::to_vec(&name).unwrap();
            assert!(rmp_serde::from_slice::<LocationName>(&bytes).is_err());
        }
    }
}
