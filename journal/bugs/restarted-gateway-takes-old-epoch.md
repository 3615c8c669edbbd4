# A restarted gateway took epochs before it had the log (L4)

**Found by** an independent tester (a model), by reading. There is no script, and it was not reproduced on real processes.

**Cause.** A gateway keeps the log only in memory, and is ready without it. Until the records arrive, it gives a deleted scope its
epoch from before the deletion, so a new request can share the blocks of a covered one that still runs.

**Fix.** An empty log is a position like any other, so schedulers and workers fence it (`deletion-paused-gateway-hits-after-200.md`).
Making readiness wait for the log was not built: requests must be served whatever the state of the log, and the fence is needed anyway.

**Test.** The cases with an empty gateway log in `a_reservation_is_rejected_if_its_keys_may_name_deleted_blocks` and
`a_request_under_an_obsolete_epoch_gets_no_plan`.

**Cost.** Until its first batch, such a gateway's requests of deleted scopes are not cached, nor are its salted ones if the log has ever dropped a record.
