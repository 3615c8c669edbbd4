//! Keeps secrets out of the errors of the command line, which a service manager writes to its log.

use clap::error::{ContextKind, ContextValue, ErrorKind};
use kvfleet_config::find_secret_names;

/// Parts of the keys and flags that take a secret, in lowercase and with `-` for `_`.
const SECRET_NAMES: [&str; 3] = ["security", "api-key", "admin-token"];
/// Text of this length may be a secret although nothing marks it as one.
const MIN_SECRET_BYTES: usize = 8;

/// Refuses an argument in which a secret follows other text, as in `--name "a --admin-token SECRET"`.
/// Errors and logs quote paths, names and other settings.
pub fn reject_joined_secrets() -> Result<(), clap::Error> {
    match list_flag_values().position(|(flag, value)| {
        find_secret_names(&value).into_iter().any(|index| {
            let prefix = &value[..index];
            match takes_secret(&flag, &value) {
                // A secret may contain a name, so only a separator starts another setting.
                true => {
                    prefix.ends_with([',', ';', ' ', '\t', '\n'])
                        && !prefix.trim_end().ends_with(" =")
                        && can_lose_setting(&flag, &value, index)
                }
                false => !prefix.is_empty(),
            }
        })
    }) {
        Some(position) => Err(clap::Error::raw(
            ErrorKind::InvalidValue,
            format!(
                "argument {position} joins several arguments, one with a secret; check its quotes\n"
            ),
        )),
        None => Ok(()),
    }
}

/// Returns whether a node would start without the setting at `index` of the secret's `value`. A command
/// with a wrong `--admin-token` or `--api-key` only fails, and a TOML value has quotes around its secrets.
fn can_lose_setting(flag: &str, value: &str, index: usize) -> bool {
    let rest = value[index..].to_lowercase().replace('-', "_");
    let is_setting = ["security", "admin_token", "api_keys", "__"]
        .iter()
        .any(|name| rest.starts_with(name));
    let is_toml = |(_, text): (_, &str)| text.trim().parse::<toml::Value>().is_ok();
    flag == "--set" && is_setting && !value.split_once('=').is_some_and(is_toml)
}

/// Refuses a secret's assignment as a value of anything but `--set`, such as `--config`.
/// Requires that the arguments were parsed without an error.
pub fn reject_misplaced_secrets() -> Result<(), clap::Error> {
    for (position, (flag, value)) in list_flag_values().enumerate() {
        if flag != "--set" && !takes_secret(&flag, &value) && !find_secret_names(&value).is_empty()
        {
            let message = format!("argument {position} assigns a secret, which needs '--set'\n");
            return Err(clap::Error::raw(ErrorKind::InvalidValue, message));
        }
    }
    Ok(())
}

/// Returns each argument's value, with its own flag or else the preceding argument.
/// A cache salt, a request id and a chat template are returned empty, because any text is valid.
fn list_flag_values() -> impl Iterator<Item = (String, String)> {
    list_arguments().scan(String::new(), |previous, argument| {
        let (flag, value) = split_flag(&argument);
        let flag = flag.unwrap_or(previous);
        let value = match (flag, get_assigned_key(value)) {
            ("--cache-salt" | "--request", _) | ("--set", Some("api.chat_template")) => "",
            _ => value,
        };
        let pair = (flag.to_owned(), value.to_owned());
        *previous = argument;
        Some(pair)
    })
}

fn get_assigned_key(value: &str) -> Option<&str> {
    value.split_once('=').map(|(key, _)| key.trim_end())
}

/// Returns whether `value` is where a secret belongs, so that no message quotes it.
fn takes_secret(flag: &str, value: &str) -> bool {
    matches!(
        (flag, get_assigned_key(value)),
        ("--admin-token" | "--api-key", _)
            | ("--set", Some("security.admin_token" | "security.api_keys"))
    )
}

/// Returns the flag of `--flag=value`, and the value without leading spaces and quotes.
fn split_flag(argument: &str) -> (Option<&str>, &str) {
    let is_flag = |text: &str| {
        text.starts_with("--") && text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'-'))
    };
    let (flag, value) = match argument.split_once('=') {
        Some((flag, value)) if is_flag(flag) => (Some(flag), value),
        _ => (None, argument),
    };
    (flag, value.trim_start().trim_start_matches(['"', '\'']))
}

/// Replaces an unexpected argument by its position if it, or an earlier one, names a secret. Without
/// quotes, a shell splits `--set security.admin_token = SECRET` into such arguments.
pub fn redact_secrets(mut error: clap::Error) -> clap::Error {
    let context_kind = match error.kind() {
        ErrorKind::UnknownArgument => ContextKind::InvalidArg,
        ErrorKind::InvalidSubcommand => ContextKind::InvalidSubcommand,
        _ => return redact_invalid_value(error),
    };
    let Some(ContextValue::String(unexpected)) = error.get(context_kind) else {
        return error;
    };
    let found = list_arguments()
        .enumerate()
        .skip(1)
        .skip_while(|(_, argument)| !has_secret_name(argument))
        // Of a flag, clap quotes only the name.
        .find(|(_, argument)| match unexpected.starts_with('-') {
            true => argument.starts_with(unexpected),
            false => argument == unexpected,
        });
    if let Some((position, _)) = found {
        let placeholder = format!("<argument {position}, which may hold a secret>");
        error.insert(context_kind, ContextValue::String(placeholder));
        error.remove(ContextKind::Suggested);
    }
    error
}

/// Omits an invalid value that may hold a secret, and the parser's message, which may quote it.
fn redact_invalid_value(error: clap::Error) -> clap::Error {
    let [
        Some(ContextValue::String(flag)),
        Some(ContextValue::String(value)),
    ] = [ContextKind::InvalidArg, ContextKind::InvalidValue].map(|kind| error.get(kind))
    else {
        return error;
    };
    // Of a list, clap quotes only the invalid element.
    let is_in_secret_list = list_arguments().any(|argument| {
        has_secret_name(&argument) && argument.split(',').any(|element| element == value)
    });
    let names_secret = has_secret_name(flag) || has_secret_name(value) || is_in_secret_list;
    let detail = if names_secret && !value.is_empty() {
        ", which may hold a secret".to_owned()
    } else if value.len() >= MIN_SECRET_BYTES {
        describe_expected_value(&error, value).map_or_else(String::new, |text| format!(": {text}"))
    } else {
        return error;
    };
    let message = format!("invalid value for '{flag}'{detail}; try '--help'\n");
    clap::Error::raw(error.kind(), message)
}

/// Returns the flag's possible values, or the parser's message unless it repeats a part of `value`.
fn describe_expected_value(error: &clap::Error, value: &str) -> Option<String> {
    if let Some(ContextValue::Strings(names)) = error.get(ContextKind::ValidValue) {
        return Some(format!("expected one of {}", names.join(", ")));
    }
    let cause = std::error::Error::source(error)?.to_string();
    let repeats_value = value.as_bytes().windows(MIN_SECRET_BYTES).any(|part| {
        (cause.as_bytes().windows(MIN_SECRET_BYTES)).any(|text| text.eq_ignore_ascii_case(part))
    });
    (!repeats_value).then_some(cause)
}

fn list_arguments() -> impl Iterator<Item = String> {
    std::env::args_os().map(|argument| argument.to_string_lossy().into_owned())
}

fn has_secret_name(argument: &str) -> bool {
    let argument = argument.to_lowercase().replace('_', "-");
    SECRET_NAMES.iter().any(|name| argument.contains(name))
}
