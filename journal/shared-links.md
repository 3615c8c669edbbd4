# Shared links

## Problem

Release 0.4.0 assumed a flat network: stripes hashed over the fleet, and a transfer was priced at its two ends. On three zones of
two domains (48+72 workers, uplinks at 8:1, zone links at 1%) it was 77% good at load 1.0 after 20 s. A zone's link there carries
20 GB/s, which is less than one worker's, against 260 GB/s of prompt bytes in the zone.

Unless noted, figures are from single runs of `simulate --prefill 48 --zones 3 --domain-size 20 --report-delay 300ms --jitter 10%
--seed 1` on `rated`, with 30 s of warm-up and 20 s scored. That is before any SSD read. "Bytes" are those that leave a domain for each
prompt byte. [The manual](../docs/topology.md) has the rules, and longer runs on other seeds.

## Design

- **A second of a shared link costs as much as a second of every link behind it.** With the price of a worker's link, a
  document would cost 12 ms on an uplink at 28% utilization, against prefill queues that differ by hundreds of milliseconds. That estimate
  ruled it out without a run. The factor makes the price independent of the area's size, and needs no constant.
- **One list of candidates, not one search for each domain.** A search within a domain cannot split a long prompt over
  more workers than a small domain has. The choice of prefill workers instead includes the cheapest destination: a decode candidate's
  memory price plus the paths to it. A narrow search estimates that price, and a wide one forecasts the batch.
- **Rankings exist for the fleet, each zone and each domain**, so a decision's work does not grow with the fleet. Unnamed workers
  are ranked once.
- **Rates are learned at the scheduler.** A worker crosses a zone link every few seconds, and sees only its own share of an uplink.
  The sum of all readers' deliveries in 20 ms is the link's throughput. Limited bytes count against the outermost two links of their path,
  unless one of those limits under half as much of its other traffic.
- **Readers have a second window.** A worker's own window of 15 ms at 50 GB/s is 37 ms of a zone link, in front of plan requests that have 30 ms.
- **Link state is not part of the load view** (`planner/links`), so that several load views can share it.

## What each change gave

| Change | Load | Good | p99 TTFT of completed | Bytes | Leaving a zone |
| --- | --- | --- | --- | --- | --- |
| The design, with health probes as they were | 1.1 | 51.3% | 6.10 s | 0.467 | 0.122 |
| Probes between domains have one byte | 1.1 | 100% | 0.84 s | 0.026 | 0.0000 |
| That, at half the price | 1.1 | 100% | 0.88 s | 0.078 | 0.0014 |
| That, at twice the price | 1.1 | 100% | 0.83 s | 0.006 | 0.0000 |
| The same fleet on a flat network | 1.1 | 100% | 0.77 s | | |
| Domains of 2+3 workers | 1.05 | 100% | 0.87 s | 0.225 | 0.0002 |
| Overload; 90.35% good on a flat network | 1.5 | 90.06% | 1.64 s | 0.006 | 0.0001 |

**Probes.** I first blamed the collapse on the price of lateness, which justifies any crossing, and a price four times as high changed
nothing (50.7%). Only one zone had work in the first 10 s. A probe was 8 ms of a worker's link, or 20 ms of a zone link, and the probes of 120
joining workers saturated those links. Workers were degraded, and so were probed for good. The path window, the 85% share and the limit of one
least loaded worker for each domain came before this fix, and were not measured alone.

**The prior.** A zone link is so expensive that it often stays unmeasured until a burst needs it. With a prior of 4:1 and 16:1, the
start of `hot-prefix` left 5 requests with a chunk gap (99.95% good). With 8:1 and 64:1 it left none. A prior below one worker's link would suit
small zones better, but an idle cluster could then refuse a long prompt for a guess, and never learn. A prior that is too low is harmless: domains of one
role at 2:1 (60+90 workers, load 1.0) refused nothing from their first second.

**A slow start for the path window.** In fleets of 5 to 30 workers the prior is 10 to 100 times too high, and the first window made gateways declare workers
failed. Starting at a sixteenth of the estimate took the migrations of `random` seeds 1 and 3 from 10 and 99 to none.

**Headroom.** An unsaturated interval first raised the estimate towards 4/3 of its throughput. Noise in the intervals then lifted an
uplink of 200 GB/s to 335 GB/s. Now only the mean throughput gets that headroom.

**A loophole.** A plan without its routes saw no cost for the decode worker's fetch, and won whenever the prefill worker had the blocks in DRAM.
On `hot-prefix` up to 13% of the blocks were planned as computed, although none was. Destinations now count all cached blocks.

**A flat network.** With 40+60 workers at load 1.12 (seed 4311, 140 s), the history digest equals that of release 0.4.0.

**A sudden hot prefix.** The table of blocks in flight kept five bookings of a chain, so a burst forgot which domains were already fetching it. A displaced booking now stays if it
was the first of its domain. A finished plan also replaces a remote source with a nearer one that the lookup's sample of eight holders lacked. For 2,500 simultaneous readers in three zones, the
plans cross zone links twice. The earlier figure of 5.5 crossings included the handoffs of a block that each question completed; `--burst-tokens 79872` avoids those.
Workers still sent the prefix over zone links 4.5 to 7.2 times (seeds 1 to 4), against 2.0 and 9.2 without the two changes (seeds 1 and 2), so no gain in bytes is shown. I guessed that a fetch
overtakes its near source's reservation, and falls back to a remote source. Asking the near source again at the next tick left 4.2 to 5.8 crossings, and made about 40 requests
miss their deadline on two seeds, so it was not kept.

A log of every opened fetch then showed three causes, all on decode workers:

- A request whose prefill had finished did not wait for another request's fetch of the same prefix. It asked its own prefill worker, in any zone.
- If its plan had steps, those named workers that were themselves waiting for this one. That cycle ended in `Missing`, and in a remote fallback.
- A plan that left the prefix to an earlier request overtook that one's reservation, which came from another gateway. The scheduler had also not named its
  prefill worker as remote, so this fetch bypassed the path's window.

Now such a request waits while the other fetch delivers, or for 40 ms for the reservation, and takes relayed blocks only from a near prefill worker. These
changes were made together. The least possible is 2 crossings of zone links and 5 of uplinks.

| Seeds 1 to 4 | Zone links | Uplinks | p99 TTFT, ms |
| --- | --- | --- | --- |
| Before | 5.4, 7.8, 4.0, 3.5 | 7.4, 15.9, 7.1, 8.1 | 843, 1,283, 777, 810 |
| After | 2.06, 4.06, 2.06, 2.07 | 5.1, 13.3, 5.1, 5.1 | 801, 902, 774, 807 |

Seed 2 has a cycle from its first millisecond. The table of blocks in flight forgets a worker that is not the first of its domain, so a later plan gives that worker a source downstream of
itself, and that plan can arrive first. Remembering every worker's source would end it, at a cost to each decision.

The load view has since gained each decode worker's set of prompts, for [shared prefixes](shared-prefixes.md), and that set is not lossy. So a finished plan drops its decode steps for the blocks
that an earlier booking brings to the same worker. With 2,500 readers and no other load, the earlier code already crossed once on 16 of 16 seeds, so these runs have 4,000:
`simulate --prefill 48 --zones 3 --domain-size 20 --report-delay 300ms --jitter 10% --real-payloads=false --load 0 --warm-up 0s --duration 6s --short-run --burst 4000 --burst-tokens 79872 --burst-at 1s`.

| Seeds 1 to 8 | Zone links, at most 2 needed | Uplinks, at most 5 needed | p99 TTFT, ms |
| --- | --- | --- | --- |
| Before | 1.0, 1.2, 0.3, 3.0, 1.0, 0.1, 1.0, 1.0 | 3.1, 12.5, 3.7, 5.0, 3.1, 7.2, 3.1, 3.1 | 859, 1,263, 1,215, 947, 947, 1,268, 922, 910 |
| After | 2.0, 2.0, 3.0, 1.0, 2.0, 2.0, 2.0, 2.0 | 4.1, 3.7, 5.2, 3.1, 4.1, 5.1, 4.1, 4.1 | 714, 973, 1,032, 512, 634, 1,012, 594, 598 |

Most runs now cross zone links twice instead of once, probably because they use the third zone. On the unused seeds 101 to 108, the p99 fell from 847-1,371 ms to 581-728 ms, uplinks were crossed at
most 6.1 times instead of 11.9, and zone links at most twice. Seeds 3 and 108 still cross one link twice, which was not traced. Prefill workers have no such set.

## Other workloads

`random` at load 0.9, with 40 s of warm-up and 30 s scored, before the slow start. The load is a share of the flat network's ceiling.

| Seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Good on a flat network, % | 85.3 | 82.3 | 98.7 | 99.9 | 100 | 88.0 | 100 | 99.8 | 92.6 | 100 | 100 | 89.2 |
| Good in three zones, % | 87.6 | 74.2 | 98.4 | 99.8 | 100 | 37.4 | 99.98 | 99.7 | 92.0 | 100 | 99.9 | 66.0 |

Seeds 1, 5 and 11 have 2+3, 1+5 and 3+8 workers, and zone links of a few GB/s. Seed 5 cannot avoid those links, but it also admits too
much: a third of its first tokens are over 200 ms late, because the calendar assumes priorities that the link lacks. Two remedies gave no consistent
gain, and were not kept:

| Good, %, with the slow start | Seed 1 | 3 | 5 | 8 | 11 |
| --- | --- | --- | --- | --- | --- |
| Neither | 74.2 | 99.9 | 21.8 | 91.9 | 61.1 |
| No plan joins a backlog of 200 ms if it has a choice | 77.4 | 99.7 | 30.9 | 92.8 | 54.2 |
| Plans use 60% of a rate | 75.8 | 99.6 | 39.5 | 92.2 | 66.9 |

## Saturated links

Each cell is the mean good share of the offered and of the admitted requests. `random` seeds 5 and 12 ran in three zones at loads 0.8, 0.9 and 1.0, for 50 s after 20 s.
"One role" is 4+6 workers in two such domains at 16:1 and load 0.9, on two seeds. These are tuning runs, and seed 5 is chaotic: unrelated changes moved its last two rows between 93.0% and 99.3% of admitted.

| Changes, cumulative within each group | Seed 5 | Seed 12 | One role |
| --- | --- | --- | --- |
| None | 34.6; 66.5 | 84.1; 94.6 | 76.7; 96.7 |
| A path's own stall timeout | 40.3; 74.0 | 85.7; 96.4 | 77.3; 97.5 |
| A window can shrink to one block | 39.7; 73.1 | 85.7; 96.0 | 78.9; 97.9 |
| Those, and refusing every crossing beyond a backlog of 400 ms | 53.8; 96.0 | 81.1; 98.0 | 30.6; 100 |
| Instead by rank, with an admitted share of (400 ms / backlog)^2 | 51.8; 78.9 | 83.6; 95.8 | 78.4; 99.4 |
| That, only after an excess demand of 1 s | 44.8; 75.2 | 84.5; 95.6 | 79.0; 98.9 |
| (200 ms / backlog)^2 | 56.8; 89.7 | 82.6; 96.7 | 76.0; 100 |
| (200 ms / time to the first idle moment)^4 | 57.5; 95.3 | 81.5; 97.1 | 65.2; 99.3 |
| (200 ms / backlog)^4 | 60.0; 98.7 | 81.6; 98.0 | 71.0; 100 |
| That, and the backlog as a further margin in the budget: chosen | 58.6; 99.2 | 82.2; 98.3 | 72.2; 100 |

- **The window leaked.** A flow left the reader's windows after 30 ms of silence, which suits the worker's own link. Behind a queue of 30 ms every flow looked stalled, and added a window
  of its own. Gateways then took workers for failed. The two changes to the window took seed 5 from 121 migrations to 82 and to 30.
- **No advance grants** on shared paths were no better: 44.7% good against 59.0% in one run.
- **A plain limit** refuses follow-ups that need one block as often as uploads that need a hundred, and left the uplink just as busy. So shedding reuses admission's ranking. It needs no capacity, since
  it admits a share of the offered link time.
- **The cost** is 2 to 5 points of good requests where few were late before. In exchange, an admitted request is on time.

### Starved imports

After unrelated merges, seed 5 fell to 88.6% of admitted requests. Shedding was not the cause. A log of the plans showed 30 requests that started together on one decode worker, up to 2.7 s
late: all waited for one hot prefix, which needs 0.7 s of the zone link. Their own handoffs of a few blocks counted as small on the worker's link, so each overtook the prefix on the path. The
planner kept choosing that worker, because it bounded the wait for blocks in flight by the backlog of the worker's own link, which was 14 ms.

Seed 5 at 8 loads from 0.8 to 1.0, 30 s after 40 s. A flat network gives 99.7% of admitted.

| Change | Good of offered, % | Good of admitted: mean; least |
| --- | --- | --- |
| None | 52.3 | 92.8; 84.5 |
| A: only a fetch that is small at the path's rate goes first, a single block included | 54.1 | 96.6; 92.3 |
| No remote fetch goes first | 55.7 | 96.4; 84.6 |
| B: readers report how long their remote backlog needs, at the rate that they get | 55.0 | 97.4; 94.0 |
| C: blocks that cross a shared link arrive at their plan's time | 57.4 | 96.5; 93.1 |
| A, B and C | 55.6 | 98.4; 97.0 |
| At 12 loads: those, without A's single block, and with the changes for a sudden hot prefix | 55.7 | 97.9; 94.5 |
| That, and the plan's own link time times the link's utilization as a margin: chosen | 58.5 | 98.9; 96.6 |

Shedding from 133 ms, planning with 70% of the rate and a limit of 500 ms for credited requests each stayed within the noise of half a point. Other small fleets, each at four loads from 0.85 to 1.0:

| Good of admitted, %, on seed | 1 | 11 | 12 | 23 | 38 | 64 | 36, 47, 53 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 97.6 | 88.7 | 95.6 | 99.7 | 97.6 | 93.0 | 100 |
| Chosen | 100 | 89.1 | 97.3 | 99.9 | 99.9 | 92.8 | 100 |
| Flat network | 100 | 99.3 | 100 | 100 | 100 | 96.3 | 100 |

After decode workers shared prefixes, 24 loads of seed 5 gave a mean of 98.3% and a least of 93.2%, and four were under 97%. In the worst earlier run, imports seemed to outlive their cancelled bookings.
Delaying a worker's blocks in flight to the end of its reported remote backlog gave 98.6% and 95.5%, and up to 3 points fewer good requests on seeds 11, 12 and 38. It was not kept.

On seed 11 a block takes about 45 ms of a zone link, and gateways take workers for failed. The simulator sends a block as one packet, where a full-size block leaves in parts of 64 KiB. That is my
explanation, and it was not tested.

### The window grew with the time of a block

A log of the zone links' queues showed waits of up to 360 ms on seed 11. A reader's window is at least 2.4 units, and it shrank only beyond a latency of two windows. With blocks of 45 ms, every reader
therefore accepted a queue of 216 ms. That limit is now two windows of 6 ms and a round trip, whatever the size of a unit, so a reader of such a link keeps one block in flight.

Each cell is the mean good share of the offered and of the admitted requests, at 8 loads from 0.8 to 1.0, 30 s after 40 s. These are tuning runs.

| Latency limit | Seed 11 | Seed 5 | Seed 12 |
| --- | --- | --- | --- |
| Two windows of units, as before | 49.6; 85.6 | 59.6; 96.7 | 80.5; 96.6 |
| Two windows of quanta (chosen) | 61.8; 92.3 | 64.9; 99.1 | 86.1; 99.5 |
| That and half a unit | 62.0; 92.4 | 64.8; 99.3 | 84.6; 99.3 |
| That and one unit | 65.4; 93.2 | 63.2; 97.4 | 82.1; 98.0 |
| As before, without advance grants | 42.8; 79.3 | | |

On seeds that were not used for the choice, seed 64 rose from 65.4; 83.3 to 77.3; 93.2, seed 1 stayed at 100% of admitted, and seed 38 fell from 93.3; 98.7 to 92.0; 96.5.

Seed 11 stays under 97%. With the change for a reader's backlog (below) it has 58.4% and 90.3%. In one logged run no worker was taken for failed after the warm-up, and 6 of 1,817 queued blocks waited over 150 ms, yet 14 first
tokens were late. Doubling either term of admission's margin changed no run, so that check does not see the late requests. Planning with 70% of the rate gave 91.3%. The remaining cause was not found.

My earlier explanation was half right. The simulator ignores a stream's send limit, so with `--bytes-per-token 32768` a grant of 64 KiB releases a whole block of 18 MB, and seed 11 is worse (78 to 85% before this change). Real
workers send such a block in parts. Simulations of narrow links should therefore keep the default size.

## Fault seeds that do not recover

Both seeds have two zones with links at 1%. They are regression tests in `crates/sim/tests/topology_seeds.rs`.

**Seed 110** completes 21 of 29 requests after healing, against 29 without faults. While zone-1's prefill worker is away, its only decode worker switches to
prefill. The other one returns, so the zone has two prefill workers, and all of their handoffs cross its link. Zones exchange roles only after 20 s of
a stable fleet, and none did in this run. With a rule that keeps a zone's last worker of a role while another zone has a spare elastic one, the seed passes. That rule
was not run on other seeds, except 758, which still fails, so it was not kept.

**Seed 758** completed none of 69. I blamed `StalledBudget`, which charged resumed requests for prefill time only. A log of the plans showed credited requests instead: nothing checks their plans,
and while their gateway excluded one zone's prefill worker, they booked up to 19 s of the other zone's link. The seed itself then passed through an unrelated change, so its
scenario was run with workload seeds 0..30:

| Changes, cumulative | Runs that do not recover |
| --- | --- |
| None | 14 |
| The reader's window, and fewer remote candidates | 9 |
| Shedding of new requests | 9 |
| A credited request waits while the backlog exceeds the first-token target | 0 |
| A `StalledBudget` for each link | 0 |

The last one matters in a planner test: beside resumed requests at four times an uplink's rate, none of 50 new ones was admitted without it.

### A reader's backlog blocked its own zone

Seven of the ten seeds that later missed the recovery check, and seed 1 in a fifth of its histories, had small zones with links at 1%. A log of the plans showed idle
prefill workers beside refusals. Change B under "Starved imports" had booked a reader's remote backlog on the calendar of its own link. So a handoff within the
zone was predicted to take 6 s, and the request was refused, or sent across the saturated link to another decode worker, which then had such a backlog too.

The backlog now delays only blocks from other domains, and blocks that are already on their way. These are the 142 `kvfleet` seeds of 23000000..23004000 that have such links:

| Change | Miss the check | Not completed, of 13,345 after healing | Good in all |
| --- | --- | --- | --- |
| None | 7 | 394 | 37,337 |
| The backlog delays only remote sources | 0 | 101 | 38,783 |
| That, and imports in flight (chosen) | 0 | 84 | 38,943 |
| The first, and a link is priced at the whole prior oversubscription until it has carried more | 0 | 105 | 39,242 |
| The first, and a credited request waits while its own transfer exceeds the target | 1 | 146 | 38,817 |
| That, and an interrupted answer does too | 0 | 116 | 38,874 |

The price was my first guess, because a zone of three workers has a prior of 50 times its rate, and splits cross it for a gain of 100 ms. It was not kept for 1%.

In seed 22004647 such a backlog put a plan's first token 94 minutes ahead, and a booking that no report ends expired only after twice that. A booking now also ends when its decode worker lacks the attempt.

## Reachability

Four modules and the role observer each inferred who reaches whom. `health/reachability` now has one `Boundary` test, which serves the
boundary between the pools and those of areas, and one table of each gateway's exclusions. A cut area needs no rule in the planner: its link becomes
so slow that every plan over it is late. With the workers of one of six domains cut off from the others for 10 s (24+36, load 0.9), all requests were
good and one answer moved. The groups of working pairs remain for partitions that do not follow the topology.

A plan request carries its gateway's excluded workers only when they have changed on that connection. A message of its own
worked too, but every further message changes the simulator's order of events, and with it the histories of recorded fault seeds.

## The cost of a decision

The scheduler's load example with 2,000 workers and 6,000 requests/s used 0.28 cores for the planner on a flat network, and 0.40 with `--domain-size 20`.
These are single runs on oversubscribed cores, without link-time optimization, so their round trips mean nothing. The profile has no single cause: a decision prices about
twice as many candidates, a split ranks up to 20 more workers instead of 8, and the areas' rankings take about 5%. A backlogged planner could skip the zone's
candidates and split only within a domain. In three alternating runs at 9,000 requests/s, that took 0.48 to 0.54 cores against 0.49 to 0.56, and was not kept.

On 32 idle cores, with `--workers 10000 --rate 30000 --blocks 30000000 --event-rate 30000 --no-faults`. The first two rows ran under `perf`:

| Fleet | Runs | Mean decision | Planner cores | Admitted a second | p99 round trip |
| --- | --- | --- | --- | --- | --- |
| Flat, before | 1 | 22.4 us | 0.94 | 29,208 | 21 ms |
| Domains of 20, before | 1 | 30.0 us | 0.98 | 23,337 | 17 ms |
| Flat, after | 1 | 22.2 us | 0.94 | 29,476 | 20 ms |
| Domains of 20, after | 3 | 24.9 to 25.4 us | 0.97 | 26,390 to 27,008 | 27 to 35 ms |

The profile showed the areas' rankings (6% more than on a flat network) and the prices of paths (6%). These changes were made together, and have no separate figures: a narrow search drops remote
candidates whose lower load cannot pay for their path, a zone ranks only the first worker of each domain, a backlogged planner compares fewer workers of the zone, and the home domain's first workers are prefetched.

The target of 10 ms is missed, and the p99 with domains rose, which was not traced. One planner thread is nearly full even on a flat network: decisions take 0.67 cores, and its other work, with 50,000 reports a second, takes the rest.
No function exceeds 10% of it. Most runs also had a background step of over 20 ms. They precede the staggered growth of the index's shards.

### Where the planner's time goes

That step was the role manager's: once a second it visited every sequence of every decode worker four times, under the planner's lock. It now reads 256 workers in each tick, and the
longest background step fell to 5 ms in most runs. The p99 stayed at 18 to 28 ms, because the planner is saturated. Time stamps between its phases, at 26,800 decisions and 50,000 reports a second:

| Phase | Share of the thread | us for each request |
| --- | --- | --- |
| Reports, with forecast rebuilds (3.7%) and ends of bookings | 16.6% | 6.2 |
| Prefetching for a batch | 5.6% | 2.1 |
| Sources, candidates and budget | 17.5% | 6.5 |
| Routes, prefill and decode placement, admission | 23.1% | 8.6 |
| Assignments and near sources | 9.0% | 3.4 |
| Booking, its insertion and its admission | 19.6% | 7.3 |
| Waiting for the lock, and waking the decision thread | 8.4% | 3.1 |

At 30,000 requests/s the budget is 33 us, and the sum is 37. A p99 under 10 ms was seen at 25,000, so it needs about 15% of slack, or 28 us. The roofline is far below that: by my count a request
reads or writes about 500 cache lines of 10 workers, 5 sources and 1.7 reports, which take about 5 us at 170 ns with 16 misses in flight. The rest is dependent loads and branches, with no
function above 7%. A flat fleet was as slow in one run (25,815 admitted against 25,853).

| Variant, one run each; 25,112 and 25,853 without | Admitted a second |
| --- | --- |
| Always the fewest candidates | 27,054 |
| No splits | 26,416 |
| Reports every 300 ms, which `scheduler.worker_timeout` does not allow | 28,657 |

So a backlogged planner now gets every second report, with the updates of both. It samples devices in an eighth of its decisions, calendars stay on the heap and are prefetched, and a
plan within one domain skips the searches for recomputations and near sources. These were measured together, in alternating runs:

| | Admitted a second | p99 round trip, ms |
| --- | --- | --- |
| Before | 25,722, 23,731, 24,506 | 22, 27, 28 |
| After | 27,568, 23,914, 28,107 | 18, 24, 25 |
| After, offered 25,000 | 25,086 | 4.9 |

Waking the decision thread was then 4.9% of the planner, so three batches return together. That change was not measured alone.

Release 0.4.0 and a98c1731, which also has flex requests and shared prefixes in decode memory, then ran alternately three times, for 5 s each:

| Fleet, offered | Version | Admitted a second | Mean decision, us | Planner cores | p99 round trip, ms |
| --- | --- | --- | --- | --- | --- |
| Flat, 20,000 | 0.4.0 | All | 25.8, 23.5, 22.7 | 0.77, 0.70, 0.68 | 9.0, 6.8, 5.6 |
| | a98c1731 | All | 30.3, 29.6, 29.1 | 0.88, 0.87, 0.87 | 7.2, 5.2, 4.9 |
| Flat, 30,000 | 0.4.0 | 29,690, 29,621, 29,855 | 22.2, 22.0, 21.4 | 0.95, 0.93, 0.92 | 14, 19, 14 |
| | a98c1731 | 27,260, 28,867, 25,194 | 24.5, 23.2, 26.0 | 0.95, 0.94, 0.94 | 30, 21, 42 |
| Domains of 20, 30,000 | a98c1731 | 23,516, 25,314, 19,757 | 28.8, 27.0, 34.2 | 0.96, 0.95, 0.96 | 34, 29, 17 |

So a flat fleet plans 5 to 28% more slowly than in 0.4.0, against a target of 5%. The loss was not attributed to single changes. Domains cost a further 16 to 32% in these runs, unlike in the one above.

**The target is missed.** Even a policy that cost nothing would leave 19 us of serial work. Threads that evaluate requests in parallel need a policy without mutable state, and move each view between
cores before its booking. One planner for each zone is the better design, since under 0.1% of the bytes leave a zone. It needs fair shares, credit and role demand summed over the planners, and a second decision for a request that its zone
refuses. It is not built. The decision thread, at 0.7 cores, would be the next limit.

### Fewer stalls, with the same plans

A temporary program ran the state machine with the load example's workers and gateways on virtual time, always backlogged, and measured the CPU time of the planner's tasks. On a busy host one binary took 23 to 45 us a request, so two
binaries shared one core for each comparison. A hash of all plans stayed the same. Each figure is one such pair, with 6,000 workers in domains of 20.

Samples by address showed cache misses, not computation. A dependent load takes 390 ns on this guest, and 220 ns with huge pages. Prefetch instructions themselves took 13%, because a whole batch's were issued
at once, with nothing to overlap. Searches in the decode workers' prefix sets took 8%, and are part of the loss against 0.4.0.

| Change | Less planner time | Kept |
| --- | --- | --- |
| Prefetch stages run between tasks; calendars are vectors, which about halves a worker's view; prefix sets have a separate array of fingerprints; the table of bookings and the resident forecast are prefetched; the peak of a forecast is vectorized | 9%, together | Yes |
| Then: what a booking changes is prefetched once its workers are chosen; a booking scans no prefix set | 4%, together; 10% against the start in another pair | Yes |
| Prefetching the first two workers of the fleet's rankings | None | No |
| A backlogged planner gets every third report | 5% | No |
| It rebuilds forecasts half as often | 5% | No |
| `MIMALLOC_ALLOW_THP=2` | 16% | No |

On 32 idle cores, with `--workers 10000 --rate 30000 --blocks 30000000 --event-rate 30000 --no-faults --domain-size 20 --seconds 7`, alternating:

| Version | Admitted a second | Mean decision, us | p99 round trip, ms |
| --- | --- | --- | --- |
| The kept changes | 25,306, 22,261, 26,661 | 26.7, 29.8, 25.5 | 32, 12, 28 |
| With fewer reports and rebuilds | 25,241, 24,299, 28,238 | 27.7, 28.6, 25.3 | 17, 27, 31 |
| With huge pages too | 26,434, 27,532, 29,218 | 27.1, 26.3, 25.2 | 34, 22, 21 |

**The target is still missed**, even by the last row: its planner stays at 0.95 cores. The last two rows would cost staler plans and, in one run, decisions of over 5 ms, without reaching it. The real planner is slower than the temporary
program, probably because its inputs were last written on other cores and its plans are freed there. A planner for each zone remains the design to build.

## Detailed rules at 6cdf2c10

A plan tells each worker which of its sources are in other domains. The worker reports what it receives from them, and whether the
path held it back. Schedulers add those deliveries up in intervals of 20 ms. If a link limited most of an interval's bytes,
their sum is a sample of its rate, and otherwise a lower bound. Estimates follow a change after one to two seconds of traffic, and plans use 85% of them.

Until then, an uplink is assumed to have an eighth of its workers' total rate and a zone's link a 64th, but at least the rate
of one worker. A lower estimate returns towards that with a time constant of 10 minutes, because plans may avoid the link for good.
`links` in a scheduler's `/status` has each direction's rate and utilization.

Control messages wait in the same queues as blocks. So a reader keeps only a round trip and about 6 ms of the path's rate in flight,
and less while its deliveries show a queue. It reports how long its pending remote blocks need, and plans treat it as busy for that time.

A shared link has no priorities, so each further transfer delays the booked ones. Admission therefore keeps the backlog of a plan's busiest link short.

| Request | Rule, with the default first-token target |
| --- | --- |
| New | From a backlog of 200 ms, a growing share gets `over_fair_share`: first that of the largest tenants, then by priority and link time. |
| Interrupted | From 200 ms, such requests get the same limited share of the link as of a busy prefill pool. |
| Admitted on credit | It waits for another plan while the backlog exceeds 2 s. |

## Figures at 6cdf2c10

These are single runs with full-size caches, on 48+72 workers unless noted. Uplinks are oversubscribed 8:1, and a zone's link has 1% of its
workers' total rate. They score 60 s, or 15 to 20 s in the larger fleets, and end before the caches are full.

```sh
kvfleet simulate --prefill 48 --zones 3 --domain-size 20 --report-delay 300ms --jitter 10% --real-payloads=false \
    --seed 4602 --warm-up 240s --duration 60s --load 1.1
```

| Run | Seed | Warm-up | Load (ceiling) | Good | p99 TTFT of completed | Bytes that leave a domain, per prompt byte | A zone |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `rated` | 4602 | 240 s | 1.1 (1.17) | 100.00% | 1.10 s | 0.018 | 0.000 |
| `hot-prefix` | 4603 | 240 s | 1.0 (1.13) | 99.95% | 0.78 s | 0.015 | 0.003 |
| `shared-documents` | 4605 | 240 s | 1.0 (1.13) | 100.00% | 0.39 s | 0.003 | 0.000 |
| `--single-role-domains --oversubscription 4` | 4606 | 240 s | 1.0 (1.16) | 99.56% | 0.65 s | 0.972 | 0.000 |
| One domain in each zone | 4607 | 240 s | 1.0 (1.16) | 100.00% | 0.69 s | 0.000 | 0.000 |
| `--gateway-zones 1`, and one uplink at 25% for 30 s | 4608 | 240 s | 1.0 (1.17) | 100.00% | 0.69 s | 0.006 | 0.000 |
| 400+600, `rated` | 4604 | 40 s | 1.1 (1.15) | 100.00% | 0.66 s | 0.029 | 0.000 |
| 2000+3000, `rated`, `--short-run` | 4601 | 0 s | 1.0 (1.15) | 100.00% | 0.54 s | 0.003 | 0.000 |

Performance compares capacities with the baselines. In three zones with
shaped links, 24+36 real workers have a capacity of 1.11, and the simulator predicts 1.10 (25 s scored after 40 s).

- In one run on three machines capped at 200 Mbit/s, the busy link was learned as 124 to 216 Mbit/s, and others as low as 51.
  Both sides served through a cut. With that link near saturation, 91% of the requests were good before the cut, and 86% after it.
- Among thousands of simultaneous readers of a new prefix, reordered plans can form a cycle of waits. The prefix then crosses a link about twice.
