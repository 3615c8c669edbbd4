# An absent store was read as an empty one

**Found by** an independent tester (a model), area: the history of requests. Script: `history-missing-store-cancels-response.py`.

**Symptom.** For 5 s the S3 endpoint answered 404 to everything, or the store's directory was absent. A stored response gave 404,
and a background stream ended with `response_cancelled`. The tester of the operator's tools showed with
`operator-unmounted-store-confirms-writes.py` that writes and deletions were confirmed meanwhile, and lost when the volume
returned.

**Cause.** Any 404 or `ENOENT` counted as a missing object, and a write created the store's root again.

**Fix.** In a bucket only the code `NoSuchKey` is a miss. `HEAD` has no code, so a `GET` confirms its misses. In a directory the root must exist before and after each operation,
and so must the directory of the conversations once the gateway has seen it, since a mount point exists without its volume.

**Test.** `an_empty_mount_point_is_no_empty_store`,
`an_absent_directory_gives_errors_instead_of_misses_and_takes_no_write` and
`only_the_404_of_a_missing_key_is_a_miss_in_a_bucket`.

**Cost.** One more request for each `HEAD` that misses, and two `stat` calls for each file operation.

Later fixes cover [a write that is open at the detachment](review-store-unmount-under-load-confirms-writes.md) and
[a start before the mount](store-gateway-starts-before-mount.md).
