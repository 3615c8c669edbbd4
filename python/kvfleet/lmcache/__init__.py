"""An L2 adapter for LMCache, loaded with `"module_path": "kvfleet.lmcache"`."""

from kvfleet._patches import require_tested_version
from kvfleet._redaction import redact_api_keys

# With another version, the imports below could fail with an obscure error.
require_tested_version("lmcache")

from kvfleet.lmcache.adapter import KvfleetL2Adapter

__all__ = ["KvfleetL2Adapter"]

redact_api_keys()
