"""kvfleet's and LMCache's connectors as parts of vLLM's `MultiConnector`."""

from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest
from harness import download_model
from kvfleet.vllm import KvfleetPoolConnector, KvfleetWorkerConnector
from kvfleet.vllm.lmcache import KvfleetLMCacheConnector
from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector
from test_vllm_configuration import base_config, config  # noqa: F401
from test_vllm_requests import build_request, pool_config  # noqa: F401
from test_vllm_steps import lmcache_scheduler  # noqa: F401
from vllm.config import KVTransferConfig
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.v1.example_connector import (
    ExampleConnector,
)
from vllm.distributed.kv_transfer.kv_connector.v1.multi_connector import MultiConnector
from vllm.engine.arg_utils import EngineArgs
from vllm.v1.core.kv_cache_manager import KVCacheBlocks
from vllm.v1.outputs import KVConnectorOutput
from vllm.v1.request import RequestStatus

KVFLEET_CLASSES = [
    KvfleetPoolConnector,
    KvfleetWorkerConnector,
    KvfleetLMCacheConnector,
]


def build_options(structure: type | list) -> dict:
    """A list becomes a `MultiConnector`."""
    if isinstance(structure, type):
        return {
            "kv_connector": structure.__name__,
            "kv_connector_module_path": structure.__module__,
            "kv_role": "kv_both",
            "kv_load_failure_policy": "recompute",
        }
    return {
        "kv_connector": "MultiConnector",
        "kv_role": "kv_both",
        "kv_connector_extra_config": {
            "connectors": list(map(build_options, structure))
        },
    }


def create_engine_config(structure: list):
    transfer = KVTransferConfig(**build_options(structure))
    return EngineArgs(
        str(download_model()), kv_transfer_config=transfer
    ).create_engine_config()


@pytest.mark.parametrize("first_class", KVFLEET_CLASSES)
@pytest.mark.parametrize("second_class", [LMCacheMPConnector, KvfleetPoolConnector])
def test_two_caches_are_refused(first_class: type, second_class: type) -> None:
    for structure in [[first_class, second_class], [second_class, [first_class]]]:
        with pytest.raises(ValueError, match=f"MultiConnector.*{first_class.__name__}"):
            create_engine_config(structure)


@pytest.mark.parametrize(
    ("structure", "expected_policy"),
    [
        *(
            ([[part_class], ExampleConnector], "recompute")
            for part_class in KVFLEET_CLASSES
        ),
        ([LMCacheMPConnector, LMCacheMPConnector], "fail"),
    ],
)
def test_the_scheduler_gets_the_load_failure_policy_of_a_kvfleet_part(
    structure: list, expected_policy: str
) -> None:
    transfer = create_engine_config(structure).kv_transfer_config
    assert transfer.kv_load_failure_policy == expected_policy


@pytest.mark.parametrize("part_class", KVFLEET_CLASSES)
def test_the_statistics_of_a_part_are_absent_or_decoded(part_class: type) -> None:
    statistics = part_class.build_kv_connector_stats()
    if statistics is None:
        assert object.__new__(part_class).get_kv_connector_stats() is None
        return
    name = part_class.__name__
    decoded = MultiConnector.build_kv_connector_stats({name: statistics.data})
    assert decoded[name] == statistics


def test_a_configuration_needs_the_module_path() -> None:
    """Without it, the plugin would not observe the engine's front end and weights."""
    options = KVTransferConfig(
        kv_connector="KvfleetLMCacheConnector", kv_role="kv_both"
    )
    with pytest.raises(ValueError, match="Unsupported connector type"):
        KVConnectorFactory.get_connector_class(options)


@pytest.mark.parametrize("load_state", ["absent", "deferred", "running", "finished"])
def test_lmcache_does_not_report_a_request_that_another_part_loads(
    lmcache_scheduler,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
    load_state: str,
) -> None:
    """vLLM frees an aborted request at the first report, and fails an assertion at the second."""
    monkeypatch.setattr(
        LMCacheMPConnector,
        "build_connector_meta",
        lambda *_: SimpleNamespace(requests=[]),
    )
    monkeypatch.setattr(LMCacheMPConnector, "update_connector_output", Mock())
    monkeypatch.setattr(LMCacheMPConnector, "get_finished", lambda _, ids: (ids, set()))
    scheduler, rank = lmcache_scheduler, object.__new__(KvfleetLMCacheConnector)
    scheduler._can_store = True
    request = build_request()
    request_ids = {request.request_id}
    scheduler._get_or_create_request_tracker(request)
    if load_state == "deferred":
        request.status = RequestStatus.WAITING_FOR_REMOTE_KVS
    scheduler.update_state_after_alloc(request, KVCacheBlocks(()), 0)
    request.status = (
        RequestStatus.RUNNING
        if load_state == "absent"
        else RequestStatus.WAITING_FOR_REMOTE_KVS
    )
    if load_state != "deferred":
        scheduler.build_connector_meta(MagicMock())
    if load_state == "finished":
        scheduler.update_connector_output(
            KVConnectorOutput(finished_recving=request_ids)
        )
        scheduler.build_connector_meta(MagicMock())

    request.status = RequestStatus.FINISHED_ABORTED
    awaits_report, _ = scheduler.request_finished(request, [])
    rank.bind_connector_metadata(scheduler.build_connector_meta(MagicMock()))
    sent_ids, _ = rank.get_finished(request_ids)
    assert awaits_report == bool(sent_ids) == (load_state in ("absent", "finished"))
