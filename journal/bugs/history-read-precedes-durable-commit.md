# `GET` reported a response before its commit was durable

**Found by** an independent tester (a model), area: the history of requests. Script: `history-read-precedes-durable-commit.py`.

**Symptom.** On a volume whose `fsync` took 400 ms, `GET` returned a finished response. After a power loss it gave 404.

**Cause.** A writer renames the file and then syncs its directory, and a reader sees the name in between.

**Fix.** A reader of an outcome or of its tombstone syncs the directory first. A follow-up does not, since its own save syncs the same directory.
The script and its control exit 0.

**Test.** `test_a_response_that_was_read_outlives_a_power_loss`, which is skipped without root, `mkfs.ext4` or a loop device.

**Cost.** One `fsync` for the [first read](review-store-reads-with-slow-fsync-fail-follow-ups.md) of an outcome from a directory. A volume whose `fsync` fails or stalls now fails such reads too.
