# In a partition, the smaller rack's gateway refuses every request

**Found by** an independent tester (a model) of the last fixes, with `record-small-rack-degraded-in-partition.py`. 0.3.0 has it too.

**How it showed.** Run `kvfleet up --prefill 4 --decode 4 --gateways 2 --distinct-addresses`, and send each gateway 10 prompts of 5,000 tokens a second.
Drop all packets between `prefill-0`, `decode-0` and `gateway-0` on one side and the other workers and gateway on the other. The schedulers reach both sides.
From about 2 s into the fault until it healed, `gateway-0` answered 503 `unavailable` beside its idle workers: 200 of 200 requests, in 4 of the tester's 4 runs.
If only the gateway is cut off from the larger rack, all 200 complete. This breaks C15.

**Cause.** The smaller rack's workers fail most of their fetches, so `degrade_outliers` marks them unusable. Their probes go only to healthy workers,
which are all in the other rack, and `remove_obsolete_edges` removes them from the graph of groups. No plan uses an unusable worker, even for a gateway that reaches no other.

**Status.** Open; no fix was built. It was found shortly before the release, and neither design that was considered is small:

- Plan on degraded workers if the gateway reaches no others. Whether a worker is usable would then depend on the request, but the planner's load view,
  its choice of sources and the attempt tracker all read it from the worker's state. Schedulers would also have to probe pairs of degraded workers, to tell a rack from isolated workers.
- Do not degrade workers that reach each other in both roles. That also stops the degradation of one machine that is cut off from its peers,
  which `a_partitioned_machine_is_degraded_alone_and_returns_after_healing` requires.

**Test.** `a_gateway_in_the_smaller_rack_gets_a_plan` in crates/scheduler/tests/partitions.rs, an expected failure.
The same scenario passes for an equal or larger rack. With degradation disabled as an experiment, the smaller rack gets a plan too.
