# Seeded fault runs

The problem: a run that keeps P1 to P4 by refusing everything forever is safe and useless, so each
seed needs a test of recovery. That test found more bugs than the safety checks did.

## What counts as recovery

| Criterion for arrivals from 10 s after the last fault | Result |
| --- | --- |
| None fails and 70% complete | `least-loaded` missed it in about 7% of all seeds. It fails 227 requests in 32 s with no fault at all (3+3 workers, load 2, 25 GB of DRAM), because it admits more than fits. The criterion was wrong for a policy without admission control, which now only has to complete some requests |
| The same for the other policies | 9 seeds in about 9,000 only refused too much. The guess was that tiny fleets with tiny caches were simply overloaded |
| Below 70%, compare with the same scenario without faults | The guess was wrong: where a seed still fell short, its control run completed every request. The scheduler had a bug (below). The comparison stays, because it is what tells the two cases apart |

Both changes followed a failure and made the test weaker. A model that did not write them found
that `least-loaded` could pass with one completed request, and that nothing replaced the dropped
conditions. The present rule (`crates/sim/src/recovery.rs`) is the first one for every policy, with
80% for 70%. A miss must be shown to be overload, by the control run and by a run of the same faults
at load 0.15 with ten times the DRAM, which has to meet the rule with no exception.

The first version required 80% of the control run from every policy. Seed 41 (`least-loaded`, load 2,
30 s deadlines) missed it with 43 completed against 56. Its queue is at the deadline with or without
faults. A command-line copy of the scenario at eight latencies from 200 to 550 us completed 46 to 61
of the last 68 arrivals with the faults and 46 to 51 without, so the faults cost nothing and one
control run is too noisy for that ratio. It is 50% for that policy. A model that did not write
the change confirmed that the light-load run alone is a sufficient replacement there.

With this rule, the unused seeds 20000..24000 found the last two bugs below. After their fixes,
24000..28000, 100000..110000 and 200000..210000 passed, each on its first run.

## Bugs found

| Symptom | Cause |
| --- | --- |
| 13% of seeds never became idle | With an SSD smaller than DRAM, demotion evicted the SSD copy of a block that was still in DRAM, which made it dirty again |
| A request failed five times in 70 ms with no fault active | In a wait cycle between two split prefills, the worker answered `Missing` to every reader, the decode worker included. The gateway also spent all its attempts without a backoff |
| Over 10 million events in one network hop, in 1 seed of 10,000 | In a wait cycle, each changed hop count sent a `Pending` on every related stream, and each of those changed more counts |
| A request failed on a worker with a damaged disk | A damaged block was reported as missing although the worker was about to recompute it; each retry found the next one |
| An idle fleet refused half its requests long after healing | The scheduler predicted 20 to 104 s to the first token: its link and SSD backlogs grew with each booking, and no report lowered them |
| A worker looped forever, in more than 1 seed of 1,000 | Priority inheritance between tasks that share blocks, against the deferral of a prefill that would delay accepted work. The sweep itself hung without a word, so each seed now has a timeout |
| A request failed with `retries_exhausted` 20 s after healing, in 1 seed of 3,000 (21478) | `mooncake` reserves no DRAM, and four workers aborted a 201,000-token prompt while other prefills pinned theirs. The five starts and their backoffs took 1.1 s. Eight starts span 6.3 s |
| A small fleet stayed overloaded after restarts had emptied its caches, in 1 seed of 4,000 (21984) | Its small SSDs only duplicated DRAM; see [demotion-headroom.md](demotion-headroom.md). The first verdict, plain overload that no fix could help, was wrong |

## Checking P4 from outside

A worker counts its own pin violations, which shows nothing if the pin was never taken. So the
simulated driver keeps replies in the holder while their reader is paused or cut off, and checks
that the store still has those blocks when they finally leave. The planted bug for P4 confirms the
flush early, as a lease that ran out would. All four planted bugs are in the simulator's drivers, so
the production crates contain no switch for them.

## Frozen scenarios

A test that names a seed loses its meaning when the generator draws anything new. The 28 scenarios that tests named are now data,
in `crates/sim/tests/frozen_scenarios`. Each was compared with its seed's scenario, field by field, when it was written.

A fixed scenario does not fix the history. Unrelated changes of the nodes made three of the seven known failures pass, with no
fix. So each was run with 16 latencies, 1 us apart:

| Seed | 6107516 | 7300926 | 9320012 | 8119152 | 8118821 | 12107892 | 15103569 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Failures in 16 | 16 | 16 | 16 | 7 | 2 | 1 | 0 |

The first four are systematic, and are the ones to debug. Each seed that still fails has its own expected failure, over 1 to 12 histories.
Matching only the kind of failure would accept a collapse. So every history must keep the promises, fail in no other way, and complete
a minimum count of requests, which is 5 to 9% below the lowest one measured.

## Detailed rules at 6cdf2c10

A small fleet can miss that through overload alone. So a run of `--seeds` or `--faults` also passes if all of these hold:

- None of those requests failed, unless the policy is `least-loaded`, which has no admission control.
- At least 80% as many completed as without the faults. The limit is 50% for `least-loaded`, whose count is noisy in overload.
- The cluster recovers from the same faults at load 0.15 with ten times the DRAM.

| Kind | In `chaos` |
| --- | --- |
| `kill` | SIGKILL, and a restart after the duration |
| `kill-old-disk`, `kill-empty-disk`, `kill-damaged-disk` | The same, with an earlier copy of the data directory, an empty one, or overwritten and truncated files. They apply to workers and, unlike in the simulator, to schedulers. |
| `power-loss` | SIGKILL, while its connections to other nodes stay open and silent |
| `pause` | SIGSTOP, then SIGCONT |
| `drain` | SIGTERM, and a restart once the duration has passed and the node has exited. It gets SIGKILL if its next fault, or the last 25 s of the run, would come first. |
| `partition`, `partition-inbound`, `partition-outbound` | Bytes between nodes are held until healing |
| `reset` | Its connections to other nodes are closed |
| `corrupt` | Bits flip in what it sends to other workers |
| `lose-drive` | With `hardware.ssd_count` above 1: a directory is moved away, and back for a restart |
| `full-disk`, `damage-disk` | Writes fail, or files are overwritten, under the running worker |
| `partition-workers`, `unreachable` | Bytes to and from other workers are held; or new connections to it are closed |
| `slow-link`, `packet-loss` | Its bytes are paced, or delayed as retransmissions would be |
| `slow-disk` | Its disk threads are stopped with `ptrace` for all but that share of the time |
| `stalls` | SIGSTOP and SIGCONT, repeated |
