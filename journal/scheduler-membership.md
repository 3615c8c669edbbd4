# Membership, silence and readiness in the scheduler

These choices came from reasoning about faults, except where a figure is given. Each has a test in
`crates/scheduler/tests/machine.rs`.

## Silence is measured in the scheduler's running time

A scheduler that was paused for a second finds, by the clock, that every worker has been silent for
a second, while their reports wait in its sockets. Its tick therefore adds at most 50 ms to the time
against which silence counts. A separate pause detector would need a threshold and a grace period.

The same mistake appeared under overload. With 10,000 workers and more requests than it could plan,
the scheduler read each worker less often than `worker_timeout`: 92,668 suspensions in 8 s, each of
which started repair work and lowered the capacity that it saw. Now silence counts 8 times slower
while the driver's input has not run dry for 50 ms. That left 10,644 suspensions in a run that was
further overloaded, so it delays the effect and does not remove it. Stopping the clock altogether
would hide dead workers for as long as the overload lasts.

## Suspension is local, removal is announced

A scheduler cannot tell a dead worker from its own partition. It stops planning with a silent worker
after 400 ms, but keeps its index entries and tells gateways nothing for 30 s, and gateways keep a
worker while any scheduler lists it. The heartbeat carries the number of active workers, by which a
gateway sees at once that a replica reaches only part of the fleet.

A disconnect discards the worker's entries at once: the next connection sends all of them again.

## Readiness

A starting scheduler cannot know how many workers exist. It is ready once no new one has joined for
150 ms, or 2 s after the first. Its index is complete when 98% of the active workers have sent their
snapshots, and stays so down to 60%. With one threshold, gateways would change replicas whenever a
few workers restarted.

## Snapshots are paced by the scheduler

Workers first sent 8,192 blocks with every report: 7 million events a second from 1,000 workers,
against about 0.5 million that the index then applied. The backlog took over 800 MB, and live events
waited behind it. Now a worker sends a slice only for a credit, which it gets while its own queue in
the scheduler is empty. Queues are served round-robin, and a report with more than 16 events is never
applied inline, so loads stay fresh during a resync.
