# Interrupted answers yield to new requests until their deadlines (K21, open)

Found by the project's fault simulation.

**Symptom.** Admitted requests that fail on seeds 700944, 703065 and 901313: 23, 17 and 59 in 0.3.0, and 34, 17 and 53
now.

**Cause.** `StalledBudget` limits a large backlog to 2% of a busy prefill pool.

**What failed.** Exempting an answer with under 10 s to spare lowered the failures to 3, 2 and 6, but the first two
seeds then failed their checks. The change was dropped.

**Test.** `interrupted_answer_near_its_deadline_goes_before_a_new_request` is expected to fail.
