"""LMCache's connector, loaded with `"kv_connector_module_path": "kvfleet.vllm.lmcache"`."""

from kvfleet._patches import require_tested_version

# With another version, the imports below could fail with an obscure error.
require_tested_version("lmcache")

from kvfleet.vllm.lmcache.connector import KvfleetLMCacheConnector, register_statistics

__all__ = ["KvfleetLMCacheConnector"]

register_statistics()
