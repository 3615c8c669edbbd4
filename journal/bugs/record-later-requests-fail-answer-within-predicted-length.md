# Later requests make an answer that is shorter than predicted fail with 504

**Found by** an independent tester (a model) of the last fixes, with `record-later-requests-fail-answer-within-predicted-length.py`. 0.3.0 has it too. The figures are the tester's.

**How it showed.** One prefill and one decode worker serve one tenant, without faults. An answer of 335 tokens (the fleet's mean is 383) has a 6.5 s timeout,
and neither `min_tokens` nor `ignore_eos`. Within about a second, 38 requests for 400 tokens with `ignore_eos` follow, on a cached document of 100,000 tokens. All 38 were admitted, and the answer got 504
after about 259 tokens, in 2 of 2 runs. Without them it completes in 4.0 s. This breaks B8 and B11.

**Cause** (from reading). `must_yield` covers only `AnswerLength::Certain`. A predicted length affects placement, but causes no refusal.

**Tried and undone.** Refusing for predicted lengths passed this scenario, with 27 of the later requests refused. But
[short timeouts then caused refusals of other requests](admit-short-timeouts-refuse-other-requests.md).

A second attempt refused for predicted lengths only above a share of the worker's capacity. No share passed both scripts, in one run each:

| Share | This script | The short timeouts' script |
| --- | --- | --- |
| 20% | Passes, with 27 refusals | 14 of 120 readers refused |
| 30% | Passes, with 26 refusals | 7 of 120 refused |
| 40%, 50% | 504 | Passes |

The two planner tests show the conflict: at a 7 s deadline they have the same input, and require at most 20 and at least 38 admissions.
Output lengths that are learned for each kind of client might separate the cases, and were not built.

**Status.** Open. Admission protects the length that `min_tokens` or `ignore_eos` guarantees.

**Test.** `a_deadline_protects_the_predicted_length_of_an_answer_that_may_end_early`, an expected failure.

**Cost.** None: both attempts were undone.
