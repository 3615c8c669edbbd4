# Pacing the plan requests of interrupted answers

## Problem

After all of 1,000 workers restarted, the schedulers made 15,500 decisions/s for 2,700 arrivals/s. Each deferred answer asked again
every 250 to 500 ms. A late reply was hedged after 11 ms and cancelled after 100 ms, and its delay entered the round-trip estimate
of new requests. The retry budget limited only the answers in progress, and a refusal freed its slot at once.

Temporary counters in the simulator confirmed it: 46 plan requests for each placement after a restart with empty disks.

## Design

The retry budget's FIFO became one queue for each deployment, with a token bucket of turns (`requests/resumption_queue.rs`).

| Rule | Reason |
| --- | --- |
| A placement earns three turns, and 20 ms earn one | The rate follows the placements, and grows exponentially when capacity returns. A plan that workers reject earns nothing. |
| Up to 256 turns accumulate | One worker's answers never wait for a turn. |
| The first deferral is free, and answers without one go first | Only the scheduler knows which prompts are cached, so each is looked at once. `scheduler_overload` is no such look. |
| At most 64 wait for a plan | It replaces the random delay of 3 ms for each excluded worker, which ended when the workers returned. |
| The wait in the queue is added to `unplaced_since`, except during an outage | No answer gets `retries_exhausted` for it. A failure returns its turn, so that a lasting outage still fails all after about 10 s. |
| No hedge, sample or cancellation for 1 s while the scheduler answers any request | The scheduler serves resumptions last. A silent or disconnected one is still left. |

A window that halves on each deferral was the first proposal. It was not built: a deferral is specific to one prompt, so a few long prompts would close
the window for cached ones. The flex queue has the same idea of turns, but its order is a fair share of new work, so only the idea was reused.

## Results

Simulator, e4a76537 before and with this change alone, in its first order (the second row of the next table). Load 0.9, `--short-run`.

| Scenario, seeds | Plan requests for each placement | Other effects, before and after |
| --- | --- | --- |
| 60+90 in three zones, `kill-empty-disk:workers:4s`, 11 and 12 | 46 and 46, then 5.2 and 5.2 | None failed. The longest stall is 47 s in both. The median stall rose from 16 or 17 s to 22 s. |
| The same with the disks, 1 | 3.7, then 3.1 | 2,399 and 1,767 refused |
| A third of the workers killed, 1 | 5.2, then 3.9 | 631 and 387 refused |
| 12+18, eight single decode crashes, 11 to 13 | 1.0 in both | Median stall 0.16 s in both, and the same longest one |
| 24+36, `tight-deadlines`, empty disks, 11 to 19 | 24 to 32, then 5.2 to 5.5 | See below |

The counts exceed four because they include the probes, and the two standbys that each `unavailable` goes to.

Polling had a benefit that I had not expected: it gave the capacity that a long prompt could not use to a short one. With 30 s deadlines, where
the capacity cannot save every answer, the first order failed 4% more of them. Orders were compared on seeds 11 to 13, on a later build.

| Turns of refused answers | Failed, seeds 11 to 13 | Seeds 14 to 19 |
| --- | --- | --- |
| Polling, on e4a76537 | 1,251 | 2,217 |
| Deadline, wait | 1,304 | 2,301, on e4a76537 |
| Wait only | 1,500 | |
| Wait only, 100 turns for a placement (27,000 plan requests instead of 5,400) | 1,212 | |
| Deadline, length, wait | 1,129 | |
| The same with four turns for a placement | 1,147 | |
| Deadline, length, deadline, wait | 1,109 | |
| Deadline, wait, length, deadline, wait (chosen) | 1,097 | 2,112 |

Only in the chosen row do both the deadline and the wait have over a third of the turns, so that either alone can drain a backlog quickly.

## What remains

On 1,000 real workers, 9914ba1f made at most 8,700 decisions/s after the restart, with client retries and hedges, and 2,100 to 2,700 plan requests
expired each second at first. That build has other changes of the scheduler too, and its hosts were much noisier than those of the first run.

A deferred answer that becomes cheap, because another request has computed its document, is found only in its next turn. That, and the loss of the
preference for short prompts, are the likely causes of the higher median stall. It was not measured with the chosen order on 60+90.
