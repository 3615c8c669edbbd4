//! The TOML configuration. `docs/configuration.md` documents every key.

mod api;
mod arguments;
mod deployment;
mod gateway;
mod model;
mod node;
mod policy;
mod pool;
mod reload;
mod requests;
mod roles;
mod scheduler;
mod secrets;
mod security;
mod tenants;
mod transport;
mod worker;

use std::collections::BTreeMap;

use kvfleet_model::{HardwareProfile, ModelConfig};
use serde::{Deserialize, Serialize};

pub use api::*;
pub use arguments::*;
pub use gateway::*;
pub use node::*;
pub use policy::*;
pub use pool::*;
pub use reload::*;
pub use requests::*;
pub use roles::*;
pub use scheduler::*;
pub use secrets::find_secret_names;
pub use security::*;
pub use tenants::*;
pub use transport::*;
pub use worker::*;

/// The settings that the nodes of one cluster share.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    pub model: ModelConfig,
    pub hardware: HardwareProfile,
    pub api: ApiConfig,
    pub gateway: GatewayConfig,
    pub requests: RequestsConfig,
    pub scheduler: SchedulerConfig,
    pub policy: PolicyConfig,
    pub roles: RolesConfig,
    pub pool: PoolConfig,
    pub worker: WorkerConfig,
    pub transport: TransportConfig,
    pub security: SecurityConfig,
    /// By the name that `security.api_keys` gives the tenant.
    pub tenants: BTreeMap<String, TenantConfig>,
}

/// Returns an error that names `key`, its `value` and the `requirement` unless `is_valid`.
/// It omits a `value` with a string, which may be a misplaced secret.
pub(crate) fn require(
    is_valid: bool,
    key: &str,
    value: impl std::fmt::Debug,
    requirement: &str,
) -> Result<(), String> {
    if is_valid {
        return Ok(());
    }
    let value = format!("{value:?}");
    Err(match value.contains('"') {
        true => format!("{key} must be {requirement}"),
        false => format!("{key} is {value}, but must be {requirement}"),
    })
}

impl Config {
    pub fn validate(&self) -> Result<(), String> {
        model::validate_model(&self.model)?;
        model::validate_hardware(&self.hardware, &self.model)?;
        self.gateway.validate()?;
        self.requests.validate()?;
        self.scheduler.validate()?;
        self.policy.validate()?;
        self.roles.validate()?;
        self.pool.validate()?;
        self.worker.validate()?;
        self.security.validate()
    }
}
