//! Checks of decoded messages: the invariants that the planner and the index assume.

use std::ops::RangeBounds;

use kvfleet_model::MAX_CONTEXT_TOKENS;
use kvfleet_protocol::{
    BlockKey, Deployment, DeploymentId, MAX_PREFILL_SEGMENTS, Message, Plan, PlanRequest,
    WorkerProfile,
};

use crate::workers::DeploymentTable;

/// Bounds each list of workers in a request. A scheduler serves fewer.
const MAX_LISTED_WORKERS: usize = 1 << 16;

/// Returns the field of `message` that is out of range, and its value.
pub(super) fn validate_message(
    message: &Message,
    deployments: &DeploymentTable,
) -> Result<(), String> {
    match message {
        Message::PlanRequest(request) => validate_request(request, deployments),
        Message::PlanShared(request, plan) => {
            validate_request(request, deployments)?;
            validate_plan(plan, request.chain.len() as u32)
        }
        Message::Report(report) => match report.role.as_ref().map(|status| status.role) {
            Some(role) if !role.is_worker() => Err(format!("a worker's role is {}", role.as_str())),
            _ => report.profile.as_ref().map_or(Ok(()), validate_profile),
        },
        _ => Ok(()),
    }
}

fn require_range<T: PartialOrd + std::fmt::Debug>(
    field: &str,
    value: T,
    range: impl RangeBounds<T> + std::fmt::Debug,
) -> Result<(), String> {
    match range.contains(&value) {
        true => Ok(()),
        false => Err(format!("{field} is {value:?}, outside {range:?}")),
    }
}

pub(super) fn validate_deployment(deployment: &Deployment) -> Result<(), String> {
    require_range(
        "block_tokens",
        deployment.block_tokens,
        1..=MAX_CONTEXT_TOKENS,
    )?;
    require_range("bytes_per_token", deployment.bytes_per_token, 1..)?;
    let stream_interval = deployment.stream_interval.unwrap_or_default();
    require_range("stream_interval", stream_interval.as_secs_f64(), ..=1e9)?;
    let mut targets = deployment
        .targets
        .iter()
        .flat_map(|targets| [targets.first_token, targets.token_interval]);
    targets
        .try_for_each(|target| require_range("a latency target", target.as_secs_f64(), 1e-9..=1e9))
}

fn validate_request(request: &PlanRequest, deployments: &DeploymentTable) -> Result<(), String> {
    // A request for an unknown deployment is only refused.
    let get_block_tokens = |id| {
        deployments
            .find_deployment(id)
            .map_or(1, |deployment| deployment.block_tokens)
    };
    let validate_version = |id: DeploymentId, chain: &[BlockKey], prompt_tokens: u32| {
        require_range("prompt_tokens", prompt_tokens, 1..=MAX_CONTEXT_TOKENS)?;
        require_range(
            "chain length",
            chain.len(),
            ..=(prompt_tokens / get_block_tokens(id)) as usize,
        )
    };
    validate_version(request.deployment, &request.chain, request.prompt_tokens)?;
    for version in &request.other_versions {
        validate_version(version.deployment, &version.chain, version.prompt_tokens)?;
    }
    if let Some(chain) = &request.estimate_chain {
        let max_block_count = (MAX_CONTEXT_TOKENS / get_block_tokens(request.deployment)) as usize;
        require_range("estimate_chain length", chain.len(), ..=max_block_count)?;
    }
    if let Some(workers) = &request.new_excluded_workers {
        require_range(
            "new_excluded_workers length",
            workers.len(),
            ..=MAX_LISTED_WORKERS,
        )?;
        if !workers.is_sorted() {
            return Err("new_excluded_workers is not sorted".to_owned());
        }
    }
    require_range(
        "busy_workers length",
        request.busy_workers.len(),
        ..=MAX_LISTED_WORKERS,
    )
}

fn validate_plan(plan: &Plan, chain_length: u32) -> Result<(), String> {
    require_range(
        "segment count",
        plan.prefill.len(),
        1..=MAX_PREFILL_SEGMENTS,
    )?;
    for assignment in plan.prefill.iter().chain([&plan.decode]) {
        require_range("block_count", assignment.block_count, ..=chain_length)?;
        let mut previous_end = 0;
        for step in &assignment.fetches {
            let (start, end) = (step.blocks.start, step.blocks.end);
            require_range("fetch step start", start, previous_end..=end)?;
            require_range("fetch step end", end, ..=assignment.block_count)?;
            previous_end = end;
        }
    }
    Ok(())
}

/// The ranges exclude NaN and infinities, and values so large that the fleet's totals would lose
/// their precision.
fn validate_profile(profile: &WorkerProfile) -> Result<(), String> {
    let rates = [
        (
            "prefill_tokens_per_second",
            Some(profile.prefill_tokens_per_second),
        ),
        ("link_bytes_per_second", profile.link_bytes_per_second),
        (
            "ssd_read_bytes_per_second",
            profile.ssd_read_bytes_per_second,
        ),
    ];
    for (field, rate) in rates {
        rate.map_or(Ok(()), |rate| require_range(field, rate, 1e-10..=1e18))?;
    }
    require_range(
        "decode_memory_tokens",
        profile.decode_memory_tokens,
        1..=1 << 48,
    )?;
    let base_seconds = profile.decode_step_base.as_secs_f64();
    require_range("decode_step_base", base_seconds, 1e-9..=1e9)?;
    let slope = profile.decode_step_seconds_per_token;
    require_range("decode_step_seconds_per_token", slope, 0.0..=1e9)
}
