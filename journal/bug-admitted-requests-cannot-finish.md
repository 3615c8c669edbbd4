# Some admitted requests cannot finish (K20, open)

Found by the project's simulation, and confirmed by an independent tester (a model).

**Symptom.** `--workload random --seed 5042` fails 3 of 23,696 admitted requests at load 0.9 (5 in 0.3.0), and 16 of
36,372 at load 2 (16). Seed 5152 at load 0.9 fails none, but 10.8% of the admitted requests are late (10.3%). These were
not traced. The runs on shaped links were not repeated.

**Credit.** A gateway must decide within 30 ms, and cannot tell by then whether its schedulers are dead or stalled.
Without credit, every short stall would refuse requests. `a_request_is_not_admitted_when_every_scheduler_has_just_died`
is expected to fail.

**Short runs.** Two tests in `tests/simulate.rs` are expected to fail. In the first 300 s of seed 5042 at load 2, 6 admitted
requests exceed their deadline. Seed 5152's full run reads its SSDs at 91% of their rate. On 6+4 workers with 128 GB of DRAM
and 24 requests/s (load 2.3), they reach that within 150 s, and 13.8% of the admitted requests are late. At 30 requests/s
12.3% are late, and none with SSDs that are ten times as fast.
