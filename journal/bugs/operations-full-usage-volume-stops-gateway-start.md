# A gateway could not start on a full usage volume

**Found by.** An independent tester (a model), testing the operator's tools.

**Symptom.** It exited with "No space left on device".

**Script.** The tester's `operations-full-usage-volume-stops-gateway-start.py`. It exits 0, also with `--control`.

**Cause.** Any error at the creation of the first file was fatal.

**Fix.** With no space or quota, the gateway starts and its records wait. A wrong path still stops it.

**Test.** `tests/python/test_usage_records.py`: `test_a_gateway_starts_on_a_volume_without_a_free_inode`.

**Cost.** None.
