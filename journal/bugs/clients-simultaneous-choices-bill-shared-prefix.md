# Simultaneous requests with `n` above 1 were billed for a prefix that another request computed

**Found by** an independent tester (a model), area: clients. Script: `clients-simultaneous-choices-bill-shared-prefix.py`.

**Symptom.** One request computed 20,480 tokens of a document, and two with `n: 3` for all its 23,040 arrived 30 ms later. Without any fault,
one of them was billed for 23,050 uncached tokens, of which it had computed 2,570.

**Cause.** It came with [an earlier fix](history-choices-report-own-prefill-as-cached.md). A choice that computed one block beyond its plan counted
all blocks that the plan had in flight, because it could not know what the other choices had computed. That included other requests' blocks.

**Fix.** The gateway adds up the whole blocks that the choices of one response report. Once a choice has exceeded its plan, each later report
counts that sum, up to the former estimate. A response has the least cached tokens of its choices, so the last report decides.
Choices that have yet to report count the former estimate for event ids and for a cancelled request's record, so that a disconnect hides no work.

**Rejected.** A limit on the final usage alone would leave the old count in every event id, so each resumption would change the bill.
A limit of `n` times one choice's work needs no shared state, but still overbills by that factor.

**Test.** `choices_count_only_the_blocks_in_flight_that_they_have_computed`.

**Remains.** The former estimate holds for an attempt that ends during its prefill, as [the known issue](history-choices-divide-prefill.md) says.
It also holds for a stream that is cancelled or resumed after it got a token while another choice was still in its prefill, and for choices that
attach without the response's nonce.

**Cost.** One map entry for each response with several choices.
