# A node that moved while a scheduler was paused stayed listed as lost

**Found by** an independent tester (a model) of the clients' records. Script: `census-node-moved-during-pause-stays-lost.py`.

**Symptom.** Pause a scheduler for 2.4 s, and meanwhile restart workers or gateways at new addresses. In 5 of the tester's 18 rounds,
`status` also listed their old addresses as lost.

**Cause.** A namesake counted as a return only if it connected after the absent node's last report. Both times are those at which the
scheduler reads the event, and after a pause it can read the new connection before the dead process's buffered reports.

**Fix.** The connection may precede the last report by 250 ms. The time at which a report was written would be exact, but only workers report it.

**Test.** `a_moved_node_is_listed_once_if_its_last_report_is_read_after_its_new_connection`, which fails without the fix.

**Cost.** A node that dies within 250 ms of a namesake's first connection is not listed. A longer backlog of reports still leaves the old entry.
