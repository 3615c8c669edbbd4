//! Requests of Anthropic's Messages API.

use kvfleet_config::ApiConfig;
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::{
    AdaptedRequest, Role, SourceConversation, ToolSchemas, Turn, deserialize_list,
    deserialize_value, parse_object, wrap_function,
};
use crate::error::ApiError;
use crate::parsing::cache_options::{BREAKPOINT_KEY, find_marked_lifetime};
use crate::parsing::fields::{FieldTable, Fields, StopStrings, UNSUPPORTED_CAUSE, reject_fields};
use crate::parsing::messages::strip_billing_header;
use crate::parsing::reject_empty;

const UNSUPPORTED_FIELDS: FieldTable = &[
    ("compaction", &[]),
    ("container", &[]),
    ("fallbacks", &["[]"]),
    ("inference_geo", &["\"global\""]),
    ("mcp_servers", &["[]"]),
    ("resumption", &[]),
    ("thread", &[]),
];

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
    Disabled,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct OutputConfig {
    effort: Option<String>,
    format: Option<OutputFormat>,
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
    #[serde(default, skip_serializing)]
    input_examples: Vec<Value>,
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

#[derive(Deserialize)]
#[serde(expecting = "an object")]
struct SourceMessage {
    role: Role,
    content: Value,
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", expecting = "an object")]
enum Block {
    Text {
        text: String,
    },
    Document {
        source: DocumentSource,
        title: Option<String>,
        context: Option<String>,
        #[serde(default)]
        citations: Value,
    },
    Thinking {
        thinking: String,
    },
    /// Only Anthropic can read it.
    RedactedThinking,
    ToolUse {
        id: String,
        name: String,
        input: Map<String, Value>,
    },
    ToolResult {
        tool_use_id: String,
        #[serde(default)]
        content: Value,
    },
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", expecting = "an object")]
enum DocumentSource {
    Text { data: String },
}

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", expecting = "an object")]
enum TextBlock {
    Text { text: String },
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
    reject_fields(&body, UNSUPPORTED_FIELDS, UNSUPPORTED_CAUSE)?;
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
    let OutputConfig { effort, format } = request.output_config.unwrap_or_default();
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
    )?;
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
        ThinkingMode::Enabled { .. } | ThinkingMode::Adaptive => {}
    }
    Ok(())
}

fn set_tools(
    tools: Vec<Tool>,
    choice: Option<ToolChoice>,
    fields: &mut Fields,
) -> Result<(), ApiError> {
    for (index, tool) in tools.iter().enumerate() {
        if !tool.input_examples.is_empty() {
            return Err(ApiError::reject_unsupported(format!(
                "`tools[{index}].input_examples` is not supported"
            )));
        }
        fields
            .tools
            .get_or_insert_default()
            .push(wrap_function(json!(tool)));
    }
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
    Ok(())
}

pub(in crate::parsing) fn convert_messages(
    system: Value,
    mut messages: Value,
    fields: &mut Fields,
) -> Result<(), ApiError> {
    let mut turns = Vec::from_iter(convert_system_prompt("system", system)?);
    for (index, message) in messages.as_array_mut().into_iter().flatten().enumerate() {
        let SourceMessage { role, content } =
            deserialize_value(format_args!("messages[{index}]"), message.take())?;
        let path = format!("messages[{index}].content");
        match role {
            Role::System => turns.extend(convert_system_prompt(&path, content)?),
            _ => append_message(&mut turns, role, &path, content)?,
        }
    }
    if turns.last().is_some_and(Turn::is_continuable) {
        fields.continue_final_message.get_or_insert(true);
    }
    fields.messages = Some(turns.into_iter().map(Turn::into_message).collect());
    Ok(())
}

fn convert_system_prompt(path: &str, content: Value) -> Result<Option<Turn>, ApiError> {
    let mut texts = read_texts(path, content)?;
    texts.retain_mut(|text| strip_billing_header(text) && !text.is_empty());
    let text = texts.into_iter().reduce(|joined, text| joined + &text);
    Ok(text.map(|text| Turn::new(Role::System, vec![text.into()])))
}

/// Each tool result becomes a message of its own, before the rest of the blocks.
fn append_message(
    turns: &mut Vec<Turn>,
    role: Role,
    path: &str,
    content: Value,
) -> Result<(), ApiError> {
    let mut turn = Turn::new(role, Vec::new());
    let blocks = deserialize_list(path, content, |text| Block::Text { text })?;
    for (index, block) in blocks.into_iter().enumerate() {
        let reject_block = |cause| {
            Err(ApiError::reject_unsupported(format!(
                "`{path}[{index}]` {cause}"
            )))
        };
        match (block, role) {
            (Block::Text { text }, _) => turn.parts.push(text.into()),
            (Block::Document { citations, .. }, _) if citations["enabled"] == true => {
                return reject_block("enables `citations`, which are not supported");
            }
            (
                Block::Document {
                    source,
                    title,
                    context,
                    ..
                },
                _,
            ) => {
                let DocumentSource::Text { data } = source;
                let texts = [title, context, Some(data)].into_iter().flatten();
                turn.parts.extend(texts.map(Value::from));
            }
            (Block::Thinking { thinking }, Role::Assistant) => {
                turn.reasoning.get_or_insert_default().push_str(&thinking)
            }
            (Block::RedactedThinking, Role::Assistant) => {}
            (Block::ToolUse { id, name, input }, Role::Assistant) => {
                turn.add_tool_call(id, name, input.into())
            }
            (
                Block::ToolResult {
                    tool_use_id,
                    content,
                },
                Role::User,
            ) => {
                let text = read_texts(&format!("{path}[{index}].content"), content)?.join("\n");
                turns.push(Turn::from_tool_result(tool_use_id, vec![text.into()]));
            }
            _ => return reject_block("has a `type` that its message's `role` does not allow"),
        }
    }
    if turn.is_assistant() || !turn.parts.is_empty() {
        turns.push(turn);
    }
    Ok(())
}

fn read_texts(path: &str, content: Value) -> Result<Vec<String>, ApiError> {
    let blocks = deserialize_list(path, content, |text| TextBlock::Text { text })?;
    Ok(blocks
        .into_iter()
        .map(|TextBlock::Text { text }| text)
        .collect())
}
