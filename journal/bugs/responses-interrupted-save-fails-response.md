# A background response failed after its gateway and worker were lost in its save

**Found by.** A developer (a model), from the code.

**Symptom.** On a real engine the restarted answer differed, and the response failed with `retries_exhausted`.

**Cause.** The first answer's turn or events could be neither replaced nor completed.

**Fix.** The events are written first and have the whole response, so any gateway [completes that
save](../background-recovery.md).

**Test.** `an_interrupted_save_is_completed_with_its_own_answer`, and
`test_a_response_completes_after_its_gateway_and_worker_are_lost_in_its_save`.

**Cost.** A background save has three sequential writes instead of two, and one more copy of the response. Such a response
has only the usage record `gateway_lost`.
