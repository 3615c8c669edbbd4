"""A HiCache storage back end for SGLang, loaded with `"module_path": "kvfleet.sglang"`."""

from kvfleet._patches import require_tested_version

# With another version, the imports below could fail with an obscure error.
require_tested_version("sglang")

from kvfleet.sglang.storage import KvfleetHiCacheStorage
from kvfleet.sglang.weights import observe_weights

__all__ = ["KvfleetHiCacheStorage"]

observe_weights()
