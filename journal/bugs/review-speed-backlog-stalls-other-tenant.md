# One tenant's backlog stalled another tenant's interrupted answers

- **Found by:** an independent tester (a model), reviewing the speed work. No release had it.
- **Symptom:** after all workers restarted, a tenant's 30 small streams stalled for up to 52 s behind another tenant's 1,200 deferred answers. Before [pacing](../resumption-pacing.md) it was 4 s.
- **Script:** `review-speed-backlog-stalls-other-tenant.py`
- **Cause:** a refused answer waited behind every other refused one of its deployment, at 50 turns a second.
- **Fix:** the turns of refused answers rotate among the tenants. The script's longest stall was then 3.5 s, in one run.
- **Test:** `the_deferred_backlog_of_one_tenant_does_not_delay_another_tenant`
- **Cost:** a tenant whose answers are always deferred takes an equal share of the turns. Within one tenant, a small answer has only the turns of the shortest prompt.
