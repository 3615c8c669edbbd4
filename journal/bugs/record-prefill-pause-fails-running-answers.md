# A 3 s pause of the only prefill worker fails running answers

**Found by** an independent tester (a model) of the last fixes, with `record-prefill-pause-fails-running-answers.py`. 0.3.0 has it too. The figures are the tester's.

**How it showed.** With `--workers 3`, 72 answers fill 90% of the decode memory (100,000 prompt tokens, 1,500 output tokens, a 48 s timeout).
The prefill worker gets SIGSTOP for 3 s. Streams stalled for 20 s, and 33 answers got 504, in 2 of 2 runs. This breaks C22.
The prefill worker was back about 9 s before the role switch ended, so the switch served no request.

With fixed roles, all 72 completed without a stall. With the default deadline they stalled and completed. In one run with SIGKILL,
76 answers of 4,000 tokens (95% of the memory) and default deadlines, streams stalled for 107 s and 3 got 504.

**Cause** (from reading). `refill_empty_pool` takes a donor whose sequences fit on no other worker after the same 1 to 2 s as one whose sequences fit.

**Tried and undone.** A refill that waited until the sequences fit passed this scenario, but
[refused every request for minutes](admit-refill-waits-at-half-full-decode.md) after a permanent loss.

**Fix.** If no donor's sequences fit, the role manager compares each donor's least deadline slack with the pause that a displaced sequence would have:
the switch, plus the mean remaining time of the other workers' sequences. It takes a donor whose slack covers that. Without one it defers the switch,
and tells gateways to keep their admitted requests. The deferral lasts at most `roles.migrate_after`, so that a timeout cannot stop the fleet for minutes,
and one switch time if a longer one would save nothing.

| Real processes | bf89039 | With the fix |
| --- | --- | --- |
| The 3 s pause | 33 of 72 get 504 (the tester's runs) | 72 complete without a stall, in 2 of 2 runs |
| SIGKILL at 55% full, default deadlines | 503 for 12 s | The same, in 2 of 2 runs |
| SIGKILL at 95% full (76 answers of 4,000 tokens, default deadlines), one run each | 38 get 504. New requests: 503 for 12 s, and later 429 for at least 63 s | 76 complete, with a stall of 92 s. New requests: 503 for 27 s, and no 429 |

The last row is the lead "429s for 110 s after a prefill crash". The 429s began when the displaced answers resumed. We infer that admission was
protecting their deadlines, which the pause had made tight.

**Not built.** Reversing the switch when the prefill worker returns. The donor has dropped its sequences by then, and its engine cannot stop a switch.

**Test.** `a_refill_is_deferred_only_for_deadlines_and_for_a_bounded_time`.

**Cost.** In this state the 503s last up to a minute longer, and prompts that were admitted before the loss can reach their deadline meanwhile.
One tight deadline on each decode worker is enough. Once a second, the scheduler reads every sequence twice more.
[Some displaced answers can still fail](refill-displaces-running-answers.md).
