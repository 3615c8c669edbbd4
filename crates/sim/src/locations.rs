//! Divides a cluster into zones and domains, for the simulator and for local clusters alike.

use clap::value_parser;
use kvfleet_protocol::{Location, Role};

use crate::topology::{NodeIndex, Topology};

/// The default is a flat network: one domain in one zone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::Args)]
pub struct LocationOptions {
    /// Spread each role evenly over this many zones
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=9))]
    pub zones: Option<u32>,
    /// Spread each role evenly over domains of up to this many workers [default: one domain for
    /// each zone]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub domain_size: Option<u32>,
    /// Put prefill and decode workers into separate domains
    #[arg(long = "single-role-domains")]
    pub has_single_role_domains: bool,
    /// Put the gateways, and so the clients, into only the first N zones [default: all zones]
    #[arg(long, value_name = "N", requires = "zones", value_parser = value_parser!(u32).range(1..))]
    pub gateway_zones: Option<u32>,
}

impl LocationOptions {
    pub fn get_zone_count(&self) -> u32 {
        self.zones.unwrap_or(1)
    }

    /// Returns the domains for `worker_count` workers. Every zone has the same number.
    fn count_domains(&self, worker_count: u32) -> usize {
        let zone_size = worker_count.div_ceil(self.get_zone_count());
        let domains_per_zone = (self.domain_size).map_or(1, |size| zone_size.div_ceil(size).max(1));
        (domains_per_zone * self.get_zone_count()) as usize
    }
}

/// A domain or a zone: the nodes behind one shared link. Domains are numbered across all zones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Area {
    Domain(usize),
    Zone(usize),
}

impl std::fmt::Display for Area {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Domain(index) => write!(formatter, "domain-{index}"),
            Self::Zone(index) => write!(formatter, "zone-{index}"),
        }
    }
}

impl Topology {
    pub fn get_domain_count(&self) -> usize {
        let count_domains = |worker_count| self.locations.count_domains(worker_count);
        match self.locations.has_single_role_domains {
            true => count_domains(self.prefill_workers) + count_domains(self.decode_workers),
            false => count_domains(self.prefill_workers + self.decode_workers),
        }
    }

    /// Nodes go to the domains in round-robin order. Schedulers and gateways share the workers' domains.
    pub(crate) fn get_domain(&self, node: NodeIndex) -> usize {
        let role = self.get_role(node);
        let role_index = node - self.get_nodes(role).start;
        let (domain_count, zone_count) = (
            self.get_domain_count(),
            self.locations.get_zone_count() as usize,
        );
        let prefill_domain_count = self.locations.count_domains(self.prefill_workers);
        match role {
            Role::Scheduler => role_index % domain_count,
            Role::Gateway => {
                let used_count =
                    (self.locations.gateway_zones).map_or(zone_count, |count| count as usize);
                (role_index / used_count * zone_count + role_index % used_count) % domain_count
            }
            _ if !self.locations.has_single_role_domains => {
                (node - self.get_workers().start) % domain_count
            }
            Role::Prefill => role_index % prefill_domain_count,
            _ => prefill_domain_count + role_index % (domain_count - prefill_domain_count),
        }
    }

    /// Returns the domain and the zone of `node`. Domains go to the zones in round-robin order.
    pub fn locate_node(&self, node: NodeIndex) -> [Area; 2] {
        let domain = self.get_domain(node);
        let zone = domain % self.locations.get_zone_count() as usize;
        [Area::Domain(domain), Area::Zone(zone)]
    }

    pub(crate) fn find_area(&self, name: &str) -> Option<Area> {
        let mut areas = (0..self.get_node_count()).flat_map(|node| self.locate_node(node));
        areas.find(|area| area.to_string() == name)
    }

    /// Returns the location that `node` announces. On a flat network it is unnamed.
    pub fn get_location(&self, node: NodeIndex) -> Location {
        if self.locations == LocationOptions::default() {
            return Location::default();
        }
        let parse_name = |area: Area| area.to_string().parse();
        let [domain, zone] = (self.locate_node(node))
            .map(|area| parse_name(area).expect("the name is short and ASCII"));
        Location { zone, domain }
    }

    /// Returns an error if a zone would have no worker, or a gateway no zone.
    pub fn validate_locations(&self) -> anyhow::Result<()> {
        let zone_count = self.locations.get_zone_count();
        let (worker_count, description) = match self.locations.has_single_role_domains {
            true => (self.prefill_workers.min(self.decode_workers), "one role"),
            false => (self.prefill_workers + self.decode_workers, "the fleet"),
        };
        anyhow::ensure!(
            zone_count <= worker_count.max(1),
            "--zones is {zone_count}, but {description} has only {worker_count} workers"
        );
        let gateway_zone_count = self.locations.gateway_zones.unwrap_or(zone_count);
        anyhow::ensure!(
            gateway_zone_count <= zone_count,
            "--gateway-zones is {gateway_zone_count}, but --zones is {zone_count}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::topology::ROLES;

    /// Returns the schedulers, gateways, prefill workers and decode workers in `area`.
    fn count_nodes(topology: Topology, area: Area) -> [usize; 4] {
        let is_inside = |&node: &NodeIndex| topology.locate_node(node).contains(&area);
        ROLES.map(|role| topology.get_nodes(role).filter(is_inside).count())
    }

    #[test]
    fn each_role_is_spread_evenly() {
        let mut topology = Topology::new(3, 3, 48, 72);
        assert_eq!(count_nodes(topology, Area::Domain(0)), [3, 3, 48, 72]);
        topology.locations.zones = Some(3);
        assert_eq!(count_nodes(topology, Area::Domain(2)), [1, 1, 16, 24]);
        topology.locations.domain_size = Some(20);
        for index in 0..6 {
            assert_eq!(count_nodes(topology, Area::Domain(index))[2..], [8, 12]);
        }
        let mut single_entry = topology;
        single_entry.locations.gateway_zones = Some(1);
        assert_eq!(count_nodes(single_entry, Area::Zone(0)), [1, 3, 16, 24]);
        topology.locations.has_single_role_domains = true;
        for index in 0..9 {
            let expected = if index < 3 { [16, 0] } else { [0, 12] };
            assert_eq!(count_nodes(topology, Area::Domain(index))[2..], expected);
            assert_eq!(count_nodes(topology, Area::Zone(index % 3)), [1, 1, 16, 24]);
        }
    }
}
