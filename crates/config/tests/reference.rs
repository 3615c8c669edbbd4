//! Keeps the tables of `docs/configuration.md` equal to the doc comments and defaults of the keys.

use std::fmt::Write;
use std::path::Path;

use kvfleet_config::{Config, TenantConfig};

const MARKER: &str = "<!-- The rest is generated from the doc comments in crates/config. -->\n";

/// Returns each field of the file's last struct with its doc comment.
fn read_documented_keys(source: &str) -> Vec<(String, String)> {
    let body = source
        .rsplit_once("\npub struct ")
        .unwrap()
        .1
        .split_once("\n}")
        .unwrap()
        .0;
    let (mut keys, mut comment) = (Vec::new(), Vec::new());
    for line in body.lines().map(str::trim) {
        if let Some(text) = line.strip_prefix("/// ") {
            comment.push(text);
        } else if let Some(field) = line.strip_prefix("pub ") {
            let key = field.split_once(':').unwrap().0;
            assert!(!comment.is_empty(), "{key} has no doc comment");
            keys.push((key.to_owned(), comment.join(" ")));
            comment.clear();
        }
    }
    keys
}

fn render_tables(crate_directory: &Path) -> String {
    let mut defaults: toml::Table = Config::default().to_toml().unwrap().parse().unwrap();
    defaults["tenants"] = toml::Value::try_from(TenantConfig::default()).unwrap();
    let mut text = String::new();
    for (section, values) in &defaults {
        let path = match section.as_str() {
            "model" => "../model/src/config.rs".to_owned(),
            "hardware" => "../model/src/hardware.rs".to_owned(),
            section => format!("src/{section}.rs"),
        };
        let keys =
            read_documented_keys(&std::fs::read_to_string(crate_directory.join(path)).unwrap());
        for key in values.as_table().unwrap().keys() {
            assert!(
                keys.iter().any(|(name, _)| name == key),
                "{section}.{key} is undocumented"
            );
        }
        let suffix = if section == "tenants" { ".NAME" } else { "" };
        writeln!(
            text,
            "\n## `[{section}{suffix}]`\n\n| Key | Default | Meaning |\n| --- | --- | --- |"
        )
        .unwrap();
        for (key, comment) in keys {
            let default = values
                .get(&key)
                .map_or("none".to_owned(), |value| format!("`{value}`"));
            writeln!(text, "| `{key}` | {default} | {comment} |").unwrap();
        }
    }
    text
}

#[test]
fn the_reference_documents_every_key() {
    let crate_directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let path = crate_directory.join("../../docs/configuration.md");
    let document = std::fs::read_to_string(&path).unwrap();
    let (introduction, tables) = document.split_once(MARKER).unwrap();
    let expected = render_tables(crate_directory);
    if std::env::var_os("UPDATE_DOCS").is_some() {
        std::fs::write(path, [introduction, MARKER, &expected].concat()).unwrap();
    } else {
        assert!(
            tables == expected,
            "run UPDATE_DOCS=1 cargo test -p kvfleet-config"
        );
    }
}
