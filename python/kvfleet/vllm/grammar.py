"""Lets every engine start or continue any constrained answer."""

from collections import defaultdict
from functools import cached_property
from typing import Any

from vllm.config import VllmConfig
from vllm.exceptions import VLLMValidationError
from vllm.v1.request import Request
from vllm.v1.structured_output import StructuredOutputManager

from kvfleet._patches import Patch

# In a request's `extra_args`, once its grammar has the tokens of other engines.
_RESUMED_KEY = "kvfleet_grammar_resumed"
# The `stop_reason` of a request that ends with an error for this cause.
INVALID_CONTINUATION = (
    "continued_tokens do not match the grammar, or have already ended the answer"
)


def allow_several_backends(config: VllmConfig) -> None:
    """Call it once in vLLM's scheduler.

    With the back end `auto`, vLLM selects one for each request, but an engine serves only that of its
    first request. Engines would then differ in which requests they accept.
    """
    if config.structured_outputs_config.backend != "auto":
        return
    other_managers: dict[str, StructuredOutputManager] = defaultdict(
        lambda: StructuredOutputManager(config)
    )
    mask_bits = (config.model_config.get_vocab_size() + 31) // 32 * 32

    def select_manager(
        start_compilation: Any, manager: StructuredOutputManager, request: Request
    ) -> None:
        if request.use_structured_output:
            backend = request.sampling_params.structured_outputs._backend
            # All grammars fill rows of one bitmask, and only guidance sizes its row by the tokenizer.
            if backend == "guidance" and len(manager.tokenizer) > mask_bits:
                raise VLLMValidationError(
                    "with this model, the grammar needs --structured-outputs-config.backend guidance"
                )
            if manager.backend_name not in (None, backend):
                manager = other_managers[backend]
        start_compilation(manager, request)

    Patch.VLLM_GRAMMAR_BACKENDS.install(select_manager)


def _accept_each_token(accept_tokens: Any, request_id: str, tokens: list[int]) -> bool:
    """Guidance notices the end of its grammar only between calls."""
    return all(accept_tokens(request_id, [token]) for token in tokens)


class GrammarResumer:
    """It runs in vLLM's scheduler, which would otherwise start the grammar anew."""

    def __init__(self, config: VllmConfig) -> None:
        self._config = config

    @cached_property
    def _manager(self) -> StructuredOutputManager:
        """Knows where reasoning ends and the grammar starts."""
        return StructuredOutputManager(self._config)

    def resume_grammar(self, request: Request) -> None:
        """Call it after the grammar is compiled and before `request` runs. Repeats do nothing."""
        if not request.use_structured_output:
            return
        parameters = request.sampling_params
        if _RESUMED_KEY in (parameters.extra_args or {}):
            return
        parameters.extra_args = (parameters.extra_args or {}) | {_RESUMED_KEY: True}
        if not request.num_output_tokens:
            return
        grammar = request.structured_output_request.grammar
        Patch.VLLM_GRAMMAR_TOKENS.install_on(grammar, _accept_each_token)
        tokens = list(request.output_token_ids)
        # After one of these, the grammar would allow any token.
        end_tokens = set() if parameters.ignore_eos else parameters.all_stop_token_ids
        if end_tokens.isdisjoint(tokens) and self._manager.accept_tokens(
            request, tokens
        ):
            Patch.VLLM_GRAMMAR_TOKENS.remove_from(grammar)
        else:
            # vLLM ends a request with an error if its grammar rejects a sampled token.
            Patch.VLLM_GRAMMAR_TOKENS.install_on(grammar, lambda *_: False)
            request.stop_reason = INVALID_CONTINUATION
