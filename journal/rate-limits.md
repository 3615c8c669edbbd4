# Rate limits across gateways

The problem: a tenant's limits must hold within 5% over all gateways, however its traffic is spread and while nodes fail, and a
refusal must come within 50 ms and before any prefill.

## Where the count lives

| Option | Result |
| --- | --- |
| Each gateway gets the limit divided by their number | Not built: a client with one connection gets only that share |
| The active scheduler counts plan requests | Not built: hedges and credit admit requests that it never sees, and it does not know the output |
| Schedulers lease parts of a limit to gateways | Not built: a dead gateway holds its part, and a burst at an idle one waits for a lease |
| Every gateway and scheduler has a replica of a ledger (chosen) | The decision is local. Entries have one writer and a version, so schedulers only relay them. |

A token bucket of one minute would admit twice the limit in the first minute, and its replicas diverge when they fill up at different
times. A sliding window of entries for each gateway and second has neither problem.

A fixed report interval would let a burst take the limit once at each gateway. A gateway therefore reports at once when it has charged
a small part of what remains. A tenant far below its limit costs four messages a second.

The wrong guess was that this suffices. A batch of 400 requests reaches 4 gateways within one network delay. So an urgent charge, and every
charge for 30 ms after it, asks the plan's scheduler for the tenant's totals. The receipt travels beside the reservations, and admission
waits for it until the refusal cutoff. Waiting before the reservations would have added a third round trip to the 30 ms.
`benchmarks/rate_limit_burst.py`, limit 100, the whole cluster on 3 cores of a saturated machine, alternating:

| | Bursts | Median served | Within 5% | Most served |
| --- | --- | --- | --- | --- |
| Reports only | 20 | 110 | 5 | 262 |
| With receipts | 30 | 100 | 25 | 145 |

The likely cause of the other five is a scheduler that got no CPU within the timeout, which was not traced. No idle machine was measured.

Four older modules divided one gateway's CPU time and memory while those are scarce. The two for an HTTP thread's time are now one,
`thread_share`. None could hold a limit, which needs the plan, the other gateways and the simulator. So it is a step of admission in the
state machine, like credit, and adds no accounting to the HTTP threads.

## Output tokens

Their number is unknown at admission. Simulated, 3 gateways, twice the limit for 300 s, with restarts:

| Option | Mean use of the limit | Worst 60 s |
| --- | --- | --- |
| Charge `max_tokens`, and refund at the end | Not built: about 50% by calculation, for 2,048 against a mean of 400 | |
| Charge the tenant's mean length, refund at the end, and charge any excess as it is generated (1 seed) | 106.5% | 116% |
| Charge the expected length given the length so far, from a hazard for each half octave (7 seeds) | 100.1 to 102.2% | 105.6% |
| The same, and keep 2.5% of the limit for answers that outgrow it (12 seeds, 5 of them new; chosen) | 97.4 to 99.8% | 104.1% |

The wrong guess was that the errors of the mean cancel. They do, but short answers are refunded at once and long ones are charged
many seconds later, so the ledger was always too low. A prediction covers only what can be generated in 60 s, and a longer answer moves to
a new entry, so that an answer of ten minutes counts at its speed.

## Bug: two schedulers ordered one burst

Fault seed 21004208 served 39 requests with a limit of 30. Its two gateways planned with different schedulers, and each scheduler saw its own
gateway's half of a burst first. A request now waits for the receipt of the live scheduler of the lowest rank, and also asks its plan's.
That did not fix the seed: on its saturated zone links, neither scheduler had the other zone's charges after 18 ms. Only refusing without
a receipt would, at the price of refusing tenants below their limits whenever a scheduler stalls. [A later fix](bugs/rate-limit-exceeded-with-late-receipts.md) pays a part of that price.

## Bug: a refused upload caused refusals of cached follow-ups

To keep refused prompts out of the schedulers' demand, a gateway assumed for a second that every prompt of the tenant was as uncached as the last
refused one. With 4 refused uploads a second, 15 of 15 follow-ups that fit got 429. The assumption now covers only repeats of a refused prompt,
until 8 were refused within a second (now within 80 ms). Planning every prompt would be exact, but would let a limited tenant add unbounded demand. The 8 is not tuned.

## Bug: resumed output was free

A gateway refunds the prediction when its client disconnects, but the gateway that attached took the prediction as paid. Streams with `n` = 2 that
reconnected once got 20,000 tokens with a limit of 2,000. The attaching gateway now charges from the client's position, and a superseded one refunds.
The lease's length would not do, since a client could wait until the answer is complete. After a kill, the rest of an answer was charged twice.

## Bugs of waiting flex requests

A request was charged at its admission and again, in a new entry, at its plan. It now keeps the first entry for itself and its uncached tokens.
Its cached tokens are known only at the plan, and were never checked: 379,000 started in 10 s with a limit of 100,000. They are now charged then, and
the tenant's queue pauses until they fit. Sending only that request into a backoff would plan and cancel the whole backlog once a second.

## Bug: a pause extended the window

An update has its remaining time, so a node that reads it after a pause keeps it too long. Estimating each writer's clock offset needs a
sample from before the pause and a bound on drift. Instead the writer announces each expiry, in one message a second.

## Bug: refused prompts were demand

Ten prompts a second above a tenant's whole limit raised `needed_workers` from 2 to 11. Only a plan says what is cached, so the gateway must ask.
It now withdraws a planned request that a limit refuses, with the table that replaces the costs of estimates.

## Bug: bursts exceeded a limit with prompt schedulers

A charge of under 1/32 of the remainder needed no receipt. With a limit of 100, each of three gateways could so admit 3 requests after the fourth had
used it up. The fraction is now 1/256. The wait for a receipt also ended after 11 ms, although the request had 30; it now lasts until the cutoff.
With both changes, `benchmarks/rate_limit_burst.py` on 32 cores served 100 in 29 of 30 bursts at four gateways, and 101 in the other. They were not measured apart.

## Output is charged to the answer

Five bugs had one cause: a charge belonged to one request, and each handover had its own rule for who had paid. Now there is one. Whichever request
has the answer pays for the tokens that it receives, and holds the prediction of the rest. It gives that up when it ends. A killed gateway cannot, so:

| Option | Result |
| --- | --- |
| One ledger entry for each answer, which its next owner takes over | Not built: 180,000 entries at 3,000 requests/s, each updated four times a second |
| The lease carries the charge, and the next owner inherits it | Not built: the worker cannot know whether a silent gateway will refund, and each new prediction needs a message to it |
| Predictions are separate entries, which count only while their writer reports them (chosen) | No new message, and it also frees the predictions of answers that nobody resumes |

A prediction entry has the inverted writer id and a flag in its second, so nodes of 0.5.0 add and relay it like any other. Its lifetime of 3 s is not tuned.
With 10 s, the lease's duration, no late resumption could exceed the limit, but each prompt one would count twice for that long.
With this change, the simulation below gives a mean of 98.5% and a peak of 102.6% for output tokens (1 seed).

## Checks

A tenth of the fault seeds has limits during the faults. The checker counts the requests that clients were served, except while a fault
may separate gateways from schedulers, and reports a refusal that came before the limit's number of submissions.

## Figures at 6cdf2c10

At twice the limit for 300 s, with 3 gateways and restarts of gateways and schedulers, requests and prompt tokens reach 99.6 to 100% of
their limits, and output tokens 97 to 100%, with 104% in the worst 60 s
(`RATE_LIMIT_SEEDS=12 cargo test -p kvfleet-sim --test rate_limits -- --nocapture`). The output error is larger with few answers a minute,
or when their lengths change suddenly.
