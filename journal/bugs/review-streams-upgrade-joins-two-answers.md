# In a rolling upgrade, a gateway of 0.5.0 joined two sampled answers

Found by an independent tester (a model) of streams. Script: `review-streams-upgrade-joins-two-answers`.

A response restarted on vLLM. A gateway of 0.5.0 continued a client's events of the lost answer with those of the new one.

**Cause.** 0.5.0 knows no generations, and skips events by counting them.

**Fix.** Before such a restart, the pending record gets format 2, which 0.5.0 refuses. The stored events end with a CRLF line, which is
valid in a stream, but which 0.5.0 does not count. So it sends a resuming client nothing.

**Rejected.** Events under another name would outlast a deletion at a gateway of 0.5.0.

**Test.** `tests/python/test_background_recovery.py`: `test_no_stream_joins_two_generations_of_an_answer` checks the stored events.
Only the script checks the record's format, since that needs a real engine and the older release.

**Cost.** For such a response, a gateway of 0.5.0 gives `store_failed` until the outcome, and then an empty stream for a `starting_after`.
