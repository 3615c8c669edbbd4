"""Engines that keep running while their LMCache server restarts."""

import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import Mock

import pytest
from answers import complete
from harness import Cluster, find_free_port, start_engines, wait_until
from kvfleet.lmcache import KvfleetL2Adapter
from lmcache.integration.vllm.vllm_multi_process_adapter import HeartbeatThread
from lmcache.v1.multiprocess.futures import MessagingFuture
from lmcache.v1.multiprocess.modules.engine_driven_transfer import (
    EngineDrivenTransferModule,
)
from lmcache.v1.multiprocess.modules.management import ManagementModule
from lmcache.v1.multiprocess.transfer_context.inline import EngineDrivenContextInline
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
