"""Local caches after the log has dropped a deletion's record, which restores the salt's first epoch."""

from collections.abc import Iterator
from unittest.mock import Mock

import pytest
from answers import delete_salt
from harness import Cluster, start_pool, wait_until
from kvfleet import PoolClient
from kvfleet._scopes import parse_epoch
from lmcache.v1.multiprocess.modules.management import ManagementModule
from test_vllm_configuration import base_config, config  # noqa: F401
from test_vllm_requests import build_request, pool_config  # noqa: F401
from test_vllm_steps import lmcache_scheduler, wait_for_tracker  # noqa: F401


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    directory = tmp_path_factory.mktemp("pool")
    with start_pool(directory, "1GiB", "--set=pool.max_idle_age=10s") as cluster:
        yield cluster


def test_deleted_blocks_stay_unreachable_in_local_caches(
    pool: Cluster,
    lmcache_scheduler,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def get_first_hash(salt: str | None) -> bytes:
        request = build_request(cache_salt=salt)
        lmcache_scheduler.on_new_request(request)
        assert wait_for_tracker(lmcache_scheduler, request).cache_salt == (salt or "")
        return request.block_hashes[0]

    monkeypatch.setattr(ManagementModule, "clear", clear_l1 := Mock())
    deleted_hash, unsalted_hash = get_first_hash("dropped"), get_first_hash(None)
    clear_l1.assert_not_called()
    delete_salt(pool, "dropped")
    client = PoolClient(pool.get_schedulers(), timeout=60)
    wait_until(
        "the record is dropped", lambda: parse_epoch(client.open_scope("dropped")) == 0
    )
    assert deleted_hash != get_first_hash("dropped") == get_first_hash("dropped")
    assert get_first_hash(None) == unsalted_hash
    get_first_hash("dropped")
    clear_l1.assert_called_once()
