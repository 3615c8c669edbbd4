# Later requests make an answer that is shorter than predicted fail with 504

**Found by** an independent tester (a model) of the last fixes, with `record-later-requests-fail-answer-within-predicted-length.py`. 0.3.0 has it too. The figures are the tester's.

**How it showed.** One prefill and one decode worker serve one tenant, without faults. An answer of 335 tokens (the fleet's mean is 383) has a 6.5 s timeout,
and neither `min_tokens` nor `ignore_eos`. Within about a second, 38 requests for 400 tokens with `ignore_eos` follow, on a cached document of 100,000 tokens. All 38 were admitted, and the answer got 504
after about 259 tokens, in 2 of 2 runs. Without them it completes in 4.0 s. This breaks B8 and B11.

**Cause** (from reading). `must_yield` covers only `AnswerLength::Certain`. A predicted length affects placement, but causes no refusal.

**Tried and undone.** Refusing for predicted lengths passed this scenario, with 27 of the later requests refused. But
[short timeouts then caused refusals of other requests](bug-admit-short-timeouts-refuse-other-requests.md).

**Status.** Open. No further fix was tried. Admission protects the length that `min_tokens` or `ignore_eos` guarantees.

**Test.** `a_deadline_protects_the_predicted_length_of_an_answer_that_may_end_early`, an expected failure.
