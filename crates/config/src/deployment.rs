//! The deployment that a configuration describes.

use kvfleet_model::EngineKind;
use kvfleet_protocol::{Deployment, LatencyTargets};
use twox_hash::XxHash3_64;

use crate::{ApiConfig, Config, RequestsConfig, WorkerConfig};

impl Config {
    /// Extends [`kvfleet_model::ModelConfig::get_deployment`] by the other sections.
    pub fn get_deployment(&self) -> Deployment {
        let mut deployment = self.model.get_deployment();
        // Only a real engine's worker verifies these. A simulated one may lack its gateways' `[api]`.
        if self.model.engine != EngineKind::Simulated {
            // Defaults are left out, so that a release that adds a key keeps the id.
            let [mut api, defaults] = [&self.api, &ApiConfig::default()]
                .map(|api| toml::Table::try_from(api).expect("[api] is a table"));
            api.retain(|key, value| defaults.get(key) != Some(value));
            let settings = serde_json::json!([api, self.model.adapters]).to_string();
            deployment.digest =
                XxHash3_64::oneshot_with_seed(deployment.digest, settings.as_bytes());
        }
        let get_targets = |requests: &RequestsConfig| LatencyTargets {
            first_token: requests.first_token_target,
            token_interval: requests.token_interval_target,
        };
        // A worker whose file sets no target leaves them to the schedulers and the gateways.
        deployment.targets = Some(get_targets(&self.requests))
            .filter(|&targets| targets != get_targets(&RequestsConfig::default()));
        deployment.stream_interval = Some(self.worker.stream_interval)
            .filter(|&interval| interval != WorkerConfig::default().stream_interval);
        deployment
    }

    /// Returns this configuration with the latency targets that `deployment` declares.
    pub fn apply_targets(&self, deployment: &Deployment) -> Self {
        let mut config = self.clone();
        if let Some(targets) = deployment.targets {
            config.requests.first_token_target = targets.first_token;
            config.requests.token_interval_target = targets.token_interval;
        }
        config
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_id_of_a_real_engine_covers_its_template_and_its_adapters() {
        let mut configs = [(); 4].map(|()| Config::default());
        configs[1].api.chat_template = Some("{{ messages }}".to_owned());
        assert_eq!(configs[1].get_deployment(), Deployment::default());
        configs[2].model.adapters = [("name".to_owned(), "first".to_owned())].into();
        configs[3].model.adapters = [("name".to_owned(), "second".to_owned())].into();
        let ids = configs.map(|mut config| {
            config.model.engine = EngineKind::Vllm;
            config.get_deployment().get_id()
        });
        assert_eq!(std::collections::BTreeSet::from(ids).len(), 4);
    }
}
