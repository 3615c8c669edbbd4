# Two small fleets recover slowly (fault seeds 7300926 and 7301187, open)

**Found by** the simulator, in fault seeds 7300000..7301500 on bf89039. No fix was tried.

| Seed | Completed after healing | Without faults | Expected failure |
| --- | --- | --- | --- |
| 7300926: 1+2 fixed workers, `tight-deadlines` at load 2 | 24 of 31 | 31 | `a_small_fixed_fleet_recovers_from_faults_in_overload` |
| 7301187: four elastic workers, `local-cache` | 41 of 63 | 52 | `a_small_elastic_fleet_recovers_under_a_baseline` |

The other requests after healing were refused, and none failed.

**Cost.** None.

**Decision traces.** In both, new requests alone exceed the one prefill worker that is available, and the backlog of interrupted answers takes
none of it in the healed phase. In 7300926, a deletion has emptied the cache, so the last 8 s of arrivals need about 14 s of prefill. Only
refusing long prompts sooner could raise the count. In 7301187, a decode worker leaves its pool at 13 s, and is in neither pool for the
remaining 19 s, which looks like a role switch that waits for its answers.

**A third seed.** Of the fresh seeds 9500000..9510000, 9,998 passed. 9503662 exceeded 60 s on a busy machine, and passes alone. 9505044 fails, on
bf89039 too: 60 of 88 requests complete after healing. A partition leaves one prefill worker among eight elastic ones. Three decode workers then leave
their pool, and none joins the other before the run ends; `roles.migrate_after` is 60 s. No fix was tried.
`an_elastic_fleet_regains_its_prefill_workers_after_a_partition` is expected to fail.
