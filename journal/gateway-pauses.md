# A paused gateway is not an overloaded one

## Problem

On 1,000 workers at the rated load, 2,317 of 2,318 refusals were for "no CPU time to parse it", from gateways that used
0.8 of their 8 cores. Their hosts took 10 to 30% of the CPU time, and the refusals made them withdraw from `/health` 35 times.

`benchmarks/gateway_pauses.py` reproduces it with SIGSTOP pulses of 2 to 40 ms, for 30% of the time.

## Cause

The [one cutoff](gateway-overload.md#one-cutoff) saw only waits. Two requests that had waited 5 ms, 25 ms apart, were a standing
queue, even if the thread had slept in between. Only a gap of 20 ms counted as a stall, and most pauses are shorter.
From then on, every wait of 5 ms was refused and extended the overload by 100 ms, so further pauses kept it going. Commit 65b9c36 had
averaged 512 waits, which hid pauses, but shed bursts late.

## Options

| Option | Verdict |
| --- | --- |
| With credit, tolerate a queue for some hundred milliseconds | Not built. When a real overload is finally shed, every refusal is late. |
| The queue's age counts only since the thread last slept | Not built. Catching up after a pause of 100 ms takes 40 ms at 30% utilization, and looks like overload. |
| The wait that the thread's own CPU time explains | Chosen, for a thread with idle time. Alone, it would never shed on a thread that needs half a core and gets a quarter. |
| The old rule, only while the thread is idle for under an eighth of the time | Chosen, for that case. Alone, it would react to a burst after 400 ms. |

The third is Lindley's recursion: each request adds the thread's CPU time since the last one, and subtracts the gap between their
arrivals. A pause adds no CPU time, so the result is the wait on a machine without pauses. It costs one `clock_gettime` for a request.

At first an overload began when that wait reached 25 ms. The latest refusal of a burst of 150 then came after 42 and 64 ms, against
36 and 37 ms, since the arrivals of a burst are not quite simultaneous. It now begins at 15 ms.

## Results

Release builds on four cores of a busy machine; "before" is e4a76537. With `--prefill 24`, which is 180 requests/s:

| Seed | Good before | Refused for CPU time | Good after |
| --- | --- | --- | --- |
| 1, with the first version | 97.54% | 135 | 100% |
| 5 | 97.25% | 148 | 100% |
| 6 | 98.42% | 82 | 100% |

Without refusals the gateway has no reason to withdraw, so that rule is unchanged. Pauses of single threads were not tried.

A saturated gateway, with one HTTP thread on one core and bodies of 350 KB from the `http_load` example, in three alternating runs:

| Load | Before | After |
| --- | --- | --- |
| 500 connections: completed/s; latest refusal | 716, 817, 437; 13, 31, 9 ms | 904, 952, 1,004; 9, 19, 13 ms |
| Bursts of 150: admitted; latest refusal | 25, 36, 38; 61, 27, 29 ms | 61, 31, 62; 84, 39, 39 ms |

So a burst is shed about 10 ms later on a machine whose other programs take the core at times. Both versions had a late refusal in their first run.

On 1,000 workers at load 1.0, these shares of a gateway's requests were refused for CPU time, in one run each:

| The host's share of the gateway's machine | Before | After |
| --- | --- | --- |
| Up to 21% | 0 to 0.13% | Under 0.01% |
| 27 to 31% | 0.72% | 0.13 and 1.8% |
| 46 to 49% | 5.4% | 0.79% |

The second run's hosts seem to have paused for longer: at 31%, uploads took 34 and 46 ms at p99, against 11 ms at 27% in the first. On its three
noisiest gateways, 6 to 12% of the streams had a gap of over 250 ms, against at most 0.03% before. I did not trace those gaps, nor the remaining refusals.

## Late refusals

In overload a tenant has no credit. A request that had waited out a pause was then refused at once, even after 50 ms, when a refusal is
late anyway and a scheduler would have admitted most. That was our share of the late refusals.

A request that is 50 to 400 ms old when it first reaches the state machine, and has no credit, now gets a new cutoff. An HTTP thread passes it
on only while it has idle time, and each one is charged to the retry budget. Without those limits, a saturated gateway would keep a queue of 400 ms.

With `--prefill 16 --load 1.4 --max-pause 0.08 --share 0.2`, one run each of 5,142 requests:

| | Good | Refusals after 50 ms |
| --- | --- | --- |
| Before | 85.6% | 118 |
| The thread's own wait | 86.5% | 120 |
| That, and the new cutoff | 87.4% | 19 |

Of the 19, 13 were a scheduler's refusals of requests that a pause had delayed. Those are the host's share: no gateway can refuse while it is
paused, and admitting them would overload the fleet. Another 280 requests without credit were refused in time after shorter pauses. Asking
for them would serve most, but make the other refusals late.

The new cutoff changed the history of the frozen seed 5505181, which then failed on an earlier commit of the scheduler. That seed is marginal: on a later commit it passed
with all of 24 latencies 1 us apart, and failed with one of them without the new cutoff.
