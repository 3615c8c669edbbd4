# Probes of slow engines and links

Only work measured an engine or a link, and the planner refuses the work that a slow one would make late. So it assumed a recovery after
10 to 80 s without work, and an admitted request found out. If the device was still slow, that request got a 504.

| Option | Verdict |
| --- | --- |
| Keep the estimate until other work changes it | A fleet whose requests all need the nominal speed refuses them forever. |
| Each worker probes on a timer | A fleet whose links are all slower than configured would fill them with padding. A worker also knows no peers. |
| Time one small fetch | A token bucket passes it at any rate, and at 50 GB/s it is shorter than the latency. |
| A scheduler orders probes, one at a time, and sooner while it refuses requests (chosen) | One rule covers engines and both directions of a link. |

A link's probe is a backlog of padding for 250 ms, which the ordinary estimators of both ends measure. It takes the connection that blocks of its size
would, and is no evidence for [peer health](peer-health.md). An engine's probe can only lower the estimate, because vLLM's includes the fixed cost of a request.

Simulated on 1+1 workers, with a prompt of 300,000 tokens and a deadline of 8 s every 5 s, and a fault of 150 s:

| Fault | Admitted requests that fail, before | After | Refusals after the recovery, before | After |
| --- | --- | --- | --- | --- |
| The prefill worker's link at 1% | 11 | 3 | 0 | 1 |
| The decode worker's link at 1% | 10 | 1 | 0 | 2 |
| The prefill engine at 10% | Not run | 1 | Not run | 1 |

The remaining failures are the requests that first measure the fault. The cost is the last column: the first request after a recovery is
refused unless the probe of every 30 s came first. `tests/engines/test_vllm_probes.py` runs a decode engine's probe on vLLM.

## Shared links

The estimate of a congested uplink fell by a factor of 300, plans avoided the link, and only a drift towards the prior, with a time constant of 10 minutes, raised it again. On real processes, 14 to 16% of the requests were refused from 20 s after
the congestion had ended. The drift is gone, and a [shared link](shared-links.md) under half of its prior is a slow device like the others.

Its probe runs between a worker behind it and one outside, in the same zone if possible. The reader's window for the path is sized by the low estimate, so a link that is still slow gets no more queue than from ordinary traffic.
The probe's bytes count as unlimited, and so can only raise estimates. Otherwise each probe of a link that stays slow would also lower the estimate of its peer's idle link.

In one run of the same scenario, the estimate rose from 88 kB/s to 22 MB/s between 4 and 24 s after the congestion, and none of the 313 requests from 20 s after it was refused.

## Detailed rules at 6cdf2c10

An engine or link under half of its nominal speed counts as slow until it is measured again. If no work does that, a scheduler orders a probe
every 30 s, or every 2 s while it refuses requests. An idle engine then computes one synthetic prefill step or a few tokens, and a link carries padding
within its domain for 250 ms, at background priority.
