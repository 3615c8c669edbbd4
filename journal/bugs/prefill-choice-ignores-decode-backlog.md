# The choice of a prefill worker ignored its decode worker's backlog

**Found by.** Fault seed 110, once a change in the workers had altered its history.

**Symptom.** 18 of 29 requests completed after healing. Cold prompts were refused beside two idle prefill workers and an
idle decode worker of one zone.

**Cause.** A long handoff over a zone's link had booked the other zone's decode worker for 6 s. That zone's prefill
worker still looked cheapest, because the estimate of its destination omitted the backlog. The decode worker was then
chosen with it, so the plan crossed the link, was late, and was refused.

**Fix.** The estimate prices the wait for that backlog. Of 240 other arrival seeds of the scenario, 9 missed the
recovery check before the workers' change, 6 after it, and 5 with this fix. So the workers' change did not cause it, and
other causes remain (K51).

**Test.** `crates/sim/tests/topology_seeds.rs`: `five_workers_in_two_zones_recover_from_a_role_switch`, unchanged. It
fails without the fix.

**Cost.** One comparison for each destination, in fleets with domains.
