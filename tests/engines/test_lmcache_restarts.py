"""Engines that keep running while their LMCache server restarts."""

import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest
import torch
from answers import complete
from harness import Cluster, find_free_port, start_engines, wait_until
from kvfleet.lmcache import KvfleetL2Adapter
from kvfleet.vllm.lmcache import KvfleetLMCacheConnector
from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from lmcache.integration.vllm.lmcache_mp_metadata import LMCacheMPConnectorMetadata
from lmcache.integration.vllm.mp_lookup_state import LookupState
from lmcache.integration.vllm.vllm_multi_process_adapter import (
    HeartbeatThread,
    LMCacheMPSchedulerAdapter,
    LMCacheMPWorkerAdapter,
)
from lmcache.v1.multiprocess.futures import MessagingFuture
from lmcache.v1.multiprocess.modules.engine_driven_transfer import (
    EngineDrivenTransferModule,
)
from lmcache.v1.multiprocess.modules.management import ManagementModule
from lmcache.v1.multiprocess.transfer_context import worker_transfer
from lmcache.v1.multiprocess.transfer_context.inline import EngineDrivenContextInline
from test_vllm_configuration import base_config, config  # noqa: F401
from test_vllm_variants import (
    CORE_SETS,
    FLAGS,
    PROMPT,
    create_model,
    start_lmcache_server,
    wait_for_hit,
)
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole

SHM_NAME = f"kvfleet-test-{os.getpid()}"
SHM_MANAGER = {
    "type": "DRAM",
    "tag": "shm",
    "size_gb": 0.01,
    "use_lazy": False,
    "shm_name": SHM_NAME,
}


def test_an_engine_continues_after_a_restart_before_its_first_store(
    pool: Cluster, tmp_path: Path
) -> None:
    port, log_path = find_free_port(), tmp_path / "lmcache.log"
    with ExitStack() as servers:
        options = servers.enter_context(start_lmcache_server(pool, log_path, port))
        options["kv_connector"] = "KvfleetLMCacheConnector"
        options["kv_connector_module_path"] = "kvfleet.vllm.lmcache"
        model = create_model(tmp_path)
        with start_engines(
            tmp_path, [options], CORE_SETS[:1], 12, FLAGS, model=model
        ) as (engine,):
            servers.close()
            servers.enter_context(start_lmcache_server(pool, log_path, port))
            expected = complete(engine, PROMPT, "restart")
            wait_for_hit(engine, "restart").assert_matches(expected)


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


def test_the_transfers_of_an_unknown_rank_get_replies(pool: Cluster) -> None:
    KvfleetL2Adapter("restart", schedulers=pool.get_schedulers())
    server, key = EngineDrivenTransferModule(Mock()), Mock()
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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Known issue: a request waits for a lookup that its restarted LMCache server has lost",
)
def test_a_heartbeat_of_a_restarted_server_ends_a_lost_lookup(pool: Cluster) -> None:
    KvfleetL2Adapter("restart", schedulers=pool.get_schedulers())
    server = object.__new__(ManagementModule)
    client = Mock(
        lookup=lambda *_: MessagingFuture(),
        ping=lambda rank_id: Mock(result=lambda **_: server.ping(rank_id)),
    )
    lookup = LookupState(
        Mock(),
        {"server": client},
        tp_size=1,
        tokens_per_chunk=256,
        timeout=300,
        blocking_lookup=False,
    )
    lookup.submit()
    (health_event := threading.Event()).set()
    scheduler = object.__new__(LMCacheMPSchedulerAdapter)
    scheduler._health_events = {"server": health_event}
    scheduler._lookups = {"request": lookup}
    HeartbeatThread(client, health_event)._execute()
    assert scheduler.check_lookup_result("request") == 0


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Known issue: an engine blocks if its LMCache server exits during a transfer",
)
def test_a_failed_heartbeat_ends_a_transfer() -> None:
    def prepare_store(*_) -> MessagingFuture:
        is_sent.set()
        return lost_reply

    lost_reply, is_sent = MessagingFuture(), threading.Event()
    client = Mock(prepare_store=prepare_store, ping=Mock(side_effect=TimeoutError))
    context = EngineDrivenContextInline(Mock(), client, mq_timeout=300)
    with ThreadPoolExecutor(1) as executor:
        store = executor.submit(context.prepare_store, Mock(), 1)
        wait_until("the store is sent", is_sent.is_set)
        HeartbeatThread(client, threading.Event(), instance_id=1)._execute()
        finished_stores = wait([store], timeout=1).done
        lost_reply.set_result(None)
    assert finished_stores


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
