#!/usr/bin/env python3
"""Times the Python pool client on short and long chains, beside `kvfleet bench-pool`.

pip install ./python
benchmarks/interfaces/time_pool_client.py target/release/kvfleet
"""

import importlib
import os
import sys
from functools import partial
from pathlib import Path

from timed_cluster import SAMPLE_COUNT, start_cluster

# The bytes of a value, and the values in a chain.
SHAPES = [(4096, 1), (4096, 100), (4096, 10_000), (64, 60_000), (1 << 20, 100)]
FLAGS = ["--bytes-per-token=35840", "--dram-capacity=2GB", "--ssd-capacity=0"]


def main() -> None:
    kvfleet = importlib.import_module("kvfleet")
    with start_cluster(Path(sys.argv[1]).resolve(), FLAGS) as cluster:
        schedulers = [node["address"] for node in cluster.list_nodes("scheduler")]
        client = kvfleet.PoolClient(schedulers)
        for value_bytes, count in SHAPES:
            label = f"{count} values of {value_bytes} bytes"
            values = [bytearray(os.urandom(value_bytes)) for _ in range(count)]
            chains = [[os.urandom(32) for _ in values] for _ in range(SAMPLE_COUNT)]
            for name, call in {
                "put": lambda keys, values=values: client.put(keys, 0, values),
                "lookup": client.lookup,
                "get": lambda keys, values=values: client.get(keys, 0, values),
            }.items():
                calls = [partial(call, keys) for keys in chains]
                cluster.time_calls(f"{label}, {name}", calls)
            assert client.lookup(chains[-1]) == count, f"{label} were not stored"


if __name__ == "__main__":
    main()
