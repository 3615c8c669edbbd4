//! The `kvfleet` command line.

mod allocator;
mod chaos;
mod cluster;
mod commands;
mod log_output;
mod process;
mod purge;
mod reload;
mod usage_error;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Format of the log on standard error. RUST_LOG sets the level
    #[arg(
        long,
        global = true,
        value_name = "FORMAT",
        default_value = "text",
        help_heading = "Logging"
    )]
    log_format: process::LogFormat,
}

#[derive(Subcommand)]
enum Command {
    /// Start a small cluster, replay a workload, verify every answer and print the report
    Demo(commands::demo::Args),
    /// Run a whole cluster on this machine, one process for each node
    Up(commands::up::Args),
    /// Run one scheduler
    Scheduler(commands::scheduler::Args),
    /// Run one gateway
    Gateway(commands::gateway::Args),
    /// Run one prefill or decode worker
    Worker(commands::worker::Args),
    /// Send open-loop load, verify every answer and report goodput and latency
    Bench(commands::bench::Args),
    /// Measure the pool's put and get throughput between processes
    BenchPool(commands::bench_pool::Args),
    /// Inject seeded faults into real processes under load, and check each promise
    Chaos(commands::chaos::Args),
    /// Run the node logic on virtual time, or find the fleet that a workload needs
    Simulate(commands::simulate::Args),
    /// Show the nodes, load, tiers and hot prefixes of a running cluster
    Status(commands::status::Args),
    /// Sum the gateways' usage records by tenant, counting each answer once
    Usage(commands::usage::Args),
    /// Delete a tenant's cached blocks, or those of one cache_salt
    DeleteCache(commands::delete_cache::Args),
    /// Hand a worker's blocks to the others, erase its disk and remove it from the fleet
    Decommission(commands::decommission::Args),
    /// In a new cluster or after a loss of schedulers' disks, declare that no other node has cached blocks or a log
    ConfirmRoster(commands::confirm_roster::Args),
    /// Set the share of the traffic of one version of a model, or roll it back
    Traffic(commands::traffic::Args),
    /// Measure a vLLM server, and print the config file for a cluster of such engines
    DescribeEngine(commands::describe_engine::Args),
    /// Create the certificates for TLS
    Certs(commands::certs::Args),
}

impl Command {
    /// Returns how many descriptors the command must be able to open without growing its table.
    fn get_descriptor_count(&self) -> Option<u32> {
        match self {
            Self::Simulate(_) | Self::Status(_) | Self::Usage(_) | Self::Certs(_) => None,
            // One machine may run a thousand workers.
            Self::Worker(_) => Some(1 << 12),
            _ => Some(1 << 17),
        }
    }
}

fn main() -> ExitCode {
    usage_error::reject_joined_secrets().unwrap_or_else(|error| error.exit());
    let cli = Cli::try_parse().unwrap_or_else(|error| usage_error::redact_secrets(error).exit());
    usage_error::reject_misplaced_secrets().unwrap_or_else(|error| error.exit());
    process::initialize_logging(cli.log_format);
    allocator::allow_requested_huge_pages();
    process::raise_descriptor_limit();
    if let Some(descriptor_count) = cli.command.get_descriptor_count() {
        process::reserve_descriptor_table(descriptor_count);
    }
    process::ignore_file_size_signal();
    log_output::start_log_thread();
    let result = match cli.command {
        Command::Demo(args) => commands::demo::run(args),
        Command::Up(args) => commands::up::run(args),
        Command::Scheduler(args) => commands::scheduler::run(args),
        Command::Gateway(args) => commands::gateway::run(args),
        Command::Worker(args) => commands::worker::run(args),
        Command::Bench(args) => commands::bench::run(args),
        Command::BenchPool(args) => commands::bench_pool::run(args),
        Command::Chaos(args) => commands::chaos::run(args),
        Command::Simulate(args) => commands::simulate::run(args),
        Command::Status(args) => commands::status::run(args),
        Command::Usage(args) => commands::usage::run(args),
        Command::DeleteCache(args) => commands::delete_cache::run(args),
        Command::Decommission(args) => commands::decommission::run(args),
        Command::ConfirmRoster(args) => commands::confirm_roster::run(args),
        Command::Traffic(args) => commands::traffic::run(args),
        Command::DescribeEngine(args) => commands::describe_engine::run(args),
        Command::Certs(args) => commands::certs::run(args),
    };
    let exit_code = match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            log_output::write_log_line(format_args!("error: {error:#}"));
            ExitCode::FAILURE
        }
    };
    log_output::flush_log();
    exit_code
}
