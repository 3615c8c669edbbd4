# A stream with `max_tokens: 0` could not be resumed without regeneration

**Found by** an independent tester (a model) with the history checker, in seeds 9301 and 9304 with choices. Release 0.5.0 has it too.

**Symptom.** With `x-regenerate: false`, the resumption got `stream_lost`, without any fault.

**Cause.** A prewarm has no decode attempt, and so no lease.

**Fix.** Its choices count as not started. They have no token that a repetition could change.

**Test.** `test_a_stream_without_tokens_is_resumed_without_regeneration`.

**Cost.** Such a resumption is admitted like a new request.
