"""The processes that validate grammars."""

import asyncio
import os
import signal
import time
from pathlib import Path

import psutil
import pytest
from harness import wait_until
from kvfleet.vllm import validation
from kvfleet.vllm.validation import GrammarValidator
from vllm.exceptions import VLLMValidationError


def validate_mock(constraint: str | Path) -> int:
    """A path blocks the call until it is deleted, and receives the id of each process that it blocks."""
    if constraint == "invalid":
        raise VLLMValidationError("no such rule", parameter="grammar")
    if constraint == "fatal":
        os.kill(os.getpid(), signal.SIGKILL)
    if isinstance(constraint, Path) and constraint.exists():
        with constraint.open("a") as file:
            print(os.getpid(), file=file)
        while constraint.exists():
            time.sleep(0.01)
    return os.getpid()


def list_running(path: Path) -> list[int]:
    return [*filter(psutil.pid_exists, map(int, path.read_text().split()))]


def test_errors_and_crashes_end_only_their_own_validation() -> None:
    async def run_calls() -> None:
        validate = GrammarValidator(validate_mock, "invalid").validate_constraint
        process_id = await validate("x" * 10_000_000)
        with pytest.raises(VLLMValidationError, match="no such rule") as failure:
            await validate("invalid")
        assert failure.value.parameter == "grammar"
        assert await validate("valid") == process_id != os.getpid()
        with pytest.raises(ValueError, match="crashed"):
            await validate("fatal")
        os.kill(process_id := await validate("valid"), signal.SIGKILL)
        await asyncio.to_thread(
            wait_until, "it exits", lambda: not psutil.pid_exists(process_id)
        )
        assert await validate("valid") != process_id

    asyncio.run(run_calls())


def test_slow_validations_run_one_at_a_time_and_end_with_their_requests(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(validation, "_QUICK_VALIDATION_SECONDS", 0.5)

    async def run_calls() -> None:
        validate = GrammarValidator(validate_mock, "valid").validate_constraint
        (path := tmp_path / "blocked").touch()
        calls = [asyncio.create_task(validate(path)) for _ in range(9)]
        await asyncio.sleep(0)
        await asyncio.wait_for(validate("valid"), 60)
        await asyncio.to_thread(
            wait_until, "one is left", lambda: len(list_running(path)) == 1
        )
        for call in calls:
            call.cancel()
        await asyncio.to_thread(
            wait_until, "none is left", lambda: not list_running(path)
        )
        calls = [asyncio.create_task(validate(path)) for _ in range(3)]
        await asyncio.sleep(1)
        path.unlink()
        await asyncio.wait_for(asyncio.gather(*calls), 60)

    asyncio.run(run_calls())


def test_a_request_does_not_end_the_process_that_validates_it() -> None:
    async def run_calls() -> set[int]:
        validate = GrammarValidator(validate_mock, "valid").validate_constraint
        return {await validate("valid") for _ in range(20_000)}

    assert len(asyncio.run(run_calls())) == 1


@pytest.mark.parametrize("is_busy", [False, True])
def test_validation_continues_after_its_fork_server_is_killed(
    tmp_path: Path, is_busy: bool
) -> None:
    async def run_calls() -> None:
        validate = GrammarValidator(validate_mock, "valid").validate_constraint
        process = psutil.Process(await validate("valid"))
        (path := tmp_path / "blocked").touch()
        calls = [asyncio.create_task(validate(path))] if is_busy else []
        for target in [process.parent(), *([] if is_busy else [process])]:
            target.kill()
        await asyncio.sleep(1)
        assert await asyncio.wait_for(validate("valid"), 60) != process.pid
        path.unlink()
        await asyncio.gather(*calls)

    asyncio.run(run_calls())
