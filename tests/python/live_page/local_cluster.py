"""A local cluster with an admin token, and the clients that load it."""

import json
import os
import socket
import subprocess
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from contextlib import ExitStack, contextmanager, suppress

BINARY = os.environ.get("KVFLEET_BINARY", "target/debug/kvfleet")
TOKEN = "token-of-the-live-page-test"
MAX_CONNECTIONS = 4
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(get_value, interval_seconds=0.05):
    deadline = time.monotonic() + 60
    while not (value := get_value()):
        assert time.monotonic() < deadline, "timeout"
        time.sleep(interval_seconds)
    return value


def open_request(url, body=None, headers=None, method=None):
    """Returns the response, whatever its status."""
    request = urllib.request.Request(url, body, headers or {}, method=method)
    try:
        return HTTP.open(request, timeout=60)
    except urllib.error.HTTPError as error:
        return error


def send_request(*arguments, **options):
    with open_request(*arguments, **options) as response:
        return response.status, response.headers, response.read().decode()


@contextmanager
def repeat_in_background(function, interval_seconds):
    stop = threading.Event()

    def run_loop():
        while not stop.wait(interval_seconds):
            function()

    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


class Cluster:
    def __init__(self, directory, stack, flags):
        self.stack = stack
        settings = [
            f"security.admin_token={TOKEN}",
            f"gateway.max_connections={MAX_CONNECTIONS}",
            # The silent connections of `occupy_connections` stay open for this long.
            "gateway.client_timeout=120s",
            "gateway.drain_delay=0s",
            "scheduler.worker_removal_timeout=3s",
        ]
        flags = [*(f"--set={setting}" for setting in settings), *flags]
        up = self.start_process("up", "--port=0", "--state-dir", directory, *flags)
        path = directory / "cluster.json"
        wait_until(lambda: path.exists() or up.poll() is not None)
        manifest = json.loads(path.read_text())
        self.gateway_urls = manifest["gateway_urls"]
        self.nodes = {entry["name"]: entry for entry in manifest["processes"]}

    def start_process(self, *arguments, **options):
        process = subprocess.Popen([BINARY, *arguments], **options)
        self.stack.enter_context(process)
        self.stack.callback(process.terminate)
        return process

    def restart_node(self, name, *flags, **options):
        """Starts a node that was killed, with `flags` after its own."""
        node = self.nodes[name]
        wait_until(lambda: not os.path.exists(f"/proc/{node['pid']}"))
        self.start_process(*node["argv"][1:], *flags, **options)

    def is_listening(self, name):
        with suppress(OSError):
            return send_request(self.get_page_url(name))[0] == 401
        return False

    def run_command(self, *arguments):
        flags = ["--url", self.get_page_url(), "--admin-token", TOKEN]
        command = [BINARY, *arguments, *flags]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def list_nodes(self, role):
        return [node for node in self.nodes.values() if node["role"] == role]

    def add_worker(self, name, *flags, scheduler_ranks=(0, 1, 2)):
        schedulers = self.list_nodes("scheduler")
        addresses = ",".join(schedulers[rank]["address"] for rank in scheduler_ranks)
        self.start_process(
            "worker", "--role=decode", "--name", name, "--schedulers", addresses, *flags
        )

    def send_signal(self, name, number):
        os.kill(self.nodes[name]["pid"], number)

    def get_page_url(self, name="scheduler-0"):
        return self.nodes[name]["admin_url"]

    def send_prompt(self, tokens=(1, 2, 3), gateway_index=0, headers=None, **fields):
        body = json.dumps({"prompt": list(tokens), "max_tokens": 2, **fields}).encode()
        url = self.gateway_urls[gateway_index] + "/v1/completions"
        return send_request(url, body, headers)

    def complete_prompt(self, tokens=(1, 2, 3), headers=None):
        """Repeats a refused request, since a busy test machine can cause refusals."""

        def get_answer():
            status, _, text = self.send_prompt(tokens, headers=headers)
            assert status in (200, 429, 503), text
            return status == 200 and json.loads(text)

        return wait_until(get_answer)

    def open_stream(self, tokens=(1,), max_tokens=100_000):
        fields = {"max_tokens": max_tokens, "ignore_eos": True, "stream": True}
        body = json.dumps({"prompt": list(tokens), **fields}).encode()
        url = self.gateway_urls[0] + "/v1/completions"
        return self.stack.enter_context(open_request(url, body))

    def start_long_answer(self, *arguments):
        wait_until(lambda: self.open_stream(*arguments).status == 200)

    def delete_cache(self):
        return send_request(self.gateway_urls[0] + "/v1/cache", method="DELETE")[0]

    def get_health(self, gateway_index):
        return send_request(self.gateway_urls[gateway_index] + "/health")[0]

    def open_connection(self, gateway_index):
        url = urllib.parse.urlsplit(self.gateway_urls[gateway_index])
        return socket.create_connection((url.hostname, url.port))

    @contextmanager
    def occupy_connections(self, gateway_index):
        with ExitStack() as stack:
            # Twice the limit, for any that earlier requests have yet to release.
            for _ in range(2 * MAX_CONNECTIONS):
                stack.enter_context(self.open_connection(gateway_index))
                time.sleep(0.02)
            yield

    @contextmanager
    def overload_gateway(self, index):
        with (
            self.occupy_connections(index),
            repeat_in_background(lambda: self.send_prompt(gateway_index=index), 0.05),
        ):
            yield
