# A changed position gave new samples under one bill

**Found by** an independent tester (a model) of the changes to resumed streams, before their release. Script: the tester's `review-streams-changed-position-gives-free-samples.py`.

**Symptom.** On vLLM, 400 tokens in 10 samples were billed as 80.

**Cause.** A position of no tokens with another hash matches no lease. The choice then counted as not started, and was sampled again.

**Fix.** Only the initial position, which matches every lease, can count as not started.

**Test.** `test_a_position_with_another_hash_does_not_restart_its_choice`.

**Cost.** None.
