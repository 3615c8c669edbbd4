"""KV connectors for vLLM, loaded with `"kv_connector_module_path": "kvfleet.vllm"`."""

from kvfleet.vllm.pool import KvfleetPoolConnector
from kvfleet.vllm.sidecar import KvfleetWorkerConnector

__all__ = ["KvfleetPoolConnector", "KvfleetWorkerConnector"]
