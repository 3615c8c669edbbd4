# An early resumption lost a stream with several choices

**Found by** an independent tester (a model) of clients' histories under faults. Script: the tester's `history-early-resumption-loses-choices.py`.

**Symptom.** A resumption before every choice had started got `stream_lost`, and the first connection `stream_superseded`.

**Cause.** A choice has no lease before its prefill ends, and the other choices were attached before that was known.

**Fix.** A choice of which the client has no token is admitted again. Nothing is attached before that admission. The script and its control exit 0.

**Test.** `test_a_choice_without_a_token_needs_no_lease`, which fails on 0.5.0.

**Cost.** Such a resumption can be refused. The leases then stay.
