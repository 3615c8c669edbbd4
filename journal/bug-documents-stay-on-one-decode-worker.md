# Requests wait for one decode worker while another is idle (K22, open)

Found by the project's benchmark on vLLM (`capacity-on-vllm.md`).

**Symptom.** In the simulator, 12 documents are uploaded while one of two decode workers is down. After its return, bursts
of 8 readers have a p99 time to first token of 1,360 ms, and no byte is copied. Without the outage it is 127 ms.

**Cause.** A fetch takes 2.4 s, longer than any one request's wait. By reading, a background copy needs about 8 requests
for one prefix within 2 s, which no document has.

**Test.** `documents_spread_to_an_idle_decode_worker` is expected to fail. Its documents and links are about 40 times the
benchmark's, because simulated workers count as failed on links of 40 MB/s.
