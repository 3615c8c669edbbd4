"""Engines that keep running while their LMCache server restarts."""

import itertools
import json
import os
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import psutil
import pytest
import torch
import zmq
from answers import complete
from harness import (
    Cluster,
    Engine,
    find_free_port,
    open_request,
    pause_processes,
    start_engines,
)
from kvfleet.lmcache import KvfleetL2Adapter
from kvfleet.lmcache.disconnections import observe_disconnections
from kvfleet.vllm.lmcache import KvfleetLMCacheConnector
from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from lmcache.integration.vllm.lmcache_mp_metadata import LMCacheMPConnectorMetadata
from lmcache.integration.vllm.vllm_multi_process_adapter import (
    HeartbeatThread,
    LMCacheMPWorkerAdapter,
)
from lmcache.v1.multiprocess.custom_types import IPCCacheServerKey
from lmcache.v1.multiprocess.modules.engine_driven_transfer import (
    EngineDrivenTransferModule,
)
from lmcache.v1.multiprocess.modules.management import ManagementModule
from lmcache.v1.multiprocess.transfer_context import worker_transfer
from lmcache.v1.multiprocess.transfer_context.inline import EngineDrivenContextInline
from lmcache.v1.multiprocess.transport.zmq_impl.client import ZmqMultiprocessClient
from lmcache.v1.multiprocess.transport.zmq_impl.mq import MessageQueueClient
from small_engines import (
    CORE_SETS,
    FLAGS,
    PROMPT,
    create_model,
    start_lmcache_server,
    wait_for_hit,
)
from test_vllm_configuration import base_config, config  # noqa: F401
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole

SHM_NAME = f"kvfleet-test-{os.getpid()}"
SHM_MANAGER = {
    "type": "DRAM",
    "tag": "shm",
    "size_gb": 0.01,
    "use_lazy": False,
    "shm_name": SHM_NAME,
}


def find_listener(port: int) -> int:
    (process_id,) = {
        child.pid
        for child in psutil.Process().children()
        for connection in child.net_connections()
        if connection.laddr.port == port
    }
    return process_id


@pytest.fixture(scope="module")
def engine_and_port(
    pool: Cluster, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[tuple[Engine, int]]:
    """Yield an engine whose server has restarted, and that server's port."""
    directory = tmp_path_factory.mktemp("restart")
    port, log_path = find_free_port(), directory / "lmcache.log"
    with ExitStack() as servers:
        options = servers.enter_context(start_lmcache_server(pool, log_path, port))
        options["kv_connector"] = "KvfleetLMCacheConnector"
        options["kv_connector_module_path"] = "kvfleet.vllm.lmcache"
        options["kv_connector_extra_config"]["lmcache.mp.save_decode_cache"] = True
        model = create_model(directory)
        with start_engines(
            directory, [options], CORE_SETS[:1], 12, FLAGS, model=model
        ) as (engine,):
            servers.close()
            servers.enter_context(start_lmcache_server(pool, log_path, port))
            yield engine, port


def open_long_stream(engine: Engine, salt: str):
    """After its first line, the answer completes two chunks, whose stores block a step."""
    body = {"prompt": PROMPT, "max_tokens": 520, "stream": True, "ignore_eos": True}
    stream = open_request(f"{engine.url}/v1/completions", body | {"cache_salt": salt})
    stream.readline()
    return stream


def test_an_engine_continues_after_a_restart_before_its_first_store_and_a_pause(
    engine_and_port: tuple[Engine, int],
) -> None:
    engine, port = engine_and_port
    expected = complete(engine, PROMPT, "restart")
    wait_for_hit(engine, "restart").assert_matches(expected)
    with (
        open_long_stream(engine, "stream") as stream,
        pause_processes([find_listener(port)]),
    ):
        start_time = time.monotonic()
        assert b"[DONE]" in stream.read()
        # `lmcache.mp.mq_timeout` is 300 s.
        assert time.monotonic() - start_time < 250
        complete(engine, PROMPT, "restart").assert_matches(expected)
    wait_for_hit(engine, "resumed").assert_matches(expected)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")
def test_no_step_waits_for_the_heartbeat_timeout_of_a_paused_server(
    engine_and_port: tuple[Engine, int],
) -> None:
    engine, port = engine_and_port
    server_id = find_listener(port)
    wait_for_hit(engine, "connected")
    with (
        open_long_stream(engine, "blocked") as stream,
        pause_processes([server_id]),
    ):
        times = [time.monotonic(), *(time.monotonic() for _ in stream)]
    # The timeout is 10 s, of which a few can pass before the store.
    assert max(end - start for start, end in itertools.pairwise(times)) < 2


def test_a_rank_registers_again_with_a_server_that_does_not_know_it(
    pool: Cluster,
) -> None:
    KvfleetL2Adapter("restart", schedulers=pool.get_schedulers())
    server = object.__new__(ManagementModule)
    server._liveness_targets = []
    client = Mock(ping=lambda rank_id: Mock(result=lambda **_: server.ping(rank_id)))
    (health_event := threading.Event()).set()
    heartbeat = HeartbeatThread(client, health_event, instance_id=1)
    heartbeat.register_recover_callback(register_rank := Mock())
    for _ in range(2):
        heartbeat._execute()
    register_rank.assert_called()


@pytest.mark.parametrize("is_rank_known", [False, True])
def test_the_transfers_of_an_unknown_rank_or_a_failing_handler_get_replies(
    pool: Cluster, is_rank_known: bool
) -> None:
    KvfleetL2Adapter("restart", schedulers=pool.get_schedulers())
    server, key = EngineDrivenTransferModule(Mock()), Mock()
    if is_rank_known:
        server._engine_driven_contexts[1] = Mock()
        server._resolve_for_transfer = Mock(side_effect=RuntimeError)
    try:
        assert server.prepare_store(key, 1).context == {"slots": []}
        assert not server.commit_store(key, 1, b"")
        assert not server.prepare_retrieve(key, 1).success
        assert not server.commit_retrieve(key, 1)
    finally:
        server.close()


def test_a_step_without_transfers_starts_the_heartbeat() -> None:
    rank = object.__new__(KvfleetLMCacheConnector)
    rank.worker_adapter, rank._adapter_guard = Mock(), Mock(invalid_paths=set())
    rank._connector_metadata = LMCacheMPConnectorMetadata()
    rank._connector_metadata.adapter_uses = set()
    rank.start_load_kv(None)
    rank.worker_adapter._ensure_heartbeat_started.assert_called()


@pytest.fixture
def silent_server() -> Iterator[tuple[zmq.Socket, MessageQueueClient]]:
    """Return a server's socket, which sends no reply, and an engine's client of it."""
    observe_disconnections()
    context = zmq.Context()
    server = context.socket(zmq.ROUTER)
    port = server.bind_to_random_port("tcp://127.0.0.1")
    client = MessageQueueClient(f"tcp://127.0.0.1:{port}", context)
    yield server, client
    client.close()
    context.destroy(linger=0)


@pytest.mark.parametrize("operation", ["lookup", "prepare_retrieve"])
def test_the_exit_of_a_server_ends_its_calls_and_later_transfers(
    silent_server: tuple[zmq.Socket, MessageQueueClient], operation: str
) -> None:
    server, client = silent_server
    key = IPCCacheServerKey.from_token_ids("model", 1, 0, [1, 2])
    lost_call = client.submit_request(operation, [key, 1])
    assert server.poll(30_000)
    server.close(linger=0)
    assert lost_call.wait(30)
    later_transfer = client.submit_request("prepare_retrieve", [key, 1])
    for call in (lost_call, later_transfer):
        with pytest.raises(TimeoutError, match="has disconnected"):
            call.result(0)


def create_connector(config, monkeypatch: pytest.MonkeyPatch, role, **attributes):  # noqa: F811
    def initialize_without_server(self, *_) -> None:
        vars(self).update(attributes, _report_request_errors=False)

    monkeypatch.setattr(LMCacheMPConnector, "__init__", initialize_without_server)
    return KvfleetLMCacheConnector(config, role, None)


def test_a_scheduler_trusts_no_server_whose_connection_has_closed(
    silent_server: tuple[zmq.Socket, MessageQueueClient],
    config,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """LMCache then starts no lookup until the server has confirmed its chunk size."""
    server, client = silent_server
    (health_event := threading.Event()).set()
    confirmation = threading.Event()
    adapter = Mock(
        model_name="model",
        req_clients={"url": ZmqMultiprocessClient(client)},
        _health_events={"url": health_event},
        _recover_server_chunk_size=lambda *_: confirmation.wait(60),
    )
    create_connector(
        config, monkeypatch, KVConnectorRole.SCHEDULER, scheduler_adapter=adapter
    )
    ping = adapter.req_clients["url"].ping(None)
    assert server.poll(30_000) and health_event.is_set()
    server.close(linger=0)
    assert ping.wait(30) and not health_event.is_set()
    confirmation.set()
    assert health_event.wait(30)


def test_a_failed_load_invalidates_no_block_of_another_request(
    config,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    adapter = object.__new__(LMCacheMPWorkerAdapter)
    # The first of these blocks is in vLLM's own cache.
    vars(adapter).update(error_block_ids={1, 2}, _failed_request_ids={"failed"})
    rank = create_connector(
        config, monkeypatch, KVConnectorRole.WORKER, worker_adapter=adapter
    )
    rank.get_finished = lambda _: (set(), {"failed"})
    assert rank.get_transfer_results(set()).failed_recving == {"failed"}
    assert not rank.get_block_ids_with_load_errors()


@pytest.mark.parametrize(
    "memory_flags",
    [
        [
            *("--l1-size-gb", 0.01, "--no-l1-use-lazy", "--shm-name", SHM_NAME),
            *("--supported-transfer-mode", "auto"),
        ],
        [
            "--l1-manager",
            json.dumps(SHM_MANAGER),
            "--supported-transfer-mode",
            "lmcache_driven",
        ],
    ],
)
def test_a_server_with_shared_memory_exits(
    pool: Cluster, tmp_path: Path, memory_flags: list
) -> None:
    log_path = tmp_path / "lmcache.log"
    try:
        with (
            pytest.raises(RuntimeError, match="a process exited"),
            start_lmcache_server(pool, log_path, memory_flags=memory_flags),
        ):
            pass
    finally:
        Path(f"/dev/shm/lmcache_l1_pool_{SHM_NAME}").unlink(missing_ok=True)
    assert "does not support LMCache's shared-memory mode" in log_path.read_text()


def test_a_rank_refuses_a_server_that_offers_shared_memory(
    config,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(LMCacheMPConnector, "__init__", lambda *_: None)
    KvfleetLMCacheConnector(config, KVConnectorRole.WORKER, None)
    create_context = partial(
        worker_transfer.create_engine_driven_context, Mock(), Mock(), 1, pool_size=1
    )
    assert isinstance(create_context(shm_name=""), EngineDrivenContextInline)
    with pytest.raises(ValueError, match="without --shm-name"):
        create_context(shm_name=SHM_NAME)


@pytest.fixture
def create_transfer_context(config, monkeypatch: pytest.MonkeyPatch):  # noqa: F811
    """Return a function that takes the value of `lmcache.mp.mp_transfer_mode`."""

    def create_context(mode: str | None):
        rank = Mock(_mp_transfer_mode=mode)
        return LMCacheMPWorkerAdapter._create_transfer_context(
            rank, {"layer": torch.zeros(1)}
        )

    monkeypatch.setattr(LMCacheMPConnector, "__init__", lambda *_: None)
    KvfleetLMCacheConnector(config, KVConnectorRole.WORKER, None)
    return create_context


@pytest.mark.parametrize("mode", [None, "auto", "engine_driven"])
def test_a_gpu_rank_transfers_synchronously(
    create_transfer_context, monkeypatch: pytest.MonkeyPatch, mode: str | None
) -> None:
    monkeypatch.setattr(worker_transfer, "get_device", lambda _: torch.device("cuda"))
    monkeypatch.setattr(worker_transfer, "_supports_async_primitives", lambda: True)
    context = create_transfer_context(mode)
    # The asynchronous context is a subclass.
    assert type(context) is worker_transfer.EngineDrivenTransferContext


@pytest.mark.parametrize(
    ("option", "variable"),
    [("lmcache_driven", "auto"), ("LMCache_Driven", "auto"), (None, "lmcache_driven")],
)
def test_a_rank_refuses_lmcache_driven_transfers(
    create_transfer_context,
    monkeypatch: pytest.MonkeyPatch,
    option: str | None,
    variable: str,
) -> None:
    monkeypatch.setenv("LMCACHE_MP_TRANSFER_MODE", variable)
    with pytest.raises(ValueError, match="without lmcache.mp.mp_transfer_mode"):
        create_transfer_context(option)
