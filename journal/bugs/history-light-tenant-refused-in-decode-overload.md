# A light tenant was refused while another filled the decode memory

Found by an independent tester (a model) of the clients' history. Script: `other-promises/history-light-tenant-refused-in-decode-overload.py`.

**Symptom.** A tenant with under 2% of the capacity had 56 of 128 requests refused.

**Cause.** Shedding admitted enough of the heavy tenant to fill the memory, and the feasibility check refused whichever
request then found no room.

**Fix.** Demand over its share leaves a reserve for the tenants and better priorities within theirs: five standard
deviations of their memory and an allowance for gaps, at most 10% of the pool. The script now has 0 of 128 refused, and
534 heavy requests admitted (517 in the tester's run). A tenant with no recent request has no reserve, so its first
requests can be refused until running answers end.

**Test.** `decode_overload_leaves_memory_to_a_light_tenant_and_to_a_better_priority`: 49% refused without the reserve.

**Cost.** Good requests in the simulator, 0.3.0 and then all admission fixes, one run each: `decode-bound` at load 3
with tenants of 90% and 10%, 49.9% and 47.3%; with one tenant, 46.0% and 46.2%; `random` seed 5042 at load 0.9, 98.1%
and 97.6%. `rated` has 100% and 100% at load 1, 86.8% and 87.2% at 1.5, and 46.6% and 48.8% at 3.
