# A replay got a 502 at its finished response's deadline

**Found by.** An independent tester (a model) of stored data, with the script of this name.

**Symptom.** A replay of a stored background response that was in flight at the original deadline got `store_failed`.

**Cause.** A regression from [the deadline of resumptions](history-resumption-error-after-deadline.md), which also
bounded replays.

**Fix.** A resumption that is open in the last second before the deadline asks the store whether the response has
ended, and has no deadline if so. That one request may take 125 ms even if the deadline passes meanwhile.

**Test.** `test_a_replay_continues_beyond_the_deadline_of_its_response` in `tests/python/test_store_faults.py`.

**Cost.** A resumption that starts in the last 125 ms can get its error that much later. If the store answers neither
by the deadline nor in 125 ms, a replay still gets the retryable error: the gateway cannot tell it from a response in progress.
