"""Measures `kvfleet.PoolClient` with the pool and the workload of `kvfleet bench-pool`."""

import argparse
import itertools
import json
import mmap
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import kvfleet
import numpy as np
from harness import BINARY, start_pool

VALUE_BYTES = 1 << 20
BATCH_SIZE = 256
RESIDENT_BATCHES = 4
WARM_UP_BATCHES = 6 * RESIDENT_BATCHES


def measure_rate(transfer_batch: Callable[[int], None], seconds: float) -> float:
    """Return GB/s."""
    start_time, batch_count = time.perf_counter(), 0
    while (elapsed := time.perf_counter() - start_time) < seconds:
        transfer_batch(batch_count)
        batch_count += 1
    return round(batch_count * BATCH_SIZE * VALUE_BYTES / elapsed / 1e9, 2)


def allocate_batch() -> np.ndarray[Any, np.dtype[np.int64]]:
    """Return random values in aligned huge pages, as `bench-pool` has."""
    memory = mmap.mmap(-1, BATCH_SIZE * VALUE_BYTES, mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_HUGEPAGE)
    batch = np.frombuffer(memory, np.int64).reshape(BATCH_SIZE, -1)
    batch[:] = np.random.default_rng().integers(1 << 62, size=batch.shape)
    return batch


def measure_client(client: kvfleet.PoolClient, seconds: float) -> dict[str, float]:
    source = allocate_batch()
    destination = allocate_batch()
    batch_ids, stored_ids = itertools.count(), []

    def tag_values(batch_id: int) -> list[str]:
        """Give each value a unique first and last word, and return the keys."""
        source[:, 0] = source[:, -1] = np.arange(BATCH_SIZE) + batch_id * BATCH_SIZE
        return [f"{batch_id}-{index}" for index in range(BATCH_SIZE)]

    def put_batch(_: int) -> None:
        stored_ids.append(next(batch_ids))
        client.put(tag_values(stored_ids[-1]), 0, source)

    def get_batch(index: int) -> None:
        keys = tag_values(stored_ids[index % RESIDENT_BATCHES - RESIDENT_BATCHES])
        lengths = client.get(keys, 0, destination)
        if (
            lengths != [VALUE_BYTES] * BATCH_SIZE
            or (destination[:, [0, -1]] != source[:, [0, -1]]).any()
        ):
            raise RuntimeError(
                f"the batch of {keys[0]} is incomplete or has wrong tags"
            )

    for index in range(WARM_UP_BATCHES):
        put_batch(index)
    put_rate = measure_rate(put_batch, seconds)
    get_rate = measure_rate(get_batch, seconds)
    for index in range(RESIDENT_BATCHES):
        get_batch(index)
        np.testing.assert_array_equal(destination, source)
    return {"put_gb_per_second": put_rate, "get_gb_per_second": get_rate}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--tls", action="store_true", help="use certificates")
    arguments = parser.parse_args()
    dram_capacity = RESIDENT_BATCHES * BATCH_SIZE * VALUE_BYTES * 9 // 8 + (64 << 20)
    with tempfile.TemporaryDirectory() as name:
        certificates, flags = None, []
        if arguments.tls:
            certificates = f"{name}/certificates"
            subprocess.check_output([BINARY, "certs", certificates])
            flags = ["--set", f'security.certificate_directory="{certificates}"']
        with start_pool(Path(name), dram_capacity, *flags) as pool:
            client = kvfleet.PoolClient(
                pool.get_schedulers(), certificate_directory=certificates, timeout=10
            )
            print(json.dumps(measure_client(client, arguments.seconds)))


if __name__ == "__main__":
    main()
