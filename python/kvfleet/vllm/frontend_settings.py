"""The settings of a vLLM server that change a prompt or an answer.

The gateway builds prompts and limits answers in place of the server. Each such setting is therefore
either described to the cluster, applied by the routes in `frontend.py`, or refused.
"""

import dataclasses
import hashlib
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from starlette.datastructures import State
from vllm.entrypoints.anthropic.serving import DisabledThinkingEffortResolver
from vllm.entrypoints.common.cli_args import BaseFrontendArgs
from vllm.renderers.hf import HfRenderer, resolve_chat_template
from vllm.sampling_params import SamplingParams

from kvfleet.vllm.frontend_tokenizer import describe_tokenizer

_SUPPORTED_FLAGS = {
    "anthropic_disabled_thinking_effort",
    "chat_template",
    "chat_template_content_format",
    "default_chat_template_kwargs",
    "enable_auto_tool_choice",
    "exclude_tools_when_tool_choice_none",
    "lora_modules",
    "reasoning_effort_map",
    "return_tokens_as_token_ids",
    "tool_call_parser",
    "tool_parser_plugin",
    "tool_strict_level",
}
# These concern logs, metadata, other APIs, or request fields that the gateway rejects.
_IRRELEVANT_FLAGS = {
    "cohere_format",
    "cohere_is_reasoning_model",
    "enable_log_deltas",
    "enable_log_outputs",
    "enable_per_request_metrics",
    "enable_prompt_tokens_details",
    "enable_scale_out",
    "enable_server_load_tracking",
    "enable_tokenizer_info_endpoint",
    "fingerprint_mode",
    "fingerprint_value",
    "log_error_stack",
    "max_log_len",
    "sse_keep_alive_interval",
    "tool_server",
    "trust_request_chat_template",
    "trust_request_mm_kwargs",
}


def describe_settings(state: State) -> dict[str, Any]:
    """Return the batch limits and the `[api]` section of a cluster's configuration."""
    if unsupported := list(_list_unsupported_settings(state)):
        raise ValueError(f"kvfleet does not support {', '.join(unsupported)}")
    arguments, chat = state.args, state.openai_serving_chat
    scheduler = state.vllm_config.scheduler_config
    defaults = dict(chat.default_sampling_params)
    max_logprobs = chat.model_config.max_logprobs
    return {
        "max_sequences": scheduler.max_num_active_seqs or scheduler.max_num_seqs,
        "step_tokens": scheduler.max_num_scheduled_tokens
        or scheduler.max_num_batched_tokens,
        "is_speculative": state.vllm_config.speculative_config is not None,
        "api": {
            **describe_tokenizer(chat.renderer.tokenizer, chat.model_config),
            "chat_template": _get_replacement_template(chat),
            "content_format": arguments.chat_template_content_format,
            "template_variables": json.dumps(
                arguments.default_chat_template_kwargs or {}
            ),
            "reasoning_effort_map": arguments.reasoning_effort_map or {},
            "exclude_unused_tools": arguments.exclude_tools_when_tool_choice_none,
            "default_max_tokens": defaults.pop("max_tokens", None),
            "max_tokens_limit": chat.override_max_tokens,
            "skip_special_tokens": defaults.pop("skip_special_tokens", True),
            "sampling_defaults": defaults,
            "eos_token_ids": _list_eos_token_ids(chat),
            "primary_eos_token_id": chat.renderer.get_eos_token_id(),
            "max_logprobs": None if max_logprobs < 0 else max_logprobs,
            "parsers": _list_parsers(chat.parser_cls),
            **_describe_engine_settings(state),
        },
    }


def _describe_engine_settings(state: State) -> dict[str, dict[str, str]]:
    """Defaults are left out, so that the description of most engines suits earlier releases too."""
    arguments, config = state.args, state.vllm_config
    model, grammars = config.model_config, config.structured_outputs_config
    reasoning, speculation = config.reasoning_config, config.speculative_config
    watermark, is_on_cpu = (
        config.watermark_config,
        config.device_config.device_type == "cpu",
    )
    values = {
        "use_fp64_gumbel": model.use_fp64_gumbel,
        "logprobs_mode": model.logprobs_mode != "raw_logprobs" and model.logprobs_mode,
        "logits_processors": model.logits_processors,
        # The runners draw other numbers from one seed. Only CPUs have V1 by default.
        "other_model_runner": config.use_v2_model_runner == is_on_cpu,
        "rejection_sample_method": speculation
        and speculation.rejection_sample_method != "standard"
        and speculation.rejection_sample_method,
        # It has a secret key.
        "watermark": watermark
        and hashlib.sha256(repr(vars(watermark)).encode()).hexdigest(),
        "reasoning_start_str": reasoning and reasoning.reasoning_start_str,
        "reasoning_end_str": reasoning and reasoning.reasoning_end_str,
        "grammar_backend": grammars.backend != "auto" and grammars.backend,
        "disable_any_whitespace": grammars.disable_any_whitespace,
        "disable_additional_properties": grammars.disable_additional_properties,
        "enable_in_reasoning": grammars.enable_in_reasoning,
        "tool_strict_level": arguments.tool_strict_level,
        "return_tokens_as_token_ids": arguments.return_tokens_as_token_ids,
    }
    settings = {name: str(value) for name, value in values.items() if value}
    return {"engine_settings": settings} if settings else {}


async def describe_disabled_thinking(state: State) -> dict[str, str]:
    """Return the `[api]` key for an effort other than `none`, which every gateway knows."""
    effort = state.args.anthropic_disabled_thinking_effort
    if effort == "auto":
        resolver = DisabledThinkingEffortResolver(state.online_renderer)
        effort = await resolver._probe()
        # vLLM also selects `low` for any template that has no effort.
        render_prompt = resolver._render_probe_prompt
        if await render_prompt(effort) == await render_prompt("none"):
            effort = "none"
    return {} if effort == "none" else {"disabled_thinking_effort": effort}


def _list_unsupported_settings(state: State) -> Iterator[str]:
    arguments, model = state.args, state.vllm_config.model_config
    for name, default in dataclasses.asdict(BaseFrontendArgs()).items():
        is_known = name in _SUPPORTED_FLAGS | _IRRELEVANT_FLAGS
        if not is_known and getattr(arguments, name) != default:
            yield f"--{name.replace('_', '-')}"
    if len(arguments.middleware) > 1:
        yield "a second --middleware"
    if state.vllm_config.parallel_config.data_parallel_size > 1:
        yield "--data-parallel-size"
    if model.runner_type != "generate" or state.vllm_config.diffusion_config:
        yield "models that do not generate one token after another"
    if model.skip_tokenizer_init:
        yield "--skip-tokenizer-init"
    if type(state.engine_client.renderer) is not HfRenderer:
        yield "a --tokenizer-mode other than hf"
    elif not model.skip_tokenizer_init and not hasattr(
        state.openai_serving_chat.renderer.tokenizer, "backend_tokenizer"
    ):
        yield "a --tokenizer that is not built on the `tokenizers` library"
    if state.online_renderer.use_harmony:
        yield "the Harmony prompts of gpt-oss"
    revision = arguments.tokenizer_revision or arguments.revision
    if revision not in (None, "main") and not Path(model.tokenizer).is_dir():
        yield "a --revision of a tokenizer on the Hub (download it, and pass --tokenizer DIRECTORY)"


def _get_replacement_template(chat: Any) -> str | None:
    """Return None if the server uses the templates in the tokenizer's files."""
    tokenizer = chat.renderer.tokenizer
    if chat.chat_template is None and tokenizer.chat_template:
        return None
    template: str | None = resolve_chat_template(
        tokenizer, chat.chat_template, None, model_config=chat.model_config
    )
    return template


def _list_eos_token_ids(chat: Any) -> list[int]:
    parameters = SamplingParams()
    parameters.update_from_generation_config(
        chat.engine_client.input_processor.generation_config_fields,
        chat.renderer.get_eos_token_id(),
    )
    return sorted(parameters.all_stop_token_ids)


def _list_parsers(parser: Any) -> dict[str, str]:
    classes = {
        "tool_calls": parser and parser.tool_parser_cls,
        "reasoning": parser and parser.reasoning_parser_cls,
    }
    return {kind: value.__name__ for kind, value in classes.items() if value}
