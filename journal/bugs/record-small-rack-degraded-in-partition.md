# In a partition, the smaller rack's gateway refuses every request

**Found by** an independent tester (a model) of the last fixes, with `record-small-rack-degraded-in-partition.py`. 0.3.0 has it too.

**How it showed.** Run `kvfleet up --prefill 4 --decode 4 --gateways 2 --distinct-addresses`, and send each gateway 10 prompts of 5,000 tokens a second.
Drop all packets between `prefill-0`, `decode-0` and `gateway-0` on one side and the other workers and gateway on the other. The schedulers reach both sides.
From about 2 s into the fault until it healed, `gateway-0` answered 503 `unavailable` beside its idle workers: 200 of 200 requests, in 4 of the tester's 4 runs.
If only the gateway is cut off from the larger rack, all 200 complete. This breaks C15.

**Cause.** The smaller rack's workers fail most of their fetches, so `degrade_outliers` marks them unusable. Their probes go only to healthy workers,
which are all in the other rack, and `remove_obsolete_edges` removes them from the graph of groups. No plan uses an unusable worker, even for a gateway that reaches no other.

**Fix.** Schedulers probe handoffs between degraded workers whose fetches fail, and keep the pairs that work. If a request's gateway reaches no usable worker
of some role, the pairs that it reaches change from unusable to intermittent, until 8 s after the last such request. The planner already uses intermittent
workers as a last resort. They stay degraded, so they still explain their peers' failures and get almost no homes. All other requests exclude them.
Both gateways now complete 200 of 200, in 2 of 2 runs.

**Not built.** Not degrading workers that reach each other. Gateways that reach both racks would then get plans across the partition.

**Tests.** `a_gateway_in_the_smaller_rack_gets_a_plan`, `a_degraded_rack_serves_only_the_gateways_that_reach_no_other`.
`degraded_workers_that_do_not_reach_each_other_serve_no_gateway` checks that such a gateway still refuses what cannot be served.

**Cost.** Two more probes a second from each scheduler for each degraded worker with failed fetches. While a working pair is known, each decision scans the workers for
a reachable one of each role. While they are enabled, the smaller rack's workers count in the fleet's capacity and as sources of background copies.
A simulated partition of 2+3 of 20 workers, with a gateway that reaches all, has the same good share within 0.05 points (two seeds).
