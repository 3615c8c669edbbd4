# The gateway's request state machine

The problem: P2 and P3 must hold whichever node fails, and a paused or half-partitioned peer looks
like a slow one. These were design choices, checked afterwards by scripted tests and seeded faults;
none was a measured contest.

| Question | Rejected | Chosen, and why |
| --- | --- | --- |
| When is a silent scheduler used again? | When a heartbeat arrives: heartbeats still pass a one-way partition, so every request would wait for the hedge | When it replies to a plan request. A connection loses nothing, so the reply comes as soon as the fault ends |
| When is a failed worker used again? | After a fixed time, which is too long for a pause and too short for a partition. A heartbeat probe, which was specified first and needed a new rule in the worker | The gateway resets the connection. The next handshake proves that the worker runs and that both directions work, and the reset makes the worker drop the old attempts |
| How is a partition towards a worker seen? | Silence alone: its tokens still arrive | A `ReserveReply` that is owed for the worker timeout |
| Is a worker that rejects a reservation excluded? | Altogether, which forces a recomputation of what it holds, under overload | Only as a participant (`busy_workers`) |
| A prefill worker is lost after it has finished | Migrate | Carry on: it is only a source, and the decode worker aborts if it still needs it |
| The gateway's own pause | Counting it as every worker's silence | A timer that fires 100 ms late restarts the silence clocks |
| Timers of 34,000 streams | Moving a heap entry for each token run | The run stores a later time, and the entry is set again when it fires |

A token run costs one hash lookup. The driver's context lives in the request, so the driver needs no
lookup of its own, and events borrow the tokens that the request keeps for migration.

A prompt that is too long to tokenize within the admission window is planned and reserved as random
keys of its estimated length, admitted, released, and planned again as a resumed request when its
keys are known. The capacity is not held in between, which keeps the worker protocol unchanged.

## Tight deadlines

An idle cluster refused deadlines with up to 100 ms to spare: a 600-token prompt that takes 21 ms was
refused at 72 ms, and one that takes 609 ms at 701 ms. Four allowances added up.

| Allowance | Was | Is |
| --- | --- | --- |
| Delivering the final error | A tenth of the timeout, 25 to 100 ms | 1% of it, with the same bounds |
| A decode step that is already running | 12 ms or more | None on an idle decode worker |
| Queued messages | 10 ms | None on an idle decode worker |
| Forwarding the last block | 12 ms | None on an idle decode worker |

The planner compared its prediction with the lesser of the TTFT budget and the deadline, and called
either miss `prefill_overload`. It now checks them apart. The 25 ms stay, because with less, errors
reached clients after the deadline, and P2 comes first.

## Drains

The simulator drained a gateway through a mode of the state machine that refused new requests, while
a real gateway serves through `gateway.drain_delay` and then closes its listener. The simulator now
does the latter, and the mode is gone, with the client's handling of a refusal that no gateway sent.

`chaos` ended a drain with SIGKILL after the fault's duration, so a hung drain passed. It now waits
for the exit. A gateway's streams can take a minute, so the wait ends without a verdict before the
node's next fault, which keeps each seed's schedule. On seed 21, 9 of 11 drains were judged.

## A request's fields

`Request` had 28 fields. They are now grouped by lifetime: `Admission` and `PromptState` are enums whose data exists only in
its state, `Attempt` has the live attempt, and `AttemptHistory` what earlier ones leave. `Phase` stays a plain enum, because a
placement and its participants span four phases. A simulation at load 2 had the same history digest before and after.
