//! The command-line options of a worker process.

use std::path::PathBuf;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use kvfleet_protocol::Role;

/// The settings of one worker process.
#[derive(Clone, Debug, clap::Args)]
pub struct DriverOptions {
    /// The work that this worker takes
    #[arg(long, value_parser = PossibleValuesParser::new(["prefill", "decode"])
        .map(|name| if name == "prefill" { Role::Prefill } else { Role::Decode }))]
    pub role: Role,
    /// Directory of the SSD tier [default: no SSD tier]
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// For tests: compute runs at this multiple of the hardware profile's speed
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    pub speed_factor: f64,
    /// Append to this file, unbuffered, the request id of each attempt that starts prefill work
    /// or, on a decode worker, is admitted
    #[arg(long, value_name = "FILE")]
    pub audit_log: Option<PathBuf>,
    /// Accepts fetched blocks that fail their checksums, which gives wrong answers. Only the test
    /// of the answer checker sets it: no flag or config key does.
    #[doc(hidden)]
    #[arg(skip)]
    pub ignores_checksums: bool,
}

impl DriverOptions {
    pub fn new(role: Role) -> Self {
        Self {
            role,
            data_dir: None,
            speed_factor: 1.0,
            audit_log: None,
            ignores_checksums: false,
        }
    }
}
