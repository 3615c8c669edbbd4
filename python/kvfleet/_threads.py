"""Threads for the adapters' blocking calls."""

import os
from collections.abc import Callable
from concurrent import futures


class TransferExecutor(futures.ThreadPoolExecutor):
    def __init__(
        self,
        name: str,
        thread_count: int,
        initializer: Callable[[], None] | None = None,
    ) -> None:
        super().__init__(thread_count, f"kvfleet-{name}", initializer)
        # This keeps every thread busy, and lets concurrent callers alternate.
        self._window = 2 * thread_count

    def run_until_failure(self, call: Callable[[int], bool], count: int) -> list[bool]:
        """Return `call(index)` for each index below `count`, or False if it was not started.

        No call starts once an earlier one is known to have returned False or raised. None is
        running when this method returns or raises, so the caller may reuse their memory.
        """
        calls: list[futures.Future[bool]] = []
        try:
            for index in range(count):
                if index >= self._window and not calls[index - self._window].result():
                    break
                calls.append(self.submit(call, index))
        finally:
            futures.wait(calls)
        return [future.result() for future in calls] + [False] * (count - len(calls))


def count_leading_successes(results: list[bool]) -> int:
    return [*results, False].index(False)


def reset_affinity() -> None:
    """A thread that a model's thread starts inherits the one core to which OpenMP bound that."""
    os.sched_setaffinity(0, os.sched_getaffinity(os.getppid()))
