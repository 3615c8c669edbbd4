# The estimate of a cached text counts as uncached prefill demand

**Found by** a model that looked for the mistake of `refill-gzip-estimate-inflates-prefill-demand.md` elsewhere. Script: `text-estimate-inflates-prefill-demand.py`.

**Symptom.** Run that bug's load with a cached, uncompressed text of short words in place of the ids. `gateway.tokenizer_cache_size=0` stands for a
gateway that has not seen the text. Each row is one run on a busy machine, which began with 2+4 workers and `needed_workers` 5.

| Build | Words | Tokenizer cache | Workers | `needed_workers` | Other requests refused, of 700 |
| --- | --- | --- | --- | --- | --- |
| Before the fix | 200,000 | On or off | 2+4 | 5 | 0 |
| Before the fix | 900,000 | On | 2+4 | 7 | 0 |
| Before the fix | 900,000 | Off | 3+3 | 10 | 0 |
| 0.3.0 | 900,000 | Off | 4+2 | 10 | 184 |

**Cause.** A text that takes over 20 ms to prepare is submitted as an uncached estimate. The scheduler counted the demand of a request's first attempt only,
so the prompt that replaces the estimate corrected nothing.

**Fix.** The planner remembers the cost that each admitted request added to the demand totals, and replaces it when the prompt of an estimate
is planned. The totals can therefore fall. The demand meter subtracts a fall from later demand, because the forecast assumes rates of at least 0.
A mark on the estimate would need no table, but changes the protocol and does not work with older gateways.

| 900,000 words, tokenizer cache off, two runs each | Highest `needed_workers` | Highest recommended prefill workers |
| --- | --- | --- |
| Before | 9 and 6 | 3 and 3 |
| With the fix | 5 and 5 | 1 and 1 |

No request was refused in these four runs.

**Tests.** `a_cached_prompt_replaces_the_prefill_demand_of_its_estimate`, `a_text_counts_once_although_its_estimate_and_its_prompt_are_planned_repeatedly`
and `a_fall_of_the_totals_is_subtracted_from_later_demand`. All fail without the fix.

**Refused estimates.** These are never tokenized, and counted as uncached. The scheduler already remembers the estimates of admitted prompts, to find their
sessions. The prefix that a refused request shares with those now counts as cached. `a_refused_estimate_of_a_cached_text_adds_no_uncached_demand` was an
expected failure whose estimate was indistinguishable from a new document. Its text is now uploaded with an estimate, as a long one is, and it checks
that a new text still counts. This was not measured on a cluster.

**Remaining.** A text that was only ever sent as token ids has no estimate, and an evicted one counts as cached for up to two hours. Load shedding ranks a text
by its estimate, whose booking holds that capacity until the prompt arrives.

**Cost.** A table of 768 KiB in each scheduler, and one write to it for each admitted request.
