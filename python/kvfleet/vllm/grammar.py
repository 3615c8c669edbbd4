"""Continues the grammar of a constrained answer that another engine has started."""

from functools import cached_property

from vllm.config import VllmConfig
from vllm.v1.request import Request
from vllm.v1.structured_output import StructuredOutputManager

# In a request's `extra_args`, once its grammar has the tokens of other engines.
_RESUMED_KEY = "kvfleet_grammar_resumed"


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
        if request.num_output_tokens and not self._manager.accept_tokens(
            request, list(request.output_token_ids)
        ):
            # vLLM ends a request with an error if its grammar rejects a sampled token.
            request.structured_output_request.grammar.accept_tokens = lambda *_: False
