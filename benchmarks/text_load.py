#!/usr/bin/env python3
"""Sends open-loop load like the `rated` workload, as text, and prints the outcomes.

    kvfleet up --prefill 8 --decode 12 &
    benchmarks/text_load.py --rate 90

`kvfleet bench` sends token ids, so it never reaches admission on an estimated length.
This script does not verify the answers.
"""

import argparse
import asyncio
import json
import math
import random
import time
from collections import Counter
from contextlib import closing

# Each is one token of the built-in tokenizer.
WORDS = [" the", " cache", " block", " worker", " reads", " writes", " a", " long"]
UPLOAD_SHARE = 0.3
MEAN_DOCUMENT_TOKENS = 60_000
DOCUMENT_SIGMA = 0.8
MAX_DOCUMENT_TOKENS = 200_000
HOT_PREFIX_TOKENS = 80_000
QUESTION_TOKENS = 500
OUTPUT_TOKENS = 400
FIRST_TOKEN_TARGET_SECONDS = 2


def generate_text(generator: random.Random, token_count: int) -> str:
    return "".join(generator.choices(WORDS, k=token_count))


def draw_document_tokens(generator: random.Random) -> int:
    mu = math.log(MEAN_DOCUMENT_TOKENS) - DOCUMENT_SIGMA**2 / 2
    return min(int(generator.lognormvariate(mu, DOCUMENT_SIGMA)), MAX_DOCUMENT_TOKENS)


def generate_prompts(generator: random.Random, request_count: int) -> list[str]:
    sessions: list[str] = []
    prompts = []
    for _ in range(request_count):
        if not sessions or generator.random() < UPLOAD_SHARE:
            index = len(sessions)
            sessions.append(generate_text(generator, draw_document_tokens(generator)))
        else:
            index = generator.randrange(len(sessions))
            sessions[index] += generate_text(generator, QUESTION_TOKENS)
        prompts.append(sessions[index])
    return prompts


async def read_stream(port: int, path: str, body: str) -> tuple[float, bytes]:
    """Returns the time of the first token, and the last event's data or the error."""
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with closing(writer):
        # With HTTP/1.0, the response has no chunk headers between its lines.
        head = f"POST {path} HTTP/1.0\r\ncontent-length: {len(body)}"
        writer.write(f"{head}\r\n\r\n{body}".encode())
        # The status line waits for the first token.
        await reader.readline()
        first_token_time = time.monotonic()
        last_line = (await reader.read()).strip().rpartition(b"\n")[2]
    return first_token_time, last_line.removeprefix(b"data: ")


async def send_completion(port: int, prompt: str, arrival_time: float) -> str:
    """Returns `in time`, `late`, `no outcome`, or the error's type and code."""
    await asyncio.sleep(arrival_time - time.monotonic())
    options = {"max_tokens": OUTPUT_TOKENS, "ignore_eos": True, "stream": True}
    body = json.dumps({"prompt": prompt} | options)
    first_token_time, data = await read_stream(port, "/v1/completions", body)
    is_late = first_token_time - arrival_time > FIRST_TOKEN_TARGET_SECONDS
    if data == b"[DONE]":
        return "late" if is_late else "in time"
    if data.startswith(b'{"error"'):
        return "{type} {code}".format_map(json.loads(data)["error"])
    return "no outcome"


async def run_load(args: argparse.Namespace) -> Counter[str]:
    generator = random.Random(args.seed)
    warm_up_count = int(args.rate * args.warm_up_seconds)
    prompts = generate_prompts(generator, warm_up_count + int(args.rate * args.seconds))
    if args.hot_prefix:
        prefix = generate_text(generator, HOT_PREFIX_TOKENS)
        # The first request caches the prefix.
        for index in [0, *range(warm_up_count, len(prompts), 4)]:
            prompts[index] = prefix + generate_text(generator, QUESTION_TOKENS)
    arrival_time = time.monotonic()
    requests = []
    for prompt in prompts:
        arrival_time += generator.expovariate(args.rate)
        requests.append(send_completion(args.port, prompt, arrival_time))
    return Counter((await asyncio.gather(*requests))[warm_up_count:])


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=float, default=60, help="in requests/s")
    parser.add_argument("--warm-up-seconds", type=float, default=15)
    parser.add_argument("--seconds", type=float, default=30, help="after the warm-up")
    return parser


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--port", type=int, default=8000, help="of a local gateway")
    parser.add_argument(
        "--hot-prefix",
        action="store_true",
        help="after the warm-up, every fourth request has the same long prefix",
    )
    print(json.dumps(asyncio.run(run_load(parser.parse_args())), sort_keys=True))


if __name__ == "__main__":
    main()
