# Another gateway's cleanup failed a new background response

**Found by** an independent tester (a model), area: the history of requests. Script:
`history-idle-owner-cleanup-fails-request.py`.

**Symptom.** With 8 mostly idle gateways on one directory, about 1 in 200 background requests got `store_failed` without any
fault.

**Cause.** Gateways remove the empty directory of an idle owner. That could fall between a write's creation of the directory and
of its file.

**Fix.** A write whose directory has disappeared is repeated, in `write_in_directory`, through which every write goes.

**Test.** `a_write_is_repeated_if_its_empty_directory_is_removed`.
