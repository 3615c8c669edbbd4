"""Starts this machine's part of a serving system whose engines may be on several machines."""

import hashlib
import socket
import ssl
import subprocess
import urllib.request
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path
from typing import Any

from harness import (
    BINARY,
    POOL_FLAGS,
    START_TIMEOUT_SECONDS,
    Engine,
    Process,
    build_connector_config,
    divide_cores,
    is_healthy,
    read_metric,
    start_engines,
    start_process,
    wait_until,
)
from peers import configure_mooncake, is_listening, start_mooncake_master, start_router

ENGINE_COUNT = 4
CACHE_BLOCKS = 96
STORE_BYTES_PER_ENGINE = 6 << 30
STORE_FLAGS = ["--dram-capacity", STORE_BYTES_PER_ENGINE, "--ssd-capacity", 0]


class Port(IntEnum):
    """Offsets from `Deployment.base_port`. Engines and workers add their index."""

    BARRIER = 0
    COORDINATOR = 1
    SCHEDULER_ADMIN = 2
    GATEWAY = 3
    API = 4
    ENGINE = 10
    WORKER = 20


def _trust_authority(path: Path) -> None:
    handler = urllib.request.HTTPSHandler(
        context=ssl.create_default_context(cafile=path)
    )
    urllib.request.install_opener(urllib.request.build_opener(handler))


@dataclass
class Deployment:
    """Each `start_` method returns once its local processes run. `stack` stops them."""

    stack: ExitStack
    directory: Path
    # The IP address of each engine. The first also has the router, or the scheduler and the gateway.
    hosts: list[str]
    local_indices: Sequence[int]
    base_port: int
    reserved_core_count: int
    certificate_directory: str | None

    @property
    def is_first(self) -> bool:
        return 0 in self.local_indices

    def get_endpoint(self, port: Port, index: int = 0) -> tuple[str, int]:
        return self.hosts[index], self.base_port + port + index

    def get_address(self, port: Port, index: int = 0) -> str:
        return "{}:{}".format(*self.get_endpoint(port, index))

    def get_loopback_address(self, port: Port) -> str:
        return f"127.0.0.1:{self.base_port + port}"

    def open_barrier(self) -> None:
        """Keep the other machines in `wait_for_first_machine` until `stack` closes."""
        self.stack.enter_context(socket.create_server(self.get_endpoint(Port.BARRIER)))

    def wait_for_first_machine(self) -> None:
        with (
            socket.create_connection(self.get_endpoint(Port.BARRIER)) as connection,
            suppress(ConnectionResetError),
        ):
            connection.recv(1)

    def start_plain_system(self) -> str:
        return self._start_routed_engines([None for _ in self.local_indices])

    def start_mooncake_system(self) -> str:
        host, port = self.get_endpoint(Port.COORDINATOR)
        if self.is_first:
            self.stack.enter_context(start_mooncake_master(self.directory, host, port))
        wait_until("the master listens", lambda: is_listening(port, host))
        configs, environment = configure_mooncake(
            self.directory,
            f"{host}:{port}",
            self.hosts[self.local_indices[0]],
            len(self.local_indices),
            STORE_BYTES_PER_ENGINE,
        )
        return self._start_routed_engines(configs, environment)

    def start_connector_system(self) -> str:
        flags = [*STORE_FLAGS, *POOL_FLAGS]
        options = {"schedulers": self.get_address(Port.COORDINATOR)}
        if directory := self.certificate_directory:
            # Every machine derives the same secret.
            key = hashlib.sha256(Path(directory, "node.key").read_bytes()).hexdigest()
            flags.append(f'--set=security.api_keys=[{{key="{key}", tenant="engines"}}]')
            options |= {"certificate_directory": directory, "api_key": key}
        for index in self.local_indices:
            role = "decode" if index % 2 else "prefill"
            self._start_node("worker", Port.WORKER, index, "--role", role, *flags)
        if self.is_first:
            self._start_scheduler(flags)
        config = build_connector_config("KvfleetPoolConnector", **options)
        return self._start_routed_engines([config for _ in self.local_indices])

    def start_kvfleet_system(self, prefill_count: int, settings: Sequence[str]) -> str:
        engines = self._start_engines(
            [
                build_connector_config("KvfleetWorkerConnector")
                for _ in self.local_indices
            ],
            flags=["--middleware", "kvfleet.vllm.frontend.Frontend"],
        )
        command = [
            BINARY,
            "describe-engine",
            "--engine-url",
            engines[0].url,
            *STORE_FLAGS,
        ]
        config_path = self.directory / "cluster.toml"
        config_path.write_bytes(
            subprocess.check_output(
                [*map(str, command), *(f"--set={setting}" for setting in settings)]
            )
        )
        flags = ["--config", config_path]
        for index, engine in zip(self.local_indices, engines, strict=True):
            role = "prefill" if index < prefill_count else "decode"
            worker_flags = ["--role", role, "--engine-url", engine.url, *flags]
            self._start_node("worker", Port.WORKER, index, *worker_flags)
        address = self.get_loopback_address(Port.API)
        url = f"http://{address}"
        if self.certificate_directory:
            url = f"https://{address}"
            _trust_authority(Path(self.certificate_directory, "ca.pem"))
        if self.is_first:
            self._start_scheduler(flags)
            gateway = self._start_node(
                "gateway", Port.GATEWAY, 0, "--http-listen", address, *flags
            )
            gateway.wait_until_ready(lambda: is_healthy(url))
        return url

    def _start_engines(
        self, configs: Sequence[Mapping[str, Any] | None], **options: Any
    ) -> list[Engine]:
        core_sets = divide_cores(len(configs), self.reserved_core_count)
        return self.stack.enter_context(
            start_engines(self.directory, configs, core_sets, CACHE_BLOCKS, **options)
        )

    def _start_routed_engines(
        self,
        configs: Sequence[Mapping[str, Any] | None],
        environment: Mapping[str, str] | None = None,
    ) -> str:
        endpoints = [
            self.get_endpoint(Port.ENGINE, index) for index in self.local_indices
        ]
        self._start_engines(configs, environment=environment, endpoints=endpoints)
        if self.is_first:
            urls = [
                f"http://{self.get_address(Port.ENGINE, index)}"
                for index in range(ENGINE_COUNT)
            ]
            wait_until(
                "all engines run",
                lambda: all(map(is_healthy, urls)),
                START_TIMEOUT_SECONDS,
            )
            self.stack.enter_context(
                start_router(self.directory, urls, self.base_port + Port.API)
            )
        return f"http://{self.get_loopback_address(Port.API)}"

    def _start_scheduler(self, flags: Sequence[object]) -> None:
        """Return once it has every worker."""
        address = self.get_loopback_address(Port.SCHEDULER_ADMIN)
        url = f"http://{address}"
        scheduler = self._start_node(
            "scheduler", Port.COORDINATOR, 0, "--admin-listen", address, *flags
        )
        scheduler.wait_until_ready(
            lambda: (
                is_healthy(url)
                and read_metric(url, "kvfleet_scheduler_workers", "active")
                == ENGINE_COUNT
            )
        )

    def _start_node(self, kind: str, port: Port, index: int, *flags: object) -> Process:
        command = [BINARY, kind, "--listen", self.get_address(port, index), *flags]
        command += ["--schedulers", self.get_address(Port.COORDINATOR)]
        if self.certificate_directory:
            command += [
                "--set",
                f"security.certificate_directory={self.certificate_directory}",
            ]
        return self.stack.enter_context(
            start_process(command, self.directory / f"{kind}-{index}.log")
        )
