# Two fleets keep refusing requests after overload and faults (fault seeds 8118821 and 8119152, open)

**Found by** the simulator. Seeds 8100000..8110000 all passed on deada96. Of 8110000..8120000, on a later build, these two failed.

| Seed | Completed after healing | Without faults | Expected failure |
| --- | --- | --- | --- |
| 8118821: eight elastic workers, `rated` at load 2 | 61 of 82 | 82 | `an_elastic_fleet_recovers_from_deletions_in_overload` |
| 8119152: 2+2 fixed workers, `tight-deadlines` at load 2 | 30 of 51 | 44 | `a_fleet_of_four_fixed_workers_recovers_with_tight_deadlines` |

The other requests after healing were refused, and none failed.

**No regression.** Both pass on bf89039. 8118821 fails from 596046a, and 8119152 fails on e567158, passes on c3e78ee and fails again after 596046a.
But any change of timing decides the verdict. Each scenario was run 64 times, with 0 to 63 us added to the network latency:

| Seed | Build | Mean completed | Range | Failed runs |
| --- | --- | --- | --- | --- |
| 8118821 | bf89039 | 72.5 | 61 to 81 | 7 |
| 8118821 | 0f0e904 | 73.9 | 60 to 81 | 6 |
| 8119152 | bf89039 | 36.9 | 31 to 46 | 25 |
| 8119152 | 0f0e904 | 37.3 | 29 to 47 | 21 |

**Cause**, inferred from the counts of each second. The faults leave the cache cold, so prefill is overloaded even at load 0.4.

- 8118821 has three deletions at 10 s. From 21 to 25 s it admits 640,000 uncached tokens a second, where three prefill workers compute 480,000,
  and then 19 requests arrive in one second. It refuses nothing from 16 to 24 s, or after 29 s.
- 8119152 has no SSDs, and loses a prefill worker's cache. After healing it is offered about 500,000 tokens a second, and a tenth of the admitted ones are cached.
  Its two prefill workers compute 320,000.

No fix was tried, because the counts point to a lack of capacity and not to one decision.

**Cost.** None.
