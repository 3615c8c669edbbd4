//! The addresses, directories and command line of each node of a local cluster.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use clap::value_parser;
use kvfleet_bench::{DeploymentOptions, FleetSize};
use kvfleet_config::Config;
use kvfleet_model::ModelConfig;
use kvfleet_protocol::{Location, Role};
use kvfleet_sim::{LocationOptions, Topology};

use super::addresses::{AddressReservations, get_distinct_address};
use super::{ClusterManifest, ProcessEntry};

pub const CONFIG_FILE_NAME: &str = "generated-config.toml";
pub(super) const RESPONSE_DIRECTORY_NAME: &str = "responses";
/// Stands between the name of a worker and the index of a further drive, in the name of its directory.
pub(super) const DRIVE_SEPARATOR: &str = "-drive-";
pub(super) const MAX_SCHEDULERS: u32 = 9;
const MIN_LARGE_FLEET_WORKERS: u32 = 60;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Local cluster")]
pub struct ClusterArgs {
    /// Prefill workers [default: 2 for up, else 8]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=5000))]
    pub prefill: Option<u32>,
    /// Decode workers [default: 1.5 for each prefill worker]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=7500))]
    pub decode: Option<u32>,
    /// Elastic workers, which start as 40% prefill and 60% decode workers
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(2..=12_500), conflicts_with_all = ["prefill", "decode"])]
    pub workers: Option<u32>,
    /// Gateways [default: 1 for every 50 prefill workers, and at least 1 for each zone]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=100))]
    pub gateways: Option<u32>,
    /// Scheduler replicas [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=i64::from(MAX_SCHEDULERS)))]
    pub schedulers: Option<u32>,
    #[command(flatten)]
    pub locations: LocationOptions,
    /// Directory for cluster.json, logs and data directories [default: .kvfleet for up, else temporary]
    #[arg(long, value_name = "DIR")]
    pub state_dir: Option<PathBuf>,
    /// Give each process its own 127.x.y.z address, so that a packet filter can partition them
    #[arg(long)]
    pub distinct_addresses: bool,
}

impl ClusterArgs {
    /// Returns whether the workers are so many that they compete for this machine's cores.
    pub fn is_large_fleet(&self) -> bool {
        self.get_worker_count() >= MIN_LARGE_FLEET_WORKERS
    }

    pub(super) fn get_worker_count(&self) -> u32 {
        self.get_count(Role::Prefill) + self.get_count(Role::Decode)
    }

    pub fn get_fleet(&self) -> FleetSize {
        let prefill_workers = self.prefill.unwrap_or(8);
        let fixed_fleet = FleetSize {
            prefill_workers,
            decode_workers: self.decode.unwrap_or((prefill_workers * 3).div_ceil(2)),
            is_elastic: false,
        };
        self.workers
            .map_or(fixed_fleet, FleetSize::from_elastic_workers)
    }

    /// Its node indices are those of the manifest's processes.
    pub fn get_topology(&self) -> Topology {
        Topology {
            schedulers: self.get_count(Role::Scheduler),
            gateways: self.get_count(Role::Gateway),
            prefill_workers: self.get_count(Role::Prefill),
            decode_workers: self.get_count(Role::Decode),
            elastic_workers: self.get_count(Role::Auto),
            locations: self.locations,
        }
    }

    /// An elastic worker counts under `Role::Auto` and under its first role.
    pub fn get_count(&self, role: Role) -> u32 {
        let fleet = self.get_fleet();
        match role {
            Role::Prefill => fleet.prefill_workers,
            Role::Auto => self.workers.unwrap_or(0),
            Role::Decode => fleet.decode_workers,
            Role::Gateway => self.gateways.unwrap_or(
                (fleet.prefill_workers.div_ceil(50)).max(self.locations.get_zone_count()),
            ),
            Role::Scheduler => self.schedulers.unwrap_or(3),
        }
    }
}

/// What a command chooses for its cluster, beyond the user's flags.
#[derive(Clone, Debug, Default)]
pub struct LayoutOptions {
    /// Divides the workers among models.
    pub deployments: DeploymentOptions,
    /// The HTTP port of the first gateway. Others follow it, and any free port replaces one
    /// that is in use.
    pub preferred_http_port: Option<u16>,
    /// Workers record each request that they start in [`get_audit_log_path`].
    pub has_audit_logs: bool,
    /// Each node advertises a second address, where the caller must run a proxy to the node.
    pub has_proxies: bool,
}

pub struct Layout {
    /// Process ids are 0 until the processes start.
    pub manifest: ClusterManifest,
    /// The address at which other nodes reach each process.
    pub advertised_addresses: Vec<SocketAddr>,
    /// The first model of each worker.
    pub worker_models: Vec<ModelConfig>,
    pub has_several_deployments: bool,
    _reservations: AddressReservations,
}

/// A valid version needs no escaping, but without quotes it could be read as a number.
pub(super) fn format_version_flag(version: &str) -> String {
    format!("--set=model.version=\"{version}\"")
}

/// Returns the flags that change the cluster's model to one of [`DeploymentOptions::list_models`].
fn list_model_flags(model: &ModelConfig) -> impl Iterator<Item = String> {
    let flags = [
        format!("--set=model.name={}", serde_json::json!(model.name)),
        "--set=model.aliases=[]".to_owned(),
        format!("--set=model.block_tokens={}", model.block_tokens),
    ];
    flags
        .into_iter()
        .chain(model.version.as_deref().map(format_version_flag))
}

pub fn get_audit_log_path(state_directory: &Path, name: &str) -> PathBuf {
    state_directory.join("logs").join(format!("{name}.audit"))
}

pub fn build_layout(
    args: &ClusterArgs,
    config: &Config,
    options: LayoutOptions,
    state_directory: &Path,
) -> anyhow::Result<Layout> {
    let topology = args.get_topology();
    topology.validate_locations()?;
    let executable = std::env::current_exe()?.display().to_string();
    let config_path = state_directory.join(CONFIG_FILE_NAME).display().to_string();
    let scheme = if config.security.certificate_directory.is_some() {
        "https"
    } else {
        "http"
    };
    let network = rand::random_range(1..=254);
    let mut reservations = AddressReservations::default();
    let (mut processes, mut gateway_urls) = (Vec::new(), Vec::new());
    let mut advertised_addresses = Vec::new();
    let (deployments, mut worker_models) = (&options.deployments, Vec::new());
    let models = deployments.list_models(&config.model);
    let worker_roles = match args.workers {
        Some(_) => &[Role::Auto][..],
        None => &[Role::Prefill, Role::Decode],
    };
    for &role in [Role::Scheduler, Role::Gateway].iter().chain(worker_roles) {
        for index in 0..args.get_count(role) {
            let name = match role {
                Role::Auto => format!("worker-{index}"),
                role => format!("{}-{index}", role.as_str()),
            };
            let host = match args.distinct_addresses {
                true => get_distinct_address(network, processes.len()),
                false => Ipv4Addr::LOCALHOST.into(),
            };
            let address = reservations.reserve_any_port(host)?;
            let admin_address = reservations.reserve_any_port(host)?;
            let data_dir = (role != Role::Gateway).then(|| state_directory.join(&name));
            let other_data_dirs = Vec::from_iter(
                (1..config.hardware.ssd_count)
                    .filter(|_| role.is_worker())
                    .map(|drive| state_directory.join(format!("{name}{DRIVE_SEPARATOR}{drive}"))),
            );
            let subcommand = if role.is_worker() {
                "worker"
            } else {
                role.as_str()
            };
            let mut argv = vec![executable.clone(), subcommand.to_owned()];
            let mut add_flag = |flag: &str, value: &dyn std::fmt::Display| {
                argv.extend([flag.to_owned(), value.to_string()]);
            };
            if role.is_worker() {
                add_flag("--role", &role.as_str());
            }
            for data_dir in data_dir.iter().chain(&other_data_dirs) {
                add_flag("--data-dir", &data_dir.display());
            }
            if role == Role::Auto {
                let is_prefill = index < args.get_count(Role::Prefill);
                let initial_role = if is_prefill {
                    Role::Prefill
                } else {
                    Role::Decode
                };
                add_flag("--initial-role", &initial_role.as_str());
            }
            add_flag("--name", &name);
            let location = topology.get_location(processes.len());
            if location != Location::default() {
                add_flag("--zone", &location.zone);
                add_flag("--domain", &location.domain);
            }
            add_flag("--config", &config_path);
            add_flag("--listen", &address);
            add_flag("--admin-listen", &admin_address);
            let mut advertised_address = address;
            if options.has_proxies {
                advertised_address = reservations.reserve_any_port(host)?;
                add_flag("--advertise", &advertised_address);
            }
            if role.is_worker() && options.has_audit_logs {
                add_flag(
                    "--audit-log",
                    &get_audit_log_path(state_directory, &name).display(),
                );
            }
            if role == Role::Gateway {
                // A certificate cannot name the random address of a node in advance.
                let host = match config.security.certificate_directory {
                    Some(_) => Ipv4Addr::LOCALHOST.into(),
                    None => host,
                };
                let preferred_address = options
                    .preferred_http_port
                    .filter(|&port| port != 0)
                    .and_then(|port| port.checked_add(index as u16))
                    .and_then(|port| reservations.reserve_address((host, port).into()).ok());
                let http_address =
                    preferred_address.map_or_else(|| reservations.reserve_any_port(host), Ok)?;
                add_flag("--http-listen", &http_address);
                if config.gateway.response_store.is_none() {
                    let directory = state_directory.join(RESPONSE_DIRECTORY_NAME);
                    add_flag(
                        "--set",
                        &format!("gateway.response_store={}", directory.display()),
                    );
                }
                gateway_urls.push(format!("{scheme}://{http_address}"));
            }
            let mut model = &models[0];
            if role.is_worker() {
                let (worker_index, prefill_count) =
                    (worker_models.len() as u32, args.get_count(Role::Prefill));
                model = &models[match worker_index.checked_sub(prefill_count) {
                    None => deployments.assign_worker(worker_index, prefill_count),
                    Some(index) => deployments.assign_worker(index, args.get_count(Role::Decode)),
                }];
                worker_models.push(model.clone());
            }
            if *model != config.model {
                argv.extend(list_model_flags(model));
            }
            advertised_addresses.push(advertised_address);
            let admin_url = format!("http://{admin_address}");
            processes.push(ProcessEntry {
                name,
                role,
                location,
                pid: 0,
                host,
                address,
                admin_url,
                data_dir,
                other_data_dirs,
                argv,
            });
        }
    }
    let schedulers = &advertised_addresses[..args.get_count(Role::Scheduler) as usize];
    let schedulers = schedulers
        .iter()
        .map(ToString::to_string)
        .collect::<Vec<_>>()
        .join(",");
    for process in &mut processes {
        process
            .argv
            .extend(["--schedulers".to_owned(), schedulers.clone()]);
    }
    let manifest = ClusterManifest {
        model: models[0].clone(),
        models: deployments.models.clone(),
        gateway_urls,
        processes,
        engines: Vec::new(),
    };
    Ok(Layout {
        manifest,
        advertised_addresses,
        worker_models,
        has_several_deployments: deployments.rollout.is_some() || deployments.models.len() > 1,
        _reservations: reservations,
    })
}
