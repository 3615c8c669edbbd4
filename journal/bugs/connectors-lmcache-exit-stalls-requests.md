# Requests waited for a failed heartbeat after the LMCache server had exited

**Found by** an independent tester (a model), in the area of connectors. The script is
`connectors-lmcache-exit-stalls-requests.py`. It exits with 0 after the fix, and so does its control.

**Symptom.** A request of three tokens waited for longer than the documented timeouts.

**Cause.** The scheduler started lookups until a ping had timed out.

**Fix and test.** [A closed connection ends the lookups at once](connectors-lmcache-restart-chunk-size-stops-engine.md).

**Cost.** None.
