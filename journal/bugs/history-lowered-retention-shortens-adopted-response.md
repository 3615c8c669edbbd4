# A lowered retention applied to a response that was accepted before it

**Found by** an independent tester (a model) of the history of requests, on 0.6.0 before its release. Script: the tester's `history-lowered-retention-shortens-adopted-response.py`.

**Symptom.** A gateway with a retention of 3 s completed a background response that another had accepted with 30 days. It was gone after 3 s.

**Cause.** The completing gateway used its own retention.

**Fix.** The stored input has the retention of the accepting gateway. A response of 0.5.0 expires at the time in its id. The script and its control
exit 0.

**Test.** `a_background_response_keeps_the_retention_of_the_gateway_that_accepted_it`.

**Cost.** One field in the header of an input.
