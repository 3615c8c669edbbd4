# A flex background response was `in_progress` 3 s after its deadline

**Found by** an independent tester (a model), area: recorded histories of stored responses under faults. Script: `history-flex-in-progress-after-deadline.py`.

**Symptom.** Its gateway was paused shortly before the deadline, and `GET` at another returned `in_progress` instead of `failed` or `store_failed`.

**Cause.** A heartbeat without `overdue` counted as proof that the reader's clock was fast, even if it preceded the deadline.

**Fix.** Only a heartbeat that has changed during the read is such a proof.

**Test.** `test_a_paused_gateway_does_not_keep_a_flex_response_in_progress_after_its_deadline`.

**Cost.** A gateway whose clock is past the deadline takes up to 1 s longer to read a waiting flex response.
