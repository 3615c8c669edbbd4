# Expiry on S3 was slower than the writes

**Found by.** An independent tester (a model), testing stored responses.

**Symptom.** At 50 ms of latency, three gateways stored 148 conversations a second and removed 60.

**Script.** `lost-data/responses-expiry-slower-than-traffic.py`. It exits 0, also with `--control`.

**Cause.** A gateway checked 16 conversations at once, with one request for each object, and all gateways took the
markers in one order.

**Fix.** It checks 128 at once, and deletes the objects and the markers of 500 conversations in bulk. Batches start at
random offsets, so gateways divide a backlog. Scans are 1 to 20 minutes apart instead of 1 to 60. The script measured
312 removals a second through its Python proxy, in one run on a busy machine.

**Test.** `crates/gateway/src/storage/tests.rs`: `expiry_keeps_pace_with_the_writes_to_a_bucket`.

**Cost.** Three times as many listings of the due hours.
