# The prefill curve in credit and prices

## Problem

Plans used the measured time of a token, which grows with its position. Admission credit and the price of a stored block assumed
that every token takes the time of a prompt's first. With `hardware.prefill_context_tokens = 47000`, a prompt of 100,000 tokens
was charged half of its time.

## Design

A grant carries the pool's measured curve, and a gateway charges each prompt by it. A home's lost hits are priced at the middle of the
request's own prompt, and those that it displaces at the middle of the size-biased mean prompt.

## Result

The capacity needed neither change. Before them, `rated` on 40+60 with that curve was 99.99% good at 89% of its ceiling, and 99.11% at
97% (seed 1, 5 minutes after 20, 300 ms report delay, 10% jitter). The run was not repeated afterwards.

## Eviction still ignores the curve

A holder of a stripe knows its position, but not its chain's length. Keeping later blocks longer would therefore evict the head of a
document first. The planner predicts and books the missing blocks as a prompt's last, so it would overestimate each such request
several times, and must first price a hole by its position. On `rated`, about 0.25% of the follow-ups return after the SSDs' retention, so
only workloads such as `returning` can gain.
