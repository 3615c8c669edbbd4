#!/usr/bin/env python3
"""Compares follow-ups by `previous_response_id` with resent ones, under a load like `rated`.

    kvfleet up --prefill 8 --decode 12 --gateways 3 &
    benchmarks/conversation_load.py 8000 8001 8002

Half of the conversations are stored. Turn 50 is sent in both forms, in random order and on
the same cached blocks, so that both meet the same queues. The text is random paragraphs of this
project's documents. This script does not verify the answers.
"""

import argparse
import asyncio
import json
import math
import random
import sys
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import text_load as workload

BYTES_PER_TOKEN = 4
LONG_TURN_COUNT = 50
LONG_CONVERSATION_COUNT = 8
# Without a gap, the form that is prepared later would always wait for the other's prefill.
PAIR_GAP_SECONDS = 0.05
# Of the requests, for each of the two forms.
LONG_FOLLOW_UP_SHARE = 0.1


@dataclass
class Conversation:
    is_stored: bool
    items: list[Any]
    previous_id: str | None = None


@dataclass
class Sample:
    body_bytes: int
    first_token_seconds: float = math.inf
    prompt_tokens: int = 0
    cached_tokens: int = 0


class LoadGenerator:
    def __init__(self, ports: list[int], seed: int) -> None:
        self.ports, self.random = ports, random.Random(seed)
        paths = sorted(Path(__file__).resolve().parents[1].glob("docs/*.md"))
        blocks = (block for path in paths for block in path.read_text().split("\n\n"))
        self.paragraphs = [block + "\n\n" for block in blocks if block[:1].isalpha()]
        self.idle_conversations: list[Conversation] = []
        self.samples: dict[str, list[Sample]] = defaultdict(list)

    def generate_text(self, token_count: float) -> str:
        text = ""
        while len(text) < token_count * BYTES_PER_TOKEN:
            text += self.random.choice(self.paragraphs)
        return text

    async def send_turn(
        self, conversation: Conversation, text: str, output_tokens: int
    ) -> tuple[Conversation | None, Sample]:
        """Return the longer conversation, unless the request was refused or failed."""
        message = {"role": "user", "content": text}
        items = [*conversation.items, message]
        body = json.dumps(
            {
                "input": [message] if conversation.is_stored else items,
                "previous_response_id": conversation.previous_id,
                "store": conversation.is_stored,
                "max_output_tokens": output_tokens,
                "ignore_eos": True,
                "stream": True,
            }
        )
        port, start_time = self.random.choice(self.ports), time.monotonic()
        first_token_time, data = await workload.read_stream(port, "/v1/responses", body)
        response = json.loads(data).get("response", {})
        if not (usage := response.get("usage")):
            print(data.decode()[:300], file=sys.stderr)
            return None, Sample(len(body))
        cached_tokens = usage["input_tokens_details"]["cached_tokens"]
        sample = Sample(
            len(body),
            first_token_time - start_time,
            usage["input_tokens"],
            cached_tokens,
        )
        previous_id = response["id"] if conversation.is_stored else None
        items += response["output"]
        return Conversation(conversation.is_stored, items, previous_id), sample

    async def create_long_conversation(self) -> Conversation:
        conversation = Conversation(True, [])
        token_count = workload.MEAN_DOCUMENT_TOKENS
        for _ in range(LONG_TURN_COUNT - 1):
            text = self.generate_text(token_count)
            longer, _ = await self.send_turn(conversation, text, 1)
            if longer is None:
                raise RuntimeError("the idle cluster did not complete a request")
            conversation, token_count = longer, workload.QUESTION_TOKENS
        return conversation

    async def send_sample(
        self, group: str | None, conversation: Conversation, text: str
    ) -> Conversation | None:
        """`group` is None during the warm-up."""
        longer, sample = await self.send_turn(
            conversation, text, workload.OUTPUT_TOKENS
        )
        if group:
            kind = "stored" if conversation.is_stored else "resent"
            self.samples[f"{group}, {kind}"].append(sample)
        return longer

    async def send_request(
        self, long_conversations: list[Conversation], is_scored: bool
    ) -> None:
        draw, idle = self.random.random(), self.idle_conversations
        token_count: float = workload.QUESTION_TOKENS - workload.OUTPUT_TOKENS
        if draw < workload.UPLOAD_SHARE:
            group, conversation = "upload", Conversation(self.random.random() < 0.5, [])
            token_count = workload.draw_document_tokens(self.random)
        elif idle and draw < 1 - 2 * LONG_FOLLOW_UP_SHARE:
            group = "follow-up"
            conversation = idle.pop(self.random.randrange(len(idle)))
        else:
            # Half of these draws send a pair, which keeps the request rate.
            if self.random.random() < 0.5:
                await self.send_pair(self.random.choice(long_conversations), is_scored)
            return
        text = self.generate_text(token_count)
        if longer := await self.send_sample(
            group if is_scored else None, conversation, text
        ):
            idle.append(longer)

    async def send_pair(self, stored: Conversation, is_scored: bool) -> None:
        group = f"turn {LONG_TURN_COUNT}" if is_scored else None
        token_count = workload.QUESTION_TOKENS - workload.OUTPUT_TOKENS
        pair = self.random.sample([stored, Conversation(False, stored.items)], 2)
        async with asyncio.TaskGroup() as tasks:
            for conversation in pair:
                text = self.generate_text(token_count)
                tasks.create_task(self.send_sample(group, conversation, text))
                await asyncio.sleep(PAIR_GAP_SECONDS)


def format_samples(samples: list[Sample]) -> str:
    times = sorted(sample.first_token_seconds for sample in samples)
    good_count = sum(time <= workload.FIRST_TOKEN_TARGET_SECONDS for time in times)
    median, p99 = (1000 * times[int(len(times) * share)] for share in (0.5, 0.99))
    prompt_tokens = sum(sample.prompt_tokens for sample in samples)
    hit_ratio = sum(sample.cached_tokens for sample in samples) / max(prompt_tokens, 1)
    return (
        f"{len(times)} requests, {good_count / len(times):.2%} good, "
        f"{hit_ratio:.2%} hits, TTFT p50 {median:.0f} ms and p99 {p99:.0f} ms, "
        f"bodies up to {max(sample.body_bytes for sample in samples)} bytes"
    )


async def run_load(args: argparse.Namespace) -> None:
    generator = LoadGenerator(args.ports, args.seed)
    long_conversations = await asyncio.gather(
        *(generator.create_long_conversation() for _ in range(LONG_CONVERSATION_COUNT))
    )
    start_time, offset = time.monotonic(), 0.0
    async with asyncio.TaskGroup() as tasks:
        while offset < args.warm_up_seconds + args.seconds:
            await asyncio.sleep(start_time + offset - time.monotonic())
            is_scored = offset >= args.warm_up_seconds
            tasks.create_task(generator.send_request(long_conversations, is_scored))
            offset += generator.random.expovariate(args.rate)
    for group, samples in sorted(generator.samples.items()):
        print(f"{group}: {format_samples(samples)}")


def main() -> None:
    parser = workload.create_parser(__doc__)
    parser.add_argument("ports", type=int, nargs="+", help="of local gateways")
    asyncio.run(run_load(parser.parse_args()))


if __name__ == "__main__":
    main()
