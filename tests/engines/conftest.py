from collections.abc import Iterator

import pytest
from harness import Cluster, start_pool


@pytest.fixture(scope="module")
def pool(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with start_pool(tmp_path_factory.mktemp("pool")) as cluster:
        yield cluster
