# A scheduler's exit waited for a silent name server

**Found by** an independent tester (a model) of the operator's tools. Script: the tester's `steward-scheduler-exit-waits-for-dns.py`.

**Symptom.** With a silent name server, a scheduler exited 6.6 to 8.7 s after SIGTERM.

**Cause.** Dropping its runtime waited for the blocking lookup. The periodic lookups of `backup-swapped-addresses-split-gateways.md` made that common.

**Fix.** It leaves the runtime's threads behind, as workers and gateways do. The log has its own thread, so its writes are not affected.
The script and its control exit 0. One-shot commands such as `status` still wait for the resolver's own timeout.

**Test.** `a_blocked_lookup_does_not_delay_the_exit_of_a_scheduler`, which fails without the fix.

**Cost.** None.
