# A new prompt with `n` above 1 was billed as partly cached

The history checker found it in seed 41014, as a hit without a producer. A prefill worker was killed 0.2 s into a new prompt of 120,317 tokens with
`n: 3`, and the usage had 37,376 cached tokens.

**Cause,** by reading. A response reports the least count of its choices, which assumes that one of them computed everything. After a fault one
choice counts the part that its worker had reached, and another computes the rest.

**Fix.** With several choices, the whole of an abandoned segment counts as computed.

**Test.** `blocks_that_another_choice_may_have_computed_are_not_cached`.

**Cost.** If another request computes that rest first, it is billed as uncached: `a_hit_after_an_abandoned_prefill_counts_with_several_choices` is an
expected failure. An exact count needs the union of all choices' ranges.
