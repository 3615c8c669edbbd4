# Three elastic workers kept their spare one in the idle pool (fault seed 6107516, fixed)

**Status.** The fix below and its unit test were removed, because [it caused refusals without any fault](refill-spare-moves-after-burst.md).
[A simpler controller](../elastic-roles.md#a-simpler-controller) then fixed the seed.

**Found by** the simulator (`seeds-that-still-fail.md`). 0.3.0 has it too.

**How it showed.** 37 of 47 requests completed after healing. The others got `prefill_overload`.

**Cause.** The prefill worker lost its disk, and the refill took a decode worker of 0.7 times the speed, which had just restarted and so had no measured speed.
That worker alone had to repeat the interrupted prompts and compute the uncached follow-ups. The controller asked for a second one, but a pool keeps its
last spare worker for 30 s. That rule avoids a pool of one, which a fleet of three has either way. In a longer run the refusals lasted into the sixth ten-second interval.
At full speed, 40 of 47 complete.

**Fix.** With one worker in one pool and two in the other, the spare one moves after the hold time if requests are refused and the one is measured
to be busier than the two together. 44 of 47 now complete.

**Tried and dropped.** Giving a new worker to a saturated pool while there is no estimate passed the seed (46 of 47), but needs a worker that joins at that moment.
Giving it to the refilled pool changed nothing.

**Tests.** `a_fleet_of_three_elastic_workers_recovers_from_overlapping_faults`,
`a_fleet_of_three_moves_its_spare_early_only_if_the_measured_load_confirms_the_estimate`.

**Cost.** A short overload can cause a switch that the longer hold avoided. With `--workers 3`, the mean good share of 78 simulations rose from 87.3% to 87.9%.
`rated`, `bursty` and `shared-documents` did not change at loads 0.5 to 2. Eleven of 12 `shifting-mix` runs gained, by up to 8 points.
The largest loss was 1.3 points, in one of 30 `random` workloads. That build also had the fix for cancelled answers.
