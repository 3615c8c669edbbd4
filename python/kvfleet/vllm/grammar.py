"""Continues the grammar of a constrained answer that another engine has started."""

from functools import cached_property

from vllm.config import VllmConfig
from vllm.v1.request import Request
from vllm.v1.structured_output import StructuredOutputManager

# In a request's `extra_args`: how many of its last prompt tokens are the answer so far.
ANSWER_LENGTH_KEY = "kvfleet_answer_length"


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
        count = (request.sampling_params.extra_args or {}).pop(ANSWER_LENGTH_KEY, 0)
        if not isinstance(count, int) or count <= 0:
            return
        if not self._manager.accept_tokens(request, request.prompt_token_ids[-count:]):
            # vLLM ends a request with an error if its grammar rejects a sampled token.
            request.structured_output_request.grammar.accept_tokens = lambda *_: False
