"""Runs a rendered chart's pods as processes, with a mock of the Kubernetes API.

Commands and files come from the chart. Only mount paths, pod host names and pod-local addresses
are replaced, since the pods share this machine's file system and network.
"""

import json
import os
import random
import re
import shutil
import ssl
import subprocess
import threading
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

ADMIN_TOKEN = "admin-token-of-the-chart-test"
API_KEY = "api-key-of-the-chart-test"
ACCOUNT_TOKEN = "service-account-token"
ACCOUNT_PATH = "/var/run/secrets/kubernetes.io/serviceaccount"
BINARY = Path(os.environ.get("KVFLEET_BINARY", "target/debug/kvfleet")).resolve()
CONFIG = f"""
[security]
certificate_directory = "/etc/kvfleet/certs"
admin_token = "{ADMIN_TOKEN}"
api_keys = [{{ key = "{API_KEY}", tenant = "assistant" }}]
"""


class ApiHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        resource, name = self.path.split("/")[-2:]
        is_permitted = self.headers[
            "Authorization"
        ] == f"Bearer {ACCOUNT_TOKEN}" and any(
            resource in rule["resources"]
            and "get" in rule["verbs"]
            and name in rule.get("resourceNames", [name])
            for rule in self.server.rules
        )
        body = self.server.resources.get(self.path)
        self.send_response(403 if not is_permitted else 404 if body is None else 200)
        content = json.dumps(body).encode()
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)


@dataclass
class Pod:
    name: str
    address: str
    spec: dict
    directory: Path
    process: subprocess.Popen | None = None


class LocalPods:
    def __init__(self, objects, directory, stack):
        self.objects, self.stack, self.pods = objects, stack, {}
        network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        for (kind, name), workload in objects.items():
            if kind in ("StatefulSet", "Deployment"):
                for index in range(workload["spec"]["replicas"]):
                    pod_name = f"{name}-{index}"
                    self.pods[pod_name] = Pod(
                        pod_name,
                        f"{network}.{len(self.pods) + 1}",
                        workload["spec"]["template"]["spec"],
                        directory / pod_name,
                    )
        self.certificates = directory / "certs"
        names = ",".join(["127.0.0.1", *(pod.address for pod in self.pods.values())])
        subprocess.run(
            [BINARY, "certs", self.certificates, "--gateway-names", names], check=True
        )
        self.secrets = {
            "kvfleet-config": {"config.toml": CONFIG, "admin-token": ADMIN_TOKEN},
            "kvfleet-certs": {
                path.name: path.read_text() for path in self.certificates.iterdir()
            },
        }
        self.api = self.start_api()

    def start_api(self):
        server = ThreadingHTTPServer(("127.0.0.1", 0), ApiHandler)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(
            self.certificates / "gateway.pem", self.certificates / "gateway.key"
        )
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.rules, server.resources = [], {}
        for (kind, name), value in self.objects.items():
            if kind.endswith("RoleBinding"):
                role = value["roleRef"]
                server.rules += self.objects[role["kind"], role["name"]]["rules"]
            elif kind == "StatefulSet":
                path = f"/apis/apps/v1/namespaces/serving/statefulsets/{name}"
                server.resources[path] = value
        threading.Thread(target=server.serve_forever).start()
        self.stack.enter_context(server)
        self.stack.callback(server.shutdown)
        return server

    def localize_text(self, pod, text):
        roots = f"/etc/kvfleet|/opt/kvfleet|/var/(lib|run)/kvfleet|{ACCOUNT_PATH}"
        text = re.sub(roots, lambda match: f"{pod.directory}{match[0]}", text)
        text = re.sub(
            r"([\w-]+)\.kvfleet\.serving:",
            lambda match: f"{self.pods[match[1]].address}:",
            text,
        )
        return re.sub(r"\[::]|127\.0\.0\.1", pod.address, text)

    def list_volume_files(self, volume):
        if "configMap" in volume:
            return self.objects["ConfigMap", volume["configMap"]["name"]]["data"]
        files = {}
        for source in volume.get("projected", {}).get("sources", []):
            secret = self.secrets[source["secret"]["name"]]
            items = source["secret"].get("items")
            files |= (
                {item["path"]: secret[item["key"]] for item in items}
                if items
                else secret
            )
        return files

    def mount_volumes(self, pod, container):
        volumes = {volume["name"]: volume for volume in pod.spec["volumes"]}
        mounts = {
            mount["mountPath"]: self.list_volume_files(volumes.get(mount["name"], {}))
            for mount in container["volumeMounts"]
        }
        authority = self.secrets["kvfleet-certs"]["ca.pem"]
        mounts[ACCOUNT_PATH] = {"token": ACCOUNT_TOKEN, "ca.crt": authority}
        for mount_path, files in mounts.items():
            directory = Path(f"{pod.directory}{mount_path}")
            directory.mkdir(parents=True, exist_ok=True)
            for name, text in files.items():
                (directory / name).parent.mkdir(exist_ok=True)
                (directory / name).write_text(self.localize_text(pod, text))

    def start_command(self, pod, container, command):
        fields = {
            "metadata.name": pod.name,
            "status.podIP": pod.address,
            "spec.nodeName": f"node-of-{pod.name}",
        }
        environment = {
            "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
            "KUBERNETES_SERVICE_HOST": "127.0.0.1",
            "KUBERNETES_SERVICE_PORT": str(self.api.server_port),
        }
        for variable in container["env"]:
            match variable["valueFrom"]:
                case {"fieldRef": {"fieldPath": path}}:
                    environment[variable["name"]] = fields[path]
                case {"secretKeyRef": {"name": name, "key": key}}:
                    environment[variable["name"]] = self.secrets[name][key]
        argv = [
            re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], argument)
            for argument in command
        ]
        argv = [self.localize_text(pod, argument) for argument in argv]
        process = self.stack.enter_context(subprocess.Popen(argv, env=environment))
        self.stack.callback(process.kill)
        return process

    def start_pod(self, pod, node_labels):
        node = {"metadata": {"labels": node_labels}}
        self.api.resources[f"/api/v1/nodes/node-of-{pod.name}"] = node
        for container in pod.spec["initContainers"] + pod.spec["containers"]:
            assert pod.process is None or pod.process.wait() == 0
            self.mount_volumes(pod, container)
            command = container["command"] + container.get("args", [])
            pod.process = self.start_command(pod, container, command)

    def stop_pod(self, pod):
        """Return the exit code of the preStop hook."""
        (container,) = pod.spec["containers"]
        command = container["lifecycle"]["preStop"]["exec"]["command"]
        exit_code = self.start_command(pod, container, command).wait(timeout=120)
        pod.process.terminate()
        pod.process.wait(timeout=120)
        shutil.rmtree(pod.directory / "var/run")
        return exit_code
