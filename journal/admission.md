# Admission under overload

This describes the planner of 17eee01. [cost-model.md](cost-model.md) says what replaced it.

## Problem

Refusing only the requests that would miss their target looks sufficient, and is not. Queues then
sit at the limit, where only short prompts fit. Long uploads starve, their follow-ups arrive cold
and are refused too, and every small error of prediction makes an admitted request late.

## Design

Shedding keeps the queues short enough for the longest prompt, and chooses its victims without
looking at their length.

- **One rank for all the fairness rules.** A request's position is the offered demand of its own
  tenant that comes before it: better priorities, follow-ups, and a random part of its own class.
  Its rank is the total demand if every tenant were capped at that position. Admitting all ranks up
  to a level is max-min fairness between tenants and strict priority within each.
- **A proportional controller on the booked backlog**, one for each pool. The admitted rank is
  `capacity * sqrt((1 - p) / p)` for a pressure `p`. Bookings move `p` at once, so the loop has no
  delay. Mooncake's oscillation comes from decode load that trails admission by a prefill; here
  decode memory is booked at admission.
- **A gate for sustained overload**: a virtual queue of all offered demand, which must exceed 0.2 s
  of the pool and 40 typical requests. Eight workers at 87% often have long queues by chance.

## Measurements

Simulator, `rated`, short runs, 300 ms report delay, 10% jitter, seed 1000, load 1.5.

| 40+60 | Good input, of the ceiling | Worst length bucket | Good, of admitted |
| --- | --- | --- | --- |
| `mooncake` | 75.6% | 0.0% | 97.24% |
| `shedding = "infeasible"` | 61.6% | 1.7% | 92.45% |
| `shedding = "fair"` | 97.2% | 66.0% | 99.95% |

Without shedding, `kvfleet` is worse than `mooncake`, probably because a long wait triggers a split or a
recomputation, which adds work.

## What went wrong

1. *One set point for every fleet* (a wait of 0.25 s). One prefill worker was then idle a quarter of
   the time: 1+2 workers at load 1.0 were 75.6% good, against 88.7% for `mooncake`. A range that
   grows with 1 / workers, with the next change, gave 96.3%.
2. *Shedding as soon as demand exceeded capacity.* The conversation trace is bursty, and at speed 48
   on 8+12 `kvfleet` was 98.67% good against 99.77%. Letting the queue grow before the pressure
   starts gave 99.18% with 2 / workers of the target, and 99.59% with 4 / workers. But 4 cost 3
   points of goodput at load 2 on 8+12 (90.4% against 93.2%), because long prompts then had to be
   split. The constant is 3. Demand up to 1.1 times the capacity is not shed below the limit.
3. *A 3 s window for the demand* kept refusing for 5 s after a step from load 3 back to 0.5. That
   step is harder than it looks: the follow-ups of refused sessions are cold, so prefill stays near
   100% at load 0.5. With a window of 80 typical requests, refusals end within 1 or 2 s.
4. *Treating prefill as overloaded whenever its offered demand was too high.* In `decode-bound` at
   load 3 that is so while prefill is 33% busy, and nothing was split (p99 TTFT 1.29 s). Prefill now
   also needs to have no idle workers (0.48 s).
