"""A HiCache storage back end for SGLang, loaded with `"module_path": "kvfleet.sglang"`."""

from kvfleet._patches import require_tested_version
from kvfleet._redaction import redact_api_keys

# With another version, the imports below could fail with an obscure error.
require_tested_version("sglang")

from kvfleet.sglang.epochs import observe_arrivals
from kvfleet.sglang.storage import KvfleetHiCacheStorage
from kvfleet.sglang.weights import observe_weights

__all__ = ["KvfleetHiCacheStorage"]

observe_weights()
observe_arrivals()
redact_api_keys()
