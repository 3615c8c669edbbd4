# A regenerated stream took late tokens of a cancelled attempt

**Found by** an independent tester (a model) of clients' histories under faults. Script: the tester's `history-regeneration-accepts-stale-tokens.py`.

**Symptom.** A stream with `n: 16` was resumed while one worker was paused and another's messages were late. It ended with `[DONE]`, but up to 7 choices
lacked their first tokens.

**Cause.** The choices that were found restarted at once. When another was not found, they were cancelled and generated again under the same request ids, so attempt
numbers repeated. The cancelled attempt's first token then counted as the answer's first. Its worker could likewise add tokens to the new attempt's lease.

**Fix.** Every submission of a choice gets a new id, and no choice is attached before all are looked up ([the design](../resumed-streams.md)). The script and its control exit 0.

**Test.** `test_no_choice_takes_a_late_token_of_an_earlier_attempt` has seeded rounds of both faults. With 10 rounds it failed on 0.5.0 in 3 of 4 runs, and it now has 14.
`no_resumed_choice_takes_a_late_token_of_an_earlier_attempt` shows it with [`kvfleet chaos`](../history-checks.md).

**Cost.** None measured.
