//! What a worker tells a gateway about its deployment, as gzipped JSON.

use std::fmt;
use std::io::read_to_string;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use kvfleet_config::{ApiConfig, Config, RequestsConfig};
use kvfleet_model::{EngineKind, ModelConfig};
use kvfleet_protocol::{DeploymentId, EncodedDescription};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{ServedModel, Tokenizers, list_served_models};
use crate::json::{parse_with_literals, serialize_with_literals};
use crate::tokenizer::TokenizerFiles;

#[derive(Serialize, Deserialize)]
struct Description {
    model: ModelConfig,
    api: ApiConfig,
    requests: RequestsConfig,
    /// The worker's `gateway.tokenizer`.
    tokenizer_source: Option<String>,
    /// Present if the source is on the worker's disk. Otherwise the gateway loads the source itself.
    tokenizer_files: Option<TokenizerFiles>,
}

/// Returns what a worker with `config` sends to the gateways that do not know its deployment. Blocks
/// while it reads the tokenizer's files.
pub fn describe_deployment(config: &Config) -> anyhow::Result<EncodedDescription> {
    let source = &config.gateway.tokenizer;
    let is_local = source.as_ref().is_some_and(|path| Path::new(path).exists());
    let description = Description {
        model: config.model.clone(),
        api: config.api.clone(),
        requests: config.requests.clone(),
        tokenizer_source: source.clone(),
        tokenizer_files: is_local
            .then(|| TokenizerFiles::from_config(config))
            .transpose()?,
    };
    // A worker that no gateway could use must not pass its health check, or a rollout would continue.
    if let Some(files) = &description.tokenizer_files
        && config.model.engine != EngineKind::Simulated
    {
        Tokenizers::default().get_or_build(files, config)?;
    }
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    std::io::Write::write_all(&mut encoder, &serde_json::to_vec(&description)?)?;
    let files = match source {
        None => Some(TokenizerFiles::from_config(config)?),
        Some(_) => description.tokenizer_files,
    };
    Ok(EncodedDescription {
        bytes: encoder.finish()?.into(),
        prompt_format: (files.map(|files| compute_prompt_format(&files, &config.api)))
            .transpose()?,
    })
}

/// Returns a digest of all that turns a request into a prompt. Schedulers save it, so it must not change
/// between releases.
pub(super) fn compute_prompt_format(
    files: &TokenizerFiles,
    api: &ApiConfig,
) -> anyhow::Result<u64> {
    // The pattern is exhaustive, so that a new key needs a decision. It may count only if it is set.
    let ApiConfig {
        content_format,
        template_variables,
        reasoning_effort_map,
        disabled_thinking_effort,
        exclude_unused_tools,
        // `files` has the effect of these.
        tokenizer_sha256: _,
        tokenizer_overrides: _,
        tokenizer_config: _,
        chat_template: _,
        // These apply to the answer.
        default_max_tokens: _,
        max_tokens_limit: _,
        skip_special_tokens: _,
        sampling_defaults: _,
        eos_token_ids: _,
        primary_eos_token_id: _,
        max_logprobs: _,
        parsers: _,
        engine_settings: _,
    } = api;
    // An editor can change line endings and JSON whitespace, which change no prompt.
    let templates = [&files.default_template, &files.tool_template]
        .map(|template| template.as_ref().map(|source| source.replace("\r\n", "\n")));
    let template_variables = parse_with_literals(template_variables.as_bytes())
        .map(|variables| serialize_with_literals(&variables))
        .context("api.template_variables is not a JSON object")?;
    let inputs = serde_json::to_vec(&(
        (&files.tokenizer, &files.named_tokens),
        templates,
        (content_format, template_variables, exclude_unused_tools),
        (reasoning_effort_map, disabled_thinking_effort),
    ))?;
    Ok(u64::from_le_bytes(Sha256::digest(inputs)[..8].try_into()?))
}

/// The models of a deployment, the base model first.
pub(crate) struct LoadedModels {
    pub models: Vec<Arc<ServedModel>>,
    pub prompt_format: u64,
}

/// The tokenizer or the chat template of a description is not that of its label.
#[derive(Debug)]
pub(super) struct FormatMismatch;

impl fmt::Display for FormatMismatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(
            "the tokenizer or the chat template differs from the first one of this label. Others need \
             another model.version, or `kvfleet traffic LABEL --release-label` once its workers have stopped",
        )
    }
}

/// Returns the models in `bytes`, from a worker of `deployment`. `config` is the gateway's. If the
/// description lacks `bound_format`, they keep the tokenizer of `current`, which has it. Blocks while it
/// builds the tokenizer.
pub(super) fn load_models(
    deployment: DeploymentId,
    bytes: &[u8],
    mut config: Config,
    tokenizers: &Tokenizers,
    bound_format: Option<u64>,
    current: Option<Arc<ServedModel>>,
) -> anyhow::Result<LoadedModels> {
    let description: Description = serde_json::from_str(&read_to_string(GzDecoder::new(bytes))?)
        .context("the worker's description is not valid")?;
    config.model = description.model;
    config.api = description.api;
    config.requests = description.requests;
    config.gateway.tokenizer = description.tokenizer_source;
    config.validate().map_err(anyhow::Error::msg)?;
    let described_deployment = config.get_deployment();
    ensure!(
        described_deployment.get_id() == deployment,
        "the worker has described another deployment, {described_deployment}"
    );
    let files =
        (description.tokenizer_files).map_or_else(|| TokenizerFiles::from_config(&config), Ok)?;
    let described_format = compute_prompt_format(&files, &config.api)?;
    let prompt_format = bound_format.unwrap_or(described_format);
    let tokenizer = if prompt_format == described_format {
        tokenizers.get_or_build(&files, &config)?
    } else {
        let current = current.context(FormatMismatch)?;
        tracing::warn!(deployment = %described_deployment, "keeping the loaded tokenizer: {FormatMismatch}");
        config.api.clone_from(&current.config.api);
        current.tokenizer.clone()
    };
    Ok(LoadedModels {
        models: list_served_models(deployment, &config, &tokenizer, prompt_format),
        prompt_format,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_prompt_format_covers_each_setting_that_shapes_a_prompt() {
        let mut configs = [(); 5].map(|()| ApiConfig::default());
        configs[1].template_variables = r#"{"a": 1}"#.to_owned();
        configs[2].reasoning_effort_map = [("low".to_owned(), "minimal".to_owned())].into();
        configs[3].disabled_thinking_effort = Some("low".to_owned());
        configs[4].exclude_unused_tools = true;
        let formats =
            configs.map(|api| compute_prompt_format(&TokenizerFiles::default(), &api).unwrap());
        assert_eq!(std::collections::BTreeSet::from(formats).len(), 5);
    }

    #[test]
    fn line_endings_and_json_whitespace_do_not_change_the_prompt_format() {
        let [first, second] = [("a\nb", r#"{"a":1}"#), ("a\r\nb", "{\r\n \"a\": 1 }")].map(
            |(template, variables)| {
                let files = TokenizerFiles {
                    default_template: Some(template.to_owned()),
                    ..TokenizerFiles::default()
                };
                let api = ApiConfig {
                    template_variables: variables.to_owned(),
                    ..ApiConfig::default()
                };
                compute_prompt_format(&files, &api).unwrap()
            },
        );
        assert_eq!(first, second);
    }
}
