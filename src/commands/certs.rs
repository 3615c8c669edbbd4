//! `kvfleet certs`.

use std::path::PathBuf;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    /// Directory to write to. Existing certificates are never overwritten
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// DNS names and IP addresses at which clients reach the gateways
    #[arg(
        long,
        value_name = "NAME,...",
        value_delimiter = ',',
        default_value = "localhost,127.0.0.1,::1"
    )]
    gateway_names: Vec<String>,
    /// Days until the certificates expire
    #[arg(long, value_name = "N", default_value_t = 825, value_parser = clap::value_parser!(u64).range(1..=36_500))]
    days: u64,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let validity = Duration::from_hours(args.days * 24);
    kvfleet_transport::write_certificates(&args.directory, &args.gateway_names, validity)?;
    let directory = std::path::absolute(&args.directory)?;
    println!("Wrote ca.pem, node.pem, node.key, gateway.pem and gateway.key.");
    println!("Clients need only ca.pem. Add this to the configuration of every node:\n");
    println!("[security]\ncertificate_directory = {directory:?}");
    Ok(())
}
