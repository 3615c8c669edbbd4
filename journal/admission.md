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

## Detailed rules at 6cdf2c10

A request's **budget** is the TTFT target. If an idle fleet would need longer than that to compute
the prompt and send it over one link at the configured rate, that time is added, and the budget is
*extended*. On a link that is much slower than configured, the measured transfer time counts instead.
Reading cached blocks from SSD, or waiting for another request to compute them, counts like compute, up to the time
that computing them again would take.
An idle cluster refuses nothing that its deadline and its gateway's limits allow.

1. **Feasibility** refuses a request if no plan meets its budget without making admitted work late.
   Deadlines count too. A burst whose excess demand fits within the TTFT target is served whole.
2. **A request with an extended budget** can join queues that are too long for any other, and then causes
   several refusals. So it is refused if the mean prefill queue is over a quarter of the TTFT target,
   and most recent refusals were of other requests. This does not apply while its length lacks its share,
   or when other tenants or priorities take the demand over 125% of the capacity.
3. **Shedding** starts when the excess demand for prefill time, decode memory or either pool's inbound
   links no longer fits within the TTFT target. It keeps the backlog short enough for long prompts to meet their budgets,
   and admits requests in this order:
   1. Tenants get weighted max-min fair shares. A tenant within its share is not shed.
   2. Within a tenant, a lower `priority` goes first. If it needs under 30% of the prefill pool, its prompts are split as
      on an idle fleet, and the worse ones leave it a fifth of their budgets.
   3. Prompt and answer lengths are grouped by powers of two. A group goes first while the share of its
      requests that are admitted is below 65% of the share for all requests. So does any request that
      costs under a quarter of the mean.
   4. Requests that use less of the scarce resources go first. While prefill is overloaded, requests with many
      cached tokens are preferred too, so that sessions which were admitted can continue.

Decode memory causes no shedding while over half of it is available. Otherwise, demand that is over its tenant's share
also leaves a reserve for the tenants and better priorities that are within theirs. The reserve grows with their recent
demand, up to 10% of the memory, or up to 20% to hold eight of their longest prompts.

| Request | Treatment |
| --- | --- |
| Retried after a worker's rejection | Skips shedding |
| Admitted on credit | Placed like a new request, but never refused |
| Admitted on an estimate of its length | The estimate keeps its booking and reservations until the text is tokenized. The prompt is then placed like a credited request. |
| Resumed after a failure | Overtakes queued work as far as that stays within its target. It waits at its gateway while no plan meets its budget, or while resumed requests have used their share of a busy prefill pool. That share is 55% for a burst of about 5 s, and then 2% plus any idle time, so that a large backlog does not displace new requests. A request whose deadline has under 15 TTFT targets to spare is exempt from that share for four targets. For a minute after the loss of workers, the burst has no end. A large backlog also pins at most 55% of a worker's DRAM. Its budget is extended if an idle fleet would need over half of the TTFT target. |

- That length must fit the deadline at the batch's predicted mean step time. If slow transfers delay the first token by more than
  the TTFT target, the answer must also have that excess, up to the time of a length that 0.5% of the answers exceed.
- No later request may slow the batch, or overtake the prefill, so much that the length no longer fits.
- A deadline over 15 TTFT targets away does not hold against interrupted answers, or against another tenant below its max-min share
  of the worker's memory. A nearer one does, unless the interrupted answer cannot wait. Tight deadlines are then refused until that tenant has its share.
