# A fleet of three moves its spare worker after a burst has ended

**Found by** an independent tester (a model) of the last fixes, with `refill-spare-moves-after-burst.py`. It is a regression from
[the fix for seed 6107516](three-workers-keep-misplaced-spare.md); bf89039 and 0.3.0 pass.

**How it showed.** With `--workers 3` at light load, a prefill burst of 190% of one worker lasts 12 s. From 3 s later, 6 requests/s need both decode
workers. One of them began to switch about 2 s after the burst, and 41 and 42 of the 270 later requests got `decode_overload` (the tester's runs).

**Cause.** `is_spare_misplaced` skips the 30 s hold, and read only averages, which outlast a burst. That of the refusals loses 2% each second.

**Tried and failed.** Requiring a refusal in the last observation, which covers one second. Seed 6107516 passed, but the script still had 42 refusals.
A burst can end at any time after the decision, so no such condition is safe.

**Fix.** The rule is removed, and a fleet of three keeps its spare worker for 30 s, as in 0.3.0.

**Test.** `a_fleet_of_three_keeps_its_spare_through_a_short_burst`.

**Cost.** Seed 6107516 fails again, and the rule's gain is lost (0.6 points of good share on three workers).
