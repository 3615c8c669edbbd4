//! Keeps secrets out of the errors of the command line, which a service manager writes to its log.

use clap::error::{ContextKind, ContextValue, ErrorKind};

/// Parts of the keys and flags that take a secret, in lowercase and with `-` for `_`.
const SECRET_NAMES: [&str; 3] = ["security", "api-key", "admin-token"];

/// Replaces an unexpected argument by its position if it, or an earlier one, names a secret. Without
/// quotes, a shell splits `--set security.admin_token = SECRET` into such arguments.
pub fn redact_secrets(mut error: clap::Error) -> clap::Error {
    let context_kind = match error.kind() {
        ErrorKind::UnknownArgument => ContextKind::InvalidArg,
        ErrorKind::InvalidSubcommand => ContextKind::InvalidSubcommand,
        _ => return error,
    };
    let Some(ContextValue::String(unexpected)) = error.get(context_kind) else {
        return error;
    };
    let found = std::env::args_os()
        .map(|argument| argument.to_string_lossy().into_owned())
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

fn has_secret_name(argument: &str) -> bool {
    let argument = argument.to_lowercase().replace('_', "-");
    SECRET_NAMES.iter().any(|name| argument.contains(name))
}
