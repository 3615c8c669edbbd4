# A rollback to 0.5.0 loses waiting background responses

**Open.** No fix was built, for lack of time.

**Found by** an independent tester (a model), area: review of the fixes for interrupted saves. Script: `review-saves-rollback-loses-waiting-responses.py`.

**Symptom.** Six flex background responses waited at the first of two gateways. Each gateway in turn got SIGTERM and was started as 0.5.0, as the changelog said.
All six failed at their deadline on an idle cluster, and their prompts stayed, in every run. With 10 s between the gateways, all completed.

**Cause.** The second gateway acknowledges the handover at once (`observe_heartbeats`), but takes the responses only after 2.5 s without a heartbeat, a listing and a
recovery pass. `recover_orphans_periodically` returns once its own drain has begun, and the drain does not count those entries. From reading the code, a draining
gateway acknowledges handovers too, so two that drain together can acknowledge each other.

**Proposed fix.** Record the acknowledged owners. While one of them has entries and this gateway has no successor, continue the recovery and the drain. After SIGTERM,
acknowledge only with a successor, or if no gateway of 0.5.0 runs; otherwise a shutdown of the whole cluster would wait for the deadlines.

**Workaround.** The changelog's procedure now waits for the entries in `owners/` before it stops the last upgraded gateway. With that step and the real 0.5.0,
the script's six responses completed and left no prompt, in 3 of 3 runs.

**Test.** `test_the_last_upgraded_gateway_takes_the_responses_of_a_handover_before_it_exits` is the expected failure. Its bucket rejects the second gateway's probes until
that one drains, so no recovery can precede the drain.
