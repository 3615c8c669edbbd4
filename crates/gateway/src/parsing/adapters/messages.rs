//! Requests of Anthropic's Messages API. [`super::blocks`] converts their conversation.

use http::StatusCode;
use kvfleet_config::ApiConfig;
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::{
    AdaptedRequest, SourceConversation, ToolSchemas, deserialize_value, parse_object,
    reject_nested_fields, wrap_function,
};
use crate::api::THREAD_UNSUPPORTED_CODE;
use crate::error::ApiError;
use crate::parsing::cache_options::{BREAKPOINT_KEY, find_marked_lifetime};
use crate::parsing::fields::{FieldTable, Fields, StopStrings};
use crate::parsing::reject_empty;

const UNSUPPORTED_OUTPUT_FIELDS: FieldTable = &[("task_budget", &[])];

#[derive(Deserialize)]
struct Request {
    /// Only checks the field's type. Its elements are taken before.
    #[serde(rename = "messages")]
    _messages: Vec<Value>,
    #[serde(default)]
    system: Value,
    stop_sequences: Option<Vec<String>>,
    thinking: Option<Thinking>,
    output_config: Option<OutputConfig>,
    /// The earlier name of `output_config.format`.
    output_format: Option<OutputFormat>,
    tools: Option<Vec<Tool>>,
    tool_choice: Option<ToolChoice>,
    #[serde(flatten)]
    other_fields: Map<String, Value>,
}

#[derive(Deserialize)]
#[serde(expecting = "an object")]
struct Thinking {
    #[serde(flatten)]
    mode: ThinkingMode,
    display: Option<String>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum ThinkingMode {
    Enabled { budget_tokens: u32 },
    Adaptive,
    BetweenTools,
    Disabled,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct OutputConfig {
    effort: Option<String>,
    format: Option<OutputFormat>,
    /// See [`UNSUPPORTED_OUTPUT_FIELDS`].
    #[serde(rename = "task_budget")]
    _task_budget: Option<Value>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", expecting = "an object")]
enum OutputFormat {
    JsonSchema { schema: Map<String, Value> },
}

/// The tools that Anthropic defines, or runs itself, have no `input_schema`.
#[derive(Deserialize, serde::Serialize)]
#[serde(expecting = "an object")]
struct Tool {
    name: String,
    description: Option<String>,
    #[serde(rename(serialize = "parameters"))]
    input_schema: Map<String, Value>,
    strict: Option<bool>,
    defer_loading: Option<bool>,
}

#[derive(Deserialize)]
#[serde(expecting = "an object")]
struct ToolChoice {
    #[serde(flatten)]
    mode: ToolMode,
    disable_parallel_tool_use: Option<bool>,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum ToolMode {
    Auto,
    Any,
    None,
    Tool { name: String },
}

pub(in crate::parsing) fn adapt_request(
    structure: &[u8],
    config: &ApiConfig,
) -> Result<AdaptedRequest, ApiError> {
    let mut body = parse_object(structure)?;
    if body
        .get("context_management")
        .is_some_and(keeps_whole_context)
    {
        body.shift_remove("context_management");
    }
    if body.get("thread").is_some_and(|thread| !thread.is_null()) {
        return Err(ApiError::reject(
            StatusCode::BAD_REQUEST,
            THREAD_UNSUPPORTED_CODE,
            "`thread` must be omitted: send the whole conversation as `messages`",
        ));
    }
    if let Some(output_config) = body.get("output_config") {
        reject_nested_fields("output_config", output_config, UNSUPPORTED_OUTPUT_FIELDS)?;
    }
    if ["system", "messages"]
        .iter()
        .filter_map(|&key| body.get(key))
        .any(has_breakpoint)
    {
        return Err(ApiError::reject_unsupported(format!(
            "`{BREAKPOINT_KEY}` needs /v1/chat/completions or /v1/responses"
        )));
    }
    let marked_lifetime = find_marked_lifetime(&mut std::iter::once(&body))?;
    let messages = body.get_mut("messages").and_then(Value::as_array_mut);
    let messages = messages.map(std::mem::take).unwrap_or_default();
    let tool_schemas = ToolSchemas::take_from_body(&mut body, "input_schema");
    let request: Request = deserialize_value("", body)?;
    if messages.is_empty() {
        return Err(reject_empty("messages"));
    }
    let mut fields: Fields = deserialize_value("", request.other_fields)?;
    fields.marked_lifetime = marked_lifetime;
    fields.stop = request
        .stop_sequences
        .map(StopStrings::Many)
        .or(fields.stop);
    let OutputConfig { effort, format, .. } = request.output_config.unwrap_or_default();
    fields.reasoning_effort = effort.or(fields.reasoning_effort);
    let format = format
        .or(request.output_format)
        .map(|OutputFormat::JsonSchema { schema }| {
            let schema = json!({"name": "json_schema", "schema": schema});
            json!({"type": "json_schema", "json_schema": schema})
        });
    fields.set_other_field("response_format", format);
    if let Some(thinking) = request.thinking {
        set_thinking(thinking, config, &mut fields)?;
    }
    set_tools(
        request.tools.unwrap_or_default(),
        request.tool_choice,
        &mut fields,
    );
    tool_schemas.move_into_fields(&mut fields);
    let conversation = SourceConversation::Messages {
        system: request.system,
        messages: messages.into(),
    };
    Ok(AdaptedRequest {
        conversation: Some(conversation),
        ..fields.into()
    })
}

/// `items` is an array of messages or of blocks.
fn has_breakpoint(items: &Value) -> bool {
    items
        .as_array()
        .into_iter()
        .flatten()
        .any(|item| !item[BREAKPOINT_KEY].is_null() || has_breakpoint(&item["content"]))
}

fn keeps_whole_context(context_management: &Value) -> bool {
    let edits = context_management["edits"].as_array();
    edits.is_some_and(|edits| edits.iter().all(|edit| edit["keep"] == "all"))
}

fn set_thinking(
    thinking: Thinking,
    config: &ApiConfig,
    fields: &mut Fields,
) -> Result<(), ApiError> {
    if thinking
        .display
        .is_some_and(|display| display != "summarized")
    {
        return Err(ApiError::reject_unsupported(
            "`thinking.display` must be \"summarized\" or absent",
        ));
    }
    match thinking.mode {
        ThinkingMode::Disabled => {
            let effort = config.disabled_thinking_effort.as_deref();
            fields.reasoning_effort = Some(effort.unwrap_or("none").into());
        }
        // Without a parser, an answer has no thinking that a budget could limit.
        ThinkingMode::Enabled { budget_tokens } if config.parsers.contains_key("reasoning") => {
            fields.set_other_field("thinking_token_budget", Some(budget_tokens));
        }
        ThinkingMode::Enabled { .. } | ThinkingMode::Adaptive | ThinkingMode::BetweenTools => {}
    }
    Ok(())
}

fn set_tools(tools: Vec<Tool>, choice: Option<ToolChoice>, fields: &mut Fields) {
    let convert_tool = |tool| wrap_function(json!(tool));
    fields.tools = Some(tools.into_iter().map(convert_tool).collect());
    if let Some(choice) = choice {
        let mode = match choice.mode {
            ToolMode::Auto => "auto".into(),
            ToolMode::Any => "required".into(),
            ToolMode::None => "none".into(),
            ToolMode::Tool { name } => wrap_function(json!({"name": name})),
        };
        fields.set_other_field("tool_choice", Some(mode));
        let allows_parallel_calls = choice.disable_parallel_tool_use.map(std::ops::Not::not);
        fields.set_other_field("parallel_tool_calls", allows_parallel_calls);
    }
}
