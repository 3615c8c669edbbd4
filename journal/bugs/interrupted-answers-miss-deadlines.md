# Interrupted answers yield to new requests until their deadlines (K21, partly fixed)

Found by the project's fault simulation.

**Symptom.** Admitted requests that fail on seeds 700944, 703065 and 901313: 23, 17 and 59 in 0.3.0, and 34, 17 and 53
now.

**Cause.** `StalledBudget` limits a large backlog to 2% of a busy prefill pool.

**What failed.** Exempting an answer with under 10 s to spare lowered the failures to 3, 2 and 6, but the first two
seeds then failed their checks. The change was dropped.

So did exemptions that ended when a new request was refused, or that kept the limit of 55%: they stretch the backlog into
the time in which the cluster must have recovered. An exemption without any limit left the fewest failures, but seed 8820368
then missed its recovery check.

**Fix.** An answer with under 15 first-token targets to spare is exempt from the bucket at once, for four targets.

| Seed | Failed before | After |
| --- | --- | --- |
| 700944 | 40 | 6 |
| 901313 | 84 | 15 |
| 8820368 | 52 | 22 |

**Cost.** More new requests are refused in the first 8 s after a fault.

**What remains.** A backlog of over 8 s of the whole prefill pool still yields afterwards. The pool cannot both finish it and
serve new requests again within 10 s. The baselines did finish such a backlog first, and missed the recovery check for it
(`baselines-queue-whole-backlog.md`).

**Tests.** `interrupted_answer_near_its_deadline_goes_before_a_new_request` fails without the fix.
`a_large_backlog_of_interrupted_answers_goes_before_new_requests` is expected to fail.
