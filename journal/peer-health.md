# Measured peer health

## Problem

With one machine of eight degraded at 80+120, nothing adapted: 76% good with its link at 20 Mbit/s, and
84% with 359 failed requests when it was cut off from other workers. Its reports kept arriving, and
reports were the scheduler's only evidence.

## The signal

- **A fetch's rate** was the first idea, and is useless alone. Most streams wait for a prefill, an SSD or
  the source's rate limiter, and a healthy hot source is slow by design.
- **Active pings** between all workers see a partition, but a small packet passes a fair-queued slow
  link almost undelayed, and they cost traffic when nothing is wrong.
- **Network delay** (chosen). Each reply carries the time since its holder received the request. The
  reader subtracts it from its own elapsed time, which needs no common clock, and leaves only the time
  that the request and the reply spent in socket buffers, queues and retransmissions.

## Attribution

When 25 of 200 workers are cut off, every healthy worker also fails an eighth of its fetches. A fixed
threshold cannot separate that from 5% loss, where the faulty worker has under a tenth bad. So the test
is a likelihood ratio against the fetches that the worker took no part in, and outliers are removed
worst first, each explaining its peers' bad fetches.

- The score must be 10 plus the logarithm of the fleet's size. A fixed 12, with which the results below
  were measured, degraded 2 of 1,000 workers in 20 s of 1% loss everywhere.
- The score assumes that fetches are independent. They are not:
  one stall delays all of a worker's streams. The 8 s window therefore counts 100 ms slots, and both
  windows need bad fetches 0.5 s apart.
- A lossy worker stays a source. Dropping an eighth of the cache adds about 30% to prefill work, and a
  retransmission costs 200 ms of a 2 s budget.
- The first rule for escalating from intermittent to unusable reused the outlier test with the least
  baseline. With only probes as evidence, 4 bad of 13 passed it, and lossy workers stopped being
  sources. It now needs half of the fetches, and eight.

## Recovery

A slow start alone as the probe would send real requests into the fault every few seconds for as long
as it lasts. Probes are fetches of padding, of a usual size and at about half the usual rate, so a shared
slow link fails them, and they pause after a bad one so that they do not keep it saturated. Each
scheduler counts the probes of the others, which it sees in the same reports.

The SSD's speed comes from the holder, as bytes over the time with a read outstanding. A reader cannot
tell a slow disk from a queue.

## Results

Simulator, 80+120 at load 0.7, 10 prefill and 15 decode workers degraded for 60 s, one run each:
`simulate --prefill 80 --decode 120 --load 0.7 --duration 85s --fault 10s:KIND:prefill-0..10+decode-0..15:60s`.
No run refused or failed a request, and only faulty workers were degraded, except where noted.

| Fault | Version | Good from 2 s on | p99 TTFT | Degradations |
| --- | --- | --- | --- | --- |
| `slow-link=2%` | Final | 100% | 0.32 s | 25 |
| `slow-link=10%` | First | 99.77% | 1.08 s | 200 |
| | A return needs probes under 40 ms | 100% | 0.32 s | 25 |
| `partition-workers` | Final | 100% | 0.33 s | 25 |
| `packet-loss=5%` | Final | 100% | 0.31 s | 43 |
| `packet-loss=1%` on all nodes | First | 100% | 0.35 s | 1, wrongly |
| | Bad fetches must fill four slots | 100% | 0.35 s | 0 |

- A probe passed the 10% link in 86 ms, below the limit of a slow fetch, so each worker returned and was
  degraded again eight times a minute. Recovery now has the stricter limit.
- The wrong verdict came from 8 bad fetches of 18 in one second, a burst that the test took as
  independent events.
- With real processes, a worker that restarted with a wrong `--advertise` cost no hits in 30 s and stayed
  `active`: it was given homes, but no request read them yet. Joining workers are now probed.

## Detailed rules at 6cdf2c10

The reader of each fetch tells every scheduler its source, its size, whether it failed, and its network delay. That
delay leaves out the time for which the source waited for its engine, its SSD or more urgent transfers. Where one block
takes longer than a slice at `hardware.link_rate`, it also leaves out the expected wait behind blocks.

A fetch is **bad** if it failed, or if its delay exceeds 120 ms plus twice the fleet's median delay. A missing block
is not a failure. A scheduler degrades a worker that has more bad fetches than chance explains, given the share of
bad fetches among the other workers.

These rules keep healthy workers in use:

- A bad fetch counts against both of its ends. The worst worker is degraded first, and its bad fetches then no
  longer count against its peers.
- The bad fetches must span half a second and involve two peers, so one pause or one broken pair degrades no worker.
- Bad fetches do not count within half a second of a time in which either end was suspended for its silence. They do count if that
  worker was suspended twice within 8 s, unless over a quarter of the workers have stalled in that time.
- A slow fetch between domains does not count, and neither does a failed one over a link that fails for all.
- A fault that affects all workers alike makes none of them stand out.
- A worker whose fetches are slow while it moves over twice the mean number of bytes is busy, not faulty.
- At most half of the workers of a role are degraded, and at most a quarter for intermittent faults.

Schedulers tell healthy workers to exchange probes with a degraded or suspected worker, 10 a second in each
direction. A probe is a fetch of padding that takes 8 ms on its reader's link, and has at most 256 KiB, or one byte between domains. It ends after 400 ms, and
then counts as slow if its source has answered, and otherwise as failed. A source serves it after its requests if it would take
over 40 ms on that link.

The worker returns after 4 s in which its probes were about as reliable as the fleet's fetches, and most had a delay
under 40 ms plus twice the median. It starts with 1/32 of its usual share of the work, which doubles each second.
It also returns if no healthy worker of its role is left.

No worker stands out when the decode workers cannot reach any prefill worker. A scheduler declares this state when 90% of
such fetches in the last 2 s have failed, at least 10 of them and for at least a second. It then answers every new prompt of one block or
more with 503, and `kvfleet status` says `The decode workers cannot fetch from the prefill workers`. The scheduler
probes 10 random pairs a second, and admits requests again once more than a tenth succeed. Requests that were admitted before the
state was declared can fail.

If only some pairs are cut off, as when racks without domain names lose each other, plans use the pairs that still work. This starts when
20% of the fetches fail, with the same count and duration. The scheduler groups the workers that successful fetches and probes
have connected in the last 8 s, plans each request within one group, and refuses what that group cannot serve in time.
A request gets a group in which its gateway reaches both roles, and requests about one document mostly get the same group. This ends after 2 s without a failed fetch.

If racks of unequal size lose each other, the smaller rack's workers are degraded. Schedulers then probe pairs of them. A gateway that
reaches no other worker of some role gets plans on the pairs that work, and no other gateway does.
