# Recovery from an overload

## Problem

After 30 s at load 2, [1,000 workers](full-size-recovery.md) needed 40 s at load 1.0 to be 97% good again, and an ideal fleet 10 s. Follow-ups of the documents
that were refused take 25 to 30% of the prefill time afterwards, so the recovery depends on how many documents the overload left uncomputed.

The ideal fleet computes documents all the time. In the simulator, ours used only half of its prefill time in the middle of the overload. The follow-ups of the earlier sessions
fill the decode memory, so that resource sheds. Its ranking priced prefill by the *offered* demand, which was twice the capacity, and so refused uploads first, although their prefill workers were idle.

## Change

While decode memory is overloaded, prefill's price and the value of cached tokens are scaled by the shortest prefill queue, over the length at which shedding holds it. An empty
queue makes an upload rank like a follow-up of its size, and admitting uploads then restores the queue and the preference.

`simulate --prefill 24 --zones 3 --domain-size 20 --oversubscription 1 --zone-link-share 100% --short-run --load 1.0 --load-steps 40s:1.2,70s:2.0,100s:1.0 --warm-up 0s --duration 150s`,
with seeds 1, 2 and 3. Nothing was tuned.

| | Before | After |
| --- | --- | --- |
| Prefill time used in 80-90 s | 55, 48, 54% | 95, 93, 91% |
| Good requests at load 2 | 69, 67, 72% | 74, 72, 75% |
| Good input tokens at load 2 | 62, 60, 63% | 62, 60, 63% |
| Good requests in the next 10 s | 95.3, 94.3, 96.1% | 97.1, 96.7, 98.6% |
| Good input tokens in the next 30 s | 92, 91, 92% | 95, 97, 97% |

**Cost.** An upload holds decode memory while it waits for prefill. In the 12 s in which the change matters most, on 16+24 workers, good input tokens fell by 3 to 5% on three seeds.
In a lasting overload of `rated` prefill is the limit, and the results at loads 1.5, 2 and 3 on 12+18 workers are identical. `decode-bound` at load 2 goes from 75.7 to 75.4% good.

## An overload that is divided among the schedulers

In a run on 1,000 workers with noisy hosts, late replies spread the gateways over all three schedulers. Each saw a third of the demand, less than the fleet's capacity, so none shed: there were 5 to 14
`over_fair_share` refusals a second beside hundreds for infeasibility. Queues stayed at 2 s, every decision widened its search, and the slow decisions kept the gateways spread.

A scheduler now takes as its capacity its share of the new requests: those that it judges, against those that the others' shared plans show. It does not learn of their refusals, so that share is too high in overload. Using only its own admissions
would be exact, but shedding would then lower the share and cause more shedding; that was not built. So the least admitted rank falls with the share instead, and the queue's length does the rest.

Three planners with 100 prefill workers get a tenant at 0.3 of the capacity and one at 1.2 (`schedulers_that_divide_the_requests_shed_like_one`):

| | The light tenant's admitted share |
| --- | --- |
| Before | 65% |
| With the share of the capacity | 91% |
| And with the lower least rank (chosen) | Over 99% |
