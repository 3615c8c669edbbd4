# Flex requests, weights and priorities

## The problem

Off peak most of a fleet is idle, and batch work could not use it safely. On 8+12, a batch tenant
(`--tenants chat:1,batch:2:100 --load 2.4`) got 14 to 17% of the interactive requests refused. As a worse priority of the
same tenant (`chat:1,chat:9:100 --load 2`), it raised their p99 TTFT from 0.30 to 1.9 s. Shedding only chooses who is admitted.
Admitted work then fills the queues up to the TTFT target, whatever its rank.

## The design

**Interactive plans ignore flex work.** The alternative was one load view in which every prediction subtracts what can be
preempted. That touches each queue, calendar, forecast and price, and any omission makes batch work refuse a request or raise
`needed_workers`. Instead a worker leaves flex attempts out of its reported queue, backlogs and sequences, and reports three totals and its
spare decode memory. A flex plan is the ordinary search among the workers with spare capacity. The one term that interactive
plans gain is the link time of the flex sequences that they would preempt.

**Workers make it yield.** Flex attempts have the background priority of replication copies, which engines, links and SSDs already
obey. A decode worker aborts its youngest flex sequences when the others need the memory, a slot or shorter steps, and the gateway
continues them as after a migration. The youngest, because the pool keeps flex blocks for seconds: 5% of 100 workers' DRAM is 71
million tokens, and flex sequences can hold 200 million. Pinning the blocks of running sequences would take 28% of the DRAM.

**Gateways queue it.** The backoff of deferred answers would serve in random order, and ask once for every waiting request. So a gateway
asks for the head of a weighted fair queue every 10 ms, and for two more after each plan. It admits by the measured rate at which
its queue drains. Before there is a measurement, its admission credit stands for that rate.

Finding a worker with spare capacity scans the ranking, so a flex decision, unlike others, takes longer in a larger fleet.

## What went wrong

The rows without a figure were found by reading the code or by a unit test.

| First version | Effect | Now |
| --- | --- | --- |
| A request that fit no decode worker left the queue for a backoff | While interactive work filled the memory, the queue stayed empty and admitted everything | Only a prompt that is too long for a half-empty worker does, and a new one is refused |
| A flex booking expired at its deadline | 15 of 150 fault seeds ended with leaked bookings | It expires within seconds. It only lets readers share blocks in flight. |
| Flex copies within their share were evicted before unwritten homes | Without an SSD, no preempted answer could resume from the pool | They are the last victims |
| The last source of a handoff timed out after 400 ms | Background streams send `Pending` every 500 ms | The background timeout applies |
| An interactive request waited for the blocks of a flex one on its worker | Its priority does not reach that one's sources | It fetches or computes them itself |
| Strict order of arrival | 9% of the flex tokens hit the cache (8+12, `chat:1,batch:9:flex --load 2`) | Requests that share a started one's prefix follow it: 26 to 38% in similar runs |
| A request with the prefix of a waiting one was always admitted | Readers of one document were admitted without bound, and failed together | It gets twice the wait |
| Waiting requests could pin 5% of a decode worker's DRAM | With a tenth of the DRAM, 8+12 did 52% of its ceiling | At least one second of prefill: 56% |
| Each reader of a prefix counted its pinned blocks | The same | They count once: 74%, or 86% without a delay of reports |

## Bugs

**One prompt that did not fit blocked every tenant (fixed).** Each turn went to the tenant with the least virtual time, which a refusal
does not advance. With decode memory 55% full, a prompt of 200,000 tokens made 10 of 10 short requests of another tenant fail with 504.
A gateway cannot tell that refusal from one of a full fleet. So rotating the tenants at each refusal would ignore their weights, and an
immediate bypass would never let memory accumulate for a long prompt. Now each poll asks for the head first. Once that has been refused for 1 s,
a refusal gives a turn to a prompt of at most half the length. Short prompts can then starve the long one. To prevent that, a scheduler would have to
say whether flex sequences are what it lacks memory for.

**A tenant with one request at a time was never charged (fixed).** Its virtual time was dropped with its last waiting request, before the plan
arrived. With weights 9:1, the light tenant got 62 and 73% of the tokens. The queue now keeps an idle tenant's virtual time until its own has
caught up, or until a request starts while none waits.

**Workers ordered flex work by deadline (fixed).** A plan's due time was its request's deadline, so a worker let every later plan with an earlier
deadline overtake it. A second tenant's request waited 17 s for the first one's whole backlog, whatever its weight, and starved with a timeout of an hour.
Every flex assignment is now due a day after its reservation. A short constant would give the same order, but overdue work is aborted as starved
and replaces its sources, and flex work is often overdue by design.

**Weights applied only within a gateway (fixed).** Tenants with weights 9:1 at different gateways gave the light one 53 and 57% of the tokens.
The scheduler now keeps a virtual time for each flex tenant too. Refusing a tenant that is ahead would idle the fleet whenever the one behind it
has a prompt that does not fit. So a tenant that leads by more than the workers' flex queues needs twice the spare room, which exists only if the
others leave it. Its refusal has a reason of its own, upon which its gateway asks for the next tenant. Otherwise it would block the tenants that
share its gateway. Where only a shared link is scarce, gateways still compete equally.

**A rollout failed the waiting requests (fixed).** When the old version's last workers stopped, 101 and 103 of 120 admitted requests got 502.

| Option | Result |
| --- | --- |
| Keep all versions' prompts until the first start | Not built: it misses a version that appears during the wait, which is every one in a small fleet |
| Draining workers wait for the gateways' queues | Not built: the last two workers would serve minutes of the whole version's backlog within their drain timeout |
| Keep the body, and prepare it again for another version (chosen) | It also covers another tokenizer, template or block size |

The request keeps its arrival, its deadline and its fencing token, and cannot be refused again. A background response keeps its id and replaces its
pending record, but only if no attempt has started, because an old lease could otherwise continue with other tokens under the same fencing token.

**A backlog used one version (fixed).** A waiting request got the version with the largest share: 159 against 5 completions at equal capacities.
It now draws one by the shares. Joining the shortest queue would ignore a traffic rule for a canary.

**Stored responses filled the body memory (fixed).** Flex requests could take exactly the half at which a tenant's other requests are refused. They now have
a quota of their own, which also replaces the queue's limit on token ids and is shared among tenants.

**A deleted response still ran (fixed).** Its fence on the workers lasted 10 s, and it could wait for minutes. The fence now lasts until its deadline.

## Measurements

[The manual](../docs/tenants.md#flex-requests) has the runs on 40+60. They precede the last three rows of the table above, and shared prefixes in decode memory.
When the other load stepped from 0.2 to 1.0 there, every second was 100% good. Flex hit ratios were 2 to 7%, so the prefill pool was full and
decode was not. Only SSD space would close the gap to the ceiling with a perfect cache. In `decode-bound` on 8+12, flex sequences were preempted 19 times
in one run and 87 times in one with that step, and under 0.1% of the prefill was wasted.

On 8+12 real processes (`bench --warm-up 15s --duration 45s --seed 4803`, four cores of a busy machine, one run each, caches not yet full):

| Other load | Good | p99 TTFT alone, and with flex | Fleet's ceiling for the actual hits |
| --- | --- | --- | --- |
| 0.2 | 100% | 309, 318 ms | 85% |
| 0.5 | 100% | 422, 405 ms | 92% |
| 0.9 | 100% | 1,161, 853 ms | 95% |
| 0.2, then 1.0 | 99.5% | 1,398, 1,952 ms | 90% |

In the last run, one second 20 s after the step was 88% good. The run without flex had other arrivals and no refusal, so the cause is open.

The wrong guess for the 85% was the busy machine: the simulator gives 87% for the same short run. While DRAM is not full, flex requests hit the cache for 77% of
their tokens, so decode is the scarcest resource, and two rules left its memory unused. `--cases load-0.2 --seeds 1 2`, with cumulative changes:

| Change | Fleet's ceiling | Wasted prefill |
| --- | --- | --- |
| None | 87.0, 86.3% | 0 |
| Flex sequences on a worker count their common prefixes once, as the engine does | 89.9, 90.5% | 0 |
| A sequence counts half until its prefill ends, since others end meanwhile (chosen) | 92.9, 92.2% | 0.02% |
| The free margin is 2.5% instead of 5% (not kept: more preemptions) | 93.4, 93.2% | 0.05% |

On 4+6 with twice the prefill rate, the same changes gave 89.6% instead of 86.1% in 150 s after 60, but no more flex tokens. Scored for 40 s after 20, they
gave 85% instead of 91%, probably because the batches of the first seconds, which share the most, were shrinking then.

On 8+12 real processes, with these changes and the gain below (`benchmarks/flex_targets.py BINARY bench --jobs 3 --cases load-0.2 step weights`, dev profile,
seeds 48725, 48872 and 48510, 32 virtual cores that waited for their host about as long as they ran):

| Case | Result |
| --- | --- |
| Other load 0.2 | 100% good, and 93.2, 98.0 and 95.1% of the ceiling |
| 0.2, then 1.0 | 100, 99.88 and 99.96% good. The worst seconds were 100, 96.4 and 98.2% good, warm-up included. |
| Weights 3:1 | 2.97, 3.10 and 3.01 to 1 |

A second has about 60 requests, so one miss takes it below 99%. Three simulated seeds of the step had no miss, with flex or with the same arrivals without it.
The real misses were not traced. `bench` failed a check in five of the nine runs, and the script did not yet print which.

## Weights

Weighted max-min shares of each resource gave `a:1,b:1 --load 3` with weights 3:1 uncached tokens of 3.14:1, but prompt tokens of 4.0:1.
The lighter tenant's sessions are refused more often, so its hit ratio was 61% against 70%. An integral correction of the weights by the
admitted tokens gave 3.10:1, and 2.95:1 on 40+60. It is off while no weight is configured, because equal tokens would give a tenant with costly
prompts more of the fleet than it had.

With a gain of 0.5 for each averaging window, the first minute gave 4.5:1, on real processes and simulated alike. A further share first buys
uncached uploads, whose follow-ups come a minute later, so the token rate moves much less than the weight.
`benchmarks/flex_targets.py BINARY simulate --cases weights --seeds 1 2 3`:

| Gain | Token rates averaged over | Ratios |
| --- | --- | --- |
| 0.5 | A window | 4.76, 4.45, 4.38 |
| 1.5 | A window | 3.86, 3.82, 3.81 |
| 3 | A window | 3.23, 3.38, 3.39 |
| 3, with corrections up to 3 | Half of it | 3.25, 3.26, 3.24 |
| 6 (chosen) | A third | 3.06, 2.99, 2.97 |

## Priority in prefill queues

The p99 TTFT of the better priority in `chat:1,chat:9:100 --load 2` on 8+12, one run each:

| Change | p99 of completed | Good |
| --- | --- | --- |
| It overtakes worse priorities within their budgets | 1.92 s | 98.5% |
| Its prompts are also split, at the price of an idle pool | 1.93 s | 99.2% |
| The worse priority also leaves a fifth of its budget unused | 1.02 s | 100% |

The first two gained nothing alone: the worse priority's long prompts borrow all spare time, and one job without any blocks the whole
queue. More decode workers changed nothing either. Splitting for a priority that needs half of the pool cost the next one 6 points of the
pool, so it applies up to 30%.

## Figures at 6cdf2c10

With more flex demand than fits (`simulate --prefill 40 --report-delay 300ms --jitter 10% --warm-up 10m --duration 4m --seed 4801
--tenants chat:1,batch:5:flex --load 1.2` and the like, one run each), all other requests are good and under 0.01% of the prefill is wasted:

| Other load | Its p99 TTFT, alone and with flex | Fleet's ceiling for the actual cache hits | For a perfect cache |
| --- | --- | --- | --- |
| 0.2 | 292, 300 ms | 98% | 45% |
| 0.5 | 323, 336 ms | 96% | 60% |
| 0.9 | 508, 514 ms | 94% | 83% |

The last column is low because flex follow-ups come after their blocks are evicted.
