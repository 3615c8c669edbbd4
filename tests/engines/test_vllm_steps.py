"""Deletions during client requests that vLLM's own front end submits in several steps."""

import asyncio
import time
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest
from answers import delete_salt
from harness import Cluster, wait_until
from kvfleet.lmcache import KvfleetL2Adapter
from kvfleet.vllm.lmcache import KvfleetLMCacheConnector, LMCacheMPConnector
from test_lmcache import build_keys, store_values, wait_for_completion
from test_vllm_configuration import base_config, config  # noqa: F401
from test_vllm_requests import MockEngine, build_request, pool_config  # noqa: F401
from vllm import EngineArgs, SamplingParams
from vllm.config import KVTransferConfig, VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.entrypoints.generate.beam_search.online import BeamSearchOnlineMixin
from vllm.entrypoints.openai.responses.serving import OpenAIServingResponses
from vllm.inputs import tokens_input
from vllm.logprobs import Logprob
from vllm.outputs import CompletionOutput, RequestOutput
from vllm.sampling_params import BeamSearchParams
from vllm.v1.engine.input_processor import InputProcessor

STEP_COUNT = 3


@pytest.fixture(scope="module", autouse=True)
def start_front_end(base_config: VllmConfig) -> None:  # noqa: F811
    transfer = KVTransferConfig(
        "KvfleetPoolConnector",
        kv_role="kv_both",
        kv_connector_module_path="kvfleet.vllm",
    )
    EngineArgs(
        base_config.model_config.model, enforce_eager=True, kv_transfer_config=transfer
    ).create_engine_config()


def search_beams(server, prompt):
    parameters = BeamSearchParams(beam_width=1, max_tokens=STEP_COUNT)
    return BeamSearchOnlineMixin.beam_search(server, prompt, "custom", parameters)


def call_tools(server, prompt):
    context = Mock(call_tool=AsyncMock())
    return OpenAIServingResponses._generate_with_builtin_tools(
        server,
        "custom",
        prompt,
        SamplingParams(),
        context,
        max_tool_calls=STEP_COUNT - 1,
    )


def run_client_request(start_steps, handle_step) -> list:
    """Return the results of `handle_step`, which takes the place of the engines."""

    async def generate(prompt, parameters, request_id, **_):
        step = SimpleNamespace(
            request_id=request_id,
            external_req_id=None,
            arrival_time=time.time(),
            trace_headers=None,
        )
        InputProcessor.assign_request_id(step)
        del step.external_req_id
        request = build_request(
            prompt_token_ids=prompt["prompt_token_ids"],
            sampling_params=parameters,
            cache_salt=prompt["cache_salt"],
            **vars(step),
        )
        results.append(handle_step(request))
        output = CompletionOutput(0, "", [7], 0.0, [{7: Logprob(0.0)}])
        yield RequestOutput(request_id, None, [], None, [output], True)

    async def run_steps() -> None:
        async for _ in start_steps(server, tokens_input([7] * 48, cache_salt="steps")):
            pass

    server, results = MagicMock(), []
    server.engine_client.generate = generate
    server.engine_client.input_processor.generation_config_fields = {}
    asyncio.run(run_steps())
    return results


@pytest.mark.parametrize("start_steps", [search_beams, call_tools])
def test_a_deletion_covers_the_later_steps_on_any_engine(
    pool: Cluster,
    pool_config: VllmConfig,  # noqa: F811
    start_steps,
) -> None:
    def handle_step(request) -> int:
        engine = unused_engines.pop(0)
        engine.start_request(request)
        engine.finish_request(request)
        count = engine.count_loadable_blocks(build_request(cache_salt="steps"))
        if len(unused_engines) == STEP_COUNT - 1:
            delete_salt(pool, "steps")
        return count

    first_engine, second_engine = MockEngine(pool_config), MockEngine(pool_config)
    # The second request has the id and the prompt of the first.
    for _ in range(2):
        unused_engines = [first_engine, first_engine, second_engine]
        assert run_client_request(start_steps, handle_step) == [3, 0, 0]
        # The next request must be clearly later than the deletion.
        time.sleep(0.5)


@pytest.fixture
def lmcache_scheduler(
    request: pytest.FixtureRequest,
    pool_config: VllmConfig,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> KvfleetLMCacheConnector:
    """The parameter says whether the connector has a pool client."""

    def initialize_without_server(self, vllm_config: VllmConfig, *_) -> None:
        self._vllm_config, self.request_trackers = vllm_config, {}
        self.lazy_offload = False
        self.scheduler_adapter = Mock(model_name="model")

    monkeypatch.setattr(LMCacheMPConnector, "__init__", initialize_without_server)
    for name in ["on_new_request", "get_num_new_matched_tokens"]:
        monkeypatch.setattr(LMCacheMPConnector, name, lambda *_: (0, False))
    if getattr(request, "param", False):
        transfer = pool_config.kv_transfer_config
        transfer.kv_connector_extra_config = {
            "kvfleet": transfer.kv_connector_extra_config
        }
    return KvfleetLMCacheConnector(pool_config, KVConnectorRole.SCHEDULER, None)


def wait_for_tracker(scheduler: KvfleetLMCacheConnector, request):
    wait_until(
        "the lookup ends",
        lambda: scheduler.get_num_new_matched_tokens(request, 0)[0] == 0,
    )
    return scheduler._get_or_create_request_tracker(request)


@pytest.mark.parametrize("start_steps", [search_beams, call_tools])
def test_lmcache_stores_only_the_first_step(lmcache_scheduler, start_steps) -> None:
    trackers = run_client_request(
        start_steps, partial(wait_for_tracker, lmcache_scheduler)
    )
    assert [tracker.max_offload_tokens for tracker in trackers] == [None, 0, 0]


def test_lmcache_stores_nothing_after_a_preemption(lmcache_scheduler) -> None:
    request = build_request()
    request.num_preemptions = 1
    assert wait_for_tracker(lmcache_scheduler, request).max_offload_tokens == 0


NO_CLIENT_XFAIL = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Known issue: without a pool client, LMCache's connector does not see deletions",
)
with_and_without_client = pytest.mark.parametrize(
    "lmcache_scheduler",
    [True, pytest.param(False, marks=NO_CLIENT_XFAIL)],
    indirect=True,
)


@pytest.fixture
def requests_around_deletion(pool: Cluster, lmcache_scheduler):
    """Return a request from before a deletion and one from after it, which are both still queued."""
    requests = [build_request(cache_salt="queued")]
    lmcache_scheduler.on_new_request(requests[0])
    delete_salt(pool, "queued")
    # A request that follows a deletion by less than a scheduler's delay may count as covered.
    time.sleep(0.5)
    requests.append(build_request(cache_salt="queued"))
    lmcache_scheduler.on_new_request(requests[1])
    return requests


@with_and_without_client
def test_a_deletion_covers_a_request_before_its_lmcache_lookup(
    pool: Cluster, lmcache_scheduler, requests_around_deletion
) -> None:
    def store_chunks(request) -> list[bool]:
        salt = wait_for_tracker(lmcache_scheduler, request).cache_salt
        model = lmcache_scheduler.scheduler_adapter.model_name
        prompt, answer = (f"{key}@{salt}" for key in build_keys("ab", model))
        wait_for_completion(adapter, adapter.submit_batch_exists([prompt]))
        return store_values(adapter, [prompt, answer])

    adapter = KvfleetL2Adapter("queue", schedulers=pool.get_schedulers(), timeout=60)
    assert list(map(store_chunks, requests_around_deletion)) == [
        [False] * 2,
        [True] * 2,
    ]


@with_and_without_client
def test_a_deletion_changes_the_local_keys_with_lmcache(
    lmcache_scheduler, requests_around_deletion
) -> None:
    earlier, later = requests_around_deletion
    salts = {
        wait_for_tracker(lmcache_scheduler, request).cache_salt
        for request in [earlier, later]
    }
    assert len(salts) == 2
    assert earlier.block_hashes[0] != later.block_hashes[0]
