# A burst of text documents was admitted far beyond capacity

Found by an independent tester (a model) of the gateway. Script: `other-promises/gateway-estimate-admits-too-much.py`.

**Symptom.** Of 12 simultaneous texts of 580,000 tokens, 9 to 11 were admitted and about half of those failed. As token
ids, 2 were admitted.

**Cause.** The gateway cancelled the booking and the reservations of an estimate when it admitted it. Until the text was
tokenized, the scheduler saw an idle fleet, and the real prompts then skipped admission. Also, a text that waited for
the CPU pool counted as 4 bytes a token, a third of the length of Chinese text.

**Fix.** The attempt of an estimate stays in the phase `AwaitingPrompt` until the prompt replaces it. It is planned
again every 750 ms, because workers and schedulers, those of 0.3.0 too, drop an unstarted attempt after 1 s. Rendering
and the first tokenizing step are urgent in the CPU pool, so an estimate uses the measured density. A cancelled plan
frees its link time and decode memory at once (cancelled-plans-keep-bookings.md), or the prompt would queue behind
its own estimate. The script now has 2 admitted and none failed.

**Tests.** `requests::tests::estimates` and `urgent_steps_measure_the_token_density_of_a_text`. An older test asserted
that an estimate releases its workers at admission. It now asserts that the prompt releases them.

**Cost.** Capacity is booked, as if nothing were cached, for as long as tokenizing takes. A body over 4 MiB may still count as 4 bytes a token.
