# A rate limit was exceeded while receipts were late

**Found by** the simulator, with fault seed 21004208.

**Symptom.** On saturated zone links, 40 requests were served with a limit of 30. During a scheduler's stall, each gateway could admit the whole
remainder on credit.

**Cause.** A request without a receipt at its cutoff was admitted by its gateway's replica alone.

**Fix.** Such a request must fit into its gateway's equal share of the remainder. Beyond the first in 500 ms, all gateways together admit 5% of the
limit. The others get 503, since the tenant may be below its limit. Heartbeats now carry the number of gateways, so that a single one refuses nothing.
Only dividing the remainder was not built: a gateway with timely receipts would still take all of it beside the others' shares.

**Test.** `a_limit_holds_while_receipts_and_updates_are_late`, which was an expected failure,
`a_gateway_without_receipts_admits_only_its_share_of_a_twentieth_of_the_limit` and `a_rate_limit_holds_on_saturated_zone_links`.
`gateways_without_a_common_scheduler_share_a_limit` is an expected failure for what remains.

**Cost.** With several gateways, a limited tenant's burst gets 503 while the first scheduler is slow, and so does a request that needs more than a
gateway's share. Waiting flex requests still get no receipt. With schedulers of 0.5.0, a gateway assumes two gateways.
