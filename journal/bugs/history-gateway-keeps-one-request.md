# An idle gateway kept one request for an hour

**Found by.** An independent tester (a model), with the history checker: seed 9514 with `full-store`.

**Symptom.** `kvfleet_gateway_active_requests` stayed at 1.

**Cause.** The full store took a background response's pending record but not its input, and the gateway was killed before
it removed the record. Its successor restarted the response, and repeated the save while it waited for the input. The
usage log showed that, and not the cancellation that was suspected.

**Fix.** The write of the input ends within 10 s, so the response fails if the input is missing for longer.

**Test.** `test_a_response_without_its_input_gets_an_outcome`.

**Cost.** None.
