# A flex prompt that did not fit blocked others, or starved

A known issue of 0.5.0. It blocked its tenant's later prompts and other tenants' that were over half as long. Shorter ones bypassed it, and kept the memory full.

**Cause.** A gateway could not tell whether flex sequences or other requests held the memory.

**Fix.** A refusal names the longest prompt that would fit if all flex sequences ended. If the head of the queue is within it, no later request bypasses
the head. Otherwise every prompt within it may, after 1 s, also of the same tenant. With a scheduler of 0.5.0, prompts of half the length do.

**Tests.** `crates/gateway/src/requests/tests/flex.rs`: `a_prompt_that_cannot_fit_blocks_no_prompt_that_can` and
`no_prompt_bypasses_one_that_waits_for_flex_sequences_to_end`. `crates/scheduler/src/planner/tests/flex.rs`:
`a_refusal_for_memory_names_the_longest_prompt_that_fits_without_flex_sequences`.

**Cost.** `benchmarks/flex_targets.py BINARY simulate --seeds 1 2`: `load-0.2` and `flex-weights` are unchanged. `load-0.9` reaches 98.8 and 96.8% of the ceiling, instead of 99.8 and 97.0%.

**Still open.** Another gateway's shorter prompts can starve it. The expected failure is `a_long_prompt_keeps_the_memory_that_frees_up_from_shorter_ones`.
