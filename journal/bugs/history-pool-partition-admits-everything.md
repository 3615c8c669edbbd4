# Every request was admitted while the pools were cut off from each other

**Found by** an independent tester (a model) of client histories, with `other-promises/history-pool-partition-admits-everything.py`.

**How it showed.** No prefill worker reached a decode worker, and all other links worked. Each request was computed and then failed after 11 s.

**Cause.** Health only finds outliers, and admission ignored failed handoffs.

**Fix.** The health monitor also follows all fetches of decode workers from prefill workers. When 90% fail it probes random pairs,
and after a second refuses prompts of a block or more, grants no credit and says so in its verdict. Probes end the state. The script now
sees 92 of 92 refused, and 0.3 million prefill tokens in place of 4.8 million. [Partial partitions](partial-partition-fails-requests.md) and
[seed 4350043](backlog-refuses-requests-after-faults.md) have their own entries.

**Tests.** `requests_are_refused_while_the_pools_are_cut_off_from_each_other`,
`probes_follow_a_partition_between_the_pools_while_no_request_runs`, `a_pause_or_a_broken_pair_is_no_partition_between_the_pools`.

**Cost.** During such a partition, a follow-up whose blocks are all on decode workers is refused too.
