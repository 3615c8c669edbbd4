# A reused address and stale DNS removed a running scheduler

**Found by.** An independent tester (a model), testing the operator's tools. Script: `ops-reused-address-removes-scheduler.py`.

**Symptom.** Three schedulers are listed by host name. Two are recreated, and scheduler-1 gets the old IP address of scheduler-2.
The names resolve to the old addresses for 5 s more. Scheduler-2 then left the log's members, and no node connected to it again.
It was a regression from `scheduler-listed-twice.md`.

**Cause.** The dialer of the name scheduler-2 reached scheduler-1, and resolved its name only after a connection's end. The
dialer of the name scheduler-1 was refused as a duplicate, which shortened the list to two, on both remaining schedulers.

**Fix.** A list with a duplicate counts only if it has every member, so a duplicate removes nobody, not even with
`confirm-roster`. A refused dialer also makes the connected one resolve its name again, and close its connection if the name
has only other addresses. So does a reload that removes a connected scheduler: after two have swapped addresses, it would otherwise remove the wrong one.

**Rejected, by reading.** Counting every address: a list with a lasting duplicate would never create a log. Resolving on a timer:
it loads DNS from every worker, and a resolver that returns changing subsets would close healthy connections.

**What stays.** A name that leads to a scheduler outside the list looks like an operator's replacement. A new log that is created
during a duplicate starts without the hidden scheduler, which joins once DNS is current.

**Tests.** `a_shorter_list_removes_a_member_and_a_duplicate_address_does_not` in the scheduler, and `crates/transport/src/stale_dns_tests.rs`.

**Cost.** An operator must remove a duplicate before a member can leave. A lasting duplicate takes about two more lookups a second.
