# A test of the live page could read a stale request count

**Found by** one failure of `test_a_paused_or_dead_gateway_is_an_outage` in CI: the dead gateway's answer never counted as failed.

**Cause, inferred.** The test paused the gateway once the page showed one request in progress. An older report could count one of the test's earlier prompts, while the
scheduler's latest report had none.

**Fix.** The test waits for a count of 0 before it starts the long answer. Its assertions are unchanged. There is no cost.

An independent tester (a model) forced that timing. The old test failed 2 of 2 runs, and the new one passed both. By reading, the 0 can be stale too, which
matters only if the test then stalls for about 500 ms.
