# Where plans arrived after the cutoff, goodput collapsed in overload

**Found by** an independent tester (a model) of the gateway and admission. Script: the tester's `ledger-overload-collapses-on-slow-network.py`.

**Symptom.** With a round trip of 30 to 70 ms at the gateway, one tenant and a capacity of 10.7 requests/s, all of 8 requests/s completed,
but under 1 of 16. The rest got 503, and the workers were idle.

**Cause.** On that network only credit admits. Demand includes refused requests, so the tenant stayed over its share and got no credit.

**Fix.** An overloaded resource excludes a tenant from credit only while it has no room. It has room with a prefill queue or a mean link
backlog under 10% of the first-token target, or with over 20% of the decode memory available. The script now completes 10.7 requests/s.

Good requests/s in the simulator, 8+12 workers, 60 s, one run each. "After" includes the other commits up to b4e8efb.

| Load | Default network: bf89039 | After | `--latency 25ms`: bf89039 | After |
| --- | --- | --- | --- | --- |
| 1 | 58.9 | 58.9 | 57.5 | 57.5 |
| 1.5 | 78.4 | 78.4 | 4.7 | 42.0 |
| 3 | 88.8 | 88.8 | 1.8 | 26.8 |
| 10 | 102.7 | 101.3 | 1.0 | 19.8 |

Fault seeds 0 to 999 pass before and after. Of 30 `random` workloads at load 1.5, 28 are within 1.2% of bf89039, and the others lose 2% and 5%.

**What failed.** A limit of 20% of the target left a light tenant 78% good at load 10, against 90% now. Never counting a link as having room
brought the collapse back at load 10 (2.2 requests/s). Also limiting the mean prefill queue halved one workload's goodput, and did not help seed 11 below.

**Still open.** The workers are now busy, but credit cannot prefer cached prompts, so the hit ratio falls and goodput with it.
`overload_costs_no_goodput_where_only_credit_admits` is expected to fail.

**Test.** `overload_keeps_the_workers_busy_where_only_credit_admits`.

**Cost.** On the slow network, tenants within their share compete for credit with the others: a light tenant's good share fell from 97% to 95%
at load 3, and from 99% to 90% at load 10. Of 12 `random` workloads there at load 2, ten gained and one was equal. Seed 11, where half of the
prompts have over 150,000 tokens, fell from 6.7 to 3.0 good requests/s, with 65% of the admitted requests good. In it and in seed 4,
three admitted requests in all missed their deadlines, as two do in seed 4 at load 1 on bf89039.
