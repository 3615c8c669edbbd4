"""Deletions during client requests that vLLM's own front end submits in several steps."""

import asyncio
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest
from answers import delete_salt
from harness import Cluster, wait_until
from kvfleet.lmcache import KvfleetL2Adapter
from kvfleet.vllm.lmcache import KvfleetLMCacheConnector
from kvfleet.vllm.steps import get_start_time
from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from lmcache.v1.multiprocess.ext_server_module import build_server_module_router
from lmcache.v1.multiprocess.modules.management import ManagementModule
from test_lmcache import build_keys, build_salt, store_values, wait_for_completion
from test_vllm_configuration import base_config, config  # noqa: F401
from test_vllm_requests import MockEngine, build_request, pool_config  # noqa: F401
from vllm import EngineArgs, SamplingParams
from vllm.config import KVTransferConfig, VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.entrypoints.generate.beam_search.offline import BeamSearchOfflineMixin
from vllm.entrypoints.generate.beam_search.online import BeamSearchOnlineMixin
from vllm.entrypoints.openai.responses.serving import OpenAIServingResponses
from vllm.inputs import tokens_input
from vllm.logprobs import Logprob
from vllm.outputs import CompletionOutput, RequestOutput
from vllm.sampling_params import BeamSearchParams
from vllm.v1.engine import EngineCoreRequest
from vllm.v1.engine.input_processor import InputProcessor
from vllm.v1.outputs import KVConnectorOutput
from vllm.v1.request import Request
from vllm.v1.serial_utils import MsgpackDecoder, MsgpackEncoder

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


async def search_beams_offline(server, prompt):
    def run_steps(prompts, params, **_) -> list:
        return list(map(server.run_step, prompts, params, ["0"]))

    server.llm_engine = server.engine_client
    server._preprocess_cmpl.return_value = [prompt]
    server._lora_request_to_seq.return_value = [None]
    server._priority_to_seq.return_value = [0]
    server._params_to_seq = lambda parameters, count: [parameters] * count
    server._render_and_run_requests = run_steps
    server._beam_search_step = partial(BeamSearchOfflineMixin._beam_search_step, server)
    parameters = BeamSearchParams(beam_width=1, max_tokens=STEP_COUNT)
    yield BeamSearchOfflineMixin.beam_search(server, [prompt], parameters)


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


def run_client_request(start_steps, handle_step, **prompt_fields) -> list:
    """Return the results of `handle_step`, which takes the place of the engines."""

    def run_step(prompt, parameters, request_id) -> RequestOutput:
        step = EngineCoreRequest(
            request_id=request_id,
            prompt_token_ids=prompt["prompt_token_ids"],
            sampling_params=parameters,
            cache_salt=prompt["cache_salt"],
            arrival_time=time.time(),
            **dict.fromkeys(
                ["mm_features", "pooling_params", "lora_request", "data_parallel_rank"]
            ),
        )
        InputProcessor.assign_request_id(step)
        step = MsgpackDecoder(EngineCoreRequest).decode(MsgpackEncoder().encode(step))
        results.append(
            handle_step(
                Request.from_engine_core_request(step, build_request()._block_hasher)
            )
        )
        output = CompletionOutput(0, "", [7], 0.0, [{7: Logprob(0.0)}])
        return RequestOutput(request_id, None, [], None, [output], True)

    async def generate(prompt, parameters, request_id, **_):
        yield run_step(prompt, parameters, request_id)

    async def run_steps() -> None:
        prompt = tokens_input([7] * 48, cache_salt="steps") | prompt_fields
        async for _ in start_steps(server, prompt):
            pass

    server, results = MagicMock(), []
    server.engine_client.generate, server.run_step = generate, run_step
    server.engine_client.input_processor.generation_config_fields = {}
    asyncio.run(run_steps())
    return results


@pytest.mark.parametrize(
    "start_steps", [search_beams, search_beams_offline, call_tools]
)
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


def test_a_beam_search_starts_before_its_prompt_is_rendered() -> None:
    deletion_time = time.monotonic()
    start_times = run_client_request(
        search_beams, get_start_time, arrival_time=time.time() - 60
    )
    assert max(start_times) < deletion_time


@pytest.fixture
def lmcache_scheduler(
    pool: Cluster,
    pool_config: VllmConfig,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> KvfleetLMCacheConnector:
    """Its server is an L2 adapter behind LMCache's router, in this process."""

    def initialize_without_server(self, vllm_config: VllmConfig, *_) -> None:
        self._vllm_config, self.request_trackers = vllm_config, {}
        self.lazy_offload = self._eager_prefetch = False
        self.scheduler_adapter = Mock(model_name="model", req_clients={"url": server})

    monkeypatch.setattr(LMCacheMPConnector, "__init__", initialize_without_server)
    for name in ["on_new_request", "get_num_new_matched_tokens"]:
        monkeypatch.setattr(LMCacheMPConnector, name, lambda *_: (0, False))
    KvfleetL2Adapter("scopes", schedulers=pool.get_schedulers(), timeout=60)
    router = build_server_module_router(None, [object.__new__(ManagementModule)])
    server = SimpleNamespace(
        server_module_call=lambda call: SimpleNamespace(
            result=lambda _: router.server_module_call(call)
        )
    )
    return KvfleetLMCacheConnector(pool_config, KVConnectorRole.SCHEDULER, None)


def wait_for_tracker(scheduler: KvfleetLMCacheConnector, request):
    wait_until(
        "the lookup ends",
        lambda: scheduler.get_num_new_matched_tokens(request, 0)[0] == 0,
    )
    return scheduler._get_or_create_request_tracker(request)


def store_chunk(adapter, scheduler, request, chunk_name: str) -> list[bool]:
    """Look up and store one chunk under the keys of `request`."""
    salt = wait_for_tracker(scheduler, request).cache_salt
    model = scheduler.scheduler_adapter.model_name
    keys = build_keys(chunk_name, salt, model)
    wait_for_completion(adapter, adapter.submit_batch_exists(keys))
    return store_values(adapter, keys)


@pytest.mark.parametrize("start_steps", [search_beams, call_tools])
def test_later_lmcache_steps_store_nothing_after_a_deletion(
    pool: Cluster, lmcache_scheduler, start_steps
) -> None:
    def handle_step(request) -> list[bool]:
        lmcache_scheduler.on_new_request(request)
        results = store_chunk(adapter, lmcache_scheduler, request, "a")
        if next(step_indices) == 0:
            delete_salt(pool, "steps")
        return results + store_chunk(adapter, lmcache_scheduler, request, "b")

    step_indices = iter(range(STEP_COUNT))
    adapter = KvfleetL2Adapter("steps", schedulers=pool.get_schedulers(), timeout=60)
    # The request must be clearly later than the previous test's deletion.
    time.sleep(0.5)
    first_step, *later_steps = run_client_request(start_steps, handle_step)
    assert first_step == [True, False]
    assert later_steps == [[False, False]] * (STEP_COUNT - 1)


def test_a_preempted_request_keeps_its_lmcache_keys_after_a_deletion(
    pool: Cluster, lmcache_scheduler
) -> None:
    request = build_request(cache_salt="preempted")
    lmcache_scheduler.on_new_request(request)
    salt = wait_for_tracker(lmcache_scheduler, request).cache_salt
    adapter = KvfleetL2Adapter("preempt", schedulers=pool.get_schedulers(), timeout=60)
    assert store_chunk(adapter, lmcache_scheduler, request, "a") == [True]
    delete_salt(pool, "preempted")
    request.num_preemptions = 1
    lmcache_scheduler.request_trackers.clear()
    assert wait_for_tracker(lmcache_scheduler, request).cache_salt == salt
    assert store_chunk(adapter, lmcache_scheduler, request, "b") == [False]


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


def test_a_deletion_covers_a_request_before_its_lmcache_lookup(
    pool: Cluster, lmcache_scheduler, requests_around_deletion
) -> None:
    def store_chunks(request) -> list[bool]:
        salt = wait_for_tracker(lmcache_scheduler, request).cache_salt
        model = lmcache_scheduler.scheduler_adapter.model_name
        prompt, answer = build_keys("ab", salt, model)
        wait_for_completion(adapter, adapter.submit_batch_exists([prompt]))
        return store_values(adapter, [prompt, answer])

    adapter = KvfleetL2Adapter("queue", schedulers=pool.get_schedulers(), timeout=60)
    assert list(map(store_chunks, requests_around_deletion)) == [
        [False] * 2,
        [True] * 2,
    ]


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


def test_requests_without_a_scope_share_no_lmcache_objects(lmcache_scheduler) -> None:
    lmcache_scheduler.scheduler_adapter.is_healthy = False
    requests = [build_request(cache_salt="outage") for _ in range(2)]
    for request in requests:
        lmcache_scheduler.on_new_request(request)
    earlier, later = (
        wait_for_tracker(lmcache_scheduler, request) for request in requests
    )
    assert earlier.cache_salt != later.cache_salt
    assert earlier.max_offload_tokens == 0


@pytest.mark.parametrize("has_load_ended", [False, True])
def test_lmcache_reports_an_aborted_request_once(
    lmcache_scheduler, monkeypatch: pytest.MonkeyPatch, has_load_ended: bool
) -> None:
    request = build_request()
    request_ids = {request.request_id}
    load = Mock(request_id=request.request_id, direction="RETRIEVE")
    steps = [SimpleNamespace(requests=[load]), SimpleNamespace(requests=[])]
    monkeypatch.setattr(
        LMCacheMPConnector, "build_connector_meta", Mock(side_effect=steps)
    )
    monkeypatch.setattr(LMCacheMPConnector, "_can_store", True, raising=False)
    lmcache_scheduler.build_connector_meta(MagicMock())
    if has_load_ended:
        lmcache_scheduler.update_connector_output(
            KVConnectorOutput(finished_recving=request_ids)
        )
    assert lmcache_scheduler.request_finished(request, [])[0] == has_load_ended

    rank = object.__new__(KvfleetLMCacheConnector)
    rank.lazy_offload = False
    rank.worker_adapter = Mock(get_finished=lambda finished_ids: (finished_ids, set()))
    rank._connector_metadata = lmcache_scheduler.build_connector_meta(MagicMock())
    sent_ids, _ = rank.get_finished(request_ids)
    assert sent_ids == (request_ids if has_load_ended else set())


def test_a_request_that_reads_no_cache_waits_for_its_lmcache_keys(
    pool: Cluster, lmcache_scheduler, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(LMCacheMPConnector, "build_connector_meta", MagicMock())
    request = build_request(cache_salt="logprobs")
    request.skip_reading_prefix_cache = True
    lock = threading.Lock()
    lmcache_scheduler._scope_executor = ThreadPoolExecutor(1, initializer=lock.acquire)
    with lock:
        lmcache_scheduler.on_new_request(request)
        assert lmcache_scheduler.get_num_new_matched_tokens(request, 0)[0] is None
        assert not request.skip_reading_prefix_cache
    lmcache_scheduler.build_connector_meta(MagicMock())
    assert request.skip_reading_prefix_cache
    assert wait_for_tracker(lmcache_scheduler, request).cache_salt == build_salt(
        pool, "logprobs"
    )
