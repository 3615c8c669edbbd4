"""Keeps a request in vLLM's queue until its keys are known."""

from vllm.v1.request import Request


class RequestDelayer:
    """vLLM schedules a request with `skip_reading_prefix_cache` even if its connector returns None."""

    def __init__(self) -> None:
        self._unflagged_requests: list[Request] = []

    def delay_request(self, request: Request) -> tuple[None, bool]:
        """Return the result of `get_num_new_matched_tokens`, and clear the flag for this step."""
        if request.skip_reading_prefix_cache:
            request.skip_reading_prefix_cache = False
            self._unflagged_requests.append(request)
        return None, False

    def restore_flags(self) -> None:
        """Call it when the step is scheduled."""
        while self._unflagged_requests:
            self._unflagged_requests.pop().skip_reading_prefix_cache = True
