# With several deployments, `n` above 1 is refused late (open)

**Found by** an independent tester (a model) of the last fixes, and by the history checker in seeds 41025, 42003 and 42011, at a gateway that was cut off.

**Symptom.** No scheduler answers for over 400 ms. A request with `n: 2` gets `gateway_overload` after 0.4 to 2.7 s, although P3 promises 50 ms.

**Cause,** by reading. The first choice's admission on credit now waits for its version. `submit_choices` then opens the others with the old arrival
time, which is past their cutoff. Before that change nearly all these requests failed with 502.

**Status.** No fix was tried, and there is no test. The others should be opened as admitted, after a check of the first one's failure.
