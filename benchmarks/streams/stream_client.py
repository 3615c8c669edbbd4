"""A client that reconnects to chat streams and background responses, and records what it gets."""

import asyncio
import json
import math
import random
import time
from collections.abc import AsyncIterator
from contextlib import ExitStack
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

OWNER_KEY, OTHER_KEY = "owner", "other"
SILENCE_TIMEOUT_SECONDS = 1.0
FIRST_EVENT_TIMEOUT_SECONDS = 4.0
AVOIDANCE_SECONDS = 3.0
MAX_CONNECTION_COUNT = 20
RETRY_DELAY_SECONDS = 0.05
# Of each step of a client that leaves: reading, ignoring further events, and waiting before it resumes.
MAX_LEAVE_DELAY_SECONDS = 0.3
MAX_LEAVE_COUNT = 3


@dataclass
class Reply:
    """To an operation on a stored response. `status` is None if the connection broke or timed out."""

    operation: str
    status: int | None
    body: dict[str, Any] | None = None

    def get_outcome(self) -> dict[str, Any] | None:
        status = (self.body or {}).get("status")
        return None if status in (None, "queued", "in_progress") else self.body

    def is_final(self) -> bool:
        return self.status == 404 or self.get_outcome() is not None


@dataclass
class StreamRecord:
    is_background: bool
    # That of choice 0.
    text: str = ""
    last_event_id: str = ""
    response_id: str = ""
    # A response's sequence numbers, or the token count of a chat after each chunk.
    numbers: list[int] = field(default_factory=list)
    # The last response object, or the last chunk.
    outcome: dict[str, Any] | None = None
    error_codes: list[str] = field(default_factory=list)
    # From each reconnect to the next event.
    stall_seconds: list[float] = field(default_factory=list)
    # The text of the same request without faults, for a sample of the streams.
    reference_text: str | None = None
    choice_count: int = 1
    tier: str = "default"
    # The share of the working connections that the client closes in order to resume.
    leave_share: float = 0
    may_regenerate: bool = False
    # No other request has sent a block of the prompt.
    is_uncached: bool = False
    # By choice index, from 1.
    other_texts: dict[int, str] = field(default_factory=dict)
    finished_indices: list[int] = field(default_factory=list)
    reported_tiers: set[str] = field(default_factory=set)
    # The start of the `answer_id` in its usage records.
    answer_id: str = ""
    # The stream has ended with `response.failed`.
    has_failed: bool = False
    replies: list[Reply] = field(default_factory=list)

    def can_resume(self) -> bool:
        return self.is_background or not self.response_id


class Gateways:
    def __init__(self, urls: list[str], seed: int) -> None:
        self.failure_times = dict.fromkeys(urls, -AVOIDANCE_SECONDS)
        self.random = random.Random(seed)

    def select_url(self) -> str:
        cutoff, times = time.monotonic() - AVOIDANCE_SECONDS, self.failure_times
        return self.random.choice(
            [url for url in times if times[url] < cutoff] or list(times)
        )

    async def fetch_json(
        self, target: str, key: str, body: str = "", method: str = ""
    ) -> tuple[int, Any]:
        with ExitStack() as stack:
            reader = await send_request(
                stack, self.select_url(), target, {"x-api-key": key}, body, method
            )
            head, _, content = (await reader.read()).partition(b"\r\n\r\n")
        try:
            return int(head.split()[1]), json.loads(content)
        except (IndexError, ValueError) as error:
            raise EOFError(f"the reply to {target} is truncated") from error

    async def read_stream(self, path: str, fields: dict[str, Any]) -> StreamRecord:
        record = StreamRecord("background" in fields)
        await self.fill_record(record, path, fields)
        return record

    def draw_stay_seconds(self, record: StreamRecord) -> float:
        """Return for how long the client reads its next connection, from the first event."""
        may_leave = record.leave_share and len(record.stall_seconds) < MAX_LEAVE_COUNT
        if may_leave and self.random.random() < record.leave_share:
            return max(0, self.random.uniform(-1, 1)) * MAX_LEAVE_DELAY_SECONDS
        return math.inf

    async def leave_connection(self, connection: ExitStack) -> None:
        """The events that arrive before the close count as lost."""
        await asyncio.sleep(self.random.uniform(0, MAX_LEAVE_DELAY_SECONDS))
        connection.close()
        await asyncio.sleep(self.random.uniform(0, MAX_LEAVE_DELAY_SECONDS))

    async def fill_record(
        self, record: StreamRecord, path: str, fields: dict[str, Any]
    ) -> None:
        body, reconnected_at = json.dumps(fields), None
        # Abandoned connections stay open, so their gateways compete with the later ones.
        with ExitStack() as stack:
            for _ in range(MAX_CONNECTION_COUNT):
                url, connection = self.select_url(), stack.enter_context(ExitStack())
                stay_seconds, leave_at = self.draw_stay_seconds(record), math.inf
                try:
                    async for event_id, event in read_events(
                        connection, url, path, body, record
                    ):
                        if error := event.get("error"):
                            record.error_codes.append(error["code"])
                            if not record.can_resume():
                                # `response.failed` may follow.
                                continue
                            if not (error["retryable"] and record.numbers):
                                return
                            await asyncio.sleep(RETRY_DELAY_SECONDS)
                            break
                        if reconnected_at:
                            record.stall_seconds.append(
                                time.monotonic() - reconnected_at
                            )
                            reconnected_at = None
                        record_event(record, event_id, event)
                        if record.outcome or record.has_failed:
                            return
                        leave_at = min(leave_at, time.monotonic() + stay_seconds)
                        if time.monotonic() >= leave_at and record.can_resume():
                            await self.leave_connection(connection)
                            break
                except (OSError, EOFError):
                    self.failure_times[url] = time.monotonic()
                if not record.can_resume():
                    return
                # The next connection starts another request, which can hit the blocks of this one.
                record.is_uncached &= bool(record.numbers)
                if record.text or record.other_texts:
                    reconnected_at = reconnected_at or time.monotonic()


async def send_request(
    stack: ExitStack,
    url: str,
    target: str,
    headers: dict[str, str],
    body: str,
    method: str = "",
) -> asyncio.StreamReader:
    address = urlsplit(url)
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    stack.callback(writer.close)
    # With HTTP/1.0, the response has no chunk headers between its lines.
    lines = [
        f"{method or ('POST' if body else 'GET')} {target} HTTP/1.0",
        f"content-length: {len(body)}",
    ]
    lines += [f"{name}: {value}" for name, value in headers.items()]
    writer.write("\r\n".join([*lines, "", body]).encode())
    return reader


async def read_events(
    stack: ExitStack, url: str, path: str, body: str, record: StreamRecord
) -> AsyncIterator[tuple[str, Any]]:
    """Yield the id and the data of each event after those of `record`, or an error's body."""
    headers = {"x-api-key": OWNER_KEY}
    if record.response_id:
        path += f"/{record.response_id}?stream=true&starting_after={record.numbers[-1]}"
        body = ""
    elif record.last_event_id:
        headers["last-event-id"] = record.last_event_id
        headers["x-regenerate"] = json.dumps(record.may_regenerate)
    reader, buffer = await send_request(stack, url, path, headers, body), b""
    while True:
        async with asyncio.timeout(
            SILENCE_TIMEOUT_SECONDS
            if record.text and record.can_resume()
            else FIRST_EVENT_TIMEOUT_SECONDS
        ):
            data = await reader.read(1 << 20)
        if not data:
            break
        *events, buffer = (buffer + data).split(b"\n\n")
        for event in events:
            lines = dict(line.partition(b": ")[::2] for line in event.split(b"\n"))
            yield lines.get(b"id", b"").decode(), json.loads(lines[b"data"])
    if b"application/json" not in buffer or not buffer.endswith(b"}}"):
        raise EOFError
    yield "", json.loads(buffer.partition(b"\r\n\r\n")[2])


def record_event(record: StreamRecord, event_id: str, event: Any) -> None:
    if "type" in event:
        record.has_failed = event["type"] == "response.failed"
        if not record.has_failed:
            record.numbers.append(event["sequence_number"])
        record.text += event.get("delta", "")
        if item := event.get("item"):
            record.answer_id = item["id"].split("_")[1]
        if response := event.get("response"):
            record.response_id = response["id"]
            record.reported_tiers.add(response.get("service_tier", "default"))
            record.outcome = response if response["usage"] else None
        return
    record.answer_id = event["id"].removeprefix("chatcmpl-")
    record.reported_tiers.add(event.get("service_tier", "default"))
    for choice in event["choices"]:
        record.numbers.append(event["usage"]["completion_tokens"])
        record.last_event_id = event_id
        index, text = choice["index"], choice["delta"]["content"]
        if index:
            record.other_texts[index] = record.other_texts.get(index, "") + text
        else:
            record.text += text
        if choice["finish_reason"]:
            record.finished_indices.append(index)
    # Only the final usage has details.
    if "prompt_tokens_details" in event["usage"]:
        record.outcome = event
