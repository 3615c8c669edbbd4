"""`kvfleet.PoolClient` against real processes."""

import array
import ctypes
import mmap
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import kvfleet
import numpy as np
import pytest
import torch
from harness import (
    POOL_FLAGS,
    Cluster,
    find_free_port,
    pause_processes,
    read_metric,
    start_cluster,
    start_pool,
    wait_until,
)


@pytest.fixture(scope="module")
def client(pool: Cluster) -> kvfleet.PoolClient:
    return kvfleet.PoolClient(pool.get_schedulers(), thread_count=4, timeout=30)


def test_any_buffer_round_trips(client: kvfleet.PoolClient) -> None:
    values = [
        b"",
        os.urandom(3_000_001),
        array.array("d", [1.5, 2.5]),
        (ctypes.c_int16 * 3)(1, 2, 3),
        np.array(7, np.int32),
        memoryview(b"abcdef")[::2],
    ]
    keys = ["buffers", b"1", b"2", b"3", b"4", b"5"]
    assert client.lookup(keys) == 0
    client.put(keys, 0, values)
    assert client.lookup([*keys, "absent"]) == len(keys)
    buffers = [mmap.mmap(-1, 1 << 22) for _ in range(len(keys) + 1)]
    *lengths, absent = client.get([*keys, "absent"], 0, buffers)
    assert absent is None
    assert [
        buffer[:length] for buffer, length in zip(buffers, lengths, strict=False)
    ] == [memoryview(value).tobytes() for value in values]


@pytest.mark.parametrize("page_elements", [3, 5_000, 300_000])
def test_strided_arrays_are_gathered_and_scattered(
    client: kvfleet.PoolClient, page_elements: int
) -> None:
    source = np.random.default_rng(1).random((5, 4, page_elements), np.float32)
    keys = [f"strided-{page_elements}", "second"]
    client.put(keys, 0, [source[:, 2], [layer[3] for layer in source[::-1]]])
    destination = np.zeros_like(source)
    lengths = client.get(keys, 0, [tuple(destination[:, 0]), destination[::-1, 1]])
    assert lengths == [source[:, 0].nbytes] * 2
    assert np.array_equal(destination[:, :2], source[:, 2:])
    assert not destination[:, 2:].any()


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float8_e4m3fn, torch.float32])
def test_tensors_are_read_and_written_in_place(
    client: kvfleet.PoolClient, dtype: torch.dtype
) -> None:
    source = torch.rand(6, 3, 40, requires_grad=True).to(dtype)
    destination = torch.zeros(3, 40, 6, dtype=dtype)
    client.put([str(dtype)], 0, [source[:, 1]])
    assert client.get([str(dtype)], 0, [destination[2].T]) == [240 * dtype.itemsize]
    assert torch.equal(destination[2].T.float(), source[:, 1].float())
    assert not destination[:2].float().any()


def test_a_value_is_one_writers_whole_copy(pool: Cluster) -> None:
    keys = [f"contested-{index}" for index in range(50)]

    def write_and_read(writer: int) -> None:
        client = kvfleet.PoolClient(pool.get_schedulers(), thread_count=3, timeout=30)
        source = np.full((8, len(keys), 70_000), writer, np.uint8)
        for round_index in range(4):
            chain = [f"round-{round_index}", *keys[1:]]
            client.put(chain, 0, source.swapaxes(0, 1))
            destination = np.zeros_like(source)
            assert None not in client.get(chain, 0, destination.swapaxes(0, 1))
            assert np.array_equal(destination.min((0, 2)), destination.max((0, 2)))
            assert destination.all()

    with ThreadPoolExecutor() as executor:
        list(executor.map(write_and_read, [1, 2, 3]))


def test_invalid_arguments_name_the_cause(client: kvfleet.PoolClient) -> None:
    client.put(["invalid"], 0, [b"12345678"])
    memory = memoryview(bytearray(16))
    for error, message, buffers in [
        (TypeError, r"buffers\[0\] is read-only", [b"12345678"]),
        (TypeError, r"buffers\[1\].*'str'", [memory, "text"]),
        (TypeError, "pointers", [np.array([None])]),
        (TypeError, "pointers", [bytearray(8), np.array(None)]),
        (TypeError, "pointers", [bytearray(8), ctypes.py_object(None)]),
        (TypeError, "meta", [torch.empty(8, device="meta")]),
        (ValueError, r"buffers\[0\] overlaps buffers\[1\]", [memory[:9], memory[8:]]),
        (ValueError, "has 8 bytes, but its buffer has 7", [memory[:7]]),
        (ValueError, "need 3 keys", [bytearray(8) for _ in range(3)]),
        (ValueError, "make it contiguous", [np.zeros(1 << 18, np.uint8)[::2]]),
    ]:
        with pytest.raises(error, match=message):
            client.get(["invalid", "second"], 0, buffers)
    with pytest.raises(kvfleet.UnavailableError, match="refused"):
        kvfleet.PoolClient(f"127.0.0.1:{find_free_port()}")
    with pytest.raises(ValueError, match="timeout is -1"):
        kvfleet.PoolClient("127.0.0.1:1", timeout=-1)
    with pytest.raises(ValueError, match="^domain: "):
        kvfleet.PoolClient("127.0.0.1:1", domain="a\n")


def test_each_element_of_schedulers_may_be_comma_separated(pool: Cluster) -> None:
    text = f"127.0.0.1:{find_free_port()}, {','.join(pool.get_schedulers())},"
    for schedulers in [text, [text], [text, "[::1]:1,localhost:1"]]:
        kvfleet.PoolClient(schedulers, timeout=30).open_scope(None)


@pytest.mark.parametrize(
    "address",
    ["localhost", ":1", "localhost:65536", "http://localhost:1", "[::1]:1 [::1]:2"],
)
def test_a_malformed_address_is_a_value_error(address: str) -> None:
    for schedulers in [address, [f"127.0.0.1:{find_free_port()},{address}"]]:
        with pytest.raises(ValueError, match="is not HOST:PORT") as error:
            kvfleet.PoolClient(schedulers)
        assert f'"{address}"' in str(error.value)


def test_ctypes_pointers_are_rejected_at_any_depth(client: kvfleet.PoolClient) -> None:
    class ObjectUnion(ctypes.Union):
        _fields_ = (("number", ctypes.c_int64), ("reference", ctypes.py_object))

    class Base(ctypes.Structure):
        _fields_ = (("unions", ObjectUnion * 2),)

    class Derived(Base):
        _fields_ = (("number", ctypes.c_int64),)

    class NumberUnion(ctypes.Union):
        _fields_ = (("number", ctypes.c_int64), ("text", ctypes.c_char * 8))

    for buffer_type in [
        *(ctypes.c_char_p, ctypes.c_wchar_p * 2, ObjectUnion, Derived),
        *(ctypes.POINTER(ctypes.c_char), ctypes.CFUNCTYPE(None)),
    ]:
        with pytest.raises(TypeError, match="pointers"):
            client.get(["absent"], 0, [buffer_type()])
    assert client.get(["absent"], 0, [NumberUnion()]) == [None]


def test_a_blocked_call_releases_the_gil() -> None:
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        ThreadPoolExecutor() as executor,
    ):
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        call = executor.submit(kvfleet.PoolClient, address, timeout=20)
        with listener.accept()[0] as connection:
            assert connection.recv(1)
            assert not call.done()
        assert isinstance(call.exception(), kvfleet.UnavailableError)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_gets_an_error(client: kvfleet.PoolClient) -> None:
    child_id = os.fork()
    if child_id == 0:
        try:
            client.lookup(["fork"])
        except RuntimeError:
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child_id, 0)[1] == 0
    assert client.lookup(["fork"]) == 0


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_puts_values_beside_its_parent(pool: Cluster) -> None:
    def put_values(count: int) -> None:
        client = kvfleet.PoolClient(pool.get_schedulers(), thread_count=1, timeout=30)
        value = os.urandom(8 << 20)
        for _ in range(count):
            client.put([f"process-{os.getpid()}"], 0, [value])

    put_values(1)
    child_id = os.fork()
    if child_id == 0:
        try:
            put_values(50)
            os._exit(0)
        finally:
            os._exit(1)
    put_values(50)
    assert os.waitpid(child_id, 0)[1] == 0


def test_a_client_follows_its_key_to_another_tenant(tmp_path: Path) -> None:
    setting = 'security.api_keys=[{key = "key", tenant = "old-tenant"}]'
    with start_pool(tmp_path, "64MiB", "--set", setting) as pool:
        client = kvfleet.PoolClient(pool.get_schedulers(), api_key="key", timeout=30)
        client.put(["old"], 0, [b"1"])
        path = pool.directory / "generated-config.toml"
        path.write_text(path.read_text().replace("old-tenant", "new-tenant"))
        for node in pool.get_nodes("scheduler", "prefill", "decode"):
            os.kill(node["pid"], signal.SIGHUP)
            log_path = pool.directory / f"logs/{node['name']}.log"
            wait_until(
                "the node reloads", lambda path=log_path: "reloaded" in path.read_text()
            )
        client.put(["new"], 0, [b"2"])
        lengths = [client.get([key], 0, [bytearray(1)]) for key in ["old", "new"]]
        assert lengths == [[None], [1]]


def test_a_blocked_name_resolution_times_out(pool: Cluster, tmp_path: Path) -> None:
    """glibc's resolver opens HOSTALIASES before any query, and blocks if that is a FIFO."""
    os.mkfifo(tmp_path / "aliases")
    program = "import kvfleet, sys; kvfleet.PoolClient(sys.argv[1:], timeout=2)"
    subprocess.run(
        [sys.executable, "-c", program, "blocked:1", *pool.get_schedulers()],
        env={**os.environ, "HOSTALIASES": str(tmp_path / "aliases")},
        timeout=30,
        check=True,
    )


def test_parallel_batches_succeed_on_a_slow_link(tmp_path: Path) -> None:
    """A batch has a timeout of 1.8 s. It takes 0.2 s alone, and 16 at once take 3.4 s."""
    flags = ["--set=hardware.rate_limiters=true", "--set=hardware.link_rate=40000000"]
    keys, values = ["key"] * 24, [os.urandom(8 << 20) for _ in range(24)]
    with start_pool(tmp_path, "1GiB", *flags) as pool:
        client = kvfleet.PoolClient(pool.get_schedulers(), thread_count=16)
        client.put(keys, 0, values)
        buffers = [bytearray(len(value)) for value in values]
        assert None not in client.get(keys, 0, buffers)
        assert buffers == values


def test_a_worker_that_pauses_during_a_slow_get_is_not_retried(tmp_path: Path) -> None:
    """Each of 16 batches times out after 3.8 s, so a retry would wait for about a minute."""
    flags = ["--set=hardware.rate_limiters=true", "--set=hardware.link_rate=30000000"]
    keys, values = ["key"] * 16, [os.urandom(8 << 20) for _ in range(16)]
    with start_pool(tmp_path, "1GiB", *flags) as pool, ThreadPoolExecutor() as executor:
        client = kvfleet.PoolClient(pool.get_schedulers(), thread_count=16, timeout=3)
        for index, value in enumerate(values):
            client.put(keys, index, [value])
        buffers = [bytearray(len(value)) for value in values]
        worker_ids = [node["pid"] for node in pool.get_nodes("prefill", "decode")]
        call = executor.submit(client.get, keys, 0, buffers)
        time.sleep(1)
        with pause_processes(worker_ids):
            lengths = call.result(timeout=20)
        for length, buffer, value in zip(lengths, buffers, values, strict=True):
            assert length is None or buffer == value


def test_a_call_does_not_wait_for_the_call_of_another_thread(tmp_path: Path) -> None:
    def put_value(keys: list[str], worker_index: int) -> bool:
        url = workers[worker_index]["admin_url"]
        used_bytes = read_metric(url, "kvfleet_dram_used_bytes")
        client.put(keys, len(keys) - 1, [bytes(2 << 20)])
        return read_metric(url, "kvfleet_dram_used_bytes") > used_bytes

    def extend_chain(keys: list[str], worker_index: int) -> list[str]:
        chains = ([*keys, os.urandom(8).hex()] for _ in range(200))
        return next(chain for chain in chains if put_value(chain, worker_index))

    def start_get(keys: list[str]):
        call = executor.submit(client.get, keys, 0, [bytearray(2 << 20) for _ in keys])
        time.sleep(0.1)
        return call

    flags = ["--set=pool.stripe_blocks=1", "--set=scheduler.worker_timeout=5s"]
    with (
        start_pool(tmp_path, "1GiB", *flags) as pool,
        ThreadPoolExecutor(8) as executor,
    ):
        workers = pool.get_nodes("prefill", "decode")
        client = kvfleet.PoolClient(pool.get_schedulers(), thread_count=2, timeout=60)
        chain = extend_chain(extend_chain([], 0), 1)
        with ExitStack() as scheduler_pause:
            with pause_processes([workers[1]["pid"]]):
                first_call = start_get(chain)
                scheduler_pause.enter_context(
                    pause_processes([pool.get_nodes("scheduler")[0]["pid"]])
                )
                start_get(chain[:1])
            assert first_call.result(timeout=20) == [2 << 20] * 2


@pytest.mark.parametrize(
    ("method", "roles"),
    [
        ("get", ("prefill", "decode")),
        ("put", ("scheduler",)),
        ("lookup", ("scheduler",)),
        ("connect", ("scheduler",)),
    ],
)
def test_ctrl_c_ends_a_blocked_call(
    pool: Cluster, method: str, roles: tuple[str, ...]
) -> None:
    client = kvfleet.PoolClient(pool.get_schedulers(), timeout=600)
    keys, values = ["interrupted"], [bytearray(8)]
    if method == "get":
        client.put(keys, 0, values)
    calls = {
        "get": lambda: client.get(keys, 0, values),
        "put": lambda: client.put(keys, 0, values),
        "lookup": lambda: client.lookup(keys),
        "connect": lambda: kvfleet.PoolClient(pool.get_schedulers(), timeout=600),
    }
    # A shell starts background jobs with SIGINT ignored.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with ExitStack() as pause:
        pause.enter_context(
            pause_processes([node["pid"] for node in pool.get_nodes(*roles)])
        )
        has_resumed = threading.Event()
        pause.callback(has_resumed.set)
        watchdog = threading.Timer(20, pause.close)
        watchdog.start()
        with pytest.raises(KeyboardInterrupt):
            threading.Timer(0.1, os.kill, [os.getpid(), signal.SIGINT]).start()
            calls[method]()
        watchdog.cancel()
        assert not has_resumed.is_set()
    assert client.lookup(["absent"]) == 0


def test_a_client_with_a_zone_stores_its_values_there(tmp_path: Path) -> None:
    flags = [
        "--prefill",
        2,
        "--decode",
        2,
        "--zones",
        2,
        "--dram-capacity",
        "64MiB",
        "--ssd-capacity",
        0,
    ]
    with start_cluster(tmp_path, *flags, *POOL_FLAGS) as pool:
        workers = pool.get_nodes("prefill", "decode")
        zone = workers[0]["zone"]
        client = kvfleet.PoolClient(pool.get_schedulers(), zone=zone, timeout=30)
        chains = [[f"zone-{index}"] for index in range(32)]
        for chain in chains:
            client.put(chain, 0, [b"value"])
        for worker in workers:
            if worker["zone"] != zone:
                os.kill(worker["pid"], signal.SIGKILL)
        wait_until(
            "every value is read",
            lambda: all(
                client.get(chain, 0, [bytearray(5)]) == [5] for chain in chains
            ),
        )
