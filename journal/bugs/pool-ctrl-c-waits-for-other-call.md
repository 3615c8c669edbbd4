# A call waited for another thread's call

Found by an independent tester (a model) of the pool clients. Script:
`crashes-and-hangs/pool-ctrl-c-waits-for-other-call.py`.

KeyboardInterrupt came 7.5 s after SIGINT, while 13 threads were idle.

**Cause.** A rayon thread that waits in a join runs other jobs on its own stack, here a whole other call.

**Fix.** No thread of the pool waits for another. The caller's thread coordinates a call of several values. A lookup or
a single value still runs whole on one thread.

**Rejected.** Blocking a thread of the pool without stealing would deadlock once all of them wait.

**Test.** `tests/engines/test_pool_client.py`: `test_a_call_does_not_wait_for_the_call_of_another_thread`.

**Cost.** A call of several values has one more handoff between threads. In three alternating runs on a
busy machine, the median get of 4 values of 4 KiB took 308 to 333 µs before and 292 to 432 µs after, and that of 64 values
of 1 MiB 8.1 to 8.5 ms before and 8.0 to 10.2 ms after.
