# Requests wait for one decode worker while another is idle (K22)

Found by the project's benchmark on vLLM (`capacity-on-vllm.md`).

**Symptom.** In the simulator, 12 documents are uploaded while one of two decode workers is down. After its return, bursts
of 8 readers have a p99 time to first token of 1,360 ms, and no byte is copied. Without the outage it is 127 ms.

**Cause.** A fetch takes 2.4 s, longer than any one request's wait. By reading, a background copy needs about 8 requests
for one prefix within 2 s, which no document has.

**Fix.** A request that would wait for the cheapest decode worker takes another that has over half of its memory available,
if that meets its budget. The documents then move about as fast as the link allows.

**What failed.** Judging the other worker by its committed memory stopped at a split of 3 to 5, with one wait in each burst.
Allowing only 80% of the budget left the link idle between bursts, and was too slow for the test.

**Cost.** The request that fetches is predicted to take 2.8 to 5.7 s of its 6 s, instead of 1.3 s. The benchmark on vLLM was not repeated.

**Test.** `documents_spread_to_an_idle_decode_worker`, which was an expected failure. Its documents and links are about 40
times the benchmark's.
