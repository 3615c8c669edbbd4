"""KV connectors for vLLM, loaded with `"kv_connector_module_path": "kvfleet.vllm"`."""

from kvfleet._patches import require_tested_version
from kvfleet._redaction import redact_api_keys

# With another version, the imports below could fail with an obscure error.
require_tested_version("vllm")

from kvfleet.vllm.pool import KvfleetPoolConnector
from kvfleet.vllm.sidecar import KvfleetWorkerConnector
from kvfleet.vllm.startup import observe_startup

__all__ = ["KvfleetPoolConnector", "KvfleetWorkerConnector"]

observe_startup()
redact_api_keys()
