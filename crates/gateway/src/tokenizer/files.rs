//! Finds the files of a Hugging Face tokenizer.

use std::collections::BTreeMap;
use std::io::{ErrorKind, read_to_string};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use kvfleet_config::{ApiConfig, Config};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use sha2::{Digest, Sha256};
use ureq::tls::{RootCerts, TlsConfig};

const BUILT_IN_TOKENIZER: &[u8] = include_bytes!("../../assets/gpt2-tokenizer.json.gz");
const TOKENIZER_FILE: &str = "tokenizer.json";
const CONFIG_FILE: &str = "tokenizer_config.json";
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct TokenizerFiles {
    /// `tokenizer.json`
    pub tokenizer: String,
    /// The text of `bos_token`, `eos_token` and their like, by name.
    pub named_tokens: BTreeMap<String, String>,
    pub default_template: Option<String>,
    /// The template named `tool_use`.
    pub tool_template: Option<String>,
}

impl TokenizerFiles {
    /// Blocks while it reads or downloads `gateway.tokenizer`.
    pub fn from_config(config: &Config) -> anyhow::Result<Self> {
        let source = config.gateway.tokenizer.as_deref();
        let mut files = Self::load(source, &config.api)
            .with_context(|| super::describe_load_failure(config))?;
        if let Some(template) = &config.api.chat_template {
            (files.default_template, files.tool_template) = (Some(template.clone()), None);
        }
        Ok(files)
    }

    /// `source` is a file, a directory or a model name. `None` selects the built-in tokenizer.
    pub fn load(source: Option<&str>, api: &ApiConfig) -> anyhow::Result<Self> {
        let Some(source) = source else {
            let tokenizer = read_to_string(flate2::read::GzDecoder::new(BUILT_IN_TOKENIZER))?;
            return Ok(Self {
                tokenizer,
                ..Self::default()
            });
        };
        let path = Path::new(source);
        if path.is_dir() {
            Self::load_with(api, |name| read_file(&path.join(name)))
        } else if path.exists() {
            Self::load_with(api, |name| match name {
                TOKENIZER_FILE => read_file(path),
                _ => read_file(&path.with_file_name(name)),
            })
        } else if is_model_name(source) {
            Self::load_with(api, |name| download_file(source, name))
                .context("it is not a file or directory, and the download from the Hub failed")
        } else {
            bail!("no such file or directory")
        }
    }

    fn load_with(
        api: &ApiConfig,
        get_file: impl Fn(&str) -> anyhow::Result<Option<String>>,
    ) -> anyhow::Result<Self> {
        let tokenizer = get_file(TOKENIZER_FILE)?.context("tokenizer.json was not found")?;
        let tokenizer = apply_engine_overrides(tokenizer, api)?;
        let get_file = |name: &str| match &api.tokenizer_config {
            Some(config) => Ok((name == CONFIG_FILE).then(|| config.clone())),
            None => get_file(name),
        };
        let get_json = |name| {
            serde_json::from_str::<Value>(get_file(name)?.as_deref().unwrap_or("{}"))
                .with_context(|| format!("{name} is not valid JSON"))
        };
        let config = get_json(CONFIG_FILE)?;
        let token_maps = [
            &get_json("special_tokens_map.json")?,
            &config["extra_special_tokens"],
            &config,
        ];
        let named_tokens = (token_maps
            .into_iter()
            .filter_map(Value::as_object)
            .flatten())
        .filter(|(name, _)| name.ends_with("_token"))
        // A token is a string, or an object with its matching options.
        .filter_map(|(name, token)| {
            Some((
                name.clone(),
                token.as_str().or(token["content"].as_str())?.to_owned(),
            ))
        })
        .collect();
        let [default_template, tool_template] = match get_file("chat_template.jinja")? {
            Some(template) => [
                Some(template),
                get_file("additional_chat_templates/tool_use.jinja")?,
            ],
            None => match &get_json("chat_template.json")?["chat_template"] {
                Value::Null => select_templates(&config["chat_template"])?,
                field => select_templates(field)?,
            },
        };
        Ok(Self {
            tokenizer,
            named_tokens,
            default_template,
            tool_template,
        })
    }
}

/// Returns the `tokenizer.json` of the tokenizer that the engines have built from `file`.
fn apply_engine_overrides(file: String, api: &ApiConfig) -> anyhow::Result<String> {
    if let Some(expected) = &api.tokenizer_sha256 {
        let digest = Sha256::digest(&file);
        let actual: String = digest.iter().map(|byte| format!("{byte:02x}")).collect();
        ensure!(
            actual == *expected,
            "tokenizer.json has the SHA-256 {actual}, but api.tokenizer_sha256 is {expected}; give \
             the gateway the engines' file"
        );
    }
    let Some(overrides) = &api.tokenizer_overrides else {
        return Ok(file);
    };
    let overrides: Map<_, _> =
        serde_json::from_str(overrides).context("api.tokenizer_overrides is not a JSON object")?;
    let mut sections: Map<_, _> =
        serde_json::from_str(&file).context("tokenizer.json is not a JSON object")?;
    for (name, replacement) in overrides {
        match (sections.entry(&name).or_insert(Value::Null), replacement) {
            (Value::Object(model), Value::Object(keys)) if name == "model" => model.extend(keys),
            (section, replacement) => *section = replacement,
        }
    }
    Ok(Value::Object(sections).to_string())
}

/// Returns the templates named `default` and `tool_use`. `field` is one template, or named ones in
/// an array or an object.
fn select_templates(field: &Value) -> anyhow::Result<[Option<String>; 2]> {
    let templates = ["default", "tool_use"].map(|name| match field {
        Value::String(template) => (name == "default").then(|| template.clone()),
        Value::Array(entries) => (entries.iter().find(|entry| entry["name"] == name)?["template"]
            .as_str())
        .map(String::from),
        _ => field[name].as_str().map(String::from),
    });
    ensure!(
        field.is_null() || templates[0].is_some(),
        "`chat_template` has no template named \"default\""
    );
    Ok(templates)
}

fn read_file(path: &Path) -> anyhow::Result<Option<String>> {
    match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result
            .map(Some)
            .with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Returns whether `source` has the form `name` or `owner/name`, and is not a mistyped file name.
fn is_model_name(source: &str) -> bool {
    let is_valid_part = |part: &str| {
        part.starts_with(|first: char| first.is_ascii_alphanumeric())
            && part
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
    };
    source.split('/').count() <= 2
        && source.split('/').all(is_valid_part)
        && !source.ends_with(".json")
}

fn download_file(model_name: &str, file_name: &str) -> anyhow::Result<Option<String>> {
    let endpoint = std::env::var("HF_ENDPOINT").unwrap_or_else(|_| "https://huggingface.co".into());
    let url = format!(
        "{}/{model_name}/resolve/main/{file_name}",
        endpoint.trim_end_matches('/')
    );
    let tls_config = TlsConfig::builder()
        .root_certs(RootCerts::PlatformVerifier)
        .unversioned_rustls_crypto_provider(kvfleet_transport::create_provider())
        .build();
    let config = ureq::config::Config::builder().tls_config(tls_config);
    let mut request = config
        .timeout_global(Some(DOWNLOAD_TIMEOUT))
        .build()
        .new_agent()
        .get(&url);
    if let Ok(token) = std::env::var("HF_TOKEN") {
        request = request.header(http::header::AUTHORIZATION, format!("Bearer {token}"));
    }
    match request.call() {
        Err(ureq::Error::StatusCode(404)) => Ok(None),
        result => result
            .and_then(|response| Ok(Some(read_to_string(response.into_body().into_reader())?)))
            .with_context(|| format!("GET {url}")),
    }
}
