//! Renders a conversation as one text, the way `transformers` does.

use anyhow::Context;
use minijinja::syntax::SyntaxConfig;
use minijinja::value::Serde;
use minijinja::{Environment, Error, ErrorKind, context};
use serde_json::Value;

use super::files::TokenizerFiles;
use crate::error::ApiError;
use crate::parsing::Conversation;

const TEMPLATE_NAME: &str = "chat_template";
const SPECIAL_TOKEN_NAMES: [&str; 4] = ["bos_token", "eos_token", "unk_token", "pad_token"];

/// ChatML, for a tokenizer that has no template.
const DEFAULT_TEMPLATE: &str = "\
{% if tools %}<|im_start|>tools\n{{ tools | tojson }}<|im_end|>\n{% endif %}\
{% for message in messages %}\
<|im_start|>{{ message.role }}\n{{ message.content }}\
{% if message.tool_calls %}{{ message.tool_calls | tojson }}{% endif %}<|im_end|>\n\
{% endfor %}\
{% if add_generation_prompt %}<|im_start|>assistant\n{% endif %}";

pub(crate) struct ChatTemplate {
    environment: Environment<'static>,
}

impl ChatTemplate {
    pub(super) fn new(files: &TokenizerFiles) -> anyhow::Result<Self> {
        let config: Value = serde_json::from_str(files.config.as_deref().unwrap_or("{}"))
            .context("tokenizer_config.json is not valid JSON")?;
        let mut environment = Environment::new();
        environment.set_syntax(
            SyntaxConfig::builder()
                .trim_blocks(true)
                .lstrip_blocks(true)
                .build()?,
        );
        environment
            .set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
        environment.add_function("raise_exception", |message: String| {
            Err::<String, _>(Error::new(ErrorKind::InvalidOperation, message))
        });
        for name in SPECIAL_TOKEN_NAMES {
            // A token is a string, or an object with its matching options.
            if let Some(token) = config[name].as_str().or(config[name]["content"].as_str()) {
                environment.add_global(name, token.to_owned());
            }
        }
        let source = files
            .chat_template
            .as_deref()
            .or(find_template(&config["chat_template"]));
        environment
            .add_template_owned(TEMPLATE_NAME, source.unwrap_or(DEFAULT_TEMPLATE).to_owned())
            .context("the chat template is not valid")?;
        Ok(Self { environment })
    }

    pub fn render(&self, conversation: Conversation) -> Result<String, ApiError> {
        let variables = context! {
            messages => Serde(&conversation.messages),
            tools => Serde(&conversation.tools),
            add_generation_prompt => conversation.add_generation_prompt,
        };
        drop(conversation);
        let template = self.environment.get_template(TEMPLATE_NAME);
        template
            .and_then(|template| template.render(variables))
            .map_err(|error| {
                ApiError::reject_value(format!("the chat template rejects `messages`: {error}"))
            })
    }
}

/// `field` is a template, or a list of named ones.
fn find_template(field: &Value) -> Option<&str> {
    match field {
        Value::Array(entries) => {
            entries.iter().find(|entry| entry["name"] == "default")?["template"].as_str()
        }
        _ => field.as_str(),
    }
}
