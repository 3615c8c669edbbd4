"""Expected failures for the README's known issues.

Only `check_promise` raises the expected exception, so a failed `assert` of a set-up fails its test.
"""

import pytest

FAST_SHUTDOWN = ("--set=gateway.drain_delay=0s", "--set=worker.drain_timeout=100ms")


class BrokenPromiseError(Exception):
    pass


expect_failure = pytest.mark.xfail(
    raises=BrokenPromiseError, strict=True, reason="README.md, Known issues"
)


def check_promise(is_kept: object, message: str) -> None:
    if not is_kept:
        raise BrokenPromiseError(message)
