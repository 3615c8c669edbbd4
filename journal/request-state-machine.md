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
