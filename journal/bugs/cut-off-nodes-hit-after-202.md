# Nodes that are cut off together hit deleted blocks after a 202 (K3)

**Found by** reading the history of the docs, and confirmed by an independent tester (a model). There is no script.

**Cause.** Only the gateway's log decided a request's keys, and a worker got records only from schedulers.

**Fix.** A hit now needs the gateway, the scheduler and every worker of the request to lack the record
(`deletion-paused-gateway-hits-after-200.md`). A get needs the scheduler and the worker to lack it
(`deletion-resumed-worker-serves-values.md`). Gateways announce their log's version to their workers, and a worker that
still lacks it after 100 ms pulls the records. So a worker applies a deletion once it reaches any scheduler or gateway that has it as accepted.

**What stays open.** A gateway, a minority scheduler and workers that reach none of those still hit. They receive the same
messages, none, whether the majority is down or is accepting deletions. Any rule that stops their hits in the second case, such as
a lease, stops all hits in the first. That would break the promise that running workers keep their hits without a majority, and
at a hit ratio of 70% it would more than triple the prefill work. Workers also pass no records to each other, so such a worker
can fetch a covered block that a running request still pins elsewhere.
The majority cannot close it either: it could only refuse a deletion while a node is unreachable, which is the case that a 202 is for.

A lease was considered again, and not built. To close the gap it must end before the 202, so within 10 s, which the reboot of an only
scheduler's machine exceeds. A longer one, such as an hour, leaves every shorter partition as it is, and ends all hits in an outage that waits
for an operator, such as one dead scheduler and a crash of another. Renewing it while connections are refused is wrong, because a
firewall refuses them too, and a dead machine does not.

**Tests.** `a_worker_pulls_from_a_gateway_the_record_that_its_scheduler_lacks` in the worker and `workers_learn_of_new_records_and_can_pull_them`
in the gateway. `nodes_that_are_cut_off_together_hit_no_deleted_block` in `crates/sim/src/deletion/tests.rs` shows the open part, and is expected to fail.

**Cost.** While deletions arrive, each gateway sends up to 1,000 announcements a second.
