# Open requests kept uncharged stop ids

**Found by.** An independent tester (a model), testing tenants' limits.

**Symptom.** 1,630 streams with 99,000 `stop_token_ids` took a gateway to 1,500 MiB, with nothing charged.

**Script.** `outages-and-leaks/tenants-stop-token-ids-exhaust-memory.py`. It exits 0, also with `--control`.

**Cause.** Once an answer started, its charge covered only the parts that the response repeats.

**Fix.** The lists of a request's options stay charged until its answer ends, if they exceed 1 KiB. Repeated ids are
dropped.

**Test.** `tests/http_api/body_memory.rs`: `the_stop_ids_of_an_open_stream_stay_charged`.

**Cost.** Such requests count against `gateway.body_memory_limit`.
