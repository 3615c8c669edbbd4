//! Derives a cluster's configuration from a running engine.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use kvfleet_config::{Config, SplitMode};
use kvfleet_model::{EngineKind, ModelConfig};
use serde_json::{Value, json};

use super::server::{EngineDescription, Step, VllmServer};
use crate::engine::vllm::Measurement;
use crate::engine::{EngineProfile, PrefillWork};

/// The measured prompt doubles in length until its new half takes this long.
const MEASUREMENT_TIME: Duration = Duration::from_millis(1500);
const FIRST_MEASURED_TOKENS: u32 = 256;
const MEASURED_STEP_COUNT: u32 = 12;
/// As in the default configuration.
const TIMEOUT_TO_TARGET_RATIO: u32 = 5;
/// The default capacity of a worker's DRAM tier holds at least this many of the longest prompts.
const DRAM_PROMPT_COUNT: u64 = 4;
const MIN_DRAM_CAPACITY: ByteSize = ByteSize::gb(2);
const SSD_TO_DRAM_RATIO: u64 = 2;
/// A value of `[api]` may be as long as a vocabulary.
const MAX_QUOTED_CHARACTERS: usize = 1000;

impl EngineDescription {
    fn to_model_config(&self, base: &ModelConfig) -> ModelConfig {
        ModelConfig {
            name: self.model.clone(),
            block_tokens: self.block_tokens,
            bytes_per_token: self.rank_block_bytes / self.block_tokens * self.rank_count,
            vocab_size: self.vocab_size,
            context_limit: self.context_limit,
            engine: EngineKind::Vllm,
            fingerprint: self.fingerprint.clone(),
            weights_digest: self.weights_digest.clone(),
            adapters: self.adapters.clone(),
            ..base.clone()
        }
    }

    fn get_memory_tokens(&self) -> u64 {
        u64::from(self.block_count) * u64::from(self.block_tokens)
    }
}

/// Checks that the engine computes the cluster's blocks and answers, and takes its memory and step sizes.
pub(super) fn adopt_engine(config: &mut Config, engine: &EngineDescription) -> Result<()> {
    let expected = ModelConfig {
        context_limit: engine.context_limit.min(config.model.context_limit),
        ..engine.to_model_config(&config.model)
    };
    ensure!(
        config.model == expected,
        "[model] is {:?}, but the engine has {expected:?}; `kvfleet describe-engine` writes a \
         matching config file",
        config.model
    );
    let [actual, expected] = [&config.api, &engine.settings.api].map(|api| json!(api));
    // Either side may omit a key that is not set.
    let tables = [&actual, &expected].map(Value::as_object);
    for (key, _) in tables.into_iter().flatten().flatten() {
        let expected = &expected[key];
        ensure!(
            actual[key] == *expected,
            "api.{key} is {:.MAX_QUOTED_CHARACTERS$}, but the engine has \
             {:.MAX_QUOTED_CHARACTERS$}; `kvfleet describe-engine` writes a matching config file",
            actual[key].to_string(),
            expected.to_string()
        );
    }
    // Gateways get the tokenizer from this worker, and then need no access to the hub.
    if let Some(path) = &engine.tokenizer_file
        && Path::new(path).is_file()
    {
        config.gateway.tokenizer = Some(path.clone());
    }
    config.hardware.decode_memory_tokens = engine.get_memory_tokens();
    config.hardware.decode_prefix_sharing &= engine.shares_prefixes;
    config.worker.prefill_chunk_tokens = engine.settings.step_tokens;
    Ok(())
}

/// Returns the engine's geometry, its measured speeds, and defaults that suit them.
pub async fn derive_config(server: &VllmServer) -> Result<Config> {
    let engine = server.describe_engine().await?;
    let mut config = Config::default();
    config.model = engine.to_model_config(&config.model);
    config.model.aliases.clone_from(&engine.aliases);
    config.api = engine.settings.api.clone();
    config.gateway.tokenizer = Some(engine.tokenizer.clone());
    // A segment could not start before the previous one has ended.
    config.policy.split_mode = SplitMode::Never;

    let hardware = &mut config.hardware;
    hardware.decode_memory_tokens = engine.get_memory_tokens();
    hardware.decode_prefix_sharing = engine.shares_prefixes;
    hardware.full_bytes_per_token = config.model.bytes_per_token;
    hardware.rate_limiters = false;
    let prompt_bytes = u64::from(engine.context_limit) * u64::from(config.model.bytes_per_token);
    hardware.dram_capacity = MIN_DRAM_CAPACITY.max(ByteSize(DRAM_PROMPT_COUNT * prompt_bytes));
    hardware.ssd_capacity = hardware.dram_capacity * SSD_TO_DRAM_RATIO;
    apply_measurements(&mut config, &measure_engine(server, &engine).await?);

    let cost = EngineProfile::from_config(&config).cost;
    let mut half_context = PrefillWork::default();
    half_context.add_tokens(0, engine.context_limit / 2);
    let requests = &mut config.requests;
    let first_token_time = Duration::from_secs(cost.get_prefill_time(half_context).as_secs() + 1);
    requests.first_token_target = requests.first_token_target.max(first_token_time);
    let step_time = cost.get_decode_time(1, engine.context_limit.into());
    let step_time = Duration::from_millis(step_time.as_millis() as u64);
    requests.token_interval_target = requests.token_interval_target.max(2 * step_time);
    requests.base_timeout = TIMEOUT_TO_TARGET_RATIO * requests.first_token_target;
    requests.timeout_per_token = requests.token_interval_target;
    config.worker.prefill_chunk_tokens = engine.settings.step_tokens;
    // vLLM finishes the step of a cancelled request, of which the worker no longer knows.
    let step_tokens = engine.settings.step_tokens.min(engine.context_limit);
    let mut longest_step = PrefillWork::default();
    longest_step.add_tokens(engine.context_limit - step_tokens, step_tokens);
    config.worker.engine_timeout +=
        Duration::from_secs(cost.get_prefill_time(longest_step).as_secs());
    Ok(config)
}

/// Measures an uncached prompt of `token_count` tokens, or the longest that the context allows.
pub(super) async fn measure_speed(
    server: &VllmServer,
    engine: &EngineDescription,
    token_count: u32,
) -> Result<Measurement> {
    let max_tokens = engine.context_limit.saturating_sub(MEASURED_STEP_COUNT + 1);
    measure_request(
        server,
        engine,
        &generate_salt(),
        token_count.min(max_tokens),
    )
    .await
}

fn generate_salt() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// vLLM caches a shorter earlier prompt with the same `salt`, which `prefill_time` then omits.
async fn measure_request(
    server: &VllmServer,
    engine: &EngineDescription,
    salt: &str,
    token_count: u32,
) -> Result<Measurement> {
    let prompt: Vec<_> = (0..token_count)
        .map(|index| index % engine.vocab_size)
        .collect();
    let request = json!({"token_ids": prompt, "cache_salt": salt, "fields":
            {"temperature": 0, "max_tokens": MEASURED_STEP_COUNT + 1, "ignore_eos": true}});
    let mut last_token_at = Instant::now();
    let mut stream = server.open_stream(&engine.digest, request).await?;
    let mut delays = Vec::new();
    loop {
        let Step {
            tokens,
            finish_reason,
            ..
        } = stream.read_step().await?;
        let delay = std::mem::replace(&mut last_token_at, Instant::now()).elapsed();
        delays.extend(tokens.iter().map(|_| delay / tokens.len() as u32));
        if finish_reason.is_some() {
            break;
        }
    }
    let prefill_time = delays[0];
    delays.sort();
    Ok(Measurement {
        token_count,
        prefill_time,
        step_time: delays[delays.len() / 2],
    })
}

/// Returns measurements at two or more lengths, unless the context is too short. The first half of
/// each prompt is cached.
async fn measure_engine(
    server: &VllmServer,
    engine: &EngineDescription,
) -> Result<Vec<Measurement>> {
    let salt = generate_salt();
    let measure_prompt = |token_count| measure_request(server, engine, &salt, token_count);
    let max_tokens = engine.context_limit.saturating_sub(MEASURED_STEP_COUNT + 1);
    let mut token_count = FIRST_MEASURED_TOKENS
        .max(engine.block_tokens)
        .min(max_tokens / 2)
        .max(1);
    // This also warms the engine up.
    measure_prompt(token_count).await?;
    let mut measurements = Vec::new();
    loop {
        token_count *= 2;
        let measurement = measure_prompt(token_count).await?;
        measurements.push(measurement);
        let is_long_enough =
            measurements.len() >= 2 && measurement.prefill_time >= MEASUREMENT_TIME;
        if is_long_enough || 2 * token_count > max_tokens {
            return Ok(measurements);
        }
    }
}

/// Fits a line to the time of a prefill token, and one to that of a step. They are priors, which the
/// workers and the schedulers correct at run time.
fn apply_measurements(config: &mut Config, measurements: &[Measurement]) {
    // The fixed cost of a request distorts the shortest prefills most.
    let (short, long) = (
        measurements[measurements.len().saturating_sub(3)],
        measurements[measurements.len() - 1],
    );
    let (token_seconds, product_seconds) = fit_line([short, long].map(|measurement| {
        let token_count = f64::from(measurement.token_count);
        (
            0.75 * token_count,
            measurement.prefill_time.as_secs_f64() / (0.5 * token_count),
        )
    }));
    let (step_seconds, step_seconds_per_token) =
        fit_line([measurements[0], long].map(|measurement| {
            (
                measurement.token_count.into(),
                measurement.step_time.as_secs_f64(),
            )
        }));
    let hardware = &mut config.hardware;
    hardware.prefill_tokens_per_second = (1.0 / token_seconds).ceil();
    hardware.prefill_context_tokens = match product_seconds {
        0.0 => 0,
        seconds => (token_seconds / seconds).ceil() as u32,
    };
    hardware.decode_step_base = Duration::from_micros((step_seconds * 1e6).ceil() as u64);
    hardware.decode_step_nanoseconds_per_token = (step_seconds_per_token * 1e9).round();
}

/// Returns the intercept and the slope of a line through the second point. Despite noise, the slope
/// is not negative, and the intercept is at least a quarter of the second point's value.
fn fit_line([(first_x, first_y), (second_x, second_y)]: [(f64, f64); 2]) -> (f64, f64) {
    let slope = ((second_y - first_y) / (second_x - first_x).max(1.0))
        .clamp(0.0, 0.75 * second_y / second_x);
    (second_y - slope * second_x, slope)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_engine_and_config() -> (EngineDescription, Config) {
        let description = json!({"protocol_version": 1, "tokenizer": "", "fingerprint": "",
            "block_tokens": 1, "rank_count": 1, "rank_block_bytes": 1, "block_count": 1,
            "vocab_size": 1, "context_limit": 1, "shares_prefixes": true});
        let engine: EngineDescription = serde_json::from_value(description).unwrap();
        let mut config = Config::default();
        config.model = engine.to_model_config(&config.model);
        (engine, config)
    }

    #[test]
    fn prefixes_are_shared_only_if_the_config_and_the_engine_allow_it() {
        for (is_allowed, is_supported) in [(true, true), (true, false), (false, true)] {
            let (mut engine, mut config) = create_engine_and_config();
            config.hardware.decode_prefix_sharing = is_allowed;
            engine.shares_prefixes = is_supported;
            adopt_engine(&mut config, &engine).unwrap();
            assert_eq!(
                config.hardware.decode_prefix_sharing,
                is_allowed && is_supported
            );
        }
    }

    #[test]
    fn a_key_that_only_the_config_sets_is_a_mismatch() {
        let (engine, mut config) = create_engine_and_config();
        config.api.disabled_thinking_effort = Some("low".to_owned());
        let error = adopt_engine(&mut config, &engine).unwrap_err().to_string();
        assert!(
            error.starts_with("api.disabled_thinking_effort is"),
            "{error}"
        );
    }

    #[test]
    fn measurements_give_back_the_cost_that_produced_them() {
        let mut expected = Config::default();
        expected.hardware.prefill_tokens_per_second = 1000.0;
        expected.hardware.prefill_context_tokens = 3000;
        expected.hardware.decode_step_nanoseconds_per_token = 2000.0;
        let cost = EngineProfile::from_config(&expected).cost;
        let measurements = [512, 1024, 2048].map(|token_count| {
            let mut work = PrefillWork::default();
            work.add_tokens(token_count / 2, token_count / 2);
            Measurement {
                token_count,
                prefill_time: cost.get_prefill_time(work),
                step_time: cost.get_decode_time(1, token_count.into()),
            }
        });
        let mut config = Config::default();
        apply_measurements(&mut config, &measurements);
        let hardware = config.hardware;
        assert!((hardware.prefill_tokens_per_second - 1000.0).abs() <= 1.0);
        assert!(hardware.prefill_context_tokens.abs_diff(3000) <= 1);
        assert_eq!(hardware.decode_step_nanoseconds_per_token, 2000.0);
    }
}
