"""Rate limits across three gateways, with OpenAI's and Anthropic's clients."""

import itertools
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import anthropic
import openai
import pytest
from tenant_clients import connect_clients, create_key_setting, wait_until
from test_openai import IGNORE_EOS, MODEL, start_cluster

pytestmark = pytest.mark.filterwarnings("ignore:^deprecated$:DeprecationWarning")

# Each tenant is named after its limit. A request has 1,024 cached or uncached tokens, and 4 of output.
LIMITS = {
    "requests": 100,
    "uncached_tokens": 100 * 1025,
    "cached_tokens": 100 * 1024,
    "output_tokens": 100 * 4,
}
FLAGS = ("--gateways=3", "--set=gateway.drain_delay=0s")
FIRST_TOKENS = itertools.count()
# It is below the refusal cutoff, at which credit admits a request.
MAX_PLANNED_ADMISSION_MS = 20


def send_prompt(client, tenant):
    """Returns the code of a refusal, or the usage."""
    first_token = next(FIRST_TOKENS) if tenant == "uncached_tokens" else 0
    try:
        return client.completions.create(
            model=MODEL,
            prompt=[first_token] * 1025,
            max_tokens=4,
            extra_body=IGNORE_EOS,
        ).usage
    except openai.APIStatusError as error:
        assert error.status_code in (429, 502, 503), error
        return error.code


def count_usage(tenant, results):
    usages = [result for result in results if not isinstance(result, str)]
    cached = sum(usage.prompt_tokens_details.cached_tokens for usage in usages)
    return {
        "requests": len(usages),
        "uncached_tokens": sum(usage.prompt_tokens for usage in usages) - cached,
        "cached_tokens": cached,
        "output_tokens": sum(usage.completion_tokens for usage in usages),
    }[tenant]


def test_limits_hold_with_uneven_traffic_and_lost_nodes(tmp_path):
    flags = [f"--set=tenants.{key}.{key}_per_minute={n}" for key, n in LIMITS.items()]
    flags += [*FLAGS, create_key_setting(*LIMITS, "unlimited")]
    with (
        start_cluster(tmp_path, *flags, scheduler_count=3) as cluster,
        ThreadPoolExecutor(8) as threads,
    ):
        clients = {tenant: connect_clients(tmp_path, tenant) for tenant in LIMITS}
        results = {tenant: [] for tenant in LIMITS}

        def send_prompts(gateway_indices):
            for tenant in LIMITS:
                targets = [clients[tenant][index] for index in gateway_indices]
                results[tenant] += threads.map(
                    send_prompt, targets, [tenant] * len(targets)
                )

        def is_refused(client, tenant):
            with suppress(openai.APIConnectionError):
                results[tenant].append(send_prompt(client, tenant))
                return results[tenant][-1] == "rate_limit_exceeded"

        send_prompts([0] * 36 + [1] * 4)
        os.kill(cluster.process_ids["scheduler-0"], signal.SIGKILL)
        send_prompts([1] * 10 + [2] * 10)
        os.kill(cluster.process_ids["gateway-0"], signal.SIGKILL)
        send_prompts([1, 2, 2, 2] * 15)
        for tenant in LIMITS:
            wait_until(lambda t=tenant: is_refused(clients[t][1], t))

        # Its new process learns of the usage from the schedulers.
        (argv,) = (p["argv"] for p in cluster.processes if p["name"] == "gateway-0")
        with subprocess.Popen(argv) as gateway:
            try:
                for tenant, limit in LIMITS.items():
                    wait_until(lambda t=tenant: is_refused(clients[t][0], t))
                    used = count_usage(tenant, results[tenant])
                    assert 0.95 * limit <= used <= 1.05 * limit, (tenant, used)
            finally:
                gateway.terminate()
        unlimited = connect_clients(tmp_path, "unlimited", max_retries=20)[1]
        response = unlimited.completions.with_raw_response.create(
            model=MODEL, prompt="a"
        )
        assert not [name for name in response.headers if "ratelimit" in name]


@contextmanager
def send_first_request(directory, flag):
    """Yields a new cluster, and the headers of a first request that had its plan at its admission.

    After a stall, a request is admitted on credit, and its headers do not count its prompt.
    """
    for index in range(10):
        with start_cluster(directory / str(index), flag) as cluster:
            create = cluster.client.with_options(max_retries=20).completions
            headers = create.with_raw_response.create(
                model=MODEL, prompt=[1] * 10, n=2, max_tokens=20, stream=True
            ).headers
            if float(headers["x-admitted-after-ms"]) < MAX_PLANNED_ADMISSION_MS:
                yield cluster, headers
                return
    pytest.fail("every first request was admitted late")


def test_headers_refusals_and_a_reload(tmp_path):
    limits = "requests_per_minute=2,output_tokens_per_minute=100,uncached_tokens_per_minute=1000"
    flag = f"--set=tenants.default={{{limits}}}"
    with send_first_request(tmp_path, flag) as (cluster, headers):
        create = cluster.client.with_options(max_retries=20).completions
        limits = {
            name.removeprefix("x-ratelimit-"): value
            for name, value in headers.items()
            if name.startswith("x-ratelimit-")
        }
        assert 55 < float(limits["reset-requests"].removesuffix("s")) <= 60
        assert {k: int(v) for k, v in limits.items() if "reset" not in k} == {
            "limit-requests": 2,
            "remaining-requests": 1,
            "limit-uncached-tokens": 1000,
            "remaining-uncached-tokens": 990,
            "limit-output-tokens": 100,
            "remaining-output-tokens": 60,
            "limit-tokens": 100,
            "remaining-tokens": 60,
        }
        create.create(model=MODEL, prompt="a")

        messages = anthropic.Anthropic(base_url=cluster.url, api_key="a", max_retries=0)

        def send_message():
            message = {"role": "user", "content": "Hello"}
            return messages.messages.create(
                model=MODEL, max_tokens=1, messages=[message]
            )

        with pytest.raises(anthropic.RateLimitError, match="requests_per_min") as error:
            send_message()
        headers = error.value.response.headers
        assert headers["x-ratelimit-remaining-requests"] == "0"
        assert 30 < int(headers["retry-after"]) <= 60
        assert "x-admitted-after-ms" not in headers

        (argv,) = (p["argv"] for p in cluster.processes if p["name"] == "gateway-0")
        with open(argv[argv.index("--config") + 1], "r+") as file:
            text = file.read()
            file.seek(0)
            file.write(
                text.replace("requests_per_minute = 2", "requests_per_minute = 3")
            )
        os.kill(cluster.process_ids["gateway-0"], signal.SIGHUP)

        def is_admitted():
            with suppress(anthropic.RateLimitError):
                return send_message()

        wait_until(is_admitted)
        with pytest.raises(anthropic.RateLimitError, match="requests_per_minute"):
            send_message()


def test_tokens_after_a_stop_string_are_not_charged(tmp_path):
    flags = ["--set=tenants.acme.output_tokens_per_minute=10000"]
    with start_cluster(tmp_path, *flags, create_key_setting("acme")):
        completions = connect_clients(tmp_path, "acme", 5)[0].completions
        request = {"model": MODEL, "prompt": "Hello", "extra_body": IGNORE_EOS}
        text = completions.create(**request, max_tokens=2).choices[0].text
        token_count = 2
        # The stop is in the last chunk of the first answer, and ends the second early.
        for max_tokens in (4, 400):
            response = completions.create(**request, max_tokens=max_tokens, stop=text)
            token_count += response.usage.completion_tokens
        headers = completions.with_raw_response.create(**request, max_tokens=1).headers
        remaining_count = int(headers["x-ratelimit-remaining-output-tokens"])
        assert remaining_count == 10000 - token_count - 1
