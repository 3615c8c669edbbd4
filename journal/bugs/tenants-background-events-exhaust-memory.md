# Background responses kept every event in a gateway's memory

Found by an independent tester (a model) of tenants and limits. Script: `tenants-background-events-exhaust-memory`.

2,000 background responses took a gateway to 1.5 GiB in 33 s, with 0.7 MB charged.

**Cause.** The task kept about 250 bytes of events for each token, and a slow reader's queue had no bound.

**Fix.** The task keeps the tokens. A reader's events are written as it reads, 32 tokens at a time. A save writes them again, and first
waits for its share of a quarter of `gateway.body_memory_limit`. The script ends at 264 MiB after 100 s; the tester measured 244 MiB
without `background`.

**Test.** `tests/python/test_background_recovery.py`: `test_a_running_response_keeps_neither_its_input_nor_its_events`.

**Cost.** The events of a streamed response are written twice. Tokens and an engine's deltas are not charged, as for any other answer.
