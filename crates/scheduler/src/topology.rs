//! Numbers the zones and domains, so that a decision compares no names.

use std::collections::BTreeMap;

use kvfleet_protocol::{Distance, Location, LocationName};

/// An area is a zone or a domain. Indices are dense, and last as long as the process.
pub type AreaIndex = u32;

/// The areas of a [`Location`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LocationIndex {
    pub zone: AreaIndex,
    pub domain: AreaIndex,
}

impl LocationIndex {
    /// That of a node without `--zone` and `--domain`.
    pub const UNNAMED: Self = Self { zone: 0, domain: 1 };

    /// Returns the smaller area first.
    pub fn get_areas(self) -> [AreaIndex; 2] {
        [self.domain, self.zone]
    }

    pub fn get_distance(self, other: Self) -> Distance {
        Distance::new(self.zone == other.zone, self.domain == other.domain)
    }
}

/// A zone's name, and for a domain its own.
pub type AreaName = (LocationName, Option<LocationName>);

pub struct Topology {
    indices: BTreeMap<AreaName, AreaIndex>,
}

impl Default for Topology {
    fn default() -> Self {
        let mut topology = Self {
            indices: BTreeMap::default(),
        };
        topology.add_location(&Location::default());
        topology
    }
}

fn list_area_names(location: &Location) -> [AreaName; 2] {
    [None, Some(location.domain.clone())].map(|domain| (location.zone.clone(), domain))
}

impl Topology {
    pub fn add_location(&mut self, location: &Location) -> LocationIndex {
        let [zone, domain] = list_area_names(location).map(|name| {
            let next_index = self.indices.len() as AreaIndex;
            *self.indices.entry(name).or_insert(next_index)
        });
        LocationIndex { zone, domain }
    }

    /// Returns the known ones of a client's areas, the smaller first. A client without names has none.
    pub fn find_areas(&self, location: &Location) -> Vec<AreaIndex> {
        let names = (*location != Location::default()).then(|| list_area_names(location));
        Vec::from_iter(
            names
                .iter()
                .flatten()
                .rev()
                .filter_map(|name| self.indices.get(name).copied()),
        )
    }

    pub fn describe_area(&self, area: AreaIndex) -> String {
        let entry = self.iter_areas().find(|entry| entry.0 == area);
        match entry.expect("areas are never removed").1 {
            (zone, None) => format!("zone \"{zone}\""),
            (zone, Some(domain)) => format!("domain \"{domain}\" of zone \"{zone}\""),
        }
    }

    /// Returns the areas in order of their names.
    pub fn iter_areas(&self) -> impl Iterator<Item = (AreaIndex, &AreaName)> {
        self.indices.iter().map(|(name, &area)| (area, name))
    }
}
