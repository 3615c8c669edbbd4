# An oversized body could get a 429 in place of its 413

**Found by** one failure of `invalid_requests_get_an_error_that_names_the_cause` on a busy machine. Its status was not recorded, so the link to this cause is inferred.

**Cause.** A gateway refused a request for lack of CPU time before it compared the declared length with `gateway.max_body_size`. The client was asked to retry in vain.

**Fix.** The length is checked first.

**Test.** `an_oversized_body_gets_413_from_a_gateway_without_cpu_time` got the 429 in 5 of 5 runs without the fix.

**Cost.** None.
