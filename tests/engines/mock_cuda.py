"""Runs `GpuCache` on tensors in host memory, where every copy is synchronous."""

from contextlib import nullcontext
from types import SimpleNamespace


def ignore_call(*_: object) -> None:
    pass


MOCK_CUDA = SimpleNamespace(
    Event=lambda **_: SimpleNamespace(record=ignore_call, synchronize=ignore_call),
    Stream=lambda *_, **__: SimpleNamespace(wait_event=ignore_call),
    stream=nullcontext,
    set_device=ignore_call,
)
