# Some admitted requests cannot finish (K20, open)

Found by the project's simulation, and confirmed by an independent tester (a model).

**Symptom.** `--workload random --seed 5042` fails 3 of 23,696 admitted requests at load 0.9 (5 in 0.3.0), and 16 of
36,372 at load 2 (16). Seed 5152 at load 0.9 fails none, but 10.8% of the admitted requests are late (10.3%). These were
not traced, and have no test. The runs on shaped links were not repeated.

**Credit.** A gateway must decide within 30 ms, and cannot tell by then whether its schedulers are dead or stalled.
Without credit, every short stall would refuse requests. `a_request_is_not_admitted_when_every_scheduler_has_just_died`
is expected to fail.
