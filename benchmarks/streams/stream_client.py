"""A client that reconnects to chat streams and background responses, and records what it gets."""

import asyncio
import json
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


@dataclass
class StreamRecord:
    is_background: bool
    text: str = ""
    last_event_id: str = ""
    response_id: str = ""
    # A background response's sequence numbers, or the token count of a chat after each chunk.
    numbers: list[int] = field(default_factory=list)
    # The last response object, or the last chunk.
    outcome: dict[str, Any] | None = None
    error_codes: list[str] = field(default_factory=list)
    # From each reconnect to the next event.
    stall_seconds: list[float] = field(default_factory=list)
    # The text of the same request without faults, for a sample of the streams.
    reference_text: str | None = None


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
        self, target: str, key: str, body: str = ""
    ) -> tuple[int, Any]:
        with ExitStack() as stack:
            reader = await send_request(
                stack, self.select_url(), target, {"x-api-key": key}, body
            )
            head, _, content = (await reader.read()).partition(b"\r\n\r\n")
        return int(head.split()[1]), json.loads(content)

    async def read_stream(self, path: str, fields: dict[str, Any]) -> StreamRecord:
        record, body = StreamRecord("background" in fields), json.dumps(fields)
        reconnected_at = None
        # Abandoned connections stay open, so their gateways compete with the later ones.
        with ExitStack() as stack:
            for _ in range(MAX_CONNECTION_COUNT):
                url = self.select_url()
                try:
                    async for event_id, event in read_events(
                        stack, url, path, body, record
                    ):
                        if error := event.get("error"):
                            record.error_codes.append(error["code"])
                            if not (error["retryable"] and record.numbers):
                                return record
                            await asyncio.sleep(RETRY_DELAY_SECONDS)
                            break
                        if reconnected_at:
                            record.stall_seconds.append(
                                time.monotonic() - reconnected_at
                            )
                            reconnected_at = None
                        record_event(record, event_id, event)
                        if record.outcome:
                            return record
                except (OSError, EOFError):
                    self.failure_times[url] = time.monotonic()
                if record.text:
                    reconnected_at = reconnected_at or time.monotonic()
        return record


async def send_request(
    stack: ExitStack, url: str, target: str, headers: dict[str, str], body: str
) -> asyncio.StreamReader:
    address = urlsplit(url)
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    stack.callback(writer.close)
    # With HTTP/1.0, the response has no chunk headers between its lines.
    lines = [
        f"{'POST' if body else 'GET'} {target} HTTP/1.0",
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
        headers |= {"last-event-id": record.last_event_id, "x-regenerate": "false"}
    reader, buffer = await send_request(stack, url, path, headers, body), b""
    while True:
        async with asyncio.timeout(
            SILENCE_TIMEOUT_SECONDS if record.text else FIRST_EVENT_TIMEOUT_SECONDS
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
    if record.is_background:
        record.numbers.append(event["sequence_number"])
        record.text += event.get("delta", "")
        if response := event.get("response"):
            record.response_id = response["id"]
            record.outcome = response if response["usage"] else None
    else:
        (choice,) = event["choices"]
        record.numbers.append(event["usage"]["completion_tokens"])
        record.text += choice["delta"]["content"]
        record.last_event_id = event_id
        record.outcome = event if choice["finish_reason"] else None
