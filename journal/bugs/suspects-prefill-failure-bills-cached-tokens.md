# After a prefill worker's crash, cached tokens were billed as computed

**Found by** an independent tester (a model) of suspected bugs. Script: the tester's `suspects-prefill-failure-bills-cached-tokens.py`.

**Symptom.** Workers computed about 55,000 of 409,700 tokens, and `cached_tokens` was 0.

**Cause.** A gateway knew nothing of an unfinished prefill, so it counted the whole plan.

**Fix.** A prefill worker's heartbeats carry the progress. If the worker is lost or has stopped the prefill, only that counts, plus what the worker could have
computed since. A released worker continues for the next attempt, so its whole segment still counts. The last prompt token never counts as cached, which a flex
request that ended at a block boundary had been seen to report. The script and its control exit 0.

**Test.** `only_the_progress_of_a_stopped_prefill_counts_as_computed`, `the_heartbeats_of_a_prefill_have_its_progress` and `the_last_prompt_token_is_never_cached`.

**Cost.** Larger heartbeats, and no further message. The count is too low by the compute between the last heartbeat and the detection of the loss. A connection
with other messages in every interval has no heartbeats.

## A released worker

Its whole segment counted, although it stops once no other worker waits for its blocks. It now tells its former gateway where it has stopped, which shortens
that range. The tests are `a_released_prefill_reports_where_it_has_stopped` and `a_released_prefill_counts_only_until_it_has_stopped`. It costs one message for
each abandoned prefill. A heartbeat could not carry it, since a worker sends none to a gateway without attempts.
