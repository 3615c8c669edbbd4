# The refill of an empty prefill pool displaced running answers

**Found by** the model that fixed [the same fault of ordinary switches](core-role-switch-fails-running-answers.md), which exempted this case.

**How it showed.** Four elastic decode workers hold 124 sequences, three can hold 120, and every prefill worker is lost. One worker switched at once,
so four answers had no memory until others ended.

**Tried and undone.** The refill waited until the donor's sequences fit on the others. That
[refused every request for minutes and failed admitted ones](admit-refill-waits-at-half-full-decode.md), which is worse.

**Status.** Partly fixed. The refill prefers a donor whose answers fit. If none does, either the displaced answers or all requests that need
a prefill must wait for memory, because a worker has one role. The switch is now [deferred for their deadlines](record-prefill-pause-fails-running-answers.md),
for at most `roles.migrate_after`. Displaced answers still pause until others end, and get 504 if that deferral is too short for them.
Answers that fit elsewhere pause for the switch without any deferral, because otherwise ordinary short requests would prolong every such outage.

**Test.** `a_refill_leaves_decode_memory_for_every_running_sequence`, an expected failure.

**Cost.** That of the deferral.
