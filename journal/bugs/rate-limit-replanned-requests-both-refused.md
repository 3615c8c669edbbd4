# Two requests that were planned again were each refused for the other

**Found by** the simulator, with fault seed 62003615.

**Symptom.** With 29 of 30 requests used, two requests arrived at two gateways within 2 ms. Both got `rate_limit_exceeded`.

**Cause.** A draining prefill worker rejected the reservation of the second, and both were planned again. `charge_rate_limits` removes a request's own charge for
each plan and checks the limit anew, and then finds the other's charge. So the first request lost its position, although its receipt had confirmed it.

**Fix.** None has been tried. A request would have to keep its confirmed charge between plans, while its token amounts change.

**Test.** `one_of_two_requests_that_are_planned_again_gets_the_rest_of_a_rate_limit` is expected to fail.
