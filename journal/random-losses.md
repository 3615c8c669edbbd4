# Where `random` loses requests

## Problem

On seeds 31000 to 31099 at load 0.9, 96.68% of requests were good on average, against a target of 98.5%. Seven seeds
were over a point worse than with 65b9c36. Nobody had traced single requests, or asked what any policy could reach.

All figures are from single runs of `simulate --workload random --load 0.9 --report-delay 300ms --jitter 10%`. Tuning
runs were shortened to 5 to 50 CPU seconds, so they differ from a seed's own run. Changes that should not matter moved a
tuning run by up to 0.7 points.

## What is attainable

Two models of the prefill pool as one server, with free links, SSDs and decode:

- **The bound** knows the future, pays nothing for a refused turn's follow-ups, and ignores fairness.
  `cargo run --release -p kvfleet-bench --example good_share_bound -- 31000 31100` computes it.
- **An ideal queue** (a throwaway script) admits in order of arrival whatever ends 0.1 s within its budget. The follow-up
  of a refused turn computes that turn's tokens too.

| Lost requests | Mean of 100 seeds | 31093 | 31024 | 31060 | 31044 | 31077 |
| --- | --- | --- | --- | --- | --- | --- |
| The bound | 0.55% | 18.0% | 0.1% | 4.4% | 3.7% | 1.4% |
| The ideal queue | 1.79% | 23.2% | 4.8% | 25.0% | 7.2% | 14.0% |
| With half of all tokens split | 2.27% | 25.0% | 9.7% | 29.2% | 10.1% | 16.6% |
| With all of them split | 2.84% | 26.8% | 16.4% | 31.3% | 12.7% | 18.3% |
| Half split, and no budget buys a wait of over 1.9 s, less for costlier requests | 1.66% | 23.3% | 5.4% | 15.7% | 8.3% | 13.4% |
| The policy at 01f0057 | 3.32% (97 seeds, aad07b2) | 28.0% | 24.3% | 23.4% | 16.7% | 15.8% |

So 98.5% is not ruled out, but it needs more than the best queue that I found, on hardware without links. A stronger
preference for cheap requests was worse (1.77%), because the follow-ups of a refused upload are as costly as it was.

## Traces

Each decision was logged with its plan and joined with the client's record. Nearly every lost request was refused or had a
late first token. Token intervals, gaps and deadlines never reached 0.05% of a traced seed's requests.

| Seed | Lost, by cause | What happens |
| --- | --- | --- |
| 31093 | All refused, nine tenths by shedding (from the report's counts) | Episodes of several times the ceiling. The requests are small and alike, so choosing among them gains little. |
| 31024 | Prefill queues 8.3%, link queues 8.8%, late 4.7%, shed 3.9% | 98% of the requests with extended budgets were good, and their queues excluded the others. A third of the late ones had an extension from a link rate that was 6% too low, and most of the rest one for a refused turn's blocks. |
| 31060 | Prefill queues 21.5%, links 1.8%, late 1.0% | Million-token prompts have 4.6 s and filled the queues to 3.5 s. Prompts of half that length have 2 s, and need queues under 0.7 s. |
| 31044 | Shed 9.3%, prefill queues 4.4%, decode memory 0.6% (after most changes) | Episodes above the ceiling. Two thirds of the tokens were split, so the ideal queue's loss is about 11%. |
| 31077 | Prefill queues 12.3%, shed 1.4%, late 1.1% | One million-token prompt blocked both workers for 3.5 s, although its budget was 5.7 s. |

## What each change gave

Lost requests, in percent, without and with that one change.

| Change | Seeds |
| --- | --- |
| Budgets use the full link rate, not the planned 94% | 31024: 25.8, 24.7. On 31080 and 31060, late tokens halved and became refusals. |
| Extended budgets need a mean queue under 0.6 s | 31024: 24.7, 15.7. 31060: 24.2, 18.3. 31023: 16.9, 13.1. 31077: 14.9, 11.6. 31080: 9.3, 7.8. 31025: 7.7, 6.4. |
| That rule at 0.5 s, but a length keeps its share | 18.9, 19.4, 13.7, 10.7, 8.5 and 7.0 on those six |
| A request that would be refused uses queued jobs' spare time | 31077: 14.9, 11.6. 31023: 16.9, 14.1. 31078: 6.0, 3.9. 31059: 6.0, 4.0. Nothing where links are the limit. |
| Requests under a quarter of the mean cost do not yield to a length's share | 31064: 11.2, 4.0. Nothing on four other seeds. |
| Cached tokens have value only while prefill is overloaded | 31021: 2.3, 1.0 |
| Decode memory is promised at 1.8 standard deviations, not 2.5 | 31069: 7.7, 5.8. 31029: 10.4, 9.8. At 1.3, 31069 lost 5.9. |
| A length's surplus counts up to 16 admissions, not 4, and the exemption for small tenants starts at 125% of the capacity, not 100% (together) | 31024: 21.3, 18.3 |

The rule for extended budgets is a trade. With the length's share, 37 to 66% of those requests are good on these seeds, instead of 63 to 98%.
Good input tokens rose on 31024 (67 to 70% of the ceiling) and 31077 (73 to 77%), and fell on 31060 (65 to 60%) and 31025 (64 to 62%).
Keeping the share costs three points on 31024, but without it nothing would stop the longest prompts from starving. The rule applies
only while most recent refusals are of other requests, so it cannot sustain itself on a workload that does not need it.

I had tried lending spare time before, without a gain ([priced-homes.md](priced-homes.md)). The spare time that bookings
recorded then left out a budget's extension.

A later segment of a split fetched back the blocks that it had just read from its own SSD, and read them again to pass them on.
On 31077 such first tokens took 1.07 s instead of the predicted 0.61 s. The fix was not measured alone.

In short runs on 8+12, these changes together took `rated` at load 3 from 41.9 to 47.4% good, and `decode-bound` at load 2 from
67.5 to 70.1%. At least 99.9% of admitted requests stayed good, and every range of lengths kept over half of the overall share.

## What did not help

| Idea | Result |
| --- | --- |
| No shedding at all | 31064 fell from 10.1 to 2.5, which led to the rule for cheap requests. 31023 and 31077 lost over a point more. |
| Every job is due at the end of its budget | Up to 3.5 better on one or two prefill workers, but 1.5 worse on 31025 and 31060, where handoffs were late |
| Only extended budgets are due late | Up to 2.8 better on those small fleets, and 1.3 worse on 31025 |
| An extended budget is cut to 0.4 s of waiting | About as good as the rule that was kept, but it refuses when nobody gains |
| An extended budget's latency costs less | 1.7 better on 31059, within 0.9 on four others |
| Five times the price of prefill | 11.34 against 11.39 on seven seeds |
| Late splits try every segment count, in the order of the workers' start times | 14.4 against 13.8 on three seeds: it admits more of the costliest prompts |
| Every costly request needs a short queue | 7.79 against 7.77 on six seeds |
| Lending keeps twice the handoff time in reserve | Within 0.7 on four seeds |
| Shedding starts after 5 s of excess demand, not 2 | 0.8 better on 31066, nothing on four others |
| The margin accepts 0.5% of late tokens, not 0.2% | 1.5 better on 31024, 0.4 worse on 31080 |
| Always the wide search | 11.1 against 10.4 on 31029, so the narrow search was not the cause of its refusals |

## Slow links

With 25 of 80+120 workers at a tenth of the link rate for 30 s (load 0.7), the p99 TTFT was 715 ms, against 306 ms before the fault. Those
workers were the least loaded, so they filled the lists of candidates and long prompts got two segments instead of
five. Their utilization also raised every link's price. Skipping them in both places gave 426 ms.

At 2% of the rate it was still 643 ms. Healthy workers took their slow peers' rate for their own, so a first token of 0.7 s
was predicted at 2.2 s. Giving slow workers fewer stripes reached 603 ms, and was not kept. With the estimator's fix
(10bc5b7), the 85 s run of [worker-eligibility.md](worker-eligibility.md) has a p99 TTFT of 403 ms at 2% and 365 ms at 10%.
It was 890 ms at 2% before both changes, and 329 and 322 ms with 65b9c36.

## Fresh seeds: the target is still missed

Seeds 47000 to 47099, with their own durations. 47015, 47025 and 47028 took too long, and ran for 60 + 30 s on both builds.
95 seeds ran on 1ab23a5, and five on efbe2f9's scheduler, which has the same policy.

| | 65b9c36 | Now | The bound |
| --- | --- | --- | --- |
| Mean good share | 96.88% | 97.56% | 99.37% |
| Seeds at 99% or more | 60 | 62 | |

Refusals are 2.37 of the 2.44 lost points, and late first tokens the rest. Good input tokens rose by 0.6% on average. Thirteen
seeds gain over a point. 47094 gains 32.9 points, which is 0.33 of the mean's 0.68. Four seeds lose over a point, and all
four already did before these changes. I did not trace them by request.

| Seed | 65b9c36 | 01f0057 | Now | From the reports |
| --- | --- | --- | --- | --- |
| 47075 | 99.7% | 96.5% | 96.3% | Long follow-ups are refused, with SSDs reading at 77% of their rate |
| 47088 | 92.9% | 89.7% | 90.2% | Hits are 1.8 points lower, on five busy prefill workers |
| 47043 | 82.3% | 76.7% | 81.0% | Fewer refusals, but 58 late first tokens. 65b9c36's reports extend a budget for the policy's own misses. |
| 47072 | 92.1% | 90.8% | 91.0% | Hits are 2.0 points lower, on a busy prefill pool |

The first, second and fourth have sessions that grow by 83,000 to 178,000 tokens a turn. My guess is that priced homes
put too much of such a session on one SSD. `pool.placement = "striped"` on these seeds would test that.

| Five worst | Good | The bound | Fleet and arrivals |
| --- | --- | --- | --- |
| 47043 | 81.0% | 92.0% | One prefill worker, and 1.3 times the rate for 11 s in every 35 |
| 47087 | 83.4% | 97.2% | 28+43, episodes at log-normal rates |
| 47068 | 85.9% | 96.8% | 4+1, log-normal gaps |
| 47065 | 87.1% | 93.3% | 11+10, and 3.3 times the rate for 8 s in every 40 |
| 47064 | 88.0% | 96.7% | 9+15, episodes at log-normal rates |
