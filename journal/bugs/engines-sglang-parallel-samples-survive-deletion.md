# SGLang's `/generate` with `n` above 1 stored deleted pages again

**Found by** an independent tester (a model), area: real engines. Script: `engines-sglang-parallel-samples-survive-deletion.py`.

**Symptom.** A request with `n: 2` waited in SGLang's queue during a deletion. After the 200, the pool had all five pages of its prompt again.

**Cause.** SGLang creates the samples after a warm-up request has ended, and dates them by the request's `received_time`, which only some routes set.
They counted as requests from after the deletion.

**Fix.** A patch sets that field when the API server normalizes any request.

**Test.** `test_a_deletion_covers_a_request_that_only_the_api_server_has` with two samples, which fails without the fix.

**Cost.** One more [patch](../engine-patches.md).

**What remains.** By reading, each later round of SGLang's built-in tools is a new request, and so has a new arrival. That needs a model with such
tools and a tool server, and was not run.
