# A fleet with one prefill worker recovers slowly (fault seed 7300926, open)

**Found by** the simulator, in fault seeds 7300000..7301500 on bf89039. The fleet has 1+2 fixed workers, and runs `tight-deadlines` at load 2,
then 0.4. After healing, 24 of 31 requests complete, where the check needs 25. The others are refused, and none fails. Without faults all 31 complete.

Seeds 7301187 and 9505044 had [another cause](role-switch-waits-while-prefill-refuses.md), which is fixed. 9505044 was the one failure in
9500000..9510000, apart from 9503662, which exceeded 60 s on a busy machine and passes alone.

**Cause.** The faults include a deletion, and the fleet serves almost nothing until 14.8 s. Interrupted answers with near deadlines then take
most of the prefill worker until 22.8 s. So nearly every follow-up of the healed phase is uncached, and its 7.5 s of arrivals need about 1.5 times
the prefill that exists. The backlog gets none of it. Each of the seven refused requests had a predicted first token of 2.04 to 2.43 s, against a
target of 2 s. The run without faults has a warm cache. Only refusing a long prompt that meets its target, to admit several later ones, raises the count.

**Tried and failed.** Each change also ran on the 132 seeds of 8300000..8305000 with the `kvfleet` policy, load 2, at least 10 faults and at
most two prefill workers.

| Change | 7300926, of 31 | 132 seeds: not completed after healing | Completed | Good |
| --- | --- | --- | --- | --- |
| None | 24 | 128 | 29,486 | 23,010 |
| A new scheduler averages demand over the first-token target plus half its age | 21 | 132 | 28,029 | 22,728 |
| The same, and the pressure includes the request's own compute | 23 | 112 | 29,061 | 23,301 |
| In overload, a prompt that needs over 1 s of the pool is refused behind a queue of 0.5 s | 25 | 132 | 29,520 | 23,034 |
| The same, only if its length has its share of admissions | 24 | Not run | | |
| Every interrupted answer gets an extended budget | 24 | Not run | | |

The first change came from the trace: the restarted scheduler's demand rates are zero for 12 s, so it sheds nothing. Shedding sooner completes fewer
requests. The third change passes the seed by one request, but does not help similar seeds, and takes away the share that
[admission](../../docs/internals/scheduling.md#admission) promises to each length. It was dropped.

**Test.** `a_small_fixed_fleet_recovers_from_faults_in_overload` is expected to fail, with exactly these counts.

**Cost.** None.
