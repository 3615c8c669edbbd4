"""Starts the systems that the benchmarks compare with."""

import json
import socket
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from harness import (
    Engine,
    find_free_port,
    get_text,
    is_healthy,
    start_engines,
    start_process,
)

# The fastest settings that were found for its TCP transport.
MOONCAKE_ENVIRONMENT = {
    "MC_TCP_ENABLE_CONNECTION_POOL": "1",
    "MC_NUM_TCP_IO_THREADS": "16",
    "MC_TCP_LANES_PER_PEER": "16",
    "MC_TCP_SLICE_SIZE": "1048576",
}


def is_listening(port: int, host: str = "127.0.0.1") -> bool:
    with socket.socket() as connection:
        return connection.connect_ex((host, port)) == 0


@contextmanager
def start_mooncake_master(directory: Path, host: str, port: int) -> Iterator[None]:
    command = [
        *(sys.executable, "-m", "mooncake.cli"),
        *(f"--rpc_address={host}", f"--rpc_port={port}"),
        *("--metrics_host=127.0.0.1", f"--metrics_port={find_free_port()}"),
    ]
    with start_process(command, directory / "mooncake.log") as master:
        master.wait_until_ready(lambda: is_listening(port, host))
        yield


def configure_mooncake(
    directory: Path,
    master_address: str,
    host: str,
    engine_count: int,
    segment_bytes: int,
) -> tuple[list[dict[str, Any]], dict[str, str]]:
    """Return the connector configs and the environment of the engines on `host`.

    They use vLLM's `MooncakeStoreConnector`, and each gives the store `segment_bytes`.
    """
    store_config = {
        "metadata_server": "P2PHANDSHAKE",
        "master_server_address": master_address,
        "protocol": "tcp",
        "global_segment_size": segment_bytes,
        "local_buffer_size": 1 << 28,
    }
    config_path = directory / "mooncake.json"
    config_path.write_text(json.dumps(store_config))
    connector_configs = [
        {
            "kv_connector": "MooncakeStoreConnector",
            "kv_role": "kv_both",
            "kv_load_failure_policy": "recompute",
            "kv_connector_extra_config": {"lookup_rpc_port": find_free_port()},
        }
        for _ in range(engine_count)
    ]
    return connector_configs, MOONCAKE_ENVIRONMENT | {
        "MOONCAKE_CONFIG_PATH": str(config_path),
        "MC_TCP_BIND_ADDRESS": host,
        "VLLM_HOST_IP": host,
    }


@contextmanager
def start_mooncake_engines(
    directory: Path,
    core_sets: Sequence[Sequence[int]],
    cache_blocks: int,
    segment_bytes: int,
) -> Iterator[list[Engine]]:
    host, port = "127.0.0.1", find_free_port()
    configs, environment = configure_mooncake(
        directory, f"{host}:{port}", host, len(core_sets), segment_bytes
    )
    with (
        start_mooncake_master(directory, host, port),
        start_engines(
            directory, configs, core_sets, cache_blocks, environment=environment
        ) as engines,
    ):
        yield engines


@contextmanager
def start_router(
    directory: Path, engine_urls: Sequence[str], port: int
) -> Iterator[None]:
    """Start `sglang-router` with its cache-aware policy, and wait until it has every engine."""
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
        *("--worker-urls", *engine_urls),
    ]
    url = f"http://127.0.0.1:{port}"
    with start_process(command, directory / "router.log") as router:
        router.wait_until_ready(lambda: is_healthy(url, "/readiness"))
        router.wait_until_ready(
            lambda: (
                json.loads(get_text(f"{url}/readiness"))["healthy_workers"]
                == len(engine_urls)
            )
        )
        yield
