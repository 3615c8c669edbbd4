# The estimate of a cached text counts as uncached prefill demand

**Found by** a model that looked for the mistake of `bug-refill-gzip-estimate-inflates-prefill-demand.md` elsewhere. **Status: open.**

**Symptom.** Run that bug's load with a cached, uncompressed text of short words in place of the ids. `gateway.tokenizer_cache_size=0` stands for a
gateway that has not seen the text. Each row is one run on a busy machine, which began with 2+4 workers and `needed_workers` 5.

| Build | Words | Tokenizer cache | Workers | `needed_workers` | Other requests refused, of 700 |
| --- | --- | --- | --- | --- | --- |
| Current | 200,000 | On or off | 2+4 | 5 | 0 |
| Current | 900,000 | On | 2+4 | 7 | 0 |
| Current | 900,000 | Off | 3+3 | 10 | 0 |
| 0.3.0 | 900,000 | Off | 4+2 | 10 | 184 |

**Cause.** A text that takes over 20 ms to prepare is submitted as an uncached estimate. The scheduler counts the demand of a request's first attempt only,
so the prompt that replaces the estimate corrects nothing.

**Not tried.** The plan request could mark an estimate and the prompt that replaces it, so that the scheduler counts only the latter. A refused estimate would still count as uncached.

**Test.** `a_cached_prompt_replaces_the_prefill_demand_of_its_estimate` is expected to fail.

**Cost.** None, since nothing was changed.
