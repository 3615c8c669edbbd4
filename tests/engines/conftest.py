import os
from collections.abc import Iterator

import pytest
from harness import Cluster, start_pool

# LMCache would otherwise send usage statistics.
os.environ["LMCACHE_TRACK_USAGE"] = "false"


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_pool(tmp_path_factory.mktemp("pool")) as cluster:
        yield cluster
