"""Gives a request the state that vLLM would have after it generated the earlier tokens itself.

Those tokens must be output tokens, not prompt tokens: penalties count only the former, and a seeded
generator has drawn once for each. The request then looks like one that vLLM has preempted.
"""

import weakref
from typing import Any

import torch
from vllm.config import ModelConfig, VllmConfig
from vllm.v1.request import Request

from kvfleet._patches import Patch

# In a request's `extra_args`: the tokens that other engines have generated after its prompt.
ANSWER_TOKENS_KEY = "kvfleet_answer_tokens"
# By this much vLLM's model runner expects one sampled token to advance a generator.
_OFFSET_PER_TOKEN = 4


def _get_answer_tokens(parameters: Any, model: ModelConfig) -> list[int]:
    """An exception here would stop the engine, so other values count as no tokens."""
    tokens = (parameters and parameters.extra_args or {}).get(ANSWER_TOKENS_KEY)
    vocabulary = range(model.get_vocab_size())
    if isinstance(tokens, list) and all(
        isinstance(token, int) and token in vocabulary for token in tokens
    ):
        return tokens
    return []


def restore_answer(request: Request, config: VllmConfig) -> None:
    """Call it in vLLM's scheduler, before `request` is first scheduled."""
    if tokens := _get_answer_tokens(request.sampling_params, config.model_config):
        request.append_output_token_ids(tokens)
        # These statistics assert that a cache hit ends within the prompt.
        request.take_prefill_stats()


def extend_model_runner(config: VllmConfig) -> None:
    """Call it once in each rank.

    The V2 runner takes the output tokens from the scheduler, and draws by seed and position. The V1
    runner starts each request without output tokens and with a new generator, and has no hook for that.
    """
    if config.use_v2_model_runner:
        return
    model = config.model_config

    def restore_state(initialize_state: Any, state: Any) -> None:
        initialize_state(state)
        tokens = _get_answer_tokens(state.sampling_params, model)
        state.output_token_ids = state.output_token_ids or list(tokens)
        if state.generator is not None:
            if state.generator.device.type == "cpu":
                state.generator = _CpuGenerator().bind_request(state, model)
            if tokens:
                state.generator.set_offset(_OFFSET_PER_TOKEN * len(tokens))

    Patch.VLLM_REQUEST_STATE.install(restore_state)


class _CpuGenerator(torch.Generator):  # type: ignore[misc]
    """Adds the offset that only PyTorch's GPU generators have.

    The V1 runner rewinds the offset after a step that computes only a part of a prompt. With a plain
    CPU generator that raises, and the engine exits.
    """

    def bind_request(self, state: Any, model: ModelConfig) -> "_CpuGenerator":
        self._state, self._model = weakref.proxy(state), model
        self.set_offset(0)
        return self

    def get_offset(self) -> int:
        """The runner asks only after a draw whose token it discards."""
        return _OFFSET_PER_TOKEN * (len(self._state.output_token_ids) + 1)

    def set_offset(self, offset: int) -> None:
        """Repeat the draws of vLLM's `TopKTopPSampler.forward_cpu`."""
        self.manual_seed(self._state.sampling_params.seed)
        for _ in range(offset // _OFFSET_PER_TOKEN):
            if self._model.use_fp64_gumbel:
                noise = torch.empty(self._model.get_vocab_size(), dtype=torch.float64)
                noise.exponential_(generator=self)
            else:
                torch.randint(0, 2**31, (1,), generator=self, dtype=torch.long)
