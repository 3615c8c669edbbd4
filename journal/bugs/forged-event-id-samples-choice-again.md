# A forged event id gave a second sample under one bill

**Found** in a model's review of the fix to [early resumptions](history-early-resumption-loses-choices.md).

**Symptom.** A client read a sampled stream with `n: 8` from two vLLM decode workers. While one was paused, it resumed with an id that claimed no
token. In two rounds, 4 and 7 of the choices came with other tokens, under the same `answer_id`. A third round got 502.

**Cause.** A choice without a lease, of which the client has no token, counts as one that has not started.

**Fix.** A choice of a stream without `seed` gets one from its stream key, which a resumption must have to find the other choices. So it repeats its
sample. In three rounds with SmolLM2-135M on CPUs, 0 of 8 choices of 32 tokens changed, and all 8 differed from each other.

**Rejected.** Telling the other choices' workers that a choice has started would allow a refusal. But an honest client that has lost the later chunks sends
the same id, and `test_a_choice_without_a_token_needs_no_lease` requires that it is served. A bill for both samples would overcharge that client.

**Test.** `a_choice_without_a_seed_is_sampled_alike_by_each_request_of_its_stream`.

**Cost.** Seeded requests get no drafts, so a sampled stream with `n` above 1 loses speculative decoding. The effect on speed was not measured.

**What remains.** The choice is still generated again, so `test_an_early_position_does_not_restart_a_choice_that_has_lost_its_lease` is still expected
to fail. It can differ after nearly tied tokens, which depend on the batch; no GPU was tried. A gateway of 0.5.0 sets no seed.
