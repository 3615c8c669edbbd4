# A 3 s pause of the only prefill worker fails running answers

**Found by** an independent tester (a model) of the last fixes, with `record-prefill-pause-fails-running-answers.py`. 0.3.0 has it too. The figures are the tester's.

**How it showed.** With `--workers 3`, 72 answers fill 90% of the decode memory (100,000 prompt tokens, 1,500 output tokens, a 48 s timeout).
The prefill worker gets SIGSTOP for 3 s. Streams stalled for 20 s, and 33 answers got 504, in 2 of 2 runs. This breaks C22.
The prefill worker was back about 9 s before the role switch ended, so the switch served no request.

With fixed roles, all 72 completed without a stall. With the default deadline they stalled and completed. In one run with SIGKILL,
76 answers of 4,000 tokens (95% of the memory) and default deadlines, streams stalled for 107 s and 3 got 504.

**Cause** (from reading). `refill_empty_pool` takes a donor whose sequences fit on no other worker after the same 1 to 2 s as one whose sequences fit.

**Tried and undone.** A refill that waited until the sequences fit passed this scenario, but
[refused every request for minutes](bug-admit-refill-waits-at-half-full-decode.md) after a permanent loss.

**Status.** Open. It is [the refill that displaces running answers](bug-refill-displaces-running-answers.md), triggered by a short pause. No further fix was tried.

**Test.** `a_refill_leaves_decode_memory_for_every_running_sequence`, an expected failure. It asserts the missing memory, and covers neither the pause nor the 504.
