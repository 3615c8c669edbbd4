//! The CPU work between a request's last byte and its submission: parsing, tokenizing and hashing.
//! It advances in steps, so that short ones can run on the thread that read the body, and tenants
//! can take turns at the others.

use std::ops::ControlFlow;
use std::sync::Arc;

use kvfleet_config::Config;
use kvfleet_model::{EngineKind, derive_namespace};
use kvfleet_protocol::{CachePolicy, Chain, EngineInput, Namespace, OutputLimits, Prompt};
use serde_json::Value;

use crate::api::{Api, Operation};
use crate::clock::LocalTime;
use crate::error::ApiError;
use crate::json::write_token_ids;
use crate::parsing::{
    BodyScanner, ParsedRequest, PromptInput, RequestOptions, ScannedBody, check_token_ids,
    parse_request, reject_empty,
};
use crate::requests::Resumption;
use crate::storage::ResponseId;
use crate::tokenizer::{
    ChatContext, TYPICAL_BYTES_PER_TOKEN, TextInput, TextKind, TextPrompt, Tokenizer,
};

/// An HTTP thread parses this much JSON in under 0.5 ms.
const SHORT_STRUCTURE_BYTES: usize = 64 << 10;
/// An HTTP thread decodes, renders and looks up this much text in about 1 ms.
const SHORT_TEXT_BYTES: usize = 512 << 10;
/// One step tokenizes this much text, unless a segment is longer. Prose takes 0.4 ms.
const STEP_BYTES: usize = 40 << 10;
/// The most text that an HTTP thread tokenizes on a busy gateway, where it must stay free to refuse.
const BUSY_UNCACHED_TEXT_BYTES: usize = 1 << 10;
/// Tokenizing a longer segment takes over 25 MB, and up to a second without interruption.
const LONG_SEGMENT_BYTES: usize = 1 << 20;
/// Decoding and rendering a larger body takes tens of megabytes.
const LONG_BODY_BYTES: usize = 4 << 20;

/// What is known of a request whose prompt is not hashed yet.
#[derive(Clone)]
pub(crate) struct Estimate {
    pub options: Arc<RequestOptions>,
    /// At least 1, and within the context limit.
    pub prompt_tokens: u32,
    /// Keys that texts with a common prefix share. Empty until the text is sampled.
    pub chain: Chain,
    pub cache_policy: CachePolicy,
    /// The request waits for the store of responses.
    pub needs_history: bool,
}

pub(crate) struct PreparedRequest {
    pub options: Arc<RequestOptions>,
    pub limits: OutputLimits,
    pub prompt: Arc<Prompt>,
    /// The JSON array of a text prompt's ids, if the client asked for them.
    pub prompt_token_ids: Option<Vec<u8>>,
}

impl PreparedRequest {
    pub fn to_estimate(&self, block_tokens: u32) -> Estimate {
        Estimate {
            options: self.options.clone(),
            prompt_tokens: self.prompt.get_token_count(block_tokens),
            chain: self.prompt.chain.clone(),
            cache_policy: self.prompt.cache_policy,
            needs_history: false,
        }
    }
}

/// The next piece of work on a request.
pub(crate) enum Stage {
    /// Parse and validate everything but the long strings.
    Parse(ScannedBody),
    /// Decode the long strings, render a chat and look up the text in the tokenizer's cache. A stored
    /// history must be loaded first.
    Render(Box<ParsedRequest>),
    /// Render a chat again, with more fuel.
    RenderChat(Box<PendingText>, ChatContext),
    Tokenize(Arc<RequestOptions>, TextPrompt),
}

/// What a request needs, besides its text, to be tokenized.
pub(crate) struct PendingText {
    options: Arc<RequestOptions>,
    namespace: Namespace,
    adds_special_tokens: bool,
    body_bytes: usize,
}

impl Stage {
    /// Returns whether to run the next step on the HTTP thread.
    pub fn is_short(&self, is_busy: bool) -> bool {
        let max_uncached_bytes = match is_busy {
            true => BUSY_UNCACHED_TEXT_BYTES,
            false => STEP_BYTES,
        };
        match self {
            Self::Parse(body) => body.get_structure_bytes() <= SHORT_STRUCTURE_BYTES,
            Self::Render(request) => {
                (request.options.api == Api::Completions
                    && request.body.token_ids.is_some()
                    && request.body.get_text_bytes() == 0)
                    || (request.body.get_structure_bytes() <= SHORT_STRUCTURE_BYTES
                        && request.body.get_text_bytes() <= SHORT_TEXT_BYTES
                        && request.get_unloaded_response().is_none())
            }
            Self::RenderChat(..) => false,
            // Writing the ids as JSON takes about as long as tokenizing.
            Self::Tokenize(options, text) if options.returns_token_ids => {
                text.get_total_bytes() <= max_uncached_bytes
            }
            Self::Tokenize(_, text) => text.get_remaining_bytes() <= max_uncached_bytes,
        }
    }

    /// Returns the response whose history the next step needs.
    pub fn get_unloaded_response(&self) -> Option<ResponseId> {
        match self {
            Self::Render(request) => request.get_unloaded_response(),
            _ => None,
        }
    }

    pub fn is_long(&self) -> bool {
        match self {
            Self::Parse(_) => false,
            Self::Render(request) => request.get_total_bytes() > LONG_BODY_BYTES,
            Self::RenderChat(text, context) => {
                text.body_bytes > LONG_BODY_BYTES || context.is_long()
            }
            Self::Tokenize(_, text) if needs_sampling(text) => {
                text.get_total_bytes() > LONG_BODY_BYTES
            }
            Self::Tokenize(_, text) => text.get_next_segment().len() > LONG_SEGMENT_BYTES,
        }
    }

    /// Returns whether the next step is quick and improves the estimate. Until a text is
    /// sampled, its estimate can be a third of its length.
    pub fn is_urgent(&self) -> bool {
        !self.is_long()
            && match self {
                Self::Parse(_) | Self::Render(_) => true,
                Self::RenderChat(..) => false,
                Self::Tokenize(_, text) => text.estimate.is_none(),
            }
    }

    /// Returns whether a quick step will give the estimate its keys, or finish the prompt.
    pub fn is_estimate_provisional(&self) -> bool {
        self.is_urgent() && self.get_unloaded_response().is_none()
    }

    pub fn get_remaining_bytes(&self) -> usize {
        match self {
            Self::Parse(body) => body.get_total_bytes(),
            Self::Render(request) => request.get_total_bytes(),
            Self::RenderChat(text, _) => text.body_bytes,
            Self::Tokenize(_, text) => text.get_remaining_bytes(),
        }
    }

    /// Returns `None` until the options are parsed.
    pub fn get_estimate(&self) -> Option<Estimate> {
        let typical_tokens = self.get_remaining_bytes() / TYPICAL_BYTES_PER_TOKEN;
        let mut chain = Chain::default();
        let (options, token_count) = match self {
            Self::Parse(_) => return None,
            Self::Render(request) => (&request.options, request.estimate_token_count()),
            Self::RenderChat(text, _) => (&text.options, typical_tokens),
            Self::Tokenize(options, text) => match &text.estimate {
                Some(estimate) => {
                    chain = estimate.chain.clone();
                    (options, estimate.token_count)
                }
                None => (
                    options,
                    text.extrapolate_id_count().unwrap_or(typical_tokens),
                ),
            },
        };
        let prompt_tokens = token_count.clamp(1, options.get_max_prompt_tokens()) as u32;
        let mut cache_policy = options.cache_policy;
        if let Self::Tokenize(_, text) = self {
            cache_policy.max_cached_tokens = text
                .get_cacheable_share()
                .map(|share| (share * f64::from(prompt_tokens)) as u32);
        }
        Some(Estimate {
            options: options.clone(),
            prompt_tokens,
            cache_policy,
            needs_history: self.get_unloaded_response().is_some(),
            chain,
        })
    }
}

/// A text that one step finishes needs no estimate.
fn needs_sampling(text: &TextPrompt) -> bool {
    text.estimate.is_none() && text.get_remaining_bytes() > STEP_BYTES
}

type Step = Result<ControlFlow<PreparedRequest, Stage>, ApiError>;

pub(crate) struct Preparer<'a> {
    pub api: Api,
    pub operation: Operation,
    pub tenant: &'a str,
    pub config: &'a Config,
    /// `config.model` is a LoRA adapter.
    pub is_adapter: bool,
    /// The most tokens in a prompt and its answer.
    pub context_limit: u32,
    pub tokenizer: &'a Tokenizer,
    /// See [`TextPrompt::deletion_batch_count`].
    pub deletion_batch_count: u64,
    pub resumption: Option<Resumption>,
    pub template_time: LocalTime,
}

impl Preparer<'_> {
    pub fn run_step(&self, stage: Stage) -> Step {
        match stage {
            Stage::Parse(mut body) => {
                if let Some(token_ids) = &mut body.token_ids {
                    token_ids.adapt_to_model(&self.config.model, &self.tokenizer.decoder);
                }
                let request = parse_request(
                    body,
                    self.api,
                    self.operation,
                    self.config,
                    self.context_limit,
                )?;
                Ok(ControlFlow::Continue(Stage::Render(Box::new(request))))
            }
            Stage::Render(request) => self.render_prompt(*request),
            Stage::RenderChat(pending, context) => self.render_chat(*pending, context),
            Stage::Tokenize(options, text) => self.tokenize_text(options, text),
        }
    }

    fn render_prompt(&self, request: ParsedRequest) -> Step {
        let namespace = derive_namespace(&self.config.model, self.tenant, request.get_cache_salt());
        let adds_special_tokens = request.adds_special_tokens();
        let body_bytes = request.get_total_bytes();
        let (options, input) = request.into_input(self.config)?;
        let pending = PendingText {
            options,
            namespace,
            adds_special_tokens,
            body_bytes,
        };
        match input {
            PromptInput::TokenIds(token_ids) => {
                let prompt = token_ids.hasher.into_prompt(namespace);
                self.finish_request(pending.options, prompt, || token_ids.ids, None)
            }
            PromptInput::Text(text) => self.start_tokenizing(pending, text, TextKind::Raw, 0),
            PromptInput::Chat(conversation) => {
                let context =
                    (self.tokenizer).build_chat_context(conversation, self.template_time)?;
                self.render_chat(pending, context)
            }
        }
    }

    fn render_chat(&self, pending: PendingText, mut context: ChatContext) -> Step {
        match self.tokenizer.render_chat(&mut context)? {
            Some(chat) => {
                self.start_tokenizing(pending, chat.text, TextKind::Chat, chat.breakpoint_bytes)
            }
            None => Ok(ControlFlow::Continue(Stage::RenderChat(
                pending.into(),
                context,
            ))),
        }
    }

    fn start_tokenizing(
        &self,
        pending: PendingText,
        text: String,
        kind: TextKind,
        breakpoint_bytes: usize,
    ) -> Step {
        let PendingText {
            options,
            namespace,
            adds_special_tokens,
            ..
        } = pending;
        let builder = &self.tokenizer.prompt_builder;
        let input = TextInput {
            max_cached_bytes: options
                .cache_policy
                .max_cached_tokens
                .map(|_| breakpoint_bytes),
            ..TextInput::new(text, kind, adds_special_tokens)
        };
        let scope = options.get_scope(self.tenant);
        let mut text = builder.start_prompt(input, namespace, scope);
        text.deletion_batch_count = (self.resumption)
            .map_or(self.deletion_batch_count, |resumption| {
                builder.count_excluded_batches(scope, resumption)
            });
        self.continue_tokenizing(options, text)
    }

    fn continue_tokenizing(&self, options: Arc<RequestOptions>, text: TextPrompt) -> Step {
        let mut min_tokens = text.get_id_count();
        let remaining_tokens = options.get_max_prompt_tokens().saturating_sub(min_tokens);
        // Shorter segments end the work soon enough by themselves.
        if text.get_next_segment().len() > STEP_BYTES.max(remaining_tokens) {
            min_tokens += self
                .tokenizer
                .count_min_tokens(text.get_next_segment(), remaining_tokens);
        }
        options.check_prompt_length(min_tokens, false)?;
        Ok(ControlFlow::Continue(Stage::Tokenize(options, text)))
    }

    fn tokenize_text(&self, mut options: Arc<RequestOptions>, mut text: TextPrompt) -> Step {
        if needs_sampling(&text) {
            (self.tokenizer.prompt_builder)
                .estimate_prompt(&mut text, options.get_max_prompt_tokens());
            return Ok(ControlFlow::Continue(Stage::Tokenize(options, text)));
        }
        let Some(prompt) = self
            .tokenizer
            .prompt_builder
            .advance_prompt(&mut text, STEP_BYTES)?
        else {
            return self.continue_tokenizing(options, text);
        };
        let prompt_token_ids = options.returns_token_ids.then(|| {
            let mut json = Vec::with_capacity(text.get_id_count() * 6);
            write_token_ids(text.get_token_ids(), &mut json);
            json
        });
        self.set_text_context(&mut options, text.get_token_ids());
        Arc::make_mut(&mut options).cache_policy.max_cached_tokens = text.get_max_cached_tokens();
        self.finish_request(
            options,
            prompt,
            || text.get_token_ids().collect(),
            prompt_token_ids,
        )
    }

    fn set_text_context(
        &self,
        options: &mut Arc<RequestOptions>,
        prompt_ids: impl DoubleEndedIterator<Item = u32>,
    ) {
        Arc::make_mut(&mut Arc::make_mut(options).text).last_prompt_ids =
            self.tokenizer.decoder.select_context(prompt_ids);
    }

    fn finish_request(
        &self,
        mut options: Arc<RequestOptions>,
        mut prompt: Prompt,
        get_token_ids: impl FnOnce() -> Vec<u32>,
        prompt_token_ids: Option<Vec<u8>>,
    ) -> Step {
        let (field, token_count) = (
            options.get_prompt_field(),
            prompt.get_token_count(self.config.model.block_tokens),
        );
        let is_generating = self.operation == Operation::Generate;
        if is_generating && token_count == 0 {
            return Err(reject_empty(field));
        }
        options.check_prompt_length(token_count as usize, true)?;
        if is_generating && options.continued_tokens >= token_count {
            return Err(ApiError::reject_value(format!(
                "`continued_tokens` is {}, but must be below the {token_count} tokens of `{field}`",
                options.continued_tokens
            )));
        }
        prompt.cache_policy = options.cache_policy;
        prompt.cache_hints = options.get_cache_hints(token_count, self.config.model.block_tokens);
        if is_generating && self.config.model.engine != EngineKind::Simulated {
            let token_ids = get_token_ids();
            check_token_ids(field, &token_ids, &self.config.model)?;
            self.set_text_context(&mut options, token_ids.iter().copied());
            prompt.engine_input = Some(Box::new(EngineInput {
                token_ids,
                prompt_token_count: token_count - options.continued_tokens,
                sampling: options.sampling.clone(),
                answer_format: options.answer_format.clone(),
                adapter: self.is_adapter.then(|| self.config.model.name.clone()),
            }));
        }
        Ok(ControlFlow::Break(PreparedRequest {
            limits: options.get_limits(token_count),
            options,
            prompt: Arc::new(prompt),
            prompt_token_ids,
        }))
    }
}

/// Returns the prompt ids that a gateway with `config`, whose engine is real, gives each of `bodies`.
/// Blocks while it loads the tokenizer.
pub fn tokenize_requests(config: &Config, bodies: &[Value]) -> anyhow::Result<Vec<Vec<u32>>> {
    let tokenizer = Tokenizer::load(config)?;
    let tokenize_request = |body| {
        let step = run_steps_while(config, &tokenizer, body, |_| true)
            .map_err(|error| anyhow::anyhow!(error.message))?;
        let input = step
            .break_value()
            .and_then(|request| request.prompt.engine_input.clone());
        Ok(input.unwrap_or_default().token_ids)
    };
    bodies.iter().map(tokenize_request).collect()
}

/// Runs the steps of `body` while `is_running` accepts them.
pub(crate) fn run_steps_while(
    config: &Config,
    tokenizer: &Tokenizer,
    body: &Value,
    is_running: impl Fn(&Stage) -> bool,
) -> Step {
    let preparer = Preparer {
        is_adapter: false,
        template_time: LocalTime::get_current(),
        deletion_batch_count: tokenizer.prompt_builder.count_deletion_batches(),
        resumption: None,
        api: if body["prompt"].is_null() {
            Api::Chat
        } else {
            Api::Completions
        },
        operation: Operation::Generate,
        tenant: "",
        config,
        context_limit: config.model.context_limit,
        tokenizer,
    };
    let mut scanner = BodyScanner::new(&config.model, 0).with_decoder(&tokenizer.decoder);
    scanner.scan_frame(body.to_string().as_bytes())?;
    let mut step = ControlFlow::Continue(Stage::Parse(scanner.finish()));
    loop {
        match step {
            ControlFlow::Continue(stage) if is_running(&stage) => {
                step = preparer.run_step(stage)?
            }
            _ => return Ok(step),
        }
    }
}

#[cfg(test)]
mod tests {
    use kvfleet_model::ModelConfig;
    use serde_json::json;

    use super::*;
    use crate::tokenizer::tests::BUILT_IN;

    fn run_steps(model: &ModelConfig, body: Value, is_running: impl Fn(&Stage) -> bool) -> Step {
        let mut config = Config::default();
        (config.model, config.api.eos_token_ids) = (model.clone(), vec![0]);
        run_steps_while(&config, &BUILT_IN, &body, is_running)
    }

    fn prepare_request(model: &ModelConfig, body: Value) -> Result<PreparedRequest, ApiError> {
        Ok(run_steps(model, body, |_| true)?.break_value().unwrap())
    }

    #[test]
    fn only_uncached_text_leaves_the_http_thread_and_it_leaves_with_an_estimate() {
        let model = ModelConfig::default();
        let run_short_steps = |text: &str, is_busy| {
            let step = run_steps(&model, json!({"prompt": text}), |stage| {
                stage.is_short(is_busy)
            });
            Some(
                step.unwrap()
                    .continue_value()?
                    .get_estimate()
                    .unwrap()
                    .prompt_tokens,
            )
        };
        let document = "some words ".repeat(20_000);
        assert_eq!(run_short_steps(&document, false), Some(55_000));
        assert_eq!(run_short_steps(&document.repeat(10), false), Some(550_012));
        prepare_request(&model, json!({"prompt": document})).unwrap();
        let follow_up = document + &"more ".repeat(1000);
        assert!((40_000..42_000).contains(&run_short_steps(&follow_up, true).unwrap()));
        assert_eq!(run_short_steps(&follow_up, false), None);
    }

    fn estimate_request(body: Value) -> Estimate {
        let step = run_steps(&ModelConfig::default(), body, Stage::is_urgent).unwrap();
        step.continue_value().unwrap().get_estimate().unwrap()
    }

    #[test]
    fn urgent_steps_measure_the_token_density_of_a_text() {
        let model = ModelConfig::default();
        let dense = "缓存调度 and 预填充。\n".repeat(30_000);
        let sparse = " information".repeat(10_000);
        for text in [dense.clone(), sparse + &dense] {
            let body = json!({"prompt": text});
            let actual = estimate_request(body.clone()).prompt_tokens;
            let prompt = prepare_request(&model, body).unwrap().prompt;
            let expected = prompt.get_token_count(model.block_tokens);
            assert!(
                actual.abs_diff(expected) < expected / 20,
                "{actual} for {expected}"
            );
        }
    }

    #[test]
    fn estimates_share_the_keys_of_a_common_prefix_within_a_namespace() {
        let half = "one more line\n".repeat(20_000);
        let get_chain = |middle: &str, question: &str, salt: &str| {
            let text = format!("{half}{middle}{half}{question}");
            estimate_request(json!({"prompt": text, "cache_salt": salt})).chain
        };
        let first = get_chain("a", "Why?", "salt");
        for (other, expected_percent) in [
            (get_chain("a", &"How?".repeat(900), "salt"), 98..=100),
            (get_chain("b", "Why?", "salt"), 48..=51),
            (get_chain("a", "Why?", "other"), 0..=0),
        ] {
            let common_count = first.iter().filter(|key| other.contains(key)).count();
            let percent = (100 * common_count).div_ceil(first.len());
            assert!(expected_percent.contains(&percent), "{percent}");
        }
    }

    #[test]
    fn large_chat_leaves_the_http_thread_despite_unused_token_ids() {
        let message = json!({"role": "user", "content": "a ".repeat(SHORT_TEXT_BYTES)});
        // The scanner takes the first value of a repeated key, and the adapter the last.
        let body = format!(r#"{{"input": [{message}], "prompt": [1], "prompt": null}}"#);
        let config = Config::default();
        let mut scanner = BodyScanner::new(&config.model, 0);
        scanner.scan_frame(body.as_bytes()).unwrap();
        let request = parse_request(
            scanner.finish(),
            Api::Responses,
            Operation::Generate,
            &config,
            1 << 20,
        )
        .unwrap();
        assert!(!Stage::Render(request.into()).is_short(false));
    }

    #[test]
    fn slow_template_leaves_the_http_thread_and_runs_in_long_steps_up_to_a_limit() {
        let mut config = Config::default();
        let template = "{% for a in messages %}{% for b in messages %}\
            {% set text = a.content * 50000 %}{% endfor %}{% endfor %}end";
        config.api.chat_template = Some(template.into());
        let tokenizer = Tokenizer::load(&config).unwrap();
        let run_chat = |message_count, is_running: &dyn Fn(&Stage) -> bool| {
            let messages = vec![json!({"role": "user", "content": "a"}); message_count];
            run_steps_while(
                &config,
                &tokenizer,
                &json!({"messages": messages}),
                is_running,
            )
        };
        assert!(
            run_chat(50, &|stage| stage.is_short(false))
                .unwrap()
                .is_continue()
        );
        assert!(
            run_chat(50, &|stage| !stage.is_long())
                .unwrap()
                .is_continue()
        );
        assert!(run_chat(50, &|_| true).unwrap().is_break());
        let message = run_chat(1000, &|_| true).err().unwrap().message;
        assert!(
            message.contains("too long for the chat template"),
            "{message}"
        );
    }

    #[test]
    fn tool_arguments_have_the_limits_of_a_body() {
        let get_error = |arguments: &str, call_count| {
            let call = json!({"function": {"name": "f", "arguments": arguments}});
            let message = json!({"role": "assistant", "tool_calls": vec![call; call_count]});
            let result = prepare_request(&ModelConfig::default(), json!({"messages": [message]}));
            result.err().map(|error| error.message)
        };
        let many_values = json!({"a": vec![0; 60_000]}).to_string();
        assert_eq!(get_error(&many_values, 1), None);
        assert!(
            get_error(&many_values, 2)
                .unwrap()
                .contains("limit of 100000")
        );
        let nested = format!(r#"{{"a":{}{}}}"#, "[".repeat(64), "]".repeat(64));
        assert!(get_error(&nested, 1).unwrap().contains("`arguments`"));
        let long_string = json!({"a": "\"[,".repeat(110_000)}).to_string();
        assert_eq!(get_error(&long_string, 1), None);
        assert_eq!(get_error(&"[".repeat(1000), 1), None);
    }

    #[test]
    fn real_engine_receives_the_digits_of_a_large_integer_in_a_schema() {
        let mut config = Config::default();
        config.model.engine = EngineKind::Vllm;
        let schema = r#"{"json":{"const":25000000000000000001,"title":":25000000000000000001"}}"#;
        let body = format!(r#"{{"prompt":"a","temperature":-0,"structured_outputs":{schema}}}"#);
        let mut scanner = BodyScanner::new(&config.model, 0);
        scanner.scan_frame(body.as_bytes()).unwrap();
        let request = parse_request(
            scanner.finish(),
            Api::Completions,
            Operation::Generate,
            &config,
            100,
        )
        .unwrap();
        let format = request.into_input(&config).unwrap().0.answer_format.clone();
        assert!(format.as_ref().unwrap().contains(schema), "{format:?}");
    }

    /// The tokens of the built-in template before the first message's text.
    const HEADER_TOKENS: u32 = 9;

    fn build_explicit_chat(document: &str, question: &str) -> Value {
        let parts = json!([
            {"type": "text", "text": document, "prompt_cache_breakpoint": {"mode": "explicit"}},
            {"type": "text", "text": question},
        ]);
        json!({
            "messages": [{"role": "user", "content": parts}],
            "prompt_cache_options": {"mode": "explicit"},
            "prompt_cache_retention": "in_memory",
        })
    }

    #[test]
    fn nothing_after_the_last_breakpoint_is_cached() {
        let config = Config::default();
        let question = " secret".repeat(10_000);
        for word_count in [1, 1636, 1637, 1638, 10_000] {
            let tokenizer = Tokenizer::load(&config).unwrap();
            let body = build_explicit_chat(&" word".repeat(word_count), &question);
            // The second request finds the document in the tokenizer's cache.
            for _ in 0..2 {
                let step = run_steps_while(&config, &tokenizer, &body, |_| true).unwrap();
                let expected = CachePolicy {
                    is_memory_only: true,
                    max_cached_tokens: Some(HEADER_TOKENS + word_count as u32),
                };
                assert_eq!(step.break_value().unwrap().prompt.cache_policy, expected);
            }
            let segment_count = tokenizer.prompt_builder.get_cached_segment_count();
            assert_eq!(segment_count, word_count / 1636, "{word_count}");
        }
    }

    #[test]
    fn text_that_a_template_moves_before_the_breakpoint_is_not_cached() {
        let mut body = build_explicit_chat(&" word".repeat(1000), "Why?");
        let message = json!({"role": "developer", "content": "secret"});
        body["messages"].as_array_mut().unwrap().push(message);
        let prompt = prepare_request(&ModelConfig::default(), body)
            .unwrap()
            .prompt;
        assert_eq!(prompt.cache_policy.max_cached_tokens, Some(HEADER_TOKENS));
    }

    #[test]
    fn nothing_is_cached_if_the_template_drops_the_breakpoint() {
        let mut config = Config::default();
        let template =
            "{% for message in messages %}{{ message.name or message.content }}{% endfor %}";
        config.api.chat_template = Some(template.into());
        let mut body = build_explicit_chat("dropped", "dropped");
        body["messages"][0]["name"] = "secret".into();
        let message = json!({"role": "user", "content": " Why?"});
        body["messages"].as_array_mut().unwrap().push(message);
        let step = run_steps_while(&config, &Tokenizer::load(&config).unwrap(), &body, |_| true);
        let prompt = step.unwrap().break_value().unwrap().prompt;
        assert_eq!(prompt.cache_policy.max_cached_tokens, Some(0));
    }

    #[test]
    fn an_estimate_has_the_cache_policy() {
        let text = " word".repeat(100_000);
        let policy = estimate_request(build_explicit_chat(&text, &text)).cache_policy;
        assert!(policy.is_memory_only);
        assert!((90_000..110_000).contains(&policy.max_cached_tokens.unwrap()));
    }

    #[test]
    fn overlong_word_is_rejected_before_tokenizing() {
        let body = json!({"prompt": "a".repeat(8_000_000)});
        let result = run_steps(&ModelConfig::default(), body, |stage| {
            !matches!(stage, Stage::Tokenize(..))
        });
        assert_eq!(result.err().unwrap().code, "context_length_exceeded");
    }

    #[test]
    fn default_max_tokens_shrinks_to_the_rest_of_the_context() {
        let model = ModelConfig {
            context_limit: 2048,
            ..ModelConfig::default()
        };
        let chat = prepare_request(
            &model,
            json!({"messages": [{"role": "user", "content": "hi"}]}),
        )
        .unwrap();
        assert_eq!(
            chat.limits.max_tokens + chat.prompt.get_token_count(model.block_tokens),
            2048
        );
        let get_max_tokens =
            |body| prepare_request(&model, body).map(|request| request.limits.max_tokens);
        assert_eq!(get_max_tokens(json!({"prompt": vec![1; 2047]})), Ok(1));
        for body in [
            json!({"prompt": vec![1; 2048]}),
            json!({"prompt": vec![1; 2047], "min_tokens": 2}),
            json!({"prompt": vec![1; 2047], "max_tokens": 2}),
            json!({"prompt": "a", "max_tokens": 2048}),
        ] {
            let message = get_max_tokens(body).unwrap_err().message;
            assert!(
                message.contains("maximum context length is 2048"),
                "{message}"
            );
        }
    }

    #[test]
    fn token_lists_that_would_crash_a_real_engine_are_rejected() {
        let model = ModelConfig {
            engine: EngineKind::Vllm,
            ..ModelConfig::default()
        };
        for (field, max_count) in [
            ("logit_bias", 1024),
            ("allowed_token_ids", 1024),
            ("stop_token_ids", 127),
        ] {
            let get_error = |count| {
                let ids: Value = match field {
                    "logit_bias" => (1..=count).map(|id: u32| (id.to_string(), 1)).collect(),
                    _ => (1..=count).collect(),
                };
                prepare_request(&model, json!({"prompt": "a", "min_tokens": 1, field: ids})).err()
            };
            assert_eq!(get_error(max_count), None);
            assert!(get_error(max_count + 1).unwrap().message.contains(field));
        }
    }

    #[test]
    fn real_engine_receives_the_ids_and_the_sampling_parameters() {
        let model = ModelConfig {
            engine: EngineKind::Vllm,
            ..ModelConfig::default()
        };
        for prompt in [json!("Hello, world"), json!([15496, 11, 995])] {
            let body = json!({"prompt": prompt, "temperature": 0.5, "top_k": -1, "logit_bias": {"7": -100}});
            let request = prepare_request(&model, body).unwrap();
            let input = request.prompt.engine_input.as_ref().unwrap();
            assert_eq!(input.token_ids, [15496, 11, 995]);
            let sampling = &input.sampling;
            assert_eq!((sampling.temperature, sampling.top_k), (Some(0.5), Some(0)));
            assert_eq!(sampling.logit_bias, [(7, -100.0)]);
        }
        let error = prepare_request(&model, json!({"prompt": [model.vocab_size]}))
            .err()
            .unwrap();
        assert!(
            error.message.contains("vocabulary size"),
            "{}",
            error.message
        );
    }
}
