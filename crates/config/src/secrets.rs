//! Recognizes a secret by the key, variable or flag that sets it, whatever text precedes that.

/// In lowercase, with their misspellings. A value follows after the rest of the key and `=`, or
/// JSON's `":`.
const ASSIGNED_NAMES: [&str; 7] = [
    "security.",
    "admin_token",
    "admin-token",
    "admintoken",
    "api_key",
    "api-key",
    "apikey",
];
/// A value follows after any character that does not continue a file's name.
const QUALIFIED_NAMES: [&str; 6] = [
    "security:",
    "[security]",
    "security.admin_token",
    "security.api_keys",
    "--admin-token",
    "--api-key",
];

/// Returns the start of each name in `text` that a secret follows, in no order.
pub fn find_secret_names(text: &str) -> Vec<usize> {
    let text = text.to_ascii_lowercase();
    let starts_value =
        |character: char| !character.is_alphanumeric() && !"._-/".contains(character);
    find_names(&text, &QUALIFIED_NAMES, |rest| {
        rest.starts_with(starts_value)
    })
    .chain(find_assignments(&text))
    .collect()
}

/// Ends the message of `error` before a secret, which it can quote as part of another key's value.
pub(crate) fn redact_error(error: anyhow::Error) -> anyhow::Error {
    let message = format!("{error:#}");
    match find_assignments(&message.to_ascii_lowercase()).min() {
        Some(index) => anyhow::anyhow!("{}<the rest may hold a secret>", &message[..index]),
        None => error,
    }
}

fn find_assignments(text: &str) -> impl Iterator<Item = usize> {
    let is_assigned = |rest: &str| {
        let after_key = rest.trim_start_matches(|character: char| {
            character.is_ascii_alphanumeric() || "_-.[]".contains(character)
        });
        let operator = after_key.trim_start_matches([' ', '\t', '"', '\'', '\\']);
        // Without a quote, a colon may follow a host name or a path.
        operator.starts_with('=')
            || (operator.starts_with(':') && after_key.starts_with(['"', '\'', '\\']))
    };
    find_names(text, &ASSIGNED_NAMES, is_assigned)
        .map(|index| text[..index].trim_end_matches("security.").len())
}

/// `has_value` receives the text after a name.
fn find_names(
    text: &str,
    names: &[&str],
    has_value: impl Fn(&str) -> bool,
) -> impl Iterator<Item = usize> {
    (names.iter().flat_map(|&name| text.match_indices(name)))
        .filter_map(move |(index, name)| has_value(&text[index + name.len()..]).then_some(index))
}

#[cfg(test)]
mod tests {
    use crate::ConfigArgs;

    #[test]
    fn host_names_and_paths_are_not_secrets() {
        for text in [
            "security:7000",
            "kv.security.example.com:7000",
            "http://api-key-host:9000",
            "/etc/security.toml: line 3",
        ] {
            assert!(super::find_secret_names(text).is_empty(), "{text}");
        }
    }

    #[test]
    fn a_value_that_has_absorbed_the_security_section_is_not_quoted() {
        for key in ["hardware.dram_capacity", "worker.jitter", "policy.name"] {
            for secret in [
                "admin_token = \"7654321\"",
                "\"api_keys\"=[{key=\"7654321\"}]",
            ] {
                let file = tempfile::NamedTempFile::new().unwrap();
                std::fs::write(&file, format!("{key} = '''1\n[security]\n{secret}'''")).unwrap();
                let arguments = ConfigArgs {
                    config: Some(file.path().into()),
                    ..ConfigArgs::default()
                };
                let error = format!("{:?}", arguments.load_config().unwrap_err());
                assert!(
                    error.contains("line 1") && !error.contains("7654321"),
                    "{error}"
                );
            }
        }
    }
}
