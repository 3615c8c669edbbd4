# A stalled pool client kept its DRAM for 29 s

**Found by** an independent tester (a model) in the area of the pool. Script:
`security/pool-stalled-client-holds-dram.py`.

**Symptom.** After SIGSTOP during a put or get of 256 MiB, the bytes stayed pinned for 29 s.

**Cause.** The only deadline was 2 s plus the whole value's time at 10 MB/s.

**Fix.** A read, a write or a wait for a confirmation also fails when its socket has not woken it for 2 s
(`driver/stall.rs`). The bytes are now free after 2.2 s. A first version timed the whole get, which would have counted a
wait for the emulated link as the client's stall.

**Tests.** `a_client_that_stalls_within_a_large_value_loses_its_dram`, which fails on 0.3.0. The script and its control
exit 0.

**Cost.** One timer for each socket operation that has to wait.
