# Two small fleets recover slowly (fault seeds 7300926 and 7301187, open)

**Found by** the simulator, in fault seeds 7300000..7301500 on bf89039. Neither is traced, and no fix was tried.

| Seed | Completed after healing | Without faults | Expected failure |
| --- | --- | --- | --- |
| 7300926: 1+2 fixed workers, `tight-deadlines` at load 2 | 24 of 31 | 31 | `a_small_fixed_fleet_recovers_from_faults_in_overload` |
| 7301187: four elastic workers, `local-cache` | 41 of 63 | 52 | `a_small_elastic_fleet_recovers_under_a_baseline` |

The other requests after healing were refused, and none failed.

**Cost.** None.
