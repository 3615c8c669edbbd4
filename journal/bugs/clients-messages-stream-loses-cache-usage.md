# A streamed message lost the lifetime of its cache writes

**Found by** an independent tester (a model), area: clients. Script: `clients-messages-stream-loses-cache-usage.py`.

**Symptom.** In the `anthropic` package, `usage.cache_creation` of a stream was `None`, so a one-hour write looked like a five-minute one.

**Cause.** The package takes that field only from `message_start`, which had no cache usage.

**Fix.** The cached tokens and the lifetime are known when the prefill ends. They now come with the first token, and
`message_start` has the whole usage of the prompt. `message_delta` still has the final counts, which a migration can change.

**Test.** `test_a_streamed_message_reports_the_lifetime_of_its_writes`.
