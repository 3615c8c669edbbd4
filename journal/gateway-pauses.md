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
