# A receiver fails during a decommission

## Problem

A departing worker sends its offers through a scheduler, which picks each receiver. The worker therefore cannot tell that
a receiver has failed, and it waited 35 s for each lost reply. That timeout must exceed a receiver's 30 s limit for a copy.

## Options

| Option | Verdict |
| --- | --- |
| A shorter timeout | Not built: a slow receiver would get the same blocks as the next one |
| Tell the worker each receiver | Not built: it needs a new message, and workers do not track each other's liveness |
| The scheduler remembers the open offers, and declines those of a suspended worker (chosen) | No new message, and a worker of the previous release gains too |

The worker also leaves a scheduler that has been silent for 3 s, by the rule that role proposals already use.

## Results

Real processes, 2+3 workers with 60 cached prompts of 100,000 tokens. The fault comes 150 ms into the handover. One run each:

| Fault | `kvfleet decommission` before | After |
| --- | --- | --- |
| None | 2.4 s | 2.4 s |
| SIGKILL for a receiver | 36.7 s | 2.2 s |
| SIGSTOP for a receiver | 37.3 s | 3.0 s |
| SIGSTOP for the first of three schedulers | 15.8 s | 15.8 s |

In the last row the handover takes 2 s. The rest is the command's 5 s timeout for each query of the paused scheduler.
