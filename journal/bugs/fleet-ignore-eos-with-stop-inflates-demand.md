# With `ignore_eos`, answers that ended at a stop string counted as `max_tokens`

Found by an independent tester (a model), area: fleet. Script: `fleet-ignore-eos-with-stop-inflates-demand.py`.

**Symptom.** With the load of `core-stop-strings-inflate-decode-demand.md` and `ignore_eos`, the fleet stayed at 2+4 workers,
asked for 21 decode workers, and refused 8% of the requests.

**Cause.** Schedulers and workers took `ignore_eos` to fix the answer's length.

**Fix.** If a request has a stop string or stop token, its plan request and the worker's report omit `ignore_eos`, and the worker
does not require time for `max_tokens`. The engine still gets it.

**Cost.** A reservation has the new field `has_stop_condition`, which a worker of 0.3.0 skips. An answer whose stop string never
matches is predicted from the learned lengths.

**Test.** `a_stop_condition_makes_the_planned_length_uncertain_despite_ignore_eos`.
