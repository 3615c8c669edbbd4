//! Validates everything that a request asks of its answer.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use kvfleet_config::{ApiConfig, Config};
use kvfleet_model::{EngineKind, ModelConfig};
use kvfleet_protocol::{
    CacheHints, CacheLifetime, CachePolicy, CacheScope, MAX_CHOICE_COUNT, OutputLimits,
    SamplingParameters, ServiceTier, TenantId,
};
use serde::{Deserialize, Serialize};

use super::cache_options::{find_marked_lifetime, get_options_lifetime, parse_cache_policy};
use super::engine_fields::needs_engine_format;
use super::fields::{Fields, StopStrings};
use crate::api::{Api, Operation};
use crate::error::ApiError;
use crate::storage::{ResponseId, StoredInput};
use crate::tokenizer::TextOptions;

/// Each stop string is compared at every byte of an answer.
const MAX_STOP_STRING_COUNT: usize = 32;
/// Up to this much of an answer is held back while it could be the start of a stop string.
const MAX_STOP_STRING_BYTES: usize = 512;
/// vLLM's GPU runner raises, and its engine exits, on a longer `logit_bias` or `allowed_token_ids`.
const MAX_ENGINE_TOKEN_IDS: usize = 1024;
/// The same for the stop and end-of-sequence tokens of a request with `min_tokens`.
const MAX_ENGINE_STOP_TOKEN_IDS: usize = 128;

/// The options with which another gateway continues a background response.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedOptions {
    text: Arc<TextOptions>,
    priority: i64,
    #[serde(default)]
    pub service_tier: ServiceTier,
    salt: u64,
    cache_policy: CachePolicy,
    is_prewarm: bool,
    is_engine_formatted: bool,
    echoed_fields: Arc<str>,
    primary_eos_token_id: Option<u32>,
}

impl SavedOptions {
    pub fn restore_options(&self) -> RequestOptions {
        RequestOptions {
            api: Api::Responses,
            choice_count: 1,
            is_streaming: true,
            is_background: true,
            text: self.text.clone(),
            priority: self.priority,
            service_tier: self.service_tier,
            salt: self.salt,
            cache_policy: self.cache_policy,
            is_prewarm: self.is_prewarm,
            is_engine_formatted: self.is_engine_formatted,
            echoed_fields: self.echoed_fields.clone(),
            primary_eos_token_id: self.primary_eos_token_id,
            ..RequestOptions::default()
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct RequestOptions {
    /// As requested. See [`Self::get_limits`].
    limits: OutputLimits,
    /// The field that set `limits.max_tokens`, or `None` for the default.
    max_tokens_field: Option<&'static str>,
    context_limit: u32,
    pub api: Api,
    pub operation: Operation,
    pub choice_count: u32,
    pub text: Arc<TextOptions>,
    pub sampling: SamplingParameters,
    /// The number of tokens at the end of the prompt that an earlier request generated.
    pub continued_tokens: u32,
    pub priority: i64,
    pub service_tier: ServiceTier,
    /// [`CacheScope::salt`].
    salt: u64,
    /// A limit on the cached tokens is 0 until the prompt is tokenized.
    pub cache_policy: CachePolicy,
    /// The longest that the request asks for. Those of a chat's messages count once it is rendered.
    pub(super) lifetime: Option<Duration>,
    /// No token is generated. `limits` allow one, because plans need that.
    pub is_prewarm: bool,
    /// A background response always is, so that any client can stream it later.
    pub is_streaming: bool,
    pub is_background: bool,
    /// It is a background response whose client asked for no stream.
    pub is_polled: bool,
    /// A stream ends with a usage chunk.
    pub includes_usage: bool,
    /// Every chunk of a stream carries the usage so far.
    pub has_continuous_usage: bool,
    pub returns_token_ids: bool,
    /// The engine applies `text`, and sends the fields of the answer with its tokens.
    pub is_engine_formatted: bool,
    /// What the engine needs for that, once the body's long strings are decoded.
    pub answer_format: Option<String>,
    /// The JSON object of the fields that the response repeats, from the same time on.
    pub echoed_fields: Arc<str>,
    /// Present from then on if the response is stored.
    pub stored_input: Option<Arc<StoredInput>>,
    /// The body of a background response without its `input`, for as long as `stored_input`.
    pub request_fields: Option<Arc<str>>,
    pub previous_id: Option<ResponseId>,
    /// The role of a chat's last message, if the answer continues it instead of being the assistant's.
    pub continued_role: Option<String>,
    /// [`ApiConfig::primary_eos_token_id`], unless the request ignores it.
    pub primary_eos_token_id: Option<u32>,
}

impl RequestOptions {
    /// Returns the memory of the lists and the answer format, which last as long as the request. Each
    /// choice has a copy of what engines need.
    pub fn count_list_bytes(&self) -> usize {
        let (text, sampling) = (&self.text, &self.sampling);
        let engine_bytes = size_of_val(&*sampling.stop_token_ids)
            + size_of_val(&*sampling.allowed_token_ids)
            + size_of_val(&*sampling.logit_bias)
            + self.answer_format.as_ref().map_or(0, String::len);
        size_of_val(&*text.stop_token_ids)
            + text.stop_strings.iter().map(String::len).sum::<usize>()
            + engine_bytes * (self.choice_count as usize + 1)
    }

    pub(super) fn new(
        fields: &mut Fields,
        api: Api,
        operation: Operation,
        config: &Config,
        context_limit: u32,
        last_prompt_ids: &[u32],
    ) -> Result<Self, ApiError> {
        let (max_tokens_field, max_tokens) = match (fields.max_completion_tokens, fields.max_tokens)
        {
            (Some(max_tokens), _) => (Some("max_completion_tokens"), max_tokens),
            (None, Some(max_tokens)) => (Some("max_tokens"), max_tokens),
            (None, None) if api == Api::Completions => (None, 16),
            (None, None) => (None, config.api.default_max_tokens.map_or(2048, u32::from)),
        };
        let max_tokens = max_tokens.min(config.api.max_tokens_limit.map_or(u32::MAX, u32::from));
        let (field, min_tokens) = (
            max_tokens_field.unwrap_or("max_tokens"),
            fields.min_tokens.unwrap_or(0),
        );
        if min_tokens > max_tokens {
            return Err(ApiError::reject_value(format!(
                "`min_tokens` is {min_tokens}, but must be at most `{field}`, which is {max_tokens}"
            )));
        }
        let choice_count = fields.n.unwrap_or(1);
        if !(1..=MAX_CHOICE_COUNT).contains(&choice_count) {
            return Err(ApiError::reject_value(format!(
                "`n` is {choice_count}, but must be from 1 to {MAX_CHOICE_COUNT}"
            )));
        }
        // Text may have other tokens than those that were generated.
        if fields.continued_tokens > Some(0) && last_prompt_ids.is_empty() {
            return Err(ApiError::reject_value(
                "`continued_tokens` needs a `prompt` of token ids",
            ));
        }
        let stream_options = fields.stream_options.take().unwrap_or_default();
        let includes_usage = stream_options.include_usage == Some(true);
        let text = TextOptions {
            waits_for_complete_text: config.model.engine != EngineKind::Simulated,
            last_prompt_ids: last_prompt_ids.into(),
            ..validate_text_options(fields, &config.api)?
        };
        let cache_options = fields.prompt_cache_options.as_ref();
        let prewarm = cache_options.and_then(|options| options.get("prewarm"));
        let is_prewarm = max_tokens == 0 || prewarm.is_some_and(|value| value == true);
        let lifetime = find_marked_lifetime(&mut std::iter::once(&fields.other_fields))?
            .max(fields.marked_lifetime)
            .max(get_options_lifetime(cache_options));
        let mut options = Self {
            limits: OutputLimits {
                max_tokens,
                min_tokens,
                ignore_eos: fields.ignore_eos == Some(true),
            },
            max_tokens_field,
            context_limit,
            salt: CacheScope::hash_salt(fields.cache_salt.as_deref()),
            cache_policy: parse_cache_policy(
                fields.prompt_cache_retention.as_deref(),
                fields.prompt_cache_options.as_ref(),
            )?,
            lifetime,
            is_prewarm,
            api,
            operation,
            choice_count,
            sampling: validate_sampling(fields, &text.stop_token_ids, config)?,
            is_engine_formatted: needs_engine_format(fields, api, config)? && !is_prewarm,
            answer_format: None,
            echoed_fields: Arc::default(),
            request_fields: None,
            stored_input: None,
            previous_id: None,
            continued_role: None,
            primary_eos_token_id: (config.api.primary_eos_token_id)
                .filter(|_| fields.ignore_eos != Some(true)),
            text: Arc::new(text),
            continued_tokens: fields.continued_tokens.unwrap_or(0),
            priority: fields.priority.unwrap_or(0),
            service_tier: fields.service_tier.unwrap_or_default(),
            is_streaming: fields.stream == Some(true) || fields.is_background,
            is_background: fields.is_background,
            is_polled: fields.is_background && fields.stream != Some(true),
            includes_usage,
            has_continuous_usage: includes_usage
                && stream_options.continuous_usage_stats == Some(true),
            returns_token_ids: fields.return_token_ids == Some(true),
        };
        if is_prewarm {
            (options.limits.max_tokens, options.limits.min_tokens) = (1, 0);
        }
        if operation != Operation::Generate {
            // A client seldom gives its `cache_salt` here, so a deletion would miss the cached ids.
            options.cache_policy.max_cached_tokens = Some(0);
            options.max_tokens_field = None;
            options.returns_token_ids = operation == Operation::Tokenize;
        }
        options.check_prompt_length(1, false)?;
        Ok(options)
    }

    pub fn to_saved(&self) -> SavedOptions {
        SavedOptions {
            text: self.text.clone(),
            priority: self.priority,
            service_tier: self.service_tier,
            salt: self.salt,
            cache_policy: self.cache_policy,
            is_prewarm: self.is_prewarm,
            is_engine_formatted: self.is_engine_formatted,
            echoed_fields: self.echoed_fields.clone(),
            primary_eos_token_id: self.primary_eos_token_id,
        }
    }

    pub fn has_event_ids(&self) -> bool {
        self.is_streaming && matches!(self.api, Api::Completions | Api::Chat)
    }

    pub fn get_prompt_field(&self) -> &'static str {
        match self.api {
            Api::Completions => "prompt",
            _ => "messages",
        }
    }

    /// `prompt_tokens` and `cache_policy` must be final.
    pub fn get_cache_hints(&self, prompt_tokens: u32, block_tokens: u32) -> CacheHints {
        let block_count =
            self.cache_policy.max_cached_tokens.unwrap_or(prompt_tokens) / block_tokens;
        CacheHints {
            lifetime: (self.lifetime).map(|duration| CacheLifetime {
                block_count,
                duration,
            }),
            is_prewarm: self.is_prewarm,
            is_flex: false,
        }
    }

    pub fn get_scope(&self, tenant: &str) -> CacheScope {
        CacheScope {
            tenant: TenantId::from_name(tenant),
            salt: self.salt,
        }
    }

    /// Returns the token count that the answer needs, and the field that sets it.
    fn get_reserved_tokens(&self) -> (u32, &'static str) {
        match (self.max_tokens_field, self.limits.min_tokens) {
            (Some(field), _) => (self.limits.max_tokens, field),
            (None, 0) => (1, "max_tokens"),
            (None, min_tokens) => (min_tokens, "min_tokens"),
        }
    }

    pub fn get_max_prompt_tokens(&self) -> usize {
        self.context_limit
            .saturating_sub(self.get_reserved_tokens().0) as usize
    }

    /// Without `is_exact`, the prompt has at least `token_count` tokens.
    pub fn check_prompt_length(&self, token_count: usize, is_exact: bool) -> Result<(), ApiError> {
        if token_count <= self.get_max_prompt_tokens() {
            return Ok(());
        }
        let (reserved_tokens, field) = self.get_reserved_tokens();
        Err(ApiError::reject_context(
            self.context_limit,
            format!(
                "`{}` has {}{token_count} tokens and `{field}` needs {reserved_tokens} more",
                self.get_prompt_field(),
                if is_exact { "" } else { "at least " },
            ),
        ))
    }

    /// A default `max_tokens` shrinks to the rest of the context. `prompt_tokens` must be valid.
    pub fn get_limits(&self, prompt_tokens: u32) -> OutputLimits {
        OutputLimits {
            max_tokens: self
                .limits
                .max_tokens
                .min(self.context_limit - prompt_tokens),
            ..self.limits
        }
    }
}

fn validate_text_options(fields: &mut Fields, config: &ApiConfig) -> Result<TextOptions, ApiError> {
    let mut stop_strings = match fields.stop.take() {
        Some(StopStrings::One(stop)) => vec![stop],
        Some(StopStrings::Many(stop_strings)) => stop_strings,
        None => Vec::new(),
    };
    stop_strings.retain(|stop| !stop.is_empty());
    if stop_strings.len() > MAX_STOP_STRING_COUNT
        || stop_strings
            .iter()
            .any(|stop| stop.len() > MAX_STOP_STRING_BYTES)
    {
        return Err(ApiError::reject_value(format!(
            "`stop` must have at most {MAX_STOP_STRING_COUNT} strings of at most {MAX_STOP_STRING_BYTES} bytes"
        )));
    }
    let mut stop_token_ids = fields.stop_token_ids.take().unwrap_or_default();
    stop_token_ids.sort_unstable();
    stop_token_ids.dedup();
    stop_token_ids.shrink_to_fit();
    Ok(TextOptions {
        stop_strings,
        stop_token_ids,
        min_tokens: fields.min_tokens.unwrap_or(0),
        includes_stop_text: fields.include_stop_str_in_output == Some(true),
        skips_special_tokens: fields
            .skip_special_tokens
            .unwrap_or(config.skip_special_tokens),
        ..TextOptions::default()
    })
}

/// The ranges are vLLM's, so that an engine rejects none of them after admission.
fn validate_sampling(
    fields: &mut Fields,
    stop_token_ids: &[u32],
    config: &Config,
) -> Result<SamplingParameters, ApiError> {
    let model = &config.model;
    let check_range =
        |field, value: Option<f32>, range: RangeInclusive<f32>, requirement| match value {
            Some(value) if !range.contains(&value) => Err(ApiError::reject_value(format!(
                "`{field}` is {value}, but must be {requirement}"
            ))),
            _ => Ok(value),
        };
    let top_k = fields.top_k.map(|top_k| match top_k {
        ..-1 => Err(ApiError::reject_value(format!(
            "`top_k` is {top_k}, but must be at least -1"
        ))),
        _ => Ok(top_k.clamp(0, model.vocab_size.into()) as u32),
    });
    let logit_bias = fields.logit_bias.take().unwrap_or_default();
    for &bias in logit_bias.values() {
        check_range("logit_bias", Some(bias), -100.0..=100.0, "from -100 to 100")?;
    }
    let allowed_token_ids = fields.allowed_token_ids.take().unwrap_or_default();
    let biased_ids: Vec<_> = logit_bias.keys().copied().collect();
    for (field, ids) in [
        ("logit_bias", &biased_ids),
        ("allowed_token_ids", &allowed_token_ids),
    ] {
        if model.engine == EngineKind::Simulated && !ids.is_empty() {
            return Err(ApiError::reject_unsupported(format!(
                "`{field}` must be empty or omitted: the simulated engine has no logits"
            )));
        }
        check_id_count(field, ids, MAX_ENGINE_TOKEN_IDS, "")?;
        check_token_ids(field, ids, model)?;
    }
    if model.engine != EngineKind::Simulated && fields.min_tokens > Some(0) {
        let max_count = MAX_ENGINE_STOP_TOKEN_IDS.saturating_sub(config.api.eos_token_ids.len());
        check_id_count(
            "stop_token_ids",
            stop_token_ids,
            max_count,
            " with `min_tokens`",
        )?;
    }
    check_token_ids("stop_token_ids", stop_token_ids, model)?;
    let positive_range = |max| f32::MIN_POSITIVE..=max;
    Ok(SamplingParameters {
        temperature: check_range("temperature", fields.temperature, 0.0..=2.0, "from 0 to 2")?,
        top_p: check_range(
            "top_p",
            fields.top_p,
            positive_range(1.0),
            "above 0 and at most 1",
        )?,
        top_k: top_k.transpose()?,
        min_p: check_range("min_p", fields.min_p, 0.0..=1.0, "from 0 to 1")?,
        // In vLLM, -1 means no seed. The later choices would otherwise get the seeds from 0.
        seed: fields.seed.filter(|&seed| seed != -1),
        presence_penalty: check_range(
            "presence_penalty",
            fields.presence_penalty,
            -2.0..=2.0,
            "from -2 to 2",
        )?,
        frequency_penalty: check_range(
            "frequency_penalty",
            fields.frequency_penalty,
            -2.0..=2.0,
            "from -2 to 2",
        )?,
        repetition_penalty: check_range(
            "repetition_penalty",
            fields.repetition_penalty,
            positive_range(f32::MAX),
            "above 0",
        )?,
        logit_bias: logit_bias.into_iter().collect(),
        allowed_token_ids,
        stop_token_ids: stop_token_ids.to_vec(),
    })
}

fn check_id_count(
    field: &str,
    ids: &[u32],
    max_count: usize,
    condition: &str,
) -> Result<(), ApiError> {
    match ids.len() {
        count if count > max_count => Err(ApiError::reject_value(format!(
            "`{field}` has {count} token ids, but must have at most {max_count}{condition}"
        ))),
        _ => Ok(()),
    }
}

/// The simulated engine takes any id.
pub(crate) fn check_token_ids(
    field: &str,
    ids: &[u32],
    model: &ModelConfig,
) -> Result<(), ApiError> {
    match ids.iter().find(|&&id| id >= model.vocab_size) {
        Some(id) if model.engine != EngineKind::Simulated => Err(ApiError::reject_value(format!(
            "`{field}` has the token id {id}, but ids must be below the vocabulary size of {}",
            model.vocab_size
        ))),
        _ => Ok(()),
    }
}
