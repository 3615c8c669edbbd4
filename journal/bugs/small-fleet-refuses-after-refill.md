# A small fleet keeps refusing requests after a refill in overload (fault seed 9320012, open)

**Found by** the simulator: one of seeds 9320000..9320500. Seeds 9310000..9312000 all passed.

**Symptom.** Two fixed and two elastic workers run `tight-deadlines` at load 2, with 21 faults. After healing, 34 of 68 requests complete,
against 67 without faults. The others are refused, and none fails.

It does not depend on timing. With 0 to 63 us added to the network latency, all 64 runs fail on both bf89039 and 0f0e904, with means of
36.9 and 37.5 completed requests. One run of the seed on 0.3.0 passes, with 88% good.

**Cause.** Not found. A refill leaves 3+1 workers, and the role manager later proposes to move one back. Interrupted answers stall for up to 23 s,
so they still resume after the faults have ended. No fix was tried, for lack of time.

**Test.** `a_small_fleet_recovers_from_a_refill_with_tight_deadlines` is expected to fail.

**Cost.** None.
