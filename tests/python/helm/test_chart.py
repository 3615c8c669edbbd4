"""The Helm chart. `helm`, `prometheus`, `promtool`, `curl` and `jq` must be on PATH."""

import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import httpx
import pytest
import yaml
from known_issues import check_promise, expect_failure
from local_pods import ADMIN_TOKEN, API_KEY, LocalPods
from reserved_ports import reserve_port

CHART = Path(__file__).parents[3] / "deploy/helm/kvfleet"
ZONE_LABEL, DOMAIN_LABEL = "topology.kubernetes.io/zone", "example.com/rack"
AUTOSCALING = {"enabled": True, "prometheusUrl": "http://prometheus:9090"}
ELASTIC_VALUES = {
    "monitoring": {"enabled": True},
    "workers": {
        "prefill": None,
        "decode": None,
        "gpu": {
            "autoscaling": {**AUTOSCALING, "model": "kvfleet-sim"},
            "vllm": {"model": "a/model", "image": "engine", "extraArgs": ["--seed", 1]},
        },
        "other": {"autoscaling": {**AUTOSCALING, "model": "kvfleet.sim"}},
    },
}


def run_helm(values, *arguments):
    return subprocess.run(
        ["helm", *arguments, CHART, "--namespace=serving", "--values=-"],
        input=json.dumps(values),
        capture_output=True,
        text=True,
        check=False,
    )


def render_chart(values):
    lint, result = (
        run_helm(values, "lint", "--strict"),
        run_helm(values, "template", "kvfleet"),
    )
    assert (lint.returncode, result.returncode) == (0, 0), lint.stdout + result.stderr
    objects = filter(None, yaml.safe_load_all(result.stdout))
    return {(value["kind"], value["metadata"]["name"]): value for value in objects}


def wait_until(condition, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while True:
        with suppress(httpx.HTTPError):
            if condition():
                return
        assert time.monotonic() < deadline
        time.sleep(0.1)


class Fleet(LocalPods):
    def start_fleet(self):
        context = ssl.create_default_context(cafile=self.certificates / "ca.pem")
        self.client = self.stack.enter_context(
            httpx.Client(verify=context, trust_env=False, timeout=60)
        )
        for pod in self.pods.values():
            self.start_pod(
                pod, {ZONE_LABEL: "east", DOMAIN_LABEL: f"rack-{pod.name[-1]}"}
            )
        for pod in self.pods.values():
            self.wait_until_ready(pod)
        pod = self.pods["kvfleet-scheduler-0"]
        notes = (CHART / "templates/NOTES.txt").read_text()
        command = notes.split(" -- ")[1].split()
        assert self.start_command(pod, pod.spec["containers"][0], command).wait() == 0

    def wait_until_ready(self, pod):
        path = pod.spec["containers"][0]["readinessProbe"]["httpGet"]["path"]
        wait_until(
            lambda: self.client.get(f"http://{pod.address}:9100{path}").is_success
        )

    def read_scheduler(self, path):
        url = f"http://{self.pods['kvfleet-scheduler-0'].address}:9100{path}"
        headers = {"Authorization": f"Bearer {ADMIN_TOKEN}"}
        return self.client.get(url, headers=headers).raise_for_status().json()

    def send_request(self, method, path, body=None):
        url = f"https://{self.pods['kvfleet-gateway-0'].address}:8000{path}"
        headers = {"Authorization": f"Bearer {API_KEY}"}
        return self.client.request(method, url, headers=headers, json=body)

    def complete_prompt(self):
        body = {"prompt": list(range(5000)), "max_tokens": 2}
        wait_until(
            lambda: self.send_request("POST", "/v1/completions", body).is_success
        )


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    collector = socket.create_server(("127.0.0.1", 0))
    endpoint = f"http://localhost:{collector.getsockname()[1]}"
    values = {
        "topology": {"domainLabel": DOMAIN_LABEL},
        "tenants": {"assistant": {"output_tokens_per_minute": 2_000_000}},
        "gateway": {
            "usageLog": True,
            "tracing": {"endpoint": endpoint, "sampleRatio": 0},
        },
    }
    with collector, ExitStack() as stack:
        fleet = Fleet(render_chart(values), tmp_path_factory.mktemp("pods"), stack)
        fleet.start_fleet()
        yield fleet


def test_workers_serve_with_the_locations_of_their_nodes(fleet):
    fleet.complete_prompt()
    workers = fleet.read_scheduler("/status")["workers"]
    assert len(workers) == 5
    for worker in workers:
        assert (worker["zone"], worker["domain"]) == (
            "east",
            f"rack-{worker['name'][-1]}",
        )


def test_gateways_apply_the_limits_of_the_values(fleet):
    response = fleet.send_request("POST", "/v1/completions", {"prompt": "a"})
    assert response.headers["x-ratelimit-limit-output-tokens"] == "2000000"


def test_only_a_scaled_away_worker_leaves_the_roster(fleet):
    pod = fleet.pods["kvfleet-decode-2"]
    path = "/apis/apps/v1/namespaces/serving/statefulsets/kvfleet-decode"
    for stateful_set, has_hook_succeeded, is_on_roster in [
        ({"spec": {"replicas": 3}}, True, True),
        (None, False, True),
        ({"spec": {}}, False, True),
        ({"spec": {"replicas": 2}}, True, False),
    ]:
        fleet.api.resources[path] = stateful_set
        assert (fleet.stop_pod(pod) == 0) == has_hook_succeeded
        assert (
            pod.name in fleet.read_scheduler("/deletions")["roster"]
        ) == is_on_roster
        if not is_on_roster:
            wait_until(
                lambda: fleet.send_request("DELETE", "/v1/cache").status_code == 200
            )
        fleet.start_pod(pod, {ZONE_LABEL: "east", DOMAIN_LABEL: "rack-2"})
        fleet.wait_until_ready(pod)
        wait_until(lambda: pod.name in fleet.read_scheduler("/deletions")["roster"])


@expect_failure
def test_a_scaled_away_worker_that_cannot_read_its_replicas_leaves_the_roster(fleet):
    pod = fleet.pods["kvfleet-decode-2"]
    path = "/apis/apps/v1/namespaces/serving/statefulsets/kvfleet-decode"
    stateful_set = fleet.objects["StatefulSet", "kvfleet-decode"]
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(stateful_set["spec"], "replicas", 2)
        patch.setitem(fleet.api.resources, path, None)
        fleet.stop_pod(pod)
    roster = fleet.read_scheduler("/deletions")["roster"]
    fleet.start_pod(pod, {ZONE_LABEL: "east", DOMAIN_LABEL: "rack-2"})
    fleet.wait_until_ready(pod)
    wait_until(lambda: pod.name in fleet.read_scheduler("/deletions")["roster"])
    check_promise(pod.name not in roster, "deletions wait for the removed worker")


def test_the_hook_of_a_pod_of_0_5_0_runs_the_upgraded_script(fleet):
    pod = fleet.pods["kvfleet-decode-2"]
    path = "/apis/apps/v1/namespaces/serving/statefulsets/kvfleet-decode"
    fleet.api.resources[path] = {"spec": {"replicas": 3}}
    (container,) = pod.spec["containers"]
    command = container["lifecycle"]["preStop"]["exec"]["command"][:4]
    assert fleet.start_command(pod, container, command).wait(timeout=120) == 0


def test_a_scaled_away_worker_waits_for_the_schedulers_to_load_a_new_token(
    tmp_path, capfd
):
    with ExitStack() as stack:
        executor = stack.enter_context(ThreadPoolExecutor())
        fleet = Fleet(render_chart({}), tmp_path, stack)
        fleet.start_fleet()
        secret = fleet.secrets["kvfleet-config"]
        for key, text in secret.items():
            secret[key] = text.replace(ADMIN_TOKEN, "second-admin-token")
        for pod in fleet.pods.values():
            fleet.mount_volumes(pod, pod.spec["containers"][0])
        fleet.objects["StatefulSet", "kvfleet-decode"]["spec"]["replicas"] = 2
        capfd.readouterr()
        hook = executor.submit(fleet.stop_pod, fleet.pods["kvfleet-decode-2"])
        wait_until(lambda: re.search(r"(?m)^error: .*401", capfd.readouterr().err))
        for index in range(3):
            fleet.pods[f"kvfleet-scheduler-{index}"].process.send_signal(signal.SIGHUP)
        assert hook.result() == 0
        wait_until(lambda: fleet.send_request("DELETE", "/v1/cache").status_code == 200)


def test_a_worker_that_is_scaled_away_before_it_joins_leaves_the_roster(
    tmp_path, capfd
):
    with ExitStack() as stack:
        executor = stack.enter_context(ThreadPoolExecutor())
        fleet = Fleet(render_chart({}), tmp_path, stack)
        fleet.start_fleet()
        pod = fleet.pods["kvfleet-decode-2"]
        # A restarted worker is absent in the same way while its engine loads.
        pod.process.terminate()
        pod.process.wait()
        fleet.objects["StatefulSet", "kvfleet-decode"]["spec"]["replicas"] = 2
        capfd.readouterr()
        hook = executor.submit(fleet.stop_pod, pod)
        wait_until(lambda: re.search(r"(?m)^error: worker ", capfd.readouterr().err))
        fleet.start_pod(pod, {})
        assert hook.result() == 0
        wait_until(lambda: fleet.send_request("DELETE", "/v1/cache").status_code == 200)


@pytest.mark.xfail(
    strict=True,
    raises=TimeoutError,
    reason="a restarted scheduler waits for the logs of the removed ones",
)
def test_deletions_survive_the_removal_of_two_schedulers_in_one_upgrade(tmp_path):
    with ExitStack() as stack:
        fleet = Fleet(render_chart({"scheduler": {"replicas": 5}}), tmp_path, stack)
        fleet.start_fleet()
        wait_until(lambda: fleet.send_request("DELETE", "/v1/cache").status_code == 200)
        pods = [fleet.pods[f"kvfleet-scheduler-{index}"] for index in range(5)]
        upgraded = render_chart({})["StatefulSet", "kvfleet-scheduler"]
        # The rolling update starts while the surplus pods still run. The pause makes one of those
        # the witness of the stop, which timing would decide otherwise.
        for pod in pods[:2]:
            pod.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, pod.process.pid, os.WSTOPPED)
        pods[2].process.terminate()
        pods[2].process.wait()
        for pod in pods[:2]:
            pod.process.send_signal(signal.SIGCONT)
        for pod in pods[3:]:
            pod.process.terminate()
            pod.process.wait()
        for pod in reversed(pods[:3]):
            pod.process.terminate()
            pod.spec = upgraded["spec"]["template"]["spec"]
            fleet.start_pod(pod, {})
            fleet.wait_until_ready(pod)
        try:
            wait_until(
                lambda: fleet.send_request("DELETE", "/v1/cache").status_code == 200, 10
            )
        except AssertionError as error:
            raise TimeoutError("no deletion got 200") from error


def test_the_alerts_and_the_autoscaler_read_existing_series(fleet, tmp_path):
    objects = render_chart(ELASTIC_VALUES)
    rules = objects["PrometheusRule", "kvfleet"]["spec"]
    (trigger,) = objects["ScaledObject", "kvfleet-gpu"]["spec"]["triggers"]
    (endpoint,) = objects["ServiceMonitor", "kvfleet"]["spec"]["endpoints"]
    ports = objects["Service", "kvfleet"]["spec"]["ports"]
    (port,) = [port["port"] for port in ports if port["name"] == endpoint["port"]]
    secret = endpoint["authorization"]["credentials"]
    job = {
        "job_name": "kvfleet",
        "scrape_interval": "1s",
        "authorization": {"credentials": fleet.secrets[secret["name"]][secret["key"]]},
        "static_configs": [
            {
                "targets": [f"{pod.address}:{port}" for pod in fleet.pods.values()],
                "labels": {"namespace": "serving"},
            }
        ],
    }
    (tmp_path / "rules.yml").write_text(json.dumps(rules))
    subprocess.run(["promtool", "check", "rules", tmp_path / "rules.yml"], check=True)
    (tmp_path / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
    address = f"127.0.0.1:{reserve_port()}"
    command = [
        "prometheus",
        f"--config.file={tmp_path / 'prometheus.yml'}",
        f"--storage.tsdb.path={tmp_path / 'samples'}",
        f"--web.listen-address={address}",
    ]
    # Without its threshold, an alert's expression has a value in a healthy fleet too.
    queries = [
        re.sub(r" [<=>]+ [\d.]+$", "", rule["expr"])
        for rule in rules["groups"][0]["rules"]
    ]
    fleet.complete_prompt()
    with ExitStack() as stack:
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        for query in [trigger["metadata"]["query"], *queries]:
            url = httpx.URL(f"http://{address}/api/v1/query", params={"query": query})
            wait_until(
                lambda url=url: (
                    fleet.client.get(url).raise_for_status().json()["data"]["result"]
                )
            )
        (other,) = objects["ScaledObject", "kvfleet-other"]["spec"]["triggers"]
        url = url.copy_with(params={"query": other["metadata"]["query"]})
        assert fleet.client.get(url).raise_for_status().json()["data"]["result"] == []


def test_vllm_gets_the_gpu_and_outlives_its_worker():
    objects = render_chart(ELASTIC_VALUES)
    assert {name for kind, name in objects if kind == "PodDisruptionBudget"} == {
        f"kvfleet-{component}" for component in ("scheduler", "gateway", "gpu", "other")
    }
    pod = objects["StatefulSet", "kvfleet-gpu"]["spec"]["template"]["spec"]
    engine = pod["initContainers"][-1]
    assert engine["restartPolicy"] == "Always"
    assert engine["resources"]["limits"] == {"nvidia.com/gpu": 1}
    assert engine["args"][-2:] == ["--seed", "1"]
    assert json.loads(engine["args"][-3])["kv_connector"] == "KvfleetWorkerConnector"
    assert {"--engine=vllm", "--role=auto"} <= set(pod["containers"][0]["args"])


def test_extra_arguments_keep_their_numbers():
    arguments = ["--size", 1_048_576, 256_000_000_000, 0.5, True, 'a "b"']
    expected = ["--size", "1048576", "256000000000", "0.5", "true", 'a "b"']
    vllm = {"model": "a/model", "image": "engine", "extraArgs": arguments}
    values = {"workers": {"decode": {"extraArgs": arguments, "vllm": vllm}}}
    stateful_set = render_chart(values)["StatefulSet", "kvfleet-decode"]
    pod = stateful_set["spec"]["template"]["spec"]
    for container in (pod["containers"][0], pod["initContainers"][-1]):
        assert container["args"][-len(expected) :] == expected


@pytest.mark.parametrize(
    ("workers", "expected"),
    [
        ({"decode": {"replica": 4}}, "workers.decode.replica is not a key"),
        ({"decode": {"vllm": {"model": "a/model"}}}, "workers.decode.vllm.image"),
        ({"decode": {"autoscaling": AUTOSCALING}}, "needs the role auto"),
        ({"gateway": {"replicas": 1}}, "that name is reserved"),
    ],
)
def test_invalid_values_name_their_key(workers, expected):
    assert expected in run_helm({"workers": workers}, "template", "kvfleet").stderr


def test_a_checkout_with_crlf_renders_the_same_objects(tmp_path, monkeypatch):
    expected = render_chart(ELASTIC_VALUES)
    chart = shutil.copytree(CHART, tmp_path / "kvfleet")
    for path in filter(Path.is_file, chart.rglob("*")):
        path.write_bytes(path.read_bytes().replace(b"\n", b"\r\n"))
    monkeypatch.setitem(globals(), "CHART", chart)
    assert render_chart(ELASTIC_VALUES) == expected


def test_null_removes_a_setting_of_a_tenant():
    tenants = {"a": {"weight": None, "requests_per_minute": 0}, "b": None}
    objects = render_chart({"tenants": tenants})
    assert objects == render_chart({"tenants": {"a": {"requests_per_minute": 0}}})
    assert "--set=tenants.a.requests_per_minute=0" in json.dumps([*objects.values()])
