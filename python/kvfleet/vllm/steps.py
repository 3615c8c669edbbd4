"""Links the engine requests that vLLM's front end submits in sequence for one client request.

A beam search has one step for each token of each beam, and the Responses API one for each tool call.
"""

import re
from collections import OrderedDict
from collections.abc import Callable
from typing import Generic, TypeVar

from vllm.v1.request import Request

_MAX_RECORDED_STEPS = 1 << 14
# vLLM appends 8 random digits to each id.
_BEAM_ID = re.compile(r"(.*)-[0-9a-f]{16}-beam-\d+(-[0-9a-f]{8})?", re.DOTALL)
_RESPONSE_ID = re.compile(r"(resp_.*)_(\d{1,9})(-[0-9a-f]{8})?")

_Value = TypeVar("_Value")


def is_beam_step(request: Request) -> bool:
    parameters = request.sampling_params
    return bool(parameters and parameters.max_tokens == 1 and not parameters.detokenize)


class StepValues(Generic[_Value]):
    """Gives every step of a client request the value that its first step created."""

    def __init__(self) -> None:
        # These are separate, so that frequent beam steps do not evict a slow tool call's entry.
        self._beam_values: OrderedDict[int, _Value] = OrderedDict()
        self._response_values: OrderedDict[int, _Value] = OrderedDict()

    def get_or_create_value(
        self, request: Request, create_value: Callable[[], _Value]
    ) -> _Value:
        """A client may repeat an id, so a step inherits only from its direct predecessor."""
        if is_beam_step(request):
            # The ids of an offline beam search are unrelated numbers.
            match = _BEAM_ID.fullmatch(request.request_id)
            tokens = tuple(request.prompt_token_ids or ())
            values, steps = self._beam_values, (hash(tokens[:-1]), hash(tokens))
        elif match := _RESPONSE_ID.fullmatch(request.request_id):
            values, steps = self._response_values, (int(match[2]) - 1, int(match[2]))
        else:
            return create_value()
        previous_key, key = (
            hash((match and match[1], request.cache_salt, step)) for step in steps
        )
        values[key] = values[previous_key] if previous_key in values else create_value()
        values.move_to_end(key)
        if len(values) > _MAX_RECORDED_STEPS:
            values.popitem(last=False)
        return values[key]
