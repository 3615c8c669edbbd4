#!/usr/bin/env python3
"""Measures how long idle documents keep hitting under load, with and without a lifetime.

    kvfleet up --prefill 8 --dram-capacity 51.2GB --ssd-capacity 400GB &
    kvfleet bench --attach .kvfleet --short-run --duration 10m &
    benchmarks/lifetimes.py --delay 120

A request refreshes its document, so each age has documents of its own.
"""

import argparse
import random
import time

import openai

DOCUMENT_TOKENS = 117 * 512
DOCUMENTS_PER_AGE = 3


def prewarm_document(
    client: openai.OpenAI, token: int, ttl: str | None
) -> openai.types.CompletionUsage:
    usage = client.completions.create(
        model="kvfleet-sim",
        prompt="",
        max_tokens=0,
        # The SDK is slow to validate a long list in `prompt`.
        extra_body={
            "prompt": [token] * (DOCUMENT_TOKENS + 1),
            "prompt_cache_options": {"ttl": ttl},
        },
    ).usage
    assert usage is not None
    return usage


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", default="http://127.0.0.1:8000")
    parser.add_argument("--delay", type=float, default=0, help="seconds of warm-up")
    parser.add_argument("--ages", type=int, nargs="+", default=range(60, 541, 60))
    arguments = parser.parse_args()
    client = openai.OpenAI(base_url=f"{arguments.url}/v1", api_key="-", max_retries=8)
    time.sleep(arguments.delay)
    groups = []
    for age in sorted(arguments.ages):
        for ttl in None, "30m":
            tokens = [random.getrandbits(32) for _ in range(DOCUMENTS_PER_AGE)]
            for token in tokens:
                grant = (
                    prewarm_document(client, token, ttl).to_dict().get("cache_lifetime")
                )
                if ttl and grant != {"tokens": DOCUMENT_TOKENS, "seconds": 1800}:
                    print(f"a document for age {age} s was granted only {grant}")
            groups.append((time.monotonic() + age, age, ttl, tokens))
    for due_at, age, ttl, tokens in groups:
        time.sleep(max(0, due_at - time.monotonic()))
        details = [
            prewarm_document(client, token, None).prompt_tokens_details
            for token in tokens
        ]
        counts = [(detail.cached_tokens or 0) if detail else 0 for detail in details]
        shares = [f"{count / DOCUMENT_TOKENS:.0%}" for count in counts]
        print(f"age {age} s, ttl {ttl}: cached", *shares, flush=True)


if __name__ == "__main__":
    main()
