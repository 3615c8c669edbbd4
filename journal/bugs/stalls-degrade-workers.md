# Stalls of many workers degraded them, and the fleet collapsed (K14's amplification)

**Found by** the project's load tests (`thousand-processes.md`), and traced in the simulator by a model.

**How it showed.** `simulate --load 0.8 --duration 80s` on 8+12 workers, each with its own `stalls` fault for 40 s, at a random phase and with up to 0.3 s added to the period.
The fleet refused up to a third of the requests, and still refused some 10 s after the stalls had ended.

**Cause.** Not mainly the moved requests, as we had assumed: under 6% of prefill was wasted. A stall fails the fetches at its start and delays those at its end.
Together they span the half second that was meant to tell a pause from a fault, so one stall degraded a worker. Recovery takes 4 s without a bad fetch
and a 5 s slow start, so repeated stalls kept workers out of use. With degradation disabled, the second row below was 83% good.

**Fix.** A bad fetch is explained if it was reported within 0.5 s of a time in which either end was suspended as silent. A worker that is suspended twice within 8 s
is not excused, unless over a quarter of the workers have stalled. No timeout changed.

| Stall, period; one run each | Good, bf89039 | With the fix | Refused, bf89039 | With the fix |
| --- | --- | --- | --- | --- |
| 450 ms, 4 s | 76.1% | 89.2% | 76 | 5 |
| 700 ms, 4 s | 51.2% | 81.1% | 725 | 22 |
| 700 ms, 10 s | 93.4% | 99.0% | 19 | 0 |
| 1,200 ms, 4 s | 52.8% | 60.8% | 520 | 157 |
| 450 ms, 1.5 s | 39.0% | 49.2% | 1,255 | 135 |
| 450 ms, 10 s | 99.3% | 99.3% | 0 | 0 |
| 300 ms, 4 s | 98.9% | 98.5% | 0 | 0 |

Most requests that are still not good have a gap between chunks: [a stalled worker still loses its requests](stalled-worker-counts-as-failed.md).
The run of 1,000 processes on too few cores was not repeated. There, moved requests also take CPU time from other workers, which these stalls do not model.

**Tried, without a gain.** Ignoring the measured speed of engines (50.7% in the second row), and `scheduler.worker_timeout=2s` (48.8%).

**Tests.** `stalls_of_many_workers_at_different_times_degrade_none`, `a_worker_that_alone_stalls_is_degraded_at_its_second_stall`.

**Cost.** A link fault that begins with a suspension is found about half a second later. Simulated slow links, packet loss and stalls of one worker
have the same good share within 0.06 points (14 runs).
