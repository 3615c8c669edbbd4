"""What a tenant is charged for answers and prompts whose lengths are unknown at their admission."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import openai
from event_streams import EventStream
from tenant_clients import connect_clients, wait_until
from test_openai import MODEL, start_cluster
from test_openai import pytestmark as deprecation_filter

pytestmark = deprecation_filter

OUTPUT_LIMIT = 500
OUTPUT_LIMIT_FLAG = f"--set=tenants.default.output_tokens_per_minute={OUTPUT_LIMIT}"


def check_output_limit(token_count: int) -> None:
    assert token_count <= 1.5 * OUTPUT_LIMIT


def test_resumed_choices_stay_within_the_output_limit(tmp_path: Path) -> None:
    with start_cluster(tmp_path, OUTPUT_LIMIT_FLAG) as cluster:
        streams = [EventStream(prompt=[n], n=2, max_tokens=100) for n in range(8)]
        for stream in streams:
            stream.connect(cluster.url).read_chunks(1).disconnect()

        def count_tokens(stream: EventStream) -> int:
            if stream.connect_once(cluster.url):
                stream.read_chunks()
            return sum(map(len, stream.list_answers()))

        with ThreadPoolExecutor(len(streams)) as threads:
            check_output_limit(sum(threads.map(count_tokens, streams)))


def test_long_answers_after_short_ones_stay_within_the_output_limit(
    tmp_path: Path,
) -> None:
    with start_cluster(tmp_path, OUTPUT_LIMIT_FLAG) as cluster:
        completions = cluster.client.with_options(max_retries=20).completions
        answer = completions.create(model=MODEL, prompt="Hello", max_tokens=1)
        fields = {"max_tokens": 300, "ignore_eos": False}
        for _ in range(30):
            stream = EventStream(prompt="Hello", stop=answer.choices[0].text, **fields)
            stream.connect(cluster.url).read_chunks()

        def count_tokens(index: int) -> int:
            stream = EventStream(prompt=[index], **fields)
            # Only a refusal for the limit ends the attempts.
            wait_until(
                lambda: (
                    stream.connect_once(cluster.url)
                    or stream.outcome == "rate_limit_exceeded"
                )
            )
            return len(stream.read_chunks().list_answers()[0])

        with ThreadPoolExecutor(16) as threads:
            check_output_limit(sum(threads.map(count_tokens, range(16))))


def test_a_cached_text_is_not_charged_as_uncached_while_it_is_tokenized(
    tmp_path: Path,
) -> None:
    flags = ["--gateways=4", "--set=hardware.prefill_tokens_per_second=10000000"]
    flags.append("--set=tenants.default.uncached_tokens_per_minute=100000000")
    # Long words that do not repeat make a text of megabytes that is slow to tokenize.
    text = " ".join(f"internationalization{index}" for index in range(100_000))
    with start_cluster(tmp_path, *flags):
        first_client, *other_clients = connect_clients(tmp_path, "default", 20)

        def send_prompt(client: openai.OpenAI, prompt: str) -> tuple[int, int]:
            """Returns the cached tokens, and the remainder of the uncached limit."""
            response = client.completions.with_raw_response.create(
                model=MODEL, prompt=prompt, max_tokens=1
            )
            return (
                response.parse().usage.prompt_tokens_details.cached_tokens,
                int(response.headers["x-ratelimit-remaining-uncached-tokens"]),
            )

        wait_until(lambda: send_prompt(first_client, text)[0])
        for client in other_clients:
            cached_count, early_remainder = send_prompt(client, text)
            excess_count = send_prompt(client, "Hello")[1] - early_remainder
            assert excess_count < cached_count / 2
