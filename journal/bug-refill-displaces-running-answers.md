# The refill of an empty prefill pool displaced running answers

**Found by** the model that fixed [the same fault of ordinary switches](bug-core-role-switch-fails-running-answers.md), which exempted this case.

**How it showed.** Four elastic decode workers hold 124 sequences, three can hold 120, and every prefill worker is lost. One worker switched at once,
so four answers had no memory until others ended.

**Fix.** The refill waits until the donor's sequences fit on the others. No sequence starts without a prefill worker, so that time comes
as answers end. Gateways are told of the refill meanwhile, so admitted requests keep waiting for it.

**Test.** `an_empty_prefill_pool_is_refilled_once_the_donors_sequences_fit_elsewhere`.

**Cost.** With full decode memory, the outage is longer by that wait, also for admitted requests that had lost their prefill worker.
