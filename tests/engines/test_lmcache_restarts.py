"""Engines that keep running while their LMCache server restarts."""

import secrets
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import Mock

import pytest
from answers import complete
from harness import Cluster, find_free_port, start_engines, wait_until
from kvfleet.lmcache import MODEL_NAME_PREFIX, KvfleetL2Adapter
from kvfleet.vllm.lmcache import KvfleetLMCacheConnector
from lmcache.integration.vllm.lmcache_mp_metadata import LMCacheMPConnectorMetadata
from lmcache.integration.vllm.mp_lookup_state import LookupState
from lmcache.integration.vllm.vllm_multi_process_adapter import (
    HeartbeatThread,
    LMCacheMPSchedulerAdapter,
)
from lmcache.v1.multiprocess.engine_context import LayoutDescRegistry
from lmcache.v1.multiprocess.futures import MessagingFuture
from lmcache.v1.multiprocess.modules.engine_driven_transfer import (
    EngineDrivenTransferModule,
)
from lmcache.v1.multiprocess.modules.lmcache_driven_transfer import (
    LMCacheDrivenTransferModule,
)
from lmcache.v1.multiprocess.modules.management import ManagementModule
from lmcache.v1.multiprocess.modules.server_transfer import ShmTransferStrategy
from lmcache.v1.multiprocess.transfer_context.inline import EngineDrivenContextInline
from test_lmcache import build_keys, read_values, store_values
from test_vllm_variants import (
    CORE_SETS,
    FLAGS,
    PROMPT,
    create_model,
    start_lmcache_server,
    wait_for_hit,
)


def test_an_engine_continues_after_a_restart_before_its_first_store(
    pool: Cluster, tmp_path: Path
) -> None:
    port, log_path = find_free_port(), tmp_path / "lmcache.log"
    with ExitStack() as servers:
        config = servers.enter_context(start_lmcache_server(pool, log_path, port))
        config["kv_connector"] = "KvfleetLMCacheConnector"
        config["kv_connector_module_path"] = "kvfleet.vllm.lmcache"
        model = create_model(tmp_path)
        with start_engines(
            tmp_path, [config], CORE_SETS[:1], 12, FLAGS, model=model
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


@pytest.mark.parametrize("is_reaped", [True, False])
def test_the_pending_writes_of_a_removed_rank_are_not_committed(
    pool: Cluster, is_reaped: bool
) -> None:
    KvfleetL2Adapter("restart", schedulers=pool.get_schedulers())
    server = EngineDrivenTransferModule(context := Mock())
    try:
        server._engine_driven_contexts[1] = Mock(last_seen=float("-inf"))
        for rank_id in [1, 2]:
            server._pending_shm_writes[rank_id, "store"] = {f"chunk-{rank_id}": 0}
        server._pending_shm_reads[1, "load"] = ["loaded"]
        if is_reaped:
            assert server.reap_stale_instances(30, 30) == [1]
        else:
            server.unregister_kv_cache(1)
        storage = context.storage_manager
        storage.finish_write.assert_not_called()
        assert server._pending_shm_writes == {(2, "store"): {"chunk-2": 0}}
        storage.finish_read_prefetched.assert_called_once_with(["loaded"])
        assert not server._pending_shm_reads
        context.layout_desc_registry.unregister.assert_called_once()
    finally:
        server.close()


class MockServer:
    """Has the adapter and LMCache's handler of pings. A registration records only the layout."""

    def __init__(
        self, pool: Cluster, device: str, monkeypatch: pytest.MonkeyPatch
    ) -> None:
        self.registry = LayoutDescRegistry()
        self.l1_manager = Mock(_lock=threading.Lock(), _objects={}, _staging={})
        self._device = device
        self._liveness_targets = []
        self._ctx = Mock(
            layout_desc_registry=self.registry,
            storage_manager=Mock(_l1_managers=[self.l1_manager]),
        )
        for module_class, name in [
            (EngineDrivenTransferModule, "register_kv_cache_engine_driven_context"),
            (LMCacheDrivenTransferModule, "register_kv_cache"),
        ]:
            monkeypatch.setattr(module_class, name, lambda *_: None)
        self.adapter = KvfleetL2Adapter(
            secrets.token_hex(), True, schedulers=pool.get_schedulers(), timeout=60
        )

    def register_rank(self, model: str, rank_id: int | None = None) -> int:
        """A rank with a `rank_id` has registered before, so it sends its pings first."""
        while rank_id and not ManagementModule.ping(self, rank_id):
            pass
        rank_id = rank_id or secrets.randbits(63)
        if self._device == "cpu":
            EngineDrivenTransferModule.register_kv_cache_engine_driven_context(
                self, Mock(instance_id=rank_id, model_name=model)
            )
        else:
            LMCacheDrivenTransferModule.register_kv_cache(self, rank_id, [], model, 1)
        self.registry.register(model, 1, Mock())
        return rank_id

    def store_chunk(self, model: str) -> bool:
        return store_values(self.adapter, build_keys("a", model))[0]


@pytest.fixture(params=["cpu", "gpu"])
def mock_server(
    pool: Cluster, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch
) -> Iterator[MockServer]:
    server = MockServer(pool, request.param, monkeypatch)
    yield server
    server.adapter.close()


def test_the_model_of_an_engine_older_than_its_server_bypasses_the_pool(
    mock_server: MockServer, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    (tmp_path / "model.safetensors").write_text("weights")
    model, exempt_model = str(tmp_path), f"{MODEL_NAME_PREFIX}llama"
    mock_server.register_rank(model)
    assert mock_server.store_chunk(model)
    assert read_values(mock_server.adapter, build_keys("a", model)) == [b"four"]
    for name in [model, exempt_model]:
        mock_server.register_rank(name, secrets.randbits(63))
    assert not mock_server.store_chunk(model)
    assert read_values(mock_server.adapter, build_keys("a", model)) == [None]
    assert "bypass the pool" in caplog.text
    assert mock_server.store_chunk(exempt_model)
    assert mock_server.store_chunk("other")


def test_the_bypass_ends_when_all_engines_of_the_model_restart(
    mock_server: MockServer,
) -> None:
    mock_server.register_rank("llama", secrets.randbits(63))
    concurrent_id = mock_server.register_rank("llama")
    assert not mock_server.store_chunk("llama")
    for _ in range(2):
        mock_server.registry.unregister("llama", 1)
    mock_server.register_rank("llama")
    mock_server.l1_manager.clear.assert_called_once()
    assert mock_server.store_chunk("llama")
    # This rank's prefix cache may hold blocks of the older engine.
    mock_server.register_rank("llama", concurrent_id)
    assert not mock_server.store_chunk("llama")


def test_a_rank_that_its_server_timed_out_still_uses_the_pool(
    mock_server: MockServer,
) -> None:
    rank_id = mock_server.register_rank("llama")
    mock_server.registry.unregister("llama", 1)
    mock_server.register_rank("llama", rank_id)
    assert mock_server.store_chunk("llama")


def test_a_step_without_transfers_starts_the_heartbeat() -> None:
    rank = object.__new__(KvfleetLMCacheConnector)
    rank.worker_adapter, rank._adapter_guard = Mock(), Mock()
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
    reason="Known issue: a CPU engine blocks if its LMCache server exits during a transfer",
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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/shm-paused-load-copies-other-chunks.md",
)
def test_a_load_from_shared_memory_fails_without_its_read_locks(pool: Cluster) -> None:
    KvfleetL2Adapter("restart", schedulers=pool.get_schedulers())
    strategy = ShmTransferStrategy(Mock(), {}, {}, threading.Lock(), Mock(), Mock())
    assert not strategy.commit_retrieve(Mock(), 1)
