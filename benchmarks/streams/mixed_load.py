"""A load of chats with `n` above 1, flex requests, and stored and background responses.

Its clients also leave working streams and resume them, and read, cancel and delete responses in progress.
"""

import argparse
import asyncio
import json
import time
from threading import Event
from typing import Any

import text_load as workload
from conversation_load import Conversation
from stream_client import OTHER_KEY, OWNER_KEY, Gateways, Reply, StreamRecord

# The prefill of the longest takes about 150 ms.
PROMPT_TOKEN_COUNTS = [20, 1500, 6000, 27_000]
CHOICE_COUNTS = [1, 2, 4, 16, 16]
FLEX_SHARE, FOLLOW_UP_SHARE, LEAVE_SHARE = 0.25, 0.3, 0.6
OPERATIONS = ["read"] * 4 + ["cancel", "delete"]
MAX_OPERATION_DELAY_SECONDS = 2.5
OPERATION_TIMEOUT_SECONDS = 2
POLL_INTERVAL_SECONDS = 0.2
# For a request that must succeed on the healed cluster.
RECOVERY_TIMEOUT_SECONDS = 120
MAX_CONCURRENT_REQUESTS = 64


async def send_operation(gateways: Gateways, response_id: str, operation: str) -> Reply:
    target = f"/v1/responses/{response_id}"
    key, method, target = {
        "read": (OWNER_KEY, "GET", target),
        "foreign read": (OTHER_KEY, "GET", target),
        "cancel": (OWNER_KEY, "POST", f"{target}/cancel"),
        "delete": (OWNER_KEY, "DELETE", target),
    }[operation]
    try:
        async with asyncio.timeout(OPERATION_TIMEOUT_SECONDS):
            status, body = await gateways.fetch_json(target, key, method=method)
    except (OSError, EOFError):
        return Reply(operation, None)
    return Reply(operation, status, body if status == 200 else None)


async def read_outcome(gateways: Gateways, record: StreamRecord) -> None:
    """Add replies to `record` until one is final. A response without `background` has none if its gateway was lost."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        reply = await send_operation(gateways, record.response_id, "read")
        record.replies.append(reply)
        if reply.is_final() or not (record.is_background or record.outcome):
            return
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


async def read_outcomes(gateways: Gateways, records: list[StreamRecord]) -> None:
    semaphore = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)

    async def read_response(record: StreamRecord) -> None:
        async with semaphore:
            reply = await send_operation(gateways, record.response_id, "foreign read")
            record.replies.append(reply)
            await read_outcome(gateways, record)

    await asyncio.gather(
        *(read_response(record) for record in records if record.response_id)
    )


class MixedLoad:
    def __init__(self, args: argparse.Namespace, urls: list[str], seed: int) -> None:
        self.args, self.gateways = args, Gateways(urls, seed)
        self.random = self.gateways.random
        # Each record with the whole conversation that it answers.
        self.turns: list[tuple[StreamRecord, list[Any]]] = []
        self.idle_conversations: list[Conversation] = []

    async def send_turn(self) -> None:
        random, idle = self.random, self.idle_conversations
        conversation = Conversation(random.random() < 0.5, [])
        if idle and random.random() < FOLLOW_UP_SHARE:
            conversation = idle.pop(random.randrange(len(idle)))
        text = workload.generate_text(random, random.choice(PROMPT_TOKEN_COUNTS))
        message = {"role": "user", "content": text}
        record = StreamRecord(
            is_background=conversation.is_stored and random.random() < 0.6,
            tier="flex" if random.random() < FLEX_SHARE else "default",
            leave_share=LEAVE_SHARE,
            may_regenerate=random.random() < 0.8,
            is_uncached=not conversation.items,
        )
        self.turns.append((record, messages := [*conversation.items, message]))
        fields = self.get_limits() | {"stream": True, "service_tier": record.tier}
        if not conversation.is_stored:
            record.choice_count = random.choice(CHOICE_COUNTS)
            options = {"include_usage": True, "continuous_usage_stats": True}
            fields |= {"messages": messages, "stream_options": options}
            fields["n"] = record.choice_count
            if random.random() < 0.5:
                # Every attempt then has a whole prefill.
                fields["prompt_cache_options"] = {"mode": "explicit"}
            await self.gateways.fill_record(record, "/v1/chat/completions", fields)
            return
        fields |= {"input": [message], "background": record.is_background}
        fields["previous_response_id"] = conversation.previous_id
        reading = self.gateways.fill_record(record, "/v1/responses", fields)
        await self.send_operations(record, asyncio.ensure_future(reading))
        if record.outcome and all(r.operation != "delete" for r in record.replies):
            answer = {"role": "assistant", "content": record.text}
            idle.append(Conversation(True, [*messages, answer], record.response_id))

    def get_limits(self) -> dict[str, Any]:
        return {"max_tokens": self.args.output_tokens, "ignore_eos": True}

    async def send_operations(
        self, record: StreamRecord, reading: asyncio.Future[None]
    ) -> None:
        """One at a time, so that `record.replies` has the order in which they took effect."""

        async def send(operation: str) -> None:
            reply = await send_operation(self.gateways, record.response_id, operation)
            record.replies.append(reply)

        await asyncio.sleep(self.random.uniform(0, MAX_OPERATION_DELAY_SECONDS))
        if record.response_id:
            await send(self.random.choice(OPERATIONS))
        await reading
        if record.response_id:
            await send("read")

    async def fetch_references(self) -> None:
        """Each is a plain chat with a salt of its own, so it uses neither the store nor the load's blocks."""
        semaphore = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS

        async def fetch_reference(record: StreamRecord, messages: list[Any]) -> None:
            fields = {"messages": messages, "cache_salt": "reference"}
            body = json.dumps(fields | self.get_limits())
            async with semaphore:
                while time.monotonic() < deadline:
                    status, reply = await self.gateways.fetch_json(
                        "/v1/chat/completions", OWNER_KEY, body
                    )
                    if status == 200:
                        (choice,) = reply["choices"]
                        record.reference_text = choice["message"]["content"]
                        return
                    await asyncio.sleep(POLL_INTERVAL_SECONDS)
            raise TimeoutError("the healed cluster did not answer a plain chat")

        await asyncio.gather(
            *(fetch_reference(*turn) for turn in self.turns if turn[0].numbers)
        )

    async def send_load(self, is_healed: Event) -> list[StreamRecord]:
        """Send requests until `is_healed` is set."""
        async with asyncio.TaskGroup() as tasks:
            while not is_healed.is_set():
                tasks.create_task(self.send_turn())
                rate = self.args.rate / self.args.processes
                await asyncio.sleep(self.random.expovariate(rate))
        records = [record for record, _ in self.turns]
        await asyncio.gather(
            self.fetch_references(), read_outcomes(self.gateways, records)
        )
        return records
