//! Finds the usual mistakes in the fields that engines interpret, before a request is admitted.
//!
//! Everything that is rejected here is also rejected by vLLM's default grammar back end. What only vLLM can
//! judge, such as the features of a regular expression, is validated by the prefill engine before it computes.

use kvfleet_config::ApiConfig;
use rustc_hash::FxHashSet;
use serde_json::Value;

use super::delimiters::{find_unclosed_grammar_delimiter, find_unclosed_regex_delimiter};
use super::fields::Fields;
use crate::api::Api;
use crate::error::ApiError;

const FORMAT_TYPES: [&str; 4] = ["text", "json_object", "json_schema", "structural_tag"];
const SCHEMA_TYPES: [&str; 7] = [
    "array", "boolean", "integer", "null", "number", "object", "string",
];

pub(super) fn validate_format(
    fields: &Fields,
    api: Api,
    config: &ApiConfig,
) -> Result<(), ApiError> {
    let get_field = |name: &str| fields.other_fields.get(name).unwrap_or(&Value::Null);
    let format = get_field("response_format");
    if !format.is_null() && !FORMAT_TYPES.iter().any(|name| format["type"] == *name) {
        return Err(ApiError::reject_value(format!(
            "`response_format.type` must be one of {FORMAT_TYPES:?}"
        )));
    }
    let (field, schema) = match format["type"].as_str() {
        Some("json_schema") => (
            "response_format.json_schema.schema",
            &format["json_schema"]["schema"],
        ),
        None => (
            "structured_outputs.json",
            &get_field("structured_outputs")["json"],
        ),
        Some(_) => ("", &Value::Null),
    };
    if schema.is_object() {
        validate_schema(schema).map_err(|cause| {
            ApiError::reject_value(format!("`{field}` is not a valid JSON schema: {cause}"))
        })?;
    }
    let field = match api {
        Api::Completions => "logprobs",
        _ => "top_logprobs",
    };
    if let (Some(count), Some(limit)) = (get_field(field).as_u64(), config.max_logprobs)
        && count > limit.into()
    {
        return Err(ApiError::reject_value(format!(
            "`{field}` is {count}, but must be at most {limit}"
        )));
    }
    let tools = fields.tools.as_deref().unwrap_or_default();
    if api != Api::Completions && !is_valid_tool_choice(get_field("tool_choice"), tools) {
        return Err(ApiError::reject_value(
            "`tool_choice` must be \"none\" or \"auto\" or, with `tools`, \"required\" or one of their functions",
        ));
    }
    // A tool parser may replace the constraint without compiling it.
    if tools.is_empty() {
        validate_delimiters(get_field("structured_outputs"))?;
    }
    Ok(())
}

fn validate_delimiters(constraint: &Value) -> Result<(), ApiError> {
    let validate_field = |field: &str, find_delimiter: fn(&str) -> Option<char>| match constraint
        [field]
        .as_str()
        .and_then(find_delimiter)
    {
        Some(delimiter) => Err(ApiError::reject_value(format!(
            "`structured_outputs.{field}` has an unclosed `{delimiter}`"
        ))),
        None => Ok(()),
    };
    validate_field("regex", find_unclosed_regex_delimiter)?;
    validate_field("grammar", find_unclosed_grammar_delimiter)
}

fn is_valid_tool_choice(choice: &Value, tools: &[Value]) -> bool {
    match choice.as_str() {
        Some("none" | "auto") => true,
        Some("required") => !tools.is_empty(),
        _ => {
            choice.is_null()
                || (tools.iter()).any(|tool| tool["function"]["name"] == choice["function"]["name"])
        }
    }
}

/// Visits only what XGrammar compiles: of `$ref`, `const`, `enum`, `anyOf`, `oneOf`, `allOf` and `type`,
/// the first that a schema has. vLLM serves a schema with a mistake elsewhere.
fn validate_schema(root: &Value) -> Result<(), String> {
    let (mut pending, mut references) = (vec![root], FxHashSet::default());
    while let Some(schema) = pending.pop() {
        let has_keyword = |keyword: &&str| schema.get(keyword).is_some();
        let get_array = |keyword: &str| match schema.get(keyword) {
            None => Ok(&[][..]),
            Some(Value::Array(items)) => Ok(&items[..]),
            Some(_) => Err(format!("`{keyword}` must be an array")),
        };
        if !schema.is_object() && !schema.is_boolean() {
            return Err("each subschema must be an object or a boolean".into());
        }
        match ["$ref", "const", "enum", "anyOf", "oneOf", "allOf"]
            .into_iter()
            .find(has_keyword)
        {
            Some("$ref") => {
                let pointer = schema["$ref"]
                    .as_str()
                    .and_then(|uri| uri.strip_prefix('#'));
                let new_pointer = pointer.filter(|&pointer| references.insert(pointer));
                pending.extend(new_pointer.and_then(|pointer| root.pointer(pointer)));
            }
            Some("const") => {}
            Some("enum") => _ = get_array("enum")?,
            Some(keyword) => pending.extend(get_array(keyword)?),
            None => {
                let types = match schema.get("type") {
                    Some(Value::Array(types)) => &types[..],
                    name => name.map_or(&[][..], std::slice::from_ref),
                };
                if !types
                    .iter()
                    .all(|name| SCHEMA_TYPES.iter().any(|known| name == known))
                {
                    return Err(format!("`type` must be one of {SCHEMA_TYPES:?}"));
                }
                let allows_type =
                    |name: &str| types.is_empty() || types.iter().any(|other| other == name);
                if allows_type("object")
                    && let Some(properties) = schema.get("properties")
                {
                    get_array("required")?;
                    pending.extend(
                        properties
                            .as_object()
                            .ok_or("`properties` must be an object")?
                            .values(),
                    );
                }
                if allows_type("object") {
                    pending.extend(
                        schema
                            .get("additionalProperties")
                            .filter(|value| !value.is_null()),
                    );
                }
                // Without `type`, an object's keywords make the schema one of an object.
                let is_inferred_object = types.is_empty()
                    && [
                        "properties",
                        "additionalProperties",
                        "unevaluatedProperties",
                    ]
                    .iter()
                    .any(has_keyword);
                if allows_type("array") && !is_inferred_object {
                    pending.extend(get_array("prefixItems")?);
                    pending.extend(schema.get("items").filter(|items| !items.is_array()));
                }
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_schema_is_invalid_only_where_vllm_compiles_it() {
        let invalid = json!({"type": "nil"});
        for (schema, is_valid) in [
            (json!({"type": ["string", "text"]}), false),
            (
                json!({"type": "object", "properties": {"a": "string"}}),
                false,
            ),
            (json!({"type": "object", "properties": []}), false),
            (json!({"properties": {}, "required": true}), false),
            (
                json!({"type": "object", "additionalProperties": invalid}),
                false,
            ),
            (
                json!({"type": "array", "items": {"anyOf": [{}, invalid]}}),
                false,
            ),
            (json!({"$ref": "#/$defs/a", "$defs": {"a": invalid}}), false),
            (json!({"enum": 3}), false),
            (json!({"$defs": {"unused": invalid}}), true),
            (json!({"type": "nil", "enum": [invalid]}), true),
            (
                json!({"type": "string", "required": true, "properties": {"a": invalid}}),
                true,
            ),
            (
                json!({"properties": {"type": true, "next": {"$ref": "#"}}}),
                true,
            ),
            (json!({"type": "array", "items": [{}]}), true),
        ] {
            assert_eq!(validate_schema(&schema).is_ok(), is_valid, "{schema}");
        }
    }
}
