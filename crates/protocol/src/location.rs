//! Where a node is in the network.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Distance {
    SameDomain,
    SameZone,
    OtherZone,
}

impl Location {
    pub fn get_distance(&self, other: &Self) -> Distance {
        if self.zone != other.zone {
            Distance::OtherZone
        } else if self.domain != other.domain {
            Distance::SameZone
        } else {
            Distance::SameDomain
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
