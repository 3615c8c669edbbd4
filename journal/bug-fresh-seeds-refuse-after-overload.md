# Two fleets keep refusing requests after overload and faults (fault seeds 8118821 and 8119152, open)

**Found by** the simulator. Seeds 8100000..8110000 all passed on deada96. Of 8110000..8120000, on a later build, these two failed.
Both pass on bf89039 and fail from a3bbecf at the latest, so they may be regressions. No fix was tried, for lack of time.

| Seed | Completed after healing | Without faults | Expected failure |
| --- | --- | --- | --- |
| 8118821: eight elastic workers, `rated` at load 2 | 61 of 82 | 82 | `an_elastic_fleet_recovers_from_deletions_in_overload` |
| 8119152: 2+2 fixed workers, `tight-deadlines` at load 2 | 30 of 51 | 44 | `a_fleet_of_four_fixed_workers_recovers_with_tight_deadlines` |

The other requests after healing were refused, and none failed.

**Cost.** None.
