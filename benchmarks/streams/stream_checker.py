"""Holds the recorded streams, and the responses that are stored afterwards, to the promises."""

from collections.abc import Iterator
from typing import Any

from stream_client import StreamRecord


def get_output_text(response: dict[str, Any]) -> str:
    return "".join(item["content"][0]["text"] for item in response["output"])


def get_token_counts(usage: dict[str, Any]) -> tuple[int, int, int]:
    """Return the prompt, cached and output tokens of a chat or a response."""
    prompt, output = ("input_tokens", "output_tokens")
    if output not in usage:
        prompt, output = ("prompt_tokens", "completion_tokens")
    cached_tokens = usage.get(f"{prompt}_details", {}).get("cached_tokens", 0)
    return usage.get(prompt, 0), cached_tokens, usage[output]


def check_stream(record: StreamRecord, token_count: int) -> Iterator[str]:
    """Yield the violations in a stream whose choices have `token_count` tokens each."""
    numbers, outcome, reference = record.numbers, record.outcome, record.reference_text
    is_response = record.is_background or bool(record.response_id)
    if numbers != (list(range(len(numbers))) if is_response else sorted(set(numbers))):
        yield "an event is lost or repeated"
    texts = [record.text]
    texts += [
        record.other_texts.get(index, "") for index in range(1, record.choice_count)
    ]
    # The simulated model gives every choice the same tokens.
    if reference is not None and any(
        text != (reference if outcome else reference[: len(text)]) for text in texts
    ):
        yield "the text differs from that without faults"
    if record.reported_tiers - {record.tier}:
        yield "the answer has another tier than its request"
    if not outcome:
        return
    if is_response and get_output_text(outcome) != record.text:
        yield "the deltas differ from the final text"
    if not is_response and sorted(record.finished_indices) != list(range(len(texts))):
        yield "a choice has no end, or two"
    _, cached_tokens, output_tokens = get_token_counts(outcome["usage"])
    if output_tokens != token_count * record.choice_count:
        yield "the answer has the wrong length"
    # Choices can hit each other's blocks.
    if cached_tokens and record.is_uncached and record.choice_count == 1:
        yield "a new prompt counts as cached"


def check_bills(record: StreamRecord, bills: list[dict[str, Any]]) -> Iterator[str]:
    """`bills` are the merged usage records of the answer. A kill can lose the one with its outcome."""
    if len(bills) > 1:
        yield "an answer has two bills"
    for bill in bills:
        if bill["tier"] not in (None, record.tier):
            yield "a bill has another tier than its request"
        if record.outcome and bill["outcome"] == "completed":
            prompt, cached, output = get_token_counts(record.outcome["usage"])
            counts = (bill["prompt_tokens"], bill["output_tokens"])
            if counts != (prompt, output) or bill["cached_tokens"] > cached:
                yield "a bill differs from the answer's usage"


def check_replies(record: StreamRecord) -> Iterator[str]:
    """Yield the violations in the replies to the operations on a response. The last is a read on the healed cluster."""
    outcome, may_be_deleted = record.outcome, False
    is_absent = record.has_failed and not record.is_background
    for reply in record.replies:
        if reply.operation == "foreign read":
            if reply.status == 200:
                yield "another tenant does not get a 404"
        elif reply.operation == "delete":
            may_be_deleted = True
            is_absent |= reply.status == 200
        elif reply.status == 404:
            is_absent = True
            if (record.is_background or outcome) and not may_be_deleted:
                yield "a response is lost"
        elif stored := reply.get_outcome():
            if is_absent:
                yield "a response exists after its deletion, its failure or a 404"
            if outcome not in (None, stored) or (record.has_failed and stored["usage"]):
                yield "a response has a second outcome"
            if stored["usage"] and get_output_text(stored) != record.reference_text:
                yield "the stored text differs from that without faults"
            outcome = stored
    if "response_not_found" in record.error_codes and not may_be_deleted:
        yield "a response is lost"
    has_cancellation = any(reply.operation == "cancel" for reply in record.replies)
    is_cancelled = (outcome or {}).get("status") == "cancelled"
    if (is_cancelled or "response_cancelled" in record.error_codes) and not (
        has_cancellation or may_be_deleted
    ):
        yield "a response is cancelled without a request"
    if (record.is_background or outcome) and not record.replies[-1].is_final():
        yield "a response has no outcome"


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
