"""Holds the recorded streams, and the responses that are stored afterwards, to the promises."""

from collections.abc import Iterator
from typing import Any

from stream_client import StreamRecord


def get_output_text(response: dict[str, Any]) -> str:
    return "".join(item["content"][0]["text"] for item in response["output"])


def check_stream(record: StreamRecord, token_count: int) -> Iterator[str]:
    """Yield the violations in a stream whose answer has `token_count` tokens."""
    numbers, outcome = record.numbers, record.outcome
    expected = (
        list(range(len(numbers))) if record.is_background else sorted(set(numbers))
    )
    if numbers != expected:
        yield "an event is lost or repeated"
    if record.reference_text not in (None, record.text):
        yield "the text differs from that without faults"
    if outcome and record.is_background and get_output_text(outcome) != record.text:
        yield "the deltas differ from the final text"
    if outcome and outcome["usage"].get("output_tokens", numbers[-1]) != token_count:
        yield "the answer has the wrong length"


def check_stored_response(
    record: StreamRecord, stored: dict[str, Any] | None, foreign_status: int
) -> Iterator[str]:
    """`stored` is what the owner reads, and `foreign_status` what another tenant gets."""
    if foreign_status != 404:
        yield "another tenant does not get a 404"
    if stored is None:
        yield "a response is lost"
    elif record.outcome not in (None, stored):
        yield "a response has a second outcome"
    elif stored["usage"] and not get_output_text(stored).startswith(record.text):
        yield "the stored text conflicts with the streamed text"
