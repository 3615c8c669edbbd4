# One mechanism for a heap in huge pages

## Problem

The simulator and the scheduler each had a thread that kept heap memory resident. The scheduler's
prepared only chunks that it had allocated itself, from 128 MB on. So the first 128 MB had small
pages, and they hold what every decision reads: the workers' views, the bookings and the decision log.

## Decision

A command that wants huge pages restarts with mimalloc's whole heap eligible, as the simulator did,
and one thread populates the chunks that the allocator will use next.
