//! Keeps secrets out of the errors of the command line, which a service manager writes to its log.

use clap::error::{ContextKind, ContextValue, ErrorKind};

/// Parts of the keys and flags that take a secret, in lowercase and with `-` for `_`.
const SECRET_NAMES: [&str; 3] = ["security", "api-key", "admin-token"];

/// The starts of the arguments that set a secret.
const SECRET_PREFIXES: [&str; 4] = [
    "security.admin_token",
    "security.api_keys",
    "--admin-token",
    "--api-key",
];

/// Refuses an argument that quotes have joined with a secret, as in `--name "a --admin-token SECRET"`.
/// Errors and logs quote paths, names and other settings.
pub fn reject_joined_secrets() -> Result<(), clap::Error> {
    let is_separator = |character: char| character.is_whitespace() || ",;".contains(character);
    match list_arguments().position(|argument| {
        argument
            .trim_start()
            .split(is_separator)
            .skip(1)
            .any(is_secret)
    }) {
        Some(position) => Err(clap::Error::raw(
            ErrorKind::InvalidValue,
            format!(
                "argument {position} joins several arguments, one with a secret; check its quotes\n"
            ),
        )),
        None => reject_misplaced_secrets(),
    }
}

/// Refuses a secret's assignment as the value of a flag other than `--set`, such as `--config`.
fn reject_misplaced_secrets() -> Result<(), clap::Error> {
    let mut previous = String::new();
    for (position, argument) in list_arguments().enumerate() {
        let (flag, value) = (argument.split_once('='))
            .filter(|(flag, _)| flag.starts_with("--"))
            .unwrap_or((&previous, &argument));
        let is_flag =
            flag.starts_with("--") && flag.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'-'));
        if is_flag
            && flag != "--set"
            && value.starts_with("security.")
            && value.contains('=')
            && is_secret(value)
        {
            let message = format!(
                "argument {position} assigns a secret, which needs '--set', not '{flag}'\n"
            );
            return Err(clap::Error::raw(ErrorKind::InvalidValue, message));
        }
        previous = argument;
    }
    Ok(())
}

fn is_secret(word: &str) -> bool {
    let word = word
        .trim_start_matches("--set=")
        .trim_start_matches(['"', '\'']);
    SECRET_PREFIXES
        .iter()
        .any(|prefix| word.starts_with(prefix))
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
    if value.is_empty() || !(has_secret_name(flag) || has_secret_name(value) || is_in_secret_list) {
        return error;
    }
    let message = format!("invalid value for '{flag}', which may hold a secret; try '--help'\n");
    clap::Error::raw(error.kind(), message)
}

fn list_arguments() -> impl Iterator<Item = String> {
    std::env::args_os().map(|argument| argument.to_string_lossy().into_owned())
}

fn has_secret_name(argument: &str) -> bool {
    let argument = argument.to_lowercase().replace('_', "-");
    SECRET_NAMES.iter().any(|name| argument.contains(name))
}
