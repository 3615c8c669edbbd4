"""Starts the systems that the benchmarks compare with."""

import json
import socket
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from harness import Engine, find_free_port, is_healthy, start_engines, start_process

# The fastest settings that were found for its TCP transport.
MOONCAKE_ENVIRONMENT = {
    "MC_TCP_BIND_ADDRESS": "127.0.0.1",
    "MC_TCP_ENABLE_CONNECTION_POOL": "1",
    "MC_NUM_TCP_IO_THREADS": "16",
    "MC_TCP_LANES_PER_PEER": "16",
    "MC_TCP_SLICE_SIZE": "1048576",
}


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def start_mooncake_engines(
    directory: Path,
    core_sets: Sequence[Sequence[int]],
    cache_blocks: int,
    segment_bytes: int,
) -> Iterator[list[Engine]]:
    """Start servers with vLLM's `MooncakeStoreConnector`. Each gives the store `segment_bytes`."""
    port = find_free_port()
    command = [
        *(
            sys.executable,
            "-m",
            "mooncake.cli",
            "--rpc_address=127.0.0.1",
            f"--rpc_port={port}",
        ),
        *("--metrics_host=127.0.0.1", f"--metrics_port={find_free_port()}"),
    ]
    store_config = {
        "metadata_server": "P2PHANDSHAKE",
        "master_server_address": f"127.0.0.1:{port}",
        "protocol": "tcp",
        "global_segment_size": segment_bytes,
        "local_buffer_size": 1 << 28,
    }
    config_path = directory / "mooncake.json"
    config_path.write_text(json.dumps(store_config))
    environment = MOONCAKE_ENVIRONMENT | {"MOONCAKE_CONFIG_PATH": str(config_path)}
    connector_configs = [
        {
            "kv_connector": "MooncakeStoreConnector",
            "kv_role": "kv_both",
            "kv_load_failure_policy": "recompute",
            "kv_connector_extra_config": {"lookup_rpc_port": find_free_port()},
        }
        for _ in core_sets
    ]
    with start_process(command, directory / "mooncake.log") as master:
        master.wait_until_ready(lambda: is_listening(port))
        with start_engines(
            directory,
            connector_configs,
            core_sets,
            cache_blocks,
            environment=environment,
        ) as engines:
            yield engines


@contextmanager
def start_router(directory: Path, engines: Sequence[Engine]) -> Iterator[str]:
    """Start `sglang-router` with its cache-aware policy, and return its URL."""
    port = find_free_port()
    command = [
        *(
            sys.executable,
            "-m",
            "sglang_router.launch_router",
            "--policy",
            "cache_aware",
        ),
        *("--host", "127.0.0.1", "--port", port, "--worker-startup-check-interval", 1),
        *("--prometheus-host", "127.0.0.1", "--prometheus-port", find_free_port()),
        *("--worker-urls", *(engine.url for engine in engines)),
    ]
    url = f"http://127.0.0.1:{port}"
    with start_process(command, directory / "router.log") as router:
        router.wait_until_ready(lambda: is_healthy(url, "/readiness"))
        yield url
