# Regenerated choices got a new deadline

**Found by** an independent tester (a model) of clients' histories under faults. Script: the tester's `history-regenerated-choices-outlive-deadline.py`.

**Symptom.** A stream with `n: 2` and a deadline of 8 s ended after 11.4 s.

**Cause.** The choices were submitted with the remaining time, but started by the caller with the repeated request's whole timeout.

**Fix.** The resumption starts them itself, with the time with which it submitted them. The script and its control exit 0.

**Test.** `test_regenerated_choices_keep_their_deadline`, which fails on 0.5.0.

**Cost.** None.
