//! The command-line options of a worker process.

use std::path::PathBuf;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use kvfleet_config::Config;
use kvfleet_protocol::Role;

/// The settings of one worker process.
#[derive(Clone, Debug, clap::Args)]
pub struct DriverOptions {
    /// The work that this worker takes. With auto, the scheduler moves it between the other two
    #[arg(long, value_parser = create_role_parser(&[Role::Prefill, Role::Decode, Role::Auto]))]
    pub role: Role,
    /// With --role auto, the role to start in unless --data-dir has a saved one [default: assigned
    /// by the scheduler]
    #[arg(long, value_name = "ROLE", value_parser = create_role_parser(&[Role::Prefill, Role::Decode]))]
    pub initial_role: Option<Role>,
    /// Directory of the SSD tier; repeat it for each drive [default: no SSD tier]
    #[arg(long = "data-dir", value_name = "DIR")]
    pub data_directories: Vec<PathBuf>,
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
    /// Returns what a gateway needs to serve the deployment. Without it, only gateways that were
    /// started with the same deployment can use the worker.
    #[arg(skip)]
    pub describe_deployment:
        Option<fn(&Config) -> anyhow::Result<kvfleet_protocol::EncodedDescription>>,
}

fn create_role_parser(roles: &'static [Role]) -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(roles.iter().map(|role| role.as_str())).map(|name| {
        let role = roles.iter().find(|role| role.as_str() == name);
        *role.expect("the parser accepts only these names")
    })
}

impl DriverOptions {
    /// Returns the role that the process starts in, or `Role::Auto` if it must be assigned one.
    pub(super) fn select_first_role(&self, saved_role: Option<Role>) -> Role {
        match self.role {
            Role::Auto => saved_role.or(self.initial_role).unwrap_or(Role::Auto),
            role => role,
        }
    }

    pub fn new(role: Role) -> Self {
        Self {
            role,
            initial_role: None,
            data_directories: Vec::new(),
            speed_factor: 1.0,
            audit_log: None,
            ignores_checksums: false,
            describe_deployment: None,
        }
    }
}
