# Shipped checks passed when promises were broken

Found by a review (a model) of the checkers' code and history (K26 to K29, K31, K32). They have no script.

| Gap | Repair | Planted fault |
| --- | --- | --- |
| K26: no command failed on P5 | `bench` fails if a run within P5's scope misses it | `over_one_percent_of_refusals_breaks_p5_only_within_its_scope` |
| K27: any fault of a gateway excused whole attempts, and their resumes | `stalls` excuses only the stops. `drain` excuses only a SIGKILL, and attempts that began during it and got no response. A resume that had 50 ms needs its gateway's outcome | `a_gateway_is_excused_only_while_it_cannot_run`, `a_healthy_gateway_owes_a_resumed_attempt_its_outcome` |
| K28: two tests ignored a kind that covered three violations | Each has its own kind, so only the timing is ignored | `late_decisions_and_work_for_refused_requests_break_p3` |
| K29: a worker's exit erased its P4 count | `chaos` reads it before a kill and during a drain | `a_count_above_zero_fails_the_check` |
| K29: no fault touched a scheduler's disk | Seeded runs include old, empty and damaged ones, so each seed has another schedule than before | |
| K29: CI ran `chaos` at load 0.5 | It runs the documented 0.8 | |
| K31: the test client retried every refusal | It retries only the three codes that a lack of CPU time causes | |

K32, first limit: the old crash test bounded, at 250 ms, the time from the fault to the first token of requests that
were still in prefill. A prefill takes 375 ms without any fault, so that test was wrong, as a model that did not write
the change has confirmed. Its replacement left those requests unchecked; it now holds each to the 2 s target. For the
second limit, `seeded-faults.md` records the independent confirmation.
