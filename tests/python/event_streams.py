"""A client of completion and chat streams that resumes them with `Last-Event-ID`."""

import copy
import http.client
import json
import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, Self
from urllib.parse import urlsplit

from tenant_clients import wait_until


def list_gateway_urls(state_directory: Path) -> list[str]:
    return json.loads((state_directory / "cluster.json").read_text())["gateway_urls"]


@contextmanager
def pause_processes(*process_ids: int) -> Iterator[None]:
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


class EventStream:
    """One answer. `outcome` is `[DONE]`, an error's code, or None while it is open."""

    def __init__(self, **fields: Any) -> None:
        self.body = {
            "stream": True,
            "return_token_ids": True,
            "ignore_eos": True,
        } | fields
        self.last_id, self.chunks = "", list[dict[str, Any]]()
        self.outcome: str | None = None

    def fork_stream(self, **fields: Any) -> Self:
        """Returns another client with the chunks so far, whose request has `fields`."""
        fork = copy.copy(self)
        fork.body, fork.chunks = self.body | fields, list(self.chunks)
        return fork

    def connect_once(self, url: str, headers: dict[str, str] | None = None) -> bool:
        """Returns whether the request was not refused."""
        path = "chat/completions" if "messages" in self.body else "completions"
        headers = {"last-event-id": self.last_id} | (headers or {})
        self.connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=60)
        self.connection.request("POST", f"/v1/{path}", json.dumps(self.body), headers)
        self.response, self.outcome = self.connection.getresponse(), None
        if self.response.status != 200:
            self.outcome = json.load(self.response)["error"]["code"]
            self.connection.close()
        return self.response.status not in (429, 503)

    def connect(self, url: str, headers: dict[str, str] | None = None) -> Self:
        wait_until(lambda: self.connect_once(url, headers))
        return self

    def regenerate_answer(self, url: str) -> Self:
        """A busy machine's refusal of a regeneration has the code `stream_lost`."""
        wait_until(lambda: self.connect(url).outcome != "stream_lost")
        return self

    def read_chunks(self, chunk_count: int = 1 << 30) -> Self:
        end_index = len(self.chunks) + chunk_count
        while self.outcome is None and len(self.chunks) < end_index:
            line = self.response.readline().decode()
            assert line, "the stream ended without an outcome"
            name, _, value = line.strip().partition(": ")
            if name == "id":
                self.last_id = value
            elif value == "[DONE]":
                self.outcome = value
            elif name == "data" and "error" in (chunk := json.loads(value)):
                self.outcome = chunk["error"]["code"]
            elif name == "data":
                self.chunks.append(chunk)
        if self.outcome:
            self.disconnect()
        return self

    def disconnect(self) -> Self:
        self.response.close()
        self.connection.close()
        return self

    def list_choices(self) -> list[dict[str, Any]]:
        return [choice for chunk in self.chunks for choice in chunk["choices"]]

    def list_answers(self) -> list[list[int]]:
        answers: list[list[int]] = [[] for _ in range(self.body.get("n", 1))]
        for choice in self.list_choices():
            answers[choice["index"]] += choice["token_ids"]
        return answers
