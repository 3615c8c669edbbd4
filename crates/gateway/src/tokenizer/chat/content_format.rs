//! Decides whether a template expects `content` as a string or as an array of parts. Many accept
//! both and render them differently, so this follows vLLM's rule: a template gets parts if its
//! source has a loop over a message's content.

use std::collections::HashSet;

use regex::Regex;

use super::environment::remove_comments;

/// A variable with its attributes, such as `message.content` or `message['content']`, followed by
/// nothing but slices and filters. The one group is the variable with its attributes.
const SOURCE_PATTERN: &str = r#"\(?\s*(\w+(?:\.\w+|\[["']\w+["']\])*)(?:\[[^\[\]]*:[^\]]*\])*\s*(?:\|\s*\w+(?:\((?:[^()]|\([^()]*\))*\))?\s*)*\)?\s*"#;

pub(super) fn reads_content_parts(source: &str) -> bool {
    let source = remove_comments(source);
    let assignments = [
        find_bindings(&source, r"\{%[-+]?\s*set\s+([\w.]+)\s*=\s*SOURCE[-+]?%\}"),
        find_namespace_fields(&source),
    ]
    .concat();
    let mut message_lists = HashSet::from(["messages"]);
    while let Some((name, _)) = (assignments.iter()).find(|(name, value)| {
        message_lists.contains(value.as_str()) && !message_lists.contains(name.as_str())
    }) {
        message_lists.insert(name);
    }
    let contents: HashSet<_> = (find_loops(&source).into_iter())
        .filter(|(_, list)| message_lists.contains(list.as_str()))
        .map(|(message, _)| format!("{message}.content"))
        .collect();

    let macro_pattern =
        compile_pattern(r"\{%[-+]?\s*macro\s+(\w+)\s*\((.*?)\)\s*[-+]?%\}(.*?)\{%[-+]?\s*endmacro");
    let has_loop_over =
        |text: &str, name: &str| find_loops(text).iter().any(|(_, list)| list == name);
    let passes_content_to_loop = macro_pattern.captures_iter(&source).any(|captures| {
        let (_, [name, parameters, body]) = captures.extract();
        (parameters.split(',').enumerate()).any(|(index, parameter)| {
            let parameter = parameter.split('=').next().unwrap_or_default().trim();
            // The argument is at the parameter's index, or has its name.
            let call = format!(
                r"\b({name})\s*\((?:(?:[^,()]*,){{{index}}}|[^()]*\b{}\s*=)\s*SOURCE[,)]",
                regex::escape(parameter)
            );
            has_loop_over(body, parameter)
                && (find_bindings(&source, &call).iter())
                    .any(|(_, argument)| contents.contains(argument))
        })
    });
    passes_content_to_loop
        || contents
            .iter()
            .any(|content| has_loop_over(&source, content))
        || has_loop_over(&macro_pattern.replace_all(&source, ""), "content")
}

fn compile_pattern(pattern: &str) -> Regex {
    let pattern = format!("(?s){pattern}").replace("SOURCE", SOURCE_PATTERN);
    // ASCII classes keep the automata small.
    Regex::new(&pattern.replace(r"\w", "[0-9A-Za-z_]")).expect("the pattern is valid")
}

/// Returns each loop's variable, and the source of what it iterates over.
fn find_loops(text: &str) -> Vec<(String, String)> {
    find_bindings(
        text,
        r"\{%[-+]?\s*for\s+(\w+)\s+in\s+SOURCE(?:\bif\b|recursive|[-+]?%\})",
    )
}

/// Returns `name.field` and the source of its value, for each `set name = namespace(field=value)`.
fn find_namespace_fields(text: &str) -> Vec<(String, String)> {
    let pattern = compile_pattern(r"\{%[-+]?\s*set\s+(\w+)\s*=\s*namespace\s*\((.*?)%\}");
    let fields = pattern.captures_iter(text).flat_map(|captures| {
        let (_, [name, arguments]) = captures.extract();
        (find_bindings(arguments, r"(\w+)\s*=\s*SOURCE[,)]").into_iter())
            .map(move |(field, value)| (format!("{name}.{field}"), value))
    });
    fields.collect()
}

/// `pattern` has a group for a name, and then `SOURCE`, which is returned in dot notation.
fn find_bindings(text: &str, pattern: &str) -> Vec<(String, String)> {
    let pattern = compile_pattern(pattern);
    let bindings = pattern.captures_iter(text).map(|captures| {
        let (_, [name, source]) = captures.extract();
        (
            name.to_owned(),
            source.replace('[', ".").replace(['"', '\'', ']'], ""),
        )
    });
    bindings.collect()
}
