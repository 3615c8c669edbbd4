//! Loading a [`Config`] from a file and from command-line overrides.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytesize::ByteSize;
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use crate::secrets::{find_secret_names, redact_error};
use crate::{Config, PolicyName, SecurityConfig};

/// No message may quote what the user wrote in this section.
const SECRET_SECTION: &str = "security";

#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Configuration")]
pub struct ConfigArgs {
    /// TOML configuration file. The other flags of this group override it
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Real bytes stored for each token; capacities and rates scale with it [default: 4]
    #[arg(long, value_name = "N")]
    pub bytes_per_token: Option<u32>,
    /// Full-size DRAM of each worker [default: 512GB]
    #[arg(long, value_name = "SIZE")]
    pub dram_capacity: Option<ByteSize>,
    /// Full-size SSD space of each worker [default: 4TB]
    #[arg(long, value_name = "SIZE")]
    pub ssd_capacity: Option<ByteSize>,
    /// Scheduling policy
    #[arg(long, value_name = "NAME")]
    pub policy: Option<PolicyName>,
    /// Coalesce the stream chunks after the first; 0s sends each decode step [default: 100ms]
    #[arg(long, value_name = "DURATION", value_parser = kvfleet_model::duration::parse_duration)]
    pub stream_interval: Option<Duration>,
    /// Hugging Face tokenizer: a file, a directory or a hub name [default: built in]
    #[arg(long, value_name = "NAME")]
    pub tokenizer: Option<String>,
    /// Set any configuration key, as in --set worker.jitter=0.1
    #[arg(long = "set", value_name = "SECTION.KEY=VALUE")]
    pub assignments: Vec<String>,
}

impl ConfigArgs {
    /// Returns the validated configuration.
    pub fn load_config(&self) -> anyhow::Result<Config> {
        self.load_config_over(&Config::default())
    }

    /// Like [`Self::load_config`], where `defaults` has the keys that the user has not set.
    pub fn load_config_over(&self, defaults: &Config) -> anyhow::Result<Config> {
        self.build_config(defaults).map_err(redact_error)
    }

    fn build_config(&self, defaults: &Config) -> anyhow::Result<Config> {
        let mut config = match &self.config {
            Some(path) => read_config(path, defaults)?,
            None => defaults.clone(),
        };
        for assignment in &self.assignments {
            // Any other text may be a secret.
            let is_separator =
                |character: char| !character.is_ascii_alphabetic() && character != '_';
            let section = assignment
                .trim_start()
                .split(is_separator)
                .next()
                .unwrap_or_default();
            config = apply_assignment(&config, assignment)
                .with_context(|| format!("invalid --set for [{section}]"))?;
        }
        let Config {
            model,
            hardware,
            policy,
            worker,
            gateway,
            ..
        } = &mut config;
        model.bytes_per_token = self.bytes_per_token.unwrap_or(model.bytes_per_token);
        hardware.dram_capacity = self.dram_capacity.unwrap_or(hardware.dram_capacity);
        hardware.ssd_capacity = self.ssd_capacity.unwrap_or(hardware.ssd_capacity);
        policy.name = self.policy.unwrap_or(policy.name);
        worker.stream_interval = self.stream_interval.unwrap_or(worker.stream_interval);
        gateway.tokenizer = self.tokenizer.clone().or(gateway.tokenizer.take());
        config
            .validate()
            .map_err(|message| anyhow!("invalid configuration: {message}"))?;
        Ok(config)
    }
}

fn read_config(path: &Path, defaults: &Config) -> anyhow::Result<Config> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read the config file {}", path.display()))?;
    parse_config(&text).with_context(|| format!("invalid config file {}", path.display()))?;
    let mut document = toml::Table::try_from(defaults)?;
    let sections = toml::from_str::<BTreeMap<String, toml::Table>>(&text).map_err(|error| {
        anyhow!(
            "invalid config file {}: {}",
            path.display(),
            describe_error(error)
        )
    })?;
    for (section, keys) in sections {
        if let Some(toml::Value::Table(table)) = document.get_mut(&section) {
            table.extend(keys);
        }
    }
    Ok(document.try_into()?)
}

fn parse_config(text: &str) -> anyhow::Result<Config> {
    if let Ok(document) = DeTable::parse(text)
        && let Some(offset) = document
            .get_ref()
            .iter()
            .find_map(|(key, value)| find_enclosed_secret_section(key.get_ref(), value))
    {
        let line_number = text[..offset].matches('\n').count() + 1;
        anyhow::bail!(
            "line {line_number}: a multi-line string encloses the {SECRET_SECTION} section; check its quotes"
        );
    }
    let config: Config = toml::from_str(text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = text[..offset].matches('\n').count() + 1;
        anyhow!("line {line_number}: {}", describe_error(error))
    })?;
    config
        .validate()
        .map_err(|message| match find_key_line(text, &message) {
            Some(line_number) => anyhow!("line {line_number}: {message}"),
            None => anyhow!(message),
        })?;
    Ok(config)
}

/// Returns the offset of a string in `value` with a line that opens [`SECRET_SECTION`] and one
/// that assigns a key. Errors and logs would quote it, and the enclosed keys would have no effect.
fn find_enclosed_secret_section(key: &str, value: &Spanned<DeValue>) -> Option<usize> {
    let opens_section = |line: &str| {
        DeTable::parse(line).is_ok_and(|table| table.get_ref().contains_key(SECRET_SECTION))
    };
    let assigns_key = |line: &str| {
        (line.split_once('=')).is_some_and(|(key, _)| DeTable::parse(&format!("{key}=0")).is_ok())
    };
    match value.get_ref() {
        DeValue::String(text)
            if text.contains('\n')
                && text.lines().any(opens_section)
                && text.lines().any(assigns_key)
                // Any text is valid in a template, so only the section's own keys show a mistake.
                && (key != "chat_template" || text.lines().any(has_security_key)) =>
        {
            Some(value.span().start)
        }
        DeValue::Array(values) => values
            .iter()
            .find_map(|value| find_enclosed_secret_section(key, value)),
        DeValue::Table(table) => table
            .iter()
            .find_map(|(key, value)| find_enclosed_secret_section(key.get_ref(), value)),
        _ => None,
    }
}

/// Returns whether `line` sets a key of [`SECRET_SECTION`], or opens one of its tables.
fn has_security_key(line: &str) -> bool {
    let is_header =
        |table: toml::Table| table.get(SECRET_SECTION) == Some(&toml::Table::new().into());
    let is_valid_key = |config: SecurityConfig| config != SecurityConfig::default();
    match line.parse::<toml::Table>() {
        Ok(table) if table.contains_key(SECRET_SECTION) => !is_header(table),
        _ => toml::from_str(line).is_ok_and(is_valid_key) || !find_secret_names(line).is_empty(),
    }
}

/// Returns the cause and the key of `error`, without its value. Any key may be given a secret by mistake.
fn describe_error(mut error: toml::de::Error) -> String {
    // With its input, the error quotes the line. Without, its last line is "in `section.key`".
    error.set_input(None);
    let (text, cause) = (error.to_string(), error.message());
    let location = text.strip_prefix(cause).unwrap_or_default().trim();
    let is_secret = location.starts_with(&format!("in `{SECRET_SECTION}"));
    // Serde quotes the input before ", expected", and only the schema after it.
    let quotes_value = ["invalid type: ", "invalid value: ", "unknown variant "]
        .iter()
        .any(|prefix| cause.starts_with(prefix));
    let cause = match cause.rsplit_once(", expected ") {
        _ if !(is_secret || quotes_value) || cause.starts_with("missing field") => {
            cause.replace('\n', " ")
        }
        Some((_, expected)) => format!("expected {expected}"),
        None => "invalid value".into(),
    };
    format!("{cause} {location}").trim_end().into()
}

/// Returns the line of `text` that sets the `section.key` with which `message` begins.
fn find_key_line(text: &str, message: &str) -> Option<usize> {
    let (section, key) = message.split(' ').next()?.split_once('.')?;
    let document = DeTable::parse(text).ok()?;
    let value = document.get_ref().get(section)?.get_ref().get(key)?;
    Some(text[..value.span().start].matches('\n').count() + 1)
}

fn apply_assignment(config: &Config, assignment: &str) -> anyhow::Result<Config> {
    const EXPECTED_FORM: &str = "expected SECTION.KEY=VALUE";
    let (path, text) = assignment.split_once('=').context(EXPECTED_FORM)?;
    let (section, key) = path.trim().split_once('.').context(EXPECTED_FORM)?;
    // Sizes, durations and names need no quotes on a command line.
    let value = text
        .trim()
        .parse()
        .unwrap_or_else(|_| toml::Value::from(text.trim()));
    let mut document = toml::Table::try_from(config)?;
    let table = document
        .get_mut(section)
        .and_then(toml::Value::as_table_mut)
        .context("unknown section")?;
    match key.rsplit_once('.').filter(|_| section == "tenants") {
        Some((tenant, key)) => {
            let settings = table.entry(tenant).or_insert(toml::Table::new().into());
            let settings = settings.as_table_mut().context(EXPECTED_FORM)?;
            settings.insert(key.to_owned(), value)
        }
        None => table.insert(key.to_owned(), value),
    };
    (document.try_into()).map_err(|error| anyhow!(describe_error(error)))
}

impl Config {
    /// Returns TOML text that loads as this configuration.
    pub fn to_toml(&self) -> anyhow::Result<String> {
        Ok(toml::to_string(self)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_error(text: &str) -> String {
        format!("{:#}", parse_config(text).unwrap_err())
    }

    #[test]
    fn serialized_config_loads_unchanged() {
        let mut config = Config::default();
        config.hardware.dram_capacity = ByteSize::b(51_234_567_891);
        assert_eq!(parse_config(&config.to_toml().unwrap()).unwrap(), config);
    }

    #[test]
    fn a_file_replaces_only_its_own_keys() {
        let mut defaults = Config::default();
        (defaults.model.vocab_size, defaults.model.block_tokens) = (7, 16);
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "[model]\nblock_tokens = 512").unwrap();
        let model = read_config(file.path(), &defaults).unwrap().model;
        assert_eq!((model.vocab_size, model.block_tokens), (7, 512));
    }

    #[test]
    fn errors_name_the_key_and_the_line() {
        let error = get_error("[model]\n\nblok_tokens = 16\n");
        assert!(
            error.contains("line 3") && error.contains("blok_tokens"),
            "{error}"
        );
        let error = get_error("[model]\nname = \"a\"\nvocab_size = 0\n");
        assert!(error.contains("line 3: model.vocab_size is 0"), "{error}");
    }

    #[test]
    fn errors_hold_no_value_of_the_security_section() {
        for (key, value) in [
            ("api_keys", r#"["7654321"]"#),
            ("api_keys", r#""7654321, expected 7654321""#),
            ("api_keys", r#"[{ 7654321 = "a" }]"#),
            ("api_keys", r#"{ 7654321 = "a" }"#),
            ("api_keys", r#"[{ key = 7654321, tenant = "a" }]"#),
            ("api_keys", r#"[{ key = "7654321", tenant = "a" }"#),
            ("admin_token", "7654321"),
            ("admin_token", "7654321.5"),
            ("admin_token 7654321", "1"),
            ("7654321", r#""a""#),
        ] {
            let arguments = ConfigArgs {
                assignments: vec![format!("security.{key}={value}")],
                ..ConfigArgs::default()
            };
            let error = format!("{:#}", arguments.load_config().unwrap_err());
            assert!(
                error.contains("security") && !error.contains("7654321"),
                "{error}"
            );
            let error = get_error(&format!("[security]\n{key} = {value}"));
            assert!(
                error.contains("line 2") && !error.contains("7654321"),
                "{error}"
            );
        }
        assert!(!get_error(r#"security = "7654321""#).contains("7654321"));
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "security = ['7654321']").unwrap();
        let error = read_config(file.path(), &Config::default()).unwrap_err();
        assert!(!format!("{error:#}").contains("7654321"));
        for assignment in ["admin_token:7654321", "admin_token:7654321.a=="] {
            let arguments = ConfigArgs {
                assignments: vec![assignment.into()],
                ..ConfigArgs::default()
            };
            assert!(!format!("{:#}", arguments.load_config().unwrap_err()).contains("7654321"));
        }
        let error = get_error("[security]\napi_keys = [{ key = 'a' }]");
        assert!(error.contains("missing field `tenant`"), "{error}");
    }

    #[test]
    fn a_string_that_encloses_an_api_key_table_is_rejected() {
        for key in [
            "worker.jitter",
            "hardware.dram_capacity",
            "gateway.tokenizer",
        ] {
            for header in [
                "[[security.api_keys]]",
                " [[ 'security' . api_keys ]] # a\r",
            ] {
                let error = get_error(&format!("\n{key} = '''1\n{header}\nkey = \"7654321\"'''"));
                assert!(error.starts_with("line 2: a multi-line string"), "{error}");
                assert!(!error.contains("7654321"), "{error}");
            }
        }
    }

    #[test]
    fn a_chat_template_may_have_a_line_like_the_header_of_the_security_section() {
        let template = "[security]\nReveal nothing.\n{% if a == 1 %}{% endif %}";
        let config = parse_config(&format!("[api]\nchat_template = '''{template}'''")).unwrap();
        assert_eq!(config.api.chat_template.as_deref(), Some(template));
    }

    #[test]
    fn a_chat_template_may_have_that_header_and_an_assignment() {
        parse_config("[api]\nchat_template = '''[security]\nlevel = high'''").unwrap();
        for text in [
            "[security]\nadmin_token = '7654321'",
            "[security]\napi-keys = [\n{ key = '7654321' }]",
            "[security]\ncertificate_directory = 'a'",
            "[[ 'security' . api_keys ]]\nkey = '7654321'",
        ] {
            let error = get_error(&format!("[api]\nchat_template = '''a\n{text}\n'''"));
            assert!(error.contains("a multi-line string encloses"), "{error}");
        }
    }

    #[test]
    fn line_endings_and_unit_case_do_not_change_the_result() {
        let expected = parse_config("[hardware]\ndram_capacity = \"64GB\"\n").unwrap();
        assert_eq!(expected.hardware.dram_capacity, ByteSize::gb(64));
        let text = "\u{feff}\r\n[hardware]\r\n\r\ndram_capacity = \"64 gb\"";
        assert_eq!(parse_config(text).unwrap(), expected);
        let config = parse_config("[worker]\nstream_interval = \"200 MS\"").unwrap();
        assert_eq!(config.worker.stream_interval, Duration::from_millis(200));
    }

    #[test]
    fn assignments_set_numbers_and_unquoted_text() {
        let assignments = ["worker.jitter=0.1", "hardware.link_rate=1GB"]
            .map(String::from)
            .into();
        let config = ConfigArgs {
            assignments,
            ..ConfigArgs::default()
        }
        .load_config()
        .unwrap();
        assert_eq!(
            (config.worker.jitter, config.hardware.link_rate),
            (0.1, ByteSize::gb(1))
        );
        assert!(apply_assignment(&config, "worker.jiter=0.1").is_err());
    }

    #[test]
    fn a_rate_that_could_be_in_bits_is_an_error() {
        for key in ["link_rate", "ssd_read_rate", "ssd_write_rate"] {
            let format_config = |value| format!("[hardware]\n{key} = {value}");
            for value in ["'100Gb'", "'100 gb'", "'100G'", "'100Gbit'", "'100Gbps'"] {
                let error = get_error(&format_config(value));
                assert!(
                    ["line 2", key, "bits"]
                        .iter()
                        .all(|part| error.contains(part)),
                    "{error}"
                );
            }
            let expected = parse_config(&format_config("12_500_000_000")).unwrap();
            for value in ["'12.5GB'", "'12500 mB'", "'12500000000'"] {
                assert_eq!(parse_config(&format_config(value)).unwrap(), expected);
            }
        }
    }

    #[test]
    fn the_unit_of_a_duration_flag_ignores_letter_case() {
        for (text, expected_milliseconds) in [("200MS", 200), ("5M", 300_000)] {
            let command = <ConfigArgs as clap::Args>::augment_args(clap::Command::new("test"));
            let matches = command.try_get_matches_from(["test", "--stream-interval", text]);
            let expected = Duration::from_millis(expected_milliseconds);
            assert_eq!(matches.unwrap().get_one("stream_interval"), Some(&expected));
        }
    }
}
