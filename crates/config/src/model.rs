//! Validation of the `[model]` and `[hardware]` sections.

use std::time::Duration;

use kvfleet_model::{EngineKind, HardwareProfile, MAX_CONTEXT_TOKENS, ModelConfig};

use crate::require;

const MAX_BLOCK_BYTES: u64 = 64 << 20;
/// Keeps the chain of the longest prompt within one control frame.
const MAX_PROMPT_BLOCKS: u32 = 1 << 16;

pub(crate) fn validate_model(model: &ModelConfig) -> Result<(), String> {
    require(
        (1..=255).contains(&model.name.len()),
        "model.name",
        &model.name,
        "1 to 255 bytes",
    )?;
    for (index, alias) in model.aliases.iter().enumerate() {
        let is_new = (model.iter_served_names().take(index + 1)).all(|name| name != alias);
        require(
            is_new && (1..=255).contains(&alias.len()),
            "model.aliases",
            alias,
            "distinct names of 1 to 255 bytes, other than model.name",
        )?;
    }
    for name in model.adapters.keys() {
        require(
            model.engine != EngineKind::Simulated && !model.has_served_name(name),
            "model.adapters",
            name,
            "adapters of a real engine, whose names differ from model.name and model.aliases",
        )?;
    }
    if let Some(version) = &model.version {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        require(
            (1..=63).contains(&version.len()) && version.bytes().all(is_allowed),
            "model.version",
            version,
            "1 to 63 ASCII letters, digits, '-', '_' or '.'",
        )?;
    }
    for (key, value) in [
        ("model.block_tokens", model.block_tokens),
        ("model.bytes_per_token", model.bytes_per_token),
        ("model.vocab_size", model.vocab_size),
        ("model.mean_output_tokens", model.mean_output_tokens),
    ] {
        require(value > 0, key, value, "positive")?;
    }
    let block_bytes = model.get_block_bytes();
    require(
        block_bytes.is_multiple_of(8) && block_bytes <= MAX_BLOCK_BYTES,
        "model.block_tokens x model.bytes_per_token",
        block_bytes,
        &format!("a multiple of 8 and at most {MAX_BLOCK_BYTES}"),
    )?;
    let max_tokens = model
        .block_tokens
        .saturating_mul(MAX_PROMPT_BLOCKS)
        .min(MAX_CONTEXT_TOKENS);
    require(
        (2..=max_tokens).contains(&model.context_limit),
        "model.context_limit",
        model.context_limit,
        &format!("from 2 to {max_tokens}"),
    )
}

pub(crate) fn validate_hardware(
    hardware: &HardwareProfile,
    model: &ModelConfig,
) -> Result<(), String> {
    let speed = hardware.prefill_tokens_per_second;
    let is_speed_valid = speed.is_finite() && speed >= 1.0;
    require(
        is_speed_valid,
        "hardware.prefill_tokens_per_second",
        speed,
        "at least 1",
    )?;
    let base = hardware.decode_step_base;
    let is_base_valid = !base.is_zero() && base <= Duration::from_secs(10);
    require(
        is_base_valid,
        "hardware.decode_step_base",
        base,
        "positive and at most 10s",
    )?;
    let slope = hardware.decode_step_nanoseconds_per_token;
    let key = "hardware.decode_step_nanoseconds_per_token";
    require(
        (0.0..=1e6).contains(&slope),
        key,
        slope,
        "from 0 to 1000000",
    )?;
    for (key, value) in [
        (
            "hardware.decode_memory_tokens",
            hardware.decode_memory_tokens,
        ),
        (
            "hardware.full_bytes_per_token",
            hardware.full_bytes_per_token.into(),
        ),
        ("hardware.link_rate", hardware.link_rate.as_u64()),
        ("hardware.ssd_read_rate", hardware.ssd_read_rate.as_u64()),
        ("hardware.ssd_write_rate", hardware.ssd_write_rate.as_u64()),
    ] {
        require(value > 0, key, value, "positive")?;
    }
    let max_count = kvfleet_model::HardwareProfile::MAX_SSD_COUNT;
    require(
        (1..=max_count).contains(&hardware.ssd_count),
        "hardware.ssd_count",
        hardware.ssd_count,
        &format!("from 1 to {max_count}"),
    )?;
    if let Some(budget) = hardware.ssd_drive_writes_per_day {
        require(
            budget > 0.0,
            "hardware.ssd_drive_writes_per_day",
            budget,
            "positive",
        )?;
    }
    let period = hardware.ssd_wear_period;
    let is_period_valid =
        (Duration::from_secs(1)..=Duration::from_hours(24 * 31)).contains(&period);
    require(
        is_period_valid,
        "hardware.ssd_wear_period",
        period,
        "from 1s to 31 days",
    )?;
    let full_block_bytes = u64::from(model.block_tokens) * u64::from(hardware.full_bytes_per_token);
    require(
        hardware.dram_capacity.as_u64() >= full_block_bytes,
        "hardware.dram_capacity",
        hardware.dram_capacity.as_u64(),
        &format!("at least one full-size block of {full_block_bytes} bytes"),
    )
}
