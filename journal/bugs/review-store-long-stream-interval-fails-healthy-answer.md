# A long stream interval counted as a stall

**Found by** an independent tester (a model), area: review of the store's fixes. Script: `review-store-long-stream-interval-fails-healthy-answer.py`.

**Symptom.** With `--stream-interval 3s`, a background stream of 1.8 s with a timeout of 2.1 s failed at 1.6 s.

**Cause.** A regression of [failing a stalled stream early](store-failure-saved-too-late.md), which took 1 s without a token for a stall.

**Fix.** The threshold is 1 s plus the version's `worker.stream_interval`. The script and its control exit 0.

**Test.** `test_a_silence_within_the_stream_interval_does_not_fail_a_stream_early`, which fails without the fix.
