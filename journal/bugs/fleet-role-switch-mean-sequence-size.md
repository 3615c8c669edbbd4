# A decode worker switched although its long answer fitted nowhere else

**Found by** an independent tester (a model) of the fleet.

**How it showed.** Six elastic workers had `hardware.decode_memory_tokens=200000`, and each of four decode workers ran one answer of
100,000 + 9,000 tokens. Prompts of 12,000 tokens with 2 output tokens overloaded prefill. Two workers switched, and their answers got 504.

**Cause.** The check of a donor used the mean size of its sequences, which the short ones lowered.

**Fix.** The largest sequence of each donor is placed first, whole. The others still count with their mean, so several large ones among many
small ones on one donor can be misjudged.

**Test.** `a_decode_worker_stays_while_its_largest_sequence_fits_on_no_other`.

**Cost.** Once a second, the scheduler reads every sequence.

The tester's script is `fleet-role-switch-mean-sequence-size.py`.
