"""Starts clusters and vLLM servers on this machine, for the benchmarks and for tests/engines.

KVFLEET_BINARY names the binary; the default is the debug build of this checkout. LOG_DIRECTORY keeps a
benchmark's logs.
"""

import atexit
import itertools
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import traceback
import urllib.error
import urllib.request
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from pydoc_data.topics import topics
from typing import Any

from huggingface_hub import hf_hub_download, try_to_load_from_cache

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = os.environ.get("KVFLEET_BINARY", str(REPOSITORY / "target/debug/kvfleet"))
MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
BLOCK_TOKENS = 128
BLOCK_BYTES = 5_898_240
# In float32, the engines' results differ by less than this in log probability.
LOG_PROBABILITY_TOLERANCE = 1e-4
MODEL_FILES = [
    "config.json",
    "generation_config.json",
    "model.safetensors",
    "tokenizer.json",
    "tokenizer_config.json",
]
ENGINE_FLAGS = ["--served-model-name", MODEL, "--dtype", "float32", "--enforce-eager"]
# With these, a pool's capacities are not scaled down, and its rates are not limited.
POOL_FLAGS = [
    "--set=hardware.full_bytes_per_token=4",
    "--set=hardware.rate_limiters=false",
]
START_TIMEOUT_SECONDS = 600
# Engines that occupy every core can delay a node beyond the 50 ms in which it admits or refuses.
STALL_CODE_PATTERN = re.compile(r"(gateway|scheduler)_overload")
STALL_TIMEOUT_SECONDS = 5
# Stalls are rare, so more refused requests in one process indicate a defect.
MAX_STALLED_REQUESTS = 20
stalled_request_numbers = itertools.count(1)


def download_model(model: str = MODEL, files: Sequence[str] = MODEL_FILES) -> Path:
    """Name each file, because some mirrors of the hub cannot list a repository."""
    paths = [
        try_to_load_from_cache(model, name) or hf_hub_download(model, name)
        for name in files
    ]
    return Path(paths[0]).parent


def create_reference_tokenizer(directory: Path) -> Path:
    """Copy the tokenizer's files, so that vLLM follows `tokenizer.json`.

    A model's own class in `transformers` 5 replaces some of that file's rules.
    """
    path = directory / "tokenizer"
    ignored_files = shutil.ignore_patterns(
        "*.safetensors", "config.json", "generation*"
    )
    shutil.copytree(download_model(), path, ignore=ignored_files)
    config_path = path / "tokenizer_config.json"
    config = json.loads(config_path.read_text())
    config["tokenizer_class"] = "PreTrainedTokenizerFast"
    config_path.write_text(json.dumps(config))
    return path


def wait_until(
    description: str, condition: Callable[[], object], seconds: float = 60
) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s until {description}")
        time.sleep(0.05)


def find_free_port() -> int:
    """Only a server with SO_REUSEADDR can take the port, so tests may run side by side."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    atexit.register(reservation.close)
    return int(reservation.getsockname()[1])


@dataclass
class Process:
    child: subprocess.Popen[bytes]
    log_path: Path

    def wait_until_ready(self, condition: Callable[[], object]) -> None:
        def is_ready() -> object:
            if self.child.poll() is not None:
                raise RuntimeError(
                    f"a process exited:\n{self.log_path.read_text()[-4000:]}"
                )
            return condition()

        wait_until(
            f"the process of {self.log_path} is ready", is_ready, START_TIMEOUT_SECONDS
        )


@contextmanager
def start_process(
    command: Sequence[object],
    log_path: Path,
    environment: Mapping[str, str] | None = None,
) -> Iterator[Process]:
    with log_path.open("ab") as log:
        child = subprocess.Popen(
            [str(argument) for argument in command],
            stdout=log,
            stderr=log,
            env={**os.environ, **(environment or {})},
            process_group=0,
        )
    try:
        yield Process(child, log_path)
    finally:
        child.terminate()
        with suppress(subprocess.TimeoutExpired):
            child.wait(20)
        with suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        child.wait()


@dataclass
class Cluster:
    directory: Path

    def read_manifest(self) -> Any:
        return json.loads((self.directory / "cluster.json").read_text())

    def get_url(self) -> str:
        return str(self.read_manifest()["gateway_urls"][0])

    def get_nodes(self, *roles: str) -> list[Any]:
        return [
            node for node in self.read_manifest()["processes"] if node["role"] in roles
        ]

    def get_schedulers(self) -> list[str]:
        return [node["address"] for node in self.get_nodes("scheduler")]

    def count_blocks(self) -> int:
        """Return the number of copies in the first scheduler's index."""
        state = json.loads(
            get_text(self.get_nodes("scheduler")[0]["admin_url"] + "/state")
        )
        return sum(store["dram"]["block_count"] for store in state["index"].values())


@contextmanager
def start_cluster(directory: Path, *flags: object) -> Iterator[Cluster]:
    directory.mkdir(parents=True, exist_ok=True)
    state_directory = directory / "cluster"
    command = [BINARY, "up", "--port", 0, "--state-dir", state_directory, *flags]
    with start_process(command, directory / "up.log") as process:
        process.wait_until_ready((state_directory / "cluster.json").exists)
        yield Cluster(state_directory)


@contextmanager
def start_pool(
    directory: Path, dram_capacity: object = "1GiB", *flags: str
) -> Iterator[Cluster]:
    """Start two workers that have `dram_capacity` each, and no SSD tier."""
    with start_cluster(
        directory,
        *("--prefill", 1, "--decode", 1, "--schedulers", 1),
        *("--dram-capacity", dram_capacity, "--ssd-capacity", 0),
        *POOL_FLAGS,
        *flags,
    ) as cluster:
        yield cluster


def build_connector_config(name: str, **options: object) -> dict[str, Any]:
    return {
        "kv_connector": name,
        "kv_connector_module_path": "kvfleet.vllm",
        "kv_role": "kv_both",
        "kv_load_failure_policy": "recompute",
        "kv_connector_extra_config": options,
    }


def build_pool_connector_config(cluster: Cluster) -> dict[str, Any]:
    return build_connector_config(
        "KvfleetPoolConnector", schedulers=cluster.get_schedulers()
    )


def build_adapter_config(pool: Cluster) -> str:
    adapter = {
        "type": "native_plugin",
        "module_path": "kvfleet.lmcache",
        "class_name": "KvfleetL2Adapter",
        "adapter_params": {"schedulers": pool.get_schedulers(), "namespace": "bench"},
    }
    return json.dumps(adapter)


@dataclass
class Engine:
    url: str
    process: Process


def get_text(url: str) -> str:
    with urllib.request.urlopen(url, timeout=10) as response:
        return str(response.read().decode())


def is_healthy(url: str, path: str = "/health") -> bool:
    try:
        get_text(url + path)
    except OSError:
        return False
    return True


def read_metric(url: str, name: str, label: str = "") -> float:
    """Return the sum of the samples whose labels contain `label`."""
    samples = re.findall(
        rf"^{name}({{.*}})? (\S+)$", get_text(f"{url}/metrics"), re.MULTILINE
    )
    return sum(float(value) for labels, value in samples if label in labels)


def is_stopped(process_id: int) -> bool:
    """The other threads run until one of them is scheduled to handle SIGSTOP."""
    # A thread may exit during the listing.
    with suppress(FileNotFoundError, ProcessLookupError):
        paths = Path(f"/proc/{process_id}/task").glob("*/status")
        return all(re.search(r"State:\s+[TZ]", path.read_text()) for path in paths)
    return False


@contextmanager
def pause_processes(process_ids: Sequence[int]) -> Iterator[None]:
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        wait_until("the processes stop", lambda: all(map(is_stopped, process_ids)))
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def divide_cores(part_count: int, reserved_count: int = 0) -> list[list[int]]:
    """Divide this process's cores, after the first `reserved_count`, into equal parts."""
    cores = sorted(os.sched_getaffinity(0))[reserved_count:]
    size = max(1, len(cores) // part_count)
    return [
        [cores[(index * size + offset) % len(cores)] for offset in range(size)]
        for index in range(part_count)
    ]


@contextmanager
def start_engines(
    directory: Path,
    connector_configs: Sequence[Mapping[str, Any] | None],
    core_sets: Sequence[Sequence[int]],
    cache_blocks: int = 256,
    flags: Sequence[object] = (),
    environment: Mapping[str, str] | None = None,
    model: Path | None = None,
    endpoints: Sequence[tuple[str, int]] = (),
) -> Iterator[list[Engine]]:
    """Start one vLLM server for each of `connector_configs`, where None is no connector."""
    with ExitStack() as stack:
        engines: list[Engine] = []
        for config, cores in zip(connector_configs, core_sets, strict=True):
            host, port = (
                endpoints[len(engines)]
                if endpoints
                else ("127.0.0.1", find_free_port())
            )
            command = [
                *(
                    "vllm",
                    "serve",
                    model or download_model(),
                    "--host",
                    host,
                    "--port",
                    port,
                    *ENGINE_FLAGS,
                ),
                *("--kv-cache-memory-bytes", cache_blocks * BLOCK_BYTES),
                *("--enable-prompt-tokens-details", *flags),
                *(("--kv-transfer-config", json.dumps(config)) if config else ()),
            ]
            binding = {"VLLM_CPU_OMP_THREADS_BIND": ",".join(map(str, cores))}
            process = stack.enter_context(
                start_process(
                    command,
                    directory / f"vllm-{port}.log",
                    {**binding, **(environment or {})},
                )
            )
            engines.append(Engine(f"http://{host}:{port}", process))
        for engine in engines:
            engine.process.wait_until_ready(lambda: is_healthy(engine.url))  # noqa: B023
        yield engines


def open_request(url: str, body: Mapping[str, Any]) -> Any:
    request = urllib.request.Request(
        url,
        json.dumps({"model": MODEL, **body}).encode(),
        {"content-type": "application/json"},
    )
    return send_request(request)


def send_request(request: urllib.request.Request) -> Any:
    def send_once() -> Any:
        try:
            return urllib.request.urlopen(request, timeout=600)
        except urllib.error.HTTPError as error:
            error.add_note(error.read().decode())
            raise

    return retry_after_stall(send_once)


def retry_after_stall(send: Callable[[], Any]) -> Any:
    """Call `send` again only after the 429 of a stalled gateway or scheduler, from any client.

    Each such request gives a warning, and those beyond `MAX_STALLED_REQUESTS` are not repeated.
    """
    deadline = time.monotonic() + STALL_TIMEOUT_SECONDS
    is_counted = False
    while True:
        try:
            return send()
        except Exception as error:
            text = "".join(traceback.format_exception_only(error))
            if not STALL_CODE_PATTERN.search(text) or time.monotonic() > deadline:
                raise
            if not is_counted:
                is_counted, number = True, next(stalled_request_numbers)
                if number > MAX_STALLED_REQUESTS:
                    error.add_note(f"{number} requests were refused after a stall")
                    raise
                warnings.warn(f"repeating refused request {number}", stacklevel=2)
        time.sleep(0.1)


def post_json(url: str, body: Mapping[str, Any]) -> Any:
    with open_request(url, body) as response:
        return json.load(response)


@dataclass
class Timing:
    first_token_seconds: float
    decode_seconds: float
    cached_tokens: int
    request_id: str | None


def time_completion(url: str, prompt: str | list[int], **options: object) -> Timing:
    body = {
        "prompt": prompt,
        "temperature": 0,
        "stream": True,
        "stream_options": {"include_usage": True},
    }
    start_time = time.perf_counter()
    with open_request(f"{url}/v1/completions", body | options) as response:
        events = [
            (time.perf_counter(), line[6:].strip())
            for line in response
            if line.startswith(b"data: ")
        ]
    if len(events) < 3 or events[-1][1] != b"[DONE]" or b"usage" not in events[-2][1]:
        raise RuntimeError(f"the stream ended with {events[-2:]}")
    details = json.loads(events[-2][1])["usage"].get("prompt_tokens_details") or {}
    return Timing(
        events[0][0] - start_time,
        events[-3][0] - events[0][0],
        details.get("cached_tokens", 0),
        response.headers["x-request-id"],
    )


@contextmanager
def open_directory() -> Iterator[Path]:
    parent = os.environ.get("LOG_DIRECTORY")
    with tempfile.TemporaryDirectory(dir=parent, delete=parent is None) as name:
        yield Path(name)


def read_documents() -> list[str]:
    """Return the topics of Python's language reference, longest first."""
    return sorted(set(topics.values()), key=lambda text: (-len(text), text))


def tokenize_documents(engine_url: str) -> list[int]:
    text = "\n\n".join(read_documents())
    return list(post_json(f"{engine_url}/tokenize", {"prompt": text})["tokens"])


@contextmanager
def use_cores(cores: Sequence[int]) -> Iterator[None]:
    """Confine the processes that this thread starts."""
    previous = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous)


def start_vllm_cluster(
    directory: Path,
    *flags: object,
    cache_blocks: int = 256,
    engine_flags: Sequence[object] = (),
    model: Path | None = None,
) -> AbstractContextManager[Cluster]:
    return start_cluster(
        directory,
        *(
            "--engine",
            "vllm",
            "--model",
            model or download_model(),
            *flags,
            "--",
            *ENGINE_FLAGS,
            *engine_flags,
        ),
        *("--kv-cache-memory-bytes", cache_blocks * BLOCK_BYTES),
    )
