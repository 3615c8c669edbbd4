//! Finds the files of a Hugging Face tokenizer.

use std::io::{ErrorKind, read_to_string};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail};
use ureq::tls::{RootCerts, TlsConfig};

const BUILT_IN_TOKENIZER: &[u8] = include_bytes!("../../assets/gpt2-tokenizer.json.gz");
const TOKENIZER_FILE: &str = "tokenizer.json";
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct TokenizerFiles {
    /// `tokenizer.json`
    pub tokenizer: String,
    /// `tokenizer_config.json`
    pub config: Option<String>,
    /// `chat_template.jinja`
    pub chat_template: Option<String>,
}

impl TokenizerFiles {
    /// `source` is a file, a directory or a model name. `None` selects the built-in tokenizer.
    pub fn load(source: Option<&str>) -> anyhow::Result<Self> {
        let Some(source) = source else {
            let tokenizer = read_to_string(flate2::read::GzDecoder::new(BUILT_IN_TOKENIZER))?;
            return Ok(Self {
                tokenizer,
                ..Self::default()
            });
        };
        let path = Path::new(source);
        if path.is_dir() {
            Self::load_with(|name| read_file(&path.join(name)))
        } else if path.exists() {
            Self::load_with(|name| match name {
                TOKENIZER_FILE => read_file(path),
                _ => read_file(&path.with_file_name(name)),
            })
        } else if is_model_name(source) {
            Self::load_with(|name| download_file(source, name))
                .context("it is not a file or directory, and the download from the Hub failed")
        } else {
            bail!("no such file or directory")
        }
    }

    fn load_with(
        get_file: impl Fn(&str) -> anyhow::Result<Option<String>>,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            tokenizer: get_file(TOKENIZER_FILE)?.context("tokenizer.json was not found")?,
            config: get_file("tokenizer_config.json")?,
            chat_template: get_file("chat_template.jinja")?,
        })
    }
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
