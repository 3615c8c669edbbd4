# Follow-ups are refused for up to 2 s after the response store has returned

CI found this, when `test_an_outage_of_s3_fails_only_its_users_and_loses_nothing` failed once. A follow-up got a 503 for
an unavailable store just after a read and a deletion had succeeded. It repeated in 2 of 40 runs on a busy host.

**Cause.** Only its own answer ended a probe. After an outage the probe can be in the S3 client's backoff, or in its
own, and the store counted as stalled meanwhile. Each follow-up whose history took long enough for an estimate was refused.

**Fix.** Any read that succeeds within the stall threshold of 250 ms ends the probe. A slower read does not, so a slow
store still refuses follow-ups before they hold reservations.

**Test.** `a_timely_read_ends_a_stall_although_its_probe_has_no_answer` in `crates/gateway/src/storage/tests.rs`.
